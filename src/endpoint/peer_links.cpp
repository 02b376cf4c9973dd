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
    if (link == nullptr) return;
    const ByteView message = encode_peer_message({attempt_, body}, links_.message_buffer_);
    if (link->write(message).size < message.size()) link->abort("the peer link's send buffer is full");
    if (std::holds_alternative<StateMessage>(body)) links_.links_with_votes_.insert(link->get_handle());
  }

  void send_datagram(const PeerMessage::Body& body) override {
    Connection* link = links_.schedule_connection(peer_->control_link);
    if (link == nullptr) return;
    link->send_datagram(encode_peer_message({attempt_, body}, links_.message_buffer_));
    if (std::holds_alternative<VerdictMessage>(body)) links_.links_with_votes_.insert(peer_->control_link);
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

// STATE that depends on the group commit enters a link only in its connection's poll_transmit.
std::optional<Transmit> PeerLinks::poll_vote_transmit(MutableByteView buffer) {
  while (!links_with_votes_.empty()) {
    const ConnectionHandle link = *links_with_votes_.begin();
    if (auto transmit = schedule_connection(link)->poll_transmit(buffer)) return transmit;
    links_with_votes_.erase(link);
  }
  return std::nullopt;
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
  if (std::holds_alternative<Readable>(event.details)) {
    read_messages(peer, link);
  } else if (std::holds_alternative<Writable>(event.details)) {
    for (const ConnectionHandle user : peer->bulk_users) context_.schedule(user);
  } else if (std::holds_alternative<Closed>(event.details)) {
    peers_by_link_.erase(event.handle);
    links_with_votes_.erase(event.handle);
    handle_link_failure(*peer);
  }
}

void PeerLinks::read_messages(const std::shared_ptr<Peer>& peer, Connection& link) {
  while (const std::size_t size = get_peer_message_size(link.peek())) {
    if (const std::optional<PeerMessage> message = decode_peer_message(link.peek().first(size))) {
      dispatch_message(peer, *message, /*is_datagram=*/false);
      link.consume(size);
    } else {
      link.abort("malformed peer message");
    }
  }
}

void PeerLinks::dispatch_message(const std::shared_ptr<Peer>& peer, const PeerMessage& message,
                                 bool is_datagram) {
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
  const auto refuse = [&](std::string_view reason) {
    Port(*this, peer, attempt, {}).send_message(Lane::kControl, RefuseMessage{reason});
  };
  if (context_.is_at_connection_limit()) return refuse("the target has reached max_connections");
  if (offer.buffered_size > context_.buffer_budget.get_allowed_size(0))
    return refuse("the target would exceed max_buffered_bytes");
  const ConnectionHandle handle = table_.allocate_handle();
  table_.add_server(handle, attempt, offer, std::make_unique<Port>(*this, peer, attempt, handle))
      .emit_event(HandoffOffered{peer->key.name});
}

void PeerLinks::handle_link_failure(Peer& peer) {
  // The lanes fail together, and later attempts get new ones.
  for (const ConnectionHandle handle : {peer.control_link, peer.bulk_link}) {
    if (Connection* link = schedule_connection(handle)) link->abort("the other lane of the peer link failed");
  }
  if (const auto entry = target_peers_.find(peer.key);
      entry != target_peers_.end() && entry->second.get() == &peer) {
    target_peers_.erase(entry);
  }
  for (const auto& [attempt, handle] : std::exchange(peer.attempts, {}))
    as_server(schedule_connection(handle))->handle_link_failure();
}

}  // namespace hst::core
