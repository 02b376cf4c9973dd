#pragma once

#include "server/move_operation.h"

namespace hst::server {

// Decides whether the node takes connections, and moves all of them away while it does not.
class Drainer {
 public:
  Drainer(const Context& context, HandoffScheduler& scheduler, const TargetSelector& targets)
      : context_(context), scheduler_(scheduler), targets_(targets) {}

  // Replaces a drain in progress. Connections that remain after the timeout are retried until end_drain().
  // Neither call has an effect after start_shutdown().
  void start_drain(const MovePolicy& policy);
  void end_drain();
  void start_shutdown(bool moves_connections);
  void set_disk_space_low(bool is_low);
  // Starts or ends a drain if the node's drain mark has changed. A slow node with an ejection mark also asks
  // its resumable clients to fail over.
  void follow_drain_mark();
  // A resume arrives even during a drain.
  void handle_arrival();
  void handle_close(const SessionHost& host, const MoveResult& result);

  bool is_draining() const { return operation_ != nullptr; }
  bool is_shutting_down() const { return cause_ == Cause::kShutdown; }
  bool is_stop_immediate() const { return is_stop_immediate_; }
  bool accepts_logons() const { return !is_draining() || cause_ == Cause::kLowDiskSpace; }
  // Requires is_draining().
  const MoveOperation& get_operation() const { return *operation_; }
  // The result counts the moved and lost connections from now on, across retries and replaced drains. If a
  // drain mark has just started the drain, it counts from then.
  std::shared_ptr<const MoveProgress> start_count();
  // Why the node takes no connection now.
  std::optional<Reason> get_refusal() const;

 private:
  enum class Cause : std::uint8_t { kRequest, kLowDiskSpace, kShutdown };

  bool is_ejected() const;
  void request_failovers();
  void start_operation();
  void retry_drain();

  const Context& context_;
  HandoffScheduler& scheduler_;
  const TargetSelector& targets_;
  MovePolicy policy_;
  std::unique_ptr<MoveOperation> operation_;
  bool has_drain_mark_ = false;
  Cause cause_ = Cause::kRequest;  // Of the latest drain.
  bool is_stop_immediate_ = false;
  bool moves_connections_ = context_.self.role == NodeRole::kGateway;
  std::vector<std::weak_ptr<MoveProgress>> counts_;
  std::shared_ptr<const MoveProgress> mark_count_;  // Awaits the request of the command that set the mark.
  Timer mark_timer_{context_.timers, [this] { mark_count_.reset(); }};
  Timer ejection_timer_{context_.timers, [this] { request_failovers(); }};
  Timer retry_timer_{context_.timers, [this] { retry_drain(); }};
};

}  // namespace hst::server
