#include "cluster/control_client.h"

#include <fmt/core.h>

#include <algorithm>

#include "support/units.h"

namespace hst {
namespace {

constexpr int kTimeoutStepCount = 10;

}  // namespace

EndpointConfig make_operator_endpoint_config(const ClusterConfig& cluster,
                                             std::shared_ptr<const Credentials> credentials) {
  return {.credentials = std::move(credentials),
          .liveness_timeout = cluster.settings.endpoint.liveness_timeout,
          // A failed request is reported and never resent, so the final offset has no use.
          .final_offset_timeout = std::chrono::milliseconds{1}};
}

SocketConfig make_client_socket_config(const std::vector<ClusterNode>& servers) {
  const bool is_ipv4 = std::ranges::all_of(servers, [](const ClusterNode& node) {
    return node.control_address.is_ipv4() && node.named_addresses.empty();
  });
  return {.bind_address = parse_address(is_ipv4 ? "0.0.0.0:0" : "[::]:0")};
}

bool is_last_reply(const ControlReply::Body& reply) {
  const auto* progress = std::get_if<MoveProgress>(&reply);
  return progress == nullptr || progress->is_finished;
}

ControlClient::ControlClient(EventLoop& loop, const ClusterConfig& cluster,
                             std::shared_ptr<const Credentials> credentials, Duration reply_timeout)
    : loop_(loop),
      reply_timeout_(reply_timeout),
      endpoint_(make_operator_endpoint_config(cluster, std::move(credentials)), read_clock()),
      driver_(loop, endpoint_, make_client_socket_config(cluster.nodes),
              [this](const Event& event) { handle_event(event); }) {}

ControlClient::~ControlClient() {
  for (const auto& [id, request] : requests_) loop_.cancel_timer(request.reply_timer);
}

void ControlClient::send_request(const ClusterNode& node, const ControlRequest::Body& request,
                                 ReplyCallback callback) {
  endpoint_.advance_time(read_clock());
  auto [entry, is_new] = handle_by_name_.try_emplace(node.name);
  ConnectionHandle& handle = entry->second;
  if (is_new) {
    handle = endpoint_.connect(node.control_address, node.name);
    connections_.emplace(handle, NodeConnection{node.name, node.control_address, {endpoint_, handle}});
  }
  const std::uint64_t id = ++last_request_id_;
  requests_.emplace(id, PendingRequest{handle, std::move(callback)});
  start_reply_timer(id, kTimeoutStepCount);
  NodeConnection& connection = connections_.at(handle);
  connection.request_ids.insert(id);
  connection.channel.write_line(encode_control_request({id, request}));
}

void ControlClient::disconnect_node(const std::string& name) {
  if (const auto entry = handle_by_name_.find(name); entry != handle_by_name_.end())
    abort_connection(entry->second);
}

PeerIdentity ControlClient::get_identity(const std::string& name) const {
  const auto entry = identities_.find(name);
  return entry == identities_.end() ? PeerIdentity{} : entry->second;
}

void ControlClient::abort_connection(ConnectionHandle handle) {
  const auto entry = handle_by_name_.find(connections_.at(handle).name);
  if (entry != handle_by_name_.end() && entry->second == handle) handle_by_name_.erase(entry);
  endpoint_.abort(handle);
}

void ControlClient::handle_event(const Event& event) {
  if (!connections_.contains(event.handle)) return;
  std::visit(
      Overloaded{[&](const Connected& connected) {
                   ++handshake_count_;
                   identities_[connections_.at(event.handle).name] = connected.peer;
                 },
                 [&](const Readable&) { read_replies(event.handle); },
                 [&](const Writable&) { connections_.at(event.handle).channel.flush_output(); },
                 [&](const Closed& closed) { handle_close(event.handle, closed); }, [](const auto&) {}},
      event.details);
}

void ControlClient::read_replies(ConnectionHandle handle) {
  NodeConnection& connection = connections_.at(handle);
  while (const auto line = connection.channel.read_line()) {
    ControlReply reply;
    try {
      reply = decode_control_reply(*line);
    } catch (const Error& error) {
      endpoint_.abort(handle, error.what());
      return;
    }
    if (connection.request_ids.contains(reply.id)) deliver_reply(reply);
  }
}

void ControlClient::handle_close(ConnectionHandle handle, const Closed& closed) {
  abort_connection(handle);
  const NodeConnection& connection = connections_.at(handle);
  if (closed.handshake_result) identities_[connection.name] = closed.handshake_result->peer;
  const RequestFailed failure{fmt::format("the connection to {} ended: {}", to_string(connection.address),
                                          closed.reason.empty() ? to_string(closed.cause) : closed.reason)};
  while (!connection.request_ids.empty()) deliver_reply({*connection.request_ids.begin(), failure});
  connections_.erase(handle);
}

// The handshakes with many nodes queue on this thread, and that must not make a node look unreachable. So the
// timeout runs in steps, where a stall of any length costs one step, and a step with a handshake costs none.
void ControlClient::start_reply_timer(std::uint64_t id, int remaining_step_count) {
  if (remaining_step_count == 0) return handle_reply_timeout(id);
  requests_.at(id).reply_timer = loop_.add_timer(
      read_clock() + reply_timeout_ / kTimeoutStepCount, [=, this, old_handshake_count = handshake_count_] {
        start_reply_timer(id, remaining_step_count - (handshake_count_ == old_handshake_count ? 1 : 0));
      });
}

void ControlClient::handle_reply_timeout(std::uint64_t id) {
  const ConnectionHandle handle = requests_.at(id).handle;
  const NodeConnection& connection = connections_.at(handle);
  if (connection.request_ids.size() == 1) abort_connection(handle);
  deliver_reply({id, RequestFailed{fmt::format("no reply from {} within {}", to_string(connection.address),
                                               format_duration(reply_timeout_))}});
}

void ControlClient::deliver_reply(const ControlReply& reply) {
  const PendingRequest request = requests_.at(reply.id);
  loop_.cancel_timer(request.reply_timer);
  if (is_last_reply(reply.body)) {
    connections_.at(request.handle).request_ids.erase(reply.id);
    requests_.erase(reply.id);
  }
  if (request.callback) request.callback(reply.body);
}

}  // namespace hst
