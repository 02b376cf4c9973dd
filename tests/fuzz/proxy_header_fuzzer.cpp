// The first byte selects a signature, and the rest follows it as the start of a load balancer's connection.
#include "base/check.h"
#include "edge/proxy_header.h"

namespace hst::edge {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  constexpr std::array<std::string_view, 5> kPrefixes{"", "PROXY ", "PROXY TCP4 192.0.2.1 192.0.2.2 ",
                                                      "PROXY TCP6 ",
                                                      std::string_view{"\r\n\r\n\0\r\nQUIT\n", 12}};
  const std::string_view prefix = kPrefixes[data[0] % kPrefixes.size()];
  Bytes input(prefix.begin(), prefix.end());
  input.insert(input.end(), data + 1, data + size);
  const ParsedLogon<ProxyHeader> parsed = parse_proxy_header(input);
  HST_CHECK(input.size() < kMaxProxyHeaderSize || !std::holds_alternative<IncompleteMessage>(parsed.message),
            "an input of size={} is incomplete", input.size());
  const auto* header = std::get_if<ProxyHeader>(&parsed.message);
  if (header == nullptr) return 0;
  HST_CHECK(parsed.size <= std::min(input.size(), kMaxProxyHeaderSize), "a header has size={}", parsed.size);
  const Bytes header_bytes(input.data(), input.data() + parsed.size);
  HST_CHECK(std::get<ProxyHeader>(parse_proxy_header(header_bytes).message).client_address ==
                header->client_address,
            "the address depends on the bytes after size={}", parsed.size);
  for (std::size_t prefix_size = 0; prefix_size < parsed.size; ++prefix_size) {
    HST_CHECK(std::holds_alternative<IncompleteMessage>(
                  parse_proxy_header(ByteView(input).first(prefix_size)).message),
              "a header's prefix of size={} is not incomplete", prefix_size);
  }
  return 0;
}

}  // namespace hst::edge
