// The PROXY protocol, versions 1 and 2, with which a TCP load balancer passes on a terminal's address.
#pragma once

#include <optional>

#include "hst/logon.h"

namespace hst::edge {

// Version 2 allows 64 KiB of extensions. Those of load balancers take a few hundred bytes.
inline constexpr std::size_t kMaxProxyHeaderSize = 2048;

struct ProxyHeader {
  // Empty for a connection of the load balancer itself, and for a protocol other than TCP.
  std::optional<SocketAddress> client_address;
};

// Parses the start of `input`. The result is incomplete only for fewer than kMaxProxyHeaderSize bytes.
ParsedLogon<ProxyHeader> parse_proxy_header(ByteView input);

}  // namespace hst::edge
