// The first message in each direction of a connection to a cluster. docs/reference/venue-protocol.md has the
// layout.
//
// A client sends one LogonRequest and receives one LogonReply. It need not wait for the reply. All later
// bytes belong to the application.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <variant>

#include "hst/address.h"
#include "hst/types.h"

namespace hst {

inline constexpr std::size_t kLogonHeaderSize = 24;
// Both limits include the header.
inline constexpr std::size_t kMaxLogonRequestSize = 4096;
inline constexpr std::size_t kMaxLogonReplySize = 4096;

// The gateway's application defines their meaning.
using LogonParameters = std::array<std::uint8_t, 16>;
// What a client without parameters sends. Every server accepts it; a server of version 0.1 rejects zeros.
inline constexpr LogonParameters kDefaultLogonParameters{0, 0, 0, 0, 0, 0, 0, 0, 24, 0, 0, 0, 24, 0, 0, 0};

// What an edge adds to its terminal's request. An admission node accepts it only with an edge's certificate.
struct EdgeLogon {
  enum class Kind : std::uint8_t {
    kToken,
    kVerification,  // The admission node only authenticates the token, answers, and reads another request.
    kAccount,       // The edge has authenticated the terminal, and the token is its account.
  };
  Kind kind = Kind::kToken;
  SocketAddress client_address;
};

// Tells an edge whether two logons have the same account.
using AccountDigest = std::array<std::uint8_t, 16>;
AccountDigest compute_account_digest(std::string_view account);

struct LogonRequest {
  std::string_view token;
  LogonParameters parameters = kDefaultLogonParameters;
  std::optional<EdgeLogon> edge;
};

// The first gateway sends the acceptance. The admission node sends a rejection, and then closes the
// connection with the same text and a ReasonCode.
struct LogonReply {
  std::string_view rejection_reason;  // Empty if the logon is accepted.
  AccountDigest account_digest{};     // Zero except in an acceptance for an edge.

  bool is_accepted() const { return rejection_reason.empty(); }
};

// The input ends before the message does.
struct IncompleteMessage {};

struct MalformedMessage {
  std::string_view reason;  // Has static storage duration.
};

template <typename Message>
struct ParsedLogon {
  std::variant<IncompleteMessage, MalformedMessage, Message> message;
  std::size_t size = 0;  // The number of bytes to consume; 0 unless `message` is a Message.
};

// Each parses the start of `input`, to which the result refers. A malformed header is reported at once.
ParsedLogon<LogonRequest> parse_logon_request(ByteView input);
ParsedLogon<LogonReply> parse_logon_reply(ByteView input);

void append_logon_request(Bytes& output, const LogonRequest& request);
// Truncates a rejection_reason that would exceed kMaxLogonReplySize.
void append_logon_reply(Bytes& output, const LogonReply& reply);

}  // namespace hst
