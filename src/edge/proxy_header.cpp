#include "edge/proxy_header.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"

namespace hst::edge {
namespace {

constexpr std::string_view kTextSignature = "PROXY ";
constexpr std::string_view kBinarySignature{"\r\n\r\n\0\r\nQUIT\n", 12};

ParsedLogon<ProxyHeader> parse_text_header(std::string_view input) try {
  constexpr std::size_t kMaxLineSize = 107;
  const std::size_t end_index = input.substr(0, kMaxLineSize).find("\r\n");
  if (end_index == std::string_view::npos) {
    if (input.size() < kMaxLineSize) return {IncompleteMessage{}};
    return {MalformedMessage{"the PROXY line exceeds 107 bytes"}};
  }
  const std::size_t size = end_index + 2;
  // PROXY, the protocol, the source and destination addresses, and the source and destination ports.
  const std::vector<std::string> fields = absl::StrSplit(std::string{input.substr(0, end_index)}, ' ');
  if (fields[1] == "UNKNOWN") return {ProxyHeader{}, size};
  if (fields.size() != 6 || (fields[1] != "TCP4" && fields[1] != "TCP6"))
    return {MalformedMessage{"the PROXY line must have TCP4 or TCP6, two addresses and two ports"}};
  const std::string host = fields[1] == "TCP6" ? fmt::format("[{}]", fields[2]) : fields[2];
  return {ProxyHeader{parse_address(fmt::format("{}:{}", host, fields[4]))}, size};
} catch (const Error&) {
  return {MalformedMessage{"the PROXY line has an invalid source address or port"}};
}

std::uint16_t read_big_endian_16(ByteView input) {
  return static_cast<std::uint16_t>(input[0] << 8 | input[1]);
}

ParsedLogon<ProxyHeader> parse_binary_header(ByteView input) {
  constexpr std::size_t kFixedSize = 16;
  constexpr std::uint8_t kLocalCommand = 0x20;
  constexpr std::uint8_t kProxyCommand = 0x21;
  constexpr std::uint8_t kTcpOverIpv4 = 0x11;
  constexpr std::uint8_t kTcpOverIpv6 = 0x21;
  if (input.size() < kFixedSize) return {IncompleteMessage{}};
  const std::uint8_t command = input[12];
  const std::uint8_t protocol = input[13];
  const std::size_t size = kFixedSize + read_big_endian_16(input.subspan(14));
  if (command != kLocalCommand && command != kProxyCommand)
    return {MalformedMessage{"the PROXY header has an unknown version or command"}};
  if (size > kMaxProxyHeaderSize) return {MalformedMessage{"the PROXY header exceeds 2048 bytes"}};
  if (input.size() < size) return {IncompleteMessage{}};
  if (command == kLocalCommand || (protocol != kTcpOverIpv4 && protocol != kTcpOverIpv6))
    return {ProxyHeader{}, size};
  // The source and destination addresses precede the two ports.
  const ByteView body = input.first(size).subspan(kFixedSize);
  const std::size_t ip_size = protocol == kTcpOverIpv4 ? 4 : 16;
  if (body.size() < 2 * ip_size + 4) return {MalformedMessage{"the PROXY header's addresses are truncated"}};
  SocketAddress address{.port = read_big_endian_16(body.subspan(2 * ip_size))};
  address.ip[10] = address.ip[11] = 0xff;  // The prefix of an IPv4-mapped address.
  std::ranges::copy(body.first(ip_size), std::span(address.ip).last(ip_size).begin());
  return {ProxyHeader{address}, size};
}

}  // namespace

ParsedLogon<ProxyHeader> parse_proxy_header(ByteView input) {
  const std::string_view text = to_text(input);
  if (text.starts_with(kTextSignature)) return parse_text_header(text);
  if (text.starts_with(kBinarySignature)) return parse_binary_header(input);
  if (kTextSignature.starts_with(text) || kBinarySignature.starts_with(text)) return {IncompleteMessage{}};
  return {MalformedMessage{"the connection does not start with a PROXY header"}};
}

}  // namespace hst::edge
