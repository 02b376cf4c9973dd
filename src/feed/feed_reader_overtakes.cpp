// A record that a skip has let a later one of its connection overtake must not follow when its node returns:
// docs/feed.md, "What blocks the feed". The cursor names the entries that may have overtaken one, and a new
// process reads those again to learn their connections' offsets.
#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {

void FeedReader::start_rereading() {
  for (const auto& [id, range] : cursor_.overtaking_ranges) {
    enable_stream_tracker();
    rereaders_.try_emplace(id, id, range.first);
  }
}

void FeedReader::advance_rereading(TimePoint now) {
  for (auto entry = rereaders_.begin(); entry != rereaders_.end();) {
    auto& [id, rereader] = *entry;
    auto& [begin_index, end_index] = cursor_.overtaking_ranges.at(id);
    const LogView& view = cluster_.get_log(id);
    const std::uint64_t index = rereader.get_end_index();
    if (skips_missing_records_ && cluster_.has_current_inventories() && view.list_holders(index).empty()) {
      const std::uint64_t gap_end = view.find_gap_end(index);
      rereader.skip_to(gap_end > index ? gap_end : end_index);
      if (index == begin_index && gap_end > index) begin_index = std::min(gap_end, end_index);
    }
    if (rereader.get_end_index() >= end_index) {
      entry = rereaders_.erase(entry);
    } else {
      rereader.request_entries(cluster_, now);
      ++entry;
    }
  }
}

void FeedReader::handle_reread_reply(const std::string& node_name, const ReadReply& reply, TimePoint now) {
  const auto rereader = rereaders_.find(reply.log);
  if (rereader == rereaders_.end() || !rereader->second.is_expected(reply)) return;
  const FeedCursor::Position& position = cursor_.positions[reply.log];
  for (const SelectedEntry& entry : reply.entries) {
    for (const SelectedRecord& record : entry.records) {
      if (position.is_complete || std::pair(entry.index, record.record_index) <
                                      std::pair(position.entry_index, position.record_index))
        streams_->add_delivered_record(record, /*may_precede_gap=*/true);
    }
  }
  rereader->second.skip_reply(node_name, reply, now);
  ++status_.backlog_progress_count;
}

void FeedReader::add_overtaking_range(Incarnation id, storage::IndexRange range) {
  auto& [begin_index, end_index] = cursor_.overtaking_ranges[id];
  if (begin_index == end_index) begin_index = end_index = range.begin;
  end_index = std::max(end_index, range.end);
}

bool FeedReader::may_miss_predecessors() const {
  if (!skips_missing_records_ && cursor_.overtaking_ranges.empty()) return false;
  if (cluster_.list_unreachable_nodes().empty() && cluster_.list_unknown_members().empty()) return false;
  return !cursor_.overtaking_ranges.empty() || !are_logs_replicated() || !cluster_.knows_all_logs();
}

// The ranges are obsolete once every node has returned, and the consumer has passed all that they held then.
void FeedReader::update_overtaking_ranges() {
  if (!streams_) return;
  if (may_miss_predecessors()) {
    is_scan_partial_ = true;
    return_round_ = cluster_.get_next_round();
    return return_indexes_.reset();
  }
  if (cursor_.overtaking_ranges.empty()) return return_indexes_.reset();
  if (!return_indexes_) {
    cluster_.start_round(return_round_);
    if (!cluster_.is_round_complete(return_round_, /*ignores_unreachable_nodes=*/false)) return;
    return_indexes_.emplace();
    for (const auto& [id, log] : logs_) (*return_indexes_)[id] = cluster_.get_saved_index(id);
  }
  for (const auto& [id, index] : *return_indexes_) {
    if (logs_.contains(id) && !has_reached_index(id, cursor_.positions.at(id).entry_index, index)) return;
  }
  cursor_.overtaking_ranges.clear();
  rereaders_.clear();
  is_scan_partial_ = false;
  ++status_.entry_count;
}

}  // namespace hst::feed
