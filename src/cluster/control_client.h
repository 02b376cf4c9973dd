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
SocketConfig make_operator_socket_config(const ClusterConfig& cluster);

// Whether no further reply to the same request follows.
bool is_last_reply(const ControlReply::Body& reply);

// Whether the node runs a release that cannot list its revocations, and ignores that of an authority.
inline bool is_earlier_release(const Connected& handshake) { return handshake.store_version < 3; }

// Requests to single nodes, over one socket and one connection per node.
class ControlClient {
 public:
  using ReplyCallback = std::function<void(const ControlReply::Body&)>;

  ControlClient(EventLoop& loop, const ClusterConfig& cluster, Duration reply_timeout);
  ControlClient(EventLoop& loop, const ClusterConfig& cluster, Duration reply_timeout,
                std::shared_ptr<const Credentials> credentials);
  ~ControlClient();

  void set_credentials(std::shared_ptr<const Credentials> credentials) {
    endpoint_.set_credentials(std::move(credentials));
  }

  // `callback` receives each reply. A timeout or a lost connection is reported as RequestFailed.
  void send_request(const ClusterNode& node, const ControlRequest::Body& request, ReplyCallback callback);
  // Its requests in progress fail in a later callback of the loop.
  void disconnect_node(const std::string& name);
  // The result of the last handshake with that node; empty if there was none.
  Connected get_handshake_result(const std::string& name) const;
  void clear_handshake_results() { handshake_results_.clear(); }
  bool has_pending_requests() const { return !requests_.empty(); }
  std::size_t count_pending_requests() const { return requests_.size(); }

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
  std::map<std::string, Connected> handshake_results_;  // By node name.
  std::uint64_t last_request_id_ = 0;
  std::uint64_t handshake_count_ = 0;
};

}  // namespace hst
