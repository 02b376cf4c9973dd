#pragma once

#include <map>

#include "hst/control.h"
#include "hst/feed_service.h"
#include "server/copy_monitor.h"
#include "server/disconnector.h"
#include "server/drainer.h"
#include "server/line_channel.h"

namespace hst::server {

// The node's side of hst/control.h and of the feed. An operation continues if its operator disconnects.
class ControlService {
 public:
  ControlService(const Context& context, const ServerConfig& config, const TargetSelector& targets,
                 const HandoffScheduler& scheduler, Drainer& drainer, MoveOperations& operations,
                 const Disconnector& disconnector)
      : context_(context),
        config_(config),
        targets_(targets),
        scheduler_(scheduler),
        drainer_(drainer),
        operations_(operations),
        disconnector_(disconnector) {
    if (config.log_source != nullptr) feed_.emplace(context.endpoint, *config.log_source);
  }

  static Reason get_revocation_reason() {
    return {ReasonCode::kUnauthorized, "the client's certificate is revoked"};
  }

  // Requires may_read_feed(client).
  void add_connection(ConnectionHandle handle, const PeerIdentity& client);
  void close_revoked_connections();
  // Call it after a change of the drain marks, before the Drainer follows them.
  void start_marked_drains();
  void close_expired_connections(std::chrono::sys_seconds wall_time);
  // Ignores the events of other handles.
  void handle_event(const Event& event);
  // Call it once in each loop iteration.
  void run_due_work();
  TimePoint get_next_deadline() const { return feed_ ? feed_->get_next_deadline() : kNever; }
  void close_connections(const Reason& reason);
  NodeState get_node_state() const;
  NodeStatus get_status(const StatusRequest& request) const;
  void collect_metrics(MetricWriter& writer) const;

 private:
  struct Requester {
    ConnectionHandle handle;
    std::uint64_t request_id = 0;
  };
  // A DrainRequest that awaits its last reply.
  struct PendingDrain {
    Requester requester;
    DrainRequest request;
    std::shared_ptr<const MoveProgress> ended;  // A result of Drainer::start_count().
    TimePoint deadline;                         // Of the operation that `request` has started.
    bool is_replaced = false;                   // A later request has replaced that operation.
    std::optional<CopyMonitor> copy_monitor;
  };
  using ReplySender = std::function<void(ControlReply::Body)>;

  void handle_line(ConnectionHandle handle, std::string_view line);
  void send_reply(const Requester& requester, ControlReply::Body body);
  void report_progress();
  ControlReply::Body start_drain(const Requester& requester, const DrainRequest& request);
  bool is_drain_complete() const;
  void report_drain_progress();
  void report_drain_result();
  void update_copy_state();
  // The result may be called at any time, also after this object's destruction. Only its first call counts.
  ReplySender make_reply_sender(const Requester& requester);
  ControlReply::Body start_operation(const Requester& requester, const std::vector<SessionHost*>& hosts,
                                     const MovePolicy& policy, MoveCause cause);
  // Empty while the drain is in progress. A MoveProgress has only the unmoved connections.
  std::optional<ControlReply::Body> poll_drain_result(PendingDrain& drain);
  // Unless theirs is the last reply, both also schedule the next.
  ControlReply::Body poll_undrain(const Requester& requester, TimePoint undrain_time);
  ControlReply::Body poll_disconnect(const Requester& requester, const std::string& account,
                                     const Disconnected& result, TimePoint request_time);

  // Each returns the first reply.
  ControlReply::Body handle_request(const Requester& requester, const StatusRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const LocateRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const SessionsRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const DisconnectRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const DrainRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const UndrainRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const MoveRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const RebalanceRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const RecoverRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const ApplicationRequest& request);

  const Context& context_;
  const ServerConfig& config_;
  const TargetSelector& targets_;
  const HandoffScheduler& scheduler_;
  Drainer& drainer_;
  MoveOperations& operations_;
  const Disconnector& disconnector_;
  const TimePoint start_time_ = context_.get_time();
  std::optional<FeedService> feed_;
  std::map<ConnectionHandle, LineChannel> channels_;
  std::map<ConnectionHandle, PeerIdentity> operators_;
  std::list<std::pair<Requester, const MoveOperation*>> moves_;
  std::list<PendingDrain> drains_;
  std::list<PendingDrain> unmarked_drains_;  // They await the drain mark until their `deadline`.
  bool is_copying_logs_ = false;             // Whether `drains_` wait only for the logs.
  std::shared_ptr<ControlService*> self_ = std::make_shared<ControlService*>(this);
  Timer progress_timer_{context_.timers, [this] { report_progress(); }};
};

}  // namespace hst::server
