#include "connection/suspicion.h"

namespace hst::core {
namespace {

// It bounds how much later the clients of a slow owner notice its failure.
constexpr Duration kMaxQueryInterval = 1s;
// Longer than the pause between two orders of a quiet terminal.
constexpr Duration kFalseSuspicionLifetime = 5s;
// A shorter queue than the timeout divided by this does not explain a false suspicion. Its cause was then
// packet loss, against which repeated queries help.
constexpr int kMinQueueDivisor = 32;

}  // namespace

std::optional<Suspicion::Query> Suspicion::poll_query(TimePoint now, const Silence& silence) {
  if (last_query_time_ < silence.start_time + silence.timeout / 2) handle_answering_owner();
  std::optional<Query> query;
  if (now >= get_query_time(silence)) {
    const bool had_sent_fence = std::exchange(has_sent_fence_, now >= get_fence_time(silence));
    query = {has_sent_fence_, should_back_off(silence) ? std::optional(rotation_++) : std::nullopt,
             is_confirmed() && !had_sent_fence};
    last_query_time_ = now;
    awaited_reply_count_ = awaited_loss_count_ = static_cast<std::uint8_t>(silence.member_count);
    if (verdict_ == Verdict::kActive) verdict_ = Verdict::kNone;
  }
  is_pacing_owner_queries_ = last_query_time_ != TimePoint::min() || should_back_off(silence);
  deadline_ = get_query_time(silence);
  return query;
}

void Suspicion::handle_answering_owner() {
  false_suspicion_time_ = std::max(false_suspicion_time_, last_query_time_);
  last_query_time_ = TimePoint::min();
  deadline_ = loss_time_ = kNever;
  awaited_reply_count_ = awaited_loss_count_ = 0;
  verdict_ = Verdict::kNone;
  has_sent_fence_ = is_pacing_owner_queries_ = false;
}

void Suspicion::handle_verdict(TimePoint now, Verdict verdict) {
  if (verdict == Verdict::kActive) false_suspicion_time_ = now;
  if (awaited_reply_count_ > 0) --awaited_reply_count_;
  // The first reply alone would send all clients to the nearest member.
  if (verdict == Verdict::kLost && awaited_loss_count_ > 0 && --awaited_loss_count_ == 0)
    loss_time_ = std::min(loss_time_, std::max(now, last_query_time_ + 1ns));
  if (verdict_ != Verdict::kActive) verdict_ = std::min(verdict, Verdict::kSilent);
}

// A client that notices the failure late need not measure the timeout again.
TimePoint Suspicion::get_fence_time(const Silence& silence) const {
  return std::min(silence.start_time + silence.timeout, loss_time_);
}

bool Suspicion::should_back_off(const Silence& silence) const {
  if (verdict_ != Verdict::kNone) return verdict_ == Verdict::kActive;
  // An overloaded member sheds queries. At 30% loss, one of these would almost always have had a reply.
  if (last_query_time_ >= silence.start_time + silence.timeout + silence.timeout / 4) return true;
  return silence.start_time < false_suspicion_time_ + kFalseSuspicionLifetime &&
         silence.queue_delay > silence.timeout / kMinQueueDivisor;
}

TimePoint Suspicion::get_query_time(const Silence& silence) const {
  // The probes let the members check the owner during the second half of the timeout.
  const TimePoint probe_time = silence.start_time + silence.timeout / 2;
  const TimePoint fence_time = get_fence_time(silence);
  if (should_back_off(silence)) {
    if (last_query_time_ < fence_time) return fence_time;
    return last_query_time_ + std::min(last_query_time_ - probe_time, kMaxQueryInterval);
  }
  if (last_query_time_ < probe_time) return probe_time;
  // A probe is repeated only against loss.
  if (last_query_time_ < fence_time && awaited_reply_count_ == 0) return fence_time;
  const TimePoint time =
      last_query_time_ + get_repeat_interval(silence.timeout, last_query_time_ - probe_time);
  return last_query_time_ < fence_time ? std::min(time, fence_time) : time;
}

}  // namespace hst::core
