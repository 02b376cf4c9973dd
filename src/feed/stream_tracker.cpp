#include "feed/stream_tracker.h"

namespace hst::feed {
namespace {

// The number of connections for which a cluster is designed.
constexpr std::size_t kMaxRecentCount = 1'000'000;

}  // namespace

void StreamTracker::add_buffered_entry(const SelectedEntry& entry) {
  for (const SelectedRecord& record : entry.records)
    buffered_records_.emplace(record.connection, record.begin_offset);
}

void StreamTracker::add_scanned_entry(const SelectedEntry& entry) {
  for (const SelectedRecord& record : entry.records) {
    if (scanned_ownerships_.emplace(record.connection, record.epoch).second)
      buffered_records_.emplace(record.connection, record.begin_offset);
  }
}

void StreamTracker::add_delivered_record(const SelectedRecord& record) {
  buffered_records_.erase({record.connection, record.begin_offset});
  if (recent_.size() >= kMaxRecentCount) older_ = std::exchange(recent_, {});
  StreamOffset& end_offset = recent_[record.connection];
  end_offset = std::max(end_offset, record.end_offset);
}

StreamTracker::Continuity StreamTracker::get_continuity(const SelectedRecord& record) const {
  if (record.begin_offset == StreamOffset{}) return Continuity::kContiguous;
  const auto first = buffered_records_.lower_bound({record.connection, StreamOffset{}});
  if (first != buffered_records_.end() && *first < std::pair{record.connection, record.begin_offset})
    return Continuity::kPredecessorBuffered;
  const StreamOffset* end_offset = find_end_offset(record.connection);
  if (end_offset == nullptr) return Continuity::kUnknown;
  return record.begin_offset <= *end_offset ? Continuity::kContiguous : Continuity::kGap;
}

bool StreamTracker::is_overtaken(const SelectedRecord& record) const {
  const StreamOffset* end_offset = find_end_offset(record.connection);
  return end_offset != nullptr && record.begin_offset < *end_offset;
}

const StreamOffset* StreamTracker::find_end_offset(ConnectionId connection) const {
  for (const EndOffsets* offsets : {&recent_, &older_}) {
    if (const auto entry = offsets->find(connection); entry != offsets->end()) return &entry->second;
  }
  return nullptr;
}

}  // namespace hst::feed
