#pragma once

#include <string>
#include <vector>

#include "hst/events.h"

namespace hst::sim {

// Checks the sequence of one handle's events against include/hst/events.h.
class EventContract {
 public:
  enum class Phase : std::uint8_t {
    kConnecting,
    kConnected,
    kResolving,
    kUnannounced,
    kOffered,
    kOwning,
    kEnded
  };

  // kConnecting for the result of connect() or resume(), and kUnannounced for any other handle.
  explicit EventContract(Phase phase) : phase_(phase) {}

  void record_handoff_start(Epoch epoch);
  // Throws Violation if the event is not allowed now.
  void record_event(const Event::Details& details);
  bool has_ended() const { return phase_ == Phase::kEnded; }
  bool has_pending_attempt() const { return !pending_epochs_.empty(); }

 private:
  bool advance_phase(Phase expected_phase, Phase next_phase);
  bool accept_closed(CloseCause cause);

  Phase phase_;
  Epoch latest_announced_epoch_;       // Of HandoffPreparing or FreezeRequested.
  std::vector<Epoch> pending_epochs_;  // Each awaits its HandoffFinished.
};

std::string describe_event(const Event::Details& details);

}  // namespace hst::sim
