#pragma once

#include <deque>
#include <variant>

#include "apps/node/attempt_limiter.h"
#include "apps/node/targets.h"
#include "apps/node/timer.h"

namespace hst::node {

struct Moved {
  std::string target_name;
};
struct MoveFailed {
  std::string reason;
};
struct ConnectionEnded {};
using MoveResult = std::variant<Moved, MoveFailed, ConnectionEnded>;

// Turns handoff requests into attempts: chooses the target, limits concurrency and retries.
//
//   kQueued -> kAttempting -> kCommitted -> finished on Closed
//     ^ |          | aborted or refused
//     | v          v
//     +-kWaiting <-+         kWaiting -> finished at the plan's deadline
class Mover {
 public:
  // It must not call the Mover.
  using Callback = std::function<void(Session&, const MoveResult&)>;

  // `results` may be null.
  Mover(const Context& context, Targets& targets, node_results::NodeResultsWriter* results);

  // If `session` has a request, `plan` applies to its further attempts. `callback` may be empty. It runs
  // once, later: when the request finishes, or else at the plan's deadline.
  void request_move(const Session& session, std::shared_ptr<const MovePlan> plan, TimePoint scheduled_time,
                    Callback callback = {});
  // Requests the next hop of `chain` for `session`, which has just been activated.
  void continue_chain(const Session& session, HopChain chain);
  bool has_request(const Session& session) const { return requests_.contains(session.handle); }
  bool has_request_scheduled_by(TimePoint time) const;
  std::size_t get_request_count() const { return requests_.size(); }
  // Whether an attempt is waiting for a target that is not silent, or for confirmations.
  bool has_attempts() const;
  std::uint64_t get_moved_count() const { return moved_count_; }

  // Call it once in each loop iteration.
  void start_attempts();
  void handle_freeze_request(Session& session, Epoch epoch);
  void handle_outcome(Session& session, const HandoffFinished& event);
  void handle_close(Session& session, CloseCause cause);

 private:
  enum class Stage : std::uint8_t { kQueued, kAttempting, kWaiting, kCommitted };

  struct Request {
    Stage stage = Stage::kQueued;
    std::shared_ptr<const MovePlan> plan;
    TimePoint scheduled_time;
    std::vector<Callback> callbacks;
    bool is_overlapped = false;
    std::uint32_t attempt_count = 0;
    // Of the latest attempt.
    HandoffTarget target;
    TimePoint freeze_time;
    node_results::RequestOutcome outcome = node_results::RequestOutcome::kAborted;
    std::string failure_reason = "no attempt started within the timeout";
  };

  bool is_expired(const Request& request) const;
  void queue_request(ConnectionHandle handle, Request& request);
  // Starts an attempt for a queued request, makes the request wait, or finishes it.
  void process_request(Session& session, Request& request);
  // Returns null if no gateway is available.
  const ClusterNode* select_target(const Session& session, const Request& request) const;
  void start_attempt(const Session& session, Request& request, const ClusterNode& gateway);
  void check_requests();
  void check_request(Session& session, Request& request);
  void check_attempt(Session& session, Request& request);
  // Removes the request of `session`.
  void finish_request(Session& session, const MoveResult& result, bool is_confirmed = false);

  Context context_;
  Targets& targets_;
  node_results::NodeResultsWriter* results_;
  std::unordered_map<ConnectionHandle, Request> requests_;
  std::deque<ConnectionHandle> queue_;  // May contain requests that have finished.
  std::uint64_t moved_count_ = 0;
  AttemptLimiter limiter_;
  Timer limiter_timer_;
  Timer check_timer_;
};

}  // namespace hst::node
