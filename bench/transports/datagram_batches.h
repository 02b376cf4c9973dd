// recvmmsg and sendmmsg for the peers on UDP.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <utility>

#include "bench/transports/sockets.h"
#include "hst/types.h"

namespace hst::bench {

struct DatagramBatch {
  static constexpr std::size_t kCapacity = 64;
  // One log commit can then cover as many orders as it does for TCP, whose poll returns up to 256 sockets.
  static constexpr int kMaxCallCount = 4;
  static constexpr std::size_t kMaxPayloadSize = 1472;

  DatagramBatch() {
    for (std::size_t index = 0; index < kCapacity; ++index) {
      vectors[index] = {payloads[index].data(), kMaxPayloadSize};
      messages[index].msg_hdr = {&addresses[index], sizeof(sockaddr_in), &vectors[index], 1};
    }
  }

  // Calls `handle_datagram` with each sender and payload.
  void receive_datagrams(int descriptor, const auto& handle_datagram) {
    int count = kCapacity;
    for (int call_count = 0; call_count < kMaxCallCount && count == kCapacity; ++call_count) {
      count = recvmmsg(descriptor, messages.data(), kCapacity, 0, nullptr);
      for (int index = 0; index < count; ++index)
        handle_datagram(addresses[index], ByteView{payloads[index].data(), messages[index].msg_len});
    }
  }

  std::array<std::array<std::uint8_t, kMaxPayloadSize>, kCapacity> payloads;
  std::array<sockaddr_in, kCapacity> addresses;
  std::array<iovec, kCapacity> vectors;
  std::array<mmsghdr, kCapacity> messages;
};

class SendQueue {
 public:
  void add_datagram(int descriptor, const sockaddr_in& address, ByteView data) {
    check_condition(data.size() <= DatagramBatch::kMaxPayloadSize, "a message exceeds one datagram");
    if (descriptor != descriptor_ || count_ == DatagramBatch::kCapacity) send_datagrams();
    descriptor_ = descriptor;
    std::copy(data.begin(), data.end(), batch_.payloads[count_].begin());
    batch_.addresses[count_] = address;
    batch_.vectors[count_++].iov_len = data.size();
  }

  // A datagram that fails counts as lost.
  void send_datagrams() {
    if (count_ > 0) sendmmsg(descriptor_, batch_.messages.data(), std::exchange(count_, 0), 0);
  }

 private:
  DatagramBatch batch_;
  int descriptor_ = -1;
  unsigned count_ = 0;
};

}  // namespace hst::bench
