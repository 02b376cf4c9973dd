#pragma once

#include <sys/socket.h>

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hst {

// An IP address and UDP port. An IPv4 address is stored in its IPv4-mapped IPv6 form.
struct SocketAddress {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  bool is_ipv4() const;
  // In 127.0.0.0/8, or ::1.
  bool is_loopback() const;
  // 0.0.0.0 or [::].
  bool is_wildcard() const;
  auto operator<=>(const SocketAddress&) const = default;
};

// Parses "192.0.2.1:7000" or "[2001:db8::1]:7000". Throws Error.
SocketAddress parse_address(std::string_view text);
// Whether the host of "HOST:PORT" is a name. Throws Error if `text` does not have that form.
bool has_host_name(std::string_view text);
// Like parse_address, but also accepts "host:7000" and blocks while it resolves the name. Addresses to which
// this machine has a route come first, and among them IPv4. The result is never empty.
std::vector<SocketAddress> resolve_addresses(std::string_view text);
// The first of resolve_addresses().
SocketAddress resolve_address(std::string_view text);
std::string to_string(const SocketAddress& address);

// Requires the family AF_INET or AF_INET6.
SocketAddress from_sockaddr(const sockaddr& address);
// Returns the number of bytes of `storage` that are in use.
unsigned to_sockaddr(const SocketAddress& address, sockaddr_storage& storage);

}  // namespace hst
