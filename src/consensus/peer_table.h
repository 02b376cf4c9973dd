// The links to other nodes, and what this node knows about their processes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "consensus/encoding.h"
#include "consensus/message_link.h"
#include "consensus/schedule.h"

namespace hst::replication {

// A node, which may be this one. Its address in memory never changes.
class Peer {
 public:
  explicit Peer(std::string name) : name_(std::move(name)) {}

  const std::string& get_name() const { return name_; }
  // Of the process that sends and receives the node's messages. Zero until one has been heard.
  Incarnation get_incarnation() const { return incarnation_; }
  // Zero if that process has not reported it.
  std::size_t get_replica_count() const { return replica_count_; }
  const NodeHealth& get_health() const { return health_; }
  bool is_stopping() const { return health_.state == LogNodeState::kStopping; }
  TimePoint get_receive_time() const { return receive_time_; }

 private:
  friend class PeerTable;

  std::string name_;
  std::optional<SocketAddress> address_;  // Empty if the node is not in the cluster.
  Incarnation incarnation_;
  Incarnation previous_incarnation_;
  std::size_t replica_count_ = 0;
  NodeHealth health_;
  MessageLink* link_ = nullptr;                  // For sending.
  absl::InlinedVector<PeerLinkId, 2> link_ids_;  // Of all its links in the table.
  bool is_connected_ = false;                    // `link_` is known to lead to `incarnation_`.
  TimePoint next_open_time_ = TimePoint::min();
  TimePoint receive_time_ = TimePoint::min();
  TimePoint ping_time_ = TimePoint::min();
  bool is_ping_unanswered_ = false;
};

class PeerListener {
 public:
  // From the process with sender.get_incarnation().
  virtual void handle_peer_message(Peer& sender, const Message& message) = 0;
  // Messages to `peer` now use another link, and may reach another process. Earlier ones may be lost.
  virtual void handle_reconnection(Peer& peer) = 0;

 protected:
  ~PeerListener() = default;
};

// Only the peers that callers name cost anything, so an idle node's work is independent of the cluster's
// size.
class PeerTable {
 public:
  static constexpr Duration kHeartbeatInterval = 1s;
  // For periodic messages whose answer is not expected to change. They add an eighth to the heartbeats.
  static constexpr Duration kQuietInterval = 8 * kHeartbeatInterval;
  static constexpr Duration kProbeInterval = 5ms;

  PeerTable(const ReplicatedLogConfig& config, Incarnation incarnation, Schedule& schedule,
            PeerListener& listener);

  void attach_network(PeerNetwork& network) { network_ = &network; }
  void set_nodes(const std::vector<LogNode>& nodes);
  // Tells the connected peers about a change.
  void set_local_health(NodeHealth health);
  void handle_message(PeerLinkId link_id, const std::string& peer_name, ByteView input);
  void handle_link_failure(PeerLinkId link_id);
  // Whether the network has capacity for a queued message.
  bool can_flush_links() const;
  void flush_links();
  void close_unused_links();

  Peer& get_peer(const std::string& name) { return peers_.try_emplace(name, name).first->second; }
  std::vector<Peer*> list_connected_peers() const;
  const Peer& get_local_peer() const { return local_peer_; }

  // Opens a link if there is none. If the message is lost, a reconnection precedes the next one that arrives.
  void send_message(Peer& peer, const core::WireMessage auto& message) {
    if (!peer.link_) open_link(peer);
    if (peer.link_) send_on_link(*peer.link_, message);
  }
  // Like send_message(), for bulk data: see PeerNetwork::send_background_message().
  void send_background_message(Peer& peer, const core::WireMessage auto& message) {
    if (!peer.link_) open_link(peer);
    if (!peer.link_) return;
    Bytes bytes;
    core::append_tagged_message(bytes, message);
    network_->send_background_message(peer.link_->get_id(), std::move(bytes));
  }
  std::size_t get_background_backlog_size(const Peer& peer) const {
    return peer.link_ ? network_->get_background_backlog_size(peer.link_->get_id()) : 0;
  }
  // Requires is_connected().
  PeerNetwork::BackgroundTurn take_background_turn(const Peer& peer, std::size_t max_size) {
    return network_->take_background_turn(peer.link_->get_id(), max_size);
  }
  // Does nothing while the previous ping is unanswered, or younger than `min_interval`.
  void send_ping(Peer& peer, Duration min_interval);
  // A peer's silence is measured only while it is monitored in every tick, or probed.
  void monitor_peer(Peer& peer);
  void probe_peer(Peer& peer) { send_ping(peer, kProbeInterval); }
  // The next message opens another link. The silent one may lead to a process that has been replaced.
  void close_silent_link(Peer& peer);

  bool is_connected(const Peer& peer) const { return peer.is_connected_; }
  bool is_ping_unanswered(const Peer& peer) const { return peer.is_ping_unanswered_; }
  std::size_t get_backlog_size(const Peer& peer) const;
  // Whether an earlier answer with entries may still be on its way, so that a repeated request should wait.
  bool has_large_backlog(const Peer& peer) const { return get_backlog_size(peer) >= std::size_t{64} << 10; }
  // As in MessageLink.
  SendPosition get_send_position(const Peer& peer) const {
    return peer.link_ ? peer.link_->get_send_position() : SendPosition{};
  }
  bool is_in_backlog(const Peer& peer, const SendPosition& position) const {
    return peer.link_ && peer.link_->is_in_backlog(position);
  }
  // For how long the answer to a ping has been overdue, according to the failure detectors of all its links.
  Duration get_silence(const Peer& peer) const;
  // A peer that has not been monitored for long is neither silent nor responsive.
  bool is_silent(const Peer& peer) const { return get_silence(peer) >= member_timeout_; }
  bool is_responsive(const Peer& peer) const;
  // Whether `peer` can vote and acknowledge.
  bool is_usable(const Peer& peer) const {
    return (peer.is_connected_ || &peer == &local_peer_) && is_responsive(peer) &&
           !peer.health_.is_disk_failed;
  }
  // Such a peer does not make the further copies that this node requires.
  bool has_lower_replica_count(const Peer& peer) const {
    return peer.replica_count_ > 0 && peer.replica_count_ < local_peer_.replica_count_;
  }
  // Whether the node has another process than `process`.
  bool is_replaced(const Peer& peer, Incarnation process) const {
    return peer.incarnation_ != Incarnation{} && peer.incarnation_ != process;
  }
  bool is_lost(const Peer& peer, Incarnation process, Duration min_silence) const {
    return is_replaced(peer, process) || get_silence(peer) >= min_silence;
  }

 private:
  struct Link {
    MessageLink messages;
    Peer& peer;
    TimePoint receive_time;
    TimePoint checked_use_time = TimePoint::min();  // At the last close_unused_links().
    TimePoint idle_deadline{};                      // In the driver's time.
    Incarnation incarnation{};                      // Zero until its first Heartbeat.
    bool is_opened_locally = false;
    bool is_closed = false;
  };

  void send_on_link(MessageLink& link, const core::WireMessage auto& message) {
    buffer_.clear();
    core::append_tagged_message(buffer_, message);
    link.send_message(buffer_);
    if (link.has_queue()) queuing_links_.insert(link.get_id());
  }
  Link& get_link(PeerLinkId link_id, const std::string& peer_name);
  void open_link(Peer& peer);
  void close_link(Link& link);
  void detach_link(Link& link);
  void send_heartbeat(MessageLink& link, bool is_ping);
  void dispatch_message(Link& link, const Message& message);
  // Returns whether the process at the other end of `link` represents its node.
  bool accept_sender(Link& link);
  void handle_heartbeat(Link& link, const Heartbeat& heartbeat);

  Duration member_timeout_;
  Schedule& schedule_;
  PeerListener& listener_;
  PeerNetwork* network_ = nullptr;
  std::unordered_map<std::string, Peer> peers_;
  Peer& local_peer_;
  std::map<PeerLinkId, Link> links_;
  std::set<PeerLinkId> queuing_links_;  // Includes each link that has a queued message.
  TimePoint idle_check_time_ = TimePoint::min();
  Bytes buffer_;
};

}  // namespace hst::replication
