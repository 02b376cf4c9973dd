#include "connection/channel.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

static_assert(OutgoingPacket::kTrailerSize == kTagSize);

// Half of the distance that a narrow field can span, which leaves the other half for reordering.
constexpr std::uint64_t kMaxNarrowSpan = 1 << 14;

std::uint64_t get_key_generation(PacketNumber number) { return number.get_value() / kPacketsPerKey; }

}  // namespace

Channel::Channel(EndpointContext& context, Side side, const KeyLogRecord& keys,
                 const SocketAddress& peer_address)
    : epoch_(keys.epoch),
      peer_route_((side == Side::kClient ? keys.server_route : keys.client_route) % kRouteCount),
      peer_address_(peer_address),
      side_(side),
      last_receive_time_(context.now),
      secret_(keys.secret) {
  keys_ = derive_keys(PacketNumber{0});
  if (context.config.key_log_callback) context.config.key_log_callback(keys);
}

Channel::Keys Channel::derive_keys(PacketNumber number) const {
  const EpochKeys keys = derive_epoch_keys(secret_, get_key_generation(number));
  if (side_ == Side::kClient) return {.receive = keys.server_to_client, .send = keys.client_to_server};
  return {.receive = keys.client_to_server, .send = keys.server_to_client};
}

bool Channel::has_receive_key(PacketNumber number) const {
  return get_key_generation(number) == get_key_generation(received_end_);
}

Secret Channel::derive_offer_secret(Epoch attempt_epoch) const {
  return derive_next_secret(secret_, attempt_epoch, Incarnation{});
}

std::optional<Packet> Channel::open_packet(EndpointContext& context, ByteView datagram,
                                           const Stream& stream) const {
  Reader reader(datagram);
  Packet packet{
      .header = decode_header(reader, {.number = received_end_,
                                       .segment_offset = stream.get_receive_buffer().get_contiguous_offset(),
                                       .saved_offset = stream.get_send_buffer().get_saved_offset(),
                                       .run_end = segment_end_})};
  const ByteView ciphertext = reader.get_remainder();
  if (ciphertext.size() < kTagSize || packet.header.destination.epoch_tag != get_epoch_tag(epoch_))
    return std::nullopt;
  if (context.plaintext.size() < ciphertext.size()) context.plaintext.resize(ciphertext.size());
  const PacketNumber number = packet.header.number;
  const PacketKey key = has_receive_key(number) ? keys_.receive : derive_keys(number).receive;
  if (!context.cipher.open(key, number.get_value(), make_associated_data(packet.header), ciphertext,
                           context.plaintext.data())) {
    return std::nullopt;
  }
  packet.data = {context.plaintext.data(), ciphertext.size() - kTagSize};
  if (!packet.header.has_frames) return packet;

  context.received_frames.clear();
  const std::optional<ByteView> data = decode_frames(packet.data, context.received_frames);
  if (!data) return std::nullopt;
  packet.frames = context.received_frames;
  packet.data = *data;
  return packet;
}

void Channel::record_packet(TimePoint now, const Packet& packet, bool is_kept) {
  if (is_kept) received_.insert(packet.header, now);
  if (!is_newest(packet)) return;
  const PacketNumber received_end = packet.header.number + 1;
  if (!has_receive_key(received_end)) keys_.receive = derive_keys(received_end).receive;
  received_end_ = received_end;
  last_receive_time_ = now;
  if (const auto& acknowledgement = packet.header.acknowledgement) {
    sacked_end_ = std::min(acknowledgement->run_end, next_number_);
    is_peer_wide_ = packet.header.is_wide;
  }
}

OutgoingPacket Channel::start_packet(EndpointContext& context, const Stream& stream) {
  const SendBuffer& buffer = stream.get_send_buffer();
  const bool is_wide = std::max(next_number_ - sacked_end_,
                                buffer.get_end_offset() - buffer.get_saved_offset()) >= kMaxNarrowSpan;
  OutgoingPacket packet(context.frame_buffer);
  packet.header.destination = {peer_route_, get_epoch_tag(epoch_)};
  packet.header.is_wide = is_wide;
  packet.header.number = next_number_;
  if (path_response_count_ > 0) {
    --path_response_count_;
    packet.frames.write_tagged(PathResponseFrame{path_response_});
  }
  return packet;
}

void Channel::update_send_key() {
  if (next_number_.get_value() % kPacketsPerKey == 0) keys_.send = derive_keys(next_number_).send;
}

void Channel::add_acknowledgement(TimePoint now, OutgoingPacket& packet) {
  packet.header.acknowledgement = {.is_wide = is_peer_wide_};
  received_.write_sack(packet, now);
}

std::size_t Channel::seal_packet(EndpointContext& context, OutgoingPacket& packet, MutableByteView buffer) {
  HST_CHECK(packet.header.number == next_number_, "packet_number={} would reuse a nonce; next_number={}",
            packet.header.number.get_value(), next_number_.get_value());
  next_number_ = next_number_ + 1;
  if (packet.header.segment) segment_end_ = next_number_;

  Writer writer(buffer);
  packet.header.has_frames = packet.frames.get_size() > 0;
  encode_header(packet.header, writer);
  const std::size_t header_size = writer.get_size();
  if (packet.header.has_frames) {
    writer.write_raw(packet.frames.get_bytes());
    writer.write_fixed<1>(kEndOfFrames);
    writer.write_raw(packet.data);
    writer.write_zeros(packet.padding_size);
  }
  // Stream data alone is encrypted straight from the send buffer.
  const ByteView plaintext = packet.header.has_frames ? writer.get_bytes().subspan(header_size) : packet.data;
  context.cipher.seal(keys_.send, packet.header.number.get_value(), make_associated_data(packet.header),
                      plaintext, buffer.data() + header_size);
  update_send_key();
  return header_size + plaintext.size() + kTagSize;
}

std::optional<Transmit> Channel::send_control_packet(EndpointContext& context, const Stream& stream,
                                                     OutgoingPacket& packet, MutableByteView buffer) {
  if (packet.frames.get_size() == 0 && context.now < votes_.get_deadline()) return std::nullopt;
  votes_.write_frames(context.now, stream, packet.frames);
  return Transmit{peer_address_, seal_packet(context, packet, buffer)};
}

}  // namespace hst::core
