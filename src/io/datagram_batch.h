// Buffers for recvmmsg and sendmmsg. All sockets of a loop share one of each.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "hst/datagram_socket.h"
#include "io/source_address_table.h"

namespace hst::io {

// What one mmsghdr points to. The control messages are the segment size, the local address, the receive
// timestamp and the drop count.
struct MessageStorage {
  sockaddr_storage address;
  iovec payload;
  alignas(cmsghdr) std::uint8_t
      control[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(timespec))];
};

class ReceiveBatch {
 public:
  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  // Makes the 2 MiB buffer resident now, instead of through page faults during later bursts.
  void prefault_buffer();
  // Calls recvmmsg once and splits coalesced messages. The result is valid until the next call.
  // If the socket has a wildcard address and a fixed port, `sources` gets each datagram's local address.
  std::span<const ReceivedDatagram> receive_datagrams(int descriptor, SourceAddressTable* sources = nullptr);
  // Whether the last call filled every message, so that the socket may have more.
  bool is_full() const { return message_count_ == kMaxMessageCount; }
  // These two describe the last call, which must have returned a datagram.
  std::chrono::system_clock::time_point get_first_receive_time() const { return first_receive_time_; }
  // The socket's total when the last datagram arrived.
  std::uint32_t get_drop_count() const { return drop_count_; }

 private:
  static constexpr int kMaxMessageCount = 32;
  // Receive offload coalesces up to 64 KiB. The excess maps the messages to different cache sets.
  static constexpr std::size_t kMessageCapacity = (64 << 10) + 320;

  void reset_message(int index);

  std::unique_ptr<std::uint8_t[]> buffer_;
  std::array<mmsghdr, kMaxMessageCount> messages_;
  std::array<MessageStorage, kMaxMessageCount> storage_;
  int message_count_ = 0;
  std::chrono::system_clock::time_point first_receive_time_;
  std::uint32_t drop_count_ = 0;
  std::vector<ReceivedDatagram> datagrams_;
};

class SendBatch {
 public:
  // Two full offloaded messages at an MTU of 1,500 bytes.
  static constexpr std::size_t kMaxDatagramCount = 88;

  // Calls `poll_transmit` like Endpoint::poll_transmit until it is empty or the batch has kMaxDatagramCount
  // datagrams. The result is valid until the next call.
  template <typename Function>
  DatagramSequence collect_datagrams(Function poll_transmit) {
    std::size_t count = 0;
    std::size_t size = 0;
    while (count < kMaxDatagramCount) {
      const std::optional<Transmit> transmit =
          poll_transmit(MutableByteView{&buffer_[size], kMaxDatagramSize});
      if (!transmit) break;
      transmits_[count++] = *transmit;
      size += transmit->size;
    }
    return {{transmits_.data(), count}, {buffer_.get(), size}};
  }

 private:
  std::unique_ptr<std::uint8_t[]> buffer_ =
      std::make_unique_for_overwrite<std::uint8_t[]>(kMaxDatagramCount * kMaxDatagramSize);
  std::array<Transmit, kMaxDatagramCount> transmits_;
};

}  // namespace hst::io
