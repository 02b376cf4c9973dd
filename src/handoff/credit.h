#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/timers.h"

namespace hst::core {

// Decides when a target accepts another handoff (protocol.md, "Credit").
//
// A handoff causes the same work at any RTT, so credit is a rate in handoffs per second, of which a handoff
// holds the inverse of its nominal duration. Handoffs that take longer return their credit later, which
// lowers the rate of grants in proportion.
class HandoffCredit {
 public:
  // Half of a core, at the 100 us that a handoff costs its target.
  static constexpr double kInitialLimit = 5000;
  // Handoffs that meet a queue take ten times their nominal duration. This limit then moves 7,500 connections
  // within the default timeout of a drain.
  static constexpr double kMinLimit = 2500;

  bool is_available() const { return held_credit_ < limit_; }
  // What queues have recently added to the RTT of arriving clients. Zero if it is negligible.
  Duration get_queue_delay() const;
  // Whether that exceeds the tolerated delay even without `local_queue_delay`, this endpoint's own part.
  bool is_path_congested(Duration local_queue_delay) const;
  // The next time at which advance_time() returns credit.
  TimePoint get_deadline() const { return holders_.empty() ? kNever : holders_.begin()->first; }

  void advance_time(TimePoint now);
  // `local_queue_delay` is how long packets wait at this endpoint.
  void grant_credit(ConnectionHandle handle, Duration client_rtt, Duration local_queue_delay = {});
  // These ignore a `handle` without a grant.
  void handle_client_packet(ConnectionHandle handle);
  // STATE has arrived. `probe_rtt` is the client's measurement of its path to this server.
  void complete_handoff(ConnectionHandle handle, Duration probe_rtt);
  void remove_handoff(ConnectionHandle handle);

 private:
  struct Grant {
    TimePoint time;
    Duration client_rtt;
    double credit;
    bool has_client_answered = false;
    TimePoint expiry_time = kNever;  // kNever while it holds no credit.
  };

  void hold_credit(ConnectionHandle handle, Grant& grant, Duration duration);
  void return_credit(ConnectionHandle handle, Grant& grant);

  TimePoint now_;
  double limit_ = kInitialLimit;
  double held_credit_ = 0;
  TimePoint reset_time_ = kNever;  // When `limit_` and both averages are outdated.
  Duration answer_lateness_{};     // Of a client's first packet, beyond one RTT.
  Duration queue_delay_{};
  absl::flat_hash_map<ConnectionHandle, Grant> grants_;
  absl::btree_set<std::pair<TimePoint, ConnectionHandle>> holders_;  // By expiry time.
};

}  // namespace hst::core
