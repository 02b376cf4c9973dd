// Plays the Endpoints and their clients, and checks every commit, answer and grant against all earlier ones.
#pragma once

#include <map>
#include <optional>

#include "test_cluster.h"

namespace hst::replication_test {

// What the owner and the client of one ownership have observed.
struct OwnershipHistory {
  Process* owner = nullptr;
  std::optional<OwnershipId> predecessor;
  LogGroup group;  // The newest that the client knows.
  DeliveryStore::ObservedPositions positions;
  StreamOffset begin_offset;
  StreamOffset submitted_offset;
  std::optional<StreamOffset> acknowledged_offset;  // Set once the activation is committed.
  bool is_open = true;                              // At its owner.
  std::optional<DeliveryAnswer> answer;

  bool is_activated() const {
    return acknowledged_offset || (answer && answer->state == DeliveryState::kDelivered);
  }
  bool can_deliver() const { return is_open && owner->is_running() && owner->log->can_commit(); }
};

// The state of a session is its delivered offset.
class Workload {
 public:
  static constexpr Duration kFailoverTimeout = 100ms;
  static constexpr Duration kQueryInterval = 8ms;
  static constexpr Secret kSecretHash{7};

  explicit Workload(TestCluster& cluster);

  const std::map<OwnershipId, OwnershipHistory>& get_histories() const { return histories_; }
  bool is_acknowledged(const OwnershipId& ownership) const;

  OwnershipId open_connection(std::size_t node_index);
  void deliver_order(const OwnershipId& ownership, std::size_t size = 100);
  void end_ownership(const OwnershipId& ownership, EndRecord::Retention retention);

  // Asks one process, or each member that the client knows. kPending if none has an answer.
  DeliveryAnswer query_process(Process& process, const OwnershipId& ownership, QueryKind kind);
  DeliveryAnswer query_members(const OwnershipId& ownership, QueryKind kind);
  // Repeats query_members() until it has an answer, or for `timeout`.
  DeliveryAnswer repeat_query(const OwnershipId& ownership, QueryKind kind = QueryKind::kFence,
                              Duration timeout = 5s);

  // Returns the successor. `process` repeats the request after each notice, and activates after a grant.
  OwnershipId start_resume(Process& process, const OwnershipId& predecessor, bool should_activate = true);
  const ResumeResult& get_resume_result(const OwnershipId& successor) const {
    return resumes_.at(successor).result;
  }
  const ResumeResult& wait_for_resume(const OwnershipId& successor);

  // Expects that the disks of those nodes together hold exactly the answered range of each ownership.
  void check_disks(const std::vector<std::size_t>& node_indexes);

 private:
  struct Resume {
    Process* process = nullptr;
    ResumeRequest request;
    bool should_activate = true;
    ResumeResult result;
  };
  struct PendingBatch {
    std::uint64_t position = 0;
    OwnershipId ownership;
    StreamOffset end_offset;
  };

  void activate(Process& process, const OwnershipId& ownership, StreamOffset offset);
  void submit_session_state(const OwnershipId& ownership, bool is_checkpoint);
  void request_resume(const OwnershipId& successor, Resume& resume);
  void handle_notice(Process& process, const OwnershipNotice& notice);
  void handle_commit(Process& process);
  void record_answer(const OwnershipId& ownership, const DeliveryAnswer& answer);
  void check_history(const OwnershipId& ownership) const;

  TestCluster& cluster_;
  std::uint64_t last_id_ = 1;  // For connections and epochs.
  std::map<OwnershipId, OwnershipHistory> histories_;
  std::map<OwnershipId, Resume> resumes_;  // By successor.
  std::map<Incarnation, std::deque<PendingBatch>> pending_batches_;
};

}  // namespace hst::replication_test
