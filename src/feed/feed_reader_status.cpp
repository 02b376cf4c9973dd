// What a consumer reports: its lag, whether it has caught up, and what blocks it.
#include <fmt/format.h>

#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {

// Requires that no entry of `log` is buffered.
void FeedReader::update_read_time(Incarnation id, ActiveLog& log) const {
  const std::uint64_t index = log.fetcher.get_end_index();
  const bool is_read = index >= table_.get_saved_index(id) && !is_log_missing(id) && table_.covers_log(id) &&
                       !has_reached_end(id);
  if (!is_read && !may_skip_remainder(id, index)) return;
  log.backlog_time.reset();
  log.read_time = view_time_;
}

std::optional<ReadProgress> FeedReader::measure_progress() {
  if (!has_start_) return std::nullopt;
  if (nodes_.has_current_inventories() && knows_all_logs() &&
      (is_controller_reachable_ || nodes_.list_unreachable_nodes().empty()))
    view_time_ = std::max(view_time_, nodes_.find_answered_round_time());
  if (!view_time_) return std::nullopt;
  ReadProgress progress{.read_time = *view_time_};
  for (auto& [id, log] : logs_) {
    const FetchedEntry* entry = log.fetcher.get_first_entry();
    if (!entry) update_read_time(id, log);
    if (const std::optional<SystemTime> time = entry ? entry->time : log.backlog_time) {
      progress.unread_time = std::min(progress.unread_time, *time);
    } else if (log.read_time) {
      progress.read_time = std::min(progress.read_time, *log.read_time);
    } else if (describe_blocker(id, log)) {
      // The age is unknown, and the nodes may remember a later cursor of this consumer.
      progress.unread_time = SystemTime{};
    } else {
      return std::nullopt;
    }
  }
  return progress;
}

void FeedReader::update_catch_up() {
  if (!nodes_.has_current_inventories()) return;
  bool is_complete = has_start_ && !cursor_.has_skipped_links;
  for (auto& [id, log] : logs_) {
    const LogView& view = table_.get_log(id);
    if (is_log_missing(id)) {
      is_complete = is_complete && may_be_missing(id);
      continue;
    }
    if (!table_.covers_log(id) && !skips_missing_records_) {
      is_complete = false;
      continue;
    }
    // A generation that a lost writer had started may have entries behind those reported first.
    if (std::exchange(log.generation, view.get_generation()) < view.get_generation() &&
        !table_.find_writer(id))
      log.catch_up_index = UINT64_MAX;
    log.catch_up_index = std::min(log.catch_up_index, table_.get_saved_index(id));
    // A log that is still active at its end may lack entries.
    if (cursor_.positions.at(id).entry_index < log.catch_up_index || has_reached_end(id)) is_complete = false;
  }
  status_.is_caught_up = is_complete && knows_all_logs();
}

FeedStatus FeedReader::get_status() const {
  FeedStatus status = status_;
  status.unreachable_nodes = nodes_.list_unreachable_nodes();
  if (!nodes_.has_initial_inventories()) return status;
  status.blockers = table_.describe_unknown_logs();
  if (table_.is_verified() && !finished_logs_.is_verified()) {
    status.blockers.emplace_back(
        "the controller lists other finished logs than the cursor has read, so the cursor is from another "
        "cluster or the cluster was restored from a backup; restore the consumer too, or skip the missing "
        "records");
  }
  for (const auto& [id, log] : logs_) {
    if (const auto blocker = describe_blocker(id, log))
      status.blockers.push_back(fmt::format("log {:016x}: {}", id.get_value(), *blocker));
  }
  return status;
}

std::string FeedReader::describe_members(Incarnation id) const {
  std::set<std::string> names;
  for (const std::string& name : table_.get_log(id).member_names) {
    if (nodes_.is_unreachable(name)) names.insert(name);
  }
  return names.empty() ? "" : fmt::format("; its group has the unreachable nodes {}", fmt::join(names, ", "));
}

// The text stays the same for as long as the blocker does.
std::optional<std::string> FeedReader::describe_blocker(Incarnation id, const ActiveLog& log) const {
  const FetchedEntry* entry = log.fetcher.get_first_entry();
  if (entry ? entry->follows_loss : has_reached_end(id) && table_.get_log(id).end->may_lack_entries)
    return "a quorum of its group has lost its disks, so its last committed records may be missing";
  if (!entry && is_beyond_end(id))
    return "the cursor is beyond its end, so disks were damaged or restored, and later records may be "
           "missing";
  // A running scan needs the entries behind the buffer too.
  if (!entry || scanned_round_ < requested_round_) {
    if (auto blocker = describe_unavailable_entry(id, log); blocker || !entry) return blocker;
  }
  if (const Dependency* dependency = find_unmet_dependency(*entry)) {
    return fmt::format("entry {} follows position {} of log {:016x}", entry->index, dependency->position,
                       dependency->log.get_value());
  }
  if (log.has_links) return std::nullopt;
  const Continuity limit =
      scanned_round_ < entry->next_round ? Continuity::kContiguous : Continuity::kUnknown;
  if (streams_->get_continuity(id, *entry) <= limit) return std::nullopt;
  return fmt::format("entry {} continues a stream whose earlier records have not been found", entry->index);
}

std::optional<std::string> FeedReader::describe_unavailable_entry(Incarnation id,
                                                                  const ActiveLog& log) const {
  const LogView& view = table_.get_log(id);
  if (is_log_missing(id)) {
    if (may_be_missing(id)) return std::nullopt;
    if (!nodes_.list_unreachable_nodes().empty()) return "no reachable node holds it" + describe_members(id);
    return std::string(view.holders.empty() ? "it is" : "its later entries are") +
           " missing on every node, so disks were lost, removed or restored from a backup that is older "
           "than the cursor; restore the consumer too, or skip the missing records";
  }
  const bool is_scanning = log.fetcher.get_first_entry() || is_searching_start();
  const std::uint64_t index = is_scanning ? get_scanned_index(id, log) : log.fetcher.get_end_index();
  if (view.find_gap_end(index) > index) {
    return fmt::format("{} entry {}",
                       index < view.expired_index ? "retention has removed" : "no reachable node holds",
                       index);
  }
  if (!table_.covers_log(id))
    return "no quorum of its group is reachable, so its end is unknown" + describe_members(id);
  if (index >= view.get_committed_index() && index < table_.get_saved_index(id))
    return fmt::format("its group has not decided whether entry {} is committed", index);
  return std::nullopt;
}

}  // namespace hst::feed
