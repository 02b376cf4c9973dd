#include "storage/process_history.h"

namespace hst::storage {

ProcessHistory::ProcessHistory(LogFileSystem& file_system, std::span<const SegmentSummary> segments) {
  Incarnation previous_process;
  for (const SegmentSummary& segment : segments) {
    if (std::exchange(previous_process, segment.incarnation) == segment.incarnation) continue;
    visit_first_batch(file_system, segment.number, [&](const SegmentHeader&, const Batch& batch) {
      if (is_incarnation_start(batch.header.kind)) add_predecessor(load_value<Predecessor>(batch.body));
    });
  }
}

void ProcessHistory::add_predecessor(const Predecessor& predecessor) {
  end_positions_[predecessor.incarnation] = predecessor.end_position;
}

std::optional<std::uint64_t> ProcessHistory::find_end_position(Incarnation process) const {
  const auto entry = end_positions_.find(process);
  return entry == end_positions_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace hst::storage
