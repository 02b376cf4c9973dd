#pragma once

#include "hst/event_loop.h"
#include "io/datagram_sender.h"
#include "io/udp_socket.h"

namespace hst::io {

// The DatagramSocket of the kernel's UDP stack.
class KernelSocket final : public DatagramSocket {
 public:
  enum class Role : std::uint8_t {
    kPrimary,    // Sends to every address, and keeps the datagrams that a full buffer rejects.
    kAlternate,  // Sends only to its own address family, and drops those datagrams.
  };

  // Binds the address that `config` has for `role`. Throws Error.
  KernelSocket(ReceiveBatch& receive_batch, const SocketConfig& config, Role role);

  int get_descriptor() const override { return socket_.get_descriptor(); }
  ReceiveResult receive_datagrams() override;
  bool can_send(const Transmit& transmit) const override;
  void send_datagrams(DatagramSequence datagrams) override;
  SocketStatistics get_statistics() const override;

  const UdpSocket& get_socket() const { return socket_; }
  // The backlog and the statistics continue.
  void replace_socket(UdpSocket socket);
  // Whether a backlog waits for the send buffer. The caller must then start no further SendBatch.
  bool is_blocked() const { return sender_.is_blocked(); }
  // Requires is_blocked().
  void send_backlog();

 private:
  ReceiveBatch& receive_batch_;
  Role role_;
  UdpSocket socket_;
  DatagramSender sender_;
  TimePoint block_time_;  // Since when the backlog has waited for the current send buffer.
  std::uint32_t seen_drop_count_ = 0;
  std::uint64_t replaced_socket_drops_ = 0;
};

}  // namespace hst::io
