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
  for (const EndOffsets* offsets : {&recent_, &older_}) {
    if (const auto entry = offsets->find(record.connection); entry != offsets->end())
      return record.begin_offset <= entry->second ? Continuity::kContiguous : Continuity::kGap;
  }
  return Continuity::kUnknown;
}

}  // namespace hst::feed
