// The starting point, and all other ways in which a consumer passes an entry without delivering it.
#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {

// The first delivery also fixes it. No entry is known to have expired then, so none precedes the start.
void FeedReader::try_fix_start() {
  if (has_start_ || (is_searching_start() && link_round_ > 0 && !has_scanned_links())) return;
  if (!nodes_.has_current_inventories() || (!skips_missing_records_ && !table_.knows_all_logs())) return;
  if (!is_searching_start()) return fix_start();
  if (link_round_ == 0) return mark_skipped_links();
  // A log that had expired before its cluster got a controller has no record. Only a round after the link's
  // commit tells such a log from a new one.
  for (const auto& [id, link] : std::exchange(linked_logs_, {})) {
    const auto source = logs_.find(link.first);
    if (cursor_.positions.contains(id) || table_.get_log(id).has_record || source == logs_.end() ||
        link.second >= source->second.link_source_index)
      continue;
    cursor_.positions[id].is_complete = true;
    status_.has_skipped_records = true;
  }
  for (auto& [id, log] : logs_) {
    const std::uint64_t index = cursor_.positions.at(id).entry_index;
    for (const storage::IndexRange& range : table_.get_log(id).list_expired_ranges(index))
      add_skipped_range(id, log, range);
    due_logs_[id] = &log;
  }
  fix_start();
}

void FeedReader::fix_start() {
  if (std::exchange(has_start_, true)) return;
  cursor_.precedes_all_logs = cursor_.positions.empty() && cursor_.finished_serial == 0;
  ++status_.entry_count;
}

void FeedReader::skip_missing_range(Incarnation id, ActiveLog& log, std::uint64_t index) {
  const bool is_allowed = may_skip(id);
  if (!is_allowed && !(is_searching_start() && nodes_.has_current_inventories())) return;
  const LogView& view = table_.get_log(id);
  // The other entries of a missing log are read if it returns.
  const std::uint64_t end_index = std::min(
      view.find_gap_end(index), is_allowed && !view.holders.empty() ? UINT64_MAX : view.expired_index);
  if (end_index > index && (is_allowed || table_.knows_all_logs()))
    add_skipped_range(id, log, {index, end_index});
}

// The range stays skipped if it reappears, because no scan has read it.
void FeedReader::add_skipped_range(Incarnation id, ActiveLog& log, storage::IndexRange range) {
  // A floor can follow a repetition of the seal. A cursor beyond the end would indicate a loss.
  if (const std::optional<LogEnd>& end = table_.get_log(id).end) range.end = std::min(range.end, end->index);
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

// Each entry with records raises a log's position, so the positions around a missing range can
// prove that it has none.
void FeedReader::skip_empty_range(Incarnation id, ActiveLog& log, const ReadReply& next_entries) {
  const auto& entries = log.fetcher.get_entries();
  const std::uint64_t position =
      entries.empty() ? cursor_.positions.at(id).committed_position : entries.back().position;
  if (log.has_links && next_entries.begin_index > log.fetcher.get_end_index() &&
      next_entries.previous_position == position)
    log.fetcher.skip_to(next_entries.begin_index);
}

// Likewise for the position of the seal, or of a member's last applied entry. Requires that no entry of `log`
// is buffered.
void FeedReader::skip_empty_suffix(Incarnation id, ActiveLog& log) {
  FeedCursor::Position& position = cursor_.positions.at(id);
  const LogView& view = table_.get_log(id);
  const std::uint64_t end_index =
      view.find_empty_range_end(position.entry_index, position.committed_position);
  if (end_index <= position.entry_index) return;
  position.entry_index = end_index;
  is_catch_up_check_due_ = true;
  log.fetcher.skip_to(position.entry_index);
}

bool FeedReader::try_skip_dependency(const Dependency& dependency, std::uint64_t round) {
  // A log without a position may be one that the cursor has passed, and must not be read again.
  const bool may_be_passed = !finished_logs_.is_verified() && !cursor_.positions.contains(dependency.log);
  if (may_be_passed || !may_skip(dependency.log)) return false;
  nodes_.start_round(round);
  if (!nodes_.is_round_complete(round)) return false;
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
  const bool is_abandoned = (position.is_abandoned || may_skip(id)) && is_log_missing(id);
  if (std::exchange(position.is_abandoned, is_abandoned) == is_abandoned) return;
  log.was_abandoned = true;
  status_.has_skipped_records |= is_abandoned;
  ++status_.entry_count;
}

bool FeedReader::is_log_missing(Incarnation id) const {
  const LogView& view = table_.get_log(id);
  const std::uint64_t index = cursor_.positions.at(id).entry_index;
  if (table_.find_writer(id) || has_reached_end(id)) return false;
  // The missing entries are expired instead.
  if (view.end && view.expired_index >= view.end->index) return false;
  if (view.holders.empty() || view.end) return view.holders.empty();
  // Without an open copy, it is the entries after the last chunk that are missing.
  return view.has_open_copy() ? index > table_.get_saved_index(id) : index >= view.get_committed_index();
}

bool FeedReader::is_log_obsolete(Incarnation id) const {
  const FeedCursor::Position& position = cursor_.positions.at(id);
  return (position == FeedCursor::Position{} || position.final_writer_hash != 0) &&
         !table_.get_log(id).has_record && nodes_.has_current_inventories() && table_.knows_all_logs() &&
         table_.get_log(id).holders.empty();
}

bool FeedReader::may_be_missing(Incarnation id) const {
  const auto position = cursor_.positions.find(id);
  return position != cursor_.positions.end() && position->second.is_abandoned;
}

bool FeedReader::may_skip(Incarnation id) const {
  return (skips_missing_records_ || (may_be_missing(id) && is_log_missing(id))) &&
         nodes_.has_current_inventories();
}

bool FeedReader::may_skip_remainder(Incarnation id, std::uint64_t index) const {
  if (may_skip(id) && table_.get_log(id).holders.empty() && is_log_missing(id)) return true;
  return may_skip(id) && index >= (table_.covers_log(id) ? table_.get_saved_index(id)
                                                         : table_.get_log(id).get_committed_index());
}

}  // namespace hst::feed
