// The packets that are exchanged without an epoch's keys (wire-format.md, "Cleartext packets").
#pragma once

#include "hst/delivery_store.h"
#include "hst/endpoint_statistics.h"
#include "wire/frames.h"

namespace hst {
constexpr DeliveryState get_last_enumerator(DeliveryState) { return DeliveryState::kDelivered; }
constexpr QueryKind get_last_enumerator(QueryKind) { return QueryKind::kFence; }
constexpr TakeoverResult::Kind get_last_enumerator(TakeoverResult::Kind) {
  return TakeoverResult::Kind::kTakenOver;
}
}  // namespace hst

namespace hst::core {

inline constexpr std::uint8_t kWireVersion = 1;

// As a packet's last field, it covers all preceding bytes.
using MacField = std::array<std::uint8_t, 16>;

// Identifies a handshake at both of its sides.
struct HandshakeId {
  Route client_route = 0;
  Token token{};
  HST_WIRE_FIELDS(client_route, token)
};

// Part of one side's TLS byte stream.
struct HandshakePacket {
  static constexpr std::uint8_t kType = 0x80;
  HandshakeId id;
  bool is_from_client = false;
  bool is_peer_link = false;
  Route server_route = 0;
  MacField cookie{};  // Issued by the server for the client's address, and returned by the client.
  Duration timestamp{};
  Duration echoed_timestamp{};      // The other side's latest, plus the time since it arrived; zero if none.
  std::uint16_t received_size = 0;  // Of the other side's stream.
  std::uint16_t offset = 0;
  ByteView data;
  MacField mac{};
  HST_WIRE_FIELDS(id, is_from_client, is_peer_link, server_route, cookie, timestamp, echoed_timestamp,
                  received_size, offset, data, mac)
};

// Asks the client to repeat its packet with this cookie.
struct RetryPacket {
  static constexpr std::uint8_t kType = 0x81;
  HandshakeId id;
  MacField cookie{};
  MacField mac{};
  HST_WIRE_FIELDS(id, cookie, mac)
};

// The server has no time for the handshake now, and has kept no state.
struct BusyPacket {
  static constexpr std::uint8_t kType = 0x86;
  HandshakeId id;
  Duration retry_delay{};
  MacField mac{};
  HST_WIRE_FIELDS(id, retry_delay, mac)
};

struct StatusQuestion {
  Route client_route = 0;
  Token challenge{};
  bool is_fence = false;
  ConnectionId connection;
  Epoch epoch;
  Incarnation incarnation;
  std::uint64_t first_store_position = 0;
  std::uint64_t last_store_position = 0;
  HST_WIRE_FIELDS(client_route, challenge, is_fence, connection, epoch, incarnation, first_store_position,
                  last_store_position)
};

struct StatusQueryPacket {
  static constexpr std::uint8_t kType = 0x82;
  StatusQuestion question;
  MacField mac{};
  HST_WIRE_FIELDS(question, mac)
};

// The ownership in `question` has ended.
struct StatusReplyPacket {
  static constexpr std::uint8_t kType = 0x83;
  StatusQuestion question;
  DeliveryState state{};
  StreamOffset end_offset;
  MacField mac{};
  HST_WIRE_FIELDS(question, state, end_offset, mac)
};

// To a member of a log group. `kind` replaces the question's `is_fence`.
struct GroupQueryPacket {
  static constexpr std::uint8_t kType = 0x84;
  StatusQuestion question;
  QueryKind kind{};
  Duration failover_timeout{};
  std::uint64_t group_version = 0;
  std::uint8_t member_index = 0;  // Of the receiver, in that version.
  MacField mac{};
  HST_WIRE_FIELDS(question, kind, failover_timeout, group_version, member_index, mac)
};

// Unless `state` is kPending, a committed fence has ended the ownership in `question`.
struct GroupReplyPacket {
  static constexpr std::uint8_t kType = 0x85;
  // As the `end_offset` of a pending answer: the sender has just had a message from the owner.
  static constexpr StreamOffset kOwnerIsActive{1};
  // Likewise: the owner has been silent to the sender for the query's `failover_timeout`.
  static constexpr StreamOffset kOwnerIsLost{2};
  StatusQuestion question;
  std::uint64_t group_version = 0;  // That of `newer_group` if it has members, and otherwise the query's.
  std::uint8_t member_index = 0;    // Of the sender, in that version.
  DeliveryState state{};
  StreamOffset end_offset;
  LogGroup newer_group;  // Without members, unless the sender knows a later version.
  MacField mac{};
  HST_WIRE_FIELDS(question, group_version, member_index, state, end_offset, newer_group, mac)
};

// To a member of a log group, about a fenced ownership. The question's challenge identifies the requester.
struct TakeoverQueryPacket {
  static constexpr std::uint8_t kType = 0x87;
  StatusQuestion question;
  Epoch ticket_epoch;
  MacField mac{};
  HST_WIRE_FIELDS(question, ticket_epoch, mac)
};

// A TakeoverResult that is not pending.
struct TakeoverReplyPacket {
  static constexpr std::uint8_t kType = 0x88;
  StatusQuestion question;
  TakeoverResult::Kind kind{};
  bool is_owner_active = false;
  Epoch epoch;
  Incarnation log;
  std::uint64_t first_position = 0;
  Secret masked_status_key{};  // See mask_status_key().
  LogGroup group;
  MacField mac{};
  HST_WIRE_FIELDS(question, kind, is_owner_active, epoch, log, first_position, masked_status_key, group, mac)
};

// A GroupQueryPacket for a fence, from a client that has closed the connection and will not resume it.
struct CloseQueryPacket {
  static constexpr std::uint8_t kType = 0x89;
  StatusQuestion question;
  ReasonCode reason_code{};
  std::uint64_t group_version = 0;
  std::uint8_t member_index = 0;
  MacField mac{};
  HST_WIRE_FIELDS(question, reason_code, group_version, member_index, mac)
};

using CleartextPacket =
    std::variant<HandshakePacket, RetryPacket, StatusQueryPacket, StatusReplyPacket, GroupQueryPacket,
                 GroupReplyPacket, BusyPacket, TakeoverQueryPacket, TakeoverReplyPacket, CloseQueryPacket>;

template <WireMessage PacketType>
Bytes encode_cleartext_packet(const PacketType& packet) {
  std::array<std::uint8_t, kBaseDatagramSize> buffer{};
  Writer writer(buffer);
  writer.write_fixed<1>(PacketType::kType);
  writer.write_fixed<1>(kWireVersion);
  writer.write(packet);
  return {buffer.data(), buffer.data() + writer.get_size()};
}

// Bytes after the packet are padding.
std::variant<CleartextPacket, DropReason> decode_cleartext_packet(ByteView datagram);

}  // namespace hst::core
