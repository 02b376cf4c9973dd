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

class FixedSchedule final : public MoveSchedule {
 public:
  FixedSchedule(const Context& context, const SessionFilter& filter, const MovePolicy& policy,
                double fraction)
      : sessions_(context.sessions),
        handles_(select_in_random_order(context, filter)),
        start_time_(context.loop.get_time()),
        is_burst_(is_burst(policy)) {
    const double count =
        std::floor(fraction * static_cast<double>(handles_.size()) + draw_rounding_offset(context));
    handles_.resize(std::min(handles_.size(), static_cast<std::size_t>(count)));
    interval_seconds_ =
        policy.rate > 0 ? 1 / policy.rate : to_seconds(policy.duration) / std::max(1.0, count);
    if (is_burst_)
      interval_seconds_ = std::min(kBurstIntervalSeconds, kMaxBurstSeconds / std::max(1.0, count));
  }

  TimePoint get_next_time() const override {
    return next_index_ < handles_.size() ? get_step_time(next_index_) : kNever;
  }
  TimePoint get_request_time() const override { return is_burst_ ? start_time_ : get_next_time(); }
  TimePoint get_end_time() const override {
    return handles_.empty() ? start_time_ : get_step_time(handles_.size() - 1);
  }
  std::uint64_t get_selected_count() const override { return handles_.size(); }
  const Session* take_step() override { return sessions_.find_session(handles_[next_index_++]); }

 private:
  TimePoint get_step_time(std::size_t index) const {
    return start_time_ +
           from_seconds(std::min(kMaxScheduleSeconds, static_cast<double>(index) * interval_seconds_));
  }

  SessionTable& sessions_;
  std::vector<ConnectionHandle> handles_;
  TimePoint start_time_;
  bool is_burst_;
  double interval_seconds_ = 0;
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
  return std::make_unique<FixedSchedule>(context, filter, policy, fraction);
}

std::unique_ptr<MoveSchedule> make_continuous_schedule(const Context& context, const Mover& mover,
                                                       const SessionFilter& filter,
                                                       const MoveRequest& request) {
  return std::make_unique<ContinuousSchedule>(context, mover, filter, request);
}

}  // namespace hst::node
