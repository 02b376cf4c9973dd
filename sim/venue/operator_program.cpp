#include "sim/venue/operator_program.h"

#include "sim/simulator/violation.h"

namespace hst::sim {

void OperatorProgram::send_request(const Host& node, const ControlRequest::Body& request) {
  auto entry =
      std::ranges::find(connections_, node.get_index(), [](const auto& pair) { return pair.second.node; });
  if (entry == connections_.end()) {
    const ConnectionHandle handle = endpoint_.connect(node.get_target().public_address, node.get_name());
    entry = connections_.emplace(handle, Connection{node.get_index()}).first;
  }
  auto& [handle, connection] = *entry;
  if (std::holds_alternative<DrainRequest>(request)) {
    venue_.undrain_times[connection.node] = kNever;
    for (auto& [id, command] : connection.commands) command.is_replaced = true;
  }
  const std::string line = encode_control_request({++request_count_, request});
  SIM_TRACE(scheduler_, "operator", "COMMAND to {}: {}", node.get_name(), line);
  connection.commands.emplace(request_count_, CommandRecord{connection.node, request, scheduler_.get_time()});
  std::ignore = endpoint_.write(handle, to_bytes(line + '\n'));
}

void OperatorProgram::handle_event(const Event& event) {
  const auto entry = connections_.find(event.handle);
  if (entry == connections_.end()) return;
  if (std::holds_alternative<Readable>(event.details)) read_replies(event.handle, entry->second);
  if (const auto* closed = std::get_if<Closed>(&event.details)) {
    SIM_REQUIRE(venue_.has_server_crashed || venue_.get_justified_failures().may_time_out,
                "command: the control connection to host {} closed with {} ({})", entry->second.node,
                to_string(closed->cause), closed->reason);
    entry->second.commands.clear();
  }
  if (!entry->second.commands.empty()) return;
  endpoint_.close(event.handle);
  connections_.erase(entry);
}

void OperatorProgram::read_replies(ConnectionHandle handle, Connection& connection) {
  std::string_view input = to_text(endpoint_.peek(handle));
  for (std::size_t size = input.find('\n'); size != std::string_view::npos; size = input.find('\n')) {
    SIM_TRACE(scheduler_, "operator", "REPLY from host {}: {}", connection.node, input.substr(0, size));
    const ControlReply reply = decode_control_reply(input.substr(0, size));
    SIM_REQUIRE(connection.commands.contains(reply.id), "command: request {} has a reply after its last",
                reply.id);
    if (handle_reply(connection.commands.at(reply.id), reply.body)) connection.commands.erase(reply.id);
    endpoint_.consume(handle, size + 1);
    input.remove_prefix(size + 1);
  }
}

bool OperatorProgram::handle_reply(CommandRecord& command, const ControlReply::Body& reply) {
  command.last_reply_time = scheduler_.get_time();
  command.first_reply_time = std::min(command.first_reply_time, command.last_reply_time);
  if (const auto* progress = std::get_if<MoveProgress>(&reply)) {
    // An admission node has no sessions, and a clone does not know those of the original process.
    const bool is_cloned = process_.get_environment().servers[command.node]->was_cloned();
    if (progress->is_finished && command.node >= venue_.admission_node_count && !is_cloned) {
      ++venue_.coverage[fmt::format("venue command with unmoved={} lost={}", progress->unmoved_count > 0,
                                    progress->lost_count > 0)];
      verify_move_result(venue_.sessions, command, *progress);
    }
    return progress->is_finished;
  }
  if (std::holds_alternative<UndrainRequest>(command.request) &&
      std::holds_alternative<Acknowledged>(reply) && !command.is_replaced &&
      !venue_.self_draining_nodes.contains(command.node)) {
    venue_.undrain_times[command.node] =
        std::min(venue_.undrain_times[command.node], command.last_reply_time);
  }
  return true;
}

}  // namespace hst::sim
