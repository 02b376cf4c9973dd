#include "log_repair/range_repairer.h"

#include <algorithm>

#include "hst/events.h"

namespace hst::storage {
namespace {

using namespace std::chrono_literals;

// A restart or a membership change starts a round by itself, so the idle interval only finds damaged files.
constexpr Duration kIdleRoundInterval = 10s;
constexpr Duration kRepairRoundInterval = 1s;
constexpr Duration kMinRoundInterval = 50ms;
// A link's handshake and a round trip, at 30% loss.
constexpr Duration kInventoryTimeout = 2s;
// At about 100 bytes each, far below the size of a message.
constexpr std::size_t kMaxLogsPerRequest = 256;

// Only the other holders can tell whether such a prefix has expired.
bool has_missing_prefix(const LogDescription& log) {
  return log.expired_index < (log.ranges.empty() ? log.end_index : log.ranges.front().begin);
}

template <typename Trailer>
Trailer decode_trailer(ByteView& input) {
  return std::get<Trailer>(core::decode_tagged_message<std::variant<Trailer>>(input).value_or(Trailer{}));
}

bool is_request(const RepairMessage& message) {
  return std::holds_alternative<InventoryRequest>(message) || std::holds_alternative<CopyRequest>(message);
}

}  // namespace

RangeRepairer::RangeRepairer(GroupStorage& storage, RepairHost& host, const RepairConfig& config,
                             TimePoint now)
    : storage_(storage),
      host_(host),
      config_(config),
      sender_(storage, host),
      receiver_(storage, host),
      history_exchange_(storage, host, now),
      round_(storage.get_incarnation().get_value()),
      cluster_change_time_(now),
      round_start_(now),
      deadline_(now + kMinRoundInterval) {}

// A node whose disk has failed answers no request, so the others replace its copies after repair_delay.
void RangeRepairer::handle_message(const std::string& node_name, ByteView message, TimePoint now) {
  auto decoded = core::decode_tagged_message<RepairMessage>(message);
  if (!decoded || (storage_.get_failure() && is_request(*decoded))) return;
  const SystemTime expiry_time = decode_trailer<InventoryTrailer>(message).expiry_time;
  std::visit(Overloaded{[&](InventoryRequest& request) {
                          discard_early_expiry(request.logs, expiry_time, storage_.get_time());
                          for (const LogDescription& log : request.logs)
                            detect_lost_copy(node_name, log, now);
                          answer_request(node_name, request);
                        },
                        [&](InventoryReply& reply) {
                          discard_early_expiry(reply.logs, expiry_time, storage_.get_time());
                          handle_reply(node_name, reply, decode_trailer<AgeTrailer>(message));
                        },
                        [&](const CopyRequest& request) { receiver_.store_copy(node_name, request, now); },
                        [&](const CopyConfirmation& confirmation) {
                          if (sender_.handle_confirmation(confirmation, now)) schedule_round(now);
                        },
                        [&](const HistoryRequest&) { history_exchange_.answer_request(node_name); },
                        [&](const HistoryReply& reply) { history_exchange_.handle_reply(node_name, reply); }},
             *decoded);
  advance_time(now);
}

void RangeRepairer::advance_time(TimePoint now) {
  if (storage_.take_group_change()) handle_cluster_change(now);
  // The requests of a round tell the other holders what this node has lost.
  const std::uint64_t discard_count = storage_.get_catalog().get_discard_count();
  if (std::exchange(discard_count_, discard_count) != discard_count) schedule_round(now);
  const std::uint64_t closing_count = storage_.get_catalog().get_closing_count();
  // The delay lets the other members sync the same release.
  if (std::exchange(closing_count_, closing_count) != closing_count && has_cluster_changed_recently())
    schedule_round(now + kMinRoundInterval);
  if (!round_logs_ && now >= deadline_) start_round(now);
  if (round_logs_ && (pending_reply_count_ == 0 || now >= deadline_)) finish_round(now);
  history_exchange_.advance_time(now);
  sender_.advance_time(now);
  receiver_.confirm_durable_copies(now);
}

TimePoint RangeRepairer::get_next_deadline() const {
  return std::min({deadline_, sender_.get_next_deadline(), receiver_.get_next_deadline(),
                   history_exchange_.get_next_deadline()});
}

void RangeRepairer::handle_cluster_change(TimePoint now) {
  cluster_change_time_ = now;
  history_exchange_.handle_cluster_change(now);
  // A restarted node never answers the current round. Its replacement runs to its end, whatever changes.
  if (round_logs_ && !std::exchange(is_round_restarted_, true)) round_logs_.reset();
  schedule_round(now);
}

void RangeRepairer::check_holder_processes(TimePoint now) {
  for (auto& [name, peer] : peers_) {
    if (peer.process == Incarnation{} || host_.get_process(name) == peer.process) continue;
    if (!std::exchange(peer.is_process_lost, true)) handle_cluster_change(now);
  }
}

void RangeRepairer::schedule_round(TimePoint time) {
  needs_next_round_ = true;
  if (!round_logs_) deadline_ = std::min(deadline_, std::max(time, round_start_ + kMinRoundInterval));
}

std::vector<Incarnation> RangeRepairer::list_under_replicated_logs() const {
  std::vector<Incarnation> logs;
  for (const LogDescription& log : list_inventory_logs()) {
    if (log.closed_ranges.empty()) continue;
    const auto entry = log_states_.find(log.log);
    const LogState state = entry == log_states_.end() ? LogState{} : entry->second;
    IndexSet unexamined = make_index_set(log.closed_ranges);
    for (const auto& range : state.examined_indexes) unexamined.erase(range);
    const bool is_uncertain = has_stale_confirmation(state) ||
                              (!unexamined.empty() && (is_leaving() || has_cluster_changed_recently()));
    if (is_uncertain || (is_leaving() ? !state.is_drained : state.is_under_replicated))
      logs.push_back(log.log);
  }
  return logs;
}

bool RangeRepairer::has_stale_confirmation(const LogState& state) const {
  return std::ranges::any_of(state.confirming_processes, [&](const auto& holder) {
    return host_.get_process(holder.first) != holder.second ||
           host_.get_membership(holder.first) != Membership::kServing;
  });
}

std::map<std::pair<std::string, Incarnation>, Incarnation> RangeRepairer::list_confirmations() const {
  std::map<std::pair<std::string, Incarnation>, Incarnation> logs;
  for (const auto& [log, state] : log_states_) {
    for (const auto& holder : state.confirming_processes) logs.try_emplace(holder, log);
  }
  return logs;
}

std::uint64_t RangeRepairer::count_missing_copies() const {
  std::uint64_t total_count = 0;
  for (const auto& [log, state] : log_states_) {
    std::uint64_t count = 0;
    for (const auto& range : state.examined_indexes)
      count += host_.get_failure_domains().get_replica_count() * (range.end - range.begin);
    const auto subtract_copies = [&](const auto& range) {
      count -= std::min(count, range.end - range.begin);
    };
    for (const auto& [name, peer] : peers_) {
      const auto held = peer.logs.find(log);
      if (held == peer.logs.end() || host_.get_membership(name) != Membership::kServing) continue;
      for (const IndexRange& range : held->second.closed_ranges)
        state.examined_indexes.visit_intersection({range.begin, range.end}, subtract_copies);
    }
    total_count += count + state.spreading_copy_count;
  }
  return total_count;
}

// A generation normally closes on all its members. One that closes after a change probably lacks one of them.
bool RangeRepairer::has_cluster_changed_recently() const {
  return round_start_ - cluster_change_time_ < kIdleRoundInterval;
}

void RangeRepairer::answer_request(const std::string& node_name, const InventoryRequest& request) {
  InventoryReply reply{request.round};
  AgeTrailer age_trailer;
  for (LogDescription& own : storage_.get_catalog().list_logs()) {
    const auto other = std::ranges::find(request.logs, own.log, &LogDescription::log);
    if (other == request.logs.end()) continue;
    learn_facts(node_name, own, *other);
    age_trailer.ages.push_back({storage_.find_recent_index(own.log, /*includes_copies=*/true),
                                storage_.find_recent_index(own.log, /*includes_copies=*/false)});
    reply.logs.push_back(std::move(own));
  }
  send_message(host_, node_name, reply, InventoryTrailer{storage_.get_expiry_time()}, age_trailer);
}

void RangeRepairer::handle_reply(const std::string& node_name, const InventoryReply& reply,
                                 const AgeTrailer& trailer) {
  const auto entry = peers_.find(node_name);
  if (!round_logs_ || reply.round != round_ || entry == peers_.end() ||
      entry->second.pending_reply_count == 0)
    return;
  Peer& peer = entry->second;
  for (const LogDescription& log : reply.logs) peer.reply[log.log] = log;
  for (std::size_t index = 0; index < std::min(reply.logs.size(), trailer.ages.size()); ++index)
    peer.ages[reply.logs[index].log] = trailer.ages[index];
  --pending_reply_count_;
  if (--peer.pending_reply_count > 0) return;
  peer.silence_start.reset();
  peer.process = host_.get_process(node_name);
  peer.is_process_lost = false;
  peer.logs = std::exchange(peer.reply, {});
  peer.examined_indexes.clear();
  for (const LogDescription& own : *round_logs_) {
    const auto other = peer.logs.find(own.log);
    if (other == peer.logs.end()) continue;
    learn_facts(node_name, own, other->second);
    if (!own.closed_ranges.empty()) peer.examined_indexes[own.log] = own.closed_ranges.back().end;
  }
}

void RangeRepairer::learn_facts(const std::string& node_name, const LogDescription& own,
                                const LogDescription& other) {
  // A node of this domain may have expired them by the same wrong clock.
  if (!host_.get_failure_domains().share_domain(storage_.get_node_name(), node_name))
    storage_.confirm_age(own.log, other.expired_index);
  const bool has_new_holder = std::ranges::any_of(other.holder_names, [&](const std::string& name) {
    return std::ranges::count(own.holder_names, name) == 0;
  });
  if (has_new_holder || other.end_index > own.end_index || other.expired_index > own.expired_index)
    storage_.add_log_facts(own.log, other.holder_names, other.end_index, other.expired_index);
  if (has_new_holder) outdated_logs_.insert(own.log);
}

// `log` is from a request of that node, and thus newer than its last reply.
void RangeRepairer::detect_lost_copy(const std::string& node_name, const LogDescription& log, TimePoint now) {
  const auto peer = peers_.find(node_name);
  if (peer == peers_.end() || !peer->second.logs.contains(log.log)) return;
  IndexSet lost_indexes = make_index_set(peer->second.logs.at(log.log).ranges);
  lost_indexes.erase({0, log.expired_index});
  for (const IndexRange& range : log.ranges) lost_indexes.erase({range.begin, range.end});
  if (lost_indexes.empty()) return;
  log_states_[log.log].is_under_replicated = true;
  log_states_[log.log].is_drained = false;
  handle_cluster_change(now);
}

bool RangeRepairer::is_leaving() const {
  return host_.get_membership(storage_.get_node_name()) != Membership::kServing;
}

std::vector<LogDescription> RangeRepairer::list_inventory_logs() const {
  // A disk that has failed a write may still have the last readable copy, which a drain must preserve.
  const bool has_disk_failed = storage_.get_failure().has_value();
  if (has_disk_failed && !is_leaving()) return {};
  std::vector<LogDescription> logs = storage_.get_catalog().list_logs();
  // It records no more releases.
  if (has_disk_failed) {
    for (LogDescription& log : logs) log.closed_ranges = log.ranges;
  }
  discard_early_expiry(logs, storage_.get_expiry_time(), storage_.get_time());
  std::erase_if(logs, [](const LogDescription& log) {
    return !log.is_replicated() || (log.closed_ranges.empty() && !has_missing_prefix(log));
  });
  return logs;
}

std::vector<std::string> RangeRepairer::list_peer_names(const LogDescription& log) {
  std::vector<std::string> names = log.holder_names;
  const std::vector<std::string>& candidates = log_states_[log.log].candidate_names;
  if (!candidates.empty() && std::ranges::count(names, candidates.back()) == 0)
    names.push_back(candidates.back());
  std::erase_if(names, [&](const std::string& name) {
    return name == storage_.get_node_name() || host_.get_membership(name) == Membership::kRemoved;
  });
  return names;
}

void RangeRepairer::start_round(TimePoint now) {
  ++round_;
  round_logs_ = list_inventory_logs();
  round_start_ = now;
  deadline_ = now + kInventoryTimeout;
  needs_next_round_ = false;
  outdated_logs_.clear();
  pending_reply_count_ = 0;

  std::map<std::string, std::vector<InventoryRequest>> requests;
  for (const LogDescription& log : *round_logs_) {
    for (const std::string& name : list_peer_names(log)) {
      std::vector<InventoryRequest>& messages = requests[name];
      if (messages.empty() || messages.back().logs.size() == kMaxLogsPerRequest) messages.push_back({round_});
      messages.back().logs.push_back(log);
      peers_[name].reply[log.log] = {log.log};
    }
  }
  std::erase_if(peers_, [&](const auto& entry) { return !requests.contains(entry.first); });
  for (const auto& [name, messages] : requests) {
    Peer& peer = peers_[name];
    if (!peer.silence_start) peer.silence_start = now;
    peer.ages.clear();
    peer.pending_reply_count = messages.size();
    pending_reply_count_ += messages.size();
    for (const InventoryRequest& message : messages)
      send_message(host_, name, message, InventoryTrailer{storage_.get_expiry_time()});
  }
}

void RangeRepairer::finish_round(TimePoint now) {
  std::map<Incarnation, LogState> states;
  std::deque<CopyTask> tasks;
  bool is_under_replicated = false;
  has_unreplaced_log_ = false;
  for (const LogDescription& log : *round_logs_) {
    if (!outdated_logs_.contains(log.log)) plan_log(log, now, tasks);
    const LogState& state = states[log.log] = log_states_[log.log];
    is_under_replicated |= state.is_under_replicated;
    has_unreplaced_log_ |= !log.closed_ranges.empty() && !state.is_drained;
  }
  log_states_ = std::move(states);
  history_exchange_.answer_deferred_requests();
  is_round_restarted_ = false;
  round_logs_.reset();
  // The tasks take turns, because another holder's drain may be waiting for any of them.
  if (!tasks.empty())
    std::ranges::rotate(tasks, tasks.begin() + static_cast<std::ptrdiff_t>(round_ % tasks.size()));
  sender_.replace_tasks(std::move(tasks));
  // A repair needs a few rounds in sequence. They are frequent at first, and add at most a quarter to a long
  // one.
  const Duration repair_interval =
      std::clamp((now - cluster_change_time_) / 4, kMinRoundInterval, kRepairRoundInterval);
  const bool is_active = is_under_replicated || is_leaving() || has_cluster_changed_recently();
  deadline_ = now + (is_active ? repair_interval : kIdleRoundInterval);
  if (needs_next_round_ || !outdated_logs_.empty()) schedule_round(now);
}

void RangeRepairer::plan_log(const LogDescription& log, TimePoint now, std::deque<CopyTask>& tasks) {
  // What one holder's retention has removed is about to expire everywhere.
  // `log` predates this round's replies.
  std::uint64_t begin_index = log.expired_index;
  for (const auto& [name, peer] : peers_) {
    if (const auto other = peer.logs.find(log.log); other != peer.logs.end())
      begin_index = std::max(begin_index, other->second.expired_index);
  }
  const std::vector<Holder> holders = list_holders(log, now);
  const RepairPlan plan = plan_repair(holders, begin_index, host_.get_failure_domains());
  storage_.confirm_age(log.log, find_confirmed_index(holders, host_.get_failure_domains()));
  storage_.set_consent_index(
      log.log, find_consent_index(holders, begin_index, storage_.find_proven_old_end_index(log.log),
                                  host_.get_failure_domains()));

  LogState& state = log_states_[log.log];
  state.is_under_replicated = plan.lacks_owner_copy;
  state.is_drained = is_leaving();
  state.examined_indexes = make_index_set(log.closed_ranges);
  state.spreading_copy_count = plan.spreading_copy_count;
  state.confirming_processes.clear();
  for (const Holder& holder : std::span(holders).subspan(1)) {
    if (holder.state == Holder::State::kServing && !holder.indexes.empty())
      state.confirming_processes.emplace_back(holder.name, peers_.at(holder.name).process);
  }
  for (const RepairPlan::Shortage& shortage : plan.shortages) {
    if (shortage.serving_names.empty()) state.is_drained = false;
    if (!select_holder(shortage.serving_names, {})) continue;
    state.is_under_replicated = true;
    if (shortage.needs_own_copy) state.is_drained = false;
  }

  std::vector<std::string> holder_names = log.holder_names;
  for (const auto& [target_name, range] : plan.copies) {
    if (std::ranges::count(holder_names, target_name) == 0) holder_names.push_back(target_name);
    tasks.push_back({target_name, {{log.log}, holder_names, log.end_index, range.begin}, range.end});
  }
  if (holder_names != log.holder_names) storage_.add_log_facts(log.log, holder_names, log.end_index);
  if (plan.holders_lacking_target) select_candidate(state, *plan.holders_lacking_target, holder_names);
}

std::vector<Holder> RangeRepairer::list_holders(const LogDescription& log, TimePoint now) {
  const auto make_holder = [&](const std::string& name, const LogDescription& description) {
    const bool is_serving = host_.get_membership(name) == Membership::kServing;
    return Holder{name, is_serving ? Holder::State::kServing : Holder::State::kLeaving,
                  make_index_set(description.ranges), make_index_set(description.closed_ranges),
                  log.is_replicated() && name == log.holder_names.front()};
  };
  std::vector<Holder> holders{make_holder(storage_.get_node_name(), log)};
  for (const std::string& name : list_peer_names(log)) {
    const Peer& peer = peers_.try_emplace(name, Peer{.silence_start = now}).first->second;
    const auto reply = peer.logs.find(log.log);
    if (!peer.silence_start && reply != peer.logs.end()) {
      holders.push_back(make_holder(name, reply->second));
      // It must not count as the sender of copies that only this node requires.
      if (host_.has_lower_replica_count(name)) holders.back().closed_indexes.clear();
      const auto ages = peer.ages.find(log.log);
      holders.back().ages = ages == peer.ages.end() ? EntryAges{} : ages->second;
    } else if (host_.get_membership(name) == Membership::kServing &&
               std::ranges::count(log.holder_names, name) > 0 &&
               now - peer.silence_start.value_or(now) < config_.repair_delay) {
      // It is presumed to have what it last reported, and what was closed since.
      Holder& holder = holders.emplace_back(Holder{name, Holder::State::kAbsent});
      if (reply != peer.logs.end()) holder.indexes = make_index_set(reply->second.ranges);
      const auto examined = peer.examined_indexes.find(log.log);
      holder.presumed_indexes.insert(
          {examined == peer.examined_indexes.end() ? 0 : examined->second, UINT64_MAX});
      for (const auto& range : holder.indexes) holder.presumed_indexes.erase(range);
      for (const auto& range : holder.presumed_indexes) holder.indexes.insert(range);
    } else if (std::ranges::count(log.holder_names, name) > 0) {
      holders.push_back({name, Holder::State::kLost});
    }
  }
  return holders;
}

std::optional<std::string> RangeRepairer::select_holder(NodeNames holder_names,
                                                        NodeNames excluded_names) const {
  std::vector<std::string> names = host_.list_serving_nodes();
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::count(holder_names, name) + std::ranges::count(excluded_names, name) > 0;
  });
  const std::optional<std::size_t> index = host_.get_failure_domains().select_holder(holder_names, names);
  return index ? std::optional(names[*index]) : std::nullopt;
}

// The candidate becomes a target once it has answered in a round. Otherwise that round selects another.
void RangeRepairer::select_candidate(LogState& state, const std::vector<std::string>& holder_names,
                                     std::vector<std::string> excluded_names) {
  std::ranges::copy(state.candidate_names, std::back_inserter(excluded_names));
  const std::optional<std::string> name = select_holder(holder_names, excluded_names);
  if (!name) return state.candidate_names.clear();
  state.candidate_names.push_back(*name);
  needs_next_round_ = true;
}

}  // namespace hst::storage
