#include "hst/logon.h"

#include <bit>
#include <cstring>

#include "crypto/key_schedule.h"

namespace hst {
namespace {

constexpr std::uint16_t kLogonVersion = 1;

enum class LogonType : std::uint16_t { kRequest = 1, kReply, kEdgeRequest = 0x100 };

// Precedes the token in a kEdgeRequest.
struct EdgePrefix {
  SocketAddress client_address;
  std::uint16_t kind = 0;
};
static_assert(sizeof(EdgePrefix) == 20);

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
  const bool is_from_edge = header.type == LogonType::kEdgeRequest && format.type == LogonType::kRequest;
  if (header.type != format.type && !is_from_edge) return {MalformedMessage{format.type_error}};
  if (header.size < kLogonHeaderSize + (is_from_edge ? sizeof(EdgePrefix) : 0))
    return {MalformedMessage{"the message size is less than the header size"}};
  if (header.size > format.max_size) return {MalformedMessage{format.size_error}};
  if (input.size() < header.size) return {IncompleteMessage{}};
  ParsedLogon<Message> parsed{
      create_message(header, to_text(input.first(header.size).subspan(kLogonHeaderSize)))};
  if (std::holds_alternative<Message>(parsed.message)) parsed.size = header.size;
  return parsed;
}

void append_logon(Bytes& output, LogonHeader header, std::string_view body) {
  header.size = static_cast<std::uint32_t>(kLogonHeaderSize + body.size());
  const auto header_bytes = std::bit_cast<std::array<std::uint8_t, kLogonHeaderSize>>(header);
  output.insert(output.end(), header_bytes.begin(), header_bytes.end());
  output.insert(output.end(), body.begin(), body.end());
}

decltype(ParsedLogon<LogonRequest>::message) create_request(const LogonHeader& header,
                                                            std::string_view body) {
  if (header.type == LogonType::kRequest) return LogonRequest{body, header.parameters};
  EdgePrefix prefix;
  std::memcpy(static_cast<void*>(&prefix), body.data(), sizeof prefix);
  if (prefix.kind > static_cast<std::uint16_t>(EdgeLogon::Kind::kAccount))
    return MalformedMessage{"the edge's logon request has an unknown kind"};
  return LogonRequest{body.substr(sizeof prefix), header.parameters,
                      EdgeLogon{static_cast<EdgeLogon::Kind>(prefix.kind), prefix.client_address}};
}

}  // namespace

AccountDigest compute_account_digest(std::string_view account) { return compute_mac({}, to_bytes(account)); }

ParsedLogon<LogonRequest> parse_logon_request(ByteView input) {
  return parse_logon<LogonRequest>(input, kRequestFormat, create_request);
}

ParsedLogon<LogonReply> parse_logon_reply(ByteView input) {
  return parse_logon<LogonReply>(input, kReplyFormat, [](const LogonHeader& header, std::string_view body) {
    return LogonReply{body, header.parameters};
  });
}

void append_logon_request(Bytes& output, const LogonRequest& request) {
  if (!request.edge)
    return append_logon(output, {.type = LogonType::kRequest, .parameters = request.parameters},
                        request.token);
  const auto prefix = std::bit_cast<std::array<char, sizeof(EdgePrefix)>>(
      EdgePrefix{request.edge->client_address, static_cast<std::uint16_t>(request.edge->kind)});
  append_logon(output, {.type = LogonType::kEdgeRequest, .parameters = request.parameters},
               std::string(prefix.begin(), prefix.end()).append(request.token));
}

void append_logon_reply(Bytes& output, const LogonReply& reply) {
  append_logon(output, {.type = LogonType::kReply, .parameters = reply.account_digest},
               reply.rejection_reason.substr(0, kMaxLogonReplySize - kLogonHeaderSize));
}

}  // namespace hst
