#include "log_group/log_registry.h"

#include <utility>

namespace hst::replication {
namespace {

bool is_expiry_without_loss(const Redirect& redirect) {
  return redirect.sealed_end_index && redirect.generation.history.end_generation > redirect.generation.number;
}

}  // namespace

void LogRegistry::recover_logs() {
  std::map<Incarnation, std::vector<Bytes>> passes = context_.storage.take_recovered_passes();
  std::map<Incarnation, std::vector<storage::RecoveredGeneration>> generations;
  for (const auto& [id, pass] : passes) generations[id] = {};
  for (storage::RecoveredGeneration& recovered : context_.storage.take_recovered_generations()) {
    bool is_used = true;
    if (recovered.id.number == Tombstones::kStorageGeneration) {
      is_used = tombstones_.recover_tombstone(recovered.state);
    } else if (recovered.id.number == DiskWitness::kStorageGeneration) {
      is_used = context_.consensus.disk_witness.recover_positions(recovered);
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

HeldLog& LogRegistry::create_own_log(Generation first_generation) {
  const Entry entry = make_begin_entry(/*position=*/0, context_.consensus.file_system.get_time());
  OwnershipTable table;
  table.apply_entry(to_storage_entry(entry));
  Replica replica({.generation = std::move(first_generation)}, /*first_index=*/0, {entry});
  HeldLog& log =
      logs_.try_emplace(context_.incarnation, context_, std::move(replica), std::move(table)).first->second;
  context_.schedule.request_tick();
  log.get_consensus().lead_first_term();
  return log;
}

HeldLog* LogRegistry::install_transfer(const Append& append, OwnershipTable table) {
  const Generation& generation = *append.generation;
  const std::optional<std::size_t> slot = generation.find_slot(context_.config.node_name);
  if (!slot) return nullptr;
  ReplicaState state = context_.make_initial_state(generation);
  HeldLog* log = find_log(generation.log);
  if (!log && tombstones_.may_have_evicted(generation.get_owner_name(), generation.members[*slot].original))
    state.integrity = CopyIntegrity::kPossiblyEvicted;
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

std::uint64_t LogRegistry::get_newest_generation(Incarnation log) const {
  if (const HeldLog* held_log = find_log(log))
    return held_log->get_table().is_sealed() ? UINT64_MAX : held_log->get_generation().number;
  const Tombstone* tombstone = tombstones_.find_tombstone(log);
  if (!tombstone) return 0;
  return tombstone->is_sealed() ? UINT64_MAX : tombstone->redirect.generation.number;
}

bool LogRegistry::has_expired_without_loss(Incarnation log) const {
  const Tombstone* tombstone = tombstones_.find_tombstone(log);
  return tombstone && is_expiry_without_loss(tombstone->redirect);
}

const LogGroup* LogRegistry::find_group(Incarnation log) const {
  if (const HeldLog* held_log = find_log(log)) return &held_log->get_group().get_log_group();
  const Tombstone* tombstone = tombstones_.find_tombstone(log);
  return tombstone ? &tombstone->group : nullptr;
}

const Secret* LogRegistry::find_log_secret(Incarnation log) const {
  if (const HeldLog* held_log = find_log(log)) return &held_log->get_generation().log_secret;
  const Tombstone* tombstone = tombstones_.find_tombstone(log);
  return tombstone ? &tombstone->redirect.generation.log_secret : nullptr;
}

DeliveryAnswer LogRegistry::answer_query(const OwnershipId& ownership,
                                         DeliveryStore::ObservedPositions positions, QueryKind query,
                                         Duration failover_timeout) {
  if (HeldLog* log = find_log(ownership.incarnation)) {
    return log->answer_query(to_key(ownership), positions, query, failover_timeout);
  }
  if (const Tombstone* tombstone = tombstones_.find_tombstone(ownership.incarnation)) {
    return {tombstone->is_sealed() ? DeliveryState::kUnknown : DeliveryState::kPending, {}};
  }
  // This node may have lost its disk, so it must not end a query that another member can answer.
  const DeliveryAnswer answer = context_.storage.find_unreplicated_delivery(ownership, positions);
  return answer.state == DeliveryState::kUnknown && context_.config.replica_count > 1
             ? DeliveryAnswer{DeliveryState::kPending, {}}
             : answer;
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
  if (!log) {
    const Tombstone* tombstone = tombstones_.find_tombstone(header.log);
    if (tombstone && tombstone->covers_generation(header.generation, context_.config.node_name)) {
      return context_.peers.send_message(sender, tombstone->redirect);
    }
  }
  if (!log || log->get_generation().number < header.generation) {
    if (!table) return report_missing_generation(sender, header, message);
    log = install_transfer(*append, std::move(*table));
  } else if (table && log->get_generation().number == header.generation) {
    log->install_state(*append, std::move(*table));
  }
  if (log) log->handle_message(sender, header, message);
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
  const Tombstone* tombstone = tombstones_.find_tombstone(query.log);
  const bool has_expired = tombstone && tombstone->is_sealed();
  context_.peers.send_message(sender,
                              SealReply{query.log, has_expired ? std::nullopt : std::optional(Progress{})});
}

void LogRegistry::handle_seal_reply(const Peer& sender, const SealReply& reply) {
  if (HeldLog* log = find_log(reply.log)) log->handle_seal_reply(sender, reply);
}

void LogRegistry::handle_redirect(const Peer& sender, const Redirect& redirect) {
  const Generation& generation = redirect.generation;
  HeldLog* log = find_log(generation.log);
  if (!log) return tombstones_.merge_tombstone(sender.get_name(), redirect);
  if (generation.number < log->get_generation().number) {
    // The sender's copy has expired before the log's last move, so the new generation may never get a quorum.
    // Without one, a recovered copy cannot apply its seal, and would not expire.
    if (is_expiry_without_loss(redirect) && !log->get_replica().is_established() &&
        !log->get_table().is_sealed())
      retire_log(*log, redirect);
    return;
  }
  // A holder answers until its own copy expires, which it would not if it has missed an account's retirement.
  if (log->get_table().is_sealed() && redirect.sealed_end_index &&
      generation.number == log->get_generation().number && log->get_table().get_account_rows().empty())
    return log->handle_remote_expiry();
  if (redirect.sealed_end_index || !generation.find_slot(context_.config.node_name)) {
    retire_log(*log, redirect);
  } else {
    log->request_generation(generation);
  }
}

void LogRegistry::retire_log(HeldLog& log, const Redirect& redirect) {
  const Incarnation id = log.get_id();
  tombstones_.add_tombstone(redirect);
  log.release_storage(redirect.generation.history);
  logs_.erase(id);
}

void LogRegistry::handle_reconnection(const Peer& peer) {
  for (auto& [id, log] : logs_) log.handle_reconnection(peer);
  state_receiver_.handle_reconnection(peer);
  tombstone_sender_.handle_reconnection(peer);
}

void LogRegistry::run_update(bool is_tick) {
  if (is_tick) tombstone_sender_.run_tick();
  for (auto entry = logs_.begin(); entry != logs_.end();) {
    HeldLog& log = entry++->second;
    log.run_update(is_tick);
    if (log.has_expired()) {
      const bool is_complete = !log.get_table().may_lack_entries();
      retire_log(log, {is_complete ? log.make_ended_generation() : log.get_generation(),
                       log.get_table().get_sealed_end_index()});
    } else if (const std::optional<std::uint64_t> end_index = log.find_lost_seal_end_index()) {
      // This copy does not show which of the generation's entries are committed, so the history omits it.
      retire_log(log, {log.get_generation(), end_index});
    }
  }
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
