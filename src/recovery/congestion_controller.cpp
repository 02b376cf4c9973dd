#include "recovery/congestion_controller.h"

#include <array>

#include "recovery/tcp_competition.h"
#include "wire/packet_header.h"

namespace hst::core {
namespace {

constexpr std::uint32_t kMinWindow = 2 * kBaseDatagramSize;
constexpr std::uint32_t kInitialWindow = 64 * kBaseDatagramSize;
constexpr std::uint32_t kMaxWindow = 256 << 20;
constexpr std::size_t kMinBurstSize = 16 * kBaseDatagramSize;
constexpr double kMaxBurstSize = 60'000;
// A sender that wakes up late may catch up by this much.
constexpr Duration kPacingCredit = 4ms;
constexpr double kMaxPacingCreditSize = 256 << 10;

// Delay without loss does not reduce the window below this, because other traffic or a busy host may cause
// it. After kMaxDelayedRoundCount rounds it does, to measure the path's RTT again
// (journal/delay-tolerance.md).
constexpr double kDelayTolerantWindow = 64 << 10;
constexpr unsigned kMaxDelayedRoundCount = 32;
// Internal traffic accepts a delay after this many rounds, in which its window can fall to an eighth.
constexpr unsigned kMaxInternalDelayedRoundCount = 3;

constexpr double kGrowthGain = 1.25;
constexpr double kNegligibleLossRate = 0.02;
constexpr double kMaxRandomLossRate = 0.5;
// Delivery that has not grown for this many rounds has reached the path's capacity.
constexpr unsigned kPlateauRoundCount = 3;
// At capacity, the low rounds show how much loss remains without overflow, and the high rounds probe for
// more.
constexpr std::array kPlateauGains{0.75, 0.75, 1.0, 1.0, 1.0, 1.0, kGrowthGain, kGrowthGain};

// Lasts until a packet that was sent after its start is delivered.
struct Round {
  TimePoint start_time;
  double delivered_size = 0;
  double lost_size = 0;
  Duration min_rtt = Duration::max();
  bool is_window_limited = false;
  bool is_bulk = false;
};

// The best results of some window-limited rounds.
struct Extremes {
  double max_delivered_size = 0;
  double min_loss_rate = kMaxRandomLossRate;

  void merge(const Extremes& other) {
    max_delivered_size = std::max(max_delivered_size, other.max_delivered_size);
    min_loss_rate = std::min(min_loss_rate, other.min_loss_rate);
  }
};

std::uint32_t clamp_window(double window) {
  return static_cast<std::uint32_t>(std::clamp<double>(window, kMinWindow, kMaxWindow));
}

}  // namespace

struct CongestionController::Model {
  bool is_starting;
  bool is_internal = false;
  double startup_limit = 0;  // The window grows only while it is in use.
  Round round;
  unsigned round_count = 0;
  Extremes current_cycle;
  Extremes previous_cycle;
  double plateau_size = 0;
  unsigned plateau_round_count = 0;
  unsigned delayed_round_count = 0;  // Consecutive window-limited rounds above the queue threshold.
  TcpCompetition competition;
};

CongestionController::CongestionController(std::uint32_t measured_window)
    : window_(measured_window == 0 ? kInitialWindow : clamp_window(measured_window)) {}
CongestionController::~CongestionController() = default;
CongestionController::CongestionController(CongestionController&&) noexcept = default;
CongestionController& CongestionController::operator=(CongestionController&&) noexcept = default;

std::uint32_t CongestionController::get_measured_window() const {
  return window_ == kInitialWindow ? 0 : window_;
}

void CongestionController::handle_sent(TimePoint now, std::size_t size, std::size_t bytes_in_flight,
                                       TrafficKind kind, const RttEstimator& rtt) {
  // A sender that flow control stops just short of the window loads the path as much as one that fills it.
  if (bytes_in_flight >= window_ - window_ / 4) {
    if (!model_) {
      // An earlier epoch's window is near the capacity, so doubling it would overflow the queue.
      model_ = std::make_unique<Model>(
          Model{.is_starting = get_measured_window() == 0, .round = {.start_time = now}});
    }
    model_->round.is_window_limited = true;
    model_->round.is_bulk |= kind == TrafficKind::kBulk;
    model_->is_internal = kind == TrafficKind::kInternal;
    model_->startup_limit = 2.0 * static_cast<double>(bytes_in_flight);
  }
  if (bytes_in_flight <= kMinBurstSize) return;

  // Packets leave in bursts of about a millisecond, so that they can share a segmentation-offload send.
  const double gain = !model_ || model_->is_starting ? 2 : kGrowthGain;
  const double bytes_per_nanosecond = gain * window_ / static_cast<double>(rtt.get_smoothed().count());
  burst_size_ += size;
  if (burst_size_ < std::min(bytes_per_nanosecond * 1e6, kMaxBurstSize)) return;
  const auto get_send_duration = [&](double byte_count) {
    return Duration{static_cast<std::int64_t>(byte_count / bytes_per_nanosecond)};
  };
  burst_time_ =
      std::max(burst_time_, now - std::min(kPacingCredit, get_send_duration(kMaxPacingCreditSize))) +
      get_send_duration(burst_size_);
  burst_size_ = 0;
}

void CongestionController::handle_lost(std::size_t size, TimePoint sent_time, bool has_met_queue) {
  if (!model_) return;
  model_->round.lost_size += static_cast<double>(size);
  model_->competition.handle_lost(sent_time, has_met_queue);
}

void CongestionController::handle_delivered(TimePoint now, std::size_t size, TimePoint sent_time,
                                            RttEstimator& rtt) {
  if (!model_) return;
  Round& round = model_->round;
  round.delivered_size += static_cast<double>(size);
  round.min_rtt = std::min(round.min_rtt, rtt.get_latest());
  if (model_->is_starting && window_ < model_->startup_limit) {
    window_ = clamp_window(static_cast<double>(window_ + size));
  }
  if (sent_time <= round.start_time) return;
  const bool is_delayed = round.is_window_limited && round.min_rtt > rtt.get_queue_threshold();
  model_->delayed_round_count = is_delayed ? model_->delayed_round_count + 1 : 0;
  // A round in which the application had too little to send says nothing about the path.
  if (round.is_window_limited) finish_round(now, rtt);
  round = {.start_time = now};
}

void CongestionController::finish_round(TimePoint now, RttEstimator& rtt) {
  Model& model = *model_;
  const Round& round = model.round;
  const double loss_rate = round.lost_size / (round.lost_size + round.delivered_size);
  if (++model.round_count % kPlateauGains.size() == 0)
    model.previous_cycle = std::exchange(model.current_cycle, {});
  model.current_cycle.merge({round.delivered_size, loss_rate});
  Extremes best = model.previous_cycle;
  best.merge(model.current_cycle);

  model.plateau_size = std::min(model.plateau_size, best.max_delivered_size);
  if (round.delivered_size > 1.1 * model.plateau_size) {
    model.plateau_size = round.delivered_size;
    model.plateau_round_count = 0;
  } else if (++model.plateau_round_count >= kPlateauRoundCount) {
    model.is_starting = false;
  }

  if (round.is_bulk && !model.is_starting) {
    model.competition.finish_round(
        now, {.window = std::min<double>(window_, best.max_delivered_size),
              .delivery_rate = round.delivered_size / static_cast<double>((now - round.start_time).count()),
              .is_delayed = model.delayed_round_count > 0,
              .is_loss_persistent = best.min_loss_rate > 0});
  } else {
    model.competition = {};
  }
  const std::optional<double> window_limit = model.competition.get_window_limit(now);

  if (model.delayed_round_count > 0 && (!model.competition.is_queue_contested() || window_ == kMinWindow)) {
    handle_delayed_round(loss_rate, rtt);
  } else if (model.is_starting) {
    return;
  } else if (loss_rate < kNegligibleLossRate) {
    window_ = clamp_window(window_ * kGrowthGain);
  } else {
    // Only the loss that remains at the lowest rate is compensated, so overflow cannot raise the window.
    const double gain =
        model.plateau_round_count < kPlateauRoundCount
            ? kGrowthGain
            : kPlateauGains[(model.plateau_round_count - kPlateauRoundCount) % kPlateauGains.size()];
    const double window = gain * best.max_delivered_size / (1 - best.min_loss_rate);
    // A bulk sender's best round includes its own queue, so each jump back to that size would be higher.
    window_ = clamp_window(round.is_bulk ? std::min(window, window_ / kPlateauGains.front()) : window);
  }
  if (window_limit) window_ = std::min(window_, clamp_window(*window_limit));
}

void CongestionController::handle_delayed_round(double loss_rate, RttEstimator& rtt) {
  Model& model = *model_;
  model.is_starting = false;
  const bool is_lossless = loss_rate < kNegligibleLossRate;
  if (model.is_internal && is_lossless && model.delayed_round_count > kMaxInternalDelayedRoundCount) {
    model.delayed_round_count = 0;
    return rtt.reset_minimum();
  }
  if (window_ == kMinWindow) {
    // A delay that persists at the smallest window is not this connection's queue: the path has changed.
    rtt.reset_minimum();
    const bool was_measuring = std::exchange(model.delayed_round_count, 0) > kMaxDelayedRoundCount;
    if (was_measuring && is_lossless) window_ = clamp_window(kDelayTolerantWindow);
    return;
  }
  double window = window_ * std::max(0.5, 1.0 * rtt.get_queue_threshold() / model.round.min_rtt);
  if (is_lossless && model.delayed_round_count <= kMaxDelayedRoundCount) {
    window = std::max(window, std::min(window_ * kGrowthGain, kDelayTolerantWindow));
  } else if (is_lossless && model.round.is_bulk) {
    window = kMinWindow;  // A gradual fall would look like a contested queue, and end before the measurement.
  }
  window_ = clamp_window(window);
}

}  // namespace hst::core
