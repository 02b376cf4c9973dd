#include "log_group/log_owner.h"

#include <fmt/core.h>

#include <algorithm>

namespace hst::replication {
namespace {

// An ownership is kept for up to one interval more than answer_retention.
constexpr int kExpiriesPerRetention = 4;

}  // namespace

void LogOwner::append_record(const OwnershipRecord& record) {
  batches_.append_record(record);
  if (!std::holds_alternative<ActivationRecord>(record.details)) return;
  // The Endpoint may not have had the ownership yet when its fence was committed.
  const OwnershipKey key{record.connection, record.epoch};
  HeldLog* log = registry_.find_log(context_.incarnation);
  if (log && log->get_table().is_fenced(key)) log->notify_endpoint(key);
}

void LogOwner::run_update(bool is_tick) {
  observe_commits();
  if (is_sealed_) return;
  if (is_tick) run_tick();
  if (should_vote() != was_vote_requested_) context_.schedule.request_tick();
  HeldLog* log = registry_.find_log(context_.incarnation);
  Leader* leader = log ? log->get_consensus().find_leader() : nullptr;
  if (!leader || !leader->can_append() || log->get_consensus().may_lack_entries()) return;

  batches_.append_batches(log->get_replica().get_last_entry().position, *leader, log->get_table());
  // Both follow the batches: no batch with a record of a fenced ownership may be left when its row expires.
  if (is_seal_requested_) {
    if (batches_.get_submitted_position() >= min_seal_position_) leader->append_command(SealCommand{});
    return;
  }
  if (has_quorum_) commit_probe_.append_if_due(log->get_replica(), *leader);
  if (is_tick || expiry_step_index_) append_expiry(*log, *leader);
  if (context_.storage.get_chunks().poll_mark(log->get_id(), log->get_replica().get_end_index()))
    leader->append_command(MarkCommand{});
  if (auto members = next_members_ ? log->poll_next_members(*next_members_) : std::nullopt) {
    next_members_.reset();
    close_generation(*leader, *std::move(members));
  } else if (log->has_member_skipped_entries()) {
    close_generation(*leader, log->get_generation().members);
  }
}

void LogOwner::observe_commits() {
  const HeldLog* log = find_log();
  if (log) {
    // A lost fence may have made the adopted batches void.
    if (!log->get_consensus().may_lack_entries())
      batches_.advance_committed_position(log->get_table().get_position());
    is_established_ = is_established_ || log->get_replica().is_established();
    commit_probe_.observe_commits(log->get_replica());
  }
  is_sealed_ = (log && log->get_table().is_sealed()) ||
               (is_registered_ && registry_.is_finished(context_.incarnation));
  if (is_sealed_ && !is_seal_requested_ && !failure_) {
    failure_ = log && log->get_consensus().may_lack_entries()
                   ? "this process's log is sealed, because a quorum of its members has lost their copies"
                   : "the members of the log group have sealed this process's log, because it was silent for "
                     "seal_timeout or another process has its node name";
  }
}

// A drained node may be discarded, so its log must survive a further loss. Until its connections have left,
// its own disk makes their commits faster.
bool LogOwner::should_vote() const {
  const HeldLog* log = find_log();
  return !selector_.get_local_node().is_draining ||
         (log && log->get_generation().members[kOwnerSlot].is_voter && log->get_table().has_open_rows());
}

bool LogOwner::is_vote_settled() const {
  const HeldLog* log = find_log();
  if (!log || is_sealed_ || !has_quorum_ || should_vote()) return true;
  const std::vector<Member>& selection = selector_.get_own_members();
  return !was_vote_requested_ && !selection.empty() && log->get_replica().is_established() &&
         selection[kOwnerSlot].is_voter == log->get_generation().members[kOwnerSlot].is_voter;
}

void LogOwner::run_tick() {
  const HeldLog* log = find_log();
  was_vote_requested_ = should_vote();
  next_members_ = selector_.select_members(log ? log->get_generation().members : std::vector<Member>{},
                                           was_vote_requested_ ? OwnerRole::kVoter : OwnerRole::kNonVoter);
  if (!log) {
    // The first members are final, because they create their copies from the record.
    if (!next_members_ || is_seal_requested_ || std::exchange(is_registered_, true)) return;
    LogRecord record = make_record({.log = context_.incarnation,
                                    .number = 1,
                                    .group_version = 1,
                                    .log_secret = log_secret_,
                                    .members = *next_members_});
    record.start_time =
        std::chrono::nanoseconds{context_.consensus.file_system.get_time().time_since_epoch()}.count();
    return context_.records.get_store().submit_log(record);
  }
  if (next_members_ == log->get_generation().members) next_members_.reset();
  has_quorum_ = has_spread_quorum(log->get_group());
  if (is_established_ && !has_quorum_) commit_probe_.start_probe();

  // A new log would have a quorum, but this one needs its old members to change them.
  const TimePoint now = context_.schedule.get_time();
  const bool is_restart_useful =
      !has_quorum_ && next_members_ && !is_seal_requested_ && !is_needed_by_another_owner();
  restart_time_ = is_restart_useful ? std::min(restart_time_, now + context_.config.seal_timeout) : kNever;
  if (now >= restart_time_) failure_ = "this process's log has been without a quorum for seal_timeout";
}

// The selected members always have one. A new directory or a forced recovery can leave the current ones
// without.
bool LogOwner::has_spread_quorum(const Group& group) const {
  std::vector<Member> members = group.get_generation().members;
  if (group.is_quorum_forced()) {
    const std::vector<std::string> names = group.list_forced_members();
    std::erase_if(members, [&](const Member& member) { return std::ranges::count(names, member.name) == 0; });
  }
  return group.has_usable_quorum() && !can_domain_commit_alone(context_.domains, members);
}

// A restart would take that owner's quorum, and it would restart in turn.
bool LogOwner::is_needed_by_another_owner() const {
  const auto is_remote = [&](const Peer& peer) { return &peer != &context_.peers.get_local_peer(); };
  return std::ranges::any_of(registry_.get_logs(), [&](const auto& entry) {
    const HeldLog& log = entry.second;
    return !log.get_table().is_sealed() && log.get_group().has_usable_quorum() &&
           !log.get_group().has_usable_quorum(is_remote);
  });
}

void LogOwner::append_expiry(const HeldLog& log, Leader& leader) {
  const TimePoint now = context_.schedule.get_time();
  const Duration retention = context_.config.answer_retention;
  if (expiry_marks_.empty() ||
      now + retention >= expiry_marks_.back().due_time + retention / kExpiriesPerRetention) {
    expiry_marks_.push_back({now + retention, log.get_replica().get_commit_index()});
  }
  if (now < expiry_marks_.front().due_time || log.get_table().get_index() < expiry_step_index_.value_or(0))
    return;
  const std::uint64_t end_index = log.get_table().limit_expiry(expiry_marks_.front().end_index);
  // A fence gives a row a new end_index on the members of every release.
  for (const OwnershipKey& key : unsettled_rows_) {
    const OwnershipRow* row = log.get_table().find_row(key);
    if (row && row->has_ended() && row->end_index < end_index) leader.append_command(FenceCommand{key});
  }
  if (log.get_table().has_ended_rows()) leader.append_command(ExpireCommand{end_index});
  if (end_index < expiry_marks_.front().end_index) {
    expiry_step_index_ = log.get_replica().get_end_index();
  } else {
    expiry_step_index_.reset();
    expiry_marks_.pop_front();
  }
}

void LogOwner::close_generation(Leader& leader, std::vector<Member> next_members) {
  const HeldLog& log = *find_log();
  std::vector<Incarnation> joined_members;
  for (std::size_t slot = 0; slot < log.get_group().get_member_count(); ++slot) {
    const bool is_current = log.get_group().get_member_state(slot) == LogMemberState::kCurrent;
    if (is_current && has_joined(log, slot))
      joined_members.push_back(log.get_generation().members[slot].original);
  }
  joined_members_ = std::move(joined_members);
  leader.append_command(CloseCommand{std::move(next_members)});
}

bool LogOwner::has_joined(const HeldLog& log, std::size_t slot) const {
  const Leader* leader = log.get_consensus().find_leader();
  return (leader && leader->get_synced_index(slot) > 0) ||
         std::ranges::count(joined_members_, log.get_generation().members[slot].original) > 0;
}

std::vector<LogMemberStatus> LogOwner::list_members() const {
  const HeldLog* log = find_log();
  if (!log) return {{context_.config.node_name, LogMemberState::kJoining, 0, context_.incarnation}};
  const Leader* leader = log->get_consensus().find_leader();
  std::vector<LogMemberStatus> members;
  for (std::size_t slot = 0; slot < log->get_group().get_member_count(); ++slot) {
    LogMemberState state = log->get_group().get_member_state(slot);
    if (state == LogMemberState::kCurrent && !has_joined(*log, slot)) state = LogMemberState::kJoining;
    const Replica& replica = log->get_replica();
    const std::uint64_t synced_index = leader ? leader->get_synced_index(slot) : replica.get_commit_index();
    members.push_back({log->get_generation().members[slot].name, state, replica.get_size_from(synced_index),
                       log->get_group().get_member(slot).get_incarnation()});
  }
  return members;
}

}  // namespace hst::replication
