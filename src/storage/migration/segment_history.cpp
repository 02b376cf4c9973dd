#include "storage/migration/segment_history.h"

#include <fmt/core.h>

#include "storage/migration/compacted_segment.h"
#include "storage/migration/expiry_mark.h"
#include "storage/records.h"
#include "storage/seal_command.h"

namespace hst::storage::segments {
namespace {

// Whether `batch` was written without replication, and follows another batch. A replicated log names its
// missing entries instead.
bool has_unreplicated_prefix(const Batch& batch) {
  if (batch.header.kind != BatchKind::kIncarnationStart) return !has_items(batch.header.kind);
  return load_value<Predecessor>(batch.body).incarnation != Incarnation{};
}

// Whether a process has started on a disk that was empty, or whose log did not end at `scanned_end`.
bool is_start_of_other_history(const Batch& batch, const Predecessor& scanned_end) {
  if (!is_incarnation_start(batch.header.kind)) return false;
  const auto [incarnation, end_position] = load_value<Predecessor>(batch.body);
  if (batch.header.kind != BatchKind::kReplicatedStart) return incarnation == Incarnation{};
  return incarnation != scanned_end.incarnation || end_position != scanned_end.end_position;
}

// The incarnation and position of the batch that follows `batch` on its disk.
Predecessor find_batch_end(const SegmentHeader& segment, const Batch& batch) {
  const BatchKind kind = batch.header.kind;
  const bool has_position =
      kind != BatchKind::kSegmentEnd && kind != BatchKind::kEntries && kind != BatchKind::kTable;
  return {segment.incarnation, batch.header.position + (has_position ? 1 : 0)};
}

// Whether batches are missing between `scanned_end` and `batch`, which starts no process.
bool follows_gap(const SegmentHeader& segment, const Batch& batch, const Predecessor& scanned_end) {
  return has_items(batch.header.kind) && !is_incarnation_start(batch.header.kind) &&
         (segment.incarnation != scanned_end.incarnation ||
          batch.header.position != scanned_end.end_position);
}

bool is_unreplicated_batch(BatchKind kind) {
  return kind == BatchKind::kIncarnationStart || kind == BatchKind::kRecords ||
         kind == BatchKind::kIncarnationEnd;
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
      IndexSet removed_indexes;
      removed_indexes.insert({extent.range.begin, extent.range.end});
      for (const Extent& row : rows) {
        if (row.generation == extent.generation) removed_indexes.erase({row.range.begin, row.range.end});
      }
      for (const IndexRange& range : list_ranges(removed_indexes))
        catalog.remove_expired_range(extent.generation.log, range);
    }
  }
}

bool has_delivery(const Entry& entry) {
  return entry.kind == kRecordsEntryKind && has_delivery_record(entry.data);
}

}  // namespace

std::vector<std::uint64_t> list_segments(const LogFileSystem& file_system, bool includes_archive) {
  std::vector<std::string> names = file_system.list_files();
  if (includes_archive) std::ranges::move(file_system.list_archived_files(), std::back_inserter(names));
  std::vector<std::uint64_t> numbers = parse_segment_numbers(names);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::erase(numbers, kFormatMarkerNumber);
  return numbers;
}

bool has_format_marker(const LogFileSystem& file_system) {
  return file_system.find_inode(get_segment_name(kFormatMarkerNumber)).has_value();
}

SegmentHistory::SegmentHistory(const std::vector<LogFileSystem*>& file_systems, bool includes_archives) {
  for (LogFileSystem* file_system : file_systems) scan_directory(*file_system, includes_archives);
  for (Log& log : logs_) {
    infer_commits(log);
    add_seal(log);
    if (!log.facts.holder_names.empty()) log.owner_name = log.facts.holder_names.front();
  }
}

void SegmentHistory::scan_directory(LogFileSystem& file_system, bool includes_archive) {
  const std::vector<std::uint64_t> numbers = list_segments(file_system, includes_archive);
  const std::optional<ExpiryMark> mark = find_expiry_mark(file_system);
  const std::uint64_t max_expired_number = mark ? mark->segment_number : UINT64_MAX;
  const std::size_t first_run_index = runs_.size();
  const auto start_run = [&] {
    Catalog& catalog = runs_.emplace_back(file_system).get_catalog();
    if (mark) catalog.set_max_expired_number(max_expired_number);
  };
  start_run();
  std::optional<Predecessor> scanned_end;
  bool has_gap = false;
  std::optional<std::string> prefix_damage;
  std::map<Incarnation, UnreplicatedEnd> ends;
  LogSummary summary = scan_log(file_system, numbers, [&](const SegmentHeader& segment, const Batch& batch) {
    // A checkpoint drops the generations whose release is in the missing batches, as on a replaced disk.
    has_gap |= scanned_end && follows_gap(segment, batch, *scanned_end);
    const bool is_checkpoint =
        has_items(batch.header.kind) && batch.offset == segment.get_first_batch_offset();
    if ((has_gap && is_checkpoint) || (scanned_end && is_start_of_other_history(batch, *scanned_end))) {
      start_run();
      has_gap = false;
    }
    runs_.back().apply_batch(segment, batch);
    if (is_unreplicated_batch(batch.header.kind))
      ends[segment.incarnation] = {batch.header.position + 1, batch.header.time};
    if (is_incarnation_start(batch.header.kind)) {
      const auto predecessor = load_value<Predecessor>(batch.body);
      if (const auto end = ends.find(predecessor.incarnation); end != ends.end()) {
        end->second.end_index = std::max(end->second.end_index, predecessor.end_position);
        end->second.is_final = true;
      }
    }
    if (std::exchange(scanned_end, find_batch_end(segment, batch))) return;
    // The first checkpoint refers to segments that have expired.
    runs_.back().get_catalog().remove_missing_segments(numbers);
    if (segment.number - 1 > max_expired_number && has_unreplicated_prefix(batch)) {
      prefix_damage = fmt::format("the segments from {} on and before {} are missing in {}",
                                  get_segment_name(max_expired_number + 1), get_segment_name(segment.number),
                                  file_system.get_path());
    }
  });
  if (prefix_damage) summary.damage.push_back(*prefix_damage);
  summary.is_prefix_removed &= max_expired_number > 0;
  // In a converted directory, the chunks have the seals, and the archive may lack any segment.
  const bool is_converted = has_format_marker(file_system);
  for (const IncarnationSummary& incarnation : summary.incarnations) {
    if (const auto end = ends.find(incarnation.incarnation); end != ends.end()) {
      end->second.is_complete = incarnation.is_complete;
      end->second.is_final = !is_converted || (end->second.is_final && incarnation.is_complete);
    }
  }
  unreplicated_ends_.merge(ends);
  summaries_.push_back(std::move(summary));
  const bool is_expiry_valid = !mark || !is_expiry_early(*mark, file_system.get_time());
  for (std::size_t index = first_run_index; index < runs_.size(); ++index) {
    Catalog& catalog = runs_[index].get_catalog();
    catalog.remove_missing_segments(numbers);
    remove_compacted_expired_entries(file_system, catalog);
    for (const CatalogedLog& log : catalog.list_logs()) add_log(log, is_expiry_valid);
  }
}

void SegmentHistory::add_log(const CatalogedLog& cataloged, bool is_expiry_valid) {
  const LogItem& item = cataloged.facts;
  const auto [entry, is_new] = log_indexes_.try_emplace(item.log, logs_.size());
  Log& log = is_new ? logs_.emplace_back(item.log) : logs_[entry->second];
  UnrecordedLog& facts = log.facts;
  log.is_own |= item.is_own;
  for (const auto& range : cataloged.committed_indexes) log.indexes.insert(range);
  for (const std::string& name : item.holder_names) {
    if (std::ranges::count(facts.holder_names, name) == 0) facts.holder_names.push_back(name);
  }
  facts.is_unreplicated |= cataloged.has_unreplicated_origin || item.holder_names.empty();
  if (is_expiry_valid) facts.expired_index = std::max(facts.expired_index, item.expired_index);
  facts.end_index = std::max(facts.end_index, item.end_index);
  if (cataloged.end_position) facts.end_position = cataloged.end_position;
}

// Shows each run the first entry after each gap.
void SegmentHistory::infer_commits(Log& log) {
  for (const IndexRange& range : list_ranges(log.indexes)) {
    for (SegmentRun& witness : runs_) {
      const std::optional<CommittedEntry> entry =
          range.begin > 0 ? witness.read_committed_entry(log.log, range.begin) : std::nullopt;
      if (!entry) continue;
      for (SegmentRun& run : runs_) run.infer_commits(*entry);
      break;
    }
  }
  for (const SegmentRun& run : runs_) run.copy_inferred_indexes(log.log, log.indexes);
}

void SegmentHistory::add_seal(Log& log) {
  UnrecordedLog& facts = log.facts;
  if (!facts.is_unreplicated) return;
  if (facts.end_index > 0) facts.end_position = facts.end_index;
  const auto entry = unreplicated_ends_.find(log.log);
  if (entry == unreplicated_ends_.end() && facts.end_index == 0) {
    // Its segments are lost. One missing entry stands for the unknown number of its entries.
    facts.end_index = (log.indexes.empty() ? 0 : log.indexes.rbegin()->end) + 1;
    facts.may_lack_entries = true;
  }
  if (entry == unreplicated_ends_.end() || !entry->second.is_final) return;
  const UnreplicatedEnd& end = entry->second;
  const std::uint64_t index = std::max(facts.end_index, end.end_index);
  facts.end_index = index + 1;
  facts.may_lack_entries = !end.is_complete;
  facts.end_position = end.is_complete ? std::optional(index) : std::nullopt;
  log.indexes.insert({index, index + 1});
  log.added_seal = make_seal_entry(index, facts.may_lack_entries, end.time);
}

SegmentHistory::Entries SegmentHistory::read_entries(Incarnation log, std::uint64_t index) {
  const Log& source = logs_[log_indexes_.at(log)];
  if (source.added_seal && index + 1 == source.facts.end_index) return {0, {*source.added_seal}};
  for (SegmentRun& run : runs_) {
    const std::optional<Extent> extent = run.find_extent(log, index);
    if (!extent) continue;
    std::vector<Entry> entries = run.read_entries(*extent);
    if (!entries.empty()) return {extent->generation.number, std::move(entries), run.is_archived(*extent)};
  }
  return {};
}

std::uint64_t SegmentHistory::find_next_index(Incarnation log, std::uint64_t index) const {
  std::optional<std::uint64_t> next_index;
  for (const SegmentRun& run : runs_) {
    if (const std::optional<Extent> extent = run.find_extent(log, index))
      next_index = std::min(next_index.value_or(UINT64_MAX), extent->range.end);
  }
  // Another disk's copy can begin within the unreadable extents.
  for (const SegmentRun& run : runs_) {
    if (run.find_extent(log, index)) continue;
    for (std::uint64_t later_index = index + 1; later_index < next_index.value_or(0); ++later_index) {
      if (run.find_extent(log, later_index)) next_index = later_index;
    }
  }
  return next_index.value_or(index + 1);
}

bool SegmentHistory::has_undecided_records(Incarnation log, std::uint64_t index) {
  for (SegmentRun& run : runs_) {
    for (const auto& [id, generation] : run.list_open_generations(log)) {
      std::uint64_t next_index = std::max(index, generation.begin_index);
      while (const auto extent = generation.extents.find_extent(next_index)) {
        const std::vector<Entry> entries = run.read_entries(*extent);
        if (std::ranges::any_of(entries, has_delivery)) return true;
        next_index = entries.empty() ? extent->range.end : next_index + entries.size();
      }
    }
  }
  return false;
}

}  // namespace hst::storage::segments
