// What an Endpoint needs from a store that keeps its log on several servers. ReplicatedLog implements it.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "hst/address.h"
#include "hst/delivery_store.h"
#include "hst/reason.h"

namespace hst {

struct LogMember {
  std::string name;
  SocketAddress public_address;

  bool operator==(const LogMember&) const = default;
};

// The servers that answer for the log of one incarnation.
struct LogGroup {
  static constexpr std::size_t kMaxReplicaCount = 5;
  // A silent owner stays in the group beside its replacement.
  static constexpr std::size_t kMaxMemberCount = kMaxReplicaCount + 1;

  std::uint64_t version = 0;       // Zero until the group exists. Increases with each change of `members`.
  std::vector<LogMember> members;  // The owner's node is the first.
};

// The records of `incarnation` before `position`.
struct LogPosition {
  Incarnation incarnation;  // Zero if there is no such log.
  std::uint64_t position = 0;
};

// The first record of an ownership.
struct ActivationRecord {
  StreamOffset begin_offset;  // Of the first byte that the ownership can deliver.
  LogPosition predecessor;    // Committed, and after every delivery record of the previous ownership.
  // Set if the client may resume the connection. Only such an ownership has the next two kinds of record.
  std::optional<Secret> resume_secret_hash;
};

// The application wrote `data` at `offset`, which is the end of the ownership's previous OutputRecord if it
// has one. Its first one is in the batch of its activation.
struct OutputRecord {
  StreamOffset saved_offset;  // The client has the bytes before it. At most `offset`.
  StreamOffset offset;
  ByteView data;
  bool has_fin = false;
};

// The session's state. It is current until the ownership's next DeliveryRecord or OutputRecord.
struct StateRecord {
  bool is_checkpoint = false;  // Replaces the earlier checkpoint and changes. Otherwise `data` is a change.
  std::uint32_t version = 0;
  ByteView data;  // An empty change is not kept.
};

// The last record of an ownership.
struct EndRecord {
  // What a client may still ask for.
  enum class Retention : std::uint8_t { kNothing, kEndOffset, kState };
  Retention retention = Retention::kState;
};

enum class CloseCause : std::uint8_t;

// What an ownership knows of its connection's session: docs/concepts/session-events.md.
struct SessionRecord {
  // kConfirmation follows kEnd, once the application has applied that. Its other fields are empty.
  enum class Kind : std::uint8_t { kStart, kUpdate, kEnd, kConfirmation };
  Kind kind = Kind::kUpdate;
  std::string_view account;  // In an update, empty if the session has ended or is another ownership's.
  StreamOffset offset;       // The delivered bytes end here.
  CloseCause cause{};        // In an update, that of the end if no ownership follows.
  ReasonCode reason_code = ReasonCode::kUnspecified;
  ByteView handoff_target;  // The encoded ownership that may follow, or empty.
};

struct OwnershipRecord {
  using Details = std::variant<ActivationRecord, OutputRecord, StateRecord, EndRecord, SessionRecord>;
  ConnectionId connection;
  Epoch epoch;
  Details details;
};

enum class QueryKind : std::uint8_t {
  kProbe,          // The owner's answer is overdue. The member starts to check whether it reaches the owner.
  kFenceIfSilent,  // Fence the ownership, unless this member reaches the owner.
  kFence,
};

// A committed fence has ended `ownership`, or a pending resume of it may have a result.
struct OwnershipNotice {
  OwnershipId ownership;
  // Set for a fence in this incarnation's log. The ownership's records after the fence are void, although
  // the committed position passes their batches. The notice precedes that position.
  std::optional<DeliveryAnswer> local_fence;
};

struct ResumeRequest {
  OwnershipId predecessor;
  Secret resume_secret_hash{};
  Epoch epoch;  // Of the new ownership, which this incarnation holds.
};

struct ResumePending {};
// This server is not a member of the predecessor's group.
struct ResumeMisdirected {};
// No server will ever grant the request.
struct ResumeDenied {
  std::string reason;
  ReasonCode code = ReasonCode::kNotResumable;
};
struct ResumeGranted {
  LogPosition predecessor;
  StreamOffset delivered_offset;
  StreamOffset output_offset;  // Of the first byte of `output`, which ends at the written offset.
  Bytes output;
  bool has_fin = false;
  std::uint32_t state_version = 0;
  Bytes checkpoint;
  std::vector<Bytes> changes;
  bool has_session_ended = false;  // The client lacks only the last acknowledgement.
};
using ResumeResult = std::variant<ResumePending, ResumeMisdirected, ResumeDenied, ResumeGranted>;

// One step of a takeover (docs/internals/protocol.md, "Takeovers").
struct TakeoverRequest {
  OwnershipId ownership;
  Epoch ticket_epoch;           // The highest that the requester's ticket knows.
  std::uint64_t requester = 0;  // Random. A repeated request has the same.
};

struct TakeoverResult {
  enum class Kind : std::uint8_t {
    kPending,
    kUnknown,
    kSuperseded,  // A resume has followed a later takeover.
    kContinued,   // The other fields name the activated successor.
    kEnded,       // No ownership follows, and none can.
    kTakenOver,   // No ownership follows, and only a resume above `epoch` can.
  };
  Kind kind = Kind::kPending;
  Epoch epoch;
  Incarnation log;
  std::uint64_t first_position = 0;
  Secret status_key{};
  LogGroup group;
};

using PeerLinkId = StrongInteger<struct PeerLinkIdTag>;

// Reliable, ordered and authenticated messages between servers. A link connects two processes, so it fails
// when either restarts. No call here calls the store.
class PeerNetwork {
 public:
  static constexpr std::size_t kMaxMessageSize = std::size_t{1} << 20;
  static constexpr std::size_t kMaxBacklogSize = std::size_t{32} << 20;

  // Messages can be sent at once. The link fails if the handshake takes longer than the liveness timeout.
  virtual PeerLinkId open_link(const std::string& name, const SocketAddress& peer_address) = 0;
  // handle_link_failure() follows.
  virtual void close_link(PeerLinkId link) = 0;
  // Has no effect on a failed link. Beyond kMaxBacklogSize, the link fails.
  virtual void send_message(PeerLinkId link, ByteView message) = 0;
  // The number of bytes that the peer has not confirmed.
  virtual std::size_t get_backlog_size(PeerLinkId link) const = 0;
  // For a message of any size that orders and commits should precede: it waits for its part of the endpoint's
  // background rate. These messages keep their order, but those of send_message() overtake them. The sender
  // bounds their backlog.
  virtual void send_background_message(PeerLinkId link, Bytes message) = 0;
  // The bytes of those messages that still wait. get_backlog_size() excludes them.
  virtual std::size_t get_background_backlog_size(PeerLinkId link) const = 0;
  struct BackgroundTurn {
    std::size_t size = 0;
    Duration delay{};  // Until the sender may take its next turn.
  };
  // For background data that must keep its order with other messages: charges one turn of the background
  // rate, whose bytes the caller then passes to send_message().
  virtual BackgroundTurn take_background_turn(PeerLinkId /*link*/, std::size_t max_size) {
    return {max_size};
  }
  // For how long the other server has been silent on `link`, given a request that has been unanswered for
  // `request_age`. Zero while its other packets, or its recent delays, explain the wait.
  virtual Duration get_silence(PeerLinkId /*link*/, Duration request_age) const { return request_age; }

 protected:
  ~PeerNetwork() = default;
};

// Each batch commits atomically. The Endpoint calls poll_committed_position() after every other input, and
// then poll_notice() until it is empty.
class ReplicatedStore : public DeliveryStore {
 public:
  // The Endpoint's constructor calls it. `log_secret` authenticates the answers about this incarnation, so
  // the store shares it with the group's members.
  virtual void attach_endpoint(PeerNetwork& network, const Secret& log_secret, TimePoint now) = 0;
  virtual void advance_time(TimePoint now) = 0;
  virtual TimePoint get_next_deadline() const = 0;
  // `link` was opened by either side, and can carry the reply.
  virtual void handle_message(PeerLinkId link, const std::string& peer_name, ByteView message) = 0;
  virtual void handle_link_failure(PeerLinkId link) = 0;

  // Like append_record().
  virtual void append_ownership_record(const OwnershipRecord& record) = 0;
  // The client has closed `ownership`, whose owner may be unable to commit the record of that.
  virtual void handle_fenced_close(const OwnershipId& ownership, ReasonCode reason_code) = 0;
  // How much the store has added to the open batch by itself since the last call.
  virtual std::size_t take_own_record_size() { return 0; }
  // False while this incarnation lacks a quorum, or may have missed the end of its log. Delivery then stalls,
  // and the Endpoint refuses handoffs.
  virtual bool can_commit() const = 0;
  virtual std::optional<OwnershipNotice> poll_notice() = 0;

  // The newest group of that log that this node knows, also as a former member; otherwise null. Never null
  // for this incarnation.
  virtual const LogGroup* find_group(Incarnation incarnation) const = 0;
  virtual const Secret* find_log_secret(Incarnation incarnation) const = 0;
  // A client that knows `group_version` has asked about `log`, possibly without a valid MAC. Unless this node
  // holds the log or knows a later version, it asks other nodes, and the two functions above return the
  // result.
  virtual void locate_log(Incarnation /*log*/, std::uint64_t /*group_version*/) {}
  // kPending until a fence of `ownership` is committed, which an OwnershipNotice reports. Then kDelivered if
  // its activation precedes the fence, and otherwise kNothing. `query` is authentic, and
  // `failover_timeout` is its client's, or zero for kFence. Idempotent.
  virtual DeliveryAnswer answer_query(const OwnershipId& ownership, ObservedPositions positions,
                                      QueryKind query, Duration failover_timeout) = 0;
  // Whether this node has had a message from the owner of that log within `max_age`. Those of an owner that
  // has ceased to answer this node do not count.
  virtual bool is_owner_active(Incarnation /*log*/, Duration /*max_age*/) const { return false; }
  // How long the owner of that log has left this node's request unanswered.
  virtual Duration get_owner_silence(Incarnation /*log*/) const { return {}; }
  // The committed output that this node's log keeps for resumes, in the memory of each member.
  virtual std::size_t get_retained_output_size() const { return 0; }
  // Fences the predecessor and commits its successor. Of all granted requests for one predecessor, at most
  // one ever has a committed activation. Idempotent.
  virtual ResumeResult request_resume(const ResumeRequest& request) = 0;
  // Fences the ownership and its possible successor. An OwnershipNotice follows kPending, unless a message is
  // lost. `request` is authentic. Idempotent.
  virtual TakeoverResult request_takeover(const TakeoverRequest& request) = 0;

  DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) final {
    return answer_query(ownership, positions, QueryKind::kFence, {});
  }
};

}  // namespace hst
