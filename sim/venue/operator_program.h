#pragma once

#include <map>

#include "sim/venue/command_checker.h"

namespace hst::sim {

// Sends control requests, on one connection for each node, and checks their results.
class OperatorProgram final : public Program {
 public:
  OperatorProgram(Process& process, VenueHistory& venue, EndpointConfig config)
      : process_(process), venue_(venue), endpoint_(std::move(config), process.get_local_time()) {}

  void send_request(const Host& node, const ControlRequest::Body& request);

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_event(const Event& event) override;
  // The number of nodes with an unanswered request.
  std::size_t get_session_count() const override { return connections_.size(); }

 private:
  struct Connection {
    HostIndex node;
    std::map<std::uint64_t, CommandRecord> commands;  // By request ID.
  };

  void read_replies(ConnectionHandle handle, Connection& connection);
  // Returns whether `reply` is the command's last.
  bool handle_reply(CommandRecord& command, const ControlReply::Body& reply);

  Process& process_;
  Scheduler& scheduler_ = process_.get_environment().scheduler;
  VenueHistory& venue_;
  Endpoint endpoint_;
  std::map<ConnectionHandle, Connection> connections_;
  std::uint64_t request_count_ = 0;
};

}  // namespace hst::sim
