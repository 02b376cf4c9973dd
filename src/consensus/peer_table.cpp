#include "consensus/peer_table.h"

#include <algorithm>

namespace hst::replication {

PeerTable::PeerTable(const ReplicatedLogConfig& config, Incarnation incarnation, Schedule& schedule,
                     PeerListener& listener)
    : member_timeout_(config.member_timeout),
      schedule_(schedule),
      listener_(listener),
      local_peer_(get_peer(config.node_name)) {
  local_peer_.incarnation_ = incarnation;
  local_peer_.replica_count_ = config.replica_count;
}

void PeerTable::set_nodes(const std::vector<LogNode>& nodes) {
  for (const LogNode& node : nodes) {
    Peer& peer = get_peer(node.name);
    if (peer.link_ && peer.address_ != node.peer_address) close_link(links_.at(peer.link_->get_id()));
  }
  for (auto& [name, peer] : peers_) peer.address_.reset();
  for (const LogNode& node : nodes) get_peer(node.name).address_ = node.peer_address;
}

void PeerTable::set_local_health(NodeHealth health) {
  if (std::exchange(local_peer_.health_, health) == health) return;
  for (auto& [id, link] : links_) send_heartbeat(link.messages, /*is_ping=*/false);
}

void PeerTable::handle_message(PeerLinkId link_id, const std::string& peer_name, ByteView input) {
  Link& link = get_link(link_id, peer_name);
  if (link.is_closed) return;
  std::optional<Message> message = decode_message(input);
  const auto* heartbeat = message ? std::get_if<Heartbeat>(&*message) : nullptr;
  if (heartbeat && link.incarnation == Incarnation{}) link.incarnation = heartbeat->incarnation;
  if (!message || !accept_sender(link)) return close_link(link);

  std::optional<Bytes> assembled_input;
  if (const auto* fragment = std::get_if<Fragment>(&*message)) {
    assembled_input = link.messages.add_fragment(*fragment);
    if (!assembled_input) return;
    message = decode_message(*assembled_input);
    if (!message) return close_link(link);
  }
  dispatch_message(link, *message);
}

void PeerTable::dispatch_message(Link& link, const Message& message) {
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) return handle_heartbeat(link, *heartbeat);
  if (const auto* report = std::get_if<ReplicaCountReport>(&message)) {
    link.peer.replica_count_ = report->replica_count;
    return;
  }
  listener_.handle_peer_message(link.peer, message);
  schedule_.request_update();
}

bool PeerTable::accept_sender(Link& link) {
  Peer& peer = link.peer;
  if (link.incarnation == Incarnation{} || &peer == &local_peer_) return false;
  const bool was_responsive = is_responsive(peer);
  if (link.incarnation != peer.incarnation_) {
    // A paused process that wakes must not displace the one that has taken over its name.
    if (link.incarnation == peer.previous_incarnation_ && peer.is_connected_ &&
        get_silence(peer) < Schedule::kTickInterval / 2) {
      probe_peer(peer);
      return false;
    }
    peer.previous_incarnation_ = std::exchange(peer.incarnation_, link.incarnation);
    peer.is_connected_ = false;
    peer.replica_count_ = 0;
  }
  link.receive_time = peer.receive_time_ = schedule_.get_time();
  if (!was_responsive || !peer.is_connected_) schedule_.request_tick();
  if (!peer.is_connected_) {
    peer.link_ = &link.messages;
    peer.is_connected_ = true;
    peer.is_ping_unanswered_ = false;
    // The peer closes a link that starts with another message.
    if (!link.is_opened_locally) send_heartbeat(link.messages, /*is_ping=*/false);
    send_on_link(link.messages, ReplicaCountReport{local_peer_.replica_count_});
    listener_.handle_reconnection(peer);
  }
  return true;
}

void PeerTable::handle_heartbeat(Link& link, const Heartbeat& heartbeat) {
  Peer& peer = link.peer;
  if (std::exchange(peer.health_, heartbeat.health) != heartbeat.health) schedule_.request_tick();
  if (heartbeat.is_ping) {
    send_heartbeat(link.messages, /*is_ping=*/false);
  } else {
    peer.is_ping_unanswered_ = false;
  }
}

void PeerTable::handle_link_failure(PeerLinkId link_id) {
  const auto link = links_.find(link_id);
  if (link == links_.end()) return;
  detach_link(link->second);
  auto& link_ids = link->second.peer.link_ids_;
  link_ids.erase(std::ranges::find(link_ids, link_id));
  queuing_links_.erase(link_id);
  links_.erase(link);
}

bool PeerTable::can_flush_links() const {
  return std::ranges::any_of(queuing_links_,
                             [&](PeerLinkId id) { return links_.at(id).messages.can_flush(); });
}

void PeerTable::flush_links() {
  for (auto id = queuing_links_.begin(); id != queuing_links_.end();) {
    MessageLink& link = links_.at(*id).messages;
    link.flush_queue();
    id = link.has_queue() ? std::next(id) : queuing_links_.erase(id);
  }
}

std::vector<Peer*> PeerTable::list_connected_peers() const {
  std::vector<Peer*> peers;
  for (const auto& [id, link] : links_) {
    if (link.peer.is_connected_ && link.peer.link_ == &link.messages) peers.push_back(&link.peer);
  }
  return peers;
}

void PeerTable::close_unused_links() {
  // In the driver's time, in which keepalives are sent. The schedule's time is slow while the process waits
  // for a core, which is when unused links cost most.
  constexpr Duration kIdleTimeout = 1min;
  // In the schedule's time: longer than any interval of heartbeats or repair rounds, so a pause closes
  // nothing.
  constexpr Duration kMinRunningIdleTime = 20s;
  if (schedule_.get_time() < idle_check_time_) return;
  idle_check_time_ = schedule_.get_time() + kHeartbeatInterval;
  for (auto& [id, link] : links_) {
    // The answers to this node's messages may use another link.
    const TimePoint use_time = std::max(
        link.receive_time, link.peer.link_ == &link.messages ? link.peer.receive_time_ : TimePoint::min());
    if (std::exchange(link.checked_use_time, use_time) != use_time)
      link.idle_deadline = schedule_.get_driver_time() + kIdleTimeout - (schedule_.get_time() - use_time);
    if (!link.is_closed && schedule_.get_driver_time() >= link.idle_deadline &&
        schedule_.get_time() >= use_time + kMinRunningIdleTime)
      close_link(link);
  }
}

PeerTable::Link& PeerTable::get_link(PeerLinkId link_id, const std::string& peer_name) {
  if (const auto link = links_.find(link_id); link != links_.end()) return link->second;
  Peer& peer = get_peer(peer_name);
  peer.link_ids_.push_back(link_id);
  return links_.emplace(link_id, Link{MessageLink(*network_, link_id), peer, schedule_.get_time()})
      .first->second;
}

void PeerTable::open_link(Peer& peer) {
  const TimePoint now = schedule_.get_time();
  if (&peer == &local_peer_) return;
  if (!std::exchange(peer.is_ping_unanswered_, true)) peer.ping_time_ = now;
  if (!peer.address_ || now < peer.next_open_time_) return;
  peer.next_open_time_ = now + Schedule::kTickInterval;
  Link& link = get_link(network_->open_link(peer.name_, *peer.address_), peer.name_);
  link.is_opened_locally = true;
  peer.link_ = &link.messages;
  send_heartbeat(*peer.link_, /*is_ping=*/true);
}

void PeerTable::close_link(Link& link) {
  link.is_closed = true;
  detach_link(link);
  network_->close_link(link.messages.get_id());
}

void PeerTable::detach_link(Link& link) {
  if (link.peer.link_ != &link.messages) return;
  link.peer.link_ = nullptr;
  if (std::exchange(link.peer.is_connected_, false)) link.peer.next_open_time_ = TimePoint::min();
  schedule_.request_tick();
}

void PeerTable::send_heartbeat(MessageLink& link, bool is_ping) {
  send_on_link(link, Heartbeat{local_peer_.incarnation_, local_peer_.health_, is_ping});
}

void PeerTable::send_ping(Peer& peer, Duration min_interval) {
  if (!peer.link_) return open_link(peer);
  if (peer.is_ping_unanswered_ || schedule_.get_time() < peer.ping_time_ + min_interval) return;
  peer.is_ping_unanswered_ = true;
  peer.ping_time_ = schedule_.get_time();
  send_heartbeat(*peer.link_, /*is_ping=*/true);
}

// Any message shows that the peer runs, its own ping included.
void PeerTable::monitor_peer(Peer& peer) {
  if (!peer.link_ || peer.receive_time_ <= schedule_.get_time() - kHeartbeatInterval)
    send_ping(peer, kHeartbeatInterval);
}

void PeerTable::close_silent_link(Peer& peer) {
  if (peer.is_connected_ && is_silent(peer)) close_link(links_.at(peer.link_->get_id()));
}

std::size_t PeerTable::get_backlog_size(const Peer& peer) const {
  return peer.link_ ? peer.link_->get_backlog_size() : 0;
}

Duration PeerTable::get_silence(const Peer& peer) const {
  // A node that has left the cluster gets no link, so no ping needs to time out first.
  const bool has_left = !peer.address_ && &peer != &local_peer_;
  if (has_left)
    return std::max(member_timeout_, schedule_.get_time() - std::max(peer.receive_time_, TimePoint{}));
  if (!peer.is_ping_unanswered_) return 0s;
  // Unlike the links' time, this one omits the pauses of this process.
  // A peer that receives nothing still sends, so its other messages explain only a limited wait.
  const Duration request_age = schedule_.get_time() - std::clamp(peer.receive_time_, peer.ping_time_,
                                                                 peer.ping_time_ + kHeartbeatInterval);
  Duration silence = request_age;
  for (const PeerLinkId id : peer.link_ids_) {
    const Link& link = links_.at(id);
    if (!link.is_closed && link.incarnation == peer.incarnation_)
      silence = std::min(silence, network_->get_silence(id, request_age));
  }
  return silence;
}

bool PeerTable::is_responsive(const Peer& peer) const {
  // A monitored peer gets a ping long before its last message has this age.
  const Duration max_age = 2 * kHeartbeatInterval + member_timeout_;
  const TimePoint check_time = peer.is_ping_unanswered_ ? peer.ping_time_ : schedule_.get_time();
  return &peer == &local_peer_ || (peer.receive_time_ > check_time - max_age && !is_silent(peer));
}

}  // namespace hst::replication
