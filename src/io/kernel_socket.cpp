#include "io/kernel_socket.h"

namespace hst::io {
namespace {

// A link of 1 Gbit/s empties Debian's largest send buffer in this time. One that stays full for longer holds
// datagrams that wait for ARP, and the kernel keeps those for seconds.
constexpr Duration kMaxBlockedTime = std::chrono::milliseconds{4};

}  // namespace

KernelSocket::KernelSocket(ReceiveBatch& receive_batch, const SocketConfig& config, Role role)
    : receive_batch_(receive_batch),
      role_(role),
      socket_(role == Role::kPrimary ? config.bind_address : config.alternate_bind_address.value(),
              config.buffer_size),
      sender_(socket_.supports_segmentation_offload(), config.warning_callback) {}

DatagramSocket::ReceiveResult KernelSocket::receive_from(const UdpSocket& socket,
                                                         std::uint32_t& seen_drop_count) {
  const auto datagrams =
      receive_batch_.receive_datagrams(socket.get_descriptor(), &sender_.get_source_addresses());
  if (datagrams.empty()) return {};
  // The timestamp is wall-clock time. A step of that clock distorts one sample, which the endpoint ignores.
  const Duration wait = std::chrono::system_clock::now() - receive_batch_.get_first_receive_time();
  const std::uint32_t drop_count = receive_batch_.get_drop_count();
  return {datagrams, receive_batch_.is_full(), std::max(wait, Duration{}),
          std::exchange(seen_drop_count, drop_count) < drop_count};
}

bool KernelSocket::can_send(const Transmit& transmit) const {
  return role_ == Role::kPrimary || transmit.destination.is_ipv4() == socket_.get_local_address().is_ipv4();
}

void KernelSocket::send_datagrams(DatagramSequence datagrams) {
  sender_.send_datagrams(socket_.get_send_descriptor(), datagrams);
  if (role_ == Role::kAlternate) sender_.drop_backlog();
  if (is_blocked()) block_time_ = read_clock();
}

std::uint64_t KernelSocket::read_drop_count() const {
  return replaced_socket_drops_ + socket_.read_drop_count() +
         (link_socket_ ? link_socket_->read_drop_count() : 0);
}

SocketStatistics KernelSocket::get_statistics() const {
  return {.receive_drops = read_drop_count(), .send_errors = sender_.get_error_count()};
}

void KernelSocket::replace_socket(UdpSocket socket) {
  replaced_socket_drops_ = read_drop_count();
  link_socket_.reset();
  socket_ = std::move(socket);
}

void KernelSocket::send_backlog() {
  sender_.send_backlog(socket_.get_send_descriptor());
  if (!is_blocked() || read_clock() < block_time_ + kMaxBlockedTime) return;
  block_time_ = read_clock();
  try {
    socket_.replace_send_buffer();
  } catch (const Error&) {
    return;  // For example at the descriptor limit. The backlog waits for the next attempt.
  }
  sender_.send_backlog(socket_.get_send_descriptor());
}

}  // namespace hst::io
