#include "endpoint/delay_signal.h"

namespace hst::core {
namespace {

// A peak outlasts the reaction of the senders, so that they do not all speed up at once.
constexpr int kFadeFactor = 4;
// Senders batch for at most half of this time.
constexpr Duration kMaxFadeTime = 500ms;
// Waits that are further apart are separate pauses.
constexpr Duration kMaxRepeatTime = 4 * kMaxFadeTime;

}  // namespace

Duration DelaySignal::Peak::get_wait(TimePoint now, Duration max_fade_time) const {
  const Duration fade_time = std::min(kFadeFactor * wait, max_fade_time);
  if (now - time >= fade_time) return 0s;
  return std::chrono::duration_cast<Duration>((1 - 1.0 * (now - time) / fade_time) * wait);
}

void DelaySignal::finish_round(TimePoint now) {
  const TimePoint start_time = std::exchange(round_start_time_, now);
  if (!round_wait_) return;
  // A full socket limits the wait. Without that limit, it would grow by up to the time that passes.
  if (std::exchange(has_overflow_, false))
    add_wait(std::max(get_delay(start_time), kMinDelay) + std::min(now - start_time, *round_wait_));
  const Duration wait = *std::exchange(round_wait_, std::nullopt);

  // One pause, however long, is not a lack of CPU time.
  const Duration earlier_wait = single_peak_.get_wait(now, kMaxRepeatTime);
  const Duration repeated_wait = std::min(wait, earlier_wait);
  if (wait > earlier_wait) single_peak_ = {wait, now};
  if (repeated_wait > repeated_peak_.get_wait(now, kMaxFadeTime)) repeated_peak_ = {repeated_wait, now};
}

Duration DelaySignal::get_delay(TimePoint now) const {
  if (repeated_peak_.wait < kMinDelay) return 0s;
  const Duration delay = repeated_peak_.get_wait(now, kMaxFadeTime);
  return delay < kMinDelay ? 0s : delay;
}

}  // namespace hst::core
