// The delivery log of a node that keeps copies on other nodes, and holds copies of theirs.
// docs/internals/replication.md describes the protocol.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "hst/delivery_log.h"
#include "hst/events.h"
#include "hst/replicated_store.h"
#include "hst/span_types.h"

namespace hst {

class AccountStore;
class LogRecordStore;

// A node that can be a member of log groups.
struct LogNode {
  std::string name;  // Also the name in its certificate.
  SocketAddress peer_address;
  SocketAddress public_address;
  std::string failure_domain;  // No domain commits alone while the cluster has another.
  bool is_draining = false;    // It is a member only where no other node can be.
  bool keeps_logs = false;     // Its closed generations are not copied elsewhere while it drains.
  bool is_ejected = false;     // It is slow, so the members of its log do not wait for its silence to fence.

  bool operator==(const LogNode&) const = default;
};

struct ReplicatedLogConfig {
  std::string node_name;
  std::vector<LogNode> nodes;  // The whole cluster, this node included.
  // Copies of this node's log, its own included: 1 to 5. A smaller cluster has one copy on each node.
  std::size_t replica_count = 3;
  // A member that is silent for this long, or whose sync takes this long, is replaced.
  Duration member_timeout = std::chrono::seconds{2};
  // The members seal the log of an owner that is silent for this long. Use EndpointConfig::liveness_timeout.
  Duration seal_timeout = std::chrono::seconds{30};
  // How long the final offset and the resumable state of an ended ownership are kept in memory. It must
  // exceed the sum of the clients' liveness_timeout and final_offset_timeout. Later offsets are read from the
  // log.
  Duration answer_retention = std::chrono::minutes{5};
  // How long a session whose ownership has ended may continue in another one, before the log group ends it.
  // It must be less than answer_retention by more than seal_timeout.
  Duration resume_timeout = std::chrono::seconds{60};
  // Absence after which a holder's closed generations are copied to another node.
  Duration repair_delay = std::chrono::minutes{10};
  // The committed entries of each log that a member keeps in memory, in bytes. A member that lags by more
  // gets a state transfer. It is also the least size of the entries between two checkpoints.
  std::uint64_t entry_cache_size = std::uint64_t{8} << 20;
  DeliveryLogConfig storage;
  // Receives a sentence for the operator about each election, change of members and seal of `log`. It must
  // not call the ReplicatedLog.
  std::function<void(Incarnation log, const std::string& text)> event_callback;
  // Both are required. The log must not run before the process has had its fresh read.
  std::shared_ptr<LogRecordStore> log_records;
  std::shared_ptr<SpanRecordStore> span_records;
};

// What a node tells the owners whose logs it holds. They replace a member that is not serving, if they can.
enum class LogNodeState : std::uint8_t { kServing, kDraining, kStopping };

enum class LogMemberState : std::uint8_t {
  kCurrent,
  kJoining,    // It has not synced the start of the generation yet.
  kRestarted,  // Its process is not the one that the generation names, so it is not part of a majority.
  kDiskFailed,
  kUnreachable,
};
std::string_view to_string(LogMemberState state);

struct LogMemberStatus {
  std::string name;
  LogMemberState state = LogMemberState::kCurrent;
  std::uint64_t lag_size = 0;  // Bytes of the log that the member has not synced.
  Incarnation incarnation;     // The member's process that the reporting node has heard last; zero if none.
};

// A log whose owner has stopped or is unreachable, and that its members have not sealed yet.
struct OrphanedLogStatus {
  Incarnation log;
  std::vector<LogMemberStatus> members;  // The owner's node is the first. `lag_size` is zero.
  bool has_quorum = false;               // If not, final offsets are pending: see force_recovery().
};

struct ReplicationStatus {
  Incarnation log;
  std::uint64_t generation = 0;          // Zero until the node has found its first members.
  std::vector<LogMemberStatus> members;  // Of this node's log. This node is the first.
  bool can_commit = false;
  std::optional<std::string> disk_failure;  // The log continues on the other members.
  std::size_t membership_count = 0;         // Unsealed logs of other incarnations that this node holds.
  std::vector<OrphanedLogStatus> orphaned_logs;
  // The logs of which this node knows a part with fewer copies, or in fewer failure domains, than the cluster
  // allows. Several nodes may report the same log.
  std::vector<Incarnation> under_replicated_logs;
  std::uint64_t election_count = 0;       // Elections that this process has won.
  std::uint64_t member_change_count = 0;  // Of this node's log.
  // Of the current `members`. At most 2 if the loss of one domain would leave them without a quorum.
  std::size_t failure_domain_count = 0;
  std::vector<LogRange> lost_ranges;          // Entries that this node should hold, and that no node has.
  std::vector<std::string> account_blockers;  // Sentences for the operator.
};

// A node's copy of the newest generation of a log that it has.
struct LogCopy {
  Incarnation log;
  std::uint64_t generation = 0;
  bool is_established = false;           // The node knows that a quorum has synced the generation's start.
  std::vector<std::string> voter_names;  // In ascending order.

  bool operator==(const LogCopy&) const = default;
};

// Counts the distinct under-replicated logs in the `statuses` of a cluster's nodes. That includes each log
// whose owner has not noticed the restart of a member yet.
std::size_t count_under_replicated_logs(const std::vector<ReplicationStatus>& statuses);

// Of an ownership that its owner has ended without ending its session.
enum class ResumeStatus : std::uint8_t {
  kPossible,
  kFenced,   // The client has asked for its final offset, and may have resumed.
  kExpired,  // It has not resumed, and never will.
};

// A session's end that a log has committed, and that has not been confirmed.
struct PendingSessionEnd {
  std::string account;
  CloseCause cause{};
  ReasonCode reason_code = ReasonCode::kUnspecified;
  HandoffActivated state;     // Of the session, at its end. Empty if the log lacks it.
  bool awaits_state = false;  // The call of record_final_state() has not committed yet.
};

// Performs no I/O itself: it uses the Endpoint's peer links and the LogFileSystem's workers, and takes its
// randomness from the LogFileSystem. Not thread-safe.
class ReplicatedLog final : public ReplicatedStore {
 public:
  // Creates and locks `directory`, recovers the logs that it holds and makes a new incarnation durable.
  // Throws Error if that fails or `config` is invalid.
  ReplicatedLog(const std::string& directory, ReplicatedLogConfig config);
  // `file_system` must outlive the log.
  ReplicatedLog(LogFileSystem& file_system, ReplicatedLogConfig config);
  // Discards what is not durable, as a crash does. It does not call the PeerNetwork.
  ~ReplicatedLog() override;

  // --- Operation. These calls need the Endpoint to exist, and can change get_next_deadline(). ---

  void set_nodes(std::vector<LogNode> nodes);
  // LogNode::is_draining of this node has the same effect as kDraining.
  void set_node_state(LogNodeState state);
  // With a drain mark that does not keep the logs: whether no record needs this node, so that it may be
  // removed. Otherwise, whether it has given up every account and membership that another node can take.
  bool is_drained() const;
  // Whether this node has that mark, but a record still names it as a voter.
  bool is_removal_unsafe() const;
  // How many of this node's closed entries still need copies on other nodes. A drain lowers it span by span.
  std::uint64_t count_missing_copies() const;
  // The bytes of chunks that this process has sent to other holders.
  std::uint64_t get_sent_chunk_size() const;
  // For a clean stop, after the last connection has closed: sets kStopping and seals this node's log. Keep
  // driving the Endpoint until is_closed(), and then call close_storage().
  void start_close();
  // True once the seal is committed and no other log needs this node, or after twice member_timeout. An owner
  // that is silent, or that is stopping too and has no quorum without this node, adds up to seal_timeout.
  bool is_closed() const;
  // Waits for the disk.
  void flush_changes();
  // The same, as the last call. With one copy, only then is a copy of the directory known to be complete.
  void close_storage();
  // True if this incarnation can never commit again: the members have sealed its log, or it has been without
  // a quorum for seal_timeout while other nodes could form one. poll_committed_position() then throws. A new
  // ReplicatedLog and Endpoint on the same directory can serve at once.
  bool needs_restart() const;
  // Starts to seal each orphaned log of `owner_name` with the members that this node reaches and those in
  // `running_nodes`, and returns those logs. The caller asserts that the other members are lost for good, and
  // that no reachable one runs on an undetected old disk. If fewer than half of the members still have the
  // log, its final offsets become unknown. Otherwise this node's own log continues with other members.
  std::vector<Incarnation> force_recovery(const std::string& owner_name,
                                          const std::vector<std::string>& running_nodes = {});

  // The newest generation of `log` that this node knows of: zero if none, and UINT64_MAX after its seal.
  std::uint64_t get_newest_generation(Incarnation log) const;
  // For a resumable ownership of this incarnation, after its Closed event.
  ResumeStatus get_resume_status(ConnectionId connection, Epoch epoch) const;
  Duration get_resume_timeout() const;
  // Starts to end, without waiting for resume_timeout, the sessions of `account` that have lost their
  // ownership in this node's log or in a sealed one. Returns the number of resumable ones that this node had
  // owned.
  std::size_t end_interrupted_sessions(std::string_view account);
  // True until each of those sessions has ended, or has a new successor.
  bool is_ending_sessions(std::string_view account) const;
  // From now on, each end in this node's log or in a sealed one keeps its row until confirm_session_end().
  void enable_session_end_delivery();
  // The ownerships with such an end, each once. The members of a sealed log may repeat a confirmed one.
  std::vector<OwnershipId> take_session_ends();
  bool has_session_ends() const;
  // Empty once it has been confirmed, or this node has given that log up.
  std::optional<PendingSessionEnd> find_session_end(const OwnershipId& ownership) const;
  // Does nothing unless that ownership has a committed end.
  void confirm_session_end(const OwnershipId& ownership);
  // Gives the end that this node has just recorded for `ownership` a state, even if it was not resumable.
  void record_final_state(const OwnershipId& ownership, std::uint32_t state_version, ByteView state);
  ReplicationStatus get_status() const;
  // ReplicationStatus::disk_failure, without the cost of the other fields.
  std::optional<std::string> get_disk_failure() const;
  // Makes `copies` a list of this node's copies. Returns whether that has changed it.
  bool update_copy_list(std::vector<LogCopy>& copies) const;
  AccountStore& get_account_store();
  // As in DeliveryLog.
  LogStatistics get_statistics() const;
  std::vector<Duration> take_sync_durations();
  LogSource& get_source();
  const std::vector<std::string>& get_recovery_warnings() const;

  // --- ReplicatedStore. Until the first members have synced, can_commit() is false and the group's version
  // is zero. ---

  Incarnation get_incarnation() const override;
  void append_record(const DeliveryRecord& record) override;
  void append_ownership_record(const OwnershipRecord& record) override;
  void handle_fenced_close(const OwnershipId& ownership, ReasonCode reason_code) override;
  std::size_t take_own_record_size() override;
  std::uint64_t submit_batch() override;
  std::uint64_t poll_committed_position() override;
  void set_commit_callback(std::function<void()> callback) override;
  void attach_endpoint(PeerNetwork& network, const Secret& log_secret, TimePoint now) override;
  void advance_time(TimePoint now) override;
  TimePoint get_next_deadline() const override;
  void handle_message(PeerLinkId link, const std::string& peer_name, ByteView message) override;
  void handle_link_failure(PeerLinkId link) override;
  bool can_commit() const override;
  std::optional<OwnershipNotice> poll_notice() override;
  const LogGroup* find_group(Incarnation incarnation) const override;
  const Secret* find_log_secret(Incarnation incarnation) const override;
  DeliveryAnswer answer_query(const OwnershipId& ownership, ObservedPositions positions, QueryKind query,
                              Duration failover_timeout) override;
  void locate_log(Incarnation log, std::uint64_t group_version) override;
  bool is_owner_active(Incarnation log, Duration max_age) const override;
  Duration get_owner_silence(Incarnation log) const override;
  std::size_t get_retained_output_size() const override;
  ResumeResult request_resume(const ResumeRequest& request) override;
  TakeoverResult request_takeover(const TakeoverRequest& request) override;

 private:
  class Implementation;
  std::unique_ptr<LogFileSystem> owned_file_system_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst
