#include "hst/address.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <map>
#include <memory>

#include "base/check.h"
#include "hst/error.h"

namespace hst {
namespace {

constexpr std::size_t kIpv4Offset = 12;
constexpr std::array<std::uint8_t, 16> kIpv4Wildcard = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

struct HostAndPort {
  std::string host;
  bool is_bracketed = false;
  std::uint16_t port = 0;
};

[[noreturn]] void throw_invalid_address(std::string_view text, std::string_view cause) {
  throw Error(ErrorKind::kInvalidArgument, fmt::format("invalid address \"{}\": {}", text, cause));
}

HostAndPort split_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || colon_index == 0 || text.ends_with(']') ||
      text.find('\0') != std::string_view::npos) {
    throw_invalid_address(text, "expected HOST:PORT, such as 192.0.2.1:7000 or [2001:db8::1]:7000");
  }
  HostAndPort result;
  const char* const text_end = text.data() + text.size();
  const auto [port_end, error] = std::from_chars(text.data() + colon_index + 1, text_end, result.port);
  if (error != std::errc{} || port_end != text_end) {
    throw_invalid_address(text, "the port must be an integer from 0 to 65535");
  }
  const std::string_view host = text.substr(0, colon_index);
  result.is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (!result.is_bracketed && host.find(':') != std::string_view::npos) {
    throw_invalid_address(text, "an IPv6 address requires brackets, as in [2001:db8::1]:7000");
  }
  result.host = result.is_bracketed ? host.substr(1, host.size() - 2) : host;
  return result;
}

// Connecting a UDP socket consults the routing table and sends nothing.
bool has_route(const SocketAddress& address) {
  sockaddr_storage storage{};
  const unsigned size = to_sockaddr(address, storage);
  const int descriptor = socket(storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  const bool is_connected = connect(descriptor, reinterpret_cast<const sockaddr*>(&storage), size) == 0;
  close(descriptor);
  return is_connected;
}

// Keeps the resolver's order among equally preferred addresses.
std::vector<SocketAddress> sort_by_preference(const std::vector<SocketAddress>& addresses) {
  std::multimap<std::pair<bool, bool>, SocketAddress> ranked_addresses;
  for (const SocketAddress& address : addresses)
    ranked_addresses.insert({{!has_route(address), !address.is_ipv4()}, address});
  std::vector<SocketAddress> result;
  for (const auto& [rank, address] : ranked_addresses) result.push_back(address);
  return result;
}

}  // namespace

bool SocketAddress::is_ipv4() const { return std::memcmp(ip.data(), kIpv4Wildcard.data(), kIpv4Offset) == 0; }

bool SocketAddress::is_loopback() const {
  return is_ipv4() ? ip[kIpv4Offset] == IN_LOOPBACKNET
                   : std::memcmp(ip.data(), &in6addr_loopback, ip.size()) == 0;
}

bool SocketAddress::is_wildcard() const { return ip == kIpv4Wildcard || ip == SocketAddress{}.ip; }

SocketAddress parse_address(std::string_view text) {
  const HostAndPort parts = split_address(text);
  SocketAddress address{.ip = kIpv4Wildcard, .port = parts.port};
  const int result = parts.is_bracketed ? inet_pton(AF_INET6, parts.host.c_str(), address.ip.data())
                                        : inet_pton(AF_INET, parts.host.c_str(), &address.ip[kIpv4Offset]);
  if (result != 1) throw_invalid_address(text, "the host must be a numeric IPv4 or IPv6 address");
  return address;
}

bool has_host_name(std::string_view text) {
  const HostAndPort parts = split_address(text);
  // getaddrinfo would accept a truncated IPv4 address such as "10.1.2" as 10.1.0.2.
  return !parts.is_bracketed && parts.host.find_first_not_of("0123456789.") != std::string::npos;
}

std::vector<SocketAddress> resolve_addresses(std::string_view text) {
  if (!has_host_name(text)) return {parse_address(text)};
  const HostAndPort parts = split_address(text);
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* first_entry = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), nullptr, &hints, &first_entry)) {
    throw Error(ErrorKind::kSystem,
                fmt::format("cannot resolve host \"{}\": {}", parts.host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> entries(first_entry, freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = first_entry; entry != nullptr; entry = entry->ai_next) {
    const SocketAddress address{from_sockaddr(*entry->ai_addr).ip, parts.port};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses.size() == 1 ? addresses : sort_by_preference(addresses);
}

SocketAddress resolve_address(std::string_view text) { return resolve_addresses(text).front(); }

std::string to_string(const SocketAddress& address) {
  char host[INET6_ADDRSTRLEN];
  if (address.is_ipv4()) {
    return fmt::format("{}:{}", inet_ntop(AF_INET, &address.ip[kIpv4Offset], host, sizeof host),
                       address.port);
  }
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, address.ip.data(), host, sizeof host), address.port);
}

SocketAddress from_sockaddr(const sockaddr& address) {
  SocketAddress result{.ip = kIpv4Wildcard};
  if (address.sa_family == AF_INET) {
    sockaddr_in ipv4;
    std::memcpy(&ipv4, &address, sizeof ipv4);
    std::memcpy(&result.ip[kIpv4Offset], &ipv4.sin_addr, sizeof ipv4.sin_addr);
    result.port = ntohs(ipv4.sin_port);
    return result;
  }
  HST_CHECK(address.sa_family == AF_INET6, "sa_family={} is neither AF_INET nor AF_INET6", address.sa_family);
  sockaddr_in6 ipv6;
  std::memcpy(&ipv6, &address, sizeof ipv6);
  std::memcpy(result.ip.data(), &ipv6.sin6_addr, sizeof ipv6.sin6_addr);
  result.port = ntohs(ipv6.sin6_port);
  return result;
}

unsigned to_sockaddr(const SocketAddress& address, sockaddr_storage& storage) {
  if (address.is_ipv4()) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.ip[kIpv4Offset], sizeof ipv4.sin_addr);
    std::memcpy(&storage, &ipv4, sizeof ipv4);
    return sizeof ipv4;
  }
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::memcpy(&ipv6.sin6_addr, address.ip.data(), sizeof ipv6.sin6_addr);
  std::memcpy(&storage, &ipv6, sizeof ipv6);
  return sizeof ipv6;
}

}  // namespace hst
