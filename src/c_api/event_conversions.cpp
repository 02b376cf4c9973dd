#include "c_api/event_conversions.h"

#include <algorithm>

namespace hst::c_api {
namespace {

std::uint32_t to_milliseconds(Duration delay) {
  return static_cast<std::uint32_t>(
      std::min<std::int64_t>(std::chrono::ceil<std::chrono::milliseconds>(delay).count(), UINT32_MAX));
}

struct EventConverter {
  hst_event operator()(const Readable&) const { return {.type = HST_EVENT_READABLE}; }
  hst_event operator()(const Writable&) const { return {.type = HST_EVENT_WRITABLE}; }
  hst_event operator()(const LogonSent&) const { return {.type = HST_EVENT_WRITABLE}; }
  hst_event operator()(const Connected&) const { return {.type = HST_EVENT_CONNECTED}; }
  hst_event operator()(const LogonRejected& rejected) const {
    return {.type = HST_EVENT_LOGON_REJECTED, .text = rejected.reason.c_str()};
  }
  hst_event operator()(const Accepted& accepted) const {
    return {.type = HST_EVENT_ACCEPTED,
            .peer_role = static_cast<hst_peer_role>(accepted.peer.role),
            .text = accepted.peer.name.c_str()};
  }
  hst_event operator()(const HandoffOffered& offered) const {
    return {.type = HST_EVENT_HANDOFF_OFFERED,
            .text = offered.source_name.c_str(),
            .state_version = offered.state_version};
  }
  hst_event operator()(const FreezeRequested& request) const {
    return {.type = HST_EVENT_FREEZE_REQUESTED, .epoch = request.epoch.get_value()};
  }
  hst_event operator()(const HandoffActivated& activated) const {
    return to_c_event(ConnectionHandle{}, activated);
  }
  hst_event operator()(const HandoffPreparing& preparing) const {
    text_storage = to_string(preparing.target_address);
    return {.type = HST_EVENT_HANDOFF_PREPARING,
            .text = text_storage.c_str(),
            .epoch = preparing.epoch.get_value()};
  }
  hst_event operator()(const HandoffFinished& finished) const {
    return {.type = HST_EVENT_HANDOFF_FINISHED,
            .outcome = static_cast<hst_handoff_outcome>(finished.outcome),
            .text = finished.reason.c_str(),
            .epoch = finished.epoch.get_value(),
            .reason_code = static_cast<hst_reason_code>(finished.reason_code),
            .retry_delay_ms = to_milliseconds(finished.retry_delay)};
  }
  hst_event operator()(const Closed& closed) const {
    return {.type = HST_EVENT_CLOSED,
            .cause = static_cast<hst_close_cause>(closed.cause),
            .text = closed.reason.c_str(),
            .saved_offset = closed.saved_offset.get_value(),
            .sent_offset = closed.sent_offset.get_value(),
            .reason_code = static_cast<hst_reason_code>(closed.reason_code),
            .retry_delay_ms = to_milliseconds(closed.retry_delay)};
  }
  hst_event operator()(const FinalOffsetResolved& resolved) const {
    return {.type = HST_EVENT_FINAL_OFFSET_RESOLVED,
            .final_offset = resolved.final_offset ? resolved.final_offset->get_value() : HST_UNKNOWN_OFFSET};
  }
  hst_event operator()(const Resumed& resumed) const {
    return {.type = HST_EVENT_RESUMED, .final_offset = resumed.final_offset.get_value()};
  }

  std::string& text_storage;
};

hst_event convert_event(ConnectionHandle handle, const auto& details, std::string& text_storage) {
  hst_event result = std::visit(EventConverter{text_storage}, details);
  result.connection = handle.get_value();
  if (result.text == nullptr) result.text = "";
  return result;
}

}  // namespace

hst_event to_c_event(const Event& event, std::string& text_storage) {
  return convert_event(event.handle, event.details, text_storage);
}

hst_event to_c_event(const Connector& connector, const ConnectorEvent& event, std::string& text_storage) {
  hst_event result = convert_event(connector.get_id(), event, text_storage);
  result.can_resume = result.type == HST_EVENT_FINAL_OFFSET_RESOLVED && connector.can_resume();
  return result;
}

hst_event to_c_event(ConnectionHandle handle, const HandoffActivated& activated) {
  return {.connection = handle.get_value(),
          .type = HST_EVENT_HANDOFF_ACTIVATED,
          .text = "",
          .application_state = activated.application_state.data(),
          .application_state_size = activated.application_state.size(),
          .state_version = activated.state_version};
}

}  // namespace hst::c_api
