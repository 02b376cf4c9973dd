#include "endpoint/listener.h"

#include "connection/cleartext_mac.h"

namespace hst::core {
namespace {

constexpr std::size_t kAmplificationLimit = 3;
// A cookie is valid in the period of its issue and in the next.
constexpr Duration kCookiePeriod = 30s;
// The last quarter of max_pending_handshakes is reserved for hosts that have fewer than this.
constexpr std::size_t kReservedHandshakesPerHost = 8;
// At the limit, a host takes the slot of a handshake that is this old, plus as much for each one that it has
// pending. A host without any, such as an operator's, therefore precedes those that keep renewing theirs.
constexpr Duration kEvictionAge = 1s;

// An IPv6 host can usually choose the last 64 bits of its address.
SocketAddress get_host(SocketAddress address) {
  if (!address.is_ipv4()) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return {address.ip};
}

}  // namespace

void Listener::handle_packet(const SocketAddress& source, const HandshakePacket& packet,
                             std::size_t datagram_size) {
  const auto entry = handshakes_by_token_.find(packet.id.token);
  const auto pending =
      entry != handshakes_by_token_.end() ? entry->second : start_handshake(source, packet, datagram_size);
  if (pending == handshakes_.end() || pending->is_running) return;
  HandshakeStream& stream = pending->exchange->stream;
  // The connection will send to the address that completes the handshake.
  const bool may_complete = stream.is_complete() || (stream.has_output() && stream.has_new_data(packet));
  if (may_complete && !require_cookie(source, packet)) return;

  if (!stream.has_output() && try_offload(*pending, source, packet, datagram_size)) return;
  stream.handle_packet(context_.now, packet);
  if (stream.is_complete()) return accept_connection(pending, source);
  send_flight(stream, source, datagram_size);
}

bool Listener::try_offload(PendingHandshake& pending, const SocketAddress& source,
                           const HandshakePacket& packet, std::size_t datagram_size) {
  if (!context_.config.handshake_runner) return false;
  const auto task = [exchange = pending.exchange, now = context_.now, packet,
                     data = Bytes(packet.data.begin(), packet.data.end())] {
    HandshakePacket copy = packet;
    copy.data = data;
    exchange->stream.handle_packet(now, copy);
  };
  const auto completion = [listener = std::weak_ptr(self_), exchange = pending.exchange, source,
                           datagram_size] {
    const std::shared_ptr<Listener*> self = listener.lock();
    if (!self) return;
    const auto entry = (*self)->handshakes_by_token_.find(exchange->stream.get_identity().id.token);
    if (entry == (*self)->handshakes_by_token_.end() || entry->second->exchange != exchange) return;
    entry->second->is_running = false;
    (*self)->send_flight(exchange->stream, source, datagram_size);
  };
  return pending.is_running = context_.config.handshake_runner(task, completion);
}

void Listener::send_flight(HandshakeStream& stream, const SocketAddress& destination,
                           std::size_t received_size) {
  stream.send_output(context_, destination, make_cookie(destination, stream.get_identity().id, context_.now),
                     kAmplificationLimit * received_size);
}

void Listener::defer_handshake(const SocketAddress& source, const HandshakePacket& packet) {
  if (!packet.is_from_client || packet.offset != 0 || is_pending(packet.id)) return;
  // A link does not queue behind the clients, whose handoffs may need it.
  const Duration delay =
      packet.is_peer_link ? RetrySchedule::kMinDelay : retry_schedule_.reserve_slot(context_.now);
  context_.send_cleartext(source, encode_with_mac(kPublicMacKey, BusyPacket{packet.id, delay}));
}

Listener::HandshakeList::iterator Listener::start_handshake(const SocketAddress& source,
                                                            const HandshakePacket& packet,
                                                            std::size_t datagram_size) {
  const auto drop = [&](DropReason reason) {
    context_.count_drop(reason);
    return handshakes_.end();
  };
  const std::size_t limit = context_.config.max_pending_handshakes;
  if (packet.offset != 0 || packet.received_size != 0) return drop(DropReason::kDuplicate);
  if (datagram_size < kBaseDatagramSize) return drop(DropReason::kMalformed);
  if (!packet.is_peer_link && context_.is_at_connection_limit()) return drop(DropReason::kConnectionLimit);
  std::optional<SocketAddress> host;
  if (handshakes_.size() >= limit / 4) {
    if (!require_cookie(source, packet)) return handshakes_.end();
    host = get_host(source);
    const auto entry = handshake_counts_by_host_.find(*host);
    const std::size_t host_count = entry == handshake_counts_by_host_.end() ? 0 : entry->second;
    if (handshakes_.size() >= limit - limit / 4 && host_count >= kReservedHandshakesPerHost)
      return drop(DropReason::kHandshakeLimit);
    if (handshakes_.size() >= limit) {
      const Duration min_age = kEvictionAge * static_cast<int>(host_count + 1);
      if (handshakes_.empty() || context_.now - handshakes_.front().start_time < min_age)
        return drop(DropReason::kHandshakeLimit);
      fail_oldest_handshake();
    }
    ++handshake_counts_by_host_[*host];
  }

  if (!packet.is_peer_link) retry_schedule_.count_handshake();
  const ConnectionHandle handle = table_.allocate_handle(packet.is_peer_link);
  const HandshakePacket identity{
      .id = packet.id, .is_peer_link = packet.is_peer_link, .server_route = get_index(handle)};
  handshakes_.push_back({std::make_shared<Exchange>(context_, identity, source), handle, context_.now, host});
  return handshakes_by_token_[packet.id.token] = std::prev(handshakes_.end());
}

Listener::Exchange::Exchange(const EndpointContext& context, const HandshakePacket& identity,
                             const SocketAddress& source)
    : stream(context.config.credentials->create_server_handshake(), identity,
             std::bind_front(&Exchange::answer_parameters, this),
             context.key_ring.make_server_key_source(identity.is_peer_link)) {
  if (!identity.is_peer_link && context.find_local_group() != nullptr && context.can_issue_tickets() &&
      context.recorder.get_replicated_store()->can_commit())
    offer_maker.emplace(context, source);
}

Bytes Listener::Exchange::answer_parameters(ByteView client_parameters) {
  const std::optional<ResumePoint> point = decode_parameters<ClientParameters>(client_parameters).resume;
  if (point && offer_maker) resume_offer = offer_maker->make_offer(*point);
  return encode_parameters(ServerParameters{capabilities, resume_offer});
}

void Listener::accept_connection(HandshakeList::iterator pending, const SocketAddress& source) {
  const HandshakeStream& stream = pending->exchange->stream;
  const std::optional<ResumeOffer>& resume_offer = pending->exchange->resume_offer;
  const PeerIdentity& peer = stream.get_result().peer;
  const bool is_peer_link = stream.get_identity().is_peer_link;
  if (is_peer_link && peer.role != PeerRole::kServer)
    return context_.count_drop(DropReason::kAuthenticationFailed);
  // The client repeats its last flight, which is accepted once the endpoint is below its limit.
  const bool may_use_reserve = peer.role != PeerRole::kAnonymous && !resume_offer;
  if (!is_peer_link &&
      context_.is_at_connection_limit(may_use_reserve ? 0 : context_.config.reserved_connection_count))
    return context_.count_drop(DropReason::kConnectionLimit);
  const bool is_recorded = !is_peer_link && (resume_offer || context_.is_recorded_client(peer));
  if (is_recorded && !context_.can_issue_tickets()) return context_.count_drop(DropReason::kHandshakeLimit);
  const auto parameters = decode_parameters<ClientParameters>(stream.get_result().peer_parameters);
  std::optional<ConnectionEpoch> resumed;
  if (resume_offer) resumed = {parameters.resume->connection, resume_offer->epoch};
  if (resumed && table_.find(*resumed) != nullptr) return context_.count_drop(DropReason::kDuplicate);
  table_.add_server(
      pending->handle,
      AcceptedHandshake{is_peer_link ? context_.links : context_.application, stream.derive_keys(resumed),
                        source, stream.get_rtt().value_or(1s), peer, is_recorded, parameters, resume_offer});
  ++context_.statistics.handshakes_completed;
  if (stream.get_result().has_used_pre_shared_key) ++context_.statistics.pre_shared_keys_accepted;
  remove_handshake(pending);
}

void Listener::expire_handshakes() {
  while (context_.now >= get_deadline()) fail_oldest_handshake();
}

void Listener::fail_oldest_handshake() {
  ++context_.statistics.handshakes_failed;
  table_.release_route(get_index(handshakes_.front().handle));
  remove_handshake(handshakes_.begin());
}

void Listener::remove_handshake(HandshakeList::iterator pending) {
  if (pending->host && --handshake_counts_by_host_[*pending->host] == 0)
    handshake_counts_by_host_.erase(*pending->host);
  handshakes_by_token_.erase(pending->exchange->stream.get_identity().id.token);
  handshakes_.erase(pending);
}

MacField Listener::make_cookie(const SocketAddress& source, const HandshakeId& id, TimePoint time) const {
  Writer writer(context_.frame_buffer);
  writer.write(source);
  writer.write(id);
  writer.write_fixed<8>(time.time_since_epoch() / kCookiePeriod);
  return compute_mac(cookie_secret_, writer.get_bytes());
}

bool Listener::require_cookie(const SocketAddress& source, const HandshakePacket& packet) {
  const MacField cookie = make_cookie(source, packet.id, context_.now);
  if (is_same_mac(packet.cookie, cookie) ||
      is_same_mac(packet.cookie, make_cookie(source, packet.id, context_.now - kCookiePeriod)))
    return true;
  context_.send_cleartext(source, encode_with_mac(kPublicMacKey, RetryPacket{packet.id, cookie}));
  ++context_.statistics.retries_sent;
  return false;
}

}  // namespace hst::core
