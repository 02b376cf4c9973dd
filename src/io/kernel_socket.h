#pragma once

#include "hst/event_loop.h"
#include "io/datagram_sender.h"
#include "io/send_thread.h"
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
  ReceiveResult receive_datagrams() override { return receive_from(socket_, seen_drop_count_); }
  bool can_send(const Transmit& transmit) const override;
  void send_datagrams(DatagramSequence datagrams) override;
  SocketStatistics get_statistics() const override;

  const UdpSocket& get_socket() const { return socket_; }
  // See UdpSocket::open_link_socket(). The first socket still sends all datagrams.
  void open_link_socket() { link_socket_.emplace(socket_.open_link_socket()); }
  const std::optional<UdpSocket>& get_link_socket() const { return link_socket_; }
  ReceiveResult receive_link_datagrams() { return receive_from(*link_socket_, seen_link_drop_count_); }
  // Closes the link socket. The backlog and the statistics continue.
  void replace_socket(UdpSocket socket);
  // Whether a backlog waits for the send buffer. The caller must then start no further SendBatch.
  bool is_blocked() const { return sender_.is_blocked(); }
  // Requires is_blocked().
  void send_backlog();

 private:
  ReceiveResult receive_from(const UdpSocket& socket, std::uint32_t& seen_drop_count);
  std::uint64_t read_drop_count() const;
  bool select_send_thread(DatagramSequence datagrams);
  void send_through_thread(DatagramSequence datagrams);

  ReceiveBatch& receive_batch_;
  Role role_;
  UdpSocket socket_;
  std::optional<UdpSocket> link_socket_;
  DatagramSender sender_;
  std::unique_ptr<SendThread> send_thread_;  // It uses the descriptors, so it ends before the sockets.
  std::uint64_t seen_thread_error_count_ = 0;
  TimePoint block_time_;  // Since when the backlog has waited for the current send buffer.
  std::uint32_t seen_drop_count_ = 0;
  std::uint32_t seen_link_drop_count_ = 0;
  std::uint64_t replaced_socket_drops_ = 0;
};

}  // namespace hst::io
