#include "storage/stored_logs.h"

#include <fmt/core.h>

#include "hst/error.h"
#include "storage/chunks/chunk_boundary.h"
#include "storage/chunks/chunk_catalog.h"
#include "storage/live_writer.h"
#include "storage/unreplicated_logs.h"

namespace hst::storage {
namespace {

ChunkReader* open_chunk(StoredRange::ChunkFile& file) {
  // A scrubber may have renamed it since the listing.
  for (const std::string& name : {file.name, file.name + std::string(kDamagedChunkSuffix)}) {
    if (!file.reader) file.reader = ChunkReader::open_file(*file.file_system, name);
  }
  return file.reader ? &*file.reader : nullptr;
}

std::optional<std::string> read_owner_name(std::list<StoredRange>& ranges) {
  for (StoredRange& range : ranges) {
    auto* file = std::get_if<StoredRange::ChunkFile>(&range.source);
    if (file != nullptr && open_chunk(*file) != nullptr)
      return std::exchange(file->reader, std::nullopt)->get_owner_name();
  }
  return std::nullopt;
}

// The next generation may then have other members.
bool ends_with_close(const RecoveredGeneration& generation) {
  if (generation.entries.empty()) return false;
  const Entry& last = generation.entries.back();
  return last.kind == kCommandEntryKind && !last.data.empty() && last.data.front() == kCloseCommandType;
}

std::string describe_copy(const LogFileSystem& file_system) {
  return fmt::format("{} is a copy, and lacks whatever its node has written since", file_system.get_path());
}

void sync_directory_files(ReplaySummary& summary, const auto& sync_files) try {
  sync_files();
} catch (const Error& error) {
  summary.warnings.emplace_back(error.what());  // As on some read-only file systems.
}

}  // namespace

StoredRange::ReadResult StoredRange::read_entries(std::uint64_t index) {
  if (const auto* chunk = std::get_if<ChunkWriter>(&source))
    return {chunk->get_info().generation, chunk->read_entries(index)};
  if (auto* file = std::get_if<ChunkFile>(&source)) {
    const ChunkReader* reader = open_chunk(*file);
    if (reader == nullptr) return {.next_index = range.end};
    return {reader->get_info().generation, reader->read_entries(index), reader->find_block_end(index)};
  }
  segments::SegmentHistory& history = *std::get<segments::SegmentHistory*>(source);
  const auto [generation, entries, is_segment_archived] = history.read_entries(log, index);
  if (entries.empty()) return {.next_index = history.find_next_index(log, index)};
  is_archived = is_segment_archived;
  ReadResult result{generation, {{index, index + entries.size()}}};
  for (const Entry& entry : entries) encode_chunk_entry(view_entry(entry), result.entries.data);
  return result;
}

StoredLogs::StoredLogs(const std::vector<LogFileSystem*>& file_systems, bool is_limited_to_own_logs,
                       ReplaySummary& summary)
    : is_limited_to_own_logs_(is_limited_to_own_logs), summary_(summary) {
  add_segments(file_systems);
  for (LogFileSystem* file_system : file_systems) add_directory(*file_system);
}

StoredLog& StoredLogs::get_log(Incarnation log) { return logs_.try_emplace(log, log).first->second; }

void StoredLogs::add_segments(const std::vector<LogFileSystem*>& file_systems) {
  std::vector<LogFileSystem*> holders;
  for (LogFileSystem* file_system : file_systems) {
    if (segments::list_segments(*file_system, /*includes_archive=*/true).empty()) continue;
    holders.push_back(file_system);
    sync_directory_files(summary_, [&] {
      segments::sync_last_segments(*file_system,
                                   segments::list_segments(*file_system, /*includes_archive=*/false));
    });
  }
  segments::SegmentHistory& history = segments_.emplace(holders, /*includes_archives=*/true);
  for (const segments::SegmentHistory::Log& source : history.list_logs()) {
    StoredLog& log = get_log(source.log);
    log.owner_name = source.owner_name;
    log.is_own = source.is_own;
    log.is_unreplicated = source.facts.is_unreplicated;
    log.floor = source.facts.expired_index;
    log.end_index = source.facts.end_index;
    log.first_time = SystemTime::min() + Duration(process_count_);
    log.process_index = process_count_++;
    for (const IndexRange& range : segments::list_ranges(source.indexes))
      log.ranges.push_back({source.log, range, &history});
  }
  for (std::size_t index = 0; index < holders.size(); ++index) {
    const segments::LogSummary& scan = history.get_summaries()[index];
    summary_.is_prefix_removed |= scan.is_prefix_removed;
    std::ranges::copy(scan.damage, std::back_inserter(summary_.damage));
    replaced_disk_damage_count_ += scan.replaced_disk_damage_count;
    // The converter has judged the last segments, and has then changed their metadata by moving them.
    if (segments::has_format_marker(*holders[index])) continue;
    for (const auto& [log, warning] : scan.staleness_warnings) get_log(log).staleness_warning = warning;
    if (scan.is_copy) summary_.warnings.push_back(describe_copy(*holders[index]));
  }
}

// An entry leaves the journal only when a chunk has it, and a chunk leaves the directory for the archive. So
// this order misses none.
void StoredLogs::add_directory(LogFileSystem& file_system) {
  bool is_live = file_system.is_locked();
  if (!is_live) sync_directory_files(summary_, [&] { sync_journal_files(file_system); });
  RecoveredJournal journal = read_journal(file_system, is_live);
  if (!is_live && (is_live = file_system.is_locked())) journal = read_journal(file_system, is_live);
  std::ranges::copy(journal.damage, std::back_inserter(summary_.damage));
  add_chunks(file_system, file_system.list_files(), /*is_archived=*/false);
  add_chunks(file_system, file_system.list_archived_files(), /*is_archived=*/true);
  for (const RecoveredGeneration& generation : journal.generations) {
    if (!is_limited_to_own_logs_ || generation.owner_name.empty() ||
        generation.owner_name == journal.node_name)
      add_generation(generation);
  }
  for (const DiskHistory::Process& process : journal.history.get_processes()) {
    const auto entry = logs_.find(process.incarnation);
    if (entry == logs_.end()) continue;
    StoredLog& log = entry->second;
    log.is_own = true;
    log.is_complete |= log.is_only_on_owner && journal.history.has_all_batches(log.log);
    log.process_index = process_count_++;
  }
  for (auto& [id, log] : logs_) {
    if (!log.owner_name) log.owner_name = read_owner_name(log.ranges);
    // A log that no header names may be this node's, so its damage must be reported.
    log.is_own |= log.owner_name ? *log.owner_name == journal.node_name
                                 : !log.ranges.empty() || journal.node_name.empty();
  }
  add_last_writer(file_system, journal, is_live);
}

void StoredLogs::add_chunks(LogFileSystem& file_system, const std::vector<std::string>& names,
                            bool is_archived) {
  const ChunkFiles files = parse_chunk_files(names);
  for (const auto& [log, floor] : files.floors) get_log(log).floor = std::max(get_log(log).floor, floor);
  for (const std::string_view name : names) {
    if (!name.starts_with(segments::kConvertedFloorPrefix)) continue;
    if (const auto floor = parse_floor_name(name.substr(segments::kConvertedFloorPrefix.size())))
      get_log(floor->log).floor = std::max(get_log(floor->log).floor, floor->index);
  }
  for (const ChunkCatalog* catalog : {&files.intact, &files.damaged}) {
    for (const Incarnation id : catalog->list_logs()) {
      StoredLog& log = get_log(id);
      for (const ChunkInfo& chunk : catalog->list_chunks(id)) {
        log.first_time = std::min(log.first_time, chunk.max_time);
        log.is_unreplicated = chunk.generation == 0;
        log.ranges.push_back(
            {id, chunk.range, StoredRange::ChunkFile{&file_system, format_chunk_name(chunk)}, is_archived});
      }
    }
  }
}

void StoredLogs::add_generation(const RecoveredGeneration& generation) {
  const GenerationId id = generation.id;
  if (id.number == UnrecordedLog::kGeneration) {
    ByteView state = generation.state;
    if (const auto facts = core::decode_tagged_message<std::variant<UnrecordedLog>>(state)) {
      StoredLog& log = get_log(id.log);
      log.owner_name = generation.owner_name;
      log.end_index = std::max(log.end_index, std::get<UnrecordedLog>(*facts).end_index);
      log.floor = std::max(log.floor, std::get<UnrecordedLog>(*facts).expired_index);
    }
    return;
  }
  const bool is_log =
      is_unreplicated_log(generation) || (id.number > 0 && id.number < GenerationId::kFirstPassNumber);
  if (!is_log) return;
  StoredLog& log = get_log(id.log);
  log.owner_name = generation.owner_name;
  log.is_unreplicated = id.number == 0;
  log.is_only_on_owner = !generation.has_other_members && !ends_with_close(generation);
  ChunkWriter* chunk = nullptr;
  const auto add_entry = [&](std::uint64_t index, const Entry& entry) {
    if (index < log.floor) return;
    if (chunk == nullptr || chunk->get_info().range.end != index) {
      log.ranges.push_back({id.log, {index, index}, ChunkWriter(id, generation.owner_name, index)});
      chunk = &std::get<ChunkWriter>(log.ranges.back().source);
    }
    chunk->append_entry(view_entry(entry));
    log.ranges.back().range.end = index + 1;
    log.first_time = std::min(log.first_time, entry.time);
  };
  std::uint64_t index = generation.begin_index;
  for (const Entry& entry : generation.entries) {
    if (index < generation.commit_index) add_entry(index, entry);
    if (index++ >= generation.commit_index && entry.kind == kRecordsEntryKind &&
        has_delivery_record(entry.data))
      log.undecided_end_index = std::max(log.undecided_end_index, index);
  }
  for (const auto& [later_index, entry] : generation.later_entries) add_entry(later_index, entry);
  // The released entries are committed, so they are missing if no chunk has them.
  log.min_end_index = std::max(log.min_end_index, generation.begin_index);
}

void StoredLogs::add_last_writer(LogFileSystem& file_system, const RecoveredJournal& journal, bool is_live) {
  if (journal.history.get_processes().empty()) return;
  if (journal.is_copy) summary_.warnings.push_back(describe_copy(file_system));
  StoredLog& log = get_log(journal.history.get_processes().back().incarnation);
  log.is_live = is_live;
  if (is_live && is_directory_abandoned(file_system)) {
    log.is_own = true;
    log.staleness_warning =
        fmt::format("log {:016x}: its node cannot write to {}, and continues on the other members",
                    log.log.get_value(), file_system.get_path());
  } else if (journal.damage.empty() && !journal.list_warnings().empty()) {
    log.is_own = true;
    log.staleness_warning = journal.list_warnings().front();
  }
}

// A clock may have been set back, so a directory's own logs keep the order of its processes among themselves.
std::vector<StoredLog*> StoredLogs::sort_logs() {
  std::vector<StoredLog*> logs;
  for (auto& [id, log] : logs_) {
    if (log.is_own || !is_limited_to_own_logs_) logs.push_back(&log);
  }
  std::ranges::sort(logs, {}, [](const StoredLog* log) {
    return std::tuple(log->first_time, log->process_index, log->log);
  });
  if (!is_limited_to_own_logs_) return logs;
  const auto has_process = [](const StoredLog* log) { return log->process_index.has_value(); };
  std::vector<StoredLog*> process_logs;
  std::ranges::copy_if(logs, std::back_inserter(process_logs), has_process);
  std::ranges::sort(process_logs, {}, &StoredLog::process_index);
  auto next = process_logs.begin();
  for (StoredLog*& log : logs) {
    if (has_process(log)) log = *next++;
  }
  return logs;
}

bool StoredLogs::has_undecided_records(const StoredLog& log, std::uint64_t index) {
  return log.undecided_end_index > index || segments_->has_undecided_records(log.log, index);
}

}  // namespace hst::storage
