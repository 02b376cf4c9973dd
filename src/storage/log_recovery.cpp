#include "storage/log_recovery.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/catalog_file.h"
#include "storage/compacted_segment.h"
#include "storage/entry_reader.h"
#include "storage/expiry_mark.h"
#include "storage/scrubber.h"

namespace hst::storage {
namespace {

using SegmentNumbers = std::span<const std::uint64_t>;

std::uint64_t get_next_number(const std::vector<std::uint64_t>& numbers) {
  return numbers.empty() ? 1 : numbers.back() + 1;
}

// A replaced or restored disk cannot see the segments that an operator has moved out of the archive, and must
// not repeat their names. No log sustains 100 segments per second, and the number has 12 digits until 2286.
std::uint64_t find_unarchived_number(const LogFileSystem& file_system) {
  const Duration time = file_system.has_archive() ? file_system.get_time().time_since_epoch() : Duration{};
  const auto tick_count = time / std::chrono::milliseconds{10};
  return std::max(get_next_number(parse_segment_numbers(file_system.list_archived_files())),
                  static_cast<std::uint64_t>(std::max<Duration::rep>(tick_count, 1)));
}

SegmentSummary summarize_unread_segment(LogFileSystem& file_system, std::uint64_t number) {
  const auto file = file_system.open_file(get_segment_name(number));
  if (!file) return {.number = number};
  const FileStatus status = file->get_status();
  const SegmentHeader header = read_segment_header(*file, number).value_or(SegmentHeader{});
  return {.number = number,
          .size = status.size,
          .incarnation = header.incarnation,
          .last_write_time = header.is_compacted() ? header.last_write_time : status.change_time,
          .is_compacted = header.is_compacted()};
}

// The segments that recovery reads whole: those within recovery_size. That includes compacted ones, because
// a member can vouch only for the processes in its DiskHistory.
std::size_t count_recent_segments(LogFileSystem& file_system, const DeliveryLogConfig& config,
                                  SegmentNumbers numbers) {
  const std::uint64_t unwritten_size = kWritableSegmentCount * config.segment_size;  // At most.
  std::size_t count = 0;
  for (std::uint64_t size = 0; count < numbers.size(); ++count) {
    const bool is_old = size - std::min(size, unwritten_size) >= config.recovery_size;
    if (is_old && count >= kWritableSegmentCount) break;
    size += summarize_unread_segment(file_system, numbers[numbers.size() - 1 - count]).size;
  }
  return count;
}

// Retention::free_space() leaves the segments of open generations before a gap, which is no damage.
std::size_t count_overdue_segments(SegmentNumbers numbers, const ExpiryMark& mark) {
  const auto next = std::ranges::lower_bound(numbers, mark.segment_number);
  return next == numbers.end() ? 0 : static_cast<std::size_t>(next - numbers.begin());
}

// The first batch of the next segment tells what an old segment holds: by its checkpoint or by its position.
// Returns false if it does not.
bool catalog_unread_segment(LogFileSystem& file_system, std::uint64_t number, Catalog& catalog) {
  bool is_cataloged = false;
  visit_first_batch(file_system, number + 1, [&](const SegmentHeader& next_segment, const Batch& next_batch) {
    visit_first_batch(file_system, number, [&](const SegmentHeader& segment, const Batch& batch) {
      is_cataloged = segment.incarnation == next_segment.incarnation;
      if (!is_cataloged) return;
      if (has_items(batch.header.kind)) return catalog.apply_batch(segment, batch);
      catalog.add_unread_batches(segment, batch, next_batch.header.position);
    });
  });
  return is_cataloged;
}

void catalog_old_segment(LogFileSystem& file_system, std::uint64_t number, Catalog& catalog) {
  if (catalog_unread_segment(file_system, number, catalog)) return;
  scan_log(file_system, {&number, 1}, /*is_live=*/false,
           [&](const SegmentHeader& segment, const Batch& batch) { catalog.apply_batch(segment, batch); });
}

std::vector<SegmentSummary> catalog_old_segments(LogFileSystem& file_system, SegmentNumbers numbers,
                                                 Catalog& catalog) {
  std::vector<SegmentSummary> cached_segments;
  if (auto file = read_catalog_file(file_system); file && !numbers.empty()) {
    catalog.apply_snapshot(file->snapshot);
    cached_segments = std::move(file->segments);
  }
  std::vector<SegmentSummary> segments;
  for (const std::uint64_t number : numbers) {
    const auto cached = std::ranges::lower_bound(cached_segments, number, {}, &SegmentSummary::number);
    const bool is_cached = cached != cached_segments.end() && cached->number == number;
    segments.push_back(is_cached ? *cached : summarize_unread_segment(file_system, number));
    if (!is_cached) catalog_old_segment(file_system, number, catalog);
  }
  return segments;
}

// A checkpoint restates the extents of earlier segments, whether or not their batches are still valid.
void discard_unreadable_extents(LogFileSystem& file_system, std::uint64_t number, Catalog& catalog) {
  EntryReader reader(file_system);
  for (Extent extent : catalog.list_segment_extents(number).closed) {
    // The end of a log without replication is that of its last extent.
    if (extent.generation.number == 0 && !extent.is_copy) continue;
    while (extent.range.begin < extent.range.end) verify_next_entries(reader, extent, catalog);
  }
}

LogSummary scan_recent_segments(LogFileSystem& file_system, SegmentNumbers numbers, Catalog& catalog,
                                std::map<Incarnation, DeliveryIndex>& indexes) {
  sync_last_segments(file_system, numbers);
  std::set<std::uint64_t> incomplete_numbers(numbers.begin(), numbers.end());
  std::map<std::uint64_t, std::uint64_t> valid_sizes;  // By segment number, up to the first invalid batch.
  LogSummary log = scan_log(
      file_system, numbers, /*is_live=*/false, [&](const SegmentHeader& segment, const Batch& batch) {
        catalog.apply_batch(segment, batch);
        auto& valid_size =
            valid_sizes.try_emplace(segment.number, segment.get_first_batch_offset()).first->second;
        if (batch.offset == valid_size) {
          valid_size += get_batch_size(segment, batch.header);
          if (batch.header.kind == BatchKind::kSegmentEnd) incomplete_numbers.erase(segment.number);
        }
        if (batch.header.kind != BatchKind::kIncarnationStart && batch.header.kind != BatchKind::kRecords &&
            batch.header.kind != BatchKind::kIncarnationEnd)
          return;
        DeliveryIndex& index = indexes[segment.incarnation];
        visit_records(batch,
                      [&](const DeliveryRecord& record) { index.add_record(record, batch.header.position); });
      });
  for (const IncarnationSummary& summary : log.incarnations) {
    const auto entry = indexes.find(summary.incarnation);
    if (entry == indexes.end()) continue;
    entry->second.set_end_position(summary.end_position);
    entry->second.remove_prefix(summary.first_position);
    if (!summary.is_complete) indexes.erase(entry);
  }
  if (!log.damage.empty()) {
    for (const std::uint64_t number : incomplete_numbers)
      discard_unreadable_extents(file_system, number, catalog);
  }
  return log;
}

// Retention can remove entries by compacting their segment, which later checkpoints do not reflect.
void remove_compacted_expired_entries(LogFileSystem& file_system, Catalog& catalog) {
  std::map<std::uint64_t, std::vector<Extent>> extents_by_segment;
  for (const Extent& extent : catalog.list_expired_extents())
    extents_by_segment[extent.location.segment_number].push_back(extent);
  for (const auto& [number, extents] : extents_by_segment) {
    const auto file = file_system.open_file(get_segment_name(number));
    const auto header = file ? read_segment_header(*file, number) : std::nullopt;
    auto table = header && header->is_compacted() ? read_segment_table(*file, *header) : std::nullopt;
    if (!table) continue;
    std::vector<Extent>& rows = table->closed_extents;
    std::ranges::copy(table->open_extents, std::back_inserter(rows));
    for (const Extent& extent : extents) {
      IndexSet removed_indexes = make_index_set({extent.range});
      for (const Extent& row : rows) {
        if (row.generation == extent.generation) removed_indexes.erase({row.range.begin, row.range.end});
      }
      for (const IndexRange& range : list_ranges(removed_indexes))
        catalog.remove_expired_range(extent.generation.log, range);
    }
  }
}

void read_open_generations(LogFileSystem& file_system, Catalog& catalog, RecoveredLog& recovered) {
  EntryReader reader(file_system, /*requires_resume_data=*/true);
  for (auto& [id, generation] : catalog.get_open_generations()) {
    std::vector<Entry> entries;
    while (const auto extent = generation.extents.find_extent(generation.begin_index + entries.size())) {
      std::vector<Entry> next_entries = reader.read_entries(*extent);
      if (next_entries.empty()) break;
      std::ranges::move(next_entries, std::back_inserter(entries));
    }
    const std::uint64_t end_index = generation.begin_index + entries.size();
    if (end_index < generation.extents.get_end_index()) {
      recovered.history.mark_damaged();
      recovered.warnings.push_back(
          fmt::format("log {:016x}: entry {} is unreadable, so the later ones are discarded",
                      id.log.get_value(), end_index));
    }
    catalog.truncate_generation(id, end_index);
    recovered.generations.push_back({id, std::move(generation.state), generation.begin_index,
                                     std::min(generation.commit_index, end_index), std::move(entries)});
  }
}

}  // namespace

RecoveredLog recover_log(LogFileSystem& file_system, const DeliveryLogConfig& config, Catalog& catalog) {
  const std::vector<std::uint64_t> numbers = parse_segment_numbers(file_system.list_files());
  const std::optional<ExpiryMark> mark = find_expiry_mark(file_system);
  if (mark) catalog.set_max_expired_number(mark->segment_number);
  const std::size_t old_count = std::max(numbers.size() - count_recent_segments(file_system, config, numbers),
                                         mark ? count_overdue_segments(numbers, *mark) : 0);
  RecoveredLog recovered{
      .segments = catalog_old_segments(file_system, SegmentNumbers(numbers).first(old_count), catalog),
      .last_unread_number = old_count == 0 ? 0 : numbers[old_count - 1]};

  const SegmentNumbers recent_numbers = SegmentNumbers(numbers).subspan(old_count);
  LogSummary log = scan_recent_segments(file_system, recent_numbers, catalog, recovered.indexes);
  // A first segment without batches is not a spare if its unread predecessor has an end marker.
  if (!recovered.segments.empty() && std::erase(log.unused_segment_numbers, recent_numbers.front()) > 0) {
    recovered.segments.push_back(summarize_unread_segment(file_system, recent_numbers.front()));
  }
  // The scan takes a compacted segment's extents from its table, without regard to corrupt batches.
  for (const SegmentSummary& segment : log.segments) {
    if (segment.is_compacted && !log.damage.empty()) recovered.last_unread_number = segment.number;
  }
  std::ranges::copy(log.segments, std::back_inserter(recovered.segments));
  recovered.unused_segment_numbers = std::move(log.unused_segment_numbers);
  recovered.next_segment_number = std::max(get_next_number(numbers), find_unarchived_number(file_system));
  if (!log.incarnations.empty()) {
    const IncarnationSummary& newest = log.incarnations.back();
    recovered.predecessor = {newest.incarnation, newest.is_complete ? newest.end_position : 0};
  }
  if (recovered.predecessor.end_position == 0) catalog.reset_peer_history();
  recovered.processes = {file_system, recovered.segments};
  recovered.history = std::move(log.history);
  recovered.warnings = std::move(log.damage);
  for (auto& [incarnation, warning] : log.staleness_warnings)
    recovered.warnings.push_back(std::move(warning));

  catalog.remove_missing_segments(numbers);
  remove_compacted_expired_entries(file_system, catalog);
  catalog.end_unreplicated_logs();
  read_open_generations(file_system, catalog, recovered);
  return recovered;
}

}  // namespace hst::storage
