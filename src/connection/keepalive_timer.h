#pragma once

#include "connection/channel.h"

namespace hst::core {

// After this much silence beyond the RTT, a client's server may have restarted.
inline constexpr Duration kOverdueSilence = 100ms;

// Schedules keepalives and measures the peer's silence (protocol.md, "Liveness and addresses").
class KeepaliveTimer {
 public:
  // A request is a ping, a handshake packet or stream data that needs a prompt acknowledgement.
  void record_request(TimePoint now) {
    silence_start_time_ = std::min(silence_start_time_, now);
    last_request_time_ = now;
  }
  void record_ping(TimePoint now) {
    last_ping_time_ = now;
    record_request(now);
  }
  void reset_silence() {
    silence_start_time_ = kNever;
    was_dormant_ = is_dormant_;
  }
  void set_dormant(bool is_dormant) {
    is_dormant_ = is_dormant;
    was_dormant_ |= is_dormant;
  }

  bool is_dormant() const { return is_dormant_; }
  // The time since the oldest unanswered request.
  Duration get_silence(TimePoint now) const { return now - std::min(now, silence_start_time_); }
  TimePoint get_silence_start_time() const { return silence_start_time_; }
  TimePoint get_last_ping_time() const { return last_ping_time_; }
  TimePoint get_liveness_deadline(Side side, TimePoint last_receive_time, Duration liveness_timeout) const {
    if (!was_dormant_) return last_receive_time + liveness_timeout;
    if (silence_start_time_ != kNever) return silence_start_time_ + liveness_timeout;
    // The client ends first, so it never uses a connection that its server has forgotten.
    return last_receive_time + (side == Side::kClient ? kDormantLifetime : 2 * kDormantLifetime);
  }
  // The server waits longer, so it sends keepalives only to a client whose liveness timeout is longer.
  static Duration get_idle_time(Side side, Duration liveness_timeout) {
    return side == Side::kClient ? liveness_timeout / 6 : liveness_timeout / 3;
  }
  // Between unanswered keepalives.
  static Duration get_min_interval(Duration liveness_timeout) { return liveness_timeout / 64; }

  // The time of the next keepalive.
  TimePoint get_deadline(Side side, bool repeats_early, TimePoint last_receive_time, Duration rtt,
                         Duration liveness_timeout) const {
    if (is_dormant_ && silence_start_time_ == kNever) return kNever;
    const Duration idle_time = get_idle_time(side, liveness_timeout);
    Duration interval = std::clamp(rtt, get_min_interval(liveness_timeout), liveness_timeout / 16);
    if (repeats_early && side == Side::kClient)
      interval = std::min(interval, get_repeat_interval(rtt, get_silence(last_ping_time_)));
    const TimePoint deadline = std::max(last_receive_time + idle_time, last_ping_time_ + interval);
    if (side == Side::kServer || silence_start_time_ == kNever || last_request_time_ <= last_ping_time_)
      return deadline;
    // New data postpones the stream's probe, so a busy client pings on its own.
    const Duration repeat_interval = get_repeat_interval(4 * kOverdueSilence, get_silence(last_ping_time_));
    return std::min(deadline,
                    std::max(silence_start_time_ + rtt + kOverdueSilence, last_ping_time_ + repeat_interval));
  }

 private:
  static constexpr Duration kDormantLifetime = 24h;

  bool is_dormant_ = false;
  bool was_dormant_ = false;  // At some time since the last packet.
  TimePoint silence_start_time_ = kNever;
  TimePoint last_request_time_ = kImmediately;
  TimePoint last_ping_time_ = kImmediately;
};

}  // namespace hst::core
