// The control frames of a protected packet (wire-format.md, "Frames").
#pragma once

#include "wire/packet_header.h"

namespace hst::core {

// A random value that only its receiver can return.
using Token = std::array<std::uint8_t, 8>;

// A second vote decides a handoff, so whoever casts one announces the outcome instead.
enum class Vote : std::uint8_t {
  kCommitVote,  // The target's first vote.
  kAbortVote,   // The source's first vote, after it has sent the state.
  kCommitted,
  kAborted,
};
constexpr Vote get_last_enumerator(Vote) { return Vote::kAborted; }
constexpr bool is_outcome(Vote vote) { return vote >= Vote::kCommitted; }

// Two runs of a range list, which alternates between values that are absent and values that are present.
struct RangeStep {
  std::uint32_t gap = 0;
  std::uint32_t length = 0;
  HST_WIRE_FIELDS(gap, length)
};

// What a client needs in order to ask an owner for its final offset.
struct OwnerTicket {
  Incarnation incarnation;
  Secret status_key{};
  std::uint64_t store_position = 0;
  HST_WIRE_FIELDS(incarnation, status_key, store_position)
};

// Asks for a packet in return, with the ACK and the window if the receiver may send them.
struct PingFrame {
  static constexpr std::uint8_t kType = 1;
  HST_WIRE_FIELDS()
};

// The sender of the frame accepts the bytes before `limit`.
struct WindowFrame {
  static constexpr std::uint8_t kType = 2;
  StreamOffset limit;
  HST_WIRE_FIELDS(limit)
};

// Received packets, in descending order from the start of the header's run.
struct SackFrame {
  static constexpr std::uint8_t kType = 3;
  std::vector<RangeStep> steps;
  HST_WIRE_FIELDS(steps)
};

// Asks for a RangeReportFrame. SACKs are void after a handoff, so a sender must learn what to resend.
struct RangeQueryFrame {
  static constexpr std::uint8_t kType = 4;
  HST_WIRE_FIELDS()
};

// The receiver holds the bytes before `contiguous_offset`, and the ranges that ascend from it.
struct RangeReportFrame {
  static constexpr std::uint8_t kType = 5;
  StreamOffset contiguous_offset;
  std::vector<RangeStep> steps;
  HST_WIRE_FIELDS(contiguous_offset, steps)
};

// The packet is padded to `datagram_size`.
struct MtuProbeFrame {
  static constexpr std::uint8_t kType = 6;
  std::uint16_t datagram_size = 0;
  HST_WIRE_FIELDS(datagram_size)
};

struct MtuAckFrame {
  static constexpr std::uint8_t kType = 7;
  std::uint16_t datagram_size = 0;
  HST_WIRE_FIELDS(datagram_size)
};

struct PathChallengeFrame {
  static constexpr std::uint8_t kType = 8;
  Token token{};
  HST_WIRE_FIELDS(token)
};

struct PathResponseFrame {
  static constexpr std::uint8_t kType = 9;
  Token token{};
  HST_WIRE_FIELDS(token)
};

// The server's first frame. It completes the client's handshake.
struct WelcomeFrame {
  static constexpr std::uint8_t kType = 10;
  OwnerTicket ticket;
  HST_WIRE_FIELDS(ticket)
};

// The committed position of the owner's DeliveryStore.
struct StorePositionFrame {
  static constexpr std::uint8_t kType = 11;
  std::uint64_t position = 0;
  HST_WIRE_FIELDS(position)
};

// The sender has ended this epoch and will deliver nothing more in it.
struct CloseFrame {
  static constexpr std::uint8_t kType = 12;
  StreamOffset saved_offset;   // The sender's last ACK.
  bool is_deliberate = false;  // The sender's application closed the connection, or both directions ended.
  bool requests_reply = false;
  std::string_view reason;
  HST_WIRE_FIELDS(saved_offset, is_deliberate, requests_reply, reason)
};

// Source to client.
struct PrepareFrame {
  static constexpr std::uint8_t kType = 13;
  Epoch epoch;
  SocketAddress target_address;
  Route target_route = 0;
  OwnerTicket target_ticket;
  HST_WIRE_FIELDS(epoch, target_address, target_route, target_ticket)
};

// Client to target.
struct ProbeFrame {
  static constexpr std::uint8_t kType = 14;
  Duration timestamp{};
  bool is_source_lost = false;  // A target that lacks the state will never get it.
  HST_WIRE_FIELDS(timestamp, is_source_lost)
};

struct ProbeAckFrame {
  static constexpr std::uint8_t kType = 15;
  Duration timestamp{};
  HST_WIRE_FIELDS(timestamp)
};

// Client to source: the client's consent.
struct ReadyFrame {
  static constexpr std::uint8_t kType = 16;
  Epoch epoch;
  Token path_token{};  // From the target's challenge.
  Duration target_rtt{};
  HST_WIRE_FIELDS(epoch, path_token, target_rtt)
};

struct VoteFrame {
  static constexpr std::uint8_t kType = 17;
  Epoch epoch;
  Vote vote{};
  StreamOffset cutover_offset;  // With a server's commit: the source's last ACK.
  bool requests_reply = false;  // The sender has not received the outcome from the receiver.
  HST_WIRE_FIELDS(epoch, vote, cutover_offset, requests_reply)
};

// An unreliable message on a peer link.
struct DatagramFrame {
  static constexpr std::uint8_t kType = 18;
  ByteView message;
  HST_WIRE_FIELDS(message)
};

// Completes the CloseFrame in the same packet.
struct ReasonFrame {
  static constexpr std::uint8_t kType = 19;
  ReasonCode code{};
  Duration retry_delay{};
  HST_WIRE_FIELDS(code, retry_delay)
};

// Server to client: who answers for the ownership of `epoch`.
struct LogGroupFrame {
  static constexpr std::uint8_t kType = 20;
  Epoch epoch;
  LogGroup group;
  HST_WIRE_FIELDS(epoch, group)
};

// Server to client: the log group has committed nothing for `duration`.
struct StallFrame {
  static constexpr std::uint8_t kType = 21;
  Duration duration{};
  HST_WIRE_FIELDS(duration)
};

// Client to server: the ownership to continue, and the proof that the client may.
struct ResumeFrame {
  static constexpr std::uint8_t kType = 22;
  Epoch epoch;
  Incarnation incarnation;
  Secret secret{};
  StreamOffset final_offset;
  Duration outage_duration{};  // Since the lost owner fell silent. Only for diagnosis.
  HST_WIRE_FIELDS(epoch, incarnation, secret, final_offset, outage_duration)
};

// The sender is overloaded, and the receiver's packets wait for `delay`.
struct QueueDelayFrame {
  static constexpr std::uint8_t kType = 23;
  Duration delay{};
  HST_WIRE_FIELDS(delay)
};

// FEC symbols over the `window_size` stream bytes that precede the packet's segment.
struct FecFrame {
  static constexpr std::uint8_t kType = 24;
  std::uint16_t window_size = 0;
  ByteView symbols;
  HST_WIRE_FIELDS(window_size, symbols)
};

// Server to client: the loss rate of the server's quiet clients, in units of 1/65536.
struct LossRateFrame {
  static constexpr std::uint8_t kType = 25;
  std::uint16_t loss_rate = 0;
  HST_WIRE_FIELDS(loss_rate)
};

// Client to server: since the previous frame, this many trains of packets have lost only their first packet,
// and this many only their last. The server pools them to detect congestion.
struct TrainLossFrame {
  static constexpr std::uint8_t kType = 26;
  std::uint8_t first_lost_count = 0;
  std::uint8_t last_lost_count = 0;
  HST_WIRE_FIELDS(first_lost_count, last_lost_count)
};

// The loss of this path, or of all the sender's similar paths, grows with their rate. The receiver must send
// no redundancy.
struct CongestedFrame {
  static constexpr std::uint8_t kType = 27;
  HST_WIRE_FIELDS()
};

struct ResumeKey {
  std::uint8_t member_index = 0;
  Token issuer_id{};
  Secret secret{};
  HST_WIRE_FIELDS(member_index, issuer_id, secret)
};

// Server to client: the pre-shared keys for a resume of this ownership, at the members of that group.
struct ResumeKeysFrame {
  static constexpr std::uint8_t kType = 28;
  std::uint64_t group_version = 0;
  std::vector<ResumeKey> keys;
  HST_WIRE_FIELDS(group_version, keys)
};

using Frame =
    std::variant<PingFrame, WindowFrame, SackFrame, RangeQueryFrame, RangeReportFrame, MtuProbeFrame,
                 MtuAckFrame, PathChallengeFrame, PathResponseFrame, WelcomeFrame, StorePositionFrame,
                 CloseFrame, PrepareFrame, ProbeFrame, ProbeAckFrame, ReadyFrame, VoteFrame, DatagramFrame,
                 ReasonFrame, LogGroupFrame, StallFrame, ResumeFrame, QueueDelayFrame, FecFrame,
                 LossRateFrame, TrainLossFrame, CongestedFrame, ResumeKeysFrame>;

inline constexpr std::uint8_t kEndOfFrames = 0;

// Appends the frames at the start of `plaintext` to `frames`. Returns the bytes after them, unless malformed.
std::optional<ByteView> decode_frames(ByteView plaintext, std::vector<Frame>& frames);

}  // namespace hst::core
