#include "storage/retention.h"

namespace hst::storage {

void Retention::add_finished_segment(const SegmentSummary& segment) {
  finished_size_ += segment.size;
  new_segments_.add_value(segment);
}

Retention::Result Retention::expire_segments() {
  for (const SegmentSummary& segment : new_segments_.take_values()) segments_.push_back(segment);
  Result result;
  for (; is_oldest_segment_due(); segments_.pop_front()) {
    const SegmentSummary& segment = segments_.front();
    if (Catalog::Expiry expiry = catalog_.expire_segment(segment.number); !expiry.is_expired) {
      result.blocking_generations = std::move(expiry.blocking_generations);
      result.blocked_segment_number = segment.number;
      break;
    }
    // Each removal is durable before the next, so that a power loss leaves no gap.
    file_system_.expire_file(get_segment_name(segment.number));
    file_system_.sync_directory();
    finished_size_ -= segment.size;
    result.expired_segments.push_back(segment);
  }
  return result;
}

bool Retention::is_oldest_segment_due() const {
  return !segments_.empty() && (get_retained_size() > max_size_ ||
                                file_system_.get_time() - segments_.front().last_write_time > max_age_);
}

}  // namespace hst::storage
