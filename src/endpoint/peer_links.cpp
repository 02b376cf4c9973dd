#include "endpoint/peer_links.h"

#include <absl/container/btree_map.h>

namespace hst::core {

// At a source, both lanes to one target. At a target, one link from a source.
struct PeerLinks::Peer {
  bool is_target = false;
  PeerKey key;
  ConnectionHandle control_link;
  ConnectionHandle bulk_link;
  absl::btree_map<ConnectionEpoch, ConnectionHandle> attempts;
  absl::btree_set<ConnectionHandle> bulk_users;
};

class PeerLinks::Port final : public PeerPort {
 public:
  Port(PeerLinks& links, std::shared_ptr<Peer> peer, const ConnectionEpoch& attempt, ConnectionHandle user)
      : links_(links), peer_(std::move(peer)), attempt_(attempt), user_(user) {
    peer_->attempts[attempt_] = user_;
  }
  ~Port() override {
    peer_->attempts.erase(attempt_);
    peer_->bulk_users.erase(user_);
  }
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  void send_message(Lane lane, const PeerMessage::Body& body) override {
    Connection* link =
        lane == Lane::kBulk ? acquire_bulk_link() : links_.schedule_connection(peer_->control_link);
    if (link != nullptr) links_.write_message(*link, {attempt_, body});
  }

  void send_datagram(const PeerMessage::Body& body) override {
    Connection* link = links_.schedule_connection(peer_->control_link);
    if (link == nullptr) return;
    link->send_datagram(encode_peer_message({attempt_, body}, links_.message_buffer_));
    if (std::holds_alternative<ChunkMessage>(body)) ++links_.context_.statistics.frames_forwarded;
  }

  OffsetRange get_bulk_backlog() override {
    Connection* link = acquire_bulk_link();
    if (link == nullptr) return {};
    link->request_writable();
    return link->get_stream().get_send_buffer().get_unsaved_range();
  }

 private:
  Connection* acquire_bulk_link() {
    if (peer_->bulk_link == ConnectionHandle{} && links_.table_.find(peer_->control_link) != nullptr) {
      peer_->bulk_link = links_.connect_lane(peer_);
    }
    peer_->bulk_users.insert(user_);
    return links_.schedule_connection(peer_->bulk_link);
  }

  PeerLinks& links_;
  const std::shared_ptr<Peer> peer_;
  const ConnectionEpoch attempt_;
  const ConnectionHandle user_;
};

std::unique_ptr<PeerPort> PeerLinks::open_port(const HandoffTarget& target, const ConnectionEpoch& attempt,
                                               ConnectionHandle source) {
  return std::make_unique<Port>(*this, get_target_peer(target), attempt, source);
}

const std::shared_ptr<PeerLinks::Peer>& PeerLinks::get_target_peer(const HandoffTarget& target) {
  const auto [entry, is_new] = target_peers_.try_emplace({target.peer_address, target.name});
  std::shared_ptr<Peer>& peer = entry->second;
  if (is_new) {
    peer = std::make_shared<Peer>(Peer{.is_target = true, .key = entry->first});
    peer->control_link = connect_lane(peer);
  }
  return peer;
}

Duration PeerLinks::get_silence(const HandoffTarget& target) const {
  const auto entry = target_peers_.find({target.peer_address, target.name});
  return entry == target_peers_.end() ? 0s : table_.find(entry->second->control_link)->get_silence();
}

ConnectionHandle PeerLinks::connect_lane(const std::shared_ptr<Peer>& peer) {
  const ConnectionHandle link = table_.add_client(peer->key.address, peer->key.name, /*is_peer_link=*/true);
  peers_by_link_[link] = peer;
  return link;
}

Connection* PeerLinks::schedule_connection(ConnectionHandle handle) {
  Connection* connection = table_.find(handle);
  if (connection != nullptr) context_.schedule(handle);
  return connection;
}

void PeerLinks::write_message(Connection& link, const PeerMessage& message) {
  const ByteView bytes = encode_peer_message(message, message_buffer_);
  if (link.write(bytes).size < bytes.size())
    link.abort({ReasonCode::kBufferLimit, "the peer link's send buffer is full"});
}

PeerLinkId PeerLinks::open_link(const std::string& name, const SocketAddress& peer_address) {
  const auto peer = std::make_shared<Peer>(Peer{.key = {peer_address, name}});
  peer->control_link = connect_lane(peer);
  return PeerLinkId{peer->control_link.get_value()};
}

void PeerLinks::close_link(PeerLinkId link) {
  if (Connection* connection = schedule_connection(ConnectionHandle{link.get_value()}))
    connection->abort("the log no longer needs the link");
}

void PeerLinks::send_message(PeerLinkId link, ByteView message) {
  if (Connection* connection = schedule_connection(ConnectionHandle{link.get_value()}))
    write_message(*connection, {.body = StoreMessage{message}});
}

std::size_t PeerLinks::get_backlog_size(PeerLinkId link) const {
  Connection* connection = table_.find(ConnectionHandle{link.get_value()});
  return connection == nullptr ? 0
                               : connection->get_stream().get_send_buffer().get_unsaved_range().get_size();
}

void PeerLinks::apply_peer_filter() {
  for (const auto& [handle, peer] : peers_by_link_) {
    // A link is verified when its handshake completes.
    if (Connection& link = *schedule_connection(handle); link.get_info().id != ConnectionId{})
      verify_peer(*peer, link);
  }
}

void PeerLinks::verify_peer(const Peer& peer, Connection& link) {
  const auto& filter = context_.config.peer_filter;
  if (filter && !peer.key.name.empty() && !filter(peer.key.name)) {
    link.abort({ReasonCode::kUnauthorized, fmt::format("{} is not a member of the cluster", peer.key.name)});
  } else if (!link.get_peer_capabilities().contains(Capability::kPeerMessages2)) {
    link.abort({ReasonCode::kProtocolViolation, "the servers run incompatible releases"});
  }
}

void PeerLinks::dispatch_all() {
  while (!context_.link_events.empty()) {
    handle_event(context_.link_events.front());
    context_.link_events.pop_front();
  }
  for (const auto& [link, bytes] : context_.link_datagrams) {
    const auto peer = peers_by_link_.find(link);
    const std::optional<PeerMessage> message = decode_peer_message(bytes);
    if (peer != peers_by_link_.end() && message)
      dispatch_message(std::shared_ptr(peer->second), *message, /*is_datagram=*/true);
  }
  context_.link_datagrams.clear();
}

void PeerLinks::handle_event(const Event& event) {
  Connection& link = *schedule_connection(event.handle);
  link.handle_polled_event(event);
  if (const auto* accepted = std::get_if<Accepted>(&event.details)) {
    peers_by_link_[event.handle] =
        std::make_shared<Peer>(Peer{.key = {{}, accepted->peer.name}, .control_link = event.handle});
  }
  const std::shared_ptr<Peer> peer = peers_by_link_.at(event.handle);
  if (std::holds_alternative<Accepted>(event.details) || std::holds_alternative<Connected>(event.details)) {
    verify_peer(*peer, link);
  } else if (std::holds_alternative<Readable>(event.details)) {
    read_messages(peer, link);
  } else if (std::holds_alternative<Writable>(event.details)) {
    for (const ConnectionHandle user : peer->bulk_users) context_.schedule(user);
  } else if (const auto* closed = std::get_if<Closed>(&event.details)) {
    peers_by_link_.erase(event.handle);
    handle_link_failure(*peer, {closed->reason_code, closed->reason});
    if (context_.recorder.get_replicated_store() != nullptr && !peer->is_target)
      context_.use_replicated_store().handle_link_failure(PeerLinkId{event.handle.get_value()});
  }
}

void PeerLinks::read_messages(const std::shared_ptr<Peer>& peer, Connection& link) {
  while (const std::size_t size = get_peer_message_size(link.peek())) {
    if (const std::optional<PeerMessage> message = decode_peer_message(link.peek().first(size))) {
      dispatch_message(peer, *message, /*is_datagram=*/false);
      link.consume(size, {});
    } else {
      link.abort({ReasonCode::kProtocolViolation, "malformed peer message"});
    }
  }
}

void PeerLinks::dispatch_message(const std::shared_ptr<Peer>& peer, const PeerMessage& message,
                                 bool is_datagram) {
  if (const auto* store_message = std::get_if<StoreMessage>(&message.body)) {
    if (context_.recorder.get_replicated_store() == nullptr) return;
    return context_.use_replicated_store().handle_message(PeerLinkId{peer->control_link.get_value()},
                                                          peer->key.name, store_message->data);
  }
  if (peer->is_target) {
    const auto attempt = peer->attempts.find(message.attempt);
    if (attempt != peer->attempts.end())
      as_server(schedule_connection(attempt->second))->handle_target_message(message.body);
    return;
  }
  ServerConnection* target = table_.find(message.attempt);
  if (target == nullptr) {
    // Having no record is never a vote, so other messages go unanswered.
    if (const auto* offer = std::get_if<OfferMessage>(&message.body))
      handle_offer(peer, message.attempt, *offer);
    return;
  }
  context_.schedule(target->get_handle());
  const auto* chunk = std::get_if<ChunkMessage>(&message.body);
  if (is_datagram && chunk != nullptr) {
    target->handle_forwarded_chunk(*chunk);
  } else {
    target->handle_source_message(message.body);
  }
}

void PeerLinks::handle_offer(const std::shared_ptr<Peer>& peer, const ConnectionEpoch& attempt,
                             const OfferMessage& offer) {
  const auto refuse = [&](ReasonCode code, std::string_view text) {
    Port(*this, peer, attempt, {}).send_message(Lane::kControl, RefuseMessage{{code, text}});
  };
  if (offer.application_protocol != context_.config.application_protocol) {
    return refuse(ReasonCode::kIncompatibleApplication,
                  fmt::format("the target runs application_protocol={:?}, and the source {:?}",
                              context_.config.application_protocol, offer.application_protocol));
  }
  if (!context_.can_issue_tickets())
    return refuse(ReasonCode::kStorageUnavailable, "the target has no log group yet");
  if (context_.is_at_connection_limit())
    return refuse(ReasonCode::kConnectionLimit, "the target has reached max_connections");
  if (offer.buffered_size > context_.buffer_budget.get_allowed_size(0))
    return refuse(ReasonCode::kBufferLimit, "the target would exceed max_buffered_bytes");
  const ConnectionHandle handle = table_.allocate_handle();
  table_.add_server(handle, attempt, offer, std::make_unique<Port>(*this, peer, attempt, handle))
      .emit_event(HandoffOffered{peer->key.name});
}

void PeerLinks::handle_link_failure(Peer& peer, const Reason& reason) {
  // The lanes fail together, and later attempts get new ones.
  for (const ConnectionHandle handle : {peer.control_link, peer.bulk_link}) {
    if (Connection* link = schedule_connection(handle)) link->abort("the other lane of the peer link failed");
  }
  if (const auto entry = target_peers_.find(peer.key);
      entry != target_peers_.end() && entry->second.get() == &peer) {
    target_peers_.erase(entry);
  }
  for (const auto& [attempt, handle] : std::exchange(peer.attempts, {}))
    as_server(schedule_connection(handle))->handle_link_failure(attempt.epoch, reason);
}

}  // namespace hst::core
