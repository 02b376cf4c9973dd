#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <variant>

#include "server/link_opener.h"

namespace hst::server {

struct Moved {
  std::string target_name;
};
struct MoveFailed {
  std::string reason;
};
struct ConnectionEnded {
  CloseCause cause;
  ReasonCode reason_code;
};
using MoveResult = std::variant<Moved, MoveFailed, ConnectionEnded>;

// Turns handoff requests into attempts: chooses the target, opens its link and retries. The target paces
// the attempts (protocol.md, "Credit").
//
//   kQueued -> kAttempting -> kCommitted -> finished on Closed
//     ^ |          | aborted or refused
//     | v          v
//     +-kWaiting <-+         kWaiting -> finished at the plan's deadline
class HandoffScheduler {
 public:
  // A handoff costs its source about 50 us, so these fill one slice of the endpoint. With more, a saturated
  // source would start attempts faster than it completes them, and each step would miss the cache.
  static constexpr int kMaxStartsPerIteration = 64;

  // It must not call the HandoffScheduler.
  using Callback = std::function<void(SessionHost&, const MoveResult&)>;
  using Callbacks = absl::InlinedVector<Callback, 1>;

  HandoffScheduler(const Context& context, TargetSelector& targets);

  // If `host` has a request, `plan` applies to its further attempts, and the previous plan applies again if
  // `plan` fails. `callback` may be empty. It runs once, later: when the connection has moved or ended, when
  // `plan` fails, or else at its deadline.
  void request_move(const SessionHost& host, std::shared_ptr<const MovePlan> plan, TimePoint scheduled_time,
                    Callback callback = {});
  // Ends the requests whose plan has `cause`. A frozen connection may still move.
  void cancel_requests(MoveCause cause);
  // The same for one connection.
  void cancel_request(ConnectionHandle handle, MoveCause cause);
  // Requires has_request(host).
  const MovePlan& get_plan(const SessionHost& host) const { return *requests_.at(host.handle).plan; }
  bool has_available_target(std::string_view account, const MovePlan& plan) const {
    return targets_.find_available(account, plan) != nullptr;
  }
  bool has_request(const SessionHost& host) const { return requests_.contains(host.handle); }
  bool has_request_scheduled_by(TimePoint time) const;
  std::size_t get_request_count() const { return requests_.size(); }
  // Whether an attempt is waiting for a target that is not silent, or for confirmations.
  bool has_attempts() const;
  bool can_start_attempt() const;
  // Makes `gateway` show that it runs, or become silent. Returns false while it has yet to complete a
  // handshake.
  bool probe_gateway(const ClusterNode& gateway);
  // Opens the link that a later move of `host` will probably need. Returns false, and does nothing, while no
  // handshake can start or requests wait for one.
  bool try_open_link(const SessionHost& host, const MovePlan& plan);

  // Call it once in each loop iteration.
  void start_attempts();
  void handle_freeze(const SessionHost& host) { requests_.at(host.handle).freeze_time = context_.get_time(); }
  // Returns the name of the attempt's target.
  std::string handle_outcome(const SessionHost& host, const HandoffFinished& event);
  // Returns Moved or ConnectionEnded.
  MoveResult handle_close(SessionHost& host, const ConnectionEnded& end);

 private:
  enum class Stage : std::uint8_t { kQueued, kAttempting, kWaiting, kCommitted };

  struct SuspendedPlan {
    std::shared_ptr<const MovePlan> plan;
    Callbacks callbacks;
  };

  struct Request {
    Stage stage = Stage::kQueued;
    std::shared_ptr<const MovePlan> plan;
    TimePoint scheduled_time;
    Callbacks callbacks;
    std::vector<SuspendedPlan> suspended_plans;  // Those before `plan`, oldest first.
    MoveCause cause = MoveCause::kConvergence;   // Of the first requested plan that is not cancelled.
    bool is_cancelled = false;
    bool is_overlapped = false;  // See MoveReport.
    TimePoint first_attempt_time = kNever;
    std::uint32_t attempt_count = 0;
    int committed_check_count = 0;
    std::vector<std::string> unreachable_targets;  // For the client, in the order of their attempts.
    // Of the latest attempt.
    HandoffTarget target;
    bool is_target_avoided = false;
    TimePoint start_time;
    TimePoint freeze_time;
    TimePoint retry_time;
    std::optional<HandoffOutcome> outcome;
    std::string failure_reason;
  };

  bool is_expired(const Request& request) const;
  Duration get_age(const Request& request) const;
  void queue_request(ConnectionHandle handle, Request& request);
  // Starts an attempt for a queued request, makes the request wait, or finishes it.
  void process_request(SessionHost& host, Request& request);
  void process_first_request(std::deque<ConnectionHandle>& queue);
  // Both return null if no gateway is available.
  const ClusterNode* find_interim_target(const SessionHost& host, const Request& request) const;
  const ClusterNode* select_target(const SessionHost& host, const Request& request) const;
  void start_attempt(const SessionHost& host, Request& request, const ClusterNode& gateway);
  void check_requests();
  void check_request(SessionHost& host, Request& request);
  void check_attempt(SessionHost& host, Request& request);
  void expire_suspended_plans(SessionHost& host, Request& request);
  // Continues with the last suspended plan, or else finishes the request.
  void fail_plan(SessionHost& host, Request& request, const std::string& reason);
  // Removes the request of `host`.
  void finish_request(SessionHost& host, const MoveResult& result, bool is_confirmed = false);

  const Context& context_;
  TargetSelector& targets_;
  std::map<ConnectionHandle, Request> requests_;
  // The queued requests. Both may contain requests that have finished.
  std::deque<ConnectionHandle> queue_;
  std::deque<ConnectionHandle> handshake_queue_;  // Their targets had no link.
  LinkOpener links_{context_, targets_};
  Timer check_timer_;
};

}  // namespace hst::server
