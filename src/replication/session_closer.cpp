#include "replication/session_closer.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/possible_successor.h"

namespace hst::replication {
namespace {

// The queries of one tick then fill a link with less than 100 KiB.
constexpr std::size_t kMaxSessionQueryCount = 1024;
// A step then takes about 0.3 ms, and a sweep of 100,000 tasks fits between two ticks.
constexpr std::size_t kStepTaskCount = 512;
constexpr Duration kStepInterval = 1ms;

// The code of a client's close follows the target of the handoff during which it arrived.
ReasonCode decode_reason_code(const SessionRow& session) {
  core::Reader reader(session.handoff_target);
  Successor target;
  ReasonCode code = ReasonCode::kUnspecified;
  reader.read(target);
  reader.read(code);
  return reader.is_valid() ? code : ReasonCode::kUnspecified;
}

Epoch get_successor_epoch(const OwnershipRow& row) { return row.successor ? row.successor->epoch : Epoch{}; }

}  // namespace

bool SessionCloser::add_tasks(std::size_t max_count) {
  bool is_complete = true;
  for (auto& [id, log] : registry_.get_logs()) {
    for (const OwnershipKey& key : log.take_interrupted_sessions(max_count)) {
      const auto [task, is_new] = tasks_.try_emplace({key.connection, key.epoch, id});
      // At once, because only a task or an interrupted session keeps the log from expiring.
      if (is_new && !advance_task(task->first, task->second)) tasks_.erase(task);
    }
    is_complete = is_complete && !log.get_table().has_interrupted_sessions();
  }
  return is_complete;
}

const OwnershipRow* SessionCloser::find_row(const OwnershipId& ownership) const {
  const HeldLog* log = registry_.find_log(ownership.incarnation);
  return log ? log->get_table().find_row(to_key(ownership)) : nullptr;
}

const OwnershipRow* SessionCloser::find_open_row(const OwnershipId& ownership) const {
  const OwnershipRow* row = find_row(ownership);
  return row && row->has_open_session() ? row : nullptr;
}

// The owner of an open log is responsible for it, and the seal lists its sessions again.
bool SessionCloser::is_responsible_for(const HeldLog& log) const {
  return log.get_id() == context_.incarnation || log.get_table().is_sealed();
}

std::size_t SessionCloser::request_end(std::string_view account) {
  add_tasks(SIZE_MAX);
  std::size_t session_count = 0;
  for (auto& [ownership, task] : tasks_) {
    const OwnershipRow* row = find_open_row(ownership);
    if (!row || row->session->account != account || get_successor_epoch(*row) >= kFirstEpoch) continue;
    const HeldLog& log = *registry_.find_log(ownership.incarnation);
    const std::optional<std::size_t> slot = log.get_group().get_local_slot();
    if (!is_responsible_for(log) || !slot) continue;
    const std::optional<Successor> successor = find_possible_successor(*row);
    // The owner's node has the first slot.
    if (*slot == 0 && !task.request_epoch && row->state && (!successor || successor->is_takeover()))
      ++session_count;
    task.request_epoch = get_successor_epoch(*row);
    context_.schedule.request_tick();
  }
  return session_count;
}

bool SessionCloser::has_pending_end(std::string_view account) const {
  return std::ranges::any_of(tasks_, [&](const auto& entry) {
    const OwnershipRow* row = entry.second.request_epoch ? find_open_row(entry.first) : nullptr;
    return row && row->session->account == account && entry.second.request_epoch == get_successor_epoch(*row);
  });
}

void SessionCloser::handle_record(const OwnershipRecord& record) {
  const auto* session = std::get_if<SessionRecord>(&record.details);
  if (session && session->kind == SessionRecord::Kind::kEnd && session->cause == CloseCause::kClosedByPeer)
    handle_client_close({record.connection, record.epoch, context_.incarnation}, session->reason_code);
  if (session && session->account.empty() && session->cause == CloseCause::kTimedOut)
    resume_deadlines_.emplace_back(context_.schedule.get_time() + context_.config.resume_timeout,
                                   OwnershipKey{record.connection, record.epoch});
}

// The close of an ownership without a committed activation is the cause of its predecessor's end.
void SessionCloser::remove_obsolete_closes() {
  std::erase_if(client_closes_, [this](const auto& entry) {
    const OwnershipRow* row = find_row(entry.first);
    if (row && row->is_activated) return !row->has_open_session();
    return context_.schedule.get_time() >= entry.second.time + context_.config.answer_retention;
  });
}

// A fence that precedes such a record voids it.
void SessionCloser::expire_resumes() {
  for (; !resume_deadlines_.empty() && resume_deadlines_.front().first <= context_.schedule.get_time();
       resume_deadlines_.pop_front()) {
    const OwnershipKey& key = resume_deadlines_.front().second;
    const HeldLog* log = owner_.find_log();
    if (log && log->get_table().find_row(key) && !log->get_table().is_fenced(key))
      owner_.append_own_record({key.connection, key.epoch, EndRecord{EndRecord::Retention::kEndOffset}}, 0);
  }
}

void SessionCloser::run_update(bool is_tick) {
  const TimePoint now = context_.schedule.get_time();
  // A task postpones the expiry of its log for two ticks, so a sweep that has taken one must end.
  const bool is_late = sweep_ && now >= sweep_->start_time + Schedule::kTickInterval;
  if (is_late) advance_sweep(SIZE_MAX);
  if (is_tick && !sweep_) {
    remove_obsolete_closes();
    std::erase_if(final_state_positions_,
                  [this](const auto& entry) { return entry.second <= owner_.get_committed_position(); });
    expire_resumes();
    query_count_ = 0;
    sweep_ = Sweep{.start_time = now, .step_time = now};
  }
  if (sweep_ && context_.schedule.poll_deadline(sweep_->step_time)) advance_sweep(kStepTaskCount);
}

void SessionCloser::advance_sweep(std::size_t max_count) {
  auto task = sweep_->next_ownership ? tasks_.lower_bound(*sweep_->next_ownership) : tasks_.end();
  for (std::size_t count = 0; task != tasks_.end() && count < max_count; ++count)
    task = advance_task(task->first, task->second) ? std::next(task) : tasks_.erase(task);
  sweep_->next_ownership = task == tasks_.end() ? std::nullopt : std::optional(task->first);
  const bool is_complete = !sweep_->next_ownership && add_tasks(max_count);
  for (const SuccessorReply& reply : std::exchange(local_replies_, {})) handle_reply(reply);
  if (is_complete) {
    sweep_.reset();
    return owner_.set_unsettled_rows(std::exchange(unsettled_rows_, {}));
  }
  sweep_->step_time = context_.schedule.get_time() + kStepInterval;
  context_.schedule.request_update_at(sweep_->step_time);
}

// False if no returning node and no forced recovery would help.
bool SessionCloser::can_finish_task(const HeldLog& log, const Task& task) const {
  if (log.get_consensus().may_lack_entries()) return false;
  return !task.successor || task.is_successor_void ||
         task.holder_search_time > context_.schedule.get_time() - context_.config.answer_retention;
}

void SessionCloser::postpone_expiry(HeldLog& log, const OwnershipId& ownership, bool is_overdue) {
  log.postpone_expiry(context_.schedule.get_time() + 2 * Schedule::kTickInterval, is_overdue);
  if (log.get_id() == context_.incarnation) unsettled_rows_.push_back(to_key(ownership));
}

// A fenced row takes no confirmation, so its task remembers that until the row expires.
bool SessionCloser::advance_pending_end(const OwnershipId& ownership, Task& task) {
  HeldLog& log = *registry_.find_log(ownership.incarnation);
  if (!is_responsible_for(log)) return false;
  if (task.end_status == EndStatus::kNew) {
    task.end_status = EndStatus::kDelivered;
    is_delivery_enabled_ ? undelivered_ends_.push_back(ownership) : confirm_end(ownership);
  }
  if (task.end_status != EndStatus::kConfirmed) postpone_expiry(log, ownership, /*is_overdue=*/false);
  return true;
}

std::optional<PendingSessionEnd> SessionCloser::find_end(const OwnershipId& ownership) const {
  const OwnershipRow* row = find_row(ownership);
  const auto task = tasks_.find(ownership);
  if (!row || !row->pending_end || (task != tasks_.end() && task->second.end_status == EndStatus::kConfirmed))
    return std::nullopt;
  PendingSessionEnd end{row->pending_end->account, row->pending_end->cause, row->pending_end->reason_code};
  if (const ResumableState* state = row->state.get(); state && state->is_current())
    end.state = {state->copy_checkpoint(), state->copy_changes(), state->get_state_version()};
  const auto position = final_state_positions_.find(ownership);
  end.awaits_state =
      position != final_state_positions_.end() && position->second > owner_.get_committed_position();
  return end;
}

void SessionCloser::record_final_state(const OwnershipId& ownership, std::uint32_t state_version,
                                       ByteView state) {
  append_state(to_key(ownership), {/*is_checkpoint=*/true, state_version, state});
  final_state_positions_[ownership] = owner_.get_end_position();
}

void SessionCloser::append_state(const OwnershipKey& key, const StateRecord& record) {
  owner_.append_own_record(OwnershipRecord{key.connection, key.epoch, record}, record.data.size());
}

void SessionCloser::confirm_end(const OwnershipId& ownership) {
  const OwnershipRow* row = find_row(ownership);
  if (!row || !row->pending_end) return;
  const bool is_new =
      std::exchange(tasks_[ownership].end_status, EndStatus::kConfirmed) != EndStatus::kConfirmed;
  if (is_new && ownership.incarnation == context_.incarnation &&
      !owner_.find_log()->get_table().is_fenced(to_key(ownership))) {
    owner_.append_own_record(OwnershipRecord{ownership.connection, ownership.epoch,
                                             SessionRecord{SessionRecord::Kind::kConfirmation}},
                             0);
  }
}

bool SessionCloser::advance_task(const OwnershipId& ownership, Task& task) {
  const OwnershipRow* row = find_row(ownership);
  if (row && row->pending_end) return advance_pending_end(ownership, task);
  if (!row || !row->has_open_session()) return false;
  HeldLog* log = registry_.find_log(ownership.incarnation);
  // Otherwise this member only measures resume_timeout, for a session that was interrupted while the owner
  // ran.
  const bool is_responsible = is_responsible_for(*log);
  if (!is_responsible && task.due_time == kNever && !log->is_owner_reachable()) return false;
  const TimePoint now = context_.schedule.get_time();
  const std::optional<Successor> successor = find_possible_successor(*row);
  if (task.due_time == kNever ||
      (successor && (!task.successor || task.successor->epoch != successor->epoch))) {
    // A client that has closed neither resumes nor awaits the target of its handoff.
    const bool has_client_closed = row->session->cause == CloseCause::kClosedByPeer && !row->successor;
    task.due_time =
        now + ((successor || row->state) && !has_client_closed ? context_.config.resume_timeout : 0s);
    task.successor = successor;
    task.is_successor_void = successor && successor->is_takeover();
    task.holder_search_time = kNever;
  }
  // A later successor gets its full time, or the members would fence each other's resumes for ever.
  if (task.request_epoch == get_successor_epoch(*row) ||
      (client_closes_.contains(ownership) && !row->successor))
    task.due_time = std::min(task.due_time, now);
  if (successor && is_activated(ownership.connection, *successor)) return false;
  if (!is_responsible) {
    task.due_time = std::max(task.due_time, now);
    return true;
  }
  const bool is_overdue = now >= task.due_time + context_.config.answer_retention;
  if (is_overdue && !can_finish_task(*log, task)) {
    context_.consensus.report_event(
        ownership.incarnation,
        fmt::format("cannot establish whether the session of connection {:016x} has ended",
                    ownership.connection.get_value()));
    return false;
  }
  postpone_expiry(*log, ownership, is_overdue);

  if (successor && successor->log == context_.incarnation && successor->epoch == task.claimed_epoch) {
    const OwnershipKey key{ownership.connection, std::exchange(task.claimed_epoch, {})};
    const LogPosition predecessor{ownership.incarnation,
                                  row->has_ended() ? row->end_position : log->get_table().get_position()};
    owner_.append_own_record({key.connection, key.epoch, ActivationRecord{row->end_offset, predecessor}}, 0);
    append_end(ownership, key, *row);
    if (const ResumableState* state = row->state.get();
        state && state->is_current() && is_delivery_enabled_) {
      append_state(key, {/*is_checkpoint=*/true, state->get_state_version(), state->copy_checkpoint()});
      for (const Bytes& change : state->copy_changes())
        append_state(key, {/*is_checkpoint=*/false, state->get_state_version(), change});
    }
  } else if (now >= task.due_time && successor && !task.is_successor_void) {
    send_queries(ownership, task);
  } else if (now >= task.due_time && owner_.can_commit()) {
    end_session(*log, to_key(ownership), *row, task);
  }
  return true;
}

void SessionCloser::end_session(HeldLog& log, const OwnershipKey& key, const OwnershipRow& row, Task& task) {
  if (!log.get_table().is_fenced(key)) {
    // The owner needs no resume. A fence that precedes these records voids them.
    if (log.get_id() == context_.incarnation && !std::exchange(task.has_appended_end, true))
      append_end({key.connection, key.epoch, log.get_id()}, key, row);
    return;
  }
  if (!log.get_group().get_local_slot() || log.get_consensus().may_lack_entries()) return;
  const Epoch replaced_epoch = get_successor_epoch(row);
  task.claimed_epoch = std::max(kFirstEpoch, Epoch{replaced_epoch.get_value() + 1});
  Successor successor{task.claimed_epoch, context_.incarnation, owner_.get_committed_position(), 0, {}};
  update_group(successor, registry_.find_group(context_.incarnation));
  log.propose_command(ResumeCommand{key, replaced_epoch, std::move(successor)});
}

// `row` belongs to `ownership`, and `key` is either that or its successor.
void SessionCloser::append_end(const OwnershipId& ownership, const OwnershipKey& key,
                               const OwnershipRow& row) {
  SessionRecord end{SessionRecord::Kind::kEnd, row.session->account, row.end_offset, row.session->cause,
                    decode_reason_code(*row.session)};
  if (const auto close = client_closes_.find(ownership); close != client_closes_.end()) {
    end.cause = CloseCause::kClosedByPeer;
    end.reason_code = close->second.reason_code;
  }
  owner_.append_own_record({key.connection, key.epoch, EndRecord{EndRecord::Retention::kEndOffset}}, 0);
  owner_.append_own_record({key.connection, key.epoch, end}, end.account.size());
}

void SessionCloser::send_queries(const OwnershipId& ownership, Task& task) {
  const TimePoint now = context_.schedule.get_time();
  if (now < task.query_time || query_count_++ >= kMaxSessionQueryCount) return;
  task.query_time = now + PeerTable::kHeartbeatInterval;
  std::vector<std::string> names = registry_.locate_members(*task.successor);
  const auto is_in_cluster = [&](const std::string& name) {
    return context_.nodes.find_node(name) != nullptr;
  };
  if (task.holder_search_time != kNever ||
      std::ranges::none_of(task.successor->member_names, is_in_cluster)) {
    LogRecordStore& records = context_.records.get_store();
    task.holder_search_time = records.is_verified() ? std::min(task.holder_search_time, now) : now;
    const std::uint64_t position = task.successor->first_position & ~Successor::kRemovesRowBit;
    for (std::string& name : records.look_up_holders(task.successor->log, position)) {
      if (std::ranges::count(names, name) == 0) names.push_back(std::move(name));
    }
  }
  const SessionQuery query{{ownership.incarnation, to_key(ownership), *task.successor}};
  for (const std::string& name : names) {
    Peer& peer = context_.peers.get_peer(name);
    if (name == context_.config.node_name) {
      local_replies_.push_back(make_reply(query.query));
    } else if (context_.peers.is_connected(peer)) {
      context_.peers.send_message(peer, query);
    } else {
      context_.peers.probe_peer(peer);
    }
  }
}

bool SessionCloser::is_activated(ConnectionId connection, const Successor& successor) const {
  const HeldLog* log = registry_.find_log(successor.log);
  const OwnershipRow* row = log ? log->get_table().find_row({connection, successor.epoch}) : nullptr;
  return row && row->is_activated;
}

// Only the successor's owner fences it, because a member's table may lack the activation of a running
// session. The log of a dead owner gets a seal.
SuccessorReply SessionCloser::make_reply(const SuccessorQuery& query) {
  const Successor& successor = query.successor;
  SuccessorReply reply{query, false};
  update_group(reply.query.successor, registry_.find_group(successor.log));
  if (is_activated(query.predecessor.connection, successor)) return reply;
  const OwnershipId ownership{query.predecessor.connection, successor.epoch, successor.log};
  const std::uint64_t position = successor.first_position & ~Successor::kRemovesRowBit;
  const QueryKind kind = successor.log == context_.incarnation ? QueryKind::kFence : QueryKind::kProbe;
  DeliveryState state = registry_.answer_query(ownership, {position, position}, kind, 0s).state;
  const bool has_no_table = state == DeliveryState::kPending && registry_.find_log(successor.log) == nullptr;
  if ((state == DeliveryState::kUnknown && registry_.may_have_expired_rows(successor.log)) ||
      (state == DeliveryState::kNothing && position != successor.first_position) || has_no_table) {
    state = history_.find_answer(ownership, {position, position}).state;
    // Another node may have the entries that this one lacks.
    reply.lacks_entries = state == DeliveryState::kUnknown && !has_no_table;
    if (state == DeliveryState::kUnknown) state = DeliveryState::kPending;
  }
  reply.is_replaceable = state == DeliveryState::kNothing;
  if (const auto close = client_closes_.find(ownership); close != client_closes_.end())
    reply.close_code = close->second.reason_code;
  if (state == DeliveryState::kPending) reply.is_replaceable.reset();
  return reply;
}

void SessionCloser::handle_query(Peer& sender, const SuccessorQuery& query) {
  context_.peers.send_message(sender, make_reply(query));
}

void SessionCloser::handle_reply(const SuccessorReply& reply) {
  const SuccessorQuery& query = reply.query;
  const auto entry =
      tasks_.find({query.predecessor.connection, query.predecessor.epoch, query.predecessor_log});
  if (entry == tasks_.end()) return;
  Task& task = entry->second;
  if (!task.successor || task.successor->epoch != query.successor.epoch) return;
  if (query.successor.group_version > task.successor->group_version) task.successor = query.successor;
  if (reply.close_code) handle_client_close(entry->first, *reply.close_code);
  if (reply.lacks_entries)
    task.holder_search_time = std::min(task.holder_search_time, context_.schedule.get_time());
  if (!reply.is_replaceable || task.is_successor_void) return;
  task.is_successor_void = *reply.is_replaceable;
  if (!task.is_successor_void) tasks_.erase(entry);
}

}  // namespace hst::replication
