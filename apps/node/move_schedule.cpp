#include "apps/node/move_schedule.h"

#include <algorithm>

namespace hst::node {
namespace {

// Keeps the schedule of a tiny rate within the range of Duration.
constexpr double kMaxScheduleSeconds = 1e9;
// A connection trades normally while it waits for its move, whereas a burst of handoffs delays the orders of
// every connection on both nodes. See journal/handoff-pacing.md.
constexpr double kBurstIntervalSeconds = 0.001;
constexpr double kMaxBurstSeconds = 0.6;
constexpr double kDrainIntervalSeconds = 0.0025;
constexpr double kMinDrainSeconds = 0.3;
constexpr double kMaxDrainSeconds = 1.5;
constexpr Duration kSelectionInterval = std::chrono::milliseconds{50};

std::vector<ConnectionHandle> select_in_random_order(const Context& context, const SessionFilter& filter) {
  std::vector<ConnectionHandle> handles;
  for (const Session& session : context.sessions.get_sessions()) {
    if (filter(session)) handles.push_back(session.handle);
  }
  std::ranges::shuffle(handles, context.random_generator);
  return handles;
}

// Added to a count before it is rounded down, which keeps the sum over many nodes unbiased.
double draw_rounding_offset(const Context& context) {
  return std::uniform_real_distribution<double>{}(context.random_generator);
}

// A drain loads few targets from many sources, so its starts use all the time that P5's 2 s allow. At 30%
// loss, a handoff takes up to six client round trips and 0.3 s. See journal/drain-overload.md.
double get_max_drain_seconds(Duration client_rtt) {
  return std::clamp(1.7 - 6 * to_seconds(client_rtt), kMinDrainSeconds, kMaxDrainSeconds);
}

class FixedSchedule final : public MoveSchedule {
 public:
  // The move of `handles[index]` starts after `index` times its interval.
  FixedSchedule(const Context& context, std::span<const ConnectionHandle> handles, bool is_burst,
                const std::function<double(ConnectionHandle)>& get_interval_seconds)
      : sessions_(context.sessions), start_time_(context.loop.get_time()), is_burst_(is_burst) {
    for (const ConnectionHandle handle : handles) {
      const double delay_seconds = static_cast<double>(steps_.size()) * get_interval_seconds(handle);
      steps_.push_back({start_time_ + from_seconds(std::min(kMaxScheduleSeconds, delay_seconds)), handle});
    }
    std::ranges::sort(steps_, {}, &Step::time);
  }

  TimePoint get_next_time() const override {
    return next_index_ < steps_.size() ? steps_[next_index_].time : kNever;
  }
  TimePoint get_request_time() const override { return is_burst_ ? start_time_ : get_next_time(); }
  TimePoint get_end_time() const override { return steps_.empty() ? start_time_ : steps_.back().time; }
  std::uint64_t get_selected_count() const override { return steps_.size(); }
  const Session* take_step() override { return sessions_.find_session(steps_[next_index_++].handle); }

 private:
  struct Step {
    TimePoint time;
    ConnectionHandle handle;
  };

  SessionTable& sessions_;
  TimePoint start_time_;
  bool is_burst_;
  std::vector<Step> steps_;
  std::size_t next_index_ = 0;
};

class ContinuousSchedule final : public MoveSchedule {
 public:
  ContinuousSchedule(const Context& context, const Mover& mover, SessionFilter filter,
                     const MoveRequest& request)
      : context_(context),
        mover_(mover),
        filter_(std::move(filter)),
        requested_rate_(request.policy.rate),
        reference_connection_count_(request.reference_connection_count),
        time_(context.loop.get_time()),
        selection_time_(time_),
        end_time_(time_ + request.policy.duration),
        credit_(draw_rounding_offset(context)) {}

  TimePoint get_next_time() const override {
    const TimePoint next_time = std::min(selection_time_, get_move_time());
    return next_time < end_time_ ? next_time : kNever;
  }
  TimePoint get_end_time() const override { return end_time_; }
  std::uint64_t get_selected_count() const override { return selected_count_; }

  const Session* take_step() override {
    if (const TimePoint move_time = get_move_time(); move_time < selection_time_) {
      time_ = move_time;
      credit_ = 0;
      const Session* session = take_candidate();
      if (session != nullptr) return session;
      select_candidates();
      return take_candidate();
    }
    credit_ += rate_ * to_seconds(selection_time_ - time_);
    time_ = selection_time_;
    select_candidates();
    return nullptr;
  }

 private:
  TimePoint get_move_time() const {
    if (rate_ == 0) return kNever;
    return time_ + std::max(Duration{1}, from_seconds(std::min(kMaxScheduleSeconds, (1 - credit_) / rate_)));
  }

  void select_candidates() {
    candidates_ = select_in_random_order(context_, filter_);
    selection_time_ = time_ + kSelectionInterval;
    rate_ = requested_rate_;
    if (reference_connection_count_ > 0) {
      rate_ *= static_cast<double>(candidates_.size()) / static_cast<double>(reference_connection_count_);
    }
  }

  const Session* take_candidate() {
    while (!candidates_.empty()) {
      const Session* session = context_.sessions.find_session(candidates_.back());
      candidates_.pop_back();
      if (session == nullptr || mover_.has_request(*session)) continue;
      ++selected_count_;
      return session;
    }
    return nullptr;
  }

  Context context_;
  const Mover& mover_;
  SessionFilter filter_;
  double requested_rate_;
  std::uint64_t reference_connection_count_;
  TimePoint time_;            // Of the latest step.
  TimePoint selection_time_;  // When to update `candidates_` and `rate_` next.
  TimePoint end_time_;
  double credit_;  // The share of the next move that was due at `time_`.
  double rate_ = 0;
  std::vector<ConnectionHandle> candidates_;
  std::uint64_t selected_count_ = 0;
};

}  // namespace

std::unique_ptr<MoveSchedule> make_fixed_schedule(const Context& context, const SessionFilter& filter,
                                                  const MovePolicy& policy, double fraction) {
  std::vector<ConnectionHandle> handles = select_in_random_order(context, filter);
  const double count =
      std::floor(fraction * static_cast<double>(handles.size()) + draw_rounding_offset(context));
  handles.resize(std::min(handles.size(), static_cast<std::size_t>(count)));
  return std::make_unique<FixedSchedule>(context, handles, is_burst(policy), [&](ConnectionHandle) {
    if (is_burst(policy)) return std::min(kBurstIntervalSeconds, kMaxBurstSeconds / count);
    return policy.rate > 0 ? 1 / policy.rate : to_seconds(policy.duration) / count;
  });
}

std::unique_ptr<MoveSchedule> make_drain_schedule(const Context& context, const SessionFilter& filter,
                                                  const MovePolicy& policy) {
  if (!is_burst(policy)) return make_fixed_schedule(context, filter, policy);
  const std::vector<ConnectionHandle> handles = select_in_random_order(context, filter);
  return std::make_unique<FixedSchedule>(context, handles, /*is_burst=*/true, [&](ConnectionHandle handle) {
    const double max_seconds = get_max_drain_seconds(context.endpoint.get_info(handle)->smoothed_rtt);
    return std::min(kDrainIntervalSeconds, max_seconds / static_cast<double>(handles.size()));
  });
}

std::unique_ptr<MoveSchedule> make_continuous_schedule(const Context& context, const Mover& mover,
                                                       const SessionFilter& filter,
                                                       const MoveRequest& request) {
  return std::make_unique<ContinuousSchedule>(context, mover, filter, request);
}

}  // namespace hst::node
