#include "loadtest/proxy/relay_socket.h"

#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "hst/event_loop.h"
#include "support/errors.h"

namespace hst::proxy {
namespace {

constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kMaxUdpPayloadSize = 65507;
constexpr std::size_t kReceiveSize = 65536;
constexpr int kSocketBufferSize = 32 << 20;

// The memory that one msghdr points to.
struct MessageStorage {
  sockaddr_storage address;
  alignas(cmsghdr) std::array<char, 128> control;
};

template <typename Value>
std::optional<Value> find_control_value(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != level || header->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(header), sizeof value);
    return value;
  }
  return std::nullopt;
}

template <typename Value>
void append_control_value(msghdr& message, int level, int type, Value value) {
  auto* header = reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  header->cmsg_len = CMSG_LEN(sizeof value);
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

// The time since the kernel received `message`, limited because the wall clock may step.
Duration get_age(msghdr& message, std::chrono::system_clock::time_point now) {
  const auto timestamp = find_control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!timestamp) return {};
  const Duration age =
      now.time_since_epoch() - std::chrono::seconds{timestamp->tv_sec} - Duration{timestamp->tv_nsec};
  return std::clamp<Duration>(age, {}, std::chrono::seconds{1});
}

// The number of leading datagrams that fit one offloaded send, in which only the last may be shorter.
std::size_t count_segments(std::span<const OutgoingDatagram> datagrams) {
  const OutgoingDatagram& first = datagrams.front();
  const std::size_t segment_size = first.payload.size();
  if (first.offload_group == 0 || segment_size == 0) return 1;
  const std::size_t limit = std::min({datagrams.size(), kMaxSegmentCount, kMaxUdpPayloadSize / segment_size});
  std::size_t count = 1;
  while (count < limit && datagrams[count].offload_group == first.offload_group &&
         datagrams[count - 1].payload.size() == segment_size &&
         datagrams[count].payload.size() <= segment_size) {
    ++count;
  }
  return count;
}

}  // namespace

RelaySocket::RelaySocket(int family)
    : descriptor_(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  if (descriptor_.get() < 0) throw_from_errno("cannot create a UDP socket");
  set_option(SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
  set_option(SOL_SOCKET, SO_SNDBUF, kSocketBufferSize);
  set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(SOL_UDP, UDP_GRO, 1);
}

RelaySocket RelaySocket::bind_address(const SocketAddress& address) {
  RelaySocket socket(address.is_ipv4() ? AF_INET : AF_INET6);
  socket.bind_to(address);
  return socket;
}

RelaySocket RelaySocket::bind_aliases() {
  RelaySocket socket(AF_INET);
  socket.set_option(SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(if_nametoindex("lo")));
  socket.set_option(IPPROTO_IP, IP_PKTINFO, 1);
  socket.bind_to(parse_address("0.0.0.0:0"));
  return socket;
}

void RelaySocket::set_option(int level, int name, int value) {
  if (setsockopt(descriptor_.get(), level, name, &value, sizeof value) != 0) {
    throw_from_errno("cannot set socket option " + std::to_string(name));
  }
}

void RelaySocket::bind_to(const SocketAddress& address) {
  sockaddr_storage storage;
  const unsigned size = to_sockaddr(address, storage);
  if (bind(descriptor_.get(), reinterpret_cast<sockaddr*>(&storage), size) != 0) {
    throw_from_errno("cannot bind " + to_string(address));
  }
}

SocketAddress RelaySocket::get_local_address() const {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  getsockname(descriptor_.get(), reinterpret_cast<sockaddr*>(&storage), &size);
  return from_sockaddr(reinterpret_cast<sockaddr&>(storage));
}

bool RelaySocket::receive_batch(absl::FunctionRef<void(const IncomingDatagram&)> handler) {
  thread_local Bytes buffer(kBatchSize * kReceiveSize);
  std::array<MessageStorage, kBatchSize> storage;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {&buffer[index * kReceiveSize], kReceiveSize};
    messages[index].msg_hdr = {
        &storage[index].address,       sizeof(sockaddr_storage),     &vectors[index], 1,
        storage[index].control.data(), storage[index].control.size()};
  }
  const int count = recvmmsg(descriptor_.get(), messages.data(), kBatchSize, 0, nullptr);
  const auto wall_time = std::chrono::system_clock::now();
  const TimePoint now = read_clock();

  for (auto& [message, size] : std::span(messages).first(std::max(count, 0))) {
    // Non-decreasing arrival times keep the conversion between the clocks from reordering datagrams.
    last_arrival_time_ = std::max(last_arrival_time_, now - get_age(message, wall_time));
    IncomingDatagram datagram{.source = from_sockaddr(*static_cast<sockaddr*>(message.msg_name)),
                              .arrival_time = last_arrival_time_};
    if (const auto info = find_control_value<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO)) {
      datagram.local_ip = ntohl(info->ipi_addr.s_addr);
    }
    const std::size_t segment_size = find_control_value<unsigned>(message, SOL_UDP, UDP_GRO).value_or(size);
    ByteView remaining{static_cast<std::uint8_t*>(message.msg_iov->iov_base), size};
    do {
      datagram.payload = remaining.first(std::min(segment_size, remaining.size()));
      handler(datagram);
      remaining = remaining.subspan(datagram.payload.size());
      datagram.is_continuation = true;
    } while (!remaining.empty());
  }
  return std::cmp_equal(count, kBatchSize);
}

void RelaySocket::send_batch(std::span<const OutgoingDatagram> datagrams) {
  while (!datagrams.empty()) datagrams = datagrams.subspan(send_prefix(datagrams));
}

std::size_t RelaySocket::send_prefix(std::span<const OutgoingDatagram> datagrams) {
  std::array<MessageStorage, kBatchSize> storage;
  std::array<std::array<iovec, kMaxSegmentCount>, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
  unsigned count = 0;
  for (; count < kBatchSize && !datagrams.empty(); ++count) {
    const OutgoingDatagram& first = datagrams.front();
    const std::size_t segment_count = is_offload_enabled_ ? count_segments(datagrams) : 1;
    for (std::size_t index = 0; index < segment_count; ++index) {
      const Bytes& payload = datagrams[index].payload;
      vectors[count][index] = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
    }
    msghdr& message = messages[count].msg_hdr;
    message = {&storage[count].address, to_sockaddr(first.destination, storage[count].address),
               vectors[count].data(), segment_count, storage[count].control.data()};
    if (first.local_ip != 0) {
      append_control_value(message, IPPROTO_IP, IP_PKTINFO,
                           in_pktinfo{.ipi_spec_dst = {htonl(first.local_ip)}});
    }
    if (segment_count > 1) {
      append_control_value(message, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(first.payload.size()));
    }
    datagrams = datagrams.subspan(segment_count);
  }

  const int sent_message_count = sendmmsg(descriptor_.get(), messages.data(), count, 0);
  std::size_t sent_count = 0;
  for (int index = 0; index < sent_message_count; ++index) sent_count += messages[index].msg_hdr.msg_iovlen;
  if (sent_count > 0) return sent_count;

  const std::size_t failed_count = messages[0].msg_hdr.msg_iovlen;
  if (failed_count > 1 && (errno == EIO || errno == EINVAL)) {  // The route's device cannot segment.
    is_offload_enabled_ = false;
    return 0;
  }
  send_error_count_ += failed_count;
  return failed_count;
}

std::uint64_t RelaySocket::get_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return send_error_count_ + values[SK_MEMINFO_DROPS];
}

}  // namespace hst::proxy
