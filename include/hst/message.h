// Messages between accounts. See docs/guides/messages.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace hst {

inline constexpr std::size_t kMaxAccountMessageSize = std::size_t{64} << 10;
// Of the messages from one account to one receiver that the receiver has not confirmed. Each counts
// kAccountMessageOverhead in addition to its size.
inline constexpr std::size_t kMaxOutboxSize = std::size_t{1} << 20;
inline constexpr std::size_t kAccountMessageOverhead = 32;

// Why a message was returned to its sender. It has had no effect on the receiver.
enum class ReturnReason : std::uint8_t {
  kUnknownReceiver = 1,  // No account had that name after the message was sent.
  kHandlerFailed,        // Account::handle_message() threw an exception, or is not overridden.
  kSuspended,            // See Account::is_suspended().
};

constexpr std::string_view to_string(ReturnReason reason) {
  if (reason == ReturnReason::kUnknownReceiver) return "unknown_receiver";
  return reason == ReturnReason::kHandlerFailed ? "handler_failed" : "suspended";
}

// Describes a message that an account has handled.
struct MessageHeader {
  std::string_view sender;  // For a returned message, the receiver to which it was sent.
  // Counts from 1 for each sender and receiver. A returned message uses up a number in each direction. Zero
  // for kUnknownReceiver.
  std::uint64_t sequence_number = 0;
  std::optional<ReturnReason> return_reason;  // Set if Account::handle_returned_message() has handled it.

  bool operator==(const MessageHeader&) const = default;
};

}  // namespace hst
