#include "loss_recovery/tcp_competition.h"

#include <cmath>

namespace hst::core {
namespace {

// RFC 9438, for TCP's segments at an MTU of 1,500 bytes.
constexpr double kTcpSegmentSize = 1448;
constexpr double kCubicBeta = 0.7;
constexpr double kCubicScale = 0.4 * kTcpSegmentSize;
constexpr double kRenoIncrease = 3 * (1 - kCubicBeta) / (1 + kCubicBeta) * kTcpSegmentSize;
// TCP does not grow during its recovery, and rounds its window down before and after the reduction. Both
// matter for a window of a few segments.
constexpr unsigned kRecoveryRoundCount = 1;
constexpr double kRoundingLoss = (kCubicBeta + 1) / 2 * kTcpSegmentSize;

// In these, a window grows from half of the capacity to all of it.
constexpr int kRestartRoundCount = 4;
// Rarer random loss costs CUBIC little, so it need not be told from overflow.
constexpr unsigned kRandomLossRoundCount = 16;

// BBR overflows a queue once in this many rounds, whatever the others do.
constexpr double kBbrCycleRoundCount = 8;
constexpr double kAveragedRoundCount = 4 * kBbrCycleRoundCount;
// Within this time, the mean rate shows whether the others yield.
constexpr double kTrialRoundCount = 3 * kAveragedRoundCount;

// It includes one of BBR's pauses, which are 10 s apart, and is long beside a trial of loss tolerance.
Duration get_period(Duration path_rtt) { return std::max<Duration>(12s, 256 * path_rtt); }

}  // namespace

void TcpCompetition::handle_lost(TimePoint sent_time, bool has_met_queue) {
  // A start overflows a short queue long before it has reached the link's rate.
  if (sent_time <= start_end_time_) return;
  if (!has_met_queue) {
    random_loss_round_count_ = kRandomLossRoundCount;
  } else if (!last_overflow_ || sent_time > last_overflow_->time) {
    has_new_overflow_ = true;
  }
}

void TcpCompetition::finish_round(TimePoint now, const Round& round) {
  if (round.is_paused) {
    start_end_time_ = now + kRestartRoundCount * round.rtt;
    return;
  }
  update_rates(now, round);
  if (round.is_starting) {
    start_end_time_ = now;
    has_new_overflow_ = false;
    random_loss_round_count_ = 0;
    return;
  }
  if (round.is_at_min_rate) ++min_rate_round_count_;
  overflow_frequency_ += ((has_new_overflow_ ? 1 : 0) - overflow_frequency_) / kAveragedRoundCount;
  if (last_overflow_) ++last_overflow_->round_count;
  if (std::exchange(has_new_overflow_, false)) record_overflow(now, round);
  if (random_loss_round_count_ > 0) --random_loss_round_count_;
  if (random_loss_round_count_ > 0 || round.is_loss_persistent) {
    last_overflow_.reset();
    contest_end_time_ = kImmediately;
    min_rate_round_count_ = 0;
  }
  update_loss_tolerance(now, round);
}

void TcpCompetition::record_overflow(TimePoint now, const Round& round) {
  // A sudden overflow is another sender's start, and says nothing about its later behavior.
  const bool is_contest_new = std::exchange(min_rate_round_count_, 0) > 2 * kBbrCycleRoundCount;
  // A sender that is alone has at least 2/3 of its peak rate.
  if (is_contest_new || (now < contest_end_time_ && mean_rate_ < peak_rate_ * 3 / 5))
    contest_end_time_ = now + get_period(path_rtt_);
  // CUBIC would not have yielded to the delay before the overflow.
  const double min_window = std::min(
      std::max(get_min_window(round.rtt), mean_rate_ * std::chrono::duration<double>(round.rtt).count()),
      get_window_limit(now).value_or(HUGE_VAL));
  last_overflow_ = Overflow{now, std::max(round.window, min_window)};
}

void TcpCompetition::update_rates(TimePoint now, const Round& round) {
  path_rtt_ = std::min(path_rtt_, round.rtt);
  mean_rate_ += (round.delivery_rate - mean_rate_) / kAveragedRoundCount;
  peak_rate_ = std::max(peak_rate_, round.delivery_rate);
  if (round.is_starting || period_end_time_ == kImmediately) mean_rate_ = peak_rate_;
  period_peak_rate_ = std::max(period_peak_rate_, round.delivery_rate);
  if (now < period_end_time_) return;
  period_end_time_ = now + get_period(path_rtt_);
  // If the capacity has fallen, get_min_window() then allows 3/4 of it, which drains the queue.
  peak_rate_ = std::min(peak_rate_, 1.5 * std::exchange(period_peak_rate_, 0));
}

void TcpCompetition::update_loss_tolerance(TimePoint now, const Round& round) {
  if (!loss_tolerance_) {
    const bool is_displaced =
        mean_rate_ < peak_rate_ * 2 / 5 && overflow_frequency_ > 0.5 / kBbrCycleRoundCount;
    // BBR keeps two round trips in flight, which cannot overflow a much deeper queue.
    if (is_displaced && round.rtt < 3 * path_rtt_ && now >= next_tolerance_time_)
      loss_tolerance_ = LossTolerance{round.window};
    return;
  }
  ++loss_tolerance_->round_count;
  if (mean_rate_ < peak_rate_ * 3 / 4) return;
  if (loss_tolerance_->round_count < kTrialRoundCount) {
    // They were several senders that yield to loss, and get their shares back.
    last_overflow_ = Overflow{now, loss_tolerance_->earlier_window};
    next_tolerance_time_ = now + get_period(path_rtt_);
  }
  loss_tolerance_.reset();
}

std::optional<double> TcpCompetition::get_window_limit(TimePoint now) const {
  if (!last_overflow_ || loss_tolerance_) return std::nullopt;
  const auto& [time, window, round_count] = *last_overflow_;
  const double recovery_seconds = std::cbrt((1 - kCubicBeta) * window / kCubicScale);
  const double elapsed_seconds = std::chrono::duration<double>(now - time).count();
  const unsigned growth_round_count = round_count - std::min(round_count, kRecoveryRoundCount);
  return std::max(window + kCubicScale * std::pow(elapsed_seconds - recovery_seconds, 3),
                  kCubicBeta * window + kRenoIncrease * growth_round_count) -
         kRoundingLoss;
}

}  // namespace hst::core
