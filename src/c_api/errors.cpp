#include "c_api/errors.h"

namespace hst::c_api {
namespace {

// An array, so that reporting a failed allocation needs none.
thread_local char error_message[1024];

hst_status to_c_status(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::kInvalidArgument:
      return HST_ERROR_INVALID_ARGUMENT;
    case ErrorKind::kCredentials:
      return HST_ERROR_CREDENTIALS;
    case ErrorKind::kStorage:
      return HST_ERROR_STORAGE;
    case ErrorKind::kSystem:
      break;
  }
  return HST_ERROR_SYSTEM;
}

}  // namespace

hst_status report_error(hst_status status, std::string_view message) noexcept {
  error_message[message.copy(error_message, sizeof error_message - 1)] = '\0';
  return status;
}

hst_status report_status(Status status) noexcept {
  switch (status) {
    case Status::kClosed:
      return report_error(HST_ERROR_CLOSED, "the connection is closed, or its outgoing direction has ended");
    case Status::kFrozen:
      return report_error(HST_ERROR_FROZEN, "the connection is frozen for a handoff, or has been handed off");
    case Status::kInvalidState:
      return report_error(HST_ERROR_INVALID_STATE,
                          "the call does not apply to this side of the connection or to its handoff phase");
    case Status::kInvalidArgument:
    case Status::kLimitExceeded:
      return report_error(HST_ERROR_INVALID_ARGUMENT, "the size or offset is out of range");
    case Status::kOk:
      break;
  }
  return HST_OK;
}

hst_status report_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    return report_error(to_c_status(error.get_kind()), error.what());
  } catch (const std::exception& exception) {
    return report_error(HST_ERROR_SYSTEM, exception.what());
  } catch (...) {
    return report_error(HST_ERROR_SYSTEM, "a callback threw an exception");
  }
}

}  // namespace hst::c_api

const char* hst_get_error_message() { return hst::c_api::error_message; }
