#include "storage/expiry_order.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "hst/error.h"

namespace hst::storage {

std::optional<ExpiryOrder::Prefix> ExpiryOrder::find_next_prefix(std::uint64_t first_segment_number) {
  previous_run_times_ = std::exchange(run_times_, {});
  // An open generation can be released at any time, and then expires with the segment.
  Catalog::SegmentExtents extents = catalog_.list_segment_extents(first_segment_number);
  std::ranges::copy(extents.open, std::back_inserter(extents.closed));
  std::ranges::sort(extents.closed, {}, [](const Extent& extent) { return extent.range.end; });
  std::map<Incarnation, ExtentRun> first_segment_runs;
  for (const Extent& extent : extents.closed) first_segment_runs[extent.generation.log].push_back(extent);

  // Only copies are compared by time, so the owners' clocks do not matter until a node has received some.
  const auto is_displaced = [&](const ExtentRun& run) {
    return std::ranges::any_of(first_segment_runs, [&](const auto& entry) {
      if (entry.first == run.front().generation.log)
        return run.front().range.end < entry.second.back().range.end;
      return std::ranges::any_of(run, &Extent::is_copy) && get_run_time(run) < get_run_time(entry.second);
    });
  };
  std::set<Incarnation> displaced_logs;
  for (const ExtentRun& run : catalog_.list_first_runs(first_segment_number + 1)) {
    if (is_displaced(run)) displaced_logs.insert(run.front().generation.log);
  }
  if (displaced_logs.empty()) return std::nullopt;

  std::optional<Prefix> oldest;
  for (ExtentRun& run : catalog_.list_first_runs(first_segment_number)) {
    const Extent& first = run.front();
    if (first.location.segment_number != first_segment_number &&
        !displaced_logs.contains(first.generation.log))
      continue;
    if (const SystemTime time = get_run_time(run); !oldest || time < oldest->time)
      oldest = Prefix{std::move(run), time};
  }
  return oldest;
}

std::uint64_t ExpiryOrder::measure_size(const ExtentRun& run, std::uint64_t max_size) try {
  std::uint64_t size = 0;
  for (Extent extent : run) {
    while (extent.range.begin < extent.range.end && size < max_size) {
      const std::vector<Entry> entries = reader_.read_entries(extent);
      if (entries.empty()) return max_size;
      for (const Entry& entry : entries) size += sizeof(Entry) + entry.data.size();
      extent.range.begin += entries.size();
    }
  }
  return size;
} catch (const Error&) {
  return max_size;
}

SystemTime ExpiryOrder::get_run_time(const ExtentRun& run) try {
  const RunKey key{run.back().generation.log, run.back().range.end};
  run_times_.insert(previous_run_times_.extract(key));
  if (!run_times_.contains(key)) run_times_.emplace(key, read_run_time(run));
  return run_times_.at(key);
} catch (const Error&) {
  return file_system_.get_time();  // The failure may be temporary, like a lack of descriptors.
}

// A CLOSE or a seal can follow the last record much later. Without a readable record, the result is the time
// of the first entry that was read, or zero.
SystemTime ExpiryOrder::read_run_time(const ExtentRun& run) {
  SystemTime time;
  for (const Extent& extent : std::views::reverse(run)) {
    // Backwards, in windows of growing size.
    for (std::uint64_t end_index = extent.range.end, count = 1; end_index > extent.range.begin; count *= 8) {
      Extent window = extent;
      window.range = {end_index - std::min(count, end_index - extent.range.begin), end_index};
      end_index = window.range.begin;
      std::optional<SystemTime> record_time;
      while (window.range.begin < window.range.end) {
        const std::vector<Entry> entries = reader_.read_entries(window);
        if (entries.empty()) break;
        if (window.range.begin == end_index) time = entries.front().time;
        for (const Entry& entry : entries) {
          if (entry.kind == kRecordsEntryKind && !entry.data.empty()) record_time = entry.time;
        }
        window.range.begin += entries.size();
      }
      if (record_time) return *record_time;
    }
  }
  return time;
}

}  // namespace hst::storage
