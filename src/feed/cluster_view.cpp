#include "feed/cluster_view.h"

#include <algorithm>

namespace hst::feed {
namespace {

// Regular rounds make a silent node overdue, and a restarted one reset its connection.
constexpr Duration kRoundInterval = std::chrono::milliseconds{500};
// As long as `hst ctl` waits for a reply.
constexpr Duration kSilenceTimeout = std::chrono::seconds{2};

}  // namespace

std::string_view LogView::get_owner_name() const {
  const auto is_replicated = [](const auto& holder) { return holder.second.is_replicated(); };
  if (holders.empty() || !std::ranges::all_of(holders, is_replicated)) return {};
  return holders.begin()->second.holder_names.front();
}

SystemTime LogView::get_end_time() const {
  SystemTime end_time = SystemTime::max();
  for (const auto& [name, log] : holders) {
    if (log.end_time != SystemTime{}) end_time = std::min(end_time, log.end_time);
  }
  return end_time;
}

std::uint64_t LogView::get_committed_index() const {
  return std::max(
      {find_maximum(&storage::LogDescription::get_committed_index), get_expired_index(), get_end_index()});
}

std::vector<std::string> LogView::list_holders(std::uint64_t index) const {
  std::vector<std::string> names;
  for (const auto& [name, log] : holders) {
    if (std::ranges::any_of(log.ranges, [&](const auto& range) { return range.contains(index); }))
      names.push_back(name);
  }
  return names;
}

std::uint64_t LogView::find_gap_end(std::uint64_t index) const {
  std::uint64_t end = get_committed_index();
  for (const auto& [name, log] : holders) {
    for (const storage::IndexRange& range : log.ranges) {
      if (range.end > index) end = std::min(end, range.begin);
    }
  }
  return std::max(end, index);
}

void ClusterView::set_nodes(const std::vector<FeedNode>& nodes, TimePoint now) {
  std::set<std::string> members;
  for (const FeedNode& node : nodes) members.insert(node.name);
  for (const auto& [name, node] : nodes_) {
    if (members.contains(name)) continue;
    forget_inventory(name);
    unanswered_names_.erase(name);
    used_channels_.erase(name);
  }
  std::erase_if(nodes_, [&](const auto& entry) { return !members.contains(entry.first); });
  advance_clock(now);
  for (const FeedNode& node : nodes) {
    if (const auto [entry, is_new] = nodes_.try_emplace(node.name); is_new) {
      entry->second.detector.record_activity(running_time_);
      open_channel(node.name);
    }
    nodes_.at(node.name).has_drain_mark = node.has_drain_mark;
  }
  topology_ = GroupTopology(nodes, replica_count_);
}

void ClusterView::open_channel(const std::string& name) {
  forget_inventory(name);
  FrameChannel& channel = get_channel(name) = {};
  channel.write_byte(kPreface);
  channel.write_message(subscription_);
  channel.write_message(InventoryRequest{round_});
}

void ClusterView::handle_inventory(const std::string& name, const Inventory& inventory) {
  Node& node = nodes_.at(name);
  node.answered_round = inventory.round;
  if (node.answered_round > 0) unanswered_names_.erase(name);
  writer_names_[inventory.live_log] = name;
  const std::optional<Inventory::Extension>& extension = inventory.extension;
  node.history_start_time = extension ? std::optional(extension->history_start_time) : std::nullopt;
  node.draining_peers = extension ? extension->draining_peers : std::vector<std::string>{};
  for (std::size_t index = 0; index < inventory.changed_logs.size(); ++index) {
    storage::LogDescription& log = logs_[inventory.changed_logs[index].log].holders[name];
    log = inventory.changed_logs[index];
    if (extension && index < extension->end_times.size()) log.end_time = extension->end_times[index];
    node.logs.insert(log.log);
    has_expired_entries_ = has_expired_entries_ || log.expired_index > 0;
  }
  for (const Incarnation log : inventory.removed_logs) {
    if (node.logs.erase(log) > 0) forget_log(name, log);
  }
}

void ClusterView::advance_clock(TimePoint now) {
  running_time_ += std::min(now - std::exchange(now_, now), kRoundInterval);
}

// A round begins at most one interval after the one before.
void ClusterView::record_reply(const std::string& name, TimePoint now) {
  advance_clock(now);
  Node& node = nodes_.at(name);
  const auto missed_count = static_cast<Duration::rep>(round_ - std::min(round_, node.answered_round + 1));
  node.detector.record_answer(running_time_, missed_count * kRoundInterval + (now - round_start_));
}

void ClusterView::advance_time(TimePoint now) { advance_clock(now); }

bool ClusterView::is_round_due() const { return now_ - round_start_ >= kRoundInterval; }

void ClusterView::start_round(std::uint64_t round) {
  if (round <= round_) return;
  round_ = round;
  round_start_ = now_;
  for (auto& [name, node] : nodes_) get_channel(name).write_message(InventoryRequest{round_, progress_});
}

bool ClusterView::is_round_complete(std::uint64_t round, bool ignores_unreachable_nodes) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return entry.second.answered_round >= round ||
           (ignores_unreachable_nodes && is_unreachable(entry.second));
  });
}

bool ClusterView::has_initial_inventories() const {
  return std::ranges::all_of(unanswered_names_,
                             [&](const std::string& name) { return is_unreachable(nodes_.at(name)); });
}

const LogView& ClusterView::get_log(Incarnation log) const {
  static const LogView kUnknownLog;
  const auto entry = logs_.find(log);
  return entry == logs_.end() ? kUnknownLog : entry->second;
}

const std::string* ClusterView::find_writer(Incarnation log) const {
  const auto entry = writer_names_.find(log);
  return entry == writer_names_.end() ? nullptr : &entry->second;
}

std::vector<std::string> ClusterView::list_unreachable_nodes() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (is_unreachable(node)) names.push_back(name);
  }
  return names;
}

std::vector<std::string> ClusterView::list_older_nodes() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (node.answered_round > 0 && !node.history_start_time) names.push_back(name);
  }
  return names;
}

// Without the writer or a seal, it takes replication's quorum: a restarted member may have an old or empty
// disk.
bool ClusterView::covers_log(Incarnation log) const {
  const LogView& view = get_log(log);
  if (view.get_end_index() > 0 || find_writer(log)) return true;
  const std::uint64_t generation = view.get_generation();
  std::uint64_t original_count = 0;
  bool has_all_holders = true;
  for (const auto& [name, description] : view.holders) {
    const storage::MemberStatus& member = description.member;
    if (member.generation == generation && member.is_original && 2 * ++original_count > member.member_count)
      return true;
    for (const std::string& holder_name : description.holder_names) {
      const auto node = nodes_.find(holder_name);
      if (node != nodes_.end() && is_unreachable(node->second)) has_all_holders = false;
    }
  }
  return has_all_holders;
}

// A log that began while the other nodes were down is known only to one quorum: docs/feed.md, "Completeness".
std::vector<std::string> ClusterView::list_required_nodes() const {
  std::vector<std::string> names = list_unreachable_nodes();
  if (names.empty()) return names;
  const std::map<std::string_view, SystemTime> last_seen_times = find_last_seen_times();
  const std::set<std::string> drained_names = list_drained_nodes();
  const std::set<std::string> unreachable_names(names.begin(), names.end());
  const bool requires_two_domains = std::ranges::all_of(nodes_, [&](const auto& entry) {
    return is_unreachable(entry.second) || entry.second.history_start_time.has_value();
  });
  std::erase_if(names, [&](const std::string& name) {
    // A node whose disk is newer may have lost a log that it shared with this one.
    const auto seen = last_seen_times.find(name);
    const SystemTime last_seen_time = seen == last_seen_times.end() ? SystemTime::min() : seen->second;
    std::set<std::string> possible_holders = unreachable_names;
    for (const auto& [other_name, other] : nodes_) {
      if (other.history_start_time > last_seen_time) possible_holders.insert(other_name);
    }
    return !topology_.can_commit(possible_holders, drained_names, name, requires_two_domains);
  });
  return names;
}

std::map<std::string_view, SystemTime> ClusterView::find_last_seen_times() const {
  std::map<std::string_view, SystemTime> times;
  for (const auto& [id, log] : logs_) {
    if (!covers_log(id)) continue;
    SystemTime& time = times[log.get_owner_name()];
    time = std::max(time, log.get_end_time());
  }
  return times;
}

// Such a node has told others of its logs, and takes no connection for as long as it has its mark.
std::set<std::string> ClusterView::list_drained_nodes() const {
  std::set<std::string> names;
  for (const auto& [witness_name, witness] : nodes_) {
    for (const std::string& name : witness.draining_peers) {
      if (const auto node = nodes_.find(name); node != nodes_.end() && node->second.has_drain_mark)
        names.insert(name);
    }
  }
  return names;
}

bool ClusterView::is_unreachable(const Node& node) const {
  return node.detector.get_silence(running_time_, Duration::max(), /*timeout=*/{}) >= kSilenceTimeout;
}

void ClusterView::forget_inventory(const std::string& name) {
  Node& node = nodes_.at(name);
  node.answered_round = 0;
  unanswered_names_.insert(name);
  for (const Incarnation log : std::exchange(node.logs, {})) forget_log(name, log);
  std::erase_if(writer_names_, [&](const auto& entry) { return entry.second == name; });
}

void ClusterView::forget_log(const std::string& name, Incarnation log) {
  logs_.at(log).holders.erase(name);
  if (logs_.at(log).holders.empty()) logs_.erase(log);
}

}  // namespace hst::feed
