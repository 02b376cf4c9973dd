#include "connection/handshake_stream.h"

#include "connection/cleartext_mac.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxInputSize = std::size_t{32} << 10;
constexpr std::size_t kMaxPacketDataSize = kBaseDatagramSize - 88;

}  // namespace

HandshakeStream::HandshakeStream(std::unique_ptr<Handshake> handshake, const HandshakePacket& identity,
                                 Handshake::ParameterSource parameter_source, Handshake::KeySource key_source)
    : handshake_(std::move(handshake)), next_packet_(identity) {
  handshake_->set_parameter_source(std::move(parameter_source));
  handshake_->set_key_source(std::move(key_source));
  if (identity.is_from_client) progress_ = handshake_->advance({}, output_);
}

void HandshakeStream::handle_packet(TimePoint now, const HandshakePacket& packet) {
  if (next_packet_.is_from_client) next_packet_.server_route = packet.server_route;
  peer_timestamp_origin_ = now - packet.timestamp;
  if (timestamp_origin_ && packet.echoed_timestamp > 0s) {
    rtt_ = std::clamp<Duration>(now - *timestamp_origin_ - packet.echoed_timestamp, 1us, rtt_.value_or(1s));
  }
  next_packet_.offset = std::clamp<std::size_t>(packet.received_size, next_packet_.offset, output_.size());
  if (!has_new_data(packet) || std::holds_alternative<Handshake::Failed>(progress_)) return;

  const ByteView input = packet.data.subspan(next_packet_.received_size - packet.offset);
  if (!handshake_) {
    progress_ = Handshake::Failed{"the server rejected this side's certificate or handshake"};
  } else if (next_packet_.received_size + input.size() > kMaxInputSize) {
    progress_ = Handshake::Failed{fmt::format("the peer's handshake exceeds {} bytes", kMaxInputSize)};
  } else {
    next_packet_.received_size += input.size();
    progress_ = handshake_->advance(input, output_);
  }
  if (!std::holds_alternative<Handshake::Incomplete>(progress_)) handshake_.reset();
}

void HandshakeStream::send_output(EndpointContext& context, const SocketAddress& destination,
                                  const MacField& cookie, std::size_t size_limit) {
  // A timestamp of zero means none.
  if (!timestamp_origin_) timestamp_origin_ = context.now - 1us;
  HandshakePacket packet = next_packet_;
  packet.cookie = cookie;
  packet.timestamp = context.now - *timestamp_origin_;
  packet.echoed_timestamp = context.now - peer_timestamp_origin_.value_or(context.now);
  do {
    packet.data = ByteView(output_).subspan(packet.offset,
                                            std::min(kMaxPacketDataSize, output_.size() - packet.offset));
    Bytes datagram = encode_with_mac(kPublicMacKey, packet);
    // The padding keeps the server's flight within its amplification limit.
    if (packet.is_from_client && handshake_) datagram.resize(kBaseDatagramSize);
    if (datagram.size() > size_limit) return;
    size_limit -= datagram.size();
    context.send_cleartext(destination, std::move(datagram));
    packet.offset += packet.data.size();
  } while (packet.offset < output_.size());
}

KeyLogRecord HandshakeStream::derive_keys(const std::optional<ConnectionEpoch>& ownership) const {
  const Route client_route = next_packet_.id.client_route;
  // The peer-link flag is unprotected like the routes, and is bound to the secret as the bit above them.
  const Route flagged_route = client_route % kRouteCount + (next_packet_.is_peer_link ? kRouteCount : 0);
  const Secret secret = derive_first_secret(get_result().secret, flagged_route, next_packet_.server_route);
  const auto [connection, epoch] =
      ownership.value_or(ConnectionEpoch{derive_connection_id(secret), Epoch{1}});
  return {connection, epoch, client_route, next_packet_.server_route, secret};
}

}  // namespace hst::core
