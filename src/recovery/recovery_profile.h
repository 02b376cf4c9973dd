#pragma once

#include "base/timers.h"

namespace hst::core {

// How a sender trades repeated packets against delay (protocol.md, "Loss recovery").
struct RecoveryProfile {
  // Added to the probe timeout on a path without loss, where a late answer more likely means a busy peer.
  Duration clean_probe_margin;
  // From the fifth probe on, each timeout grows by this fraction of itself.
  int probe_backoff_divisor;
  // Copies stop after this many unanswered probes, which random loss rarely causes.
  int max_copied_probe_count;
  // Whether a reply may wait for the next request to carry its acknowledgement.
  bool allows_late_acks;
  // Whether a bulk sender follows TcpCompetition, which trades delay for a fair share.
  bool competes_with_tcp = false;
  // Whether a queue that the RTT shows counts like one that the peer reports with QUEUE_DELAY.
  bool measures_queue_delay = false;
  // Congestion control does not limit a sender below this many bytes per second.
  std::size_t min_send_rate = 0;
  // Whether copies follow their original without an interval. They then share its segmentation-offload send
  // and the peer's wake-up, but also its burst of losses.
  bool sends_copies_at_once = false;
  // With heavy random loss, any delay looks like a full queue. The window then stays at least this large.
  std::size_t min_lossy_window = 0;
};

// A server has thousands of clients, whose early probes would overload it.
inline constexpr RecoveryProfile kClientRecovery{10ms, 2, 1, /*allows_late_acks=*/false,
                                                 /*competes_with_tcp=*/true};
inline constexpr RecoveryProfile kServerRecovery{10ms, 2, 1, /*allows_late_acks=*/true,
                                                 /*competes_with_tcp=*/true};
// Many handoffs and commits wait for one peer link, which must outlast a loss burst within vote_timeout.
// Its delay is mostly the peer's CPU queue, which a smaller window does not shorten. The minimum rate carries
// the log of 10,000 orders/s with the redundancy for 30% loss. At that loss and 20 ms RTT, the minimum window
// carries a generation in half a second.
inline constexpr RecoveryProfile kPeerLinkRecovery{1ms,
                                                   16,
                                                   INT32_MAX,
                                                   /*allows_late_acks=*/false,
                                                   /*competes_with_tcp=*/false,
                                                   /*measures_queue_delay=*/true,
                                                   /*min_send_rate=*/8'000'000,
                                                   /*sends_copies_at_once=*/true,
                                                   /*min_lossy_window=*/512 << 10};

}  // namespace hst::core
