#include "endpoint/dispatcher.h"

#include "connection/cleartext_mac.h"
#include "endpoint/batch_prefetch.h"

namespace hst::core {
namespace {

// A connection yields to the other ready ones after about one segmentation-offload send.
constexpr std::size_t kMaxTurnSize = 62'000;
// Behind a longer queue, the packets of a connection that is leaving overtake the orders, its own earlier
// ones included. Its READY would otherwise wait for the overload that only its handoff can end.
constexpr Duration kMinOvertakenDelay = 50ms;

std::optional<HandshakePacket> decode_handshake_packet(ByteView datagram) {
  if (datagram.empty() || datagram.front() != HandshakePacket::kType) return std::nullopt;
  const auto result = decode_cleartext_packet(datagram);
  const auto* packet = std::get_if<CleartextPacket>(&result);
  return packet == nullptr ? std::nullopt : std::optional(std::get<HandshakePacket>(*packet));
}

}  // namespace

void Dispatcher::update_queue_delay() {
  context_.scheduling_delay = socket_delay_.get_delay(context_.now);
  context_.queue_delay = connection_delay_.get_delay(context_.now);
}

void Dispatcher::advance_time(TimePoint now) {
  context_.now = std::max(context_.now, now);
  update_queue_delay();
  context_.handoff_credit.advance_time(context_.now);
  // Only liveness applies here, before any queued packet is read. Retransmissions and handoff timeouts wait
  // for poll_transmit, because those packets may make them unnecessary.
  while (context_.scheduler.get_next_deadline() <= context_.now) {
    Connection& connection = *table_.find(context_.scheduler.pop_next_timer());
    prefetch_connection(&connection);
    connection.apply_liveness_deadline();
    context_.schedule(connection.get_handle());
  }
  background_pacer_.grant_due_turns();
  if (!context_.application.events.empty() && context_.wakeup_callback) context_.wakeup_callback();
  listener_.expire_handshakes();
  context_.early_handshakes->expire_handshakes();
  store_poller_.advance_time();
  dispatch_pending();
}

void Dispatcher::handle_datagram(const SocketAddress& source, ByteView datagram) {
  ++context_.statistics.datagrams_received;
  context_.statistics.bytes_received += datagram.size();
  if (datagram.size() > kMaxDatagramSize) return context_.count_drop(DropReason::kMalformed);
  if (is_protected_packet(datagram)) {
    handle_protected_datagram(source, datagram);
  } else {
    ++context_.statistics.answers_received;
    handle_cleartext_datagram(source, datagram);
  }
  dispatch_pending();
}

void Dispatcher::start_due_round() {
  if (!std::exchange(has_round_ended_, false)) return;
  work_scheduler_.start_round();
  ingress_queue_.release_memory();
  immediate_count_ = 0;
}

void Dispatcher::queue_datagram(const SocketAddress& source, ByteView datagram, TimePoint arrival_time) {
  start_due_round();
  // A client's application may leave its endpoint alone for a long time, which is not load.
  if (!context_.status_secret) arrival_time = context_.now;
  socket_delay_.add_wait(context_.now - arrival_time);
  connection_delay_.add_wait(context_.now - arrival_time);
  const IngressQueue::Classification classification = classify_datagram(datagram);
  if (ingress_queue_.is_duplicate(classification)) return context_.count_drop(DropReason::kDuplicate);
  if (try_handle_at_once(classification, {source, datagram})) return;
  if (should_defer_client(classification)) return shed_datagram(source, datagram);
  if (classification.first_flight) report_queued_link(source, datagram);
  if (!ingress_queue_.push({source, datagram}, classification, arrival_time, context_.now))
    shed_datagram(source, datagram);
  if (classification.traffic_class == TrafficClass::kEstablished && has_segment(datagram))
    table_.find(classification.route)->handle_queued_segment();
}

bool Dispatcher::try_handle_at_once(const IngressQueue::Classification& classification,
                                    const ReceivedDatagram& datagram) {
  const TrafficClass traffic_class = classification.traffic_class;
  if (traffic_class != TrafficClass::kControl) {
    // A query or a handshake waits until the datagrams behind it have been classified.
    if (traffic_class == TrafficClass::kQuery || classification.first_flight ||
        ingress_queue_.has_datagrams(traffic_class) || !work_scheduler_.has_time(traffic_class))
      return false;
    // Reading the CPU clock is a system call, which a short round does without.
    if (++immediate_count_ % kPrefetchBatchSize == 0) work_scheduler_.charge_time(traffic_class);
  }
  handle_datagram(datagram.source, datagram.payload);
  return true;
}

bool Dispatcher::should_defer_client(const IngressQueue::Classification& classification) const {
  if (classification.traffic_class != TrafficClass::kNewHandshake) return false;
  // A client that has not waited yet gets only the time that the deferred ones leave unused.
  const bool is_overtaking =
      listener_.get_retry_backlog_time() > 0s && classification.handshake_age < RetrySchedule::kMinDelay;
  return is_busy_ || (is_overtaking && ingress_queue_.get_wait(TrafficClass::kNewHandshake, context_.now) >
                                           DelaySignal::kMinDelay);
}

bool Dispatcher::has_handshake_backlog() const {
  return listener_.get_retry_backlog_time() > 0s ||
         ingress_queue_.get_wait(TrafficClass::kNewHandshake, context_.now) > RetrySchedule::kMinDelay / 2;
}

void Dispatcher::queue_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint arrival_time) {
  while (!datagrams.empty()) {
    const std::span batch = datagrams.first(std::min(datagrams.size(), kPrefetchBatchSize));
    prefetch_batch(table_, context_.scheduler, batch);
    for (const auto& [source, payload] : batch) queue_datagram(source, payload, arrival_time);
    datagrams = datagrams.subspan(batch.size());
  }
}

// Without an answer, the link's opener would take this server for dead.
void Dispatcher::report_queued_link(const SocketAddress& source, ByteView datagram) {
  // A quarter of the silence after which a source avoids its target.
  constexpr Duration kMaxLinkWait = 100ms;
  if (ingress_queue_.get_wait(TrafficClass::kInProgress, context_.now) < kMaxLinkWait) return;
  const std::optional<HandshakePacket> packet = decode_handshake_packet(datagram);
  if (packet && packet->is_peer_link) listener_.defer_handshake(source, *packet);
}

Duration Dispatcher::get_peer_silence(const HandoffTarget& target) const {
  const Duration silence = peer_router_.get_silence(target);
  if (silence == 0s || peer_router_.get_link_state(target) != PeerLinkState::kOpening) return silence;
  // The answer may be in this endpoint's own queue.
  return std::max<Duration>(silence - ingress_queue_.get_wait(TrafficClass::kInProgress, context_.now), 0s);
}

void Dispatcher::report_socket_overflow() {
  if (!context_.status_secret) return;
  context_.socket_overflow_time = context_.now;
  socket_delay_.add_overflow();
  connection_delay_.add_overflow();
}

void Dispatcher::handle_queued_datagrams(bool is_socket_backlogged) {
  start_due_round();
  if (!ingress_queue_.is_empty()) {
    while (const auto datagram = ingress_queue_.pop_expired(context_.now))
      shed_datagram(datagram->source, datagram->bytes);
    work_scheduler_.start_measurement();
  }
  for (const TrafficClass traffic_class : kQueuedClasses) {
    // The answer of the owner that a query suspects may be among the unread datagrams.
    if (traffic_class == TrafficClass::kQuery && is_socket_backlogged) continue;
    while (ingress_queue_.has_datagrams(traffic_class) && work_scheduler_.has_time(traffic_class)) {
      // A query costs mostly its reply, which would delay the orders and resumes that are waiting to be sent.
      const bool is_limited = traffic_class == TrafficClass::kQuery && has_unsent_output_;
      handle_queued_batch(traffic_class, is_limited ? 1 : kPrefetchBatchSize);
      if (is_limited) break;
    }
  }
  socket_delay_.finish_round(context_.now);
  connection_delay_.finish_round(context_.now);
  update_queue_delay();
}

void Dispatcher::handle_queued_batch(TrafficClass traffic_class, std::size_t max_count) {
  absl::InlinedVector<IngressQueue::Datagram, kPrefetchBatchSize> storage;
  absl::InlinedVector<ReceivedDatagram, kPrefetchBatchSize> batch;
  do {
    const IngressQueue::Datagram& datagram = storage.emplace_back(ingress_queue_.pop(traffic_class));
    batch.push_back({datagram.source, datagram.bytes});
    // A connection that sends more than its turn delays only itself.
    if (traffic_class == TrafficClass::kEstablished &&
        !ingress_queue_.has_flow_backlog(datagram.classification.route))
      connection_delay_.add_wait(context_.now - datagram.arrival_time);
  } while (batch.size() < max_count && !storage.back().classification.first_flight &&
           ingress_queue_.has_datagrams(traffic_class));
  prefetch_batch(table_, context_.scheduler, batch);
  for (const auto& [source, payload] : batch) handle_datagram(source, payload);
  work_scheduler_.charge_time(traffic_class);
}

IngressQueue::Classification Dispatcher::classify_datagram(ByteView datagram) const {
  if (const std::optional<HandshakePacket> packet = decode_handshake_packet(datagram)) {
    const bool is_first_flight =
        packet->offset == 0 && !(packet->is_from_client && listener_.is_pending(packet->id));
    const bool is_new_client = is_first_flight && packet->is_from_client && !packet->is_peer_link;
    return {is_new_client ? TrafficClass::kNewHandshake : TrafficClass::kInProgress, packet->id.client_route,
            is_first_flight ? std::optional(packet->id.token) : std::nullopt, packet->timestamp};
  }
  if (!datagram.empty() &&
      (datagram.front() == GroupQueryPacket::kType || datagram.front() == StatusQueryPacket::kType ||
       datagram.front() == TakeoverQueryPacket::kType || datagram.front() == CloseQueryPacket::kType))
    return {TrafficClass::kQuery};
  const auto destination = is_protected_packet(datagram) ? decode_destination(datagram) : std::nullopt;
  const Connection* connection = destination ? table_.find(destination->route) : nullptr;
  // The route may belong to a handshake whose last flight is queued.
  if (destination && connection == nullptr) return {TrafficClass::kInProgress, destination->route};
  if (connection == nullptr || connection->is_in_group(context_.links)) return {TrafficClass::kControl};
  const bool is_relief = context_.queue_delay >= kMinOvertakenDelay && connection->is_handoff_source();
  return {connection->is_established() && !is_relief ? TrafficClass::kEstablished : TrafficClass::kInProgress,
          destination->route};
}

void Dispatcher::shed_datagram(const SocketAddress& source, ByteView datagram) {
  context_.count_drop(DropReason::kOverload);
  if (const std::optional<HandshakePacket> packet = decode_handshake_packet(datagram))
    listener_.defer_handshake(source, *packet);
}

void Dispatcher::handle_protected_datagram(const SocketAddress& source, ByteView datagram) {
  const std::optional<Destination> destination = decode_destination(datagram);
  if (!destination) return context_.count_drop(DropReason::kMalformed);
  Connection* connection = table_.find(destination->route);
  if (connection == nullptr) return context_.count_drop(DropReason::kUnknownRoute);
  prefetch_connection(connection);
  // A connection that was waiting in the ready queue during a pause has no timer to expire it.
  connection->apply_liveness_deadline();
  connection->handle_datagram(source, datagram);
  context_.schedule(connection->get_handle());
}

void Dispatcher::handle_cleartext_datagram(const SocketAddress& source, ByteView datagram) {
  const auto result = decode_cleartext_packet(datagram);
  if (const auto* reason = std::get_if<DropReason>(&result)) return context_.count_drop(*reason);
  const auto pass_to_client = [&](Route route, const auto& packet) {
    ClientConnection* client = as_client(table_.find(route));
    if (client == nullptr) return context_.count_drop(DropReason::kUnknownRoute);
    client->handle_cleartext_packet(packet);
    context_.schedule(client->get_handle());
  };
  const auto pass_to_handshake = [&](const auto& packet) {
    if (!has_valid_mac(kPublicMacKey, packet)) return context_.count_drop(DropReason::kMalformed);
    if (!context_.early_handshakes->handle_packet(packet)) pass_to_client(packet.id.client_route, packet);
  };
  const bool is_server = context_.status_secret.has_value();
  const auto answer_query = [&](const auto&... arguments) {
    if (!is_server) return context_.count_drop(DropReason::kUnknownRoute);
    status_responder_.handle_query(source, arguments...);
  };
  std::visit(
      Overloaded{
          [&](const HandshakePacket& packet) {
            if (!packet.is_from_client) return pass_to_handshake(packet);
            if (!has_valid_mac(kPublicMacKey, packet)) return context_.count_drop(DropReason::kMalformed);
            if (!is_server) return context_.count_drop(DropReason::kUnknownRoute);
            listener_.handle_packet(source, packet, datagram.size());
          },
          [&](const RetryPacket& packet) { pass_to_handshake(packet); },
          [&](const BusyPacket& packet) { pass_to_handshake(packet); },
          [&](const StatusQueryPacket& packet) { answer_query(packet); },
          [&](const GroupQueryPacket& packet) { answer_query(packet, has_handshake_backlog()); },
          [&](const CloseQueryPacket& packet) { answer_query(packet); },
          [&](const TakeoverQueryPacket& packet) { answer_query(packet); },
          [&](const TakeoverReplyPacket& packet) { pass_to_client(packet.question.client_route, packet); },
          [&](const GroupReplyPacket& packet) { pass_to_client(packet.question.client_route, packet); },
          [&](const StatusReplyPacket& packet) { pass_to_client(packet.question.client_route, packet); },
      },
      std::get<CleartextPacket>(result));
}

void Dispatcher::dispatch_pending() {
  for (peer_router_.dispatch_pending(); context_.is_store_poll_due; peer_router_.dispatch_pending())
    store_poller_.poll_store();
  context_.application.budget.pool.recycle_released_blocks();
  context_.links.budget.pool.recycle_released_blocks();
}

std::optional<Event> Dispatcher::poll_event() {
  context_.application.budget.pool.recycle_released_blocks();
  store_poller_.update_stall();
  while (context_.application.events.empty()) {
    const std::optional<ConnectionHandle> waiter = context_.capacity_waiters.find_due_waiter();
    if (!waiter) return std::nullopt;
    table_.find(*waiter)->handle_capacity_growth();
  }
  std::optional<Event> event = context_.application.events.take_front();
  if (Connection* connection = schedule_connection(event->handle)) connection->handle_polled_event(*event);
  return event;
}

std::optional<Transmit> Dispatcher::poll_transmit(MutableByteView buffer) {
  HST_CHECK(buffer.size() >= kMaxDatagramSize, "buffer size={} is below kMaxDatagramSize={}", buffer.size(),
            kMaxDatagramSize);
  has_round_ended_ = has_unsent_output_ = true;
  store_poller_.submit_due_batch();
  dispatch_pending();
  while (!context_.cleartext_datagrams.empty() || context_.scheduler.has_ready()) {
    const auto transmit =
        take_cleartext_turn() ? poll_cleartext_datagram(buffer) : poll_first_connection(buffer);
    // A target has no destination until it has validated the client's address. Its packets count as lost.
    if (transmit && transmit->destination.port != 0) return count_transmit(transmit);
  }
  has_unsent_output_ = false;
  return std::nullopt;
}

// The answers to a flood of queries or logons must not use up the time in which the peer links would send.
bool Dispatcher::take_cleartext_turn() {
  constexpr unsigned kTurnLength = 16;  // One batch of the driver has two turns of each kind.
  if (context_.cleartext_datagrams.empty()) {
    contested_poll_count_ = 0;
    return false;
  }
  return !context_.scheduler.has_ready() || contested_poll_count_++ / kTurnLength % 2 == 0;
}

std::optional<Transmit> Dispatcher::count_transmit(const std::optional<Transmit>& transmit) {
  if (transmit) {
    ++context_.statistics.datagrams_sent;
    context_.statistics.bytes_sent += transmit->size;
  }
  return transmit;
}

std::optional<Transmit> Dispatcher::poll_cleartext_datagram(MutableByteView buffer) {
  const EndpointContext::CleartextDatagram datagram = std::move(context_.cleartext_datagrams.front());
  context_.cleartext_datagrams.pop_front();
  std::copy(datagram.bytes.begin(), datagram.bytes.end(), buffer.begin());
  return Transmit{datagram.destination, datagram.bytes.size()};
}

std::optional<Transmit> Dispatcher::poll_first_connection(MutableByteView buffer) {
  Scheduler& scheduler = context_.scheduler;
  const Route route = scheduler.get_first_ready();
  Connection& connection = *table_.find(route);
  const std::optional<Transmit> transmit = connection.poll_transmit(buffer);
  if (transmit && (turn_size_ += transmit->size) < kMaxTurnSize) return transmit;

  turn_size_ = 0;
  measure_output_wait();
  scheduler.pop_first_ready();
  if (transmit) {
    scheduler.mark_ready(route);
  } else if (connection.is_finished()) {
    table_.release_route(route);
  } else {
    scheduler.set_deadline(route, std::max(connection.get_deadline(), context_.now));
  }
  dispatch_pending();
  return transmit;
}

// Redundancy makes an overloaded node's queue form in its output. One connection at a time is followed
// through it.
void Dispatcher::measure_output_wait() {
  if (output_sample_.remaining_count == 0)
    output_sample_ = {context_.now, context_.scheduler.get_ready_count()};
  if (--output_sample_.remaining_count == 0 && context_.status_secret)
    connection_delay_.add_wait(context_.now - output_sample_.start_time);
}

TimePoint Dispatcher::get_next_deadline() const {
  if (context_.scheduler.has_ready() || !context_.application.events.empty() ||
      !context_.cleartext_datagrams.empty() || context_.capacity_waiters.find_due_waiter() ||
      !ingress_queue_.is_empty())
    return context_.now;
  return std::min({context_.scheduler.get_next_deadline(), listener_.get_deadline(),
                   context_.early_handshakes->get_deadline(), store_poller_.get_deadline(),
                   peer_router_.get_deadline(), background_pacer_.get_deadline()});
}

}  // namespace hst::core
