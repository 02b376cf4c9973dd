#include "hst/replicated_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "accounts/account_service.h"
#include "hst/error.h"
#include "hst/events.h"
#include "log_group/chunk_adapter.h"
#include "log_group/departure.h"
#include "log_group/member_lag_monitor.h"
#include "log_group/sync_monitor.h"
#include "ownership/history_scanner.h"
#include "replication/resume_coordinator.h"
#include "replication/session_closer.h"
#include "replication/takeover_coordinator.h"

namespace hst {

using namespace replication;

namespace {

ReplicatedLogConfig validate_config(ReplicatedLogConfig config) {
  const auto require = [](bool condition, const std::string& message) {
    if (!condition) throw Error(ErrorKind::kInvalidArgument, "replicated log: " + message);
  };
  require(config.replica_count >= 1 && config.replica_count <= LogGroup::kMaxReplicaCount,
          fmt::format("replica_count={} is not between 1 and {}", config.replica_count,
                      LogGroup::kMaxReplicaCount));
  require(std::ranges::count(config.nodes, config.node_name, &LogNode::name) == 1,
          fmt::format("node_name={} is not in nodes exactly once", config.node_name));
  require(std::min({config.member_timeout, config.seal_timeout, config.answer_retention}) > Duration{},
          "member_timeout, seal_timeout and answer_retention must be positive");
  require(config.span_records != nullptr, "span_records is null");
  require(config.entry_cache_size > 0, "entry_cache_size must be positive");
  require(config.log_records != nullptr, "log_records is null");
  // The journal keeps up to twice that for each log, and counts against retention_size.
  constexpr std::uint64_t kMinRetentionToCacheRatio = 16;
  config.entry_cache_size =
      std::min(config.entry_cache_size, config.storage.retention_size / kMinRetentionToCacheRatio + 1);
  return config;
}

bool can_commit_without_any_domain(const storage::FailureDomains& domains, const Group& group) {
  return std::ranges::all_of(group.get_generation().members, [&](const Member& lost_member) {
    return group.has_usable_quorum(
        [&](const Peer& peer) { return !domains.share_domain(peer.get_name(), lost_member.name); });
  });
}

OrphanedLogStatus get_orphan_status(const HeldLog& log) {
  const Group& group = log.get_group();
  OrphanedLogStatus status{log.get_id(), {}, group.has_usable_quorum()};
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    status.members.push_back({group.get_member(slot).get_name(), group.get_member_state(slot), 0,
                              group.get_member(slot).get_incarnation()});
  }
  return status;
}

}  // namespace

class ReplicatedLog::Implementation final : private PeerListener {
 public:
  Implementation(LogFileSystem& file_system, ReplicatedLogConfig log_config)
      : config(validate_config(std::move(log_config))),
        group_storage(file_system, config.storage, config.node_name),
        peers(config, group_storage.get_incarnation(), schedule, *this),
        consensus{group_storage.get_incarnation(),
                  file_system,
                  schedule,
                  peers,
                  disk_witness,
                  [this](Incarnation log, const std::string& text) {
                    if (config.event_callback) config.event_callback(log, text);
                  }} {
    index_nodes();
    initial_group.members.push_back({config.node_name, selector.get_local_node().public_address});
    context.generation_callback = [this](const Generation& generation) {
      chunk_keeper.set_members({generation.log, generation.number}, generation.list_member_names());
    };
    registry.recover_logs();
  }

  bool is_drained() const {
    if (accounts.count_dependent_rows() > 0) return false;
    if (!context.nodes.is_removable(config.node_name))
      return has_left_groups(context, registry) && owner.is_vote_settled();
    return config.log_records->is_drain_mark_verified() && registry.count_duties() == 0 &&
           context.release_queue.is_empty() && chunk_keeper.are_copies_replaced();
  }

  void set_nodes(std::vector<LogNode> nodes) {
    config.nodes = std::move(nodes);
    index_nodes();
  }

  void index_nodes() {
    context.nodes = {config.nodes, config.node_name};
    context.domains = {config.nodes, config.replica_count};
    peers.set_nodes(config.nodes);
    selector.handle_node_change();
    accounts.handle_node_change();
    schedule.request_tick();
  }

  // A disk that syncs at once, or a change of role or generation, makes another update due.
  void run_updates() {
    if (!is_attached) return;
    bool has_ticked = false;
    group_storage.get_chunks().poll_results();
    registry.apply_record_changes();
    while (sync_queue.poll_progress() || schedule.is_update_due() || peers.can_flush_links()) {
      const bool is_tick = schedule.begin_update();
      peers.flush_links();
      if (is_tick) {
        has_ticked = true;
        peers.close_unused_links();
        publish_health();
        serve_rewrite_requests();
        observe_members();
      }
      sessions.run_update(is_tick);
      if (is_tick) takeovers.run_tick();
      owner.run_update(is_tick);
      accounts.run_update(is_tick);
      registry.run_update(is_tick);
      owner.observe_commits();
      resumes.run_update();
      sync_queue.submit_changes();
    }
    history.advance_scans();
    sessions.advance_scans();
    chunk_keeper.advance_time(schedule.get_driver_time(), has_ticked);
  }

  ReplicatedLogConfig config;
  storage::GroupStorage group_storage;
  SyncQueue sync_queue{group_storage};
  Schedule schedule;
  PeerTable peers;
  DiskWitness disk_witness{group_storage, sync_queue, peers};
  ConsensusContext consensus;
  GroupContext context{config, group_storage, sync_queue, consensus, selector};
  LogRegistry registry{context};
  LogSource source{consensus.file_system, context.incarnation, group_storage.get_chunks(),
                   [this] { return registry.list_open_copies(); }};
  HistoryScanner history{group_storage.get_chunks(), schedule,
                         /*has_other_members=*/config.replica_count > 1};
  SlowMemberDetector slow_members{config.member_timeout};
  MemberSelector selector{context, slow_members};
  LogOwner owner{context, registry, selector};
  ResumeCoordinator resumes{context, registry, owner};
  AccountService accounts{{config, context.incarnation, schedule, peers, context.nodes, selector.get_ring(),
                           registry, owner, consensus.report_event}};
  TakeoverCoordinator takeovers{context, registry, resumes};
  SessionCloser sessions{context, registry, owner};
  MemberLagMonitor lag_monitor{config.member_timeout};
  ChunkAdapter chunk_adapter{context, registry};
  storage::ChunkKeeper chunk_keeper{
      {config.node_name, context.incarnation, config.replica_count, config.repair_delay,
       config.storage.retention_age, config.storage.retention_size},
      consensus.file_system,
      group_storage.get_chunks(),
      *config.span_records,
      chunk_adapter};
  bool is_attached = false;
  LogGroup initial_group;
  LogNodeState node_state = LogNodeState::kServing;
  std::optional<TimePoint> close_time;

 private:
  void publish_health() {
    // Without its memberships a slow disk looks healthy, so owners would replace and select it in turns.
    constexpr Duration kSlowDiskHoldDownTime = 1min;
    const TimePoint now = schedule.get_time();
    // With one copy nobody can take over, so the connections wait for the disk.
    const bool is_sync_hanging =
        config.replica_count > 1 && sync_monitor_.observe_commit(group_storage.find_running_commit(), now);
    if (is_sync_hanging) hold_down_end_time_ = now + kSlowDiskHoldDownTime;
    peers.set_local_health(
        {now < hold_down_end_time_ ? std::max(node_state, LogNodeState::kDraining) : node_state,
         is_sync_hanging || group_storage.get_failure().has_value()});
  }

  void observe_members() {
    const TimePoint now = schedule.get_time();
    const HeldLog* log = owner.find_log();
    if (!log) return;
    slow_members.observe_members(*log, now);
    lag_monitor.observe_members(*log, now);
  }

  void serve_rewrite_requests() {
    while (const std::optional<storage::GenerationId> id = group_storage.poll_rewrite_request()) {
      HeldLog* log = registry.find_log(id->log);
      if (!log) continue;
      if (log->get_generation().number == id->number) {
        log->rewrite_entries();
      } else {
        log->request_pass();
      }
    }
  }

  void handle_peer_message(Peer& sender, const Message& message) override {
    registry.apply_record_changes();
    if (const GroupHeader* header = find_group_header(message)) {
      return registry.handle_group_message(sender, *header, message);
    }
    std::visit(
        Overloaded{
            [&](const StatePart& part) { registry.handle_state_part(sender, part); },
            [&](const Redirect& redirect) { registry.handle_redirect(redirect); },
            [&](const SealQuery& query) { registry.handle_seal_query(sender, query); },
            [&](const SealReply& reply) { registry.handle_seal_reply(sender, reply); },
            [&](const ProposalQuery& query) { registry.handle_proposal_query(sender, query); },
            [&](const ProposalConfirmation& confirmation) {
              registry.handle_proposal_confirmation(sender, confirmation);
            },
            [&](const SuccessorQuery& query) { resumes.handle_query(sender, query); },
            [&](const SuccessorReply& reply) {
              resumes.handle_reply(reply);
              sessions.handle_reply(reply);
            },
            [&](const TakeoverQuery& query) { takeovers.handle_query(sender, query); },
            [&](const TakeoverReply& reply) { takeovers.handle_reply(reply); },
            [&](const SessionQuery& query) { sessions.handle_query(sender, query.query); },
            [&](const AccountMessage& account) { accounts.handle_message(sender.get_name(), account.data); },
            [&](const DiskReport& report) { disk_witness.handle_report(report); },
            [&](const RepairMessage& repair) {
              chunk_keeper.handle_message(sender.get_name(), repair.data, schedule.get_driver_time());
            },
            [](const auto&) {},
        },
        message);
  }

  void handle_reconnection(Peer& peer) override {
    registry.handle_reconnection(peer);
    chunk_keeper.handle_reconnection(peer.get_name());
  }

  SyncMonitor sync_monitor_{config.member_timeout};
  TimePoint hold_down_end_time_ = TimePoint::min();
};

std::string_view to_string(LogMemberState state) {
  constexpr std::array<std::string_view, 5> kNames{"current", "joining", "restarted", "disk_failed",
                                                   "unreachable"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::size_t count_under_replicated_logs(const std::vector<ReplicationStatus>& statuses) {
  std::map<std::string_view, Incarnation> incarnations;
  for (const ReplicationStatus& status : statuses) {
    if (!status.members.empty()) incarnations[status.members.front().name] = status.log;
  }
  const auto is_replaced = [&](const auto& process) {
    const auto actual = incarnations.find(process.name);
    return actual != incarnations.end() && actual->second != process.incarnation;
  };
  std::set<Incarnation> logs;
  for (const ReplicationStatus& status : statuses) {
    logs.insert(status.under_replicated_logs.begin(), status.under_replicated_logs.end());
    for (const LogMemberStatus& member : status.members) {
      if (is_replaced(member)) logs.insert(status.log);
    }
  }
  return logs.size();
}

ReplicatedLog::ReplicatedLog(const std::string& directory, ReplicatedLogConfig config)
    : owned_file_system_(make_posix_file_system(directory, config.storage.archive_directory)),
      implementation_(std::make_unique<Implementation>(*owned_file_system_, std::move(config))) {}

ReplicatedLog::ReplicatedLog(LogFileSystem& file_system, ReplicatedLogConfig config)
    : implementation_(std::make_unique<Implementation>(file_system, std::move(config))) {}

ReplicatedLog::~ReplicatedLog() = default;

void ReplicatedLog::set_nodes(std::vector<LogNode> nodes) {
  if (nodes != implementation_->config.nodes) implementation_->set_nodes(std::move(nodes));
}

void ReplicatedLog::set_node_state(LogNodeState state) {
  if (implementation_->close_time || std::exchange(implementation_->node_state, state) == state) return;
  implementation_->schedule.request_tick();
}

bool ReplicatedLog::is_drained() const { return implementation_->is_drained(); }

bool ReplicatedLog::is_removal_unsafe() const {
  const Implementation& self = *implementation_;
  return self.context.nodes.is_removable(self.config.node_name) && self.registry.count_duties() > 0;
}

std::uint64_t ReplicatedLog::count_missing_copies() const {
  return implementation_->chunk_keeper.count_unreplaced_entries() +
         implementation_->accounts.count_dependent_rows();
}

std::uint64_t ReplicatedLog::get_sent_chunk_size() const {
  return implementation_->chunk_keeper.get_sent_size();
}

void ReplicatedLog::start_close() {
  if (implementation_->close_time) return;
  set_node_state(LogNodeState::kStopping);
  implementation_->close_time = implementation_->schedule.get_time();
  implementation_->owner.request_seal();
  probe_owners(implementation_->context, implementation_->registry);
  implementation_->schedule.request_update();
}

bool ReplicatedLog::is_closed() const {
  const Implementation& self = *implementation_;
  return self.close_time && is_close_complete(self.context, self.registry, *self.close_time);
}

void ReplicatedLog::flush_changes() { implementation_->group_storage.flush_changes(); }

void ReplicatedLog::close_storage() {
  flush_changes();
  implementation_->group_storage.close_journal();
}

std::optional<std::string> ReplicatedLog::get_disk_failure() const {
  return implementation_->group_storage.get_failure();
}

bool ReplicatedLog::needs_restart() const { return implementation_->owner.get_failure().has_value(); }

std::vector<Incarnation> ReplicatedLog::force_recovery(const std::string& owner_name,
                                                       const std::vector<std::string>& running_nodes) {
  std::vector<Incarnation> forced_logs;
  for (auto& [id, log] : implementation_->registry.get_logs()) {
    const bool is_blocked = id == get_incarnation() ? !log.get_group().has_usable_quorum()
                                                    : log.is_orphaned() || log.has_blocked_rows();
    if (log.get_generation().get_owner_name() != owner_name || !is_blocked ||
        !log.get_group().get_local_slot()) {
      continue;
    }
    log.force_quorum(running_nodes);
    forced_logs.push_back(id);
  }
  return forced_logs;
}

std::uint64_t ReplicatedLog::get_newest_generation(Incarnation log) const {
  return implementation_->registry.get_newest_generation(log);
}

ResumeStatus ReplicatedLog::get_resume_status(ConnectionId connection, Epoch epoch) const {
  const HeldLog* log = implementation_->owner.find_log();
  if (log == nullptr) return ResumeStatus::kFenced;
  // A fence keeps the state, and voids a later end.
  const OwnershipRow* row = log->get_table().find_row({connection, epoch});
  if (row == nullptr || !row->has_resumable_state()) return ResumeStatus::kExpired;
  return log->get_table().is_fenced({connection, epoch}) ? ResumeStatus::kFenced : ResumeStatus::kPossible;
}

Duration ReplicatedLog::get_resume_timeout() const { return implementation_->config.resume_timeout; }

std::size_t ReplicatedLog::end_interrupted_sessions(std::string_view account) {
  return implementation_->sessions.request_end(account);
}

bool ReplicatedLog::is_ending_sessions(std::string_view account) const {
  return implementation_->sessions.has_pending_end(account);
}

void ReplicatedLog::enable_session_end_delivery() { implementation_->sessions.enable_delivery(); }

std::vector<OwnershipId> ReplicatedLog::take_session_ends() { return implementation_->sessions.take_ends(); }

std::optional<PendingSessionEnd> ReplicatedLog::find_session_end(const OwnershipId& ownership) const {
  return implementation_->sessions.find_end(ownership);
}

bool ReplicatedLog::has_session_ends() const { return implementation_->sessions.has_ends(); }

void ReplicatedLog::confirm_session_end(const OwnershipId& ownership) {
  implementation_->sessions.confirm_end(ownership);
}

void ReplicatedLog::record_final_state(const OwnershipId& ownership, std::uint32_t state_version,
                                       ByteView state) {
  implementation_->sessions.record_final_state(ownership, state_version, state);
}

ReplicationStatus ReplicatedLog::get_status() const {
  const Implementation& self = *implementation_;
  ReplicationStatus status;
  status.log = self.context.incarnation;
  status.generation = self.owner.find_log() ? self.owner.find_log()->get_generation().number : 0;
  status.members = self.owner.list_members();
  for (LogMemberStatus& member : status.members)
    member.lag_size += self.slow_members.get_earlier_lag_size(member.name);
  status.can_commit = can_commit();
  status.disk_failure = self.group_storage.get_failure();
  status.account_blockers = self.accounts.describe_blockers();
  status.election_count = self.consensus.election_count;
  status.member_change_count = self.context.member_change_count;
  status.lost_ranges = self.config.span_records->get_status().lost_ranges;

  std::set<Incarnation> under_replicated_logs = self.chunk_keeper.list_under_replicated_logs();
  std::vector<std::string> current_names;
  for (const LogMemberStatus& member : status.members) {
    if (member.state == LogMemberState::kCurrent) current_names.push_back(member.name);
  }
  status.failure_domain_count = self.context.domains.count_domains(current_names);
  if (current_names.size() < status.members.size() ||
      status.failure_domain_count < self.context.domains.get_target_count()) {
    under_replicated_logs.insert(status.log);
  }
  if (const HeldLog* log = self.owner.find_log()) {
    if (self.lag_monitor.has_lagging_member(*log)) under_replicated_logs.insert(status.log);
    if (!can_commit_without_any_domain(self.context.domains, log->get_group()))
      status.failure_domain_count = std::min<std::size_t>(status.failure_domain_count, 2);
  }
  for (const auto& [id, log] : self.registry.get_logs()) {
    if (id != status.log && !log.get_table().is_sealed()) ++status.membership_count;
    if (log.is_seal_under_replicated()) under_replicated_logs.insert(id);
    if (!log.is_orphaned() && !log.has_blocked_rows()) continue;
    status.orphaned_logs.push_back(get_orphan_status(log));
    under_replicated_logs.insert(id);
  }
  status.under_replicated_logs.assign(under_replicated_logs.begin(), under_replicated_logs.end());
  return status;
}

bool ReplicatedLog::update_copy_list(std::vector<LogCopy>& copies) const {
  const std::map<Incarnation, HeldLog>& logs = implementation_->registry.get_logs();
  const auto is_current = [](const LogCopy& copy, const auto& entry) {
    return copy.log == entry.first && copy.generation == entry.second.get_generation().number &&
           copy.is_established == entry.second.get_replica().is_established();
  };
  if (std::ranges::equal(copies, logs, is_current)) return false;
  copies.clear();
  for (const auto& [id, log] : logs) {
    copies.push_back({id, log.get_generation().number, log.get_replica().is_established(),
                      list_voter_names(log.get_generation().members)});
  }
  return true;
}

LogStatistics ReplicatedLog::get_statistics() const {
  return implementation_->group_storage.get_statistics();
}

std::vector<Duration> ReplicatedLog::take_sync_durations() {
  return implementation_->group_storage.take_sync_durations();
}

AccountStore& ReplicatedLog::get_account_store() { return implementation_->accounts; }

LogSource& ReplicatedLog::get_source() { return implementation_->source; }

const std::vector<std::string>& ReplicatedLog::get_recovery_warnings() const {
  return implementation_->group_storage.get_recovery_warnings();
}

Incarnation ReplicatedLog::get_incarnation() const { return implementation_->context.incarnation; }

void ReplicatedLog::append_record(const DeliveryRecord& record) {
  implementation_->owner.append_record(record);
}

void ReplicatedLog::append_ownership_record(const OwnershipRecord& record) {
  implementation_->owner.append_record(record);
  implementation_->sessions.handle_record(record);
}

void ReplicatedLog::handle_fenced_close(const OwnershipId& ownership, ReasonCode reason_code) {
  implementation_->sessions.handle_client_close(ownership, reason_code);
}

std::size_t ReplicatedLog::take_own_record_size() { return implementation_->owner.take_own_record_size(); }

std::uint64_t ReplicatedLog::submit_batch() {
  implementation_->schedule.request_update();
  return implementation_->owner.submit_batch();
}

std::uint64_t ReplicatedLog::poll_committed_position() {
  implementation_->run_updates();
  const LogOwner& owner = implementation_->owner;
  // No other member can continue the log.
  if (implementation_->config.replica_count == 1) {
    if (const std::optional<std::string> failure = implementation_->group_storage.get_failure())
      throw Error(ErrorKind::kStorage, *failure);
  }
  if (!owner.get_failure()) return owner.get_committed_position();
  flush_changes();  // After a forced recovery, no other node knows that the seal is committed.
  throw Error(ErrorKind::kStorage, "replicated log: " + *owner.get_failure());
}

void ReplicatedLog::set_commit_callback(std::function<void()> callback) {
  implementation_->group_storage.set_progress_callback(std::move(callback));
}

void ReplicatedLog::attach_endpoint(PeerNetwork& network, const Secret& log_secret, TimePoint now) {
  Implementation& self = *implementation_;
  if (std::exchange(self.is_attached, true))
    throw Error(ErrorKind::kInvalidArgument, "replicated log: it has an Endpoint already");
  self.schedule.start(now);
  self.peers.attach_network(network);
  self.owner.set_log_secret(log_secret);
}

void ReplicatedLog::advance_time(TimePoint now) {
  Implementation& self = *implementation_;
  if (now >= self.schedule.get_driver_time() + self.config.member_timeout) self.owner.handle_pause();
  self.schedule.advance_time(now);
}

TimePoint ReplicatedLog::get_next_deadline() const {
  const Implementation& self = *implementation_;
  const bool has_output = !self.context.notices.empty() || self.peers.can_flush_links() ||
                          self.owner.has_own_records() || self.context.records.has_changed_logs();
  const TimePoint now = self.schedule.get_driver_time();
  return has_output
             ? now
             : std::clamp(self.chunk_keeper.get_next_deadline(), now, self.schedule.get_driver_deadline());
}

void ReplicatedLog::handle_message(PeerLinkId link, const std::string& peer_name, ByteView message) {
  implementation_->peers.handle_message(link, peer_name, message);
}

void ReplicatedLog::handle_link_failure(PeerLinkId link) { implementation_->peers.handle_link_failure(link); }

bool ReplicatedLog::can_commit() const { return implementation_->owner.can_commit(); }

std::optional<OwnershipNotice> ReplicatedLog::poll_notice() {
  std::deque<OwnershipNotice>& notices = implementation_->context.notices;
  if (notices.empty()) return std::nullopt;
  const OwnershipNotice notice = notices.front();
  notices.pop_front();
  return notice;
}

const LogGroup* ReplicatedLog::find_group(Incarnation incarnation) const {
  const Implementation& self = *implementation_;
  if (incarnation == self.context.incarnation && !self.owner.is_established()) return &self.initial_group;
  return self.registry.find_group(incarnation);
}

const Secret* ReplicatedLog::find_log_secret(Incarnation incarnation) const {
  return implementation_->registry.find_log_secret(incarnation);
}

void ReplicatedLog::locate_log(Incarnation log, std::uint64_t) { implementation_->registry.locate_log(log); }

DeliveryAnswer ReplicatedLog::answer_query(const OwnershipId& ownership, ObservedPositions positions,
                                           QueryKind query, Duration failover_timeout) {
  Implementation& self = *implementation_;
  const DeliveryAnswer answer = self.registry.answer_query(ownership, positions, query, failover_timeout);
  const bool needs_scan =
      answer.state == DeliveryState::kUnknown && self.registry.may_have_expired_rows(ownership.incarnation);
  return needs_scan ? self.history.find_answer(ownership, positions) : answer;
}

bool ReplicatedLog::is_owner_active(Incarnation log, Duration max_age) const {
  const HeldLog* held_log = implementation_->registry.find_log(log);
  return held_log != nullptr && held_log->is_owner_active(max_age);
}

Duration ReplicatedLog::get_owner_silence(Incarnation log) const {
  const HeldLog* held_log = implementation_->registry.find_log(log);
  return held_log ? implementation_->peers.get_silence(held_log->get_group().get_member(kOwnerSlot)) : 0s;
}

std::size_t ReplicatedLog::get_retained_output_size() const {
  const HeldLog* log = implementation_->owner.find_log();
  return log ? log->get_table().get_output_size() : 0;
}

TakeoverResult ReplicatedLog::request_takeover(const TakeoverRequest& request) {
  return implementation_->takeovers.request_takeover(request);
}

ResumeResult ReplicatedLog::request_resume(const ResumeRequest& request) {
  return implementation_->resumes.request_resume(request);
}

}  // namespace hst
