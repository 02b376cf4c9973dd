// The names of the public enumerations.
#include "hst/endpoint_statistics.h"
#include "hst/error.h"
#include "hst/events.h"

namespace hst {

std::string_view to_string(Status status) {
  constexpr std::array kNames{
      "ok", "closed", "frozen", "invalid_state", "invalid_argument", "limit_exceeded"};
  return kNames.at(static_cast<std::size_t>(status));
}

std::string_view to_string(HandoffOutcome outcome) {
  constexpr std::array kNames{"committed", "aborted", "refused", "unknown"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

std::string_view to_string(CloseCause cause) {
  constexpr std::array kNames{"completed",       "closed_locally",   "closed_by_peer",
                              "timed_out",       "handshake_failed", "owner_lost",
                              "fenced",          "handed_off",       "handed_off_unconfirmed",
                              "outcome_unknown", "never_activated"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view to_string(ReasonCode code) {
  constexpr std::array kNames{"unspecified",
                              "draining",
                              "shutting_down",
                              "connection_limit",
                              "buffer_limit",
                              "overloaded",
                              "storage_unavailable",
                              "wrong_role",
                              "unauthorized",
                              "protocol_violation",
                              "incompatible_application",
                              "invalid_state",
                              "timeout",
                              "no_target",
                              "not_resumable",
                              "connection_ended",
                              "superseded"};
  if (const auto index = static_cast<std::size_t>(code); index < kNames.size()) return kNames[index];
  return code >= ReasonCode::kFirstApplicationCode ? "application" : "unknown";
}

std::string_view to_string(DropReason reason) {
  constexpr std::array kNames{
      "malformed",   "unsupported_version", "unknown_route",   "authentication_failed", "duplicate",
      "stale_epoch", "buffer_limit",        "handshake_limit", "connection_limit",      "overload"};
  static_assert(kNames.size() == kDropReasonCount);
  return kNames.at(static_cast<std::size_t>(reason));
}

}  // namespace hst
