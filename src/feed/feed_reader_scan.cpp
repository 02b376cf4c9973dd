// The order of entries that have no link to their predecessors: docs/internals/feed.md, "Order".
#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {

void FeedReader::enable_stream_tracker() {
  if (streams_) return;
  streams_.emplace(subscription_, [this](Incarnation id, std::uint64_t index) {
    const auto log = logs_.find(id);
    if (log == logs_.end()) return false;
    const std::uint64_t next_index = cursor_.positions.at(id).entry_index;
    return index >= next_index &&
           (log->second.fetcher.get_first_entry() || !may_skip_remainder(id, next_index));
  });
  for (auto& [id, log] : logs_) {
    log.scanner.skip_to(0);
    for (const FetchedEntry& entry : log.fetcher.get_entries()) add_scanned_entry(id, entry);
  }
}

void FeedReader::mark_skipped_links(bool is_scanned) {
  if (!std::exchange(cursor_.has_skipped_links, true) || !is_scanned) link_round_ = 0;
  enable_stream_tracker();
}

void FeedReader::add_scanned_entry(Incarnation id, const SelectedEntry& entry) {
  streams_->add_scanned_entry(id, entry);
  if (has_start_) return;
  for (const Dependency& dependency : entry.dependencies)
    linked_logs_.try_emplace(dependency.log, id, entry.index);
}

void FeedReader::add_scanned_reply(const std::string& node_name, const ReadReply& reply, TimePoint now) {
  ActiveLog& log = logs_.at(reply.log);
  for (const SelectedEntry& entry : reply.entries) add_scanned_entry(reply.log, entry);
  log.scanner.skip_reply(node_name, reply, now);
  if (reply.begin_index < std::max(log.catch_up_index, log.link_target_index))
    ++status_.backlog_progress_count;
}

bool FeedReader::are_logs_linked() const {
  return std::ranges::all_of(logs_, [](const auto& entry) { return entry.second.has_links; });
}

void FeedReader::advance_scan() {
  update_overtaking_offsets();
  if (cursor_.has_skipped_links && link_round_ == 0 && nodes_.has_current_inventories()) {
    requested_round_ = link_round_ = nodes_.get_next_round();
    for (auto& [id, log] : logs_) log.link_source_index = table_.get_log(id).get_committed_index();
  }
  if (resolution_round_ < requested_round_) try_start_scan();
  if (scanned_round_ < resolution_round_) {
    for (const auto& [id, log] : due_logs_) skip_missing_range(id, *log, get_scanned_index(id, *log));
  }
  const auto is_scanned = [&](const auto& entry) {
    const auto& [id, log] = entry;
    return has_reached_index(id, get_scanned_index(id, log), log.resolution_index);
  };
  if (scanned_round_ < resolution_round_ && std::ranges::all_of(logs_, is_scanned))
    scanned_round_ = resolution_round_;
  const auto is_delivered = [&](const auto& entry) {
    const auto& [id, log] = entry;
    const FetchedEntry* next_entry = log.fetcher.get_first_entry();
    return next_entry ? next_entry->index >= log.link_target_index
                      : has_reached_index(id, cursor_.positions.at(id).entry_index, log.link_target_index);
  };
  if (has_start_ && cursor_.has_skipped_links && has_scanned_links() &&
      std::ranges::all_of(logs_, is_delivered)) {
    cursor_.has_skipped_links = false;
    is_catch_up_check_due_ = true;
    ++status_.entry_count;
  }
}

void FeedReader::try_start_scan() {
  nodes_.start_round(requested_round_);
  if (!nodes_.has_current_inventories() || !nodes_.is_round_complete(requested_round_)) return;
  const auto has_known_end = [&](const auto& entry) {
    return is_log_missing(entry.first) ? may_skip(entry.first) : table_.covers_log(entry.first);
  };
  if (!skips_missing_records_ && !(std::ranges::all_of(logs_, has_known_end) && knows_all_logs())) return;
  for (auto& [id, log] : logs_) {
    log.resolution_index = std::max(table_.get_saved_index(id), log.fetcher.get_end_index());
    if (resolution_round_ < link_round_) log.link_target_index = log.resolution_index;
    due_logs_[id] = &log;
  }
  resolution_round_ = requested_round_;
  is_scan_partial_ = may_miss_predecessors();
}

void FeedReader::request_scan(Incarnation id, ActiveLog& log, TimePoint now) {
  if (scanned_round_ == resolution_round_) return;
  const std::uint64_t index = get_scanned_index(id, log);
  const bool is_fetched =
      index == log.fetcher.get_end_index() && !log.fetcher.is_full() && !is_searching_start();
  if (index >= log.resolution_index || is_fetched) return;
  if (index > log.scanner.get_end_index()) log.scanner.skip_to(index);
  log.scanner.request_entries(table_, nodes_, now);
}

bool FeedReader::has_reached_index(Incarnation id, std::uint64_t index, std::uint64_t target_index) const {
  if (index >= target_index) return true;
  // The target can include entries that a seal has since discarded.
  const std::uint64_t end_index = table_.get_log(id).get_end_index();
  return (end_index > 0 && index >= end_index) || may_skip_remainder(id, index);
}

std::uint64_t FeedReader::get_scanned_index(Incarnation id, const ActiveLog& log) const {
  std::uint64_t index = std::max(log.scanner.get_end_index(), log.fetcher.get_end_index());
  for (const auto& [begin, end] : cursor_.positions.at(id).skipped_ranges) {
    if (begin <= index) index = std::max(index, end);
  }
  return index;
}

bool FeedReader::check_stream_order(Incarnation id, const ActiveLog& log) {
  if (log.has_links && !cursor_.has_skipped_links) return true;
  const FetchedEntry& entry = *log.fetcher.get_first_entry();
  const Continuity continuity = streams_->get_continuity(id, entry);
  if (continuity == Continuity::kPredecessorBuffered) return false;
  if (log.has_links) return has_scanned_links();
  if (continuity == Continuity::kContiguous) return true;
  requested_round_ = std::max(requested_round_, entry.next_round);
  if (scanned_round_ < entry.next_round || (continuity == Continuity::kGap && !skips_missing_records_))
    return false;
  if (continuity != Continuity::kGap) return true;
  status_.has_skipped_records = true;
  return true;
}

}  // namespace hst::feed
