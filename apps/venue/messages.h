// The messages between a terminal and the venue. See docs/reference/venue-protocol.md.
//
// A terminal sends one LogonRequest and receives one LogonReply; it need not wait for the reply. What follows
// depends on the gateways' application: Order, Reply and Report for `orders`, and unframed bytes for `echo`.
#pragma once

#include <limits>
#include <string_view>
#include <variant>

#include "apps/venue/payload.h"
#include "hst/logon.h"
#include "hst/types.h"

namespace hst::venue {

// Every size includes the header.
inline constexpr std::uint32_t kHeaderSize = 24;
inline constexpr std::uint32_t kMinMessageSize = kHeaderSize;
inline constexpr std::uint32_t kMaxMessageSize = 1 << 20;  // The default limit.
inline constexpr double kMaxReportRate = 1e6;

// An hst::LogonRequest with the parameters of the `orders` application.
struct LogonRequest {
  std::string_view token;
  // Unsolicited reports per second on this connection, with Poisson arrivals and uniformly distributed sizes.
  double report_rate = 0;
  std::uint32_t min_report_size = kMinMessageSize;
  std::uint32_t max_report_size = kMinMessageSize;
};

using hst::LogonReply;

// The gateway logs and answers every order that it reads. It does not deduplicate or read the body.
struct Order {
  std::uint32_t size = kMinMessageSize;
  std::uint64_t sequence = 0;  // Chosen by the terminal. A resend on a new connection can keep it.
  std::uint32_t reply_size = kMinMessageSize;
  std::uint32_t reply_count = 1;
};

// The replies to one order are consecutive among the replies. Reports may come between them.
struct Reply {
  std::uint32_t size = kMinMessageSize;
  std::uint64_t sequence = 0;     // Order::sequence.
  std::uint32_t order_index = 0;  // The gateways' count of earlier orders on the connection, modulo 2^32.
  std::uint32_t reply_index = 0;  // In [0, Order::reply_count).
};

struct Report {
  std::uint32_t size = kMinMessageSize;
  std::uint64_t sequence = 0;  // The gateways' count of earlier reports on the connection.
};

using Incomplete = IncompleteMessage;
using Malformed = MalformedMessage;

// Both ignore LogonRequest::token.
LogonParameters encode_logon_parameters(const LogonRequest& request);
std::variant<Malformed, LogonRequest> decode_logon_parameters(const LogonParameters& parameters,
                                                              std::size_t max_message_size = kMaxMessageSize);

struct ParsedMessage {
  std::variant<Incomplete, Malformed, LogonRequest, LogonReply, Order, Reply, Report> message;
  std::size_t size = 0;  // The number of bytes to consume; 0 for Incomplete and Malformed.
  ByteView body;         // The bytes after the header.
};

// Parses the first message of `input`, to which the result refers. The header alone decides Malformed.
ParsedMessage parse_message(ByteView input, std::size_t max_message_size = kMaxMessageSize);

// The bytes [begin, min(end, size)) of a message.
struct MessagePart {
  std::size_t begin = 0;
  std::size_t end = std::numeric_limits<std::size_t>::max();
};

// Each appends one message to `output`. Reuse `output` to avoid allocation.
void append_message(Bytes& output, const LogonRequest& request);
void append_message(Bytes& output, const LogonReply& reply);
// These generate the body, and require size >= kMinMessageSize.
void append_message(Bytes& output, AccountHash account, const Order& order);
void append_message(Bytes& output, AccountHash account, const Reply& reply, MessagePart part = {});
void append_message(Bytes& output, AccountHash account, const Report& report, MessagePart part = {});

// Whether `body` is the one that append_message generates.
[[nodiscard]] bool verify_body(AccountHash account, const Order& order, ByteView body);
[[nodiscard]] bool verify_body(AccountHash account, const Reply& reply, ByteView body);
[[nodiscard]] bool verify_body(AccountHash account, const Report& report, ByteView body);

}  // namespace hst::venue
