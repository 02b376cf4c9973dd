#pragma once

#include <optional>

#include "base/timers.h"

namespace hst::core {

// Makes a bulk sender as aggressive as CUBIC, and no more, on a path that loses packets only to a full queue
// (protocol.md, "Congestion control").
class TcpCompetition {
 public:
  struct Round {
    double window = 0;         // In bytes, without what the path could not deliver.
    double delivery_rate = 0;  // In any constant unit.
    bool is_delayed = false;
    bool is_loss_persistent = false;  // Every recent round has had a loss.
  };

  void handle_lost(TimePoint sent_time, bool has_met_queue);
  void finish_round(TimePoint now, const Round& round);

  // Whether another sender fills the queue, so that yielding to delay would give it the whole link.
  bool is_queue_contested() const { return contested_round_count_ > 0; }
  // CUBIC's window. Empty before the first overflow, and on a path with random loss.
  std::optional<double> get_window_limit(TimePoint now) const;

 private:
  struct Overflow {
    TimePoint time;
    double window = 0;
    unsigned round_count = 0;  // Since `time`.
  };

  std::optional<Overflow> last_overflow_;
  bool has_new_overflow_ = false;
  double peak_delivery_rate_ = 0;  // Since the queue was last contested.
  // Both count down to the end of their state.
  unsigned random_loss_round_count_ = 0;
  unsigned contested_round_count_ = 0;
};

}  // namespace hst::core
