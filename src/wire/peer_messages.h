// The messages that servers exchange on a peer link (protocol.md, "Peer links").
#pragma once

#include "wire/handshake_parameters.h"

namespace hst::core {

// Identifies a handoff attempt, and the ownership that results from it.
struct ConnectionEpoch {
  ConnectionId connection;
  Epoch epoch;
  HST_WIRE_FIELDS(connection, epoch)

  auto operator<=>(const ConnectionEpoch&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ConnectionEpoch& key) {
    return Hash::combine(std::move(hash), key.connection.get_value(), key.epoch.get_value());
  }
};

enum class Direction : std::uint8_t { kFromClient, kToClient };
constexpr Direction get_last_enumerator(Direction) { return Direction::kToClient; }

struct LossCounts {
  std::uint32_t lost = 0;
  std::uint32_t total = 0;
  HST_WIRE_FIELDS(lost, total)
};

// What a sender has learned about its path.
struct PathEstimate {
  Duration rtt{};
  std::uint32_t congestion_window = 0;  // Zero if no congestion has been measured.
  std::uint16_t loss_rate = 0;          // In units of 1/65536.
  LossCounts loss_counts;
  HST_WIRE_FIELDS(rtt, congestion_window, loss_rate, loss_counts)
};

inline constexpr std::size_t kMaxApplicationStateSize = std::size_t{16} << 20;

// All of a frozen connection but its buffered bytes, which precede it as ChunkMessages.
struct TransferredState {
  StreamOffset delivered_offset;  // The cutover: the source delivered the bytes before it.
  StreamOffset received_offset;   // The end of the unread bytes.
  StreamOffset receive_limit;     // The window that the source advertised.
  bool has_received_fin = false;  // At `received_offset`.
  StreamOffset saved_offset;
  StreamOffset sent_offset;
  StreamOffset written_offset;
  StreamOffset send_limit;       // The window that the client advertised.
  bool has_written_fin = false;  // At `written_offset`.
  PathEstimate path;
  Token path_token{};
  Incarnation source_incarnation;
  std::uint64_t source_position = 0;  // After the source's records of this connection.
  ByteView application_state;
  HST_WIRE_FIELDS(delivered_offset, received_offset, receive_limit, has_received_fin, saved_offset,
                  sent_offset, written_offset, send_limit, has_written_fin, path, path_token,
                  source_incarnation, source_position, application_state)
};

struct OfferMessage {
  static constexpr std::uint8_t kType = 1;
  Secret secret{};
  Route client_route = 0;
  Duration client_rtt{};
  std::uint64_t buffered_size = 0;
  ClientProperties client;
  std::string_view application_protocol;
  std::uint32_t state_version = 0;
  Duration max_commit_lag{};  // As in HandoffTarget.
  HST_WIRE_FIELDS(secret, client_route, client_rtt, buffered_size, client, application_protocol,
                  state_version, max_commit_lag)
};

struct AcceptMessage {
  static constexpr std::uint8_t kType = 2;
  Route target_route = 0;
  OwnerTicket target_ticket;
  LogGroup target_group;   // Without members if the target's store is not replicated.
  Duration queue_delay{};  // See HandoffCredit::get_queue_delay.
  HST_WIRE_FIELDS(target_route, target_ticket, target_group, queue_delay)
};

// Aborts the attempt: the target rejects the offer, or the state, instead of voting to commit.
struct RefuseMessage {
  static constexpr std::uint8_t kType = 3;
  Reason reason;
  HST_WIRE_FIELDS(reason)
};

// Buffered or forwarded stream bytes.
struct ChunkMessage {
  static constexpr std::uint8_t kType = 4;
  Direction direction{};
  StreamOffset base_offset;  // The source no longer needs the bytes before it.
  StreamOffset offset;
  bool has_fin = false;
  ByteView data;
  bool is_forwarded = false;  // It reached the source after STATE had left.
  HST_WIRE_FIELDS(direction, base_offset, offset, has_fin, data, is_forwarded)
};

struct StateMessage {
  static constexpr std::uint8_t kType = 5;
  TransferredState state;
  // The source's log has not committed `state.source_position` yet, so the client must not learn the target's
  // vote.
  bool is_provisional = false;
  HST_WIRE_FIELDS(state, is_provisional)
};

struct VoteMessage {
  static constexpr std::uint8_t kType = 6;
  Vote vote{};
  HST_WIRE_FIELDS(vote)
};

// The target has voted to commit, but will never activate or confirm. This is not a vote.
// From the source, it means that no EndRequestMessage follows.
struct ForgottenMessage {
  static constexpr std::uint8_t kType = 7;
  HST_WIRE_FIELDS()
};

// In ascending order of effect.
enum class EndKind : std::uint8_t { kFinish, kClose, kAbort };
constexpr EndKind get_last_enumerator(EndKind) { return EndKind::kAbort; }

// The source's application has called finish(), close() or abort() after the freeze.
struct EndRequestMessage {
  static constexpr std::uint8_t kType = 8;
  EndKind kind{};
  Reason reason;
  HST_WIRE_FIELDS(kind, reason)
};

// From one ReplicatedStore to another. It belongs to no attempt.
struct StoreMessage {
  static constexpr std::uint8_t kType = 9;
  ByteView data;
  HST_WIRE_FIELDS(data)
};

// Follows a provisional StateMessage, once the source's log has committed its position.
struct StateCommittedMessage {
  static constexpr std::uint8_t kType = 10;
  HST_WIRE_FIELDS()
};

// A part of a StoreMessage's data, which other messages may overtake.
struct BackgroundMessage {
  static constexpr std::uint8_t kType = 11;
  bool is_last = false;
  ByteView data;
  HST_WIRE_FIELDS(is_last, data)
};

// Lets the receiver issue the keys with which its clients resume at the sender. It belongs to no attempt.
struct ResumeSecretMessage {
  static constexpr std::uint8_t kType = 12;
  Token issuer_id{};
  Secret secret{};
  HST_WIRE_FIELDS(issuer_id, secret)
};

struct PeerMessage {
  using Body = std::variant<OfferMessage, AcceptMessage, RefuseMessage, ChunkMessage, StateMessage,
                            VoteMessage, ForgottenMessage, EndRequestMessage, StoreMessage,
                            StateCommittedMessage, BackgroundMessage, ResumeSecretMessage>;
  ConnectionEpoch attempt;
  Body body;
};

// No message is larger than its data or application state by more than this.
inline constexpr std::size_t kMaxPeerMessageOverhead = 640;

// Encodes the message, prefixed with its size, into `buffer`, which grows as needed.
ByteView encode_peer_message(const PeerMessage& message, Bytes& buffer);
// The size, prefix included, of the first message in `input`; zero if that message is incomplete.
std::size_t get_peer_message_size(ByteView input);
// Decodes exactly one message.
std::optional<PeerMessage> decode_peer_message(ByteView input);

}  // namespace hst::core
