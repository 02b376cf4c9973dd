#include "log_group/log_registry.h"

#include <utility>

#include "log_group/tombstone.h"
#include "storage/unrecorded_log.h"

namespace hst::replication {

void LogRegistry::recover_logs() {
  std::map<Incarnation, std::vector<Bytes>> passes = context_.storage.take_recovered_passes();
  std::map<Incarnation, std::vector<storage::RecoveredGeneration>> generations;
  for (const auto& [id, pass] : passes) generations[id] = {};
  for (storage::RecoveredGeneration& recovered : context_.storage.take_recovered_generations()) {
    bool is_used = true;
    if (recovered.id.number == Tombstone::kStorageGeneration) {
      is_used = context_.records.import_tombstone(recovered);
    } else if (recovered.id.number == DiskEpoch::kStorageGeneration) {
      is_used = context_.disk_epoch.recover_epoch(recovered);
    } else if (recovered.id.number == DiskWitness::kStorageGeneration) {
      is_used = context_.consensus.disk_witness.recover_positions(recovered);
    } else if (recovered.id.number == storage::UnrecordedLog::kGeneration) {
      is_used = context_.records.import_unrecorded_log(recovered);
    } else {
      generations[recovered.id.log].push_back(std::move(recovered));
      continue;
    }
    if (!is_used) context_.storage.release_generation(recovered.id);
  }
  for (auto& [id, log_generations] : generations) {
    if (auto copy = recover_copy(context_.storage, context_.release_queue, id, std::move(log_generations),
                                 std::exchange(passes[id], {})))
      logs_.try_emplace(id, context_, std::move(*copy));
  }
}

void LogRegistry::apply_record_changes() {
  if (!std::exchange(has_applied_records_, true)) {
    update_disk_epoch();
    // The store does not list the finished logs.
    std::vector<Incarnation> ids;
    for (const auto& [id, log] : logs_) ids.push_back(id);
    for (const Incarnation id : ids) {
      if (const LogRecord* record = context_.records.find_log(id)) apply_record(*record);
    }
  }
  if (!context_.records.has_changed_logs()) return;
  for (const Incarnation id : context_.records.take_changed_logs())
    apply_record(*context_.records.find_log(id));
  context_.schedule.request_update();
}

void LogRegistry::update_disk_epoch() {
  context_.disk_epoch.update_epoch(context_.records.get_store().get_disk_epoch());
  for (auto& [id, log] : logs_) {
    const std::optional<std::size_t> slot = log.get_group().get_local_slot();
    if (slot && context_.disk_epoch.is_old_since(log.get_generation().members[*slot].original))
      log.mark_possibly_lost();
  }
}

void LogRegistry::apply_record(const LogRecord& record) {
  const LogRecordMember* member = record.find_member(context_.config.node_name);
  const bool is_needed = member != nullptr && record.state != LogState::kFinished;
  missing_logs_.remove_log(record.log);
  if (HeldLog* log = find_log(record.log)) {
    log->get_record_writer().handle_record_change();
    if (record.state == LogState::kFinished ||
        (member == nullptr && record.rank.generation >= log->get_generation().number)) {
      log->release_storage(make_generation(record).history);
      logs_.erase(record.log);
    }
  } else if (is_needed && record.rank.generation == 1 && record.state == LogState::kOpen &&
             context_.is_disk_intact_since(member->original)) {
    create_first_generation(record);
  } else if (is_needed) {
    missing_logs_.add_log(record.log);
  }
  if (record.proposed_names.empty()) return;
  const std::size_t slot = get_term_slot(record.rank.term);
  if (slot < record.members.size() && record.members[slot].name != context_.config.node_name)
    confirm_proposal(context_, record, context_.peers.get_peer(record.members[slot].name));
}

// Each member does so, and can thus seal a log whose owner has crashed before its first message.
void LogRegistry::create_first_generation(const LogRecord& record) {
  const Entry entry =
      make_begin_entry(/*position=*/0, SystemTime{std::chrono::nanoseconds{record.start_time}});
  OwnershipTable table;
  table.apply_entry(to_storage_entry(entry));
  Replica replica({.generation = make_generation(record)}, /*first_index=*/0, {entry});
  HeldLog& log = logs_.try_emplace(record.log, context_, std::move(replica), std::move(table)).first->second;
  context_.schedule.request_tick();
  if (record.log == context_.incarnation) log.get_consensus().lead_first_term();
}

HeldLog* LogRegistry::install_transfer(const Append& append, OwnershipTable table) {
  const Generation& generation = *append.generation;
  const std::optional<std::size_t> slot = generation.find_slot(context_.config.node_name);
  if (!slot) return nullptr;
  ReplicaState state = context_.make_initial_state(generation);
  HeldLog* log = find_log(generation.log);
  missing_logs_.remove_log(generation.log);
  Replica replica(std::move(state), append.suffix.first_index,
                  copy_entries_before(append.suffix, table.get_index()));
  if (table.get_index() > generation.begin_index + 1) replica.advance_commit_index(table.get_index());
  context_.schedule.request_tick();
  if (!log)
    return &logs_.try_emplace(generation.log, context_, std::move(replica), std::move(table)).first->second;
  log->install_generation(std::move(replica), std::move(table));
  return log;
}

HeldLog* LogRegistry::find_log(Incarnation log) {
  return const_cast<HeldLog*>(std::as_const(*this).find_log(log));
}

const HeldLog* LogRegistry::find_log(Incarnation log) const {
  const auto entry = logs_.find(log);
  return entry == logs_.end() ? nullptr : &entry->second;
}

storage::OpenCopies LogRegistry::list_open_copies() const {
  storage::OpenCopies copies;
  for (const auto& [id, log] : logs_) {
    const Generation& generation = log.get_generation();
    const auto member = std::ranges::find(generation.members, context_.incarnation, &Member::original);
    copies[id] = {generation.number,
                  count_voters(generation.members),
                  member != generation.members.end() && member->is_voter,
                  log.get_replica().get_end_index(),
                  log.get_table().is_sealed(),
                  log.get_table().get_index(),
                  log.get_table().get_position()};
  }
  return copies;
}

std::uint64_t LogRegistry::get_newest_generation(Incarnation log) const {
  if (const HeldLog* held_log = find_log(log))
    return held_log->get_table().is_sealed() ? UINT64_MAX : held_log->get_generation().number;
  const LogRecord* record = context_.records.find_log(log);
  return record == nullptr ? 0 : record->state == LogState::kOpen ? record->rank.generation : UINT64_MAX;
}

bool LogRegistry::is_finished(Incarnation log) const {
  if (log == context_.incarnation && is_own_log_finished_) return true;
  const LogRecord* record = find_log(log) ? nullptr : context_.records.find_known_log(log);
  return record != nullptr && record->state == LogState::kFinished;
}

bool LogRegistry::has_expired_without_loss(Incarnation log) const {
  const LogRecord* record = context_.records.find_known_log(log);
  return record != nullptr && record->state == LogState::kFinished && !record->may_lack_entries;
}

void LogRegistry::locate_log(Incarnation log) {
  if (!find_log(log) && !context_.records.find_log(log)) context_.records.get_store().look_up_log(log);
}

std::vector<std::string> LogRegistry::locate_members(Successor& reference) {
  update_group(reference, find_group(reference.log));
  std::vector<std::string> names = reference.member_names;
  const auto is_absent = [&](const std::string& name) {
    return context_.nodes.is_removable(name) || context_.peers.is_silent(context_.peers.get_peer(name));
  };
  if (std::ranges::all_of(names, is_absent)) locate_log(reference.log);
  if (is_finished(reference.log) && std::ranges::count(names, context_.config.node_name) == 0)
    names.push_back(context_.config.node_name);
  return names;
}

const LogGroup* LogRegistry::find_group(Incarnation log) const {
  const HeldLog* held_log = find_log(log);
  if (held_log && !held_log->is_superseded()) return &held_log->get_group().get_log_group();
  return context_.records.find_group(log);
}

const Secret* LogRegistry::find_log_secret(Incarnation log) const {
  if (const HeldLog* held_log = find_log(log)) return &held_log->get_generation().log_secret;
  const LogRecord* record = context_.records.find_known_log(log);
  return record != nullptr ? &record->log_secret : nullptr;
}

DeliveryAnswer LogRegistry::answer_query(const OwnershipId& ownership,
                                         DeliveryStore::ObservedPositions positions, QueryKind query,
                                         Duration failover_timeout) {
  if (HeldLog* log = find_log(ownership.incarnation)) {
    return log->answer_query(to_key(ownership), positions, query, failover_timeout);
  }
  if (const LogRecord* record = context_.records.find_log(ownership.incarnation)) {
    const bool has_no_table = record->state == LogState::kFinished || missing_logs_.is_lost(record->log);
    return {has_no_table ? DeliveryState::kUnknown : DeliveryState::kPending, {}};
  }
  // kUnknown ends the client's query, so this node must not give it while another may have the answer: a
  // further member, or a node that the controller's answer to a lookup names.
  const bool may_be_held_elsewhere =
      context_.config.replica_count > 1 || context_.records.find_known_log(ownership.incarnation) != nullptr;
  return {may_be_held_elsewhere ? DeliveryState::kPending : DeliveryState::kUnknown, {}};
}

bool LogRegistry::may_have_expired_rows(Incarnation log) const {
  const HeldLog* held_log = find_log(log);
  return !held_log || !held_log->get_table().may_lack_entries();
}

void LogRegistry::handle_group_message(Peer& sender, const GroupHeader& header, const Message& message) {
  const auto* append = std::get_if<Append>(&message);
  std::optional<OwnershipTable> table =
      append && append->generation ? state_receiver_.take_table(sender, *append) : std::nullopt;
  HeldLog* log = find_log(header.log);
  if (!log || log->get_generation().number != header.generation) {
    const LogRecord* record = context_.records.find_log(header.log);
    if (!log && !record) return report_unknown_log(sender, header, message);
    const bool is_former_member = record && record->rank.generation == header.generation &&
                                  record->find_member(context_.config.node_name) == nullptr;
    // A holder of a later generation sends that instead.
    const bool has_later_copy = log && log->get_generation().number > header.generation;
    if (record && !has_later_copy && (has_generation_ended(*record, header.generation) || is_former_member)) {
      if (record->rank.generation == 0) return;
      return context_.peers.send_message(
          sender, Redirect{make_generation(*record), record->state == LogState::kFinished});
    }
    if (const auto* reply = std::get_if<PollReply>(&message)) missing_logs_.handle_reply(sender, *reply);
  }
  if (!log || log->get_generation().number < header.generation) {
    if (!table) return report_missing_generation(sender, header, message);
    log = install_transfer(*append, std::move(*table));
  } else if (table && log->get_generation().number == header.generation) {
    log->install_state(*append, std::move(*table));
  }
  if (log) log->handle_message(sender, header, message);
}

// A GapReport would make the leader send entries that this node cannot take. It asks for them once it has the
// record.
void LogRegistry::report_unknown_log(Peer& sender, const GroupHeader& header, const Message& message) {
  if (!std::holds_alternative<Append>(message)) report_missing_generation(sender, header, message);
}

void LogRegistry::report_missing_generation(Peer& sender, const GroupHeader& header, const Message& message) {
  if (const auto* append = std::get_if<Append>(&message)) {
    context_.peers.send_message(sender, GapReport{header, append->suffix.term, append->stream_id, {}});
  } else if (std::holds_alternative<Poll>(message) || std::holds_alternative<VoteRequest>(message)) {
    context_.peers.send_message(sender, PollReply{header, {}, 0, /*is_granted=*/false});
  }
}

void LogRegistry::handle_seal_query(Peer& sender, const SealQuery& query) {
  if (HeldLog* log = find_log(query.log))
    return context_.peers.send_message(sender, log->answer_seal_query(query));
  // The sender asks again in a second.
  if (context_.records.find_log(query.log) == nullptr) return;
  context_.peers.send_message(
      sender, SealReply{query.log, is_finished(query.log) ? std::nullopt : std::optional(Progress{})});
}

void LogRegistry::handle_seal_reply(const Peer& sender, const SealReply& reply) {
  if (HeldLog* log = find_log(reply.log)) log->handle_seal_reply(sender, reply);
}

// Only a record releases a copy.
void LogRegistry::handle_redirect(const Redirect& redirect) {
  HeldLog* log = find_log(redirect.generation.log);
  if (!log) return;
  if (redirect.is_finished) {
    is_own_log_finished_ |= log->get_id() == context_.incarnation;
  } else if (redirect.generation.find_slot(context_.config.node_name)) {
    log->request_generation(redirect.generation);
  }
}

void LogRegistry::handle_proposal_query(Peer& sender, const ProposalQuery& query) {
  const LogRecord* record = context_.records.find_log(query.log);
  if (record != nullptr && record->rank == LogRank{query.generation, query.term, query.sequence})
    confirm_proposal(context_, *record, sender);
}

void LogRegistry::handle_proposal_confirmation(const Peer& sender, const ProposalConfirmation& confirmation) {
  if (HeldLog* log = find_log(confirmation.query.log))
    log->get_record_writer().handle_confirmation(sender, confirmation);
}

void LogRegistry::handle_reconnection(const Peer& peer) {
  for (auto& [id, log] : logs_) log.handle_reconnection(peer);
  state_receiver_.handle_reconnection(peer);
}

void LogRegistry::run_update(bool is_tick) {
  for (auto& [id, log] : logs_) log.run_update(is_tick);
  if (is_tick) missing_logs_.run_tick();
  // A clone of this node has registered. The verdict must not wait for a later process and a later fault.
  if (is_tick) context_.disk_epoch.update_epoch(context_.records.get_store().get_disk_epoch());
  if (is_tick) state_receiver_.run_tick();
  context_.release_queue.run_update();
  context_.table_disposer.run_update();
  if (is_tick) update_disk_witness();
}

void LogRegistry::update_disk_witness() {
  context_.consensus.disk_witness.send_reports();
  const TimePoint now = context_.schedule.get_time();
  if (!context_.consensus.disk_witness.is_save_due(now) || !find_log(context_.incarnation)) return;
  std::set<Incarnation> originals;
  for (const auto& [id, log] : logs_) {
    for (const Member& member : log.get_generation().members) originals.insert(member.original);
  }
  context_.consensus.disk_witness.save_positions(originals, now);
}

}  // namespace hst::replication
