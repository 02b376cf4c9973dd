#include "recovery/tcp_competition.h"

#include <cmath>

namespace hst::core {
namespace {

// RFC 9438, for TCP's segments at an MTU of 1,500 bytes.
constexpr double kTcpSegmentSize = 1448;
constexpr double kCubicBeta = 0.7;
constexpr double kCubicScale = 0.4 * kTcpSegmentSize;
constexpr double kRenoIncrease = 3 * (1 - kCubicBeta) / (1 + kCubicBeta) * kTcpSegmentSize;

// Rarer random loss costs CUBIC little, so it need not be told from overflow.
constexpr unsigned kRandomLossRoundCount = 16;
// Detecting the other sender again takes about ten rounds at a reduced rate, so it costs under a tenth.
constexpr unsigned kContestedRoundCount = 128;

}  // namespace

void TcpCompetition::handle_lost(TimePoint sent_time, bool has_met_queue) {
  if (!has_met_queue) {
    random_loss_round_count_ = kRandomLossRoundCount;
  } else if (!last_overflow_ || sent_time > last_overflow_->time) {
    has_new_overflow_ = true;
  }
}

void TcpCompetition::finish_round(TimePoint now, const Round& round) {
  if (last_overflow_) ++last_overflow_->round_count;
  if (std::exchange(has_new_overflow_, false)) last_overflow_ = Overflow{now, round.window};
  if (random_loss_round_count_ > 0) --random_loss_round_count_;
  const bool is_loss_random = random_loss_round_count_ > 0 || round.is_loss_persistent;

  if (is_loss_random) last_overflow_.reset();
  if (is_loss_random || is_queue_contested()) {
    contested_round_count_ = is_loss_random ? 0 : contested_round_count_ - 1;
    peak_delivery_rate_ = round.delivery_rate;
    return;
  }
  // A sender that shortens its own queue keeps its rate.
  peak_delivery_rate_ = std::max(peak_delivery_rate_, round.delivery_rate);
  if (round.is_delayed && round.delivery_rate < peak_delivery_rate_ / 2)
    contested_round_count_ = kContestedRoundCount;
}

std::optional<double> TcpCompetition::get_window_limit(TimePoint now) const {
  if (!last_overflow_) return std::nullopt;
  const auto& [time, window, round_count] = *last_overflow_;
  const double recovery_seconds = std::cbrt((1 - kCubicBeta) * window / kCubicScale);
  const double elapsed_seconds = std::chrono::duration<double>(now - time).count();
  return std::max(window + kCubicScale * std::pow(elapsed_seconds - recovery_seconds, 3),
                  kCubicBeta * window + kRenoIncrease * round_count);
}

}  // namespace hst::core
