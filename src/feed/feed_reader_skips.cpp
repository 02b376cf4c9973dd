// The starting point, and all other ways in which a consumer passes an entry without delivering it.
#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {

// The first delivery also fixes it. No entry is known to have expired then, so none precedes the start.
void FeedReader::try_fix_start() {
  if (has_start_ || (is_searching_start() && link_round_ > 0 && !has_scanned_links())) return;
  if (!cluster_.has_current_inventories() || (!skips_missing_records_ && !cluster_.knows_all_logs())) return;
  if (!is_searching_start()) return fix_start();
  if (link_round_ == 0) return mark_skipped_links();
  // Nodes forget a log some time after all its entries have expired. Only a round after the link's commit
  // tells such a log from a new one.
  for (const auto& [id, link] : std::exchange(linked_logs_, {})) {
    const auto source = logs_.find(link.first);
    if (cursor_.positions.contains(id) || source == logs_.end() ||
        link.second >= source->second.link_source_index)
      continue;
    cursor_.positions[id].is_complete = true;
    status_.has_skipped_records = true;
  }
  for (auto& [id, log] : logs_) {
    const std::uint64_t index = cursor_.positions.at(id).entry_index;
    for (const storage::IndexRange& range : cluster_.get_log(id).list_expired_ranges(index))
      add_skipped_range(id, log, range);
    due_logs_[id] = &log;
  }
  fix_start();
}

void FeedReader::fix_start() {
  if (std::exchange(has_start_, true)) return;
  cursor_.precedes_all_logs = cursor_.positions.empty();
  ++status_.entry_count;
}

void FeedReader::skip_missing_range(Incarnation id, ActiveLog& log, std::uint64_t index) {
  const bool is_allowed = may_skip(id);
  if (!is_allowed && !(is_searching_start() && cluster_.has_current_inventories())) return;
  const LogView& view = cluster_.get_log(id);
  const std::uint64_t end_index =
      std::min(view.find_gap_end(index), is_allowed ? UINT64_MAX : view.get_expired_index());
  if (end_index > index && (is_allowed || cluster_.knows_all_logs()))
    add_skipped_range(id, log, {index, end_index});
}

// The range stays skipped if it reappears, because no scan has read it.
void FeedReader::add_skipped_range(Incarnation id, ActiveLog& log, storage::IndexRange range) {
  std::uint64_t& end_index = cursor_.positions.at(id).skipped_ranges[range.begin];
  end_index = std::max(end_index, range.end);
  mark_skipped_links(range.end <= log.link_source_index);
  status_.has_skipped_records = true;
  ++status_.entry_count;
  apply_skipped_ranges(id, log);
}

void FeedReader::apply_skipped_ranges(Incarnation id, ActiveLog& log) {
  FeedCursor::Position& position = cursor_.positions.at(id);
  auto& ranges = position.skipped_ranges;
  for (; !ranges.empty(); ranges.erase(ranges.begin())) {
    // The entries between the cursor and this index have no records.
    const FetchedEntry* entry = log.fetcher.get_first_entry();
    const std::uint64_t next_index = entry ? entry->index : log.fetcher.get_end_index();
    if (ranges.begin()->first > next_index) return;
    if (ranges.begin()->second <= next_index) continue;
    position.entry_index = ranges.begin()->second;
    position.record_index = 0;
    log.fetcher.clear_entries();
    log.fetcher.skip_to(position.entry_index);
    is_catch_up_check_due_ = true;
  }
}

// For the entries behind a lossy seal.
void FeedReader::skip_lost_entries() {
  mark_skipped_links();
  status_.has_skipped_records = true;
}

// Each entry with records raises a replicated log's position, so the positions around a missing range can
// prove that it has none.
void FeedReader::skip_empty_range(Incarnation id, ActiveLog& log, const SelectedEntry& next_entry) {
  const auto& entries = log.fetcher.get_entries();
  const std::uint64_t position =
      entries.empty() ? cursor_.positions.at(id).committed_position : entries.back().position;
  if (log.is_replicated && next_entry.index > log.fetcher.get_end_index() &&
      next_entry.position == position + (next_entry.is_empty() ? 0 : 1))
    log.fetcher.skip_to(next_entry.index);
}

// Likewise for the position of the seal. Requires that no entry of `log` is buffered.
void FeedReader::skip_empty_suffix(Incarnation id, ActiveLog& log) {
  FeedCursor::Position& position = cursor_.positions.at(id);
  const LogView& view = cluster_.get_log(id);
  if (position.entry_index >= view.get_end_index() || !view.ends_at_position(position.committed_position))
    return;
  position.entry_index = view.get_end_index();
  log.fetcher.skip_to(position.entry_index);
  log.is_seal_lossy = false;
}

bool FeedReader::try_skip_dependency(const Dependency& dependency, std::uint64_t round) {
  if (!may_skip(dependency.log)) return false;
  cluster_.start_round(round);
  if (!cluster_.is_round_complete(round, /*ignores_unreachable_nodes=*/true)) return false;
  const ActiveLog& log = activate_log(dependency.log);
  FeedCursor::Position& position = cursor_.positions.at(dependency.log);
  if (log.fetcher.get_first_entry() || !may_skip_remainder(dependency.log, position.entry_index))
    return false;
  position.skipped_position = dependency.position;
  // That log's own links are unknown, so any later record may overtake one.
  start_overtaking();
  mark_skipped_links();
  status_.has_skipped_records = true;
  ++status_.entry_count;
  return true;
}

void FeedReader::update_abandonment(Incarnation id, ActiveLog& log) {
  FeedCursor::Position& position = cursor_.positions.at(id);
  if (position.entry_index >= log.final_index &&
      std::exchange(position.final_writer_hash, log.writer_hash) != log.writer_hash)
    ++status_.entry_count;
  const bool is_abandoned =
      (position.is_abandoned || (may_skip(id) && !has_writer_left(id))) && is_log_missing(id);
  if (std::exchange(position.is_abandoned, is_abandoned) == is_abandoned) return;
  log.was_abandoned = true;
  // Without replication, no link shows which records follow this log's.
  if (is_abandoned && !are_logs_replicated()) start_overtaking();
  status_.has_skipped_records |= is_abandoned;
  ++status_.entry_count;
}

bool FeedReader::is_log_missing(Incarnation id) const {
  const LogView& view = cluster_.get_log(id);
  return view.holders.empty() || (view.get_end_index() == 0 && !cluster_.find_writer(id) &&
                                  cluster_.get_saved_index(id) < cursor_.positions.at(id).entry_index);
}

bool FeedReader::has_writer_left(Incarnation id) const {
  const std::uint64_t hash = cursor_.positions.at(id).final_writer_hash;
  return hash != 0 && !cluster_.has_inventory(hash);
}

bool FeedReader::is_writer_removed(Incarnation id) const {
  const std::uint64_t hash = cursor_.positions.at(id).final_writer_hash;
  return hash != 0 && !cluster_.has_member(hash) && cluster_.get_log(id).holders.empty() &&
         cluster_.has_current_inventories() && cluster_.list_unknown_members().empty();
}

bool FeedReader::may_be_missing(Incarnation id) const {
  const auto position = cursor_.positions.find(id);
  return position != cursor_.positions.end() && (position->second.is_abandoned || has_writer_left(id));
}

bool FeedReader::may_skip(Incarnation id) const {
  return (skips_missing_records_ || (may_be_missing(id) && is_log_missing(id))) &&
         cluster_.has_current_inventories();
}

bool FeedReader::may_skip_remainder(Incarnation id, std::uint64_t index) const {
  return may_skip(id) && index >= (cluster_.covers_log(id) ? cluster_.get_saved_index(id)
                                                           : cluster_.get_log(id).get_committed_index());
}

}  // namespace hst::feed
