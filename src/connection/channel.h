#pragma once

#include "connection/endpoint_context.h"
#include "crypto/erasing.h"
#include "handoff/vote_exchange.h"
#include "loss_recovery/received_packets.h"
#include "stream/stream.h"

namespace hst::core {

enum class Side : std::uint8_t { kClient, kServer };

// Numbers, protects and replay-checks the packets of one epoch between a client and one server.
class Channel {
 public:
  Channel(EndpointContext& context, Side side, const KeyLogRecord& keys, const SocketAddress& peer_address);

  // Returns the packet if it belongs to this channel and is authentic. It may still be a duplicate.
  std::optional<Packet> open_packet(EndpointContext& context, ByteView datagram, const Stream& stream) const;
  bool is_duplicate(const Packet& packet) const {
    return !is_newest(packet) && received_.is_duplicate(packet.header.number);
  }
  bool is_newest(const Packet& packet) const { return packet.header.number >= received_end_; }
  bool is_in_order(const Packet& packet) const { return packet.header.number == received_end_; }
  // The packets that a newest `packet` has skipped.
  std::uint64_t get_gap_size(const Packet& packet) const { return packet.header.number - received_end_; }
  // A packet that is not kept is never SACKed.
  void record_packet(TimePoint now, const Packet& packet, bool is_kept);
  void forget_packet_gaps() { received_.forget_gaps(); }

  // The next two packets will answer a path challenge with `token`. A client that has lost its path gets few
  // challenges.
  void set_path_response(const Token& token) {
    path_response_ = token;
    path_response_count_ = 2;
  }
  // A packet that starts with a frame must be sent; any other may be discarded.
  OutgoingPacket start_packet(EndpointContext& context, const Stream& stream);
  void add_acknowledgement(TimePoint now, OutgoingPacket& packet);
  // Returns the size of the datagram.
  std::size_t seal_packet(EndpointContext& context, OutgoingPacket& packet, MutableByteView buffer);
  // Adds the votes to a packet without stream data, and seals it. Returns nothing if no frame is due.
  std::optional<Transmit> send_control_packet(EndpointContext& context, const Stream& stream,
                                              OutgoingPacket& packet, MutableByteView buffer);

  Epoch get_epoch() const { return epoch_; }
  // The secret that OFFER carries. The target and the client bind it to the target's incarnation.
  Secret derive_offer_secret(Epoch attempt_epoch) const;
  Route get_peer_route() const { return peer_route_; }
  const SocketAddress& get_peer_address() const { return peer_address_; }
  void set_peer_address(const SocketAddress& address) { peer_address_ = address; }
  TimePoint get_last_segment_time() const { return received_.get_segment_time(); }
  TimePoint get_last_receive_time() const { return last_receive_time_; }
  EpochVotes& get_votes() { return votes_; }
  const EpochVotes& get_votes() const { return votes_; }

 private:
  struct Keys {
    PacketKey receive;
    PacketKey send;
  };

  Keys derive_keys(PacketNumber number) const;
  void update_send_key();
  bool has_receive_key(PacketNumber number) const;

  Erasing<Keys> keys_;  // For the packets numbered received_end_ and next_number_.
  Epoch epoch_;
  Route peer_route_;
  SocketAddress peer_address_;
  Side side_;
  bool is_peer_wide_ = true;  // The peer may have too much outstanding to expand a narrow acknowledgement.
  Token path_response_;
  TimePoint last_receive_time_;
  PacketNumber next_number_;
  PacketNumber segment_end_;  // After the last packet sent with a segment.
  PacketNumber sacked_end_;
  PacketNumber received_end_;
  [[no_unique_address]] ReceivedPackets received_;  // The next member uses its padding.
  std::uint8_t path_response_count_ = 0;
  EpochVotes votes_;
  Erasing<Secret> secret_;
};

}  // namespace hst::core
