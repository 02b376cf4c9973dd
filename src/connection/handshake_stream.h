#pragma once

#include "base/timers.h"
#include "connection/endpoint_context.h"
#include "crypto/handshake.h"
#include "wire/cleartext_packets.h"

namespace hst::core {

// Carries one side of a Handshake in HandshakePackets (wire-format.md, "Handshake").
class HandshakeStream {
 public:
  // `identity` has the fields that all of this side's packets share.
  HandshakeStream(std::unique_ptr<Handshake> handshake, const HandshakePacket& identity,
                  Handshake::ParameterSource parameter_source, Handshake::KeySource key_source);

  bool has_new_data(const HandshakePacket& packet) const {
    return packet.offset <= next_packet_.received_size &&
           packet.offset + packet.data.size() > next_packet_.received_size;
  }
  // A server that has forgotten the handshake answers a duplicate ClientHello with a different flight.
  bool is_from_other_handshake(const HandshakePacket& packet) const {
    return next_packet_.is_from_client && next_packet_.received_size > 0 &&
           packet.server_route != next_packet_.server_route;
  }
  // Requires !is_from_other_handshake(packet).
  void handle_packet(TimePoint now, const HandshakePacket& packet);
  // Sends what the peer lacks, in datagrams of together at most `size_limit` bytes.
  void send_output(EndpointContext& context, const SocketAddress& destination, const MacField& cookie,
                   std::size_t size_limit);

  const Handshake::Progress& get_progress() const { return progress_; }
  bool is_complete() const { return std::holds_alternative<Handshake::Complete>(progress_); }
  const HandshakePacket& get_identity() const { return next_packet_; }
  bool has_output() const { return !output_.empty(); }
  std::optional<Duration> get_rtt() const { return rtt_; }
  // Both require that the handshake is complete. A resume supplies the `ownership` that it creates.
  const Handshake::Complete& get_result() const { return std::get<Handshake::Complete>(progress_); }
  KeyLogRecord derive_keys(const std::optional<ConnectionEpoch>& ownership) const;

 private:
  std::unique_ptr<Handshake> handshake_;  // Freed when it completes or fails.
  Handshake::Progress progress_;
  Bytes output_;
  HandshakePacket next_packet_;
  std::optional<TimePoint> timestamp_origin_;
  std::optional<TimePoint> peer_timestamp_origin_;
  std::optional<Duration> rtt_;
};

}  // namespace hst::core
