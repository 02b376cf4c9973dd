#pragma once

#include "bench/harness/peer_message.h"
#include "bench/transports/transport.h"

namespace hst::bench {

// A connection from one peer server to another. It opens with the first send_data(), because all
// servers are listening by then.
class ServerLink final : public StreamHandler {
 public:
  // `first_message` precedes the data.
  ServerLink(Implementation implementation, const TransportConfig& config, const SocketAddress& address,
             std::optional<PeerMessage> first_message = {});

  void send_data(ByteView data);
  void flush_output() { transport_->flush_output(); }
  // The sum of the sizes that the other server has passed to send_acknowledgement().
  std::uint64_t get_acknowledged_size() const { return acknowledged_size_; }
  static void send_acknowledgement(Stream& stream, std::uint64_t size);

  void handle_connect(Stream& stream) override;
  std::size_t handle_data(Stream& stream, ByteView data) override;
  void handle_close(std::string_view) override { stream_ = nullptr; }

 private:
  std::unique_ptr<Transport> transport_;
  std::optional<SocketAddress> unopened_address_;
  Stream* stream_ = nullptr;
  Bytes unsent_data_;
  std::uint64_t acknowledged_size_ = 0;
};

}  // namespace hst::bench
