#pragma once

#include "server/target_selector.h"

namespace hst::server {

// Opens the peer links for handoffs, a few at a time.
//
// A target can grant no credit before it has a link, and a handshake costs as much as ten handoffs. A window
// therefore limits the handshakes in progress. It grows while they finish promptly and shrinks otherwise.
class LinkOpener {
 public:
  LinkOpener(const Context& context, const TargetSelector& targets);

  // Returns whether the link to `target` is open or opening, if necessary after starting its handshake.
  bool try_open_link(const HandoffTarget& target);
  bool can_start_handshake() const;
  // Call it once in each loop iteration.
  void collect_finished_handshakes();

 private:
  struct PendingHandshake {
    HandoffTarget target;
    TimePoint start_time;
    bool is_late = false;
  };

  // Returns whether the handshake has finished.
  bool check_handshake(PendingHandshake& handshake, bool was_window_full);
  void open_initial_links();

  const Context& context_;
  const TargetSelector& targets_;
  std::vector<PendingHandshake> handshakes_;
  std::size_t window_ = 2;  // One dead gateway does not fill it.
  std::optional<Duration> min_handshake_duration_;
  TimePoint last_prompt_start_time_;  // Of the handshakes that have finished promptly.
  Timer start_timer_{context_.timers, [this] { open_initial_links(); }};
};

}  // namespace hst::server
