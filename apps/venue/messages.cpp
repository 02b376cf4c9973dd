#include "apps/venue/messages.h"

#include <algorithm>

#include "support/little_endian.h"

namespace hst::venue {
namespace {

using Message = decltype(ParsedMessage::message);

constexpr std::uint16_t kVersion = 1;

enum class MessageType : std::uint16_t { kLogonRequest = 1, kLogonReply, kOrder, kReply, kReport };

// The meaning of `value`, `first` and `second` depends on `type`.
struct Header {
  std::uint32_t size = 0;
  std::uint16_t version = kVersion;
  MessageType type{};
  std::uint64_t value = 0;
  std::uint32_t first = 0;
  std::uint32_t second = 0;
};
static_assert(sizeof(Header) == kHeaderSize && std::has_unique_object_representations_v<Header>);

// Appends `part` of a message, and returns the space for its body bytes.
MutableByteView append_header(Bytes& output, const Header& header, MessagePart part = {}) {
  const std::size_t size = std::min<std::size_t>(part.end, header.size) - part.begin;
  output.resize(output.size() + size);
  const MutableByteView space = MutableByteView{output}.last(size);
  if (part.begin >= kHeaderSize) return space;
  const auto header_bytes = std::bit_cast<std::array<std::uint8_t, kHeaderSize>>(header);
  const ByteView header_part =
      ByteView{header_bytes}.subspan(part.begin, std::min(kHeaderSize - part.begin, size));
  std::copy(header_part.begin(), header_part.end(), space.begin());
  return space.subspan(header_part.size());
}

void append_generated_message(Bytes& output, const Header& header, const PayloadId& id, MessagePart part) {
  fill_payload(id, append_header(output, header, part),
               std::max<std::size_t>(part.begin, kHeaderSize) - kHeaderSize);
}

PayloadId get_payload_id(AccountHash account, const Order& order) {
  return {account, PayloadKind::kOrder, order.sequence};
}
PayloadId get_payload_id(AccountHash account, const Reply& reply) {
  return {account, PayloadKind::kReply, reply.sequence, reply.reply_index};
}
PayloadId get_payload_id(AccountHash account, const Report& report) {
  return {account, PayloadKind::kReport, report.sequence};
}

struct ReportParameters {
  double rate;
  std::uint32_t min_size;
  std::uint32_t max_size;
};

bool is_valid_size(std::uint32_t size, std::size_t max_message_size) {
  return size >= kMinMessageSize && size <= max_message_size;
}

Message decode_logon_request(ByteView input, std::size_t max_message_size) {
  const auto parsed = parse_logon_request(input);
  if (const auto* malformed = std::get_if<Malformed>(&parsed.message)) return *malformed;
  LogonParameters parameters;
  std::ranges::copy(input.first(kHeaderSize).last(parameters.size()), parameters.begin());
  auto decoded = decode_logon_parameters(parameters, max_message_size);
  if (const auto* malformed = std::get_if<Malformed>(&decoded)) return *malformed;
  const auto* request = std::get_if<hst::LogonRequest>(&parsed.message);
  if (request == nullptr) return Incomplete{};
  std::get<LogonRequest>(decoded).token = request->token;
  return std::get<LogonRequest>(decoded);
}

// `input` starts with `header`, and may end before the message does.
Message decode_message(const Header& header, ByteView input, std::size_t max_message_size) {
  if (header.version != kVersion) return Malformed{"the message header is not venue protocol version 1"};
  if (header.size < kMinMessageSize) return Malformed{"the message size is less than the header size"};
  if (header.size > max_message_size) return Malformed{"the message size exceeds max_message_size"};
  switch (header.type) {
    case MessageType::kLogonRequest:
      return decode_logon_request(input, max_message_size);
    case MessageType::kLogonReply:
      return std::visit([](const auto& message) -> Message { return message; },
                        parse_logon_reply(input).message);
    case MessageType::kOrder:
      if (!is_valid_size(header.first, max_message_size)) return Malformed{"reply_size is out of range"};
      return Order{header.size, header.value, header.first, header.second};
    case MessageType::kReply:
      return Reply{header.size, header.value, header.first, header.second};
    case MessageType::kReport:
      return Report{header.size, header.value};
  }
  return Malformed{"the message type is unknown"};
}

}  // namespace

ParsedMessage parse_message(ByteView input, std::size_t max_message_size) {
  if (input.size() < kHeaderSize) return {Incomplete{}};
  Header header;
  std::memcpy(&header, input.data(), kHeaderSize);
  const std::size_t size = std::clamp<std::size_t>(header.size, kHeaderSize, input.size());
  const ByteView body = input.first(size).subspan(kHeaderSize);
  const Message message = decode_message(header, input, max_message_size);
  if (std::holds_alternative<Malformed>(message)) return {message};
  if (size < header.size) return {Incomplete{}};
  return {message, size, body};
}

LogonParameters encode_logon_parameters(const LogonRequest& request) {
  return std::bit_cast<LogonParameters>(
      ReportParameters{request.report_rate, request.min_report_size, request.max_report_size});
}

std::variant<Malformed, LogonRequest> decode_logon_parameters(const LogonParameters& parameters,
                                                              std::size_t max_message_size) {
  const auto [rate, min_size, max_size] = std::bit_cast<ReportParameters>(parameters);
  if (!(rate >= 0 && rate <= kMaxReportRate)) return Malformed{"report_rate is out of range"};
  if (!is_valid_size(min_size, max_message_size) || !is_valid_size(max_size, max_message_size) ||
      min_size > max_size) {
    return Malformed{"the report size is out of range"};
  }
  return LogonRequest{{}, rate, min_size, max_size};
}

void append_message(Bytes& output, const LogonRequest& request) {
  append_logon_request(output, {request.token, encode_logon_parameters(request)});
}

void append_message(Bytes& output, const LogonReply& reply) { append_logon_reply(output, reply); }

void append_message(Bytes& output, AccountHash account, const Order& order) {
  const Header header{order.size,     kVersion,         MessageType::kOrder,
                      order.sequence, order.reply_size, order.reply_count};
  append_generated_message(output, header, get_payload_id(account, order), {});
}

void append_message(Bytes& output, AccountHash account, const Reply& reply, MessagePart part) {
  const Header header{reply.size,     kVersion,          MessageType::kReply,
                      reply.sequence, reply.order_index, reply.reply_index};
  append_generated_message(output, header, get_payload_id(account, reply), part);
}

void append_message(Bytes& output, AccountHash account, const Report& report, MessagePart part) {
  const Header header{report.size, kVersion, MessageType::kReport, report.sequence};
  append_generated_message(output, header, get_payload_id(account, report), part);
}

bool verify_body(AccountHash account, const Order& order, ByteView body) {
  return verify_payload(get_payload_id(account, order), body);
}

bool verify_body(AccountHash account, const Reply& reply, ByteView body) {
  return verify_payload(get_payload_id(account, reply), body);
}

bool verify_body(AccountHash account, const Report& report, ByteView body) {
  return verify_payload(get_payload_id(account, report), body);
}

}  // namespace hst::venue
