// Commits the end of each session that no owner can end, and keeps each committed end until its confirmation
// (docs/internals/session-ends.md).
#pragma once

#include <deque>
#include <map>

#include "log_group/log_owner.h"
#include "ownership/history_scanner.h"

namespace hst::replication {

// It resumes the ownership without a client, and ends it at once. At most one successor of an ownership is
// ever activated, so the session ends once, and no resume follows.
class SessionCloser {
 public:
  // Of those resumes. It exceeds the epochs that a client can obtain.
  static constexpr Epoch kFirstEpoch{std::uint64_t{1} << 63};

  SessionCloser(GroupContext& context, LogRegistry& registry, LogOwner& owner)
      : context_(context), registry_(registry), owner_(owner) {}

  // A tick starts a sweep through all tasks, which continues in small steps.
  void run_update(bool is_tick);
  // For each record that the Endpoint appends to this node's log.
  void handle_record(const OwnershipRecord& record);
  void handle_client_close(const OwnershipId& ownership, ReasonCode reason_code) {
    client_closes_[ownership] = {reason_code, context_.schedule.get_time()};
  }
  // See ReplicatedLog::end_interrupted_sessions() and is_ending_sessions().
  std::size_t request_end(std::string_view account);
  bool has_pending_end(std::string_view account) const;
  // See ReplicatedLog::enable_session_end_delivery() and the functions that follow it.
  void enable_delivery() { is_delivery_enabled_ = true; }
  std::vector<OwnershipId> take_ends() { return std::exchange(undelivered_ends_, {}); }
  std::optional<PendingSessionEnd> find_end(const OwnershipId& ownership) const;
  bool has_ends() const { return !undelivered_ends_.empty(); }
  void confirm_end(const OwnershipId& ownership);
  void record_final_state(const OwnershipId& ownership, std::uint32_t state_version, ByteView state);
  // As in HistoryScanner.
  void advance_scans() { history_.advance_scans(); }
  void handle_query(Peer& sender, const SuccessorQuery& query);
  void handle_reply(const SuccessorReply& reply);

 private:
  enum class EndStatus : std::uint8_t { kNew, kDelivered, kConfirmed };

  struct Task {
    TimePoint due_time = kNever;  // Until then the session may continue.
    TimePoint query_time = TimePoint::min();
    std::optional<Successor> successor;  // The ownership that may have continued it.
    bool is_successor_void = false;
    // Since when only the holders of its log's chunks can tell whether the successor was activated.
    TimePoint holder_search_time = kNever;
    bool has_appended_end = false;  // To the ownership itself.
    Epoch claimed_epoch;            // Zero unless this task has proposed a resume and not activated it.
    // After request_end(): the epoch of the row's successor at that time, or zero if it had none.
    std::optional<Epoch> request_epoch;
    EndStatus end_status = EndStatus::kNew;  // Once the row has a pending end.
  };

  struct ClientClose {
    ReasonCode reason_code{};
    TimePoint time;
  };

  struct Sweep {
    TimePoint start_time;
    TimePoint step_time;
    std::optional<OwnershipId> next_ownership = OwnershipId{};  // Empty once only new tasks are left.
  };

  void remove_obsolete_closes();
  void expire_resumes();
  void advance_sweep(std::size_t max_count);
  // Takes up to `max_count` sessions of each log, and returns whether none is left.
  bool add_tasks(std::size_t max_count);
  const OwnershipRow* find_row(const OwnershipId& ownership) const;
  // Null unless the row has an open session.
  const OwnershipRow* find_open_row(const OwnershipId& ownership) const;
  bool is_responsible_for(const HeldLog& log) const;
  // Returns false once the task is finished.
  bool advance_task(const OwnershipId& ownership, Task& task);
  bool advance_pending_end(const OwnershipId& ownership, Task& task);
  void postpone_expiry(HeldLog& log, const OwnershipId& ownership, bool is_overdue);
  bool can_finish_task(const HeldLog& log, const Task& task) const;
  void end_session(HeldLog& log, const OwnershipKey& key, const OwnershipRow& row, Task& task);
  void append_end(const OwnershipId& ownership, const OwnershipKey& key, const OwnershipRow& row);
  void append_state(const OwnershipKey& key, const StateRecord& record);
  void send_queries(const OwnershipId& ownership, Task& task);
  SuccessorReply make_reply(const SuccessorQuery& query);
  bool is_activated(ConnectionId connection, const Successor& successor) const;

  GroupContext& context_;
  LogRegistry& registry_;
  LogOwner& owner_;
  HistoryScanner history_{
      context_.storage.get_chunks(),
      context_.schedule};  // The clients have another, because they choose their positions.
  std::map<OwnershipId, Task> tasks_;
  std::optional<Sweep> sweep_;
  // The clients' closes whose ends are not committed. A fence voids such an end, but not its cause.
  std::map<OwnershipId, ClientClose> client_closes_;
  // Of this node's ownerships that have timed out after their session's end, in ascending order.
  std::deque<std::pair<TimePoint, OwnershipKey>> resume_deadlines_;
  std::vector<OwnershipKey> unsettled_rows_;  // Of this node's log, in this sweep.
  std::vector<SuccessorReply> local_replies_;
  std::vector<OwnershipId> undelivered_ends_;
  std::map<OwnershipId, std::uint64_t> final_state_positions_;  // Until a tick after their commits.
  std::size_t query_count_ = 0;                                 // In this sweep.
  bool is_delivery_enabled_ = false;
};

}  // namespace hst::replication
