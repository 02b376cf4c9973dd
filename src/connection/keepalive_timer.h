#pragma once

#include "connection/channel.h"

namespace hst::core {

// Schedules keepalives, and knows the oldest unanswered request (protocol.md, "Liveness and addresses").
class KeepaliveTimer {
 public:
  // A request is a ping, a handshake packet or stream data that needs a prompt acknowledgement.
  void record_request(TimePoint now) { request_time_ = std::min(request_time_, now); }
  void record_ping(TimePoint now) { last_ping_time_ = now; }
  void record_packet() {
    request_time_ = kNever;
    was_dormant_ = is_dormant_;
  }
  void set_dormant(bool is_dormant) {
    is_dormant_ = is_dormant;
    was_dormant_ |= is_dormant;
  }

  bool is_dormant() const { return is_dormant_; }
  // Of the oldest request since the last packet. kNever if there is none.
  TimePoint get_request_time() const { return request_time_; }
  Duration get_request_age(TimePoint now) const { return now - std::min(now, request_time_); }
  TimePoint get_liveness_deadline(Side side, TimePoint last_receive_time, Duration liveness_timeout) const {
    if (!was_dormant_) return last_receive_time + liveness_timeout;
    if (request_time_ != kNever) return request_time_ + liveness_timeout;
    // The client ends first, so it never uses a connection that its server has forgotten.
    return last_receive_time + (side == Side::kClient ? kDormantLifetime : 2 * kDormantLifetime);
  }
  // The server waits longer, so it sends keepalives only to a client whose liveness timeout is longer.
  static Duration get_idle_time(Side side, Duration liveness_timeout) {
    return side == Side::kClient ? liveness_timeout / 6 : liveness_timeout / 3;
  }
  // The time of the next keepalive: `first_time`, and then one after each `interval`.
  TimePoint get_deadline(TimePoint first_time, Duration interval) const {
    return is_dormant_ && request_time_ == kNever ? kNever : std::max(first_time, last_ping_time_ + interval);
  }
  TimePoint get_last_ping_time() const { return last_ping_time_; }

 private:
  static constexpr Duration kDormantLifetime = 24h;

  bool is_dormant_ = false;
  bool was_dormant_ = false;  // At some time since the last packet.
  TimePoint request_time_ = kNever;
  TimePoint last_ping_time_ = kImmediately;
};

}  // namespace hst::core
