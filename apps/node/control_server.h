#pragma once

#include <list>

#include "apps/node/drainer.h"
#include "apps/node/role.h"
#include "server/line_channel.h"

namespace hst::node {

// The node's side of hst/control.h. An operation continues if its operator disconnects.
class ControlServer {
 public:
  ControlServer(const Context& context, Role& role, const Targets& targets, Mover& mover, Drainer& drainer);

  // The client of `handle` must hold the operator certificate.
  void add_connection(ConnectionHandle handle);
  // Ignores the events of other handles.
  void handle_event(const Event& event);
  // Call it once in each loop iteration.
  void report_finished_operations();
  void close_connections(std::string_view reason);
  NodeState get_node_state() const;

 private:
  struct Requester {
    ConnectionHandle handle;
    std::uint64_t request_id = 0;
  };

  struct RunningMove {
    Requester requester;
    std::unique_ptr<MoveOperation> operation;
  };

  void handle_line(ConnectionHandle handle, std::string_view line);
  void send_reply(const Requester& requester, ControlReply::Body body);
  void report_progress();
  ControlReply::Body start_operation(const Requester& requester, std::unique_ptr<MoveSchedule> schedule,
                                     const MovePolicy& policy, MovePlan plan);
  // Empty while the drain is in progress.
  std::optional<ControlReply::Body> get_drain_result() const;
  // Unless this is the last reply, it also schedules the next.
  ControlReply::Body poll_undrain(const Requester& requester, TimePoint undrain_time);

  // Each returns the first reply.
  ControlReply::Body handle_request(const Requester& requester, const StatusRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const LocateRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const DrainRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const UndrainRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const MoveRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const RebalanceRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const UpdateDirectoryRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const RefuseHandoffsRequest& request);
  ControlReply::Body handle_request(const Requester& requester, const PauseReaderRequest& request);
  static ControlReply::Body handle_request(const Requester&, const auto&) {
    return RequestFailed{"the application has no commands"};
  }

  Context context_;
  Role& role_;
  const Targets& targets_;
  Mover& mover_;
  Drainer& drainer_;
  std::unordered_map<ConnectionHandle, LineChannel> channels_;
  std::list<RunningMove> moves_;
  std::vector<Requester> drain_requesters_;
  Timer progress_timer_;
};

}  // namespace hst::node
