#pragma once

#include "bench/transports/datagram_batches.h"
#include "bench/transports/quic_crypto.h"
#include "bench/transports/quic_send_buffer.h"

namespace hst::bench {

class QuicStream;

// What the connections of one thread share.
struct QuicContext {
  EventLoop& loop;
  QuicCredentials credentials;
  ngtcp2_settings settings;
  bool has_late_acks;  // The ACK of a reply waits for the next order, as HST's does on a path without loss.
  SendQueue send_queue;
  std::vector<QuicStream*> pending_streams;  // Each needs one call of write_packets().
};

// A QUIC connection with one bidirectional stream.
class QuicStream final : public Stream {
 public:
  // The client chooses `connection_id`, and the server adopts it. The client's own ID is empty, because it
  // has a socket to itself.
  QuicStream(QuicContext& context, int descriptor, const sockaddr_in& peer, std::uint64_t connection_id,
             StreamHandler& handler);
  ~QuicStream() override { context_.loop.cancel_timer(timer_); }

  void send_data(ByteView data) override;
  void close_stream() override { is_closed_ = true; }
  void deliver_unread_data() override;

  void read_packet(ByteView packet);
  void write_packets();
  // Whether it is closed and the peer has acknowledged every byte.
  bool is_finished() const { return is_closed_ && output_.is_empty(); }

 private:
  static ngtcp2_callbacks make_callbacks();
  ngtcp2_conn* create_connection(std::uint64_t connection_id);
  void schedule_write();
  void update_timer();
  void set_timer(TimePoint deadline);

  QuicContext& context_;
  StreamHandler& handler_;
  int descriptor_;
  sockaddr_in local_address_{.sin_family = AF_INET};
  sockaddr_in peer_address_;
  ngtcp2_path path_;
  OwnedHandle<ngtcp2_conn*> connection_;
  QuicCrypto crypto_;
  QuicSendBuffer output_;
  Bytes unread_;
  TimerId timer_;
  TimePoint timer_deadline_ = kNever;
  bool is_connected_ = false;
  bool is_closed_ = false;
  bool is_write_pending_ = false;
};

}  // namespace hst::bench
