#include "workload.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace hst::replication_test {
namespace {

std::string encode_state(StreamOffset offset) { return std::to_string(offset.get_value()); }

}  // namespace

Workload::Workload(TestCluster& cluster) : cluster_(cluster) {
  cluster.notice_callback = [this](Process& process, const OwnershipNotice& notice) {
    handle_notice(process, notice);
  };
  cluster.commit_callback = [this](Process& process) { handle_commit(process); };
}

bool Workload::is_acknowledged(const OwnershipId& ownership) const {
  return histories_.at(ownership).acknowledged_offset == histories_.at(ownership).submitted_offset;
}

OwnershipId Workload::open_connection(std::size_t node_index) {
  Process& process = cluster_.get_process(node_index);
  const OwnershipId ownership{ConnectionId{++last_id_}, Epoch{1}, process.incarnation};
  activate(process, ownership, StreamOffset{});
  return ownership;
}

void Workload::activate(Process& process, const OwnershipId& ownership, StreamOffset offset) {
  OwnershipHistory& history = histories_[ownership];
  history.owner = &process;
  history.group = *process.log->find_group(process.incarnation);
  history.positions = {process.committed_position, process.committed_position};
  history.begin_offset = history.submitted_offset = offset;
  process.log->append_ownership_record(
      {ownership.connection, ownership.epoch, ActivationRecord{offset, {}, kSecretHash}});
  submit_session_state(ownership, /*is_checkpoint=*/true);
}

void Workload::deliver_order(const OwnershipId& ownership, std::size_t size) {
  OwnershipHistory& history = histories_.at(ownership);
  const StreamOffset begin_offset = std::exchange(history.submitted_offset, history.submitted_offset + size);
  history.owner->log->append_record(
      {ownership.connection, ownership.epoch, begin_offset, history.submitted_offset, Bytes(size)});
  submit_session_state(ownership, /*is_checkpoint=*/cluster_.generate_random(4) == 0);
}

void Workload::submit_session_state(const OwnershipId& ownership, bool is_checkpoint) {
  const OwnershipHistory& history = histories_.at(ownership);
  ReplicatedLog& log = *history.owner->log;
  const std::string state = encode_state(history.submitted_offset);
  log.append_ownership_record(
      {ownership.connection, ownership.epoch, StateRecord{is_checkpoint, 1, to_bytes(state)}});
  pending_batches_[ownership.incarnation].push_back(
      {log.submit_batch(), ownership, history.submitted_offset});
}

void Workload::end_ownership(const OwnershipId& ownership, EndRecord::Retention retention) {
  OwnershipHistory& history = histories_.at(ownership);
  history.is_open = false;
  history.owner->log->append_ownership_record({ownership.connection, ownership.epoch, EndRecord{retention}});
  history.owner->log->submit_batch();
}

DeliveryAnswer Workload::query_process(Process& process, const OwnershipId& ownership, QueryKind kind) {
  if (!process.is_running()) return {DeliveryState::kPending, {}};
  OwnershipHistory& history = histories_.at(ownership);
  process.log->advance_time(cluster_.get_time());
  const DeliveryAnswer answer =
      process.log->answer_query(ownership, history.positions, kind, kFailoverTimeout);
  const LogGroup* group = process.log->find_group(ownership.incarnation);
  if (group && group->version > history.group.version) history.group = *group;
  if (answer.state == DeliveryState::kDelivered || answer.state == DeliveryState::kNothing) {
    record_answer(ownership, answer);
  }
  cluster_.poll_process(process);
  return answer;
}

DeliveryAnswer Workload::query_members(const OwnershipId& ownership, QueryKind kind) {
  DeliveryAnswer result{DeliveryState::kPending, {}};
  const LogGroup group = histories_.at(ownership).group;
  for (const LogMember& member : group.members) {
    Process& process = cluster_.get_process(TestCluster::get_node_index(member.name));
    const DeliveryAnswer answer = query_process(process, ownership, kind);
    if (answer.state != DeliveryState::kPending) result = answer;
  }
  return result;
}

DeliveryAnswer Workload::repeat_query(const OwnershipId& ownership, QueryKind kind, Duration timeout) {
  const TimePoint end_time = cluster_.get_time() + timeout;
  for (;; cluster_.run_for(kQueryInterval)) {
    const DeliveryAnswer answer = query_members(ownership, kind);
    if (answer.state != DeliveryState::kPending || cluster_.get_time() >= end_time) return answer;
  }
}

OwnershipId Workload::start_resume(Process& process, const OwnershipId& predecessor, bool should_activate) {
  const OwnershipId successor{predecessor.connection, Epoch{++last_id_}, process.incarnation};
  process.log->advance_time(cluster_.get_time());
  request_resume(successor, resumes_[successor] = {
                                &process, {predecessor, kSecretHash, successor.epoch}, should_activate, {}});
  return successor;
}

const ResumeResult& Workload::wait_for_resume(const OwnershipId& successor) {
  const ResumeResult& result = get_resume_result(successor);
  cluster_.run_until([&] { return !std::holds_alternative<ResumePending>(result); });
  return result;
}

void Workload::request_resume(const OwnershipId& successor, Resume& resume) {
  resume.result = resume.process->log->request_resume(resume.request);
  const auto* grant = std::get_if<ResumeGranted>(&resume.result);
  if (!grant) return;
  record_answer(resume.request.predecessor, {DeliveryState::kDelivered, grant->delivered_offset});
  EXPECT_EQ(to_text(grant->changes.empty() ? grant->checkpoint : grant->changes.back()),
            encode_state(grant->delivered_offset));
  if (!resume.should_activate) return;
  activate(*resume.process, successor, grant->delivered_offset);
  histories_.at(successor).predecessor = resume.request.predecessor;
}

void Workload::handle_notice(Process& process, const OwnershipNotice& notice) {
  if (notice.local_fence && histories_.contains(notice.ownership)) {
    EXPECT_EQ(notice.ownership.incarnation, process.incarnation);
    // The row of an ownership that has ended here may have expired.
    if (std::exchange(histories_.at(notice.ownership).is_open, false))
      record_answer(notice.ownership, *notice.local_fence);
  }
  for (auto& [successor, resume] : resumes_) {
    if (resume.process == &process && resume.request.predecessor == notice.ownership &&
        std::holds_alternative<ResumePending>(resume.result)) {
      request_resume(successor, resume);
    }
  }
}

void Workload::handle_commit(Process& process) {
  std::deque<PendingBatch>& batches = pending_batches_[process.incarnation];
  for (; !batches.empty() && batches.front().position <= process.committed_position; batches.pop_front()) {
    OwnershipHistory& history = histories_.at(batches.front().ownership);
    if (!history.is_open) continue;
    history.acknowledged_offset = batches.front().end_offset;
    history.positions.last = process.committed_position;
    check_history(batches.front().ownership);
  }
}

void Workload::record_answer(const OwnershipId& ownership, const DeliveryAnswer& answer) {
  std::optional<DeliveryAnswer>& first_answer = histories_.at(ownership).answer;
  if (!first_answer) first_answer = answer;
  EXPECT_EQ(answer, *first_answer) << "a final offset has changed";
  check_history(ownership);
}

void Workload::check_history(const OwnershipId& ownership) const {
  const OwnershipHistory& history = histories_.at(ownership);
  if (history.answer) {
    EXPECT_LE(history.answer->end_offset.get_value(), history.submitted_offset.get_value());
  }
  if (history.answer && history.acknowledged_offset) {
    EXPECT_EQ(history.answer->state, DeliveryState::kDelivered);
    EXPECT_LE(history.acknowledged_offset->get_value(), history.answer->end_offset.get_value())
        << "an acknowledged order is not before the final offset";
  }
  if (!history.predecessor || !history.is_activated()) return;
  const auto successor_count = std::ranges::count_if(histories_, [&](const auto& entry) {
    return entry.second.predecessor == history.predecessor && entry.second.is_activated();
  });
  EXPECT_EQ(successor_count, 1) << "two resumes have taken effect";
}

void Workload::check_disks(const std::vector<std::size_t>& node_indexes) {
  std::vector<LogFileSystem*> disks;
  for (const std::size_t node_index : node_indexes) {
    if (cluster_.get_process(node_index).log) cluster_.get_log(node_index).flush_changes();
    disks.push_back(&cluster_.get_disk(node_index));
  }
  std::map<OwnershipId, StreamOffset> end_offsets;
  for (const auto& [ownership, history] : histories_) end_offsets[ownership] = history.begin_offset;
  replay_cluster_logs(disks, [&](const ReplayedRecord& record) {
    StreamOffset& end_offset = end_offsets.at({record.connection, record.epoch, record.incarnation});
    EXPECT_EQ(record.begin_offset.get_value(), std::exchange(end_offset, record.end_offset).get_value());
  });
  for (const auto& [ownership, history] : histories_) {
    ASSERT_TRUE(history.answer);
    EXPECT_EQ(end_offsets[ownership].get_value(),
              std::max(history.begin_offset, history.answer->end_offset).get_value());
  }
}

}  // namespace hst::replication_test
