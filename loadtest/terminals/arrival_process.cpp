#include "loadtest/terminals/arrival_process.h"

#include <algorithm>
#include <cmath>

namespace hst::terminals {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kRampStepCount = 100;

template <typename GetRank>
std::vector<double> compute_tail_weights(std::size_t count, double zipf_exponent, GetRank get_rank) {
  std::vector<double> weights(count + 1);
  for (std::size_t index = count; index-- > 0;) {
    weights[index] = weights[index + 1] + std::pow(get_rank(index) + 1.0, -zipf_exponent);
  }
  return weights;
}

}  // namespace

ArrivalProcess::ArrivalProcess(const scenario::Scenario& scenario, scenario::ClassIndex class_index,
                               std::vector<std::uint32_t> ranks, std::uint64_t seed)
    : class_(scenario.classes[class_index]),
      end_time_(scenario.duration),
      ranks_(std::move(ranks)),
      random_(seed),
      steps_{{Duration::zero(), class_.order_rate}},
      class_tail_weights_(compute_tail_weights(class_.count, class_.zipf_exponent, std::identity{})),
      local_tail_weights_(compute_tail_weights(ranks_.size(), class_.zipf_exponent,
                                               [this](std::size_t index) { return ranks_[index]; })) {
  for (const scenario::Event& event : scenario.events) {
    const auto* change = std::get_if<scenario::SetRate>(&event.action);
    if (change != nullptr && change->class_index == class_index) add_rate_change(event.at, *change);
  }
  std::erase_if(steps_, [&](const RateStep& step) { return step.begin > end_time_; });
  apply_order_rate(steps_.front().order_rate);
  draw_next_time();
}

std::size_t ArrivalProcess::take_arrival() {
  const double position = std::uniform_real_distribution{0.0, capped_rate_ + uncapped_rate_}(random_);
  std::size_t index = 0;
  if (position < capped_rate_) {
    index = static_cast<std::size_t>(position / *class_.rate_cap);
  } else {
    const double weight = (position - capped_rate_) / uncapped_rate_ * local_tail_weights_[capped_count_];
    index = std::ranges::upper_bound(local_tail_weights_, weight, std::greater{}) -
            local_tail_weights_.begin() - 1;
  }
  draw_next_time();
  return std::min(index, ranks_.size() - 1);
}

// A change replaces the rest of a ramp that is in progress.
void ArrivalProcess::add_rate_change(Duration time, const scenario::SetRate& change) {
  std::erase_if(steps_, [&](const RateStep& step) { return step.begin > time; });
  const double initial_rate = steps_.back().order_rate;
  for (int step = 0; step < kRampStepCount && change.duration > Duration::zero(); ++step) {
    steps_.push_back({time + change.duration * step / kRampStepCount,
                      std::lerp(initial_rate, change.order_rate, (step + 0.5) / kRampStepCount)});
  }
  steps_.push_back({time + change.duration, change.order_rate});
}

// The rate that the busiest terminals cannot take because of rate_cap goes to the others.
void ArrivalProcess::apply_order_rate(double order_rate) {
  const auto exceeds_cap = [&](std::uint32_t rank) {
    const double share = 1 - class_tail_weights_[rank + 1] / class_tail_weights_[rank];
    return class_.rate_cap && order_rate * share > *class_.rate_cap;
  };
  std::uint32_t rank = 0;
  for (; rank < class_.count && exceeds_cap(rank); ++rank) order_rate -= *class_.rate_cap;

  capped_count_ = std::ranges::lower_bound(ranks_, rank) - ranks_.begin();
  capped_rate_ = static_cast<double>(capped_count_) * class_.rate_cap.value_or(0);
  const double uncapped_weight = local_tail_weights_[capped_count_];
  uncapped_rate_ = uncapped_weight > 0 ? order_rate * uncapped_weight / class_tail_weights_[rank] : 0;
}

// The process is memoryless, so a gap that crosses a change of rate is drawn again from there.
void ArrivalProcess::draw_next_time() {
  while (true) {
    const bool is_last_step = step_index_ + 1 == steps_.size();
    const Duration step_end = is_last_step ? end_time_ : steps_[step_index_ + 1].begin;
    if (const double arrival_rate = (capped_rate_ + uncapped_rate_) / class_.batch_size; arrival_rate > 0) {
      const Seconds gap{std::exponential_distribution{arrival_rate}(random_)};
      if (gap < step_end - next_time_) {
        next_time_ += std::chrono::round<Duration>(gap);
        return;
      }
    }
    if (is_last_step) break;
    next_time_ = step_end;
    apply_order_rate(steps_[++step_index_].order_rate);
  }
  next_time_ = Duration::max();
}

}  // namespace hst::terminals
