#include "io/kernel_socket.h"

#include "wire/packet_header.h"

namespace hst::io {
namespace {

// A link of 1 Gbit/s empties Debian's largest send buffer in this time. One that stays full for longer holds
// datagrams that wait for ARP, and the kernel keeps those for seconds.
constexpr Duration kMaxBlockedTime = std::chrono::milliseconds{4};
// A loop that keeps up has smaller batches. On a contended machine, their wait for the thread's core would
// exceed what the thread saves.
constexpr std::size_t kMinThreadFlowCount = 48;

std::size_t count_flow_changes(std::span<const Transmit> transmits) {
  std::size_t count = 0;
  for (std::uint64_t flow = 0; const Transmit& transmit : transmits)
    count += std::exchange(flow, transmit.flow) != transmit.flow && flow != 0 ? 1 : 0;
  return count;
}

// A commit waits for the packets of peer links, which must not overtake their cleartext handshake.
bool is_client_packet(ByteView datagram) {
  const auto destination =
      core::is_protected_packet(datagram) ? core::decode_destination(datagram) : std::nullopt;
  return destination && !core::is_link_route(destination->route);
}

}  // namespace

KernelSocket::KernelSocket(ReceiveBatch& receive_batch, const SocketConfig& config, Role role)
    : receive_batch_(receive_batch),
      role_(role),
      socket_(role == Role::kPrimary ? config.bind_address : config.alternate_bind_address.value(),
              config.buffer_size),
      sender_(socket_.supports_segmentation_offload(), config.warning_callback) {
  if (config.has_send_thread && role == Role::kPrimary)
    send_thread_ = std::make_unique<SendThread>(socket_.supports_segmentation_offload(), kMaxBlockedTime);
}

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
  if (select_send_thread(datagrams)) {
    send_through_thread(datagrams);
  } else {
    sender_.send_datagrams(socket_.get_send_descriptor(), datagrams);
  }
  if (role_ == Role::kAlternate) sender_.drop_backlog();
  if (is_blocked()) block_time_ = read_clock();
}

bool KernelSocket::select_send_thread(DatagramSequence datagrams) {
  if (!send_thread_) return false;
  // Only `sender_` reports an error, forgets a lost source address and replaces a full send buffer.
  if (send_thread_->get_error_count() != seen_thread_error_count_) {
    send_thread_->wait_until_idle();
    seen_thread_error_count_ = send_thread_->get_error_count();
    return false;
  }
  // While the thread has a backlog, a connection's later packets must follow it.
  return !send_thread_->is_idle() || count_flow_changes(datagrams.transmits) >= kMinThreadFlowCount;
}

void KernelSocket::send_through_thread(DatagramSequence datagrams) {
  while (!datagrams.is_empty()) {
    std::size_t direct_count = 0;
    for (DatagramSequence remainder = datagrams;
         !remainder.is_empty() && !is_client_packet(remainder.take_prefix(1).payloads);)
      ++direct_count;
    if (direct_count > 0) {
      sender_.send_datagrams(socket_.get_send_descriptor(), datagrams.take_prefix(direct_count));
      continue;
    }
    const auto [transmits, payload] = datagrams.take_prefix(1);
    send_thread_->add_datagram(transmits.front(), payload,
                               sender_.get_source_addresses().find_source(transmits.front().destination));
  }
  send_thread_->submit_batch(socket_.get_send_descriptor());
}

std::uint64_t KernelSocket::read_drop_count() const {
  return replaced_socket_drops_ + socket_.read_drop_count() +
         (link_socket_ ? link_socket_->read_drop_count() : 0);
}

SocketStatistics KernelSocket::get_statistics() const {
  return {.receive_drops = read_drop_count(),
          .send_errors = sender_.get_error_count() + (send_thread_ ? send_thread_->get_error_count() : 0)};
}

void KernelSocket::replace_socket(UdpSocket socket) {
  if (send_thread_) send_thread_->wait_until_idle();
  replaced_socket_drops_ = read_drop_count();
  link_socket_.reset();
  socket_ = std::move(socket);
}

void KernelSocket::send_backlog() {
  sender_.send_backlog(socket_.get_send_descriptor());
  if (!is_blocked() || read_clock() < block_time_ + kMaxBlockedTime) return;
  block_time_ = read_clock();
  if (send_thread_) send_thread_->wait_until_idle();
  try {
    socket_.replace_send_buffer();
  } catch (const Error&) {
    return;  // For example at the descriptor limit. The backlog waits for the next attempt.
  }
  sender_.send_backlog(socket_.get_send_descriptor());
}

}  // namespace hst::io
