#include "c_api/conversions.h"

#include <algorithm>

#include "c_api/errors.h"
#include "c_api/event_conversions.h"

namespace hst::c_api {
namespace {

using std::chrono::milliseconds;

// Whether `enumerators` are 0 to `last` in order, so that a cast converts them to the C enumeration.
template <typename... Enumerators>
constexpr bool is_sequence(int last, Enumerators... enumerators) {
  int index = 0;
  return ((static_cast<int>(enumerators) == index++) && ...) && index == last + 1;
}
static_assert(is_sequence(HST_PEER_SERVER, PeerRole::kAnonymous, PeerRole::kClient, PeerRole::kServer));
static_assert(is_sequence(HST_HANDOFF_UNKNOWN, HandoffOutcome::kCommitted, HandoffOutcome::kAborted,
                          HandoffOutcome::kRefused, HandoffOutcome::kUnknown));
static_assert(is_sequence(HST_CLOSE_NEVER_ACTIVATED, CloseCause::kCompleted, CloseCause::kClosedLocally,
                          CloseCause::kClosedByPeer, CloseCause::kTimedOut, CloseCause::kHandshakeFailed,
                          CloseCause::kOwnerLost, CloseCause::kFenced, CloseCause::kHandedOff,
                          CloseCause::kHandedOffUnconfirmed, CloseCause::kOutcomeUnknown,
                          CloseCause::kNeverActivated));
static_assert(is_sequence(HST_REASON_SUPERSEDED, ReasonCode::kUnspecified, ReasonCode::kDraining,
                          ReasonCode::kShuttingDown, ReasonCode::kConnectionLimit, ReasonCode::kBufferLimit,
                          ReasonCode::kOverloaded, ReasonCode::kStorageUnavailable, ReasonCode::kWrongRole,
                          ReasonCode::kUnauthorized, ReasonCode::kProtocolViolation,
                          ReasonCode::kIncompatibleApplication, ReasonCode::kInvalidState,
                          ReasonCode::kTimeout, ReasonCode::kNoTarget, ReasonCode::kNotResumable,
                          ReasonCode::kConnectionEnded, ReasonCode::kSuperseded));
static_assert(ReasonCode{HST_REASON_FIRST_APPLICATION_CODE} == ReasonCode::kFirstApplicationCode);
static_assert(HST_LOGON_PARAMETERS_SIZE == sizeof(LogonParameters));

template <typename Setting, typename Value>
void set_unless_zero(Setting& setting, Value value) {
  if (value != Value{}) setting = value;
}

}  // namespace

ByteView to_byte_view(const void* data, std::size_t size, const char* parameter) {
  if (size == 0) return {};
  return {static_cast<const std::uint8_t*>(require_pointer(data, parameter)), size};
}

CredentialFiles to_credential_files(const hst_config& config) {
  return {require_pointer(config.authority_file, "authority_file"),
          to_string_or_empty(config.certificate_file), to_string_or_empty(config.private_key_file)};
}

DeliveryLogConfig to_log_config(const hst_config& config) {
  // A longer duration would overflow when it is added to a time in nanoseconds.
  constexpr std::uint64_t kMaxRetentionMs = milliseconds{std::chrono::years{100}}.count();
  DeliveryLogConfig result;
  set_unless_zero(result.retention_size, config.log_retention_size);
  set_unless_zero(result.retention_age, milliseconds(std::min(config.log_retention_ms, kMaxRetentionMs)));
  return result;
}

EndpointConfig to_endpoint_config(const hst_config& config) {
  EndpointConfig result{.defer_acknowledgement = config.defer_acknowledgement,
                        .application_protocol = to_string_or_empty(config.application_protocol),
                        .state_version = config.state_version};
  if (config.status_secret != nullptr)
    std::copy_n(config.status_secret, sizeof(Secret), result.status_secret.emplace().begin());
  set_unless_zero(result.liveness_timeout, milliseconds{config.liveness_timeout_ms});
  set_unless_zero(result.prepare_timeout, milliseconds{config.prepare_timeout_ms});
  set_unless_zero(result.freeze_timeout, milliseconds{config.freeze_timeout_ms});
  set_unless_zero(result.vote_timeout, milliseconds{config.vote_timeout_ms});
  set_unless_zero(result.final_offset_timeout, milliseconds{config.final_offset_timeout_ms});
  set_unless_zero(result.send_buffer_size, config.send_buffer_size);
  set_unless_zero(result.receive_buffer_size, config.receive_buffer_size);
  set_unless_zero(result.max_buffered_bytes, config.max_buffered_bytes);
  set_unless_zero(result.max_application_state_size, config.max_application_state_size);
  set_unless_zero(result.max_connections, config.max_connections);
  set_unless_zero(result.max_mtu, config.max_mtu);
  set_unless_zero(result.max_uncommitted_bytes, config.max_uncommitted_bytes);
  if (config.state_validator == nullptr) return result;
  result.state_validator = [validate_state = config.state_validator, context = config.context](
                               ConnectionHandle handle,
                               const HandoffActivated& state) -> std::optional<Reason> {
    const hst_event event = to_c_event(handle, state);
    hst_reason reason{.code = HST_REASON_INVALID_STATE,
                      .text = "the target cannot decode the application state"};
    if (validate_state(&event, &reason, context)) return std::nullopt;
    return to_reason(reason);
  };
  return result;
}

HandoffTarget to_handoff_target(const hst_handoff_target* target) {
  require_pointer(target, "target");
  const SocketAddress peer_address = parse_address(require_pointer(target->peer_address, "peer_address"));
  return {to_string_or_empty(target->name), peer_address,
          target->public_address == nullptr ? peer_address : parse_address(target->public_address)};
}

LogonOptions to_logon_options(const hst_logon_options* options) {
  require_pointer(options, "options");
  LogonOptions result{.token = require_pointer(options->token, "token"),
                      .initial_offset = StreamOffset{options->initial_offset}};
  for (const hst_server& server :
       std::span{require_pointer(options->servers, "servers"), options->server_count}) {
    result.servers.push_back(
        {to_string_or_empty(server.name), parse_address(require_pointer(server.address, "address"))});
  }
  if (options->is_ordered) result.first_server_index = 0;
  if (options->parameters != nullptr)
    std::copy_n(options->parameters, result.parameters.size(), result.parameters.begin());
  set_unless_zero(result.failover_timeout, milliseconds{options->failover_timeout_ms});
  return result;
}

Reason to_reason(const hst_reason& reason) {
  return {ReasonCode{reason.code}, to_string_or_empty(reason.text), milliseconds{reason.retry_delay_ms}};
}

hst_connection_info to_c_info(const ConnectionInfo& info) {
  hst_connection_info result{.id = info.id.get_value(),
                             .epoch = info.epoch.get_value(),
                             .smoothed_rtt_ns = info.smoothed_rtt.count(),
                             .saved_offset = info.saved_offset.get_value(),
                             .sent_offset = info.sent_offset.get_value(),
                             .written_offset = info.written_offset.get_value(),
                             .acknowledged_offset = info.acknowledged_offset.get_value(),
                             .consumed_offset = info.consumed_offset.get_value()};
  to_string(info.peer_address).copy(result.peer_address, sizeof result.peer_address - 1);
  return result;
}

hst_log_record to_c_record(const DeliveryRecord& record) {
  return {.connection_id = record.connection.get_value(),
          .epoch = record.epoch.get_value(),
          .begin_offset = record.begin_offset.get_value(),
          .end_offset = record.end_offset.get_value(),
          .payload = record.payload.data(),
          .payload_size = record.payload.size()};
}

}  // namespace hst::c_api
