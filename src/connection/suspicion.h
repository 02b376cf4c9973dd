#pragma once

#include <optional>

#include "base/timers.h"

namespace hst::core {

// Decides when a client asks the members of a log group about their silent owner (protocol.md, "Failover").
//
// In an overload every client's answers are late, and the members are gateways with the same overload. A
// client that has reason to think its owner slow therefore backs off. It loses little if the owner has
// failed, because a member has one verdict for all clients of that owner.
class Suspicion {
 public:
  // Of a member, about the owner. See GroupReplyPacket.
  enum class Verdict : std::uint8_t { kNone, kActive, kSilent, kLost };
  struct Silence {
    TimePoint start_time;
    Duration timeout;              // After it, the members may fence the owner.
    Duration queue_delay;          // On the path to the owner.
    std::size_t member_count = 0;  // Without the owner.
  };
  struct Query {
    bool is_fence = false;
    // If set, the query goes to one member, which this number selects. Otherwise it goes to all.
    std::optional<std::size_t> rotation;
    bool is_first_confirmed_fence = false;  // The replies to the probes have missed the owner too.
  };

  // Call one of these two whenever the time or the silence may have changed.
  std::optional<Query> poll_query(TimePoint now, const Silence& silence);
  void handle_answering_owner();
  void handle_verdict(TimePoint now, Verdict verdict);

  // Whether the timeout has passed, and a member misses the owner too.
  bool is_confirmed() const { return has_sent_fence_ && verdict_ == Verdict::kSilent; }
  // In a backoff, and once the members are asked, only a query to them permits another to the owner, whose
  // last was at `last_time`.
  bool defers_owner_query(TimePoint last_time) const {
    return is_pacing_owner_queries_ && last_time >= last_query_time_;
  }
  TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint get_fence_time(const Silence& silence) const;
  bool should_back_off(const Silence& silence) const;
  TimePoint get_query_time(const Silence& silence) const;

  TimePoint last_query_time_ = TimePoint::min();  // In the present silence.
  TimePoint false_suspicion_time_ = TimePoint::min();
  TimePoint deadline_ = kNever;
  TimePoint loss_time_ = kNever;      // When all members had answered one query with kLost.
  Verdict verdict_ = Verdict::kNone;  // Never kLost. kActive prevails, and lasts until the next query.
  // The replies to the last query that are outstanding, and that are not known to be kLost.
  std::uint8_t awaited_reply_count_ = 0;
  std::uint8_t awaited_loss_count_ = 0;
  std::uint8_t rotation_ = 0;
  bool has_sent_fence_ = false;
  bool is_pacing_owner_queries_ = false;
};

}  // namespace hst::core
