#include "io/datagram_sender.h"

#include <netinet/udp.h>

#include <bit>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/check.h"

namespace hst::io {
namespace {

constexpr std::size_t kMaxMessageSize = 65535 - 40 - 8;  // An IP packet without its IPv6 and UDP headers.
constexpr std::size_t kMaxSegmentCount = 64;             // UDP_MAX_SEGMENTS in the oldest supported kernel.

// The number of leading datagrams that one offloaded message can carry. Only its last may be shorter.
std::size_t count_segments(std::span<const Transmit> transmits) {
  const Transmit& first = transmits.front();
  if (first.flow == 0) return 1;
  std::size_t count = 1;
  for (const Transmit& next : transmits.subspan(1)) {
    if (next.flow != first.flow || next.destination != first.destination || next.size > first.size ||
        count * first.size + next.size > kMaxMessageSize || count == kMaxSegmentCount) {
      break;
    }
    ++count;
    if (next.size < first.size) break;
  }
  return count;
}

void append_control_value(msghdr& message, MessageStorage& storage, int level, int type, const auto& value) {
  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  const std::size_t offset = CMSG_ALIGN(message.msg_controllen);
  std::memcpy(storage.control + offset, &header, sizeof header);
  std::memcpy(storage.control + offset + CMSG_LEN(0), &value, sizeof value);
  message.msg_control = storage.control;
  message.msg_controllen = offset + header.cmsg_len;
}

void append_source_address(msghdr& message, MessageStorage& storage, const IpAddress& source) {
  const auto address = std::bit_cast<in6_addr>(source);
  if (SocketAddress{source}.is_ipv4()) {
    append_control_value(message, storage, SOL_IP, IP_PKTINFO,
                         in_pktinfo{.ipi_spec_dst = {address.s6_addr32[3]}});
  } else {
    append_control_value(message, storage, SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = address});
  }
}

msghdr build_message(DatagramSequence segments, const SourceAddressTable& sources, MessageStorage& storage) {
  const Transmit& first = segments.transmits.front();
  storage.payload = {const_cast<std::uint8_t*>(segments.payloads.data()), segments.payloads.size()};
  msghdr message{.msg_name = &storage.address,
                 .msg_namelen = to_sockaddr(first.destination, storage.address),
                 .msg_iov = &storage.payload,
                 .msg_iovlen = 1};
  if (segments.transmits.size() > 1)
    append_control_value(message, storage, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(first.size));
  if (const auto source = sources.find_source(first.destination))
    append_source_address(message, storage, *source);
  return message;
}

}  // namespace

// Calls sendmmsg once and removes what was sent from `datagrams`. Returns the first message's error, or zero.
// The kernel discards the error of a later message, which is the first of the next call.
int DatagramSender::send_messages(int descriptor, DatagramSequence& datagrams,
                                  bool is_offload_enabled) const {
  std::array<mmsghdr, SendBatch::kMaxDatagramCount> messages;
  std::array<MessageStorage, SendBatch::kMaxDatagramCount> storage;
  std::array<std::size_t, SendBatch::kMaxDatagramCount> end_indices;
  unsigned message_count = 0;
  for (DatagramSequence remainder = datagrams; !remainder.is_empty(); ++message_count) {
    const std::size_t segment_count = is_offload_enabled ? count_segments(remainder.transmits) : 1;
    messages[message_count].msg_hdr =
        build_message(remainder.take_prefix(segment_count), sources_, storage[message_count]);
    end_indices[message_count] = datagrams.transmits.size() - remainder.transmits.size();
  }
  const int sent_count = sendmmsg(descriptor, messages.data(), message_count, MSG_DONTWAIT);
  if (sent_count < 0) return errno;
  datagrams.take_prefix(end_indices[sent_count - 1]);
  return 0;
}

void DatagramSender::send_datagrams(int descriptor, DatagramSequence datagrams) {
  HST_CHECK(backlog_.transmits.size() + datagrams.transmits.size() <= SendBatch::kMaxDatagramCount,
            "cannot send datagram_count={} with backlog_count={}", datagrams.transmits.size(),
            backlog_.transmits.size());
  while (!datagrams.is_empty() && !is_blocked()) {
    int error = send_messages(descriptor, datagrams, is_offload_enabled_);
    if ((error == EIO || error == EINVAL) && is_offload_enabled_ && count_segments(datagrams.transmits) > 1) {
      // The device or route may lack offload. EINVAL also results from an oversized MTU probe or from port
      // zero, so offload is the cause only if the same datagram succeeds without it.
      const int offload_error = std::exchange(error, send_messages(descriptor, datagrams, false));
      if (error == 0) disable_offload(offload_error);
    }
    if (error == EAGAIN) break;
    if (error != 0) drop_datagram(datagrams.take_prefix(1).transmits.front(), error);
  }
  backlog_.transmits.insert(backlog_.transmits.end(), datagrams.transmits.begin(), datagrams.transmits.end());
  backlog_.payloads.insert(backlog_.payloads.end(), datagrams.payloads.begin(), datagrams.payloads.end());
}

void DatagramSender::send_backlog(int descriptor) {
  if (!is_blocked()) return;
  const Backlog backlog = std::exchange(backlog_, {});
  send_datagrams(descriptor, {backlog.transmits, backlog.payloads});
}

void DatagramSender::drop_backlog() {
  for (const Transmit& transmit : backlog_.transmits) drop_datagram(transmit, EAGAIN);
  backlog_ = {};
}

void DatagramSender::drop_datagram(const Transmit& transmit, int error) {
  ++error_count_;
  // The kernel reports a source address that the machine no longer has in these ways.
  if (error == EINVAL || error == ENETUNREACH) sources_.remove_source(transmit.destination);
  // EMSGSIZE is the normal result of an MTU probe that exceeds the local interface's MTU.
  if (error == EMSGSIZE || std::exchange(has_reported_error_, true) || !warning_callback_) return;
  warning_callback_(fmt::format("cannot send a datagram to {}: {}; further send errors are only counted",
                                to_string(transmit.destination), std::system_category().message(error)));
}

void DatagramSender::disable_offload(int error) {
  is_offload_enabled_ = false;
  if (!warning_callback_) return;
  warning_callback_(fmt::format("UDP segmentation offload failed ({}); continuing without it",
                                std::system_category().message(error)));
}

}  // namespace hst::io
