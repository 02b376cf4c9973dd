#pragma once

#include "hst/events.h"

namespace hst::core {

// Whether another logon or resume, at another server or at a later time, can have a different result.
inline bool is_transient_failure(const Closed& closed) {
  if (closed.cause == CloseCause::kClosedLocally) return false;
  switch (closed.reason_code) {
    case ReasonCode::kUnauthorized:
    case ReasonCode::kProtocolViolation:
    case ReasonCode::kNotResumable:
    case ReasonCode::kSuperseded:
      return false;
    default:
      return closed.reason_code < ReasonCode::kFirstApplicationCode;
  }
}

}  // namespace hst::core
