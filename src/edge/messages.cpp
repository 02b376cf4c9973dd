#include "edge/messages.h"

#include <algorithm>

#include "hst/events.h"
#include "wire/codec.h"

namespace hst::edge {
namespace {

constexpr std::uint16_t kProtocolVersion = 1;
constexpr std::uint16_t kFinalFlag = 1;
constexpr std::uint16_t kCompletedFlag = 2;

struct BodySizeRange {
  std::size_t min = 0;
  std::size_t max = 0;
};

// In the order of Message.
constexpr std::array<BodySizeRange, std::variant_size_v<Message>> kBodySizes{
    {{44, 44 + kMaxLogonTokenSize + kMaxResumeTokenSize},
     {12, 12 + kMaxResumeTokenSize},
     {},
     {1, kMaxBodySize},
     {8, 8},
     {},
     {},
     {0, kMaxResumeTokenSize},
     {6, 6 + kMaxTextSize},
     {20, 20 + kMaxTextSize}}};

template <std::size_t Size>
void append_fixed(Bytes& output, std::uint64_t value) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof value>>(value);
  output.insert(output.end(), bytes.begin(), bytes.begin() + Size);
}

void append_raw(Bytes& output, ByteView bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

void append_text(Bytes& output, std::string_view text) {
  std::size_t size = std::min(text.size(), kMaxTextSize);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;  // Inside a UTF-8 sequence.
  append_raw(output, to_bytes(text.substr(0, size)));
}

std::uint32_t to_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(duration).count(), 0, UINT32_MAX));
}

void append_body(Bytes& output, const Message& message) {
  std::visit(Overloaded{[&](const LogonMessage& logon) {
                          append_fixed<2>(output, kProtocolVersion);
                          append_fixed<2>(output, logon.logon_token.size());
                          append_fixed<4>(output, logon.receive_window);
                          append_fixed<4>(output, to_milliseconds(logon.max_resume_age));
                          append_fixed<8>(output, logon.saved_offset.get_value());
                          append_fixed<8>(output, logon.received_offset.get_value());
                          append_raw(output, logon.parameters);
                          append_raw(output, to_bytes(logon.logon_token));
                          append_raw(output, logon.resume_token);
                        },
                        [&](const AcceptMessage& accept) {
                          append_fixed<8>(output, accept.saved_offset.get_value());
                          append_fixed<4>(output, accept.send_window);
                          append_raw(output, accept.resume_token);
                        },
                        [&](const DataMessage& data) { append_raw(output, data.data); },
                        [&](const AckMessage& ack) { append_fixed<8>(output, ack.offset.get_value()); },
                        [&](const TokenMessage& token) { append_raw(output, token.resume_token); },
                        [&](const GoAwayMessage& go_away) {
                          append_fixed<2>(output, static_cast<std::uint16_t>(go_away.reason.code));
                          append_fixed<4>(output, to_milliseconds(go_away.reason.retry_delay));
                          append_text(output, go_away.reason.text);
                        },
                        [&](const CloseMessage& close) {
                          append_fixed<2>(output, static_cast<std::uint16_t>(close.reason.code));
                          append_fixed<2>(output, (close.is_final ? kFinalFlag : 0) |
                                                      (close.is_completed ? kCompletedFlag : 0));
                          append_fixed<8>(output, close.saved_offset.get_value());
                          append_fixed<8>(output, close.received_offset.get_value());
                          append_text(output, close.reason.text);
                        },
                        [](const auto&) {}},
             message);
}

using ParseResult = std::variant<IncompleteMessage, MalformedMessage, Message>;

ParseResult parse_logon_body(core::Reader& reader) {
  if (reader.read_fixed<2>() != kProtocolVersion) return MalformedMessage{"the version of LOGON is not 1"};
  const std::size_t token_size = reader.read_fixed<2>();
  LogonMessage logon{static_cast<std::uint32_t>(reader.read_fixed<4>()),
                     std::chrono::milliseconds{reader.read_fixed<4>()}, StreamOffset{reader.read_fixed<8>()},
                     StreamOffset{reader.read_fixed<8>()}};
  reader.read(logon.parameters);
  logon.logon_token = to_text(reader.read_raw(token_size));
  logon.resume_token = reader.get_remainder();
  if (!reader.is_valid() || token_size > kMaxLogonTokenSize ||
      logon.resume_token.size() > kMaxResumeTokenSize)
    return MalformedMessage{"a token of LOGON exceeds its limit or the message"};
  if (logon.receive_window < kMinReceiveWindow) return MalformedMessage{"receive_window is below 16384"};
  const std::uint64_t max_offset = logon.resume_token.empty() ? 0 : core::kMaxStreamOffset / 2;
  if (std::max(logon.saved_offset, logon.received_offset).get_value() > max_offset)
    return MalformedMessage{"an offset of LOGON is out of range; both are 0 for a new session"};
  return logon;
}

CloseMessage parse_close_body(core::Reader& reader) {
  const auto code = static_cast<ReasonCode>(reader.read_fixed<2>());
  const std::uint64_t flags = reader.read_fixed<2>();
  CloseMessage close{{},
                     (flags & kFinalFlag) != 0,
                     (flags & kCompletedFlag) != 0,
                     StreamOffset{reader.read_fixed<8>()},
                     StreamOffset{reader.read_fixed<8>()}};
  close.reason = {code, to_text(reader.get_remainder())};
  return close;
}

// Removes a complete message from `input`.
ParseResult parse_message(ByteView& input) {
  if (input.size() < kHeaderSize) return IncompleteMessage{};
  core::Reader header(input);
  const std::uint64_t type = header.read_fixed<2>();
  const std::size_t size = header.read_fixed<2>();
  if (type == 0 || type > kBodySizes.size()) return MalformedMessage{"the message type is unknown"};
  if (size < kBodySizes[type - 1].min || size > kBodySizes[type - 1].max)
    return MalformedMessage{"body_size is invalid for the message type"};
  if (input.size() < kHeaderSize + size) return IncompleteMessage{};
  core::Reader reader(input.subspan(kHeaderSize, size));
  input = input.subspan(kHeaderSize + size);
  switch (type) {
    case 1:
      return parse_logon_body(reader);
    case 2:
      return AcceptMessage{StreamOffset{reader.read_fixed<8>()},
                           static_cast<std::uint32_t>(reader.read_fixed<4>()), reader.get_remainder()};
    case 3:
      return ContinueMessage{};
    case 4:
      return DataMessage{reader.get_remainder()};
    case 5:
      return AckMessage{StreamOffset{reader.read_fixed<8>()}};
    case 6:
      return PingMessage{};
    case 7:
      return FinishMessage{};
    case 8:
      return TokenMessage{reader.get_remainder()};
    case 9: {
      const auto code = static_cast<ReasonCode>(reader.read_fixed<2>());
      const std::chrono::milliseconds retry_delay{reader.read_fixed<4>()};
      return GoAwayMessage{{code, to_text(reader.get_remainder()), retry_delay}};
    }
    default:
      return parse_close_body(reader);
  }
}

}  // namespace

void append_message(Bytes& output, const Message& message) {
  const std::size_t header_offset = output.size();
  append_fixed<kHeaderSize>(output, message.index() + 1);
  append_body(output, message);
  core::Writer(MutableByteView(output).subspan(header_offset + 2))
      .write_fixed<2>(output.size() - header_offset - kHeaderSize);
}

void append_data(Bytes& output, ByteView data) {
  for (std::size_t offset = 0; offset < data.size(); offset += kMaxBodySize)
    append_message(output, DataMessage{data.subspan(offset, std::min(data.size() - offset, kMaxBodySize))});
}

std::optional<MalformedMessage> MessageReader::read_messages(ByteView input, const Handler& handler) {
  Bytes joined = std::move(partial_message_);
  const bool is_joined = !joined.empty();
  if (is_joined) {
    append_raw(joined, input);
    input = joined;
  }
  for (;;) {
    const ParseResult result = parse_message(input);
    if (const auto* malformed = std::get_if<MalformedMessage>(&result)) return *malformed;
    const auto* message = std::get_if<Message>(&result);
    if (message == nullptr) break;
    if (!handler(*message)) return std::nullopt;
  }
  // A message that arrives in many parts is not copied for each.
  partial_message_ =
      is_joined && input.size() == joined.size() ? std::move(joined) : Bytes(input.begin(), input.end());
  return std::nullopt;
}

}  // namespace hst::edge
