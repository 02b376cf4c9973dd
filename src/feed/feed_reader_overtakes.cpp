// A record that a skip has let a later one of its connection overtake must not follow when its node returns:
// docs/feed.md, "What blocks the feed". The cursor has the offset of each connection that may have overtaken
// one, because the overtaking record may be unreachable or expired by then.
#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {

bool FeedReader::track_record(const ActiveLog& log, const SelectedRecord& record) {
  const auto& offsets = cursor_.overtaking_offsets;
  bool is_overtaken =
      (skips_missing_records_ || log.was_abandoned || offsets) && streams_->is_overtaken(record);
  if (offsets) {
    const auto entry = offsets->find(record.connection);
    is_overtaken |= entry != offsets->end() && record.begin_offset < entry->second;
  }
  // An earlier process may have delivered the records that follow an overtaken one.
  if (streams_->add_delivered_record(record, cursor_.has_skipped_links || is_overtaken, is_scan_partial_))
    add_overtaking_offset(record.connection, record.end_offset);
  return is_overtaken;
}

void FeedReader::track_session_end(const SelectedEvent& event) {
  if (is_scan_partial_ && !streams_->has_delivered_prefix(event.connection, event.offset))
    add_overtaking_offset(event.connection, event.offset);
}

std::map<ConnectionId, StreamOffset>& FeedReader::enable_overtaking_offsets() {
  return cursor_.overtaking_offsets ? *cursor_.overtaking_offsets : cursor_.overtaking_offsets.emplace();
}

void FeedReader::add_overtaking_offset(ConnectionId connection, StreamOffset offset) {
  StreamOffset& stored_offset = enable_overtaking_offsets()[connection];
  stored_offset = std::max(stored_offset, offset);
}

bool FeedReader::may_miss_predecessors() const {
  if (!skips_missing_records_ && !cursor_.overtaking_offsets) return false;
  if (cluster_.list_unreachable_nodes().empty() && cluster_.list_unknown_members().empty()) return false;
  return cursor_.overtaking_offsets || !are_logs_replicated() || !cluster_.knows_all_logs();
}

// The offsets are obsolete once every node has returned, and the consumer has passed all that they held then.
void FeedReader::update_overtaking_offsets() {
  if (!streams_) return;
  if (may_miss_predecessors()) {
    is_scan_partial_ = true;
    return_round_ = cluster_.get_next_round();
    return return_indexes_.reset();
  }
  if (!cursor_.overtaking_offsets) return return_indexes_.reset();
  if (!return_indexes_) {
    cluster_.start_round(return_round_);
    if (!cluster_.is_round_complete(return_round_, /*ignores_unreachable_nodes=*/false)) return;
    return_indexes_.emplace();
    for (const auto& [id, log] : logs_) (*return_indexes_)[id] = cluster_.get_saved_index(id);
  }
  for (const auto& [id, index] : *return_indexes_) {
    if (logs_.contains(id) && !has_reached_index(id, cursor_.positions.at(id).entry_index, index)) return;
  }
  cursor_.overtaking_offsets.reset();
  is_scan_partial_ = false;
  ++status_.entry_count;
}

}  // namespace hst::feed
