#include "fill_socket.h"

#include <hst/state_codec.h>
#include <sys/socket.h>

#include <array>

namespace exchange {
namespace {

hst::Bytes encode_message(const FillMessage& message) {
  hst::Bytes datagram = hst::encode_state(message.account, message.first_index);
  for (const Fill& fill : message.fills)
    hst::StateWriter(datagram).write_fields(fill.order_id, fill.quantity, fill.price, fill.trade_id,
                                            fill.limit_price);
  return datagram;
}

std::optional<FillMessage> decode_message(hst::ByteView datagram) try {
  hst::StateReader reader(datagram);
  FillMessage message;
  reader.read_fields(message.account, message.first_index);
  while (!reader.is_at_end()) {
    Fill& fill = message.fills.emplace_back();
    reader.read_fields(fill.order_id, fill.quantity, fill.price, fill.trade_id, fill.limit_price);
  }
  return message;
} catch (const hst::Error&) {
  return std::nullopt;
}

int open_socket(const hst::SocketAddress& address) {
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  return check_call(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                    "cannot open a UDP socket");
}

}  // namespace

FillSocket::FillSocket(hst::EventLoop& loop, const hst::SocketAddress& engine_address, Role role,
                       Handler handler)
    : loop_(loop),
      engine_address_(engine_address),
      role_(role),
      handler_(std::move(handler)),
      socket_(open_socket(engine_address)) {
  const hst::SocketAddress bind_address =
      role == kEngine ? engine_address
                      : hst::parse_address(engine_address.is_ipv4() ? "0.0.0.0:0" : "[::]:0");
  sockaddr_storage address{};
  const socklen_t address_size = hst::to_sockaddr(bind_address, address);
  check_call(::bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), address_size),
             "cannot bind " + hst::to_string(bind_address));
  loop_.watch_descriptor(socket_.get(), {.is_readable = true}, [this](hst::Readiness) { receive_message(); });
}

// A failed send is equivalent to a lost datagram.
void FillSocket::send_message(const hst::SocketAddress& destination, const FillMessage& message) const {
  const hst::Bytes datagram = encode_message(message);
  sockaddr_storage address{};
  const socklen_t address_size = hst::to_sockaddr(destination, address);
  ::sendto(socket_.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<sockaddr*>(&address),
           address_size);
}

void FillSocket::receive_message() const {
  std::array<std::uint8_t, hst::kMaxDatagramSize> buffer;
  sockaddr_storage storage{};
  socklen_t address_size = sizeof storage;
  auto* const address = reinterpret_cast<sockaddr*>(&storage);
  const ssize_t size = ::recvfrom(socket_.get(), buffer.data(), buffer.size(), 0, address, &address_size);
  if (size < 0 || (role_ == kGateway && hst::from_sockaddr(*address) != engine_address_)) return;
  if (const auto message = decode_message(hst::ByteView(buffer).first(size)))
    handler_(hst::from_sockaddr(*address), *message);
}

void FillPoller::set_request(const std::string& account, std::uint64_t first_index, bool is_enabled) {
  if (is_enabled && request_ && request_->first_index == first_index) return;
  socket_.loop_.cancel_timer(timer_);
  request_.reset();
  if (!is_enabled) return;
  request_ = {account, first_index, {}};
  send_request();
}

void FillPoller::send_request() {
  constexpr hst::Duration kRequestTimeout = std::chrono::seconds{1};
  socket_.send_message(socket_.engine_address_, *request_);
  timer_ = socket_.loop_.add_timer(socket_.loop_.get_time() + kRequestTimeout, [this] { send_request(); });
}

}  // namespace exchange
