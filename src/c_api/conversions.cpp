#include "c_api/conversions.h"

#include <algorithm>

#include "c_api/errors.h"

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
  EndpointConfig result{.defer_acknowledgement = config.defer_acknowledgement};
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
  return result;
}

HandoffTarget to_handoff_target(const hst_handoff_target* target) {
  require_pointer(target, "target");
  const SocketAddress peer_address = parse_address(require_pointer(target->peer_address, "peer_address"));
  return {to_string_or_empty(target->name), peer_address,
          target->public_address == nullptr ? peer_address : parse_address(target->public_address)};
}

hst_event to_c_event(const Event& event, std::string& text_storage) {
  const Overloaded convert_details{
      [](const Readable&) { return hst_event{.type = HST_EVENT_READABLE}; },
      [](const Writable&) { return hst_event{.type = HST_EVENT_WRITABLE}; },
      [](const Connected&) { return hst_event{.type = HST_EVENT_CONNECTED}; },
      [](const Accepted& accepted) {
        return hst_event{.type = HST_EVENT_ACCEPTED,
                         .peer_role = static_cast<hst_peer_role>(accepted.peer.role),
                         .text = accepted.peer.name.c_str()};
      },
      [](const HandoffOffered& offered) {
        return hst_event{.type = HST_EVENT_HANDOFF_OFFERED, .text = offered.source_name.c_str()};
      },
      [](const FreezeRequested& request) {
        return hst_event{.type = HST_EVENT_FREEZE_REQUESTED, .epoch = request.epoch.get_value()};
      },
      [](const HandoffActivated& activated) {
        return hst_event{.type = HST_EVENT_HANDOFF_ACTIVATED,
                         .application_state = activated.application_state.data(),
                         .application_state_size = activated.application_state.size()};
      },
      [&](const HandoffPreparing& preparing) {
        text_storage = to_string(preparing.target_address);
        return hst_event{.type = HST_EVENT_HANDOFF_PREPARING,
                         .text = text_storage.c_str(),
                         .epoch = preparing.epoch.get_value()};
      },
      [](const HandoffFinished& finished) {
        return hst_event{.type = HST_EVENT_HANDOFF_FINISHED,
                         .outcome = static_cast<hst_handoff_outcome>(finished.outcome),
                         .text = finished.reason.c_str(),
                         .epoch = finished.epoch.get_value()};
      },
      [](const Closed& closed) {
        return hst_event{.type = HST_EVENT_CLOSED,
                         .cause = static_cast<hst_close_cause>(closed.cause),
                         .text = closed.reason.c_str(),
                         .saved_offset = closed.saved_offset.get_value(),
                         .sent_offset = closed.sent_offset.get_value()};
      },
      [](const FinalOffsetResolved& resolved) {
        return hst_event{
            .type = HST_EVENT_FINAL_OFFSET_RESOLVED,
            .final_offset = resolved.final_offset ? resolved.final_offset->get_value() : HST_UNKNOWN_OFFSET};
      }};
  hst_event result = std::visit(convert_details, event.details);
  result.connection = event.handle.get_value();
  result.text = to_string_or_empty(result.text);
  return result;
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
