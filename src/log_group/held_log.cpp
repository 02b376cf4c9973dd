#include "log_group/held_log.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "hst/events.h"
#include "log_group/member_selection.h"

namespace hst::replication {

HeldLog::HeldLog(GroupContext& context, Replica replica, OwnershipTable table, std::uint64_t recovered_index)
    : context_(context),
      id_(replica.get_generation().log),
      consensus_(std::make_unique<Consensus>(context.consensus, std::move(replica))),
      writer_(context.storage, context.sync_queue, context.release_queue),
      chunk_feeder_(context.storage.get_chunks()),
      table_(std::move(table)),
      checkpoint_writer_(context.storage, context.sync_queue, context.schedule,
                         context.config.entry_cache_size),
      state_sender_(context.consensus, context.config.entry_cache_size),
      recovered_index_(recovered_index),
      owner_monitor_(context, get_generation()) {
  context.has_held_account_rows |= !table_.get_account_rows().empty();
  if (table_.is_sealed()) handle_seal();
}

HeldLog::HeldLog(GroupContext& context, Replica replica, OwnershipTable table)
    : HeldLog(context, std::move(replica), std::move(table), /*recovered_index=*/0) {}

HeldLog::HeldLog(GroupContext& context, RecoveredCopy copy)
    : HeldLog(context, std::move(copy.replica), std::move(copy.table), copy.decided_index) {
  writer_.adopt_recovered(get_mutable_replica(), std::move(copy.earlier_generations));
  checkpoint_writer_.adopt_recovered(copy.pass_index, copy.pass_size);
}

Generation HeldLog::make_ended_generation() const {
  Generation generation = get_generation();
  generation.history.add_generation(table_.get_header().term_runs);
  return generation;
}

// The pass lets the storage drop the entries that are no longer in memory.
void HeldLog::rewrite_entries() {
  get_mutable_replica().mark_unsaved_from(get_replica().get_first_index());
  request_pass();
}

void HeldLog::force_quorum(const std::vector<std::string>& running_nodes) {
  consensus_->force_quorum(running_nodes);
  context_.schedule.request_update();
}

bool HeldLog::has_blocked_rows() const {
  const Group& group = get_group();
  const bool needs_quorum =
      !table_.get_account_rows().empty() || context_.schedule.get_time() < overdue_end_time_;
  if (!table_.is_sealed() || !needs_quorum || may_lack_entries() || !group.get_local_slot() ||
      group.has_usable_quorum()) {
    return false;
  }
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    const Peer& peer = group.get_member(slot);
    if (get_generation().members[slot].is_voter &&
        (context_.peers.is_silent(peer) || peer.get_health().is_disk_failed)) {
      return true;
    }
  }
  return false;
}

bool HeldLog::is_seal_due() const {
  return !table_.is_sealed() && (owner_monitor_.is_seal_due() || consensus_->may_lack_entries() ||
                                 (get_group().is_quorum_forced() && id_ != context_.incarnation));
}

// Whether an election has found no copy of the recorded seal, after a fault beyond P6.
bool HeldLog::is_seal_lost() const {
  if (table_.is_sealed() || !consensus_->may_lack_entries()) return false;
  const LogRecord* record = context_.records.find_log(id_);
  return record != nullptr && record->end_index > get_replica().get_end_index();
}

void HeldLog::mark_possibly_lost() {
  get_mutable_replica().set_integrity(
      std::max(get_replica().get_state().integrity, CopyIntegrity::kPossiblyLost));
}

bool HeldLog::is_movable() const {
  // New members would have intact copies, and thus hide a loss.
  if (consensus_->may_lack_entries() || !get_group().has_usable_quorum()) return false;
  if (table_.is_sealed()) return table_.has_rows();
  return context_.peers.is_silent(get_group().get_member(kOwnerSlot));
}

Command HeldLog::make_close_command(std::vector<Member> next_members) const {
  return table_.is_sealed() ? Command(MoveCommand{std::move(next_members)})
                            : CloseCommand{std::move(next_members)};
}

std::optional<std::vector<Member>> HeldLog::poll_next_members(const std::vector<Member>& next_members) {
  if (record_writer_.poll_approval(*consensus_, next_members)) return next_members;
  const TimePoint now = context_.schedule.get_time();
  proposal_time_ = std::min(proposal_time_, now);
  if (now < proposal_time_ + Schedule::kTickInterval) return std::nullopt;
  // No controller may be active, and a restarted voter counts only together with all others.
  std::vector<Member> members = context_.selector.renew_originals(get_generation().members);
  return members == get_generation().members ? std::nullopt : std::optional{std::move(members)};
}

bool HeldLog::is_renewal_due() const {
  if (!table_.is_sealed() || get_replica().get_state().integrity == CopyIntegrity::kIntact ||
      consensus_->may_lack_entries()) {
    return false;
  }
  const Group& group = get_group();
  bool is_local_voter = false;
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (!get_generation().members[slot].is_in_quorums()) continue;
    const Peer& peer = group.get_member(slot);
    if (context_.peers.is_silent(peer) || peer.get_health().is_disk_failed) return false;
    is_local_voter |= slot == group.get_local_slot();
  }
  return is_local_voter;
}

DeliveryAnswer HeldLog::answer_query(const OwnershipKey& key, DeliveryStore::ObservedPositions positions,
                                     QueryKind query, Duration failover_timeout, const Successor* successor) {
  const DeliveryAnswer answer = table_.get_answer(key, positions);
  if (answer.state != DeliveryState::kPending) return answer;
  owner_monitor_.handle_query(failover_timeout);
  if (query == QueryKind::kFenceIfSilent && owner_monitor_.is_ejected()) {
    query = QueryKind::kFence;
    failover_end_time_ = context_.schedule.get_time() + context_.config.member_timeout;
  }
  if (query == QueryKind::kFence ||
      (query == QueryKind::kFenceIfSilent &&
       owner_monitor_.is_lost(owner_monitor_.get_required_silence(failover_timeout)))) {
    add_proposal({key, successor ? Command(ResumeCommand{key, {}, *successor}) : FenceCommand{key},
                  /*requires_silent_owner=*/query == QueryKind::kFenceIfSilent});
  }
  return answer;
}

void HeldLog::propose_command(const Command& command) {
  const auto* fence = std::get_if<FenceCommand>(&command);
  if (fence && !table_.is_fenced(fence->ownership)) add_proposal({fence->ownership, command});
  const auto* resume = std::get_if<ResumeCommand>(&command);
  if (resume && (table_.can_apply_resume(*resume) || needs_fence(*resume)))
    add_proposal({resume->ownership, command});
  const auto* retire = std::get_if<RetireCommand>(&command);
  if (retire && table_.has_account_state(retire->ownership.epoch)) add_proposal({retire->ownership, command});
}

bool HeldLog::needs_fence(const ResumeCommand& resume) const {
  return resume.ownership.connection == kAccountConnection && table_.find_row(resume.ownership) &&
         !table_.is_fenced(resume.ownership);
}

void HeldLog::handle_proposal(const Command& command) {
  const std::vector<Member>* next_members = find_next_members(command);
  if (!next_members) return propose_command(command);
  if (is_movable() && consensus_->find_leader()) next_members_ = *next_members;
}

void HeldLog::add_proposal(ProposalQueue::Item item) {
  proposals_.add_proposal(std::move(item), context_.schedule.get_time());
  context_.schedule.request_update();
}

void HeldLog::request_current_table() {
  table_request_end_time_ = context_.schedule.get_time() + PeerTable::kHeartbeatInterval;
  context_.schedule.request_update();
}

void HeldLog::handle_message(Peer& sender, const GroupHeader& header, const Message& message) {
  const bool is_current = header.generation == get_generation().number;
  const std::optional<std::size_t> slot = get_group().find_slot(sender);
  const auto* poll = std::get_if<Poll>(&message);
  const auto* proposal = std::get_if<Proposal>(&message);
  if (const auto* append = std::get_if<Append>(&message); append && is_current) {
    consensus_->handle_append(sender, *append);
    // The next message may belong to the generation that these entries start.
    apply_committed_entries();
  } else if (!slot || is_superseded()) {
    return;
  } else if (!is_current) {
    // The last two come from a leader or a candidate that has missed the end of its generation.
    if (poll || proposal || append || std::holds_alternative<VoteRequest>(message))
      consensus_->catch_up_member(*slot, {});
  } else if (proposal) {
    if (const std::optional<Command> command = decode_command(proposal->command)) handle_proposal(*command);
  } else {
    exchange_owner_report(sender, message);
    std::visit(
        [&](const auto& body) {
          if constexpr (requires { consensus_->handle_message(*slot, body); })
            consensus_->handle_message(*slot, body);
        },
        message);
  }
}

// A member sends its inquiries to the others only while it does not reach the owner. A refusal in a term of
// the owner tells it that the sender does.
void HeldLog::exchange_owner_report(Peer& sender, const Message& message) {
  if (table_.is_sealed() || is_own() || &sender == &get_group().get_member(kOwnerSlot)) return;
  const auto* reply = std::get_if<PollReply>(&message);
  if (reply && !reply->is_granted && reply->promised_term >= kFirstTerm &&
      get_term_slot(reply->promised_term) == kOwnerSlot) {
    owner_monitor_.handle_owner_report(sender);
  }
  const auto* poll = std::get_if<Poll>(&message);
  const Term term = get_replica().get_promised_term();
  if (poll && !poll->min_silence && get_term_slot(term) == kOwnerSlot && owner_monitor_.is_reachable()) {
    context_.peers.send_message(
        sender, PollReply{poll->header, get_replica().get_progress(), term, /*is_granted=*/false});
  }
}

SealReply HeldLog::answer_seal_query(const SealQuery& query) {
  if (seal_monitor_) seal_monitor_->handle_query(query);
  const bool is_seal_synced =
      writer_.poll_synced_state().end_index >= table_.get_sealed_end_index().value_or(UINT64_MAX);
  if (is_seal_synced && !is_renewal_due()) return {id_, std::nullopt};
  return {id_, get_replica().get_progress()};
}

void HeldLog::handle_seal_reply(const Peer& sender, const SealReply& reply) {
  const std::optional<std::size_t> slot = get_group().find_slot(sender);
  if (slot && seal_monitor_) seal_monitor_->handle_reply(*slot, reply);
}

void HeldLog::request_generation(const Generation& generation) {
  if (generation.number <= std::max(requested_generation_, get_generation().number)) return;
  requested_generation_ = generation.number;
  for (const Member& member : generation.members) {
    context_.peers.send_message(context_.peers.get_peer(member.name), make_inquiry());
  }
}

void HeldLog::handle_reconnection(const Peer& peer) {
  state_sender_.handle_reconnection(peer);
  const std::optional<std::size_t> slot = get_group().find_slot(peer);
  if (!slot) return;
  consensus_->handle_reconnection(*slot);
  proposals_.mark_all_unsent();
  inquiry_timer_ = {};
  if (seal_monitor_) seal_monitor_->handle_reconnection(*slot);
}

void HeldLog::run_update(bool is_tick) {
  const bool may_have_connections =
      table_.has_open_rows() || table_.get_index() < get_replica().get_end_index();
  if (!table_.is_sealed()) owner_monitor_.run_update(get_group(), is_tick, may_have_connections);
  if (is_tick) run_tick();
  if (is_superseded()) {
    if (catch_up_timer_.poll_due(context_.schedule)) {
      requested_generation_ = 0;
      request_generation(make_generation(*context_.records.find_log(id_)));
    }
    return write_changes();
  }
  // The owner may have failed before any new member has the generation, and then needs this copy.
  if (!get_group().get_local_slot() && catch_up_timer_.poll_due(context_.schedule)) {
    context_.peers.probe_peer(get_group().get_member(kOwnerSlot));
    send_inquiry();
  }
  const std::pair term(get_generation().number, get_replica().get_promised_term());
  if (const auto previous_term = std::exchange(proposal_term_, term); previous_term != term) {
    if (previous_term.first == term.first) term_change_time_ = context_.schedule.get_time();
    proposals_.mark_all_unsent();
  }
  if (needs_leader()) seek_leader();
  consensus_->update_role(writer_.poll_synced_state());
  if (is_seal_lost()) {
    // An append or an acknowledgement could commit a second seal.
    LogRecord request = *context_.records.find_log(id_);
    request.state = LogState::kFinished;
    request.may_lack_entries = true;
    return context_.records.get_store().submit_log(request);
  }
  if (Leader* leader = consensus_->find_leader(); leader && leader->can_append()) append_proposals(*leader);
  write_changes();
  if (seal_monitor_) seal_monitor_->run_update(*consensus_);
  consensus_->send_messages(writer_.poll_synced_state());
  state_sender_.run_update(table_, *consensus_);
  if (state_sender_.take_skip()) skipped_generation_ = get_generation().number;
  apply_committed_entries();
  record_writer_.run_update(*consensus_, table_, has_expired(), is_tick);
}

void HeldLog::write_changes() {
  Replica& replica = get_mutable_replica();
  append_chunk_entries();
  writer_.write_changes(replica);
  checkpoint_writer_.run_update(table_, replica, writer_);
  if (consensus_->find_leader() && get_group().get_member_count() == 1)
    writer_.mark_saved_entries_committed(replica);
  replica.release_entries(table_.get_index() - 1, context_.config.entry_cache_size);
  // The cache is for members that lag, so it keeps only this much of what all have.
  constexpr std::uint64_t kMaxReplicatedCacheSize = std::uint64_t{1} << 20;
  if (const std::uint64_t index = std::min(table_.get_index(), replica.get_replicated_index()); index > 0)
    replica.release_entries(index - 1, kMaxReplicatedCacheSize);
}

// The memory of a log that fills slowly then follows the load and not the uptime.
void HeldLog::release_old_entries() {
  constexpr Duration kMinCacheAge = 20s;
  constexpr std::uint64_t kMinCacheSize = std::uint64_t{64} << 10;
  if (context_.schedule.get_time() >= next_release_time_) {
    next_release_time_ = context_.schedule.get_time() + kMinCacheAge;
    aged_index_ = std::exchange(sampled_index_, table_.get_index() - 1);
  }
  get_mutable_replica().release_entries(std::min(aged_index_, table_.get_index() - 1), kMinCacheSize);
}

void HeldLog::run_tick() {
  release_old_entries();
  get_mutable_replica().free_retired_entries();
  checkpoint_writer_.release_entries(get_replica(), writer_);
  const TimePoint now = context_.schedule.get_time();
  const Group& group = get_group();
  const Leader* leader = consensus_->find_leader();
  proposals_.remove_expired(now);
  request_disk_reports();
  update_next_members();
  bool is_disturbed = !table_.is_sealed() && owner_monitor_.is_lost(owner_monitor_.get_min_silence());
  // The links between all members are open in advance, so that an election needs no handshake.
  for (std::size_t slot = 0; slot < (group.get_local_slot() ? group.get_member_count() : 1); ++slot) {
    const bool is_relied_on = table_.has_rows() && get_generation().members[slot].is_voter;
    if (!table_.is_sealed() || is_relied_on || is_renewal_due() ||
        (leader && leader->get_synced_index(slot) < get_replica().get_end_index())) {
      context_.peers.monitor_peer(group.get_member(slot));
    }
    is_disturbed |=
        (!table_.is_sealed() || is_relied_on) && !context_.peers.is_usable(group.get_member(slot));
  }
  if ((!table_.is_sealed() || table_.has_rows()) && inquiry_timer_.poll_due(now, is_disturbed))
    send_inquiry();
}

// Only new entries cause a report. Saving one advances the receiver's position too.
void HeldLog::request_disk_reports() {
  const Group& group = get_group();
  const std::uint64_t synced_index = writer_.poll_synced_state().end_index;
  if (!group.get_local_slot() || std::exchange(reported_index_, synced_index) == synced_index) return;
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (slot != group.get_local_slot())
      context_.consensus.disk_witness.request_report(group.get_member(slot));
  }
}

void HeldLog::update_next_members() {
  next_members_.reset();
  // While the owner's process answers, it is about to end.
  const Peer& owner = get_group().get_member(kOwnerSlot);
  const bool is_owner_stopping = get_generation().members[kOwnerSlot].is_voter &&
                                 owner.get_incarnation() == id_ && !context_.peers.is_silent(owner) &&
                                 !context_.nodes.is_removable(owner.get_name());
  if (is_movable() && get_group().get_local_slot() && !is_owner_stopping && !is_superseded())
    next_members_ = context_.selector.select_members(get_generation().members, OwnerRole::kAbsent);
  // A leader that is leaving may know of no node that could join, and one with a lower replica_count selects
  // too few. Any other decides alone, because views differ.
  const Follower* follower = consensus_->find_follower();
  Peer* leader = next_members_ && follower ? follower->find_leader_peer() : nullptr;
  const LogNode* node = leader != nullptr ? context_.nodes.find_node(leader->get_name()) : nullptr;
  if (leader &&
      (node == nullptr || node->is_draining || leader->get_health().state != LogNodeState::kServing ||
       context_.peers.has_lower_replica_count(*leader))) {
    context_.peers.send_message(
        *leader, Proposal{get_replica().get_header(), encode_command(make_close_command(*next_members_))});
  }
}

void HeldLog::send_inquiry() {
  if (is_own() || owner_monitor_.is_lost(owner_monitor_.get_min_silence())) {
    get_group().send_to_other_members(make_inquiry());
  } else {
    context_.peers.send_message(get_group().get_member(kOwnerSlot), make_inquiry());
  }
}

bool HeldLog::needs_leader() const {
  if (!proposals_.is_empty() || context_.schedule.get_time() < table_request_end_time_) return true;
  if (record_writer_.has_proposal(get_generation())) return true;
  if (table_.is_sealed()) return is_close_due() || !get_replica().is_established() || is_renewal_due();
  // The election for a suspicion overlaps the client's timeout. The feed waits for undecided entries.
  return is_own() || is_seal_due() || next_members_ || owner_monitor_.is_suspicion_confirmed() ||
         (is_orphaned() && get_replica().get_commit_index() < get_replica().get_end_index());
}

void HeldLog::seek_leader() {
  Follower* follower = consensus_->find_follower();
  if (!follower || !get_group().get_local_slot()) return;
  if (is_own() && !table_.is_sealed()) {
    // An ejected owner leaves a member time for its fences and resumes. Otherwise they depose each other.
    const TimePoint return_time = term_change_time_ + context_.config.member_timeout / 2;
    if (owner_monitor_.is_ejected() && get_term_slot(get_replica().get_promised_term()) != kOwnerSlot &&
        context_.schedule.get_time() < return_time)
      return context_.schedule.request_update_at(return_time);
    return consensus_->campaign(0s);
  }
  // A client's failover would wait in the queues of the slow owner. That returns when no client waits.
  if (follower->get_leader() == id_ && context_.schedule.get_time() < failover_end_time_ &&
      !proposals_.is_empty())
    return consensus_->campaign(0s);
  const Duration min_silence = owner_monitor_.get_min_silence();
  // A working leader refuses the pre-vote, and sends the Append that renews the copy. In a new term that
  // Append gets time to arrive, or voters whose copies no election can renew would depose each other forever.
  const Duration renewal_delay = Schedule::kTickInterval * (1 + *get_group().get_local_slot());
  const bool may_renew = context_.schedule.get_time() >= term_change_time_ + renewal_delay;
  if (follower->check_leader_lost(min_silence) || (is_renewal_due() && may_renew))
    return consensus_->campaign(min_silence);

  context_.schedule.request_update_at(context_.schedule.get_time() +
                                      std::max(PeerTable::kProbeInterval, min_silence / 4));
  for (const ProposalQueue::Item& item : proposals_.take_unsent()) {
    if (item.requires_silent_owner && follower->get_leader() == id_) {
      proposals_.remove_proposal(item.ownership);
    } else {
      context_.peers.send_message(*follower->find_leader_peer(),
                                  Proposal{get_replica().get_header(), encode_command(item.command)});
    }
  }
}

void HeldLog::append_proposals(Leader& leader) {
  // No fence precedes the seal: after a loss of entries, it would turn a wrong offset into an answer.
  if (is_seal_due()) return leader.append_command(SealCommand{consensus_->may_lack_entries()});
  if (consensus_->may_lack_entries()) return;  // One of them may be a resume.
  for (const ProposalQueue::Item& item : proposals_.take_unsent()) {
    const auto* resume = std::get_if<ResumeCommand>(&item.command);
    if (resume && needs_fence(*resume)) leader.append_command(FenceCommand{item.ownership});
    leader.append_command(item.command);
  }
  if (auto members = is_close_due() ? poll_next_members(*next_members_) : std::nullopt)
    leader.append_command(make_close_command(*std::move(members)));
}

void HeldLog::save_committed_entries(const CommitHistory& history) {
  get_mutable_replica().advance_commit_index(history);
  append_chunk_entries();
  writer_.write_changes(get_mutable_replica());
}

void HeldLog::release_storage(const CommitHistory& history) {
  save_committed_entries(history);
  context_.storage.get_chunks().close_log(id_);
  writer_.release_generations();
  context_.storage.release_passes(id_);
  context_.table_disposer.add_table(std::move(table_));
}

void HeldLog::install_generation(Replica replica, OwnershipTable table) {
  save_committed_entries(replica.get_generation().history);
  start_generation(std::move(replica));
  replace_table(std::move(table));
}

void HeldLog::install_state(const Append& append, OwnershipTable table) {
  if (!consensus_->should_install_state(append)) return context_.table_disposer.add_table(std::move(table));
  CommitHistory history = get_generation().history;
  history.add_generation(table.get_header().term_runs);
  get_mutable_replica().advance_commit_index(history, table.get_index());
  append_chunk_entries();
  writer_.write_changes(get_mutable_replica());
  get_mutable_replica().skip_entries(append.suffix.first_index,
                                     copy_entries_before(append.suffix, table.get_index()));
  replace_table(std::move(table));
}

void HeldLog::replace_table(OwnershipTable table) {
  writer_.require_pass();
  checkpoint_writer_.abandon_pass();
  state_sender_.abandon_transfers();
  context_.table_disposer.add_table(std::exchange(table_, std::move(table)));
  context_.has_held_account_rows |= !table_.get_account_rows().empty();
  if (table_.is_sealed()) handle_seal();
  // The entries that this node has skipped may include fences and resumes.
  for (const OwnershipKey& key : proposals_.list_ownerships()) notify_endpoint(key);
  if (!is_own()) return;
  for (const OwnershipKey& key : table_.list_fenced_keys()) notify_endpoint(key);
}

void HeldLog::start_generation(Replica replica) {
  const std::vector<std::string> forced_members = get_group().list_forced_members();
  const bool has_new_members = replica.get_generation().members != get_generation().members;
  writer_.end_generation(get_replica());
  replica.retire_entries(get_mutable_replica());
  consensus_ = std::make_unique<Consensus>(context_.consensus, std::move(replica));
  catch_up_timer_ = {};
  proposal_time_ = kNever;
  next_members_.reset();
  if (seal_monitor_) {
    seal_monitor_->handle_new_generation();
    // Successive leaders with different views, such as a node's clone, would move it without a pause.
    next_move_time_ = context_.schedule.get_time() + Schedule::kTickInterval;
  } else if (!forced_members.empty() && !is_own()) {
    force_quorum(forced_members);  // The seal is still due.
  }
  context_.schedule.request_tick();
  if (!is_own() || !has_new_members) return;
  ++context_.member_change_count;
  context_.consensus.report_event(
      id_, fmt::format("generation {} of this node's log has the members {}", get_generation().number,
                       fmt::join(get_generation().list_member_names(), ", ")));
}

// It also passes entries that this node will never apply, because it leaves their generation.
void HeldLog::append_chunk_entries() {
  if (std::exchange(chunk_generation_, get_generation().number) != get_generation().number)
    context_.generation_callback(get_generation());
  chunk_feeder_.append_entries(get_replica(), table_.get_header());
}

void HeldLog::apply_committed_entries() {
  append_chunk_entries();
  if (table_.get_index() >= get_replica().get_commit_index()) return;
  // The storage learns of the commit before a CloseCommand replaces the replica.
  writer_.write_changes(get_mutable_replica());
  while (table_.get_index() < get_replica().get_commit_index()) {
    if (const std::optional<Command> command = apply_next_entry()) handle_command(*command);
  }
}

std::optional<Command> HeldLog::apply_next_entry() {
  const storage::EntryView entry = to_storage_entry(get_replica().get_entry(table_.get_index()));
  checkpoint_writer_.handle_entry(entry);
  state_sender_.handle_entry(entry);
  std::optional<Command> command = table_.apply_entry(entry);
  context_.has_held_account_rows |= !table_.get_account_rows().empty();
  return command;
}

void HeldLog::handle_command(const Command& command) {
  std::visit(Overloaded{
                 [&](const FenceCommand& fence) {
                   if (Leader* leader = consensus_->find_leader())
                     leader->handle_committed_fence(fence.ownership);
                   notify_endpoint(fence.ownership);
                 },
                 [&](const ResumeCommand& resume) { notify_endpoint(resume.ownership); },
                 [&](const RetireCommand& retire) { notify_endpoint(retire.ownership); },
                 [&](const SealCommand&) { handle_seal(); },
                 [&](const CloseCommand& close) { handle_close(close.next_members); },
                 [&](const MoveCommand& move) { handle_close(move.next_members); },
                 [](const auto&) {},
             },
             command);
}

void HeldLog::handle_seal() {
  const TableSeal& seal = table_.get_header().seal.value();
  next_members_.reset();
  context_.schedule.request_tick();
  for (const OwnershipKey& key : proposals_.list_ownerships()) notify_endpoint(key);
  if (seal_monitor_) return;
  // The wall clock may have changed since an earlier process stored the seal, so the other holders supply its
  // age.
  seal_monitor_.emplace(context_);
  if (seal.end_index <= recovered_index_) return;
  context_.consensus.report_event(
      id_, fmt::format("the log of {} is sealed{}", get_generation().get_owner_name(),
                       seal.may_lack_entries ? ", and may lack committed records" : ""));
}

void HeldLog::handle_close(const std::vector<Member>& next_members) {
  const std::uint64_t begin_index = table_.get_index();
  const Entry& close_entry = get_replica().get_entry(begin_index - 1);
  ReplicaState state =
      context_.make_initial_state(make_ended_generation().make_successor(next_members, begin_index));
  std::vector<Entry> entries;
  entries.push_back(make_begin_entry(table_.get_position(), close_entry.time));
  // Every copy has both entries, so each leader commits the seal before it can append anything.
  if (const std::optional<TableSeal>& seal = table_.get_header().seal) {
    entries.push_back({kFirstTerm, table_.get_position(), kCommandEntryKind,
                       share_bytes(encode_command(SealCommand{seal->may_lack_entries})), seal->time});
  }
  state.accepted_end_index = state.generation.begin_index + entries.size();
  const std::vector<std::string> forced_members = get_group().list_forced_members();
  const bool is_from_earlier_term = close_entry.term != get_replica().get_promised_term();
  start_generation(Replica(std::move(state), begin_index, std::move(entries)));
  apply_next_entry();
  if (!is_own()) return;
  consensus_->lead_first_term();
  // Members that were selected before a forced recovery can include lost nodes.
  if (!forced_members.empty() && is_from_earlier_term && !get_group().has_usable_quorum())
    force_quorum(forced_members);
}

void HeldLog::notify_endpoint(const OwnershipKey& key) {
  proposals_.remove_proposal(key);
  OwnershipNotice notice{{key.connection, key.epoch, id_}, std::nullopt};
  if (key.connection == kAccountConnection) {
    context_.account_notices.push_back(notice.ownership);
    return context_.schedule.request_update();
  }
  if (is_own() && table_.is_fenced(key))
    notice.local_fence = table_.get_answer(key, {.first = UINT64_MAX, .last = 0});
  context_.notices.push_back(notice);
}

}  // namespace hst::replication
