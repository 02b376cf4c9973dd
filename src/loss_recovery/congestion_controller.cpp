#include "loss_recovery/congestion_controller.h"

#include <array>

#include "loss_recovery/tcp_competition.h"
#include "wire/packet_header.h"

namespace hst::core {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::uint32_t kMinWindow = 2 * kBaseDatagramSize;
constexpr std::uint32_t kInitialWindow = 64 * kBaseDatagramSize;
constexpr std::uint32_t kMaxWindow = 256 << 20;
// Between distant servers, the initial window carries this many bytes per second. Every order and handoff of
// a node waits for its log's links, and doubling the usual window would take seconds there.
constexpr double kInitialInternalRate = 8e6;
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
// A bulk sender also measures that often without a delay, because it may have joined a queue. That costs
// about three rounds, or 1%.
constexpr unsigned kMeasurementRoundCount = 256;
// Internal traffic accepts a delay after this many rounds, in which its window can fall to an eighth.
constexpr unsigned kMaxInternalDelayedRoundCount = 3;

constexpr double kGrowthGain = 1.25;
constexpr double kNegligibleLossRate = 0.02;
constexpr double kMaxRandomLossRate = 0.5;
// At 30% random loss, one in 300 rounds of this size loses nothing.
constexpr double kMinMeasurableWindow = 16 * kBaseDatagramSize;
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
  bool is_congested = false;  // The loss grows with the sender's rate.
  double startup_limit = 0;   // The window grows only while it is in use.
  std::uint32_t previous_window = 0;
  Round round;
  unsigned round_count = 0;
  Extremes current_cycle;
  Extremes previous_cycle;
  double plateau_size = 0;
  unsigned plateau_round_count = 0;
  unsigned delayed_round_count = 0;  // Consecutive window-limited rounds above the queue threshold.
  // A window that delay has reduced grows back to this size while the path has no queue. Its rounds are too
  // small to measure random loss: one of them loses nothing by chance.
  double recovery_window = 0;
  TcpCompetition competition;
  bool is_at_min_rate = false;
  // Of a bulk sender's latest measurement of the path's RTT.
  unsigned measurement_round_count = 0;
  std::uint32_t paused_window = 0;  // Nonzero during it.
  bool was_measurement_at_min_rate = false;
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
  if (kind == TrafficKind::kInternal && !model_)
    window_ =
        std::max(kInitialWindow, clamp_window(kInitialInternalRate * Seconds{rtt.get_minimum()}.count()));
  // A sender that flow control stops just short of the window loads the path as much as one that fills it.
  if (bytes_in_flight >= window_ - window_ / 4) {
    if (!model_) {
      // An earlier epoch's window is near the capacity, so doubling it would overflow the queue.
      const bool is_starting = kind == TrafficKind::kInternal || get_measured_window() == 0;
      model_ = std::make_unique<Model>(Model{.is_starting = is_starting, .round = {.start_time = now}});
      if (!model_->is_starting) model_->recovery_window = kMinMeasurableWindow;
    }
    model_->round.is_window_limited = true;
    model_->round.is_bulk |= kind == TrafficKind::kBulk;
    model_->is_internal = kind == TrafficKind::kInternal;
    model_->startup_limit = 2.0 * static_cast<double>(bytes_in_flight);
  }
  // On a path that has limited the window, even this burst can overflow the queue.
  const bool is_path_limited = model_ && !model_->is_starting && !model_->is_internal;
  if (!is_path_limited && bytes_in_flight <= std::min<std::size_t>(kMinBurstSize, window_ / 4)) return;
  // A queue that another sender keeps full has no room for a burst.
  const bool allows_bursts = !model_ || !model_->competition.tolerates_loss();

  // Packets leave in bursts of about a millisecond, so that they can share a segmentation-offload send.
  const double gain = !model_ || model_->is_starting ? 2 : kGrowthGain;
  const double bytes_per_nanosecond = gain * window_ / static_cast<double>(rtt.get_smoothed().count());
  burst_size_ += size;
  if (allows_bursts && burst_size_ < std::min(bytes_per_nanosecond * 1e6, kMaxBurstSize)) return;
  const auto get_send_duration = [&](double byte_count) {
    return Duration{static_cast<std::int64_t>(byte_count / bytes_per_nanosecond)};
  };
  burst_time_ =
      std::max(burst_time_,
               now - std::min(kPacingCredit, get_send_duration(allows_bursts ? kMaxPacingCreditSize : 0))) +
      get_send_duration(burst_size_);
  burst_size_ = 0;
}

void CongestionController::handle_lost(std::size_t size, TimePoint sent_time, bool has_met_queue) {
  if (!model_) return;
  model_->round.lost_size += static_cast<double>(size);
  model_->competition.handle_lost(sent_time, has_met_queue);
}

void CongestionController::handle_delivered(TimePoint now, std::size_t size, TimePoint sent_time,
                                            Duration network_rtt, bool is_congested, RttEstimator& rtt) {
  if (!model_) return;
  model_->is_congested = is_congested;
  Round& round = model_->round;
  round.delivered_size += static_cast<double>(size);
  round.min_rtt = std::min(round.min_rtt, network_rtt);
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

  const bool was_starting = model.is_starting;
  model.plateau_size = std::min(model.plateau_size, best.max_delivered_size);
  if (round.delivered_size > 1.1 * model.plateau_size) {
    model.plateau_size = round.delivered_size;
    model.plateau_round_count = 0;
  } else if (++model.plateau_round_count >= kPlateauRoundCount) {
    model.is_starting = false;
  }

  // A loss shows one round after the window that caused it.
  const std::uint32_t loaded_window = std::max(window_, std::exchange(model.previous_window, window_));
  if (round.is_bulk) {
    model.competition.finish_round(
        now, {.window = std::min<double>(loaded_window, best.max_delivered_size),
              .delivery_rate = round.delivered_size / Seconds{now - round.start_time}.count(),
              .rtt = round.min_rtt,
              .is_starting = was_starting,
              .is_paused = model.paused_window > 0,
              .is_loss_persistent = best.min_loss_rate > 0,
              .is_at_min_rate = std::exchange(model.is_at_min_rate, false)});
  } else {
    model.competition = {};
  }

  if (window_ >= model.recovery_window) model.recovery_window = 0;
  const bool is_recovering = model.recovery_window > 0 && !rtt.has_queue(round.min_rtt);
  if (model.delayed_round_count > 0 && (!model.competition.ignores_delay(now) || window_ == kMinWindow)) {
    handle_delayed_round(loss_rate, rtt);
  } else if (model.is_starting) {
    return;
  } else if (loss_rate < kNegligibleLossRate || is_recovering) {
    window_ = clamp_window(window_ * kGrowthGain);
  } else if (!round.is_bulk && !rtt.has_queue(round.min_rtt)) {
    // Loss without a queue is random. A policer has no queue either, so delivery bounds the growth.
    window_ = clamp_window(std::min(window_ * kGrowthGain, 4 * best.max_delivered_size));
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
  if (!round.is_bulk) return;
  compete_with_tcp(now, loss_rate);
  if (loss_rate < kNegligibleLossRate && !model.competition.ignores_delay(now)) start_due_measurement(rtt);
}

void CongestionController::compete_with_tcp(TimePoint now, double loss_rate) {
  Model& model = *model_;
  window_ = std::max(window_, std::exchange(model.paused_window, 0));
  double min_window = model.competition.get_min_window(model.round.min_rtt);
  // The capacity may have fallen below that rate.
  if (loss_rate >= kNegligibleLossRate) min_window = std::min(min_window, model.round.delivered_size);
  const double max_window = model.competition.get_window_limit(now).value_or(kMaxWindow);
  model.is_at_min_rate = window_ < min_window && min_window < max_window;
  window_ = clamp_window(std::min(std::max<double>(window_, min_window), max_window));
}

void CongestionController::start_due_measurement(const RttEstimator& rtt) {
  Model& model = *model_;
  // A delay that has outlasted one measurement is another sender's queue, which the next would only disturb.
  const bool is_delay_new =
      model.delayed_round_count > kMaxDelayedRoundCount && !model.was_measurement_at_min_rate;
  const unsigned due_round_count = model.measurement_round_count == 0
                                       ? 2 * kMaxDelayedRoundCount
                                       : model.measurement_round_count + kMeasurementRoundCount;
  if (!is_delay_new && model.round_count < due_round_count) return;
  model.measurement_round_count = model.round_count;
  if (model.round.min_rtt < rtt.get_minimum() * 17 / 16) return;  // A queue would not be this steady.
  model.was_measurement_at_min_rate = model.is_at_min_rate;
  model.paused_window = std::exchange(window_, kMinWindow);
}

void CongestionController::handle_delayed_round(double loss_rate, RttEstimator& rtt) {
  Model& model = *model_;
  model.is_starting = false;
  model.recovery_window = std::clamp<double>(window_, model.recovery_window, kDelayTolerantWindow);
  const bool is_lossless = loss_rate < kNegligibleLossRate;
  if (model.is_internal && model.delayed_round_count > kMaxInternalDelayedRoundCount) {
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
  // Random loss beside another sender's queue would otherwise hold an order stream far below its rate.
  const bool is_loss_random = !model.round.is_bulk && !model.is_congested;
  if ((is_lossless || is_loss_random || model.is_internal) &&
      model.delayed_round_count <= kMaxDelayedRoundCount) {
    window = std::max(window, std::min(window_ * kGrowthGain, kDelayTolerantWindow));
  }
  window_ = clamp_window(window);
}

}  // namespace hst::core
