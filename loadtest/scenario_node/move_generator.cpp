#include "loadtest/scenario_node/move_generator.h"

#include <algorithm>

#include "loadtest/scenario_node/scenario_session.h"
#include "support/units.h"

namespace hst::scenario_node {
namespace {

// How often a schedule lists the sessions again, which costs time in proportion to their number.
constexpr Duration kSelectionInterval = std::chrono::milliseconds{50};
// Bounds the work of one loop iteration at any rate.
constexpr int kMaxStepsPerIteration = 256;
// Handoffs that start together share their wake-ups and peer-link packets, as those of a drain do.
constexpr Duration kMinBatchInterval = std::chrono::milliseconds{5};

}  // namespace

struct MoveGenerator::Schedule {
  // When `credit` reaches one move, if that precedes the next selection.
  TimePoint get_next_time() const {
    if (credit + rate * to_seconds(selection_time - time) <= 1) return selection_time;
    return std::min(selection_time, time + std::max(Duration{1}, from_seconds((1 - credit) / rate)));
  }

  void report_if_finished() {
    if (get_next_time() >= end_time && pending_count == 0 && callback) std::exchange(callback, {})(progress);
  }

  MoveContinuously command;
  Server::MoveCallback callback;
  TimePoint time;  // Of the latest step.
  TimePoint end_time;
  double credit = 0;  // The share of the next move that was due at `time`.
  double rate = 0;
  TimePoint selection_time;  // When to update `candidates` and `rate` next.
  std::vector<SessionId> candidates;
  std::uint64_t pending_count = 0;
  MoveProgress progress;
};

void MoveGenerator::start_moves(const MoveOnce& command, Server::MoveCallback callback) {
  const MoveSelection& selection = command.selection;
  std::vector<SessionId> sessions = select_in_random_order(selection);
  const double count =
      std::clamp(command.fraction, 0.0, 1.0) * static_cast<double>(sessions.size()) + draw_rounding_offset();
  sessions.resize(std::min(sessions.size(), static_cast<std::size_t>(count)));
  if (is_only_target(selection))
    return callback({.is_finished = true, .selected_count = sessions.size(), .moved_count = sessions.size()});
  for (const SessionId id : sessions)
    find_scenario_session(server_, id)->plan_hops(selection.hop_count, selection.targets);
  server_.move_sessions(sessions, {.targets = selection.targets, .duration = selection.duration},
                        std::move(callback));
}

void MoveGenerator::start_moves(const MoveContinuously& command, Server::MoveCallback callback) {
  if (is_only_target(command.selection)) return callback({.is_finished = true});
  const TimePoint now = server_.get_time();
  const auto schedule = std::make_shared<Schedule>(Schedule{.command = command,
                                                            .callback = std::move(callback),
                                                            .time = now,
                                                            .end_time = now + command.selection.duration,
                                                            .credit = draw_rounding_offset()});
  select_candidates(*schedule);
  // A node without sessions may still receive some.
  if (!command.follows_session_count)
    schedule->rate =
        command.rate_per_session * std::max(1.0, static_cast<double>(schedule->candidates.size()));
  run_due_steps(schedule);
}

bool MoveGenerator::is_only_target(const MoveSelection& selection) const {
  return selection.targets == std::vector{server_.get_node().name};
}

std::vector<SessionId> MoveGenerator::select_in_random_order(const MoveSelection& selection) {
  std::vector<SessionId> sessions;
  for (const Session* session : server_.get_sessions()) {
    if (session->get_account().starts_with(selection.account_prefix)) sessions.push_back(session->get_id());
  }
  std::ranges::shuffle(sessions, random_generator_);
  return sessions;
}

// Added to a count before it is rounded down, which keeps the sum over many nodes unbiased.
double MoveGenerator::draw_rounding_offset() {
  return std::uniform_real_distribution<double>{}(random_generator_);
}

void MoveGenerator::run_due_steps(const std::shared_ptr<Schedule>& schedule) {
  const TimePoint now = server_.get_time();
  // No move ends during this call, so another selection would find no candidate either.
  bool are_all_moving = false;
  for (int step_count = 0; step_count < kMaxStepsPerIteration; ++step_count) {
    const TimePoint step_time = schedule->get_next_time();
    if (step_time >= schedule->end_time) return schedule->report_if_finished();
    if (step_time > now) break;
    const bool is_move = step_time < schedule->selection_time;
    schedule->credit =
        is_move ? 0
                : std::min(1.0, schedule->credit + schedule->rate * to_seconds(step_time - schedule->time));
    schedule->time = step_time;
    if (are_all_moving) {
      schedule->selection_time = step_time + kSelectionInterval;
    } else if (!is_move || !move_candidate(schedule)) {
      select_candidates(*schedule);
      are_all_moving = is_move && !move_candidate(schedule);
    }
  }
  timers_.add_timer(std::max(schedule->get_next_time(), now + kMinBatchInterval),
                    [this, schedule] { run_due_steps(schedule); });
}

void MoveGenerator::select_candidates(Schedule& schedule) {
  schedule.candidates = select_in_random_order(schedule.command.selection);
  schedule.selection_time = schedule.time + kSelectionInterval;
  if (schedule.command.follows_session_count)
    schedule.rate = schedule.command.rate_per_session * static_cast<double>(schedule.candidates.size());
}

// Returns false if every candidate has left or is moving.
bool MoveGenerator::move_candidate(const std::shared_ptr<Schedule>& schedule) {
  const MoveSelection& selection = schedule->command.selection;
  while (!schedule->candidates.empty()) {
    const SessionId id = schedule->candidates.back();
    schedule->candidates.pop_back();
    ScenarioSession* session = find_scenario_session(server_, id);
    if (session == nullptr || server_.is_moving(id)) continue;
    ++schedule->progress.selected_count;
    ++schedule->pending_count;
    session->plan_hops(selection.hop_count, selection.targets);
    results_.set_scheduled_time(session->get_connection_id(), schedule->time);
    server_.move_sessions({id}, {.targets = selection.targets}, [schedule](const MoveProgress& progress) {
      schedule->progress.moved_count += progress.moved_count;
      --schedule->pending_count;
      schedule->report_if_finished();
    });
    return true;
  }
  return false;
}

}  // namespace hst::scenario_node
