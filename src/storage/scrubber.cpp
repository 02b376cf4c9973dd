#include "storage/scrubber.h"

#include "hst/error.h"

namespace hst::storage {
namespace {

// 25 MB/s: a few percent of a disk, and ten times the rate at which a gateway's compacted log grows.
constexpr Duration kScrubStepInterval = std::chrono::milliseconds{10};

}  // namespace

void verify_next_entries(EntryReader& reader, Extent& extent, Catalog& catalog) {
  const std::size_t entry_count = reader.read_entries(extent).size();
  if (entry_count == 0) catalog.discard_unreadable_extent(extent);
  extent.range.begin = entry_count == 0 ? extent.range.end : extent.range.begin + entry_count;
}

Scrubber::Scrubber(LogFileSystem& file_system, Catalog& catalog, Retention& retention,
                   std::uint64_t last_unread_number)
    : file_system_(file_system),
      catalog_(catalog),
      retention_(retention),
      reader_(file_system),
      last_number_(last_unread_number) {}

Duration Scrubber::run_step() {
  const SystemTime now = file_system_.get_time();
  // A longer delay means that the clock was set back.
  const Duration max_delay = number_ == 0 ? kPassInterval : kScrubStepInterval;
  if (now >= due_time_ || due_time_ - now > max_delay)
    due_time_ = now + (read_next_entries() ? kScrubStepInterval : kPassInterval);
  return due_time_ - now;
}

bool Scrubber::read_next_entries() try {
  if (extents_.empty()) {
    const std::optional<SegmentSummary> segment = retention_.find_next_segment(number_, 0);
    if (!segment || segment->number > last_number_) {
      number_ = 0;
      last_number_ = UINT64_MAX;
      return false;
    }
    number_ = segment->number;
    extents_ = catalog_.list_segment_extents(number_).closed;
    return true;
  }
  Extent& extent = extents_.back();
  verify_next_entries(reader_, extent, catalog_);
  if (extent.range.begin == extent.range.end) extents_.pop_back();
  return true;
} catch (const Error&) {
  return true;  // The failure may be temporary, like a lack of descriptors.
}

}  // namespace hst::storage
