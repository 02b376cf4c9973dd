#pragma once

#include <algorithm>

#include "hst/types.h"

namespace hst::core {

using namespace std::chrono_literals;

// How long a sender waits for an answer before it transmits again. Stream data, handoff messages, handshakes
// and CLOSE all use it (protocol.md, "Timeout").
struct RetransmissionTimeout {
  // Bounds how late a sender notices the end of an outage.
  static constexpr Duration kMaxBackoff = 500ms;

  Duration get_initial() const {
    // After an overload the smoothed RTT can be many seconds, and only new packets correct it.
    constexpr Duration kMaxPathTime = 1s;
    constexpr Duration kTimerGranularity = 1ms;
    // `queue_delay` is a past measurement, and the queue may have grown since.
    return std::min(rtt + std::max(4 * rtt_deviation, kTimerGranularity), kMaxPathTime) + answer_delay +
           2 * queue_delay;
  }
  // The time until the next transmission, when the first has been unanswered for `silence`.
  Duration get_interval(Duration silence) const { return std::max(get_initial(), get_backoff(silence)); }
  // Random loss rarely explains four timeouts in a row, so the peer is more likely paused or overloaded.
  bool is_backing_off(Duration silence) const { return silence / 4 >= get_initial(); }
  // Once the path works again, the wait has added at most a quarter to the outage.
  static Duration get_backoff(Duration silence) { return std::min(silence / 4, kMaxBackoff); }

  Duration rtt{};
  Duration rtt_deviation{};
  Duration answer_delay{};  // For how long a peer without overload may withhold its answer.
  Duration queue_delay{};   // Reported by the nodes that the message passes.
};

// How much later than its round trips an answer may arrive that needs a commit or a vote.
inline constexpr Duration kAnswerMargin = 10ms;

// For a control message, which has no acknowledgement and no RTT samples of its own. Its answer takes
// `path_time` in the network.
inline RetransmissionTimeout make_control_timeout(Duration path_time, Duration queue_delay = {}) {
  // A handoff has six messages in sequence. On a longer path, a few timeouts of a full round trip would
  // exceed P5, so the message is repeated while it may still be in transit.
  constexpr Duration kMaxPathTime = 100ms;
  return {
      .rtt = std::min(path_time, kMaxPathTime), .answer_delay = kAnswerMargin, .queue_delay = queue_delay};
}

}  // namespace hst::core
