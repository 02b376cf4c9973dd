#pragma once

#include "apps/node/move_operation.h"

namespace hst::node {

// Decides whether the node takes connections, and moves all of them away while it does not.
class Drainer {
 public:
  Drainer(const Context& context, Mover& mover, const Targets& targets);

  // Replaces a drain in progress. Connections that remain after the timeout are retried until end_drain().
  void start_drain(const MovePolicy& policy);
  // Has no effect after start_shutdown().
  void end_drain();
  void start_shutdown();
  // Starts or ends a drain if the node's drain mark has changed.
  void follow_drain_mark();
  void refuse_handoffs(Duration duration) { refusal_end_time_ = context_.loop.get_time() + duration; }

  bool is_draining() const { return operation_ != nullptr; }
  bool is_shutting_down() const { return is_shutting_down_; }
  // Requires is_draining().
  const MoveOperation& get_operation() const { return *operation_; }
  // A drain mark, the request that set it and each retry have their own operation, so this
  // counts all moves since the node stopped serving, or since reset_moved_count().
  MoveProgress get_counts() const;
  void reset_moved_count() { initial_moved_count_ = mover_.get_moved_count(); }
  // Why the node takes no handoff now; empty if it does.
  std::string_view get_refusal_reason() const;

 private:
  void retry_drain();
  // Starts a drain before a full disk makes a commit fail, which would end every connection.
  void check_disk_space();

  Context context_;
  Mover& mover_;
  const Targets& targets_;
  MovePolicy policy_;
  std::unique_ptr<MoveOperation> operation_;
  bool has_drain_mark_ = false;
  bool is_shutting_down_ = false;
  std::uint64_t initial_moved_count_ = 0;
  TimePoint refusal_end_time_;
  Timer retry_timer_;
  Timer disk_timer_;
};

}  // namespace hst::node
