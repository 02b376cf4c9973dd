#include "bench/transports/quic_stream.h"

namespace hst::bench {
namespace {

constexpr std::int64_t kQuicStreamId = 0;  // The client's first bidirectional stream.
constexpr std::uint64_t kQuicWindowSize = 16 << 20;
constexpr Duration kQuicLateAckDelay = std::chrono::milliseconds{250};  // As in HST.

ngtcp2_tstamp read_quic_clock() { return read_clock().time_since_epoch().count(); }

void check_quic_result(ngtcp2_ssize result) {
  if (result < 0)
    throw std::runtime_error(fmt::format("QUIC failed: {}", ngtcp2_strerror(static_cast<int>(result))));
}

ngtcp2_transport_params make_transport_parameters(bool has_late_acks) {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_stream_data_bidi_local = kQuicWindowSize;
  parameters.initial_max_stream_data_bidi_remote = kQuicWindowSize;
  parameters.initial_max_data = kQuicWindowSize;
  parameters.initial_max_streams_bidi = 1;
  // The peer adds it to each probe timeout. The default is 25 ms.
  parameters.max_ack_delay = 4 * NGTCP2_MILLISECONDS;
  if (has_late_acks) parameters.max_ack_delay += kQuicLateAckDelay.count();
  return parameters;
}

}  // namespace

QuicStream::QuicStream(QuicContext& context, int descriptor, const sockaddr_in& peer,
                       std::uint64_t connection_id, StreamHandler& handler)
    : context_(context),
      handler_(handler),
      descriptor_(descriptor),
      peer_address_(peer),
      path_{{reinterpret_cast<sockaddr*>(&local_address_), sizeof local_address_},
            {reinterpret_cast<sockaddr*>(&peer_address_), sizeof peer_address_}},
      connection_(create_connection(connection_id), ngtcp2_conn_del),
      crypto_(context.credentials, connection_.get()) {
  schedule_write();
}

// None of them calls the handler, whose exceptions must not pass through C code.
ngtcp2_callbacks QuicStream::make_callbacks() {
  ngtcp2_callbacks callbacks = QuicCrypto::make_callbacks();
  callbacks.recv_stream_data = [](ngtcp2_conn* connection, std::uint32_t, std::int64_t stream_id,
                                  std::uint64_t, const std::uint8_t* data, std::size_t size, void* self,
                                  void*) {
    Bytes& unread = static_cast<QuicStream*>(self)->unread_;
    unread.insert(unread.end(), data, data + size);
    ngtcp2_conn_extend_max_offset(connection, size);
    return ngtcp2_conn_extend_max_stream_offset(connection, stream_id, size);
  };
  callbacks.acked_stream_data_offset = [](ngtcp2_conn*, std::int64_t, std::uint64_t, std::uint64_t size,
                                          void* self, void*) {
    static_cast<QuicStream*>(self)->output_.mark_acknowledged(size);
    return 0;
  };
  callbacks.recv_retry = ngtcp2_crypto_recv_retry_cb;
  return callbacks;
}

ngtcp2_conn* QuicStream::create_connection(std::uint64_t connection_id) {
  const ngtcp2_cid client_id{};
  ngtcp2_cid server_id;
  ngtcp2_cid_init(&server_id, reinterpret_cast<const std::uint8_t*>(&connection_id), sizeof connection_id);
  const ngtcp2_callbacks callbacks = make_callbacks();
  ngtcp2_transport_params parameters = make_transport_parameters(context_.has_late_acks);
  context_.settings.initial_ts = read_quic_clock();
  ngtcp2_conn* connection = nullptr;
  if (context_.credentials.is_server) {
    parameters.original_dcid = server_id;
#if NGTCP2_VERSION_NUM >= 0x010000
    parameters.original_dcid_present = 1;
#endif
    check_quic_result(ngtcp2_conn_server_new(&connection, &client_id, &server_id, &path_, NGTCP2_PROTO_VER_V1,
                                             &callbacks, &context_.settings, &parameters, nullptr, this));
  } else {
    check_quic_result(ngtcp2_conn_client_new(&connection, &server_id, &client_id, &path_, NGTCP2_PROTO_VER_V1,
                                             &callbacks, &context_.settings, &parameters, nullptr, this));
  }
  return connection;
}

void QuicStream::send_data(ByteView data) {
  output_.append_data(data);
  schedule_write();
}

void QuicStream::deliver_unread_data() {
  if (unread_.empty() || is_closed_) return;
  const auto size = static_cast<std::ptrdiff_t>(handler_.handle_data(*this, unread_));
  unread_.erase(unread_.begin(), unread_.begin() + size);
}

void QuicStream::read_packet(ByteView packet) {
  crypto_.select_keys();
  check_quic_result(ngtcp2_conn_read_pkt(connection_.get(), &path_, nullptr, packet.data(), packet.size(),
                                         read_quic_clock()));
  if (context_.has_late_acks && !unread_.empty() && output_.is_empty()) {
    set_timer(context_.loop.get_time() + kQuicLateAckDelay);
  } else {
    schedule_write();
  }
  if (!is_connected_ && ngtcp2_conn_get_handshake_completed(connection_.get()) != 0) {
    is_connected_ = true;
    if (std::int64_t stream_id = 0; !context_.credentials.is_server)
      check_quic_result(ngtcp2_conn_open_bidi_stream(connection_.get(), &stream_id, nullptr));
    handler_.handle_connect(*this);
  }
  deliver_unread_data();
}

// Omitting ngtcp2_conn_update_pkt_tx_time() turns pacing off, which would only delay orders.
void QuicStream::write_packets() {
  is_write_pending_ = false;
  crypto_.select_keys();
  std::array<std::uint8_t, DatagramBatch::kMaxPayloadSize> packet;
  const ngtcp2_tstamp now = read_quic_clock();
  while (true) {
    const QuicSendBuffer::Vectors vectors = output_.get_unsent_data();
    ngtcp2_ssize data_size = 0;
    const ngtcp2_ssize size =
        ngtcp2_conn_writev_stream(connection_.get(), nullptr, nullptr, packet.data(), packet.size(),
                                  &data_size, NGTCP2_WRITE_STREAM_FLAG_NONE,
                                  vectors.empty() ? -1 : kQuicStreamId, vectors.data(), vectors.size(), now);
    check_quic_result(size);
    if (size == 0) return update_timer();
    if (data_size > 0) output_.mark_sent(data_size);
    context_.send_queue.add_datagram(descriptor_, peer_address_, ByteView{packet}.first(size));
  }
}

void QuicStream::schedule_write() {
  if (!std::exchange(is_write_pending_, true)) context_.pending_streams.push_back(this);
}

// A timer that is too early stays, which is cheaper than moving it for each packet.
void QuicStream::update_timer() {
  const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(connection_.get());
  const TimePoint deadline = expiry == UINT64_MAX ? kNever : TimePoint{Duration{expiry}};
  if (deadline < timer_deadline_ || deadline == kNever) set_timer(deadline);
}

void QuicStream::set_timer(TimePoint deadline) {
  context_.loop.cancel_timer(timer_);
  timer_deadline_ = deadline;
  if (deadline == kNever) return;
  timer_ = context_.loop.add_timer(deadline, [this] {
    timer_deadline_ = kNever;
    check_quic_result(ngtcp2_conn_handle_expiry(connection_.get(), read_quic_clock()));
    schedule_write();
  });
}

}  // namespace hst::bench
