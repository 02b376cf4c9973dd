#include "io/datagram_batch.h"

#include <netinet/udp.h>

#include <bit>
#include <cstring>

#include "io/descriptor.h"

namespace hst::io {
namespace {

struct MessageMetadata {
  std::size_t segment_size = 0;
  std::optional<IpAddress> local_ip;
  timespec receive_time{};
  std::uint32_t drop_count = 0;
};

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

MessageMetadata read_metadata(mmsghdr& message) {
  MessageMetadata metadata{.segment_size = message.msg_len};
  msghdr* header = &message.msg_hdr;
  for (cmsghdr* control = CMSG_FIRSTHDR(header); control != nullptr; control = CMSG_NXTHDR(header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      metadata.segment_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      metadata.receive_time = read_control_value<timespec>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
      metadata.drop_count = read_control_value<std::uint32_t>(control);
    } else if (control->cmsg_level == SOL_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      metadata.local_ip = std::bit_cast<IpAddress>(read_control_value<in6_pktinfo>(control).ipi6_addr);
    } else if (control->cmsg_level == SOL_IP && control->cmsg_type == IP_PKTINFO) {
      const sockaddr_in address{.sin_family = AF_INET,
                                .sin_addr = read_control_value<in_pktinfo>(control).ipi_spec_dst};
      metadata.local_ip = from_sockaddr(std::bit_cast<sockaddr>(address)).ip;
    }
  }
  return metadata;
}

}  // namespace

ReceiveBatch::ReceiveBatch()
    : buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kMaxMessageCount * kMessageCapacity)) {
  for (int index = 0; index < kMaxMessageCount; ++index) reset_message(index);
}

void ReceiveBatch::prefault_buffer() { std::memset(buffer_.get(), 0, kMaxMessageCount * kMessageCapacity); }

void ReceiveBatch::reset_message(int index) {
  MessageStorage& storage = storage_[index];
  storage.payload = {&buffer_[index * kMessageCapacity], kMessageCapacity};
  messages_[index].msg_hdr = {.msg_name = &storage.address,
                              .msg_namelen = sizeof storage.address,
                              .msg_iov = &storage.payload,
                              .msg_iovlen = 1,
                              .msg_control = storage.control,
                              .msg_controllen = sizeof storage.control};
}

std::span<const ReceivedDatagram> ReceiveBatch::receive_datagrams(int descriptor,
                                                                  SourceAddressTable* sources) {
  datagrams_.clear();
  // An unconnected socket without IP_RECVERR reports no ICMP errors, so a peer cannot cause a failure here.
  message_count_ = recvmmsg(descriptor, messages_.data(), kMaxMessageCount, MSG_DONTWAIT, nullptr);
  if (message_count_ < 0 && errno != EAGAIN && errno != EINTR) throw_system_error(errno, "receive datagrams");

  for (int index = 0; index < message_count_; ++index) {
    const SocketAddress source = from_sockaddr(reinterpret_cast<const sockaddr&>(storage_[index].address));
    ByteView remainder{&buffer_[index * kMessageCapacity], messages_[index].msg_len};
    const auto [segment_size, local_ip, receive_time, drop_count] = read_metadata(messages_[index]);
    if (index == 0) {
      first_receive_time_ = std::chrono::system_clock::time_point{std::chrono::seconds{receive_time.tv_sec} +
                                                                  Duration{receive_time.tv_nsec}};
    }
    drop_count_ = drop_count;
    if (local_ip && sources != nullptr) sources->set_source(source, *local_ip);
    do {  // An empty datagram is returned too, so that it counts toward the caller's work limit.
      datagrams_.push_back({source, remainder.first(std::min(segment_size, remainder.size()))});
      remainder = remainder.subspan(datagrams_.back().payload.size());
    } while (!remainder.empty());
    reset_message(index);
  }
  return datagrams_;
}

}  // namespace hst::io

namespace hst {

DatagramSequence DatagramSequence::take_prefix(std::size_t datagram_count) {
  std::size_t size = 0;
  for (const Transmit& transmit : transmits.first(datagram_count)) size += transmit.size;
  const DatagramSequence prefix{transmits.first(datagram_count), payloads.first(size)};
  *this = {transmits.subspan(datagram_count), payloads.subspan(size)};
  return prefix;
}

}  // namespace hst
