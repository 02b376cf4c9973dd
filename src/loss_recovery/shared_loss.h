#pragma once

#include "loss_recovery/congestion_detector.h"
#include "loss_recovery/loss_estimator.h"

namespace hst::core {

// Pools what similar paths observe, for those that have too few packets of their own (protocol.md, "Loss
// estimate").
class SharedLoss {
 public:
  // The packet left after `earliest_time`. A quiet path reveals a loss seconds late, which must not undo a
  // restart of the estimate.
  void add_packet(TimePoint now, TimePoint earliest_time, bool is_lost) {
    if (earliest_time < restart_time_) return;
    if (estimator_.add_packet(now, is_lost)) restart_time_ = now;
    const double rate = get_rate();
    if (rate < kHeavyLossRate / 4) is_alerted_ = false;
    if (rate < kHeavyLossRate || is_alerted_ || estimator_.get_lost_count() < kMinAlertLostCount) return;
    is_alerted_ = true;
    ++alert_number_;
  }
  void add_reordered_packet() { estimator_.add_reordered_packet(); }
  // One path has caused these losses itself, so they predict nothing for the others.
  void remove_losses(int count) { estimator_.remove_losses(count); }
  void add_trains(TimePoint now, const TrainLossFrame& trains, float weight) {
    // No single report, true or not, decides for the whole group.
    const int train_count = trains.first_lost_count + trains.last_lost_count;
    if (train_count == 0 || !detector_.add_trains(now, trains, weight / static_cast<float>(train_count)))
      return;
    estimator_ = {};
    restart_time_ = now;
  }

  double get_rate() const { return estimator_.get_measured_rate(); }
  bool is_congested(TimePoint now) const { return detector_.is_congested(now); }
  // Changes when heavy loss begins. Quiet clients must learn that before their next order.
  std::uint8_t get_alert_number() const { return alert_number_; }

 private:
  // One cluster of losses on a few paths causes no alert.
  static constexpr double kMinAlertLostCount = 24;

  LossEstimator estimator_;
  CongestionDetector detector_;
  TimePoint restart_time_ = kImmediately;
  std::uint8_t alert_number_ = 0;
  bool is_alerted_ = false;
};

}  // namespace hst::core
