#include "feed/cluster_view.h"

#include <algorithm>

namespace hst::feed {
namespace {

// Regular rounds make a silent node overdue, and a restarted one reset its connection.
constexpr Duration kRoundInterval = std::chrono::milliseconds{500};
// As long as `hst ctl` waits for a reply.
constexpr Duration kSilenceTimeout = std::chrono::seconds{2};

}  // namespace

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

void ClusterView::set_nodes(const std::vector<std::string>& names, TimePoint now) {
  const std::set<std::string> members(names.begin(), names.end());
  for (const auto& [name, node] : nodes_) {
    if (!members.contains(name)) forget_inventory(name);
  }
  std::erase_if(nodes_, [&](const auto& entry) { return !members.contains(entry.first); });
  for (const std::string& name : names) {
    if (nodes_.try_emplace(name, Node{.last_reply_time = now}).second) open_channel(name);
  }
}

void ClusterView::open_channel(const std::string& name) {
  forget_inventory(name);
  FrameChannel& channel = nodes_.at(name).channel = {};
  channel.write_byte(kPreface);
  channel.write_message(subscription_);
  channel.write_message(InventoryRequest{round_});
}

void ClusterView::handle_inventory(const std::string& name, const Inventory& inventory) {
  Node& node = nodes_.at(name);
  node.answered_round = inventory.round;
  writer_names_[inventory.live_log] = name;
  for (const storage::LogDescription& log : inventory.changed_logs) {
    node.logs.insert(log.log);
    logs_[log.log].holders[name] = log;
    has_expired_entries_ = has_expired_entries_ || log.expired_index > 0;
  }
  for (const Incarnation log : inventory.removed_logs) {
    if (node.logs.erase(log) > 0) forget_log(name, log);
  }
}

void ClusterView::advance_time(TimePoint now) {
  // The time during which the consumer itself was blocked is nobody's silence.
  if (const Duration stall = now - now_; stall > kRoundInterval) {
    for (auto& [name, node] : nodes_) node.last_reply_time = std::min(node.last_reply_time + stall, now);
  }
  now_ = now;
  if (now - round_start_ >= kRoundInterval) start_round(get_next_round());
}

void ClusterView::start_round(std::uint64_t round) {
  if (round <= round_) return;
  round_ = round;
  round_start_ = now_;
  for (auto& [name, node] : nodes_) node.channel.write_message(InventoryRequest{round_});
}

bool ClusterView::is_round_complete(std::uint64_t round, bool ignores_unreachable_nodes) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return entry.second.answered_round >= round ||
           (ignores_unreachable_nodes && is_unreachable(entry.second));
  });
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

// A log that began while a member was down is known only to a majority of its group.
bool ClusterView::knows_all_logs(std::size_t replica_count) const {
  return list_unreachable_nodes().size() <= std::min(replica_count, nodes_.size()) / 2;
}

bool ClusterView::is_unreachable(const Node& node) const {
  return now_ - node.last_reply_time >= kSilenceTimeout;
}

void ClusterView::forget_inventory(const std::string& name) {
  Node& node = nodes_.at(name);
  node.answered_round = 0;
  for (const Incarnation log : std::exchange(node.logs, {})) forget_log(name, log);
  std::erase_if(writer_names_, [&](const auto& entry) { return entry.second == name; });
}

void ClusterView::forget_log(const std::string& name, Incarnation log) {
  logs_.at(log).holders.erase(name);
  if (logs_.at(log).holders.empty()) logs_.erase(log);
}

}  // namespace hst::feed
