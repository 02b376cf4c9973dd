#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "hst/endpoint.h"
#include "sim/simulator/host_config.h"
#include "sim/simulator/network.h"
#include "sim/simulator/snapshot_history.h"
#include "sim/simulator/workload.h"

namespace hst::sim {

// One direction, as its two applications saw it.
struct StreamHistory {
  bool is_complete() const {
    return (is_finished || is_finish_requested) && acknowledged_offset == written_offset;
  }

  std::uint64_t written_offset = 0;
  std::uint64_t released_offset = 0;  // The written bytes before it depend on no uncommitted record.
  std::uint64_t consumed_offset = 0;
  std::uint64_t committed_offset = 0;     // The consumed bytes before it have no uncommitted record.
  std::uint64_t confirmed_offset = 0;     // The consumed bytes before it await no acknowledge().
  std::uint64_t acknowledged_offset = 0;  // The minimum of the two: the limit for any ACK.
  bool is_finished = false;
  bool is_finish_requested = false;  // By a frozen source, so the next owner may still write.
  bool is_finish_received = false;
  bool is_aborted = false;
  TimePoint close_time = kNever;  // Of the writer's close().
  std::optional<Closed> closed;   // The writer's event, unless it only ended a handoff.
};

struct Ownership {
  enum class State : std::uint8_t { kActive, kFrozen, kEnded };

  HostIndex host;
  ConnectionHandle handle;
  Epoch epoch;
  StoreKind store = StoreKind::kNone;
  State state = State::kActive;
  // The consumed range. Recovery moves `end_offset` back to the end of the log.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
};

struct HandoffAttempt {
  Epoch epoch;
  HostIndex source;
  HostIndex target;
  TimePoint start_time;
  TimePoint freeze_time = kNever;
  TimePoint activation_time = kNever;
  TimePoint confirmation_time = kNever;  // When the source's handle closed with kHandedOff.
  std::size_t state_size = 0;
  std::uint64_t written_offset = 0;  // Of the source, at the freeze.
  bool has_target_crashed = false;
  bool has_client_rebound = false;  // After the freeze.
  std::optional<HandoffOutcome> source_outcome;
  std::optional<bool> is_committed;  // According to the first party that reported an outcome.
};

// The ground truth about one connection on all hosts. Each record_ and verify_ method throws Violation if its
// observation contradicts P1 to P4, P6 or an earlier observation.
class ConnectionHistory {
 public:
  ConnectionHistory(std::size_t index, HostIndex client, HostIndex server, const Workload& workload,
                    TimePoint now)
      : index_(index), client_(client), first_server_(server), workload_(workload), start_time_(now) {}

  std::size_t get_index() const { return index_; }
  HostIndex get_client() const { return client_; }
  HostIndex get_first_server() const { return first_server_; }
  TimePoint get_start_time() const { return start_time_; }
  void clear_end_time(Side side) {
    (side == Side::kClient ? workload_.client : workload_.server).end_time = {};
  }
  const SideWorkload& get_workload(Side side) const {
    return side == Side::kClient ? workload_.client : workload_.server;
  }
  const std::optional<Duration>& get_failover_timeout() const { return workload_.failover_timeout; }
  const StreamHistory& get_stream(Side writer) const { return streams_[static_cast<std::size_t>(writer)]; }
  const std::vector<Ownership>& get_ownerships() const { return ownerships_; }
  const std::vector<HandoffAttempt>& get_attempts() const { return attempts_; }
  const std::optional<FinalOffsetResolved>& get_resolution() const { return resolution_; }
  bool has_uncommitted_batch() const { return snapshots_.has_uncommitted_snapshot(); }
  std::size_t get_resume_count() const { return resume_count_; }
  // Whether a fence in a replicated log has voided all that the server of `epoch` does from now on.
  bool is_superseded(Epoch epoch) const { return epoch <= superseded_epoch_; }
  // Whether the application of `side` has called close() or abort().
  bool is_ended_by(Side side) const;
  // Null before the connection is accepted, while it is frozen and after it has ended.
  const Ownership* find_active_owner() const;
  Bytes generate_stream_bytes(Side writer, std::uint64_t offset, std::size_t size) const;
  Bytes generate_application_state(Epoch attempt_epoch, std::size_t size) const;

  // --- Stream: P1 and P2 ---
  void record_write(Side writer, std::size_t size);
  void record_finish_request() { get_mutable_stream(Side::kServer).is_finish_requested = true; }
  void record_finish(Side writer) { get_mutable_stream(writer).is_finished = true; }
  void record_abort(Side writer) { get_mutable_stream(writer).is_aborted = true; }
  void record_close(Side writer, TimePoint now) {
    get_mutable_stream(writer).close_time = std::min(get_stream(writer).close_time, now);
  }
  void record_delivery(Side reader, const ConnectionInfo& info, ByteView bytes);
  void record_acknowledgement(Side reader, std::uint64_t offset);
  void record_finish_received(Side reader, std::size_t unread_size);
  void verify_offsets(Side side, const ConnectionInfo& info) const;
  // For the client and for a server that has not frozen.
  void record_closed(Side side, const Closed& closed);
  void record_resolution(const FinalOffsetResolved& resolution);

  // --- Ownership: P3 and P4 ---
  // `owner` needs only its host, handle and store.
  void record_accept(const Ownership& owner, const ConnectionInfo& info);
  void record_handoff_start(const HandoffAttempt& attempt) { attempts_.push_back(attempt); }
  void record_freeze(Epoch attempt_epoch, std::size_t state_size, TimePoint now);
  void record_activation(const Ownership& owner, const ConnectionInfo& info, ByteView state, TimePoint now);
  void record_outcome(Side side, const HandoffFinished& finished);
  // A frozen source has called finish(), close() or abort().
  void record_frozen_call() { has_frozen_call_ = true; }
  void record_frozen_source_closed(Epoch attempt_epoch, const Closed& closed, TimePoint now);

  // --- Durability and resume: P2 and P6 ---
  // The owner has ended a batch. Returns the sequence number for record_commit().
  std::uint64_t record_batch(std::optional<std::uint64_t> state_digest);
  void record_commit(std::uint64_t sequence_number);
  // The owner's store reports that a fence has ended the ownership.
  void record_fence(Epoch epoch, const DeliveryAnswer& fence);
  // A party has committed the attempt.
  void verify_state_is_committed(Epoch attempt_epoch) const;
  // The client knows of `epoch`, so its next final offset fences that ownership.
  void record_client_epoch(Epoch epoch) { client_epoch_ = std::max(client_epoch_, epoch); }
  void verify_log_payload(const DeliveryRecord& record) const;
  void record_resume_start();
  void record_resume_activation(const Ownership& owner, const ConnectionInfo& info,
                                std::uint64_t state_digest);

  // --- Faults ---
  // With `may_continue`, the process has only lost its address to another one.
  void record_crash(HostIndex host, bool may_continue = false);
  // Such a server can tell the final offset only while it remembers the connection.
  void record_server_without_log() { has_server_without_log_ = true; }
  // `end_offset` is the end of the epoch's last record in the recovered log, or 0.
  void record_recovered_log(Epoch epoch, std::uint64_t end_offset, bool is_damaged);
  void record_disk_damage(HostIndex host);
  void record_rebinding(HostIndex client);
  void allow_failure() { may_fail_ = true; }
  void allow_unknown_final_offset() { may_lack_final_offset_ = true; }

  // Whether a fault may have lost the finish(), close() or abort() of a frozen source.
  bool may_lose_frozen_call() const { return has_frozen_call_ && (may_fail_ || has_source_crashed_); }

  // Requires that no host has a handle for the connection.
  void verify_termination() const;

 private:
  StreamHistory& get_mutable_stream(Side writer) { return streams_[static_cast<std::size_t>(writer)]; }
  HandoffAttempt& get_attempt(Epoch epoch);
  bool has_involved(HostIndex server) const;
  bool may_client_leave() const { return may_fail_ || is_ended_by(Side::kClient); }

  bool has_store(Side side) const;
  void update_acknowledged_offset(Side writer);
  void add_ownership(Ownership owner, const ConnectionInfo& info);
  void apply_replicated_fence(Epoch epoch, std::uint64_t final_offset);
  void verify_resume_was_impossible() const;
  void record_decision(Epoch epoch, bool is_committed, std::string_view party);
  void verify_close_cause(Side side, const Closed& closed) const;
  void verify_final_offset() const;

  std::size_t index_;
  HostIndex client_;
  HostIndex first_server_;
  Workload workload_;
  TimePoint start_time_;
  std::array<StreamHistory, 2> streams_;
  std::vector<Ownership> ownerships_;
  std::vector<HandoffAttempt> attempts_;
  SnapshotHistory snapshots_;
  Epoch client_epoch_;
  Epoch superseded_epoch_;
  std::size_t resume_count_ = 0;
  std::optional<FinalOffsetResolved> resolution_;
  // A log that was rolled back to a state that the client cannot tell from the latest is the application's
  // record all the same, so its end is a correct final offset.
  std::vector<std::uint64_t> rolled_back_offsets_;
  bool has_client_crashed_ = false;
  bool has_source_crashed_ = false;
  bool has_frozen_call_ = false;
  bool has_unrecorded_state_ = false;
  bool has_server_without_log_ = false;
  bool may_fail_ = false;
  bool may_lack_final_offset_ = false;
};

// Of the model application's close() and abort().
inline Reason make_close_reason() {
  return {ReasonCode::kFirstApplicationCode, "ended by the model application"};
}
// The connection's index, or "?" for null.
std::string describe_index(const ConnectionHistory* history);

}  // namespace hst::sim
