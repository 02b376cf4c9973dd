#include "hst/endpoint.h"

#include "endpoint/dispatcher.h"

namespace hst {

using core::Connection;
using core::ServerConnection;

class Endpoint::Implementation : public core::Dispatcher {
 public:
  using Dispatcher::Dispatcher;

  template <typename Function, typename... Arguments>
  Status call(ConnectionHandle handle, Function function, const Arguments&... arguments) {
    Connection* connection = schedule_connection(handle);
    return connection == nullptr ? Status::kClosed : std::invoke(function, *connection, arguments...);
  }

  template <typename Function, typename... Arguments>
  Status call_server(ConnectionHandle handle, Function function, const Arguments&... arguments) {
    return call(handle, [&](Connection& connection) {
      ServerConnection* server = as_server(&connection);
      return server == nullptr ? Status::kInvalidState : std::invoke(function, *server, arguments...);
    });
  }
};

Endpoint::Endpoint(EndpointConfig config, TimePoint now)
    : implementation_(std::make_unique<Implementation>(std::move(config), now)) {}
Endpoint::~Endpoint() = default;

void Endpoint::advance_time(TimePoint now) { implementation_->advance_time(now); }

void Endpoint::handle_datagram(const SocketAddress& source, ByteView datagram) {
  implementation_->handle_datagram(source, datagram);
}

void Endpoint::queue_datagram(const SocketAddress& source, ByteView datagram, TimePoint arrival_time) {
  implementation_->queue_datagram(source, datagram, arrival_time);
}

void Endpoint::queue_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint arrival_time) {
  implementation_->queue_datagrams(datagrams, arrival_time);
}

void Endpoint::handle_queued_datagrams(bool is_socket_backlogged) {
  implementation_->handle_queued_datagrams(is_socket_backlogged);
}

std::optional<Event> Endpoint::poll_event() { return implementation_->poll_event(); }

ConnectionHandle Endpoint::get_queued_event_handle(std::size_t index) const {
  const core::VectorQueue<Event>& events = implementation_->get_context().application.events;
  return index < events.size() ? events[index].handle : ConnectionHandle{};
}

std::optional<Transmit> Endpoint::poll_transmit(MutableByteView buffer) {
  return implementation_->poll_transmit(buffer);
}

TimePoint Endpoint::get_input_pause_end_time() const {
  return implementation_->get_context().recorder.get_pause_end_time();
}

TimePoint Endpoint::get_next_deadline() const { return implementation_->get_next_deadline(); }

void Endpoint::set_wakeup_callback(std::function<void()> callback) {
  implementation_->get_context().wakeup_callback = std::move(callback);
}

void Endpoint::set_commit_callback(std::function<void()> callback) {
  if (DeliveryStore* store = implementation_->get_context().config.delivery_store)
    store->set_commit_callback(std::move(callback));
}

ConnectionHandle Endpoint::connect(const SocketAddress& address, const std::string& server_name,
                                   const ConnectOptions& options) {
  if (options.failover_timeout) core::require_timeout("failover_timeout", *options.failover_timeout);
  return implementation_->get_table().add_client(implementation_->get_context().application, address,
                                                 server_name, options);
}

ConnectionHandle Endpoint::resume(const ResumeState& state) {
  return implementation_->get_table().add_resumed_client(state);
}

ConnectionHandle Endpoint::take_over(const TakeoverOptions& options) {
  core::require_timeout("failover_timeout", options.failover_timeout);
  if (options.lookup_addresses.empty())
    throw Error(ErrorKind::kInvalidArgument, "lookup_addresses must not be empty");
  return implementation_->get_table().add_client(implementation_->get_context().application,
                                                 core::decode_takeover_ticket(options.ticket), options);
}

std::optional<TakeoverTicket> Endpoint::make_takeover_ticket(ConnectionHandle handle) const {
  const auto* client = as_client(implementation_->find_connection(handle));
  return client == nullptr ? std::nullopt : client->make_takeover_ticket();
}

Status Endpoint::detach(ConnectionHandle handle) {
  return implementation_->call(handle, [](Connection& connection) {
    core::ClientConnection* client = as_client(&connection);
    return client == nullptr ? Status::kInvalidState : client->detach();
  });
}

WriteResult Endpoint::write(ConnectionHandle handle, ByteView data) {
  Connection* connection = implementation_->schedule_connection(handle);
  return connection == nullptr ? WriteResult{Status::kClosed} : connection->write(data);
}

WriteResult Endpoint::write_background(ConnectionHandle handle, ByteView data) {
  Connection* connection = implementation_->schedule_connection(handle);
  if (connection == nullptr) return {Status::kClosed};
  return connection->write(
      data.first(implementation_->get_background_pacer().acquire_bytes(*connection, data.size())));
}

std::size_t Endpoint::get_send_capacity(ConnectionHandle handle) const {
  const Connection* connection = implementation_->find_connection(handle);
  return connection == nullptr ? 0 : connection->get_send_capacity();
}

Status Endpoint::request_writable(ConnectionHandle handle) {
  return implementation_->call(handle, &Connection::request_writable);
}

ByteView Endpoint::peek(ConnectionHandle handle) const {
  const Connection* connection = implementation_->find_connection(handle);
  return connection == nullptr ? ByteView{} : connection->peek();
}

Status Endpoint::consume(ConnectionHandle handle, std::size_t size, ByteView record_payload) {
  return implementation_->call(handle, &Connection::consume, size, record_payload);
}

Status Endpoint::acknowledge(ConnectionHandle handle, StreamOffset offset) {
  return implementation_->call(handle, &Connection::acknowledge, offset);
}

bool Endpoint::is_peer_finished(ConnectionHandle handle) const {
  const Connection* connection = implementation_->find_connection(handle);
  return connection != nullptr && connection->is_peer_finished();
}

Status Endpoint::finish(ConnectionHandle handle) {
  return implementation_->call(handle, &Connection::request_end,
                               core::EndRequestMessage{core::EndKind::kFinish});
}

Status Endpoint::close(ConnectionHandle handle, const Reason& reason) {
  return implementation_->call(handle, &Connection::request_end,
                               core::EndRequestMessage{core::EndKind::kClose, reason});
}

Status Endpoint::abort(ConnectionHandle handle, const Reason& reason) {
  return implementation_->call(handle, &Connection::abort, reason);
}

std::optional<ConnectionInfo> Endpoint::get_info(ConnectionHandle handle) const {
  Connection* connection = implementation_->find_connection(handle);
  if (connection == nullptr) return std::nullopt;
  ConnectionInfo info = connection->get_info();
  if (const ServerConnection* server = as_server(connection)) {
    info.is_resumable = server->is_resumable();
    info.is_arrival_unsettled = server->is_arrival_unsettled();
  }
  info.allows_takeover = connection->get_peer_capabilities().contains(core::Capability::kTakeover);
  info.request_age = connection->get_request_age();
  if (const auto* client = as_client(connection))
    info.is_handshake_deferred = client->is_handshake_deferred();
  return info;
}

Status Endpoint::set_buffer_quota(ConnectionHandle handle, std::size_t size, ConnectionHandle partner) {
  return implementation_->call(handle, &Connection::set_buffer_quota, size,
                               implementation_->find_connection(partner));
}

void Endpoint::set_input_delay(ConnectionHandle handle, Duration delay) {
  if (Connection* connection = implementation_->find_connection(handle))
    connection->set_input_delay(delay < core::DelaySignal::kMinDelay ? Duration{} : delay);
}

ReceiveBudgetState Endpoint::get_receive_budget_state(ConnectionHandle handle) const {
  Connection* connection = implementation_->find_connection(handle);
  if (connection == nullptr) return ReceiveBudgetState::kUnaffected;
  const core::ReceiveBuffer& buffer = connection->get_stream().get_receive_buffer();
  if (buffer.is_exempt()) return ReceiveBudgetState::kExempt;
  return buffer.is_blocked() ? ReceiveBudgetState::kBlocked : ReceiveBudgetState::kUnaffected;
}

ReceiveBudgetState Endpoint::get_receive_quota_state(ConnectionHandle handle) const {
  Connection* connection = implementation_->find_connection(handle);
  if (connection == nullptr) return ReceiveBudgetState::kUnaffected;
  const core::ReceiveBuffer& buffer = connection->get_stream().get_receive_buffer();
  if (buffer.is_exempt_from_added_quota()) return ReceiveBudgetState::kExempt;
  return buffer.is_blocked_by_added_quota() ? ReceiveBudgetState::kBlocked : ReceiveBudgetState::kUnaffected;
}

Status Endpoint::start_session(ConnectionHandle handle, std::string_view account) {
  return implementation_->call_server(handle, &ServerConnection::start_session, account);
}

Status Endpoint::record_session_end(ConnectionHandle handle, CloseCause cause, ReasonCode reason_code) {
  return implementation_->call_server(handle, &ServerConnection::record_session_end, cause, reason_code);
}

Status Endpoint::end_session(ConnectionHandle handle) {
  return implementation_->call_server(handle, &ServerConnection::end_session);
}

Status Endpoint::record_checkpoint(ConnectionHandle handle, ByteView application_state) {
  return implementation_->call_server(handle, &ServerConnection::record_checkpoint, application_state);
}

Status Endpoint::record_change(ConnectionHandle handle, ByteView change) {
  return implementation_->call_server(handle, &ServerConnection::record_change, change);
}

Status Endpoint::record_frozen_change(ConnectionHandle handle, ByteView change) {
  return implementation_->call_server(handle, &ServerConnection::record_frozen_change, change);
}

bool Endpoint::is_checkpoint_due(ConnectionHandle handle) const {
  const ServerConnection* server = as_server(implementation_->find_connection(handle));
  return server != nullptr && server->is_checkpoint_due();
}

Status Endpoint::start_handoff(ConnectionHandle handle, const HandoffTarget& target) {
  core::prefetch_connection(implementation_->get_table().find(get_index(handle)));
  return implementation_->call_server(handle, [&](ServerConnection& source) {
    if (const Status status = source.check_handoff_start(); status != Status::kOk) return status;
    source.start_handoff(
        implementation_->get_peer_router().open_sender(target, source.get_next_attempt(), handle), target);
    return Status::kOk;
  });
}

Status Endpoint::freeze(ConnectionHandle handle, Epoch epoch, ByteView application_state) {
  return implementation_->call_server(handle, &ServerConnection::freeze, epoch, application_state);
}

Status Endpoint::cancel_handoff(ConnectionHandle handle) {
  return implementation_->call_server(handle, &ServerConnection::cancel_handoff);
}

Status Endpoint::waive_client_confirmation(ConnectionHandle handle) {
  return implementation_->call_server(handle, &ServerConnection::waive_client_confirmation);
}

Status Endpoint::accept_handoff(ConnectionHandle handle) {
  return implementation_->call_server(handle, &ServerConnection::accept_handoff);
}

Status Endpoint::refuse_handoff(ConnectionHandle handle, const Reason& reason) {
  return implementation_->call_server(handle, &ServerConnection::refuse_handoff, reason);
}

void Endpoint::open_peer_link(const HandoffTarget& target, bool sends_keepalives) {
  implementation_->get_peer_router().open_target_link(target, sends_keepalives);
}

void Endpoint::probe_peer_link(const HandoffTarget& target) {
  implementation_->get_peer_router().probe_target_link(target);
}

PeerLinkState Endpoint::get_peer_link_state(const HandoffTarget& target) const {
  return implementation_->get_peer_router().get_link_state(target);
}

Duration Endpoint::get_peer_silence(const HandoffTarget& target) const {
  return implementation_->get_peer_silence(target);
}

void Endpoint::set_credentials(std::shared_ptr<const Credentials> credentials) {
  if (!credentials) throw Error(ErrorKind::kInvalidArgument, "credentials must be set");
  implementation_->get_context().config.credentials = std::move(credentials);
  implementation_->get_context().key_ring.remove_link_keys();
}

IssuerSecret Endpoint::set_link_key_issuer(const PeerIdentity& issuer) {
  return implementation_->get_context().key_ring.set_link_key_issuer(issuer);
}

Status Endpoint::add_link_keys(ByteView subject, std::span<const Bytes> keys) {
  return implementation_->get_context().key_ring.add_link_keys(subject, keys) ? Status::kOk
                                                                              : Status::kInvalidArgument;
}

void Endpoint::apply_peer_filter() { implementation_->get_peer_router().apply_peer_filter(); }

void Endpoint::close_expired_links(std::chrono::sys_seconds wall_time) {
  implementation_->get_context().key_ring.set_wall_time(wall_time);
  implementation_->get_peer_router().close_expired_links(wall_time);
}

bool Endpoint::is_delivery_stalled() const { return implementation_->get_context().recorder.is_stalled(); }

Duration Endpoint::get_queue_delay() const { return implementation_->get_context().queue_delay; }

TimePoint Endpoint::get_peer_overload_time() const {
  return implementation_->get_context().peer_overload_time;
}

void Endpoint::report_socket_overflow() { implementation_->report_socket_overflow(); }

void Endpoint::set_busy(bool is_busy) { implementation_->set_busy(is_busy); }

Status Endpoint::request_failover(ConnectionHandle handle, Duration stall_duration) {
  return implementation_->call_server(handle, &ServerConnection::request_failover, stall_duration);
}

bool Endpoint::is_quiescent(std::size_t ignored_handle_count) const {
  const core::EndpointContext& context = implementation_->get_context();
  return context.statistics.connection_count <= ignored_handle_count && context.closing_count == 0 &&
         !context.recorder.has_open_batch();
}

const EndpointStatistics& Endpoint::get_statistics() const {
  core::EndpointContext& context = implementation_->get_context();
  context.statistics.buffered_bytes = context.application.budget.quota.used;
  context.statistics.replicated_output_bytes = context.application.budget.quota.reserved;
  return context.statistics;
}

}  // namespace hst
