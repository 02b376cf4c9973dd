#include "loadtest/terminals/socket_pool.h"

#include <algorithm>
#include <bit>

namespace hst::terminals {
namespace {

constexpr std::size_t kIpv4Offset = 12;  // In SocketAddress::ip.
// With one source IP address, this many terminal processes can share a machine's ports.
constexpr std::size_t kMaxProcessesPerMachine = 16;

std::size_t count_profile_ports(std::size_t class_count) {
  std::size_t count = 1;
  while (proxy::get_terminal_port({}, class_count, count) != proxy::get_terminal_port({}, class_count, 0))
    ++count;
  return count;
}

bool is_ipv4_loopback(const SocketAddress& address) {
  return address.is_ipv4() && address.ip[kIpv4Offset] == 127;
}

// On loopback each socket has a random address in 127.128.0.0/10, so that ports never run out.
SocketAddress choose_source_address(const SocketAddress& server_address) {
  if (!is_ipv4_loopback(server_address))
    return parse_address(server_address.is_ipv4() ? "0.0.0.0:0" : "[::]:0");
  SocketAddress source = server_address;
  fill_random(MutableByteView{source.ip}.last(3));
  source.ip[kIpv4Offset + 1] = 128 + source.ip[kIpv4Offset + 1] % 64;
  return source;
}

}  // namespace

TerminalSocket::TerminalSocket(EventLoop& loop, const EndpointConfig& config, const SocketAddress& source,
                               proxy::TerminalProfile profile, std::size_t class_count)
    : loop_(loop),
      endpoint_(config, read_clock()),
      address_(source),
      profile_(profile),
      class_count_(class_count) {
  bind_free_port();
}

void TerminalSocket::rebind() {
  if (!is_suspended()) bind_free_port();
}

void TerminalSocket::begin_suspension() {
  ++suspension_count_;
  driver_.reset();
}

void TerminalSocket::end_suspension() {
  if (--suspension_count_ > 0) return;
  try {
    bind_socket();
  } catch (const Error&) {
    bind_free_port();  // Another socket has taken the port.
  }
}

void TerminalSocket::bind_socket() {
  if (driver_) return driver_->get_udp_driver().rebind(address_);
  driver_.emplace(loop_, client_, SocketConfig{.bind_address = address_});
}

void TerminalSocket::bind_free_port() {
  std::array<std::uint8_t, 4> first_attempt{};
  fill_random(first_attempt);
  for (std::size_t remaining = count_profile_ports(class_count_);; --remaining) {
    address_.port = proxy::get_terminal_port(profile_, class_count_,
                                             std::bit_cast<std::uint32_t>(first_attempt) + remaining);
    try {
      return bind_socket();
    } catch (const Error&) {
      if (remaining == 1) throw;
    }
  }
}

TerminalSocket& SocketPool::assign_socket(proxy::TerminalProfile profile) {
  auto& [sockets, terminal_count] = profiles_[{profile.class_index, profile.rtt_index}];
  std::size_t index =
      terminal_count++ * std::min(config_.socket_count, config_.terminal_count) / config_.terminal_count;
  if (!is_ipv4_loopback(config_.server_address)) {
    index %=
        std::max<std::size_t>(1, count_profile_ports(config_.class_count) / (kMaxProcessesPerMachine + 1));
  }
  if (index == sockets.size()) {
    sockets.push_back(std::make_unique<TerminalSocket>(loop_, config_.endpoint,
                                                       choose_source_address(config_.server_address), profile,
                                                       config_.class_count));
  }
  return *sockets[index];
}

std::vector<EndpointStatistics> SocketPool::list_statistics() const {
  std::vector<EndpointStatistics> statistics;
  for (const auto& [profile, entry] : profiles_) {
    for (const auto& socket : entry.sockets) statistics.push_back(socket->get_endpoint().get_statistics());
  }
  return statistics;
}

}  // namespace hst::terminals
