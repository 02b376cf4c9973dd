#pragma once

#include <functional>
#include <map>

#include "hst/cluster_file.h"
#include "hst/control.h"
#include "hst/event_loop.h"
#include "server/line_channel.h"

namespace hst {

EndpointConfig make_operator_endpoint_config(const ClusterConfig& cluster,
                                             std::shared_ptr<const Credentials> credentials);
// For a socket that reaches the control addresses of `servers`.
SocketConfig make_client_socket_config(const std::vector<ClusterNode>& servers);

// Whether no further reply to the same request follows.
bool is_last_reply(const ControlReply::Body& reply);

// Requests to single nodes, over one socket and one connection per node.
class ControlClient {
 public:
  using ReplyCallback = std::function<void(const ControlReply::Body&)>;

  ControlClient(EventLoop& loop, const ClusterConfig& cluster, std::shared_ptr<const Credentials> credentials,
                Duration reply_timeout);
  ~ControlClient();

  // `callback` receives each reply. A timeout or a lost connection is reported as RequestFailed.
  void send_request(const ClusterNode& node, const ControlRequest::Body& request, ReplyCallback callback);
  // Its requests in progress fail in a later callback of the loop.
  void disconnect_node(const std::string& name);
  // From the last handshake with that node; empty if there was none.
  PeerIdentity get_identity(const std::string& name) const;
  bool has_pending_requests() const { return !requests_.empty(); }

 private:
  struct NodeConnection {
    std::string name;
    SocketAddress address;
    LineChannel channel;
    std::set<std::uint64_t> request_ids;
  };

  struct PendingRequest {
    ConnectionHandle handle;
    ReplyCallback callback;
    TimerId reply_timer;  // Until the first reply. After that, the liveness timeout applies.
  };

  void handle_event(const Event& event);
  void read_replies(ConnectionHandle handle);
  void handle_close(ConnectionHandle handle, const Closed& closed);
  void start_reply_timer(std::uint64_t id, int remaining_step_count);
  void handle_reply_timeout(std::uint64_t id);
  void deliver_reply(const ControlReply& reply);
  void abort_connection(ConnectionHandle handle);

  EventLoop& loop_;
  Duration reply_timeout_;
  Endpoint endpoint_;
  UdpDriver driver_;
  std::map<std::string, ConnectionHandle> handle_by_name_;  // The connections that take new requests.
  std::map<ConnectionHandle, NodeConnection> connections_;
  std::map<std::uint64_t, PendingRequest> requests_;
  std::map<std::string, PeerIdentity> identities_;  // By node name.
  std::uint64_t last_request_id_ = 0;
  std::uint64_t handshake_count_ = 0;
};

}  // namespace hst
