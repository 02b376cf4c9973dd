#include "handoff/credit.h"

namespace hst::core {
namespace {

// The part of a handoff that does not depend on the client's RTT: the server round trips and one commit.
constexpr Duration kServerTime = 10ms;
// The queue that handoffs may cause. At 30% loss one handoff in a hundred takes about eleven round trips, so
// this is what P5's 2 s leave for an ordinary client. With less, offers would miss P5 by waiting for credit.
constexpr Duration kMaxQueueDelay = 150ms;
// Every party that is running has repeated its message by then.
constexpr Duration kStallTimeout = kMaxRepeatInterval;

void add_sample(Duration& average, Duration sample) {
  average += (std::clamp(sample, -kAnswerMargin, kStallTimeout) - average) / 8;
}

}  // namespace

Duration HandoffCredit::get_queue_delay() const {
  return queue_delay_ > kAnswerMargin / 2 ? queue_delay_ : 0s;
}

bool HandoffCredit::is_path_congested(Duration local_queue_delay) const {
  return queue_delay_ - local_queue_delay > kMaxQueueDelay;
}

void HandoffCredit::advance_time(TimePoint now) {
  now_ = now;
  while (get_deadline() <= now) {
    const ConnectionHandle handle = holders_.begin()->second;
    Grant& grant = grants_.at(handle);
    return_credit(handle, grant);
    // A client is not silent while the others answer as late.
    const TimePoint answer_deadline = grant.time + grant.client_rtt + kServerTime + 2 * answer_lateness_;
    if (!grant.has_client_answered && answer_deadline > now)
      hold_credit(handle, grant, answer_deadline - now);
  }
}

void HandoffCredit::grant_credit(ConnectionHandle handle, Duration client_rtt, Duration local_queue_delay) {
  if (now_ >= reset_time_ && holders_.empty()) {
    limit_ = kInitialLimit;
    answer_lateness_ = queue_delay_ = 0s;
    reset_time_ = kNever;
  }
  // ACCEPT and PROBE each pass such a queue, even before any late client has shown it.
  answer_lateness_ = std::max(answer_lateness_, 2 * local_queue_delay);
  const Duration rtt = std::clamp<Duration>(client_rtt, 0s, 1s);
  Grant& grant = grants_[handle] = {now_, rtt, 1.0 * 1s / (2 * rtt + kServerTime)};
  hold_credit(handle, grant, rtt + kServerTime);
  if (!is_available()) reset_time_ = now_ + 2 * rtt + kStallTimeout;
}

void HandoffCredit::handle_client_packet(ConnectionHandle handle) {
  const auto entry = grants_.find(handle);
  if (entry == grants_.end() || std::exchange(entry->second.has_client_answered, true)) return;
  Grant& grant = entry->second;
  add_sample(answer_lateness_, now_ - grant.time - grant.client_rtt);
  return_credit(handle, grant);
  hold_credit(handle, grant, grant.client_rtt + kStallTimeout + 2 * std::max<Duration>(answer_lateness_, 0s));
}

void HandoffCredit::complete_handoff(ConnectionHandle handle, Duration probe_rtt) {
  const auto entry = grants_.find(handle);
  if (entry == grants_.end()) return;
  const Grant& grant = entry->second;
  // Unlike the handoff's duration, an RTT sample does not grow with packet loss.
  add_sample(queue_delay_, probe_rtt - grant.client_rtt);
  // Completions for the whole limit change it by half.
  if (queue_delay_ > kMaxQueueDelay) {
    limit_ = std::max(kMinLimit, std::min(limit_, held_credit_) - grant.credit / 2);
    reset_time_ = now_ + kStallTimeout;
  } else if (2 * held_credit_ >= limit_) {
    limit_ += grant.credit / 2;
    reset_time_ = now_ + kStallTimeout;
  }
  remove_handoff(handle);
}

void HandoffCredit::remove_handoff(ConnectionHandle handle) {
  if (auto entry = grants_.extract(handle)) return_credit(handle, entry.mapped());
  if (grants_.empty()) grants_.rehash(0);
}

void HandoffCredit::hold_credit(ConnectionHandle handle, Grant& grant, Duration duration) {
  grant.expiry_time = now_ + duration;
  holders_.emplace(grant.expiry_time, handle);
  held_credit_ += grant.credit;
}

void HandoffCredit::return_credit(ConnectionHandle handle, Grant& grant) {
  if (holders_.erase({std::exchange(grant.expiry_time, kNever), handle}) == 0) return;
  held_credit_ = holders_.empty() ? 0 : held_credit_ - grant.credit;
}

}  // namespace hst::core
