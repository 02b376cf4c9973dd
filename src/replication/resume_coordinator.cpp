#include "replication/resume_coordinator.h"

#include "replication/session_closer.h"

namespace hst::replication {

ResumeResult ResumeCoordinator::request_resume(const ResumeRequest& request) {
  const TimePoint now = context_.schedule.get_time();
  const auto [entry, is_new] = attempts_.try_emplace(request.predecessor);
  Attempt& attempt = entry->second;
  if (is_new) attempt.start_time = now;
  ResumeResult result = advance_attempt(request, attempt);
  if (!std::holds_alternative<ResumePending>(result)) {
    deadlines_.erase({attempt.deadline, request.predecessor});
    attempts_.erase(entry);
  } else if (std::exchange(attempt.is_retry_due, false)) {
    set_deadline(request.predecessor, attempt, now + core::get_repeat_interval(0s, now - attempt.start_time));
  }
  return result;
}

ResumeResult ResumeCoordinator::advance_attempt(const ResumeRequest& request, Attempt& attempt) {
  const OwnershipId& predecessor = request.predecessor;
  const DeliveryState state = registry_.answer_query(predecessor, {}, QueryKind::kProbe, 0s).state;
  if (state == DeliveryState::kUnknown || state == DeliveryState::kNothing) {
    return ResumeDenied{"the log has no complete record of the lost ownership"};
  }
  HeldLog* log = registry_.find_log(predecessor.incarnation);
  if (!log || !log->get_group().get_local_slot()) return ResumeMisdirected{};

  const OwnershipRow* row = log->get_table().find_row(to_key(predecessor));
  if (!row) {
    log->request_current_table();
    return ResumePending{};
  }
  if (!row->has_resumable_state())
    return ResumeDenied{"the log has no resumable state of the lost ownership"};
  // Nothing has authenticated the request before this, so nothing before it may fence.
  if (row->state->get_secret_hash() != request.resume_secret_hash)
    return ResumeDenied{"the resume secret is wrong"};
  if (state == DeliveryState::kPending) {
    log->propose_command(FenceCommand{to_key(predecessor)});
    return ResumePending{};
  }
  if (!row->state->is_current()) {
    return ResumeDenied{"the lost owner did not record the session's state after its last input or output"};
  }
  return claim_ownership(request, attempt, *log, *row);
}

ResumeResult ResumeCoordinator::claim_ownership(const ResumeRequest& request, Attempt& attempt, HeldLog& log,
                                                const OwnershipRow& row) {
  Epoch replaced_epoch;
  if (const Successor* recorded = row.successor.get()) {
    if (recorded->epoch == request.epoch && recorded->log == context_.incarnation) {
      const std::uint64_t position = row.has_ended() ? row.end_position : log.get_table().get_position();
      ResumeGranted grant = row.state->make_grant({log.get_id(), position}, row.end_offset);
      grant.has_session_ended = row.session && !row.has_open_session();
      return grant;
    }
    if (recorded->epoch >= SessionCloser::kFirstEpoch)
      return ResumeDenied{"the session has ended, by resume_timeout or by an operator's disconnect"};
    // A delayed first attempt must not fence the second one.
    if (recorded->epoch >= request.epoch)
      return ResumeDenied{"a later takeover or resume has superseded this one", ReasonCode::kSuperseded};
    const std::optional<bool> is_replaceable =
        recorded->is_takeover() ? true : fence_successor(request.predecessor, *recorded, attempt);
    if (!is_replaceable) return ResumePending{};
    if (!*is_replaceable) return ResumeDenied{"an earlier resume may have continued the connection"};
    replaced_epoch = recorded->epoch;
  }
  if (log.get_consensus().may_lack_entries()) return ResumeDenied{"the log may have lost an earlier resume"};
  if (!owner_.can_commit()) return ResumePending{};
  Successor successor{request.epoch, context_.incarnation, owner_.get_committed_position(), 0, {}};
  update_group(successor, registry_.find_group(context_.incarnation));
  log.propose_command(ResumeCommand{to_key(request.predecessor), replaced_epoch, std::move(successor)});
  return ResumePending{};
}

std::optional<bool> ResumeCoordinator::fence_successor(const OwnershipId& predecessor,
                                                       const Successor& successor, Attempt& attempt) {
  if (!attempt.earlier_successor || attempt.earlier_successor->epoch != successor.epoch) {
    attempt.earlier_successor = successor;
    attempt.is_replaceable.reset();
    attempt.is_retry_due = true;
  }
  if (attempt.is_replaceable || !attempt.is_retry_due) return attempt.is_replaceable;
  registry_.locate_members(*attempt.earlier_successor);
  const SuccessorQuery query{predecessor.incarnation, to_key(predecessor), *attempt.earlier_successor};
  for (const std::string& name : query.successor.member_names) {
    context_.peers.send_message(context_.peers.get_peer(name), query);
  }
  handle_reply(make_reply(query));
  return attempt.is_replaceable;
}

SuccessorReply ResumeCoordinator::make_reply(const SuccessorQuery& query) {
  const Successor& successor = query.successor;
  const OwnershipId ownership{query.predecessor.connection, successor.epoch, successor.log};
  const DeliveryStore::ObservedPositions positions{successor.first_position, successor.first_position};
  const DeliveryState state = registry_.answer_query(ownership, positions, QueryKind::kFence, 0s).state;
  SuccessorReply reply{query, std::nullopt};
  if (state != DeliveryState::kPending) reply.is_replaceable = state == DeliveryState::kNothing;
  update_group(reply.query.successor, registry_.find_group(successor.log));
  return reply;
}

void ResumeCoordinator::handle_query(Peer& sender, const SuccessorQuery& query) {
  context_.peers.send_message(sender, make_reply(query));
}

void ResumeCoordinator::handle_reply(const SuccessorReply& reply) {
  const SuccessorQuery& query = reply.query;
  const OwnershipId predecessor{query.predecessor.connection, query.predecessor.epoch, query.predecessor_log};
  const auto entry = attempts_.find(predecessor);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  if (!attempt.earlier_successor || attempt.earlier_successor->epoch != query.successor.epoch) return;
  if (query.successor.group_version > attempt.earlier_successor->group_version) {
    attempt.earlier_successor = query.successor;
  }
  if (!reply.is_replaceable || attempt.is_replaceable) return;
  attempt.is_replaceable = reply.is_replaceable;
  context_.notices.push_back({predecessor, std::nullopt});
}

void ResumeCoordinator::set_deadline(const OwnershipId& predecessor, Attempt& attempt, TimePoint deadline) {
  deadlines_.erase({std::exchange(attempt.deadline, deadline), predecessor});
  deadlines_.emplace(deadline, predecessor);
  context_.schedule.request_update_at(deadline);
}

void ResumeCoordinator::run_update() {
  // The Endpoint repeats a request in the iteration that has polled the notice.
  constexpr Duration kRequestTimeout = 1s;
  while (!deadlines_.empty() && context_.schedule.poll_deadline(deadlines_.begin()->first)) {
    const OwnershipId predecessor = deadlines_.extract(deadlines_.begin()).value().second;
    Attempt& attempt = attempts_.at(predecessor);
    if (std::exchange(attempt.is_retry_due, true)) {
      attempts_.erase(predecessor);
    } else {
      context_.notices.push_back({predecessor, std::nullopt});
      set_deadline(predecessor, attempt, context_.schedule.get_time() + kRequestTimeout);
    }
  }
}

}  // namespace hst::replication
