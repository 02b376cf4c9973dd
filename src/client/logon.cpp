#include "hst/logon.h"

#include <bit>
#include <cstring>

namespace hst {
namespace {

constexpr std::uint16_t kLogonVersion = 1;

enum class LogonType : std::uint16_t { kRequest = 1, kReply };

struct LogonHeader {
  std::uint32_t size = 0;
  std::uint16_t version = kLogonVersion;
  LogonType type{};
  LogonParameters parameters{};
};
static_assert(sizeof(LogonHeader) == kLogonHeaderSize && std::endian::native == std::endian::little);

struct LogonFormat {
  LogonType type;
  std::size_t max_size;
  std::string_view type_error;
  std::string_view size_error;
};

constexpr LogonFormat kRequestFormat{LogonType::kRequest, kMaxLogonRequestSize,
                                     "the stream does not start with a logon request",
                                     "the logon request exceeds 4096 bytes"};
constexpr LogonFormat kReplyFormat{LogonType::kReply, kMaxLogonReplySize,
                                   "the stream does not start with a logon reply",
                                   "the logon reply exceeds 4096 bytes"};

template <typename Message>
ParsedLogon<Message> parse_logon(ByteView input, const LogonFormat& format, auto create_message) {
  if (input.size() < kLogonHeaderSize) return {IncompleteMessage{}};
  LogonHeader header;
  std::memcpy(&header, input.data(), kLogonHeaderSize);
  if (header.version != kLogonVersion) {
    return {MalformedMessage{"the message header is not venue protocol version 1"}};
  }
  if (header.type != format.type) return {MalformedMessage{format.type_error}};
  if (header.size < kLogonHeaderSize)
    return {MalformedMessage{"the message size is less than the header size"}};
  if (header.size > format.max_size) return {MalformedMessage{format.size_error}};
  if (input.size() < header.size) return {IncompleteMessage{}};
  return {create_message(header, to_text(input.first(header.size).subspan(kLogonHeaderSize))), header.size};
}

void append_logon(Bytes& output, LogonHeader header, std::string_view body) {
  header.size = static_cast<std::uint32_t>(kLogonHeaderSize + body.size());
  const auto header_bytes = std::bit_cast<std::array<std::uint8_t, kLogonHeaderSize>>(header);
  output.insert(output.end(), header_bytes.begin(), header_bytes.end());
  output.insert(output.end(), body.begin(), body.end());
}

}  // namespace

ParsedLogon<LogonRequest> parse_logon_request(ByteView input) {
  return parse_logon<LogonRequest>(
      input, kRequestFormat,
      [](const LogonHeader& header, std::string_view body) { return LogonRequest{body, header.parameters}; });
}

ParsedLogon<LogonReply> parse_logon_reply(ByteView input) {
  return parse_logon<LogonReply>(input, kReplyFormat,
                                 [](const LogonHeader&, std::string_view body) { return LogonReply{body}; });
}

void append_logon_request(Bytes& output, const LogonRequest& request) {
  append_logon(output, {.type = LogonType::kRequest, .parameters = request.parameters}, request.token);
}

void append_logon_reply(Bytes& output, const LogonReply& reply) {
  append_logon(output, {.type = LogonType::kReply},
               reply.rejection_reason.substr(0, kMaxLogonReplySize - kLogonHeaderSize));
}

}  // namespace hst
