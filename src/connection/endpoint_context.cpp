#include "connection/endpoint_context.h"

#include "base/timers.h"
#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxWaitingCleartextDatagrams = 4096;

constexpr ConnectionProfile kPeerLinkProfile{
    // The largest message, and the messages that are queued before it.
    .send_buffer_size = 4 * kMaxApplicationStateSize,
    .receive_buffer_size = 4 * kMaxApplicationStateSize,
    .initial_rtt = 20ms,
    .max_answered_flight_count = 24,
    .is_peer_link = true,
    .defers_acknowledgement = false,
    .repeats_keepalives_early = true,
    .resolves_final_offset = false,
    .is_traced = false,
    .is_urgent = true,
};

ConnectionProfile make_application_profile(const EndpointConfig& config) {
  return {.send_buffer_size = config.send_buffer_size,
          .receive_buffer_size = config.receive_buffer_size,
          .initial_rtt = 400ms,
          .is_peer_link = false,
          .defers_acknowledgement = config.defer_acknowledgement,
          .repeats_keepalives_early = false,
          .resolves_final_offset = true,
          .is_traced = true,
          .is_urgent = false};
}

void require_range(std::string_view name, std::size_t value, std::size_t minimum, std::size_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw Error(ErrorKind::kInvalidArgument,
              fmt::format("{}={} must be between {} and {}", name, value, minimum, maximum));
}

EndpointConfig validate_config(EndpointConfig config) {
  if (!config.credentials) throw Error(ErrorKind::kInvalidArgument, "credentials must be set");
  if (!config.random_source) throw Error(ErrorKind::kInvalidArgument, "random_source must be set");
  if (!config.cpu_clock) throw Error(ErrorKind::kInvalidArgument, "cpu_clock must be set");
  require_timeout("liveness_timeout", config.liveness_timeout);
  require_timeout("prepare_timeout", config.prepare_timeout);
  require_timeout("freeze_timeout", config.freeze_timeout);
  require_timeout("vote_timeout", config.vote_timeout);
  require_timeout("final_offset_timeout", config.final_offset_timeout);
  require_range("send_buffer_size", config.send_buffer_size, 1, kMaxBufferSize);
  require_range("receive_buffer_size", config.receive_buffer_size, 1, kMaxBufferSize);
  require_range("max_application_state_size", config.max_application_state_size, 0, kMaxApplicationStateSize);
  require_range("max_uncommitted_bytes", config.max_uncommitted_bytes, 1, kMaxBufferSize);
  if (config.commit_interval &&
      (*config.commit_interval < 0s || *config.commit_interval > EndpointConfig::kMaxCommitInterval)) {
    throw Error(ErrorKind::kInvalidArgument,
                fmt::format("commit_interval={}ns must be between 0 and {}ns",
                            config.commit_interval->count(), EndpointConfig::kMaxCommitInterval.count()));
  }
  require_range("application_protocol.size()", config.application_protocol.size(), 0, kMaxNameSize);
  require_range("max_connections", config.max_connections, 0, kRouteCount / 2);
  require_range("max_pending_handshakes", config.max_pending_handshakes, 1, kRouteCount / 16);
  require_range("max_mtu", config.max_mtu, kBaseDatagramSize, UINT16_MAX);
  return config;
}

std::optional<Secret> select_status_secret(const EndpointConfig& config) {
  if (config.credentials->get_identity().role != PeerRole::kServer) {
    if (config.delivery_store == nullptr) return std::nullopt;
    throw Error(ErrorKind::kInvalidArgument, "delivery_store requires credentials with a server certificate");
  }
  if (config.status_secret) return config.status_secret;
  if (config.delivery_store != nullptr) {
    throw Error(ErrorKind::kInvalidArgument,
                "a server with a delivery store requires status_secret: 32 secret bytes that are the same "
                "after a restart and that no other endpoint uses");
  }
  Secret secret;
  config.random_source(secret);
  return secret;
}

}  // namespace

void require_timeout(std::string_view name, Duration timeout) {
  if (timeout >= 1ms && timeout <= 24h * 365) return;
  throw Error(ErrorKind::kInvalidArgument,
              fmt::format("{}={}ns must be between 1 ms and 365 days", name, timeout.count()));
}

EndpointContext::EndpointContext(EndpointConfig endpoint_config, TimePoint start_time)
    : config(validate_config(std::move(endpoint_config))),
      now(start_time),
      unrecorded_incarnation(std::bit_cast<std::uint64_t>(generate_random<Token>())),
      status_secret(select_status_secret(config)),
      recorder(config),
      application{make_application_profile(config),
                  statistics.connection_count,
                  {.quota = {.limit = config.max_buffered_bytes}}},
      links{kPeerLinkProfile, statistics.peer_link_count} {}

OwnerTicket TicketIssuer::make_ticket(const ConnectionEpoch& ownership) const {
  return {incarnation, derive_status_key(secret, {ownership.connection, ownership.epoch, incarnation}),
          store_position};
}

TicketIssuer EndpointContext::get_ticket_issuer(bool is_recorded) const {
  const Incarnation incarnation = get_incarnation(is_recorded);
  const Secret secret = is_recorded && recorder.get_replicated_store() != nullptr
                            ? derive_log_secret(*status_secret, incarnation)
                            : *status_secret;
  return {incarnation, secret, recorder.get_committed_position()};
}

const LogGroup* EndpointContext::find_local_group() const {
  const ReplicatedStore* store = recorder.get_replicated_store();
  return store == nullptr ? nullptr : store->find_group(store->get_incarnation());
}

void EndpointContext::send_cleartext(const SocketAddress& destination, Bytes datagram) {
  if (cleartext_datagrams.size() >= kMaxWaitingCleartextDatagrams)
    return count_drop(DropReason::kBufferLimit);
  cleartext_datagrams.push_back({destination, std::move(datagram)});
  if (wakeup_callback) wakeup_callback();
}

}  // namespace hst::core
