// Set-up and storage failures throw Error. Calls on a connection return a Status. Invalid packets are
// counted.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace hst {

enum class ErrorKind : std::uint8_t { kInvalidArgument, kCredentials, kSystem, kStorage };

class Error : public std::runtime_error {
 public:
  Error(ErrorKind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}
  ErrorKind get_kind() const { return kind_; }

 private:
  ErrorKind kind_;
};

enum class Status : std::uint8_t {
  kOk,
  kClosed,           // The handle is no longer valid, the connection is closing, or finish() was called.
  kFrozen,           // The connection is frozen for a handoff, or has been handed off.
  kInvalidState,     // The call does not apply to this side of the connection or to its handoff phase.
  kInvalidArgument,  // A size or offset is out of range.
  kLimitExceeded,    // Account::send_message(): the message exceeds get_send_capacity().
};

std::string_view to_string(Status status);

}  // namespace hst
