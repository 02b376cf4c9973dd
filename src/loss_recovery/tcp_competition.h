#pragma once

#include <optional>

#include "base/timers.h"

namespace hst::core {

// Decides how far a bulk sender yields to the other senders in its queue (protocol.md, "Sharing a queue").
// Rates are in bytes per second.
class TcpCompetition {
 public:
  struct Round {
    double window = 0;  // In bytes, without what the path could not deliver.
    double delivery_rate = 0;
    Duration rtt{};  // The lowest.
    bool is_starting = false;
    bool is_paused = false;           // To measure the path's RTT.
    bool is_loss_persistent = false;  // Every recent round has had a loss.
    bool is_at_min_rate = false;      // Only get_min_window() has kept the window from shrinking.
  };

  void handle_lost(TimePoint sent_time, bool has_met_queue);
  void finish_round(TimePoint now, const Round& round);

  // Delay does not push the sender below half of its peak rate. Its own queue drains long before, so the rest
  // is another sender's, which would take the whole link.
  double get_min_window(Duration rtt) const {
    return peak_rate_ / 2 * std::chrono::duration<double>(rtt).count();
  }
  // Whether another sender fills the queue until it overflows, so that only overflow may limit this one.
  bool ignores_delay(TimePoint now) const { return tolerates_loss() || now < contest_end_time_; }
  bool tolerates_loss() const { return loss_tolerance_.has_value(); }
  // CUBIC's window. Empty before the first overflow, with random loss, and while the others ignore loss.
  std::optional<double> get_window_limit(TimePoint now) const;

 private:
  struct Overflow {
    TimePoint time;
    double window = 0;
    unsigned round_count = 0;  // Since `time`.
  };
  // The other senders seem to ignore overflow, so this one does too.
  struct LossTolerance {
    double earlier_window = 0;
    unsigned round_count = 0;
  };

  void update_rates(TimePoint now, const Round& round);
  void update_loss_tolerance(TimePoint now, const Round& round);
  void record_overflow(TimePoint now, const Round& round);

  std::optional<Overflow> last_overflow_;
  TimePoint start_end_time_ = kImmediately;
  Duration path_rtt_ = Duration::max();
  bool has_new_overflow_ = false;
  double overflow_frequency_ = 0;         // A moving average, per round.
  unsigned random_loss_round_count_ = 0;  // Counts down.
  double mean_rate_ = 0;
  double peak_rate_ = 0;  // The estimate of the link's capacity.
  double period_peak_rate_ = 0;
  TimePoint period_end_time_ = kImmediately;
  unsigned min_rate_round_count_ = 0;  // Since the last overflow.
  TimePoint contest_end_time_ = kImmediately;
  std::optional<LossTolerance> loss_tolerance_;
  TimePoint next_tolerance_time_ = kImmediately;
};

}  // namespace hst::core
