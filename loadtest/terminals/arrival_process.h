#pragma once

#include <vector>

#include "loadtest/scenario/scenario.h"
#include "loadtest/terminals/random_engine.h"

namespace hst::terminals {

// The Poisson arrivals of some terminals of one class. A terminal's rate does not depend on which others are
// included, so the processes of all shards add up to the class's rate. Times count from the start time.
class ArrivalProcess {
 public:
  // `ranks` are the terminals' indices within the class, ascending. Rank 0 is the busiest.
  ArrivalProcess(const scenario::Scenario& scenario, scenario::ClassIndex class_index,
                 std::vector<std::uint32_t> ranks, std::uint64_t seed);

  // Duration::max() if no arrival is left within the scenario's duration.
  Duration get_next_time() const { return next_time_; }
  // Returns the index into `ranks` of the arrival at get_next_time(), and advances to the next one.
  std::size_t take_arrival();

 private:
  struct RateStep {
    Duration begin;
    double order_rate;
  };

  void add_rate_change(Duration time, const scenario::SetRate& change);
  void apply_order_rate(double order_rate);
  void draw_next_time();

  const scenario::TerminalClass& class_;
  Duration end_time_;
  std::vector<std::uint32_t> ranks_;
  RandomEngine random_;
  std::vector<RateStep> steps_;
  // Element i is the Zipf weight of rank i and all later ranks: of the whole class, and of `ranks_`.
  std::vector<double> class_tail_weights_;
  std::vector<double> local_tail_weights_;

  std::size_t step_index_ = 0;
  std::size_t capped_count_ = 0;  // The first terminals of `ranks_` send at rate_cap.
  double capped_rate_ = 0;
  double uncapped_rate_ = 0;
  Duration next_time_{};
};

}  // namespace hst::terminals
