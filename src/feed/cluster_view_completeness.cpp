// Whether the reachable nodes know of every commit: docs/feed.md, "Completeness".
#include <algorithm>

#include "feed/cluster_view.h"

namespace hst::feed {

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
    if (member.generation == generation && member.is_original && !is_unreachable(nodes_.at(name)) &&
        2 * ++original_count > member.member_count)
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
  const std::map<std::string_view, TimePoint> last_seen_times = find_last_seen_times();
  const std::set<std::string_view> replaced_names = list_replaced_disks();
  const std::set<std::string> drained_names = list_drained_nodes();
  const std::set<std::string> unreachable_names(names.begin(), names.end());
  const bool requires_two_domains = std::ranges::all_of(nodes_, [&](const auto& entry) {
    return is_unreachable(entry.second) || entry.second.history_start_time.has_value();
  });
  std::erase_if(names, [&](const std::string& name) {
    // A node whose disk is newer may have lost a log that it shared with this one.
    const auto seen = last_seen_times.find(name);
    const TimePoint last_seen_time = seen == last_seen_times.end() ? TimePoint::min() : seen->second;
    // A log can be sealed long after its owner has stopped, so a replaced disk needs direct evidence.
    const TimePoint contact_time = std::min(last_seen_time, find_last_contact_time(name));
    std::set<std::string> possible_holders = unreachable_names;
    for (const auto& [other_name, other] : nodes_) {
      if (!other.history_start_time) continue;
      const TimePoint start_time{other.history_start_time->time_since_epoch() - get_clock_offset(other).min};
      // A finished drain has copied the logs of the previous disk.
      const bool needs_contact = replaced_names.contains(other_name) && !drained_names.contains(other_name);
      if (start_time > (needs_contact ? contact_time : last_seen_time)) possible_holders.insert(other_name);
    }
    return !topology_.can_commit(possible_holders, drained_names, name, requires_two_domains);
  });
  return names;
}

std::set<std::string> ClusterView::list_unknown_members() const {
  std::set<std::string> names;
  for (const auto& [name, node] : nodes_)
    names.insert(node.unknown_members.begin(), node.unknown_members.end());
  return names;
}

std::map<std::string_view, TimePoint> ClusterView::find_last_seen_times() const {
  std::map<std::string_view, TimePoint> times;
  for (const auto& [id, view] : logs_) {
    if (!covers_log(id)) continue;
    TimePoint end_time = TimePoint::max();
    for (const auto& [name, log] : view.holders) {
      if (log.end_time == SystemTime{}) continue;
      const Duration offset = get_clock_offset(nodes_.at(name)).max;
      end_time = std::min(end_time, TimePoint{log.end_time.time_since_epoch() - offset});
    }
    TimePoint& time = times.try_emplace(view.get_owner_name(), end_time).first->second;
    time = std::max(time, end_time);
  }
  return times;
}

TimePoint ClusterView::find_last_contact_time(const std::string& name) const {
  TimePoint time = TimePoint::min();
  for (const auto& [witness_name, witness] : nodes_) {
    if (const auto contact = witness.contact_times.find(name); contact != witness.contact_times.end())
      time = std::max(time, contact->second);
  }
  return time;
}

std::set<std::string_view> ClusterView::list_replaced_disks() const {
  std::set<std::string_view> names;
  for (const auto& [id, view] : logs_) {
    const auto owner = nodes_.find(std::string(view.get_owner_name()));
    if (owner == nodes_.end() || owner->second.history_logs.empty()) continue;
    if (std::ranges::count(owner->second.history_logs, id) == 0) names.insert(owner->first);
  }
  return names;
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

}  // namespace hst::feed
