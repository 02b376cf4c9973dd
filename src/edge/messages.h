// The messages between a terminal and an edge (docs/reference/edge-protocol.md).
#pragma once

#include <variant>

#include "hst/logon.h"
#include "hst/reason.h"

namespace hst::edge {

inline constexpr std::size_t kHeaderSize = 4;
inline constexpr std::size_t kMaxBodySize = 16384;
inline constexpr std::size_t kMaxLogonTokenSize = 4000;
inline constexpr std::size_t kMaxResumeTokenSize = 2048;
inline constexpr std::size_t kMaxTextSize = 256;
inline constexpr std::uint32_t kMinReceiveWindow = 16384;

struct LogonMessage {
  std::uint32_t receive_window = kMinReceiveWindow;
  std::chrono::milliseconds max_resume_age{};
  StreamOffset saved_offset;
  StreamOffset received_offset;
  LogonParameters parameters = kDefaultLogonParameters;
  std::string_view logon_token;
  ByteView resume_token;
};
struct AcceptMessage {
  StreamOffset saved_offset;
  std::uint32_t send_window = 0;
  ByteView resume_token;
};
struct ContinueMessage {};
struct DataMessage {
  ByteView data;
};
struct AckMessage {
  StreamOffset offset;
};
struct PingMessage {};
struct FinishMessage {};
struct TokenMessage {
  ByteView resume_token;
};
struct GoAwayMessage {
  Reason reason;
};
struct CloseMessage {
  Reason reason;
  bool is_final = false;
  bool is_completed = false;
  StreamOffset saved_offset;
  StreamOffset received_offset;
};

// A message's type is its index plus 1.
using Message = std::variant<LogonMessage, AcceptMessage, ContinueMessage, DataMessage, AckMessage,
                             PingMessage, FinishMessage, TokenMessage, GoAwayMessage, CloseMessage>;

// Truncates a reason's text. Requires that the other fields are within their limits.
void append_message(Bytes& output, const Message& message);
// As many DATA messages as `data` needs.
void append_data(Bytes& output, ByteView data);

// Splits a byte stream into messages. It keeps only an incomplete one.
class MessageReader {
 public:
  // Returns whether to read on. The views of its argument are valid during the call.
  using Handler = std::function<bool(const Message&)>;

  // Returns the problem of the first malformed message. The header alone reveals a wrong type or size.
  std::optional<MalformedMessage> read_messages(ByteView input, const Handler& handler);

 private:
  Bytes partial_message_;
};

}  // namespace hst::edge
