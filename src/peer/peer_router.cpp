#include "peer/peer_router.h"

#include <absl/container/btree_map.h>

namespace hst::core {

// An END_REQUEST that its target may not have read. It is idempotent, and a target takes it from any link.
struct PeerRouter::EndRequest {
  // Each link to a silent target lasts for liveness_timeout.
  static constexpr int kMaxLinkCount = 10;

  ConnectionEpoch attempt;
  EndRequestMessage message;
  int link_count = 0;
  StreamOffset end_offset;  // In the stream of its latest link.
};

// At a source, both links to one target. Otherwise one link.
struct PeerRouter::Peer {
  bool is_target = false;
  bool is_kept_alive = false;      // Otherwise a link without an attempt sends nothing.
  bool has_resume_secret = false;  // This server has sent one.
  PeerKey key;
  absl::btree_map<ConnectionHandle, PeerIdentity> identities;  // By link.
  // They fail together, and are empty from then on.
  std::optional<PeerLink> control_link;
  std::optional<PeerLink> bulk_link;
  absl::btree_map<ConnectionEpoch, ConnectionHandle> attempts;
  absl::btree_set<ConnectionHandle> bulk_users;
  std::vector<EndRequest> end_requests;
  std::uint64_t answered_offer_count = 0;

  void remove_read_end_requests() {
    if (!control_link) return;
    std::erase_if(end_requests, [this](const EndRequest& request) {
      return request.end_offset <= control_link->get_backlog().begin;
    });
  }
  void keep_alive() {
    if (!std::exchange(is_kept_alive, true)) update_dormancy();
  }
  void update_dormancy() {
    if (control_link) control_link->set_dormant(attempts.empty() && !is_kept_alive);
    if (bulk_link) bulk_link->set_dormant(attempts.empty());
  }
};

class PeerRouter::Sender final : public PeerSender {
 public:
  Sender(PeerRouter& router, std::shared_ptr<Peer> peer, const ConnectionEpoch& attempt,
         ConnectionHandle user)
      : router_(router),
        peer_(std::move(peer)),
        attempt_(attempt),
        user_(user),
        polled_answer_count_(peer_->answered_offer_count),
        max_earlier_answer_count_(polled_answer_count_ + peer_->attempts.size()) {
    peer_->attempts[attempt_] = user_;
    peer_->update_dormancy();
  }
  ~Sender() override { end_attempt(); }
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;

  void send_message(LinkKind link_kind, const PeerMessage::Body& body) override {
    if (const auto* request = std::get_if<EndRequestMessage>(&body))
      return router_.send_end_request(peer_->key, {attempt_, *request});
    std::optional<PeerLink>& link = link_kind == LinkKind::kBulk ? acquire_bulk_link() : peer_->control_link;
    if (link) link->send_message({attempt_, body});
  }

  void forward_chunk(ChunkMessage chunk) override {
    constexpr std::size_t kMaxBacklogSize = 32 << 10;  // A bulk connection must not delay other attempts.
    if (!peer_->control_link) return;
    chunk.is_forwarded = true;
    ++router_.context_.statistics.frames_forwarded;
    if (peer_->control_link->get_backlog().get_size() >= kMaxBacklogSize)
      return peer_->control_link->send_datagram({attempt_, chunk});
    send_message(LinkKind::kControl, chunk);
  }

  OffsetRange get_bulk_backlog() override {
    std::optional<PeerLink>& link = acquire_bulk_link();
    if (!link) return {};
    link->watch_backlog();
    return link->get_backlog();
  }

  Duration get_rtt() const override { return peer_->control_link ? peer_->control_link->get_rtt() : 0s; }

  Duration get_overload_delay() const override {
    return router_.context_.scheduling_delay +
           (peer_->control_link ? peer_->control_link->get_peer_queue_delay() : 0s);
  }

  bool poll_offer_progress() override {
    const std::uint64_t count = peer_->answered_offer_count;
    return std::exchange(polled_answer_count_, count) < count && count <= max_earlier_answer_count_;
  }

  void end_attempt() override {
    peer_->attempts.erase(attempt_);
    peer_->bulk_users.erase(user_);
    peer_->update_dormancy();
  }

 private:
  std::optional<PeerLink>& acquire_bulk_link() {
    if (!peer_->bulk_link && peer_->control_link) {
      // The links fail together, and the control link tells a restart of the target from a pause.
      as_client(router_.table_.find(router_.connect_link(peer_, peer_->bulk_link)))->remove_flight_limit();
    }
    peer_->bulk_users.insert(user_);
    return peer_->bulk_link;
  }

  PeerRouter& router_;
  const std::shared_ptr<Peer> peer_;
  const ConnectionEpoch attempt_;
  const ConnectionHandle user_;
  // Values of Peer::answered_offer_count.
  std::uint64_t polled_answer_count_;
  const std::uint64_t max_earlier_answer_count_;
};

// The senders outlive the router, and may outlive a link's connection.
PeerRouter::~PeerRouter() {
  for (const auto& [handle, peer] : peers_by_link_) {
    peer->control_link.reset();
    peer->bulk_link.reset();
  }
}

// --- Links for handoffs ---

void PeerRouter::open_target_link(const HandoffTarget& target, bool sends_keepalives) {
  Peer& peer = *get_target_peer(target);
  if (sends_keepalives) peer.keep_alive();
}

// The target acknowledges a message that belongs to no attempt, and ignores it.
void PeerRouter::probe_target_link(const HandoffTarget& target) {
  const auto entry = target_peers_.find({target.peer_address, target.name});
  if (entry != target_peers_.end()) entry->second->control_link->send_message({.body = ForgottenMessage{}});
}

// Nothing else would reveal that they belong to an earlier process of that source.
void PeerRouter::probe_dormant_links(const std::string& source_name) {
  for (auto link = accepted_links_.lower_bound({source_name, {}});
       link != accepted_links_.end() && link->first == source_name; ++link) {
    Peer& peer = *peers_by_link_.at(link->second);
    if (peer.control_link && !peer.is_kept_alive && peer.attempts.empty())
      peer.control_link->send_message({.body = ForgottenMessage{}});
  }
}

PeerLinkState PeerRouter::get_link_state(const HandoffTarget& target) const {
  const auto entry = target_peers_.find({target.peer_address, target.name});
  if (entry == target_peers_.end()) return PeerLinkState::kClosed;
  return entry->second->control_link->is_established() ? PeerLinkState::kOpen : PeerLinkState::kOpening;
}

std::unique_ptr<PeerSender> PeerRouter::open_sender(const HandoffTarget& target,
                                                    const ConnectionEpoch& attempt, ConnectionHandle source) {
  return std::make_unique<Sender>(*this, get_target_peer(target), attempt, source);
}

const std::shared_ptr<PeerRouter::Peer>& PeerRouter::get_target_peer(const HandoffTarget& target) {
  const auto [entry, is_new] = target_peers_.try_emplace({target.peer_address, target.name});
  std::shared_ptr<Peer>& peer = entry->second;
  if (is_new) {
    peer = std::make_shared<Peer>(Peer{.is_target = true, .key = entry->first});
    connect_link(peer, peer->control_link);
  }
  return peer;
}

void PeerRouter::send_end_request(const PeerKey& target, EndRequest request) {
  Peer& peer = *get_target_peer({.name = target.name, .peer_address = target.address});
  peer.remove_read_end_requests();
  const StreamOffset begin_offset = peer.control_link->get_backlog().end;
  peer.control_link->send_message({request.attempt, request.message});
  // A link that has just failed takes no bytes.
  request.end_offset = std::max(peer.control_link->get_backlog().end, begin_offset + 1);
  if (++request.link_count < EndRequest::kMaxLinkCount) peer.end_requests.push_back(std::move(request));
}

Duration PeerRouter::get_silence(const HandoffTarget& target) const {
  const auto entry = target_peers_.find({target.peer_address, target.name});
  return entry == target_peers_.end() ? 0s : entry->second->control_link->get_silence();
}

ConnectionHandle PeerRouter::connect_link(const std::shared_ptr<Peer>& peer, std::optional<PeerLink>& link) {
  const ConnectionHandle handle = table_.add_client(context_.links, peer->key.address, peer->key.name);
  link.emplace(context_, *table_.find(handle));
  peers_by_link_[handle] = peer;
  return handle;
}

std::string PeerRouter::select_member_name(const PeerIdentity& identity) const {
  for (const std::string& name : identity.get_names()) {
    if (!context_.config.peer_filter || context_.config.peer_filter(name)) return name;
  }
  return identity.name;
}

void PeerRouter::apply_peer_filter() {
  for (const auto& [handle, peer] : peers_by_link_) {
    PeerLink(context_, *table_.find(handle)).verify_peer(peer->key.name, peer->identities[handle]);
  }
}

void PeerRouter::close_expired_links(std::chrono::sys_seconds wall_time) {
  for (const auto& [handle, peer] : peers_by_link_) {
    if (wall_time < peer->identities[handle].expiry) continue;
    PeerLink(context_, *table_.find(handle))
        .abort({ReasonCode::kUnauthorized, fmt::format("the certificate of {} has expired", peer->key.name)});
  }
}

// --- Links for the store ---

PeerLinkId PeerRouter::open_link(const std::string& name, const SocketAddress& peer_address) {
  const auto peer = std::make_shared<Peer>(Peer{.is_kept_alive = true, .key = {peer_address, name}});
  return PeerLinkId{connect_link(peer, peer->control_link).get_value()};
}

PeerLink* PeerRouter::find_link(PeerLinkId link) const {
  const auto entry = peers_by_link_.find(ConnectionHandle{link.get_value()});
  return entry != peers_by_link_.end() && entry->second->control_link ? &*entry->second->control_link
                                                                      : nullptr;
}

void PeerRouter::close_link(PeerLinkId link) {
  if (PeerLink* peer_link = find_link(link)) peer_link->abort("the log no longer needs the link");
}

void PeerRouter::send_message(PeerLinkId link, ByteView message) {
  if (PeerLink* peer_link = find_link(link)) peer_link->send_message({.body = StoreMessage{message}});
}

std::size_t PeerRouter::get_backlog_size(PeerLinkId link) const {
  const PeerLink* peer_link = find_link(link);
  return peer_link == nullptr ? 0 : peer_link->get_backlog().get_size();
}

void PeerRouter::send_background_message(PeerLinkId link, Bytes message) {
  PeerLink* peer_link = find_link(link);
  if (peer_link == nullptr) return;
  peer_link->queue_background_message(std::move(message));
  peer_link->flush_background_messages(background_pacer_);
}

std::size_t PeerRouter::get_background_backlog_size(PeerLinkId link) const {
  const PeerLink* peer_link = find_link(link);
  return peer_link == nullptr ? 0 : peer_link->get_background_backlog_size();
}

PeerNetwork::BackgroundTurn PeerRouter::take_background_turn(PeerLinkId link, std::size_t max_size) {
  if (find_link(link) == nullptr) return {};
  return background_pacer_.take_turn(*table_.find(ConnectionHandle{link.get_value()}), max_size);
}

Duration PeerRouter::get_silence(PeerLinkId link, Duration request_age) const {
  const PeerLink* peer_link = find_link(link);
  return peer_link == nullptr ? request_age : peer_link->get_silence(request_age);
}

// --- Routing ---

ServerConnection& PeerRouter::schedule_party(ConnectionHandle handle) {
  prefetch_connection(table_.find(get_index(handle)));
  context_.schedule(handle);
  return *as_server(table_.find(handle));
}

void PeerRouter::dispatch_all() {
  while (!context_.links.events.empty()) handle_event(context_.links.events.take_front());
  for (const auto& [link, bytes] : context_.link_datagrams) {
    const auto peer = peers_by_link_.find(link);
    const std::optional<PeerMessage> message = decode_peer_message(bytes);
    if (peer != peers_by_link_.end() && message)
      dispatch_message(link, std::shared_ptr(peer->second), *message);
  }
  context_.link_datagrams.clear();
}

void PeerRouter::handle_event(const Event& event) {
  Connection& connection = *table_.find(event.handle);
  context_.schedule(event.handle);
  // The poll of Closed discards the link's backlog.
  if (std::holds_alternative<Closed>(event.details))
    peers_by_link_.at(event.handle)->remove_read_end_requests();
  connection.handle_polled_event(event);
  PeerLink link(context_, connection);
  const auto* accepted = std::get_if<Accepted>(&event.details);
  const auto* connected = std::get_if<Connected>(&event.details);
  if (accepted != nullptr) {
    const std::string name = select_member_name(accepted->peer);
    probe_dormant_links(name);
    accepted_links_.emplace(name, event.handle);
    peers_by_link_[event.handle] = std::make_shared<Peer>(Peer{.key = {{}, name}, .control_link = link});
  }
  const std::shared_ptr<Peer> peer = peers_by_link_.at(event.handle);
  if (accepted != nullptr || connected != nullptr) {
    const PeerIdentity& identity = accepted != nullptr ? accepted->peer : connected->peer;
    peer->identities[event.handle] = identity;
    link.verify_peer(peer->key.name, identity);
    peer->update_dormancy();
  } else if (std::holds_alternative<Readable>(event.details)) {
    link.read_messages([&](const PeerMessage& message) { dispatch_message(event.handle, peer, message); });
  } else if (std::holds_alternative<Writable>(event.details)) {
    for (const ConnectionHandle user : peer->bulk_users) context_.schedule(user);
    if (peer->control_link) peer->control_link->flush_background_messages(background_pacer_);
  } else if (const auto* closed = std::get_if<Closed>(&event.details)) {
    peers_by_link_.erase(event.handle);
    accepted_links_.erase({peer->key.name, event.handle});
    offers_.remove_link(event.handle);
    handle_link_failure(*peer, {closed->reason_code, closed->reason});
    if (context_.recorder.get_replicated_store() != nullptr && !peer->is_target)
      context_.use_replicated_store().handle_link_failure(PeerLinkId{event.handle.get_value()});
  }
}

void PeerRouter::dispatch_message(ConnectionHandle link, const std::shared_ptr<Peer>& peer,
                                  const PeerMessage& message) {
  if (const auto* part = std::get_if<BackgroundMessage>(&message.body)) {
    background_pacer_.count_background_input(part->data.size());
    const auto data = peer->control_link ? peer->control_link->add_background_part(*part) : std::nullopt;
    if (data) dispatch_message(link, peer, {.body = StoreMessage{*data}});
    return;
  }
  if (const auto* store_message = std::get_if<StoreMessage>(&message.body)) {
    if (context_.recorder.get_replicated_store() == nullptr) return;
    peer->keep_alive();
    if (peer->control_link && !std::exchange(peer->has_resume_secret, true))
      peer->control_link->send_message({.body = context_.key_ring.create_resume_secret()});
    return context_.use_replicated_store().handle_message(PeerLinkId{link.get_value()}, peer->key.name,
                                                          store_message->data);
  }
  if (const auto* secret = std::get_if<ResumeSecretMessage>(&message.body))
    return context_.key_ring.set_resume_secret(peer->key.name, *secret);
  if (peer->is_target) {
    if (std::holds_alternative<AcceptMessage>(message.body)) ++peer->answered_offer_count;
    const auto attempt = peer->attempts.find(message.attempt);
    if (attempt != peer->attempts.end()) schedule_party(attempt->second).handle_target_message(message.body);
    return;
  }
  ServerConnection* target = table_.find(message.attempt);
  if (target == nullptr) {
    // Having no record is never a vote, so other messages go unanswered.
    if (const auto* offer = std::get_if<OfferMessage>(&message.body))
      queue_offer({link, message.attempt, *offer});
    if (std::holds_alternative<VoteMessage>(message.body)) offers_.remove_offer(message.attempt);
    return;
  }
  context_.schedule(target->get_handle());
  const auto* chunk = std::get_if<ChunkMessage>(&message.body);
  if (chunk != nullptr && chunk->is_forwarded) {
    target->handle_forwarded_chunk(*chunk);
  } else {
    target->handle_source_message(message.body);
  }
}

void PeerRouter::queue_offer(OfferQueue::Entry entry) {
  if (offers_.is_empty() && context_.handoff_credit.is_available()) return start_arrival(entry);
  if (refuse_unacceptable_offer(entry)) return;
  // The equal text in the link's buffer does not outlive this call.
  entry.offer.application_protocol = context_.config.application_protocol;
  if (offers_.is_empty()) backlog_timer_.start(context_.now);
  offers_.push_offer(entry);
}

void PeerRouter::start_due_arrivals() {
  // No server can prioritize or report a queue in the network, so only credit limits it.
  if (context_.handoff_credit.is_path_congested(context_.queue_delay)) backlog_timer_.start(context_.now);
  while (!offers_.is_empty() &&
         (context_.handoff_credit.is_available() || context_.now >= backlog_timer_.get_deadline())) {
    backlog_timer_.handle_accepted_offer(context_.now);
    start_arrival(offers_.pop_offer());
  }
}

void PeerRouter::start_arrival(const OfferQueue::Entry& entry) {
  if (refuse_unacceptable_offer(entry)) return;
  const auto& [link, attempt, offer] = entry;
  const std::shared_ptr<Peer>& peer = peers_by_link_.at(link);
  const ConnectionHandle handle = table_.allocate_handle();
  table_.add_server(handle, attempt, offer, std::make_unique<Sender>(*this, peer, attempt, handle))
      .emit_event(HandoffOffered{peer->key.name, offer.state_version});
}

bool PeerRouter::refuse_unacceptable_offer(const OfferQueue::Entry& entry) {
  const std::optional<Reason> refusal = check_offer(entry.offer);
  if (PeerLink* link = find_link(PeerLinkId{entry.link.get_value()}); link != nullptr && refusal)
    link->send_message({entry.attempt, RefuseMessage{*refusal}});
  return refusal.has_value();
}

std::optional<Reason> PeerRouter::check_offer(const OfferMessage& offer) const {
  if (offer.application_protocol != context_.config.application_protocol) {
    return Reason(ReasonCode::kIncompatibleApplication,
                  fmt::format("the target runs application_protocol={:?}, and the source {:?}",
                              context_.config.application_protocol, offer.application_protocol));
  }
  if (!context_.can_issue_tickets())
    return Reason(ReasonCode::kStorageUnavailable, "the target has no log group yet");
  if (!context_.recorder.can_commit()) return get_storage_refusal();
  if (offer.max_commit_lag > 0s && context_.recorder.get_commit_lag(context_.now) >= offer.max_commit_lag)
    return Reason(ReasonCode::kOverloaded, "the target's commits lag by more than max_commit_lag");
  if (context_.is_at_connection_limit() || offers_.get_size() >= context_.config.max_connections)
    return Reason(ReasonCode::kConnectionLimit, "the target has reached max_connections");
  if (offer.buffered_size > context_.application.budget.quota.get_allowed_size(0))
    return Reason(ReasonCode::kBufferLimit, "the target would exceed max_buffered_bytes");
  return std::nullopt;
}

void PeerRouter::handle_link_failure(Peer& peer, const Reason& reason) {
  // Later attempts get new links.
  for (std::optional<PeerLink>* link : {&peer.control_link, &peer.bulk_link}) {
    if (*link) (*link)->abort("the other link to the same server failed");
    link->reset();
  }
  if (const auto entry = target_peers_.find(peer.key);
      entry != target_peers_.end() && entry->second.get() == &peer) {
    target_peers_.erase(entry);
  }
  for (const auto& [attempt, handle] : std::exchange(peer.attempts, {}))
    schedule_party(handle).handle_link_failure(attempt.epoch, reason);
  for (EndRequest& request : std::exchange(peer.end_requests, {}))
    send_end_request(peer.key, std::move(request));
}

}  // namespace hst::core
