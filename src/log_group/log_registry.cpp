#include "log_group/log_registry.h"

#include <ranges>
#include <utility>

namespace hst::replication {
namespace {

bool is_expiry_without_loss(const Redirect& redirect) {
  return redirect.sealed_end_index && redirect.generation.history.end_generation > redirect.generation.number;
}

}  // namespace

void LogRegistry::recover_logs() {
  std::vector<storage::RecoveredGeneration> generations = context_.storage.take_recovered_generations();
  // The newest generation of each log comes first, and makes the others obsolete.
  for (storage::RecoveredGeneration& recovered : std::views::reverse(generations)) {
    if (!recover_generation(recovered)) context_.storage.release_generation(recovered.id);
  }
}

bool LogRegistry::recover_generation(storage::RecoveredGeneration& recovered) {
  if (recovered.id.number == Tombstones::kStorageGeneration)
    return tombstones_.recover_tombstone(recovered.state);
  if (recovered.id.number == DiskWitness::kStorageGeneration)
    return context_.consensus.disk_witness.recover_positions(recovered);
  auto decoded = decode_tagged<std::variant<ReplicaState>>(recovered.state);
  if (!decoded || recovered.entries.empty() || logs_.contains(recovered.id.log)) return false;
  ReplicaState& state = std::get<ReplicaState>(*decoded);
  if (!state.generation.is_valid()) return false;
  if (recovered.begin_index + recovered.entries.size() < state.accepted_end_index) state.accepted_term = 0;
  const std::optional<std::size_t> slot = state.generation.find_slot(context_.config.node_name);
  if (slot && context_.storage.get_disk_history().is_damaged_since(state.generation.members[*slot].original))
    state.integrity = std::max(state.integrity, CopyIntegrity::kPossiblyLost);

  std::vector<Entry> entries;
  for (auto& [term, position, kind, data, time] : recovered.entries) {
    // The storage removes the entries of an earlier term only when others overwrite them.
    if (recovered.begin_index + entries.size() >= state.accepted_end_index && term != state.accepted_term)
      break;
    entries.push_back({term, position, kind, share_bytes(std::move(data)), time});
  }
  Replica replica(std::move(state), std::move(entries));
  replica.advance_commit_index(recovered.commit_index);
  HeldLog* log = install_replica(std::move(replica));
  if (log) log->mark_recovered();
  return log != nullptr;
}

HeldLog& LogRegistry::create_own_log(Generation first_generation) {
  const Entry snapshot{kFirstTerm, 0, kSnapshotEntryKind, share_bytes(OwnershipTable().encode_snapshot()),
                       context_.consensus.file_system.get_time()};
  HeldLog& log = *install_replica(Replica({.generation = std::move(first_generation)}, {snapshot}));
  log.get_consensus().lead_first_term();
  return log;
}

HeldLog* LogRegistry::install_replica(Replica replica) {
  auto table = OwnershipTable::decode_snapshot(*replica.get_entry(replica.get_begin_index()).data);
  if (!table) return nullptr;
  const Incarnation id = replica.get_generation().log;
  context_.schedule.request_tick();
  HeldLog* log = find_log(id);
  if (!log) return &logs_.try_emplace(id, context_, std::move(replica), std::move(*table)).first->second;
  log->install_generation(std::move(replica), std::move(*table));
  return log;
}

HeldLog* LogRegistry::install_snapshot(const Append& append) {
  const Generation& generation = *append.generation;
  const std::optional<std::size_t> slot = generation.find_slot(context_.config.node_name);
  if (!slot) return nullptr;
  ReplicaState state = context_.make_initial_state(generation);
  if (!find_log(generation.log) &&
      tombstones_.may_have_evicted(generation.get_owner_name(), generation.members[*slot].original)) {
    state.integrity = CopyIntegrity::kPossiblyEvicted;
  }
  const LogSuffix snapshot{kFirstTerm, generation.begin_index, {append.suffix.entries.front()}};
  return install_replica(Replica(std::move(state), copy_suffix(snapshot).entries));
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
  return answer.state == DeliveryState::kUnknown ? DeliveryAnswer{DeliveryState::kPending, {}} : answer;
}

bool LogRegistry::may_have_expired_rows(Incarnation log) const {
  const HeldLog* held_log = find_log(log);
  return !held_log || !held_log->get_table().may_lack_entries();
}

void LogRegistry::handle_group_message(Peer& sender, const GroupHeader& header, const Message& message) {
  HeldLog* log = find_log(header.log);
  if (!log) {
    const Tombstone* tombstone = tombstones_.find_tombstone(header.log);
    if (tombstone && tombstone->covers_generation(header.generation, context_.config.node_name)) {
      return context_.peers.send_message(sender, tombstone->redirect);
    }
  }
  if (!log || log->get_generation().number < header.generation) {
    const auto* append = std::get_if<Append>(&message);
    if (!append || !append->generation) return report_missing_generation(sender, header, message);
    log = install_snapshot(*append);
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
  tombstone_sender_.handle_reconnection(peer);
}

void LogRegistry::run_update(bool is_tick) {
  if (is_tick) tombstone_sender_.run_tick();
  for (auto entry = logs_.begin(); entry != logs_.end();) {
    HeldLog& log = entry++->second;
    log.run_update(is_tick);
    if (log.has_expired()) {
      const bool is_complete = !log.get_table().may_lack_entries();
      retire_log(log, {is_complete ? log.get_replica().make_ended_generation() : log.get_generation(),
                       log.get_table().get_sealed_end_index()});
    } else if (const std::optional<std::uint64_t> end_index = log.find_lost_seal_end_index()) {
      // This copy does not show which of the generation's entries are committed, so the history omits it.
      retire_log(log, {log.get_generation(), end_index});
    }
  }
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
