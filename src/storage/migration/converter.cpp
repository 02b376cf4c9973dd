#include "storage/migration/converter.h"

#include <fmt/core.h>

#include <thread>

#include "hst/error.h"
#include "storage/chunks/chunk_store.h"
#include "storage/journal/journal.h"
#include "storage/migration/expiry_mark.h"
#include "storage/migration/segment_history.h"

namespace hst::storage::segments {
namespace {

// While it exists without the format marker, the journal and the chunks are incomplete. With the marker, the
// segments are.
constexpr const char* kConversionFileName = "converting";
// Entries were unreadable, so the segments stay for an operator to examine.
constexpr const char* kKeepSegmentsFileName = "converting-damaged";
constexpr std::string_view kDamagedSegmentSuffix = ".damaged";

using SegmentNumbers = std::span<const std::uint64_t>;

void write_format_marker(LogFileSystem& file_system) {
  const std::string name = get_segment_name(kFormatMarkerNumber);
  const auto file = file_system.create_file("partial-" + name);
  file->write_at(0, encode_segment_header({.version = journal::kVersion, .number = kFormatMarkerNumber}));
  file->sync_data();
  file_system.rename_file("partial-" + name, name);
  file_system.sync_directory();
}

bool is_converter_output(const std::string& name) {
  return parse_chunk_name(name) || parse_floor_name(name) || name.starts_with(kConvertedFloorPrefix) ||
         !journal::parse_file_numbers({name}).empty();
}

void remove_converter_output(LogFileSystem& file_system) {
  for (const std::string& name : file_system.list_files()) {
    if (is_converter_output(name) || name.starts_with("partial-") || name == kKeepSegmentsFileName)
      file_system.remove_file(name);
  }
  file_system.sync_directory();
}

// The archive gets the segments too, because they have the commit marks of its last entries.
void remove_converted_files(LogFileSystem& file_system) {
  const bool keeps_segments = file_system.find_inode(kKeepSegmentsFileName).has_value();
  for (const std::uint64_t number : list_segments(file_system, /*includes_archive=*/false)) {
    const std::string name = get_segment_name(number);
    if (keeps_segments && !file_system.has_archive()) {
      file_system.rename_file(name, name + std::string(kDamagedSegmentSuffix));
    } else if (file_system.find_inode("archived-" + name)) {
      file_system.remove_file(name);  // The archive has an earlier version, which has more entries.
    } else {
      file_system.expire_file(name);
    }
  }
  file_system.sync_directory();
  for (const std::string& name : file_system.list_files()) {
    // The archive's reader still needs `expired-*` to tell expired segments from lost ones.
    const bool is_obsolete = name.starts_with("archived-") || name.starts_with("overdue-") ||
                             (name.starts_with("expired-") && !file_system.has_archive()) ||
                             name.starts_with("catalog") || name == "preparing" || name == "compacting" ||
                             name == "index" || name == kKeepSegmentsFileName;
    if (is_obsolete) file_system.remove_file(name);
  }
  file_system.sync_directory();
  file_system.remove_file(kConversionFileName);
  file_system.sync_directory();
}

// Those from which a start of the release has taken its DiskHistory: within recovery_size, and after the gap
// that a start on a full disk may have left.
SegmentNumbers select_recent_segments(LogFileSystem& file_system, const DeliveryLogConfig& config,
                                      SegmentNumbers numbers) {
  const std::uint64_t unwritten_size = kWritableSegmentCount * config.segment_size;  // At most.
  std::size_t count = 0;
  for (std::uint64_t size = 0; count < numbers.size(); ++count) {
    if (size - std::min(size, unwritten_size) >= config.recovery_size && count >= kWritableSegmentCount)
      break;
    const auto file = file_system.open_file(get_segment_name(numbers[numbers.size() - 1 - count]));
    size += file ? file->get_status().size : 0;
  }
  const std::uint64_t expired_number = find_expiry_mark(file_system).value_or(ExpiryMark{}).segment_number;
  const auto next = std::ranges::lower_bound(numbers, expired_number);
  return numbers.last(next == numbers.end() ? count : std::min<std::size_t>(count, numbers.end() - next));
}

const std::string& get_owner_name(const SegmentHistory::Log& log, const std::string& node_name) {
  return log.owner_name.empty() ? node_name : log.owner_name;
}

class Conversion {
 public:
  Conversion(LogFileSystem& file_system, const DeliveryLogConfig& config, SegmentNumbers numbers)
      : file_system_(file_system), config_(config), history_({&file_system}, /*includes_archives=*/false) {
    LogSummary summary = scan_log(file_system, select_recent_segments(file_system, config, numbers),
                                  [](const SegmentHeader&, const Batch&) {});
    seed_.history = std::move(summary.history);
    warnings_ = std::move(summary.damage);
    for (auto& [incarnation, warning] : summary.staleness_warnings) warnings_.push_back(std::move(warning));
    for (const auto& [id, generation] : history_.get_last_catalog().get_open_generations())
      read_open_generation(id, generation);
  }

  const std::vector<RecoveredGeneration>& get_generations() const { return generations_; }

  std::vector<std::string> write_files(const std::string& node_name) {
    for (const SegmentHistory::Log& log : history_.list_logs())
      write_chunks(log, get_owner_name(log, node_name));
    write_journal(node_name);
    if (has_unreadable_entries_) file_system_.create_file(kKeepSegmentsFileName);
    file_system_.sync_directory();
    return std::move(warnings_);
  }

 private:
  void read_open_generation(GenerationId id, const Catalog::Generation& generation) {
    RecoveredGeneration& recovered = generations_.emplace_back(id, generation.state, generation.begin_index);
    EntryReader reader(file_system_, /*requires_resume_data=*/true);
    std::uint64_t end_index = generation.begin_index;
    while (const auto extent = generation.extents.find_extent(end_index)) {
      std::vector<Entry> entries = reader.read_entries(*extent);
      if (entries.empty()) break;
      end_index += entries.size();
      std::ranges::move(entries, std::back_inserter(recovered.entries));
    }
    if (end_index < generation.extents.get_end_index()) {
      seed_.history.mark_damaged();
      report_unreadable_entries(id.log, {end_index, generation.extents.get_end_index()});
    }
    recovered.commit_index = std::min(generation.commit_index, end_index);
    const auto log = std::ranges::find(history_.list_logs(), id.log, &SegmentHistory::Log::log);
    if (!log->facts.holder_names.empty()) recovered.owner_name = log->facts.holder_names.front();
  }

  void report_unreadable_entries(Incarnation log, IndexRange range) {
    has_unreadable_entries_ = true;
    warnings_.push_back(fmt::format("log {:016x}: entries [{}, {}) are unreadable, so the segments are kept",
                                    log.get_value(), range.begin, range.end));
  }

  // The committed entries of open generations too, because their log group may discard them as obsolete.
  void write_chunks(const SegmentHistory::Log& log, const std::string& owner_name) {
    const std::uint64_t end_index = log.facts.end_index > 0 ? log.facts.end_index : UINT64_MAX;
    for (const IndexRange& range : list_ranges(log.indexes)) {
      for (std::uint64_t index = range.begin; index < std::min(range.end, end_index);) {
        const auto [generation, entries, is_archived] = history_.read_entries(log.log, index);
        if (entries.empty()) {
          const std::uint64_t next_index = history_.find_next_index(log.log, index);
          report_unreadable_entries(log.log, {std::exchange(index, next_index), next_index});
        }
        for (const Entry& entry : entries) {
          if (index < end_index) append_chunk_entry({log.log, generation}, owner_name, index++, entry);
        }
      }
    }
    finish_chunk();
    // A floor would remove the earlier entries that this holder or another still has.
    if (log.facts.expired_index > 0)
      file_system_.create_file(std::string(kConvertedFloorPrefix) +
                               format_floor_name({log.log, log.facts.expired_index}));
  }

  void append_chunk_entry(GenerationId id, const std::string& owner_name, std::uint64_t index,
                          const Entry& entry) {
    if (chunk_ && (chunk_->get_info().generation != id.number || chunk_->get_info().range.end != index ||
                   chunk_->get_info().file_size >= select_chunk_limits(config_).size))
      finish_chunk();
    if (!chunk_) chunk_.emplace(id, owner_name, index);
    chunk_->append_entry(view_entry(entry));
  }

  void finish_chunk() {
    if (!chunk_) return;
    chunk_->finish_chunk();
    write_chunk_file(file_system_, *chunk_);
    chunk_.reset();
  }

  void write_journal(const std::string& node_name) {
    // The event loop is not running yet, so the commits use a thread.
    Journal journal(file_system_,
                    {.segment_size = config_.segment_size, .retention_size = config_.retention_size}, seed_,
                    {.node_name = node_name});
    for (const RecoveredGeneration& generation : generations_) {
      journal.append_item(journal::OpenItem{generation.id, generation.begin_index, generation.owner_name});
      journal.append_item(journal::StateItem{generation.id, generation.state});
      std::uint64_t index = generation.begin_index;
      for (const Entry& entry : generation.entries)
        journal.append_item(journal::EntryItem{generation.id, index++, view_entry(entry)});
      journal.append_item(journal::CommitItem{generation.id, generation.commit_index});
    }
    for (const SegmentHistory::Log& log : history_.list_logs()) {
      const GenerationId id{log.log, UnrecordedLog::kGeneration};
      Bytes state;
      core::append_tagged_message(state, log.facts);
      journal.append_item(journal::OpenItem{id, 0, get_owner_name(log, node_name)});
      journal.append_item(journal::StateItem{id, state});
    }
    journal.close();
    journal.throw_if_failed();
  }

  LogFileSystem& file_system_;
  const DeliveryLogConfig& config_;
  SegmentHistory history_;
  RecoveredJournal seed_;
  std::vector<RecoveredGeneration> generations_;
  std::optional<ChunkWriter> chunk_;
  std::vector<std::string> warnings_;
  bool has_unreadable_entries_ = false;
};

// The asynchronous write of a killed process keeps its segment open and locked.
void wait_for_last_write(LogFileSystem& file_system, SegmentNumbers numbers) {
  for (const std::uint64_t number : numbers.last(std::min(numbers.size(), kWritableSegmentCount))) {
    const auto file = file_system.open_file(get_segment_name(number));
    while (file && file->find_locked_suffix()) std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
}

std::vector<std::string> write_converted_files(LogFileSystem& file_system, Conversion& conversion,
                                               const std::string& node_name) try {
  file_system.create_file(kConversionFileName);
  remove_converter_output(file_system);
  return conversion.write_files(node_name);
} catch (const Error& error) {
  remove_converter_output(file_system);
  throw Error(error.get_kind(),
              fmt::format("cannot convert {}, which needs as much free space as its segments take. They are "
                          "unchanged: {}",
                          file_system.get_path(), error.what()));
}

}  // namespace

std::vector<std::string> convert_directory(
    LogFileSystem& file_system, const DeliveryLogConfig& config, const std::string& node_name,
    const std::function<void(const std::vector<RecoveredGeneration>&)>& check_generations) {
  const std::vector<std::string> names = file_system.list_files();
  std::vector<std::uint64_t> numbers = parse_segment_numbers(names);
  const bool has_marker = std::erase(numbers, kFormatMarkerNumber) > 0;
  const bool is_interrupted = std::ranges::count(names, kConversionFileName) > 0;
  if (!numbers.empty() && !is_interrupted && std::ranges::any_of(names, is_converter_output)) {
    throw Error(
        ErrorKind::kStorage,
        fmt::format("delivery log: {} has both segments and a journal or chunks. Restore a backup only "
                    "into an empty directory",
                    file_system.get_path()));
  }
  std::vector<std::string> warnings;
  const bool needs_conversion = !numbers.empty() && !(has_marker && is_interrupted);
  if (needs_conversion) {
    wait_for_last_write(file_system, numbers);
    sync_last_segments(file_system, numbers);
    Conversion conversion(file_system, config, numbers);
    check_generations(conversion.get_generations());
    if (has_marker) {
      file_system.remove_file(get_segment_name(kFormatMarkerNumber));
      file_system.sync_directory();
    }
    warnings = write_converted_files(file_system, conversion, node_name);
  }
  // After a crash, the marker may not be durable yet.
  if (needs_conversion || is_interrupted || !has_marker) write_format_marker(file_system);
  if (needs_conversion || is_interrupted) remove_converted_files(file_system);
  return warnings;
}

}  // namespace hst::storage::segments
