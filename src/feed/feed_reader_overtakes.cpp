// A record or session start that a skip has let a later item of its connection or account overtake must not
// follow when its node or disk returns: docs/internals/feed.md, "Skipping". The cursor has the
// offset of each connection that may have overtaken one, because the overtaking record may be unreachable or
// expired by then.
#include <algorithm>

#include "feed/feed_reader.h"

namespace hst::feed {
namespace {

// A log that is missing on every node may never return. This bounds its cost at about 100 KB of cursor.
constexpr std::size_t kMaxMissingLogOffsetCount = 4096;

}  // namespace

bool FeedReader::track_record(const ActiveLog& log, const SelectedRecord& record) {
  const std::optional<AccountPosition> account = find_account_position(record);
  const bool is_overtaken = ((skips_missing_records_ || log.was_abandoned || cursor_.overtaking_offsets) &&
                             streams_->is_overtaken(record)) ||
                            precedes_overtaking_offset(record.connection, record.begin_offset) ||
                            (account && precedes_overtaking_offset(account->id, account->offset));
  // Epochs are not consecutive, so no record shows that its account has no missing predecessor.
  if (account && is_scan_partial_) add_overtaking_offset(account->id, account->offset);
  // An earlier process may have delivered the records that follow an overtaken one.
  if (streams_->add_delivered_record(record, cursor_.has_skipped_links || is_overtaken, is_scan_partial_))
    add_overtaking_offset(record.connection, record.end_offset);
  return is_overtaken;
}

// An end counts as one more byte, because a session without orders starts and ends at the same offset.
bool FeedReader::track_event(const SelectedEvent& event) {
  if (!event.is_end) return precedes_overtaking_offset(event.connection, event.offset);
  if (is_scan_partial_ && !streams_->has_delivered_prefix(event.connection, event.offset))
    add_overtaking_offset(event.connection, event.offset + 1);
  return false;
}

bool FeedReader::precedes_overtaking_offset(ConnectionId connection, StreamOffset offset) const {
  if (!cursor_.overtaking_offsets) return false;
  const auto entry = cursor_.overtaking_offsets->find(connection);
  return entry != cursor_.overtaking_offsets->end() && offset < entry->second;
}

void FeedReader::start_overtaking() {
  enable_overtaking_offsets();
  is_scan_partial_ = true;
}

std::map<ConnectionId, StreamOffset>& FeedReader::enable_overtaking_offsets() {
  return cursor_.overtaking_offsets ? *cursor_.overtaking_offsets : cursor_.overtaking_offsets.emplace();
}

void FeedReader::add_overtaking_offset(ConnectionId connection, StreamOffset offset) {
  StreamOffset& stored_offset = enable_overtaking_offsets()[connection];
  stored_offset = std::max(stored_offset, offset);
}

bool FeedReader::has_missing_logs() const {
  return std::ranges::any_of(logs_, [&](const auto& entry) {
    return is_log_missing(entry.first) || !table_.covers_log(entry.first);
  });
}

bool FeedReader::may_miss_predecessors() const {
  // Without links, nothing shows which records follow those of an abandoned log.
  const auto is_abandoned = [&](const auto& entry) { return may_be_missing(entry.first); };
  if (!are_logs_linked() && std::ranges::any_of(logs_, is_abandoned)) return true;
  return (skips_missing_records_ || cursor_.overtaking_offsets) &&
         (has_missing_logs() || !table_.knows_all_logs());
}

// The offsets become obsolete if the skipped logs that no node holds are never read again.
void FeedReader::try_discard_missing_logs() {
  if (!cursor_.overtaking_offsets || cursor_.overtaking_offsets->size() <= kMaxMissingLogOffsetCount ||
      !nodes_.has_current_inventories() || !nodes_.list_unreachable_nodes().empty())
    return;
  for (auto entry = logs_.begin(); entry != logs_.end();) {
    const Incarnation id = entry++->first;
    if (!cursor_.positions.at(id).is_abandoned || !is_log_missing(id)) continue;
    due_logs_.erase(id);
    complete_log(id);
    skip_lost_entries();
  }
}

// The offsets are obsolete once every log has returned, and the consumer has passed all that they
// held then.
void FeedReader::update_overtaking_offsets() {
  if (!streams_) return;
  try_discard_missing_logs();
  if (may_miss_predecessors()) {
    is_scan_partial_ = true;
    return_round_ = nodes_.get_next_round();
    return return_indexes_.reset();
  }
  if (!cursor_.overtaking_offsets) return return_indexes_.reset();
  if (!return_indexes_) {
    nodes_.start_round(return_round_);
    if (!nodes_.is_round_complete(return_round_)) return;
    return_indexes_.emplace();
    for (const auto& [id, log] : logs_) (*return_indexes_)[id] = table_.get_saved_index(id);
  }
  for (const auto& [id, index] : *return_indexes_) {
    if (logs_.contains(id) && !has_reached_index(id, cursor_.positions.at(id).entry_index, index)) return;
  }
  cursor_.overtaking_offsets.reset();
  is_scan_partial_ = false;
  ++status_.entry_count;
}

}  // namespace hst::feed
