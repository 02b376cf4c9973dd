// What only the owner does to its log: it appends batches, changes the members and expires old ownerships.
#pragma once

#include <deque>

#include "log_group/commit_probe.h"
#include "log_group/endpoint_batch_queue.h"
#include "log_group/log_registry.h"
#include "log_group/member_selection.h"

namespace hst::replication {

class LogOwner {
 public:
  LogOwner(GroupContext& context, LogRegistry& registry, MemberSelector& selector)
      : context_(context), registry_(registry), selector_(selector) {}

  void set_log_secret(const Secret& log_secret) { log_secret_ = log_secret; }
  void append_record(const DeliveryRecord& record) { batches_.append_record(record); }
  void append_record(const OwnershipRecord& record);
  // These three are not the Endpoint's calls, so take_own_record_size() tells it that its open batch has
  // grown.
  void append_own_record(const OwnershipRecord& record, std::size_t payload_size) {
    append_record(record);
    own_record_size_ += sizeof(OwnershipKey) + payload_size;
  }
  void append_own_record(const DeliveryRecord& record, std::size_t payload_size) {
    append_record(record);
    own_record_size_ += sizeof(OwnershipKey) + payload_size;
  }
  void bind_rows(const OwnershipKey& first, const OwnershipKey& second) {
    batches_.bind_rows(first, second);
    own_record_size_ += sizeof(OwnershipKey);
  }
  std::size_t take_own_record_size() { return std::exchange(own_record_size_, 0); }
  bool has_own_records() const { return own_record_size_ > 0; }
  std::uint64_t submit_batch() { return batches_.submit_batch(); }
  // Seals the log behind all records so far, so the seal waits for the submission of the open batch.
  void request_seal() {
    is_seal_requested_ = true;
    min_seal_position_ = batches_.get_end_position();
  }
  // The rows whose sessions still need an end. They do not expire.
  void set_unsettled_rows(std::vector<OwnershipKey> keys) { unsettled_rows_ = std::move(keys); }
  // The process has not run for member_timeout, which is the shortest silence that can cause a seal.
  void handle_pause() { commit_probe_.start_probe(); }
  // It precedes the registry's update, which writes and sends what it has appended.
  void run_update(bool is_tick);
  // It follows the registry's update.
  void observe_commits();

  // Null until the controller has recorded the first members.
  const HeldLog* find_log() const { return registry_.find_log(context_.incarnation); }
  // Whether a quorum has synced the first generation, so that clients may rely on the group.
  bool is_established() const { return is_established_; }
  bool can_commit() const {
    return is_established_ && has_quorum_ && !commit_probe_.is_pending() && !is_sealed_ && !failure_;
  }
  // False while a drain is about to take this node's vote in its own log.
  bool is_vote_settled() const;
  std::uint64_t get_committed_position() const { return batches_.get_committed_position(); }
  std::uint64_t get_end_position() const { return batches_.get_end_position(); }
  std::uint64_t get_binding_position(const OwnershipKey& key) const {
    return batches_.get_binding_position(key);
  }
  // Why this incarnation can never commit again.
  const std::optional<std::string>& get_failure() const { return failure_; }
  std::vector<LogMemberStatus> list_members() const;

 private:
  struct ExpiryMark {
    TimePoint due_time;
    std::uint64_t end_index = 0;
  };

  bool should_vote() const;
  void run_tick();
  bool has_spread_quorum(const Group& group) const;
  bool is_needed_by_another_owner() const;
  void append_expiry(const HeldLog& log, Leader& leader);
  void close_generation(Leader& leader, std::vector<Member> next_members);
  bool has_joined(const HeldLog& log, std::size_t slot) const;

  GroupContext& context_;
  LogRegistry& registry_;
  MemberSelector& selector_;
  Secret log_secret_{};
  EndpointBatchQueue batches_;
  std::size_t own_record_size_ = 0;
  CommitProbe commit_probe_;
  std::optional<std::vector<Member>> next_members_;  // Set if the last tick has selected other members.
  std::vector<Incarnation> joined_members_;          // Those that had synced when the last generation closed.
  std::deque<ExpiryMark> expiry_marks_;
  // Follows the last ExpireCommand, if that has left rows of the first mark. The next one waits for it.
  std::optional<std::uint64_t> expiry_step_index_;
  std::vector<OwnershipKey> unsettled_rows_;
  std::uint64_t min_seal_position_ = 0;
  TimePoint restart_time_ = kNever;
  bool is_registered_ = false;  // Its record has been requested.
  bool is_established_ = false;
  bool has_quorum_ = false;
  bool was_vote_requested_ = true;  // By the last tick's selection.
  bool is_seal_requested_ = false;
  bool is_sealed_ = false;
  std::optional<std::string> failure_;
};

}  // namespace hst::replication
