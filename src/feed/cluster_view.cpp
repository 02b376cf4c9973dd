#include "feed/cluster_view.h"

#include <algorithm>

namespace hst::feed {
namespace {

// Regular rounds make a silent node overdue, and a restarted one reset its connection.
constexpr Duration kRoundInterval = std::chrono::milliseconds{500};
// As long as `hst ctl` waits for a reply.
constexpr Duration kSilenceTimeout = std::chrono::seconds{2};
// Scans can start many rounds before a slow node has answered one.
constexpr std::size_t kMaxRoundTimeCount = 4096;

}  // namespace

std::string_view LogView::get_owner_name() const {
  const auto is_replicated = [](const auto& holder) { return holder.second.is_replicated(); };
  if (holders.empty() || !std::ranges::all_of(holders, is_replicated)) return {};
  return holders.begin()->second.holder_names.front();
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

std::vector<storage::IndexRange> LogView::list_expired_ranges(std::uint64_t index) const {
  if (index >= get_expired_index()) return {};
  storage::IndexSet indexes;
  indexes.insert({index, get_expired_index()});
  for (const auto& [name, log] : holders) {
    for (const storage::IndexRange& range : log.ranges) indexes.erase({range.begin, range.end});
  }
  return storage::list_ranges(indexes);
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
  round_start_times_.try_emplace(round_, now);
  for (const FeedNode& node : nodes) {
    if (const auto [entry, is_new] = nodes_.try_emplace(node.name); is_new) {
      entry->second.detector.record_activity(running_time_);
      open_channel(node.name);
    }
    nodes_.at(node.name).has_drain_mark = node.has_drain_mark && !node.keeps_logs;
  }
  for (auto& [name, node] : nodes_) update_unknown_members(node);
  topology_ = GroupTopology(nodes, replica_count_);
  std::vector<FeedNode> unmarked_nodes = nodes;
  for (FeedNode& node : unmarked_nodes) node.has_drain_mark = false;
  unmarked_topology_ = GroupTopology(unmarked_nodes, replica_count_);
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
  node.has_extension = extension.has_value();
  node.draining_peers = extension ? extension->draining_peers : std::vector<std::string>{};
  for (const storage::LogDescription& log : inventory.changed_logs) {
    logs_[log.log].holders[name] = log;
    node.logs.insert(log.log);
    has_expired_entries_ = has_expired_entries_ || log.expired_index > 0;
  }
  if (extension && extension->extension) {
    handle_node_report(node, *extension->extension);
    for (const auto& [log, position] : extension->extension->end_positions) {
      if (node.logs.contains(log)) logs_.at(log).holders.at(name).end_position = position;
    }
  }
  for (const Incarnation log : inventory.removed_logs) {
    if (node.logs.erase(log) > 0) forget_log(name, log);
  }
}

void ClusterView::handle_node_report(Node& node, const NodeReport& report) {
  if (const auto& names = report.confirmed_names) node.confirmed_names = {names->begin(), names->end()};
  if (!report.member_names.empty()) {
    if (!last_member_names_ || *last_member_names_ != report.member_names)
      last_member_names_ = std::make_shared<const std::vector<std::string>>(report.member_names);
    node.member_names = last_member_names_;
    update_unknown_members(node);
  }
  node.clock_offset = report.time.time_since_epoch() - now_.time_since_epoch();
}

void ClusterView::update_unknown_members(Node& node) const {
  node.unknown_members.clear();
  if (!node.member_names) return;
  for (const std::string& name : *node.member_names) {
    if (!nodes_.contains(name)) node.unknown_members.insert(name);
  }
}

void ClusterView::advance_clock(TimePoint now) {
  running_time_ += std::min(now - std::exchange(now_, now), kRoundInterval);
}

// A round begins at most one interval after the one before.
void ClusterView::record_reply(const std::string& name, TimePoint now) {
  advance_clock(now);
  // The silence of all nodes shows only that the consumer was cut off, so each gets its timeout again.
  if (is_cut_off()) {
    for (auto& [other_name, other] : nodes_) {
      other.detector.record_activity(running_time_);
      unanswered_names_.insert(other_name);
    }
  }
  Node& node = nodes_.at(name);
  node.reply_time = now;
  const auto missed_count = static_cast<Duration::rep>(round_ - std::min(round_, node.answered_round + 1));
  node.detector.record_answer(running_time_, missed_count * kRoundInterval + (now - round_start_));
}

void ClusterView::advance_time(TimePoint now) { advance_clock(now); }

bool ClusterView::is_round_due() const { return now_ - round_start_ >= kRoundInterval; }

void ClusterView::start_round(std::uint64_t round) {
  if (round <= round_) return;
  round_ = round;
  round_start_ = now_;
  round_start_times_[round] = now_;
  if (round_start_times_.size() > kMaxRoundTimeCount) round_start_times_.erase(round_start_times_.begin());
  for (const auto& [name, node] : nodes_) {
    InventoryRequest request{round_};
    if (progress_ && node.clock_offset) {
      const SystemTime read_time{progress_->read_time.time_since_epoch() + *node.clock_offset};
      request.extension = InventoryRequest::Extension{std::min(progress_->unread_time, read_time)};
    } else if (progress_ && node.answered_round > 0 && now_ - progress_->read_time <= 2 * kRoundInterval) {
      // An older node does not report its clock, and takes an empty time as the present.
      request.extension = InventoryRequest::Extension{};
      if (progress_->unread_time != SystemTime::max())
        request.extension->unread_time = progress_->unread_time;
    }
    get_channel(name).write_message(request);
  }
}

std::optional<TimePoint> ClusterView::find_answered_round_time() const {
  std::uint64_t round = UINT64_MAX;
  for (const auto& [name, node] : nodes_) {
    if (!is_unreachable(node)) round = std::min(round, node.answered_round);
  }
  const auto entry = round_start_times_.find(round);
  return entry == round_start_times_.end() ? std::nullopt : std::optional(entry->second);
}

bool ClusterView::is_receiving(const std::string& name, Duration interval) const {
  const auto node = nodes_.find(name);
  return node != nodes_.end() && node->second.channel.get_input_size() > 0 &&
         now_ - node->second.reply_time < interval;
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

bool ClusterView::has_current_inventories() const { return has_initial_inventories() && !is_cut_off(); }

bool ClusterView::is_cut_off() const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) { return is_unreachable(entry.second); });
}

const LogView& ClusterView::get_log(Incarnation log) const {
  static const LogView kUnknownLog;
  const auto entry = logs_.find(log);
  return entry == logs_.end() ? kUnknownLog : entry->second;
}

const std::string* ClusterView::find_writer(Incarnation log) const {
  const auto entry = writer_names_.find(log);
  return entry == writer_names_.end() || is_unreachable(nodes_.at(entry->second)) ? nullptr : &entry->second;
}

// A lost writer may have acknowledged entries that the other members do not know to be committed.
std::uint64_t ClusterView::get_saved_index(Incarnation log) const {
  const LogView& view = get_log(log);
  if (view.get_end_index() > 0 || find_writer(log)) return view.get_committed_index();
  return std::max(view.get_committed_index(), view.find_maximum(&storage::LogDescription::appended_index));
}

std::vector<std::string> ClusterView::list_unreachable_nodes() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (is_unreachable(node)) names.push_back(name);
  }
  return names;
}

bool ClusterView::has_member(std::uint64_t name_hash) const {
  return std::ranges::any_of(nodes_,
                             [&](const auto& entry) { return hash_node_name(entry.first) == name_hash; });
}

bool ClusterView::has_inventory(std::uint64_t name_hash) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    const auto& [name, node] = entry;
    return node.answered_round > 0 && !is_unreachable(node) && hash_node_name(name) == name_hash;
  });
}

std::vector<std::string> ClusterView::list_older_nodes() const {
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    if (node.answered_round > 0 && !node.has_extension) names.push_back(name);
  }
  return names;
}

bool ClusterView::is_unreachable(const Node& node) const {
  return node.detector.get_silence(running_time_, Duration::max(), /*timeout=*/{}) >= kSilenceTimeout;
}

void ClusterView::forget_inventory(const std::string& name) {
  Node& node = nodes_.at(name);
  node.answered_round = 0;
  node.confirmed_names.clear();
  node.member_names.reset();
  node.unknown_members.clear();
  unanswered_names_.insert(name);
  for (const Incarnation log : std::exchange(node.logs, {})) forget_log(name, log);
  std::erase_if(writer_names_, [&](const auto& entry) { return entry.second == name; });
}

void ClusterView::forget_log(const std::string& name, Incarnation log) {
  logs_.at(log).holders.erase(name);
  if (logs_.at(log).holders.empty()) logs_.erase(log);
}

}  // namespace hst::feed
