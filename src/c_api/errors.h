// Turns a Status or an exception into an hst_status and the thread's error message.
#pragma once

#include "hst/error.h"
#include "hst/hst.h"

namespace hst::c_api {

// Stores `message` for hst_get_error_message() and returns `status`.
hst_status report_error(hst_status status, std::string_view message) noexcept;
hst_status report_status(Status status) noexcept;
// Requires an exception that is being handled.
hst_status report_exception() noexcept;

// `function` returns Status or nothing.
template <typename Function>
hst_status translate_errors(const Function& function) noexcept {
  try {
    if constexpr (std::is_void_v<decltype(function())>) {
      function();
      return HST_OK;
    } else {
      return report_status(function());
    }
  } catch (...) {
    return report_exception();
  }
}

template <typename Pointer>
Pointer require_pointer(Pointer pointer, const char* parameter) {
  if (pointer == nullptr)
    throw Error(ErrorKind::kInvalidArgument, std::string(parameter) + " must not be NULL");
  return pointer;
}

}  // namespace hst::c_api
