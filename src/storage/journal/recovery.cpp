#include "storage/journal/recovery.h"

#include <fmt/core.h>

#include <ranges>
#include <thread>

#include "storage/journal/file_format.h"

namespace hst::storage {
namespace journal {
namespace {

// How far a file's change time can follow the last batch's timestamp: through that batch's write, and through
// a further write that a crash interrupted before its first sector.
constexpr Duration kMaxCommitDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxInterruptedCommitDelay = std::chrono::seconds(1);
// A large batch takes several writes, and the last one sets the change time. This allows for 2 MB/s.
constexpr Duration kMaxCommitDelayPerByte = std::chrono::nanoseconds(500);

using BatchState = FileImage::BatchState;

struct StoredFile {
  std::unique_ptr<LogFile> file;
  FileHeader header;
  FileStatus status;
  std::uint64_t use = 0;
  bool has_use_begin = false;  // The first batch of `use` is readable.
};

// The table comes from the newest use whose first batch is readable, and from all later batches. Earlier uses
// only supply entries, so damage to their other parts has no effect.
class JournalReader {
 public:
  JournalReader(LogFileSystem& file_system, bool is_live) : file_system_(file_system), is_live_(is_live) {}

  RecoveredJournal read_files() {
    const std::vector<std::uint64_t> numbers = parse_file_numbers(file_system_.list_files());
    for (const std::uint64_t number : numbers) read_synced_position(number);
    for (const std::uint64_t number : numbers) survey_file(number);
    std::ranges::sort(files_, {}, &StoredFile::use);
    const auto newest = std::ranges::find_if(std::views::reverse(files_), &StoredFile::has_use_begin);
    const std::uint64_t first_use = newest == files_.rend() ? 1 : newest->use;
    for (StoredFile& file : files_) {
      if (file.use >= first_use && !has_reached_writer_) replay_use(file, file.use);
    }
    while (next_file_number_) replay_next_file();
    if (last_file_ != nullptr && !is_live_) result_.is_copy = is_restored();
    read_entries();
    finish_history();
    return std::move(result_);
  }

 private:
  void read_synced_position(std::uint64_t number) {
    const std::unique_ptr<LogFile> file = file_system_.open_file(format_file_name(number));
    const std::optional<std::uint64_t> position = file ? file->find_locked_suffix() : std::nullopt;
    const std::optional<FileHeader> header = position ? read_file_header(*file, number) : std::nullopt;
    if (!header) return;
    std::uint64_t& synced_position = synced_positions_[header->incarnation];
    synced_position = std::max(synced_position, *position);
  }

  bool is_unsynced(const FileHeader& header, const FileImage::Batch& batch) const {
    const auto position = synced_positions_.find(header.incarnation);
    return position != synced_positions_.end() && batch.prefix && batch.prefix->position >= position->second;
  }

  void survey_file(std::uint64_t number) {
    std::unique_ptr<LogFile> file = file_system_.open_file(format_file_name(number));
    if (!file) return;  // A live writer has removed it.
    const std::optional<FileHeader> header = read_file_header(*file, number);
    RecoveredJournal::File& summary = result_.files.emplace_back(number, file->get_status().size);
    if (!header) {
      summary.is_evidence = true;
      return result_.damage.push_back(fmt::format("{} has no valid header", format_file_name(number)));
    }
    const FileImage image(*file, *header);
    summary.use = image.find_highest_use();
    const FileImage::Batch batch = image.read_batch(summary.use, header->get_begin_offset());
    const FileStatus status = file->get_status();
    files_.push_back({std::move(file), *header, status, summary.use,
                      summary.use > 0 && batch.state == BatchState::kWhole && !is_unsynced(*header, batch)});
  }

  void replay_use(StoredFile& file, std::uint64_t use) {
    std::ranges::find(result_.files, file.header.number, &RecoveredJournal::File::number)->is_evidence = true;
    if (next_file_number_ == file.header.number) {
      next_file_number_.reset();
      next_file_ = &file;
    }
    const FileImage image(*file.file, file.header);
    for (std::optional<std::uint64_t> offset = file.header.get_begin_offset(); offset;) {
      const FileImage::Batch batch = image.read_batch(use, *offset);
      if (is_unsynced(file.header, batch)) {
        result_.has_unsynced_batch = has_reached_writer_ = true;
        return;
      }
      if (batch.prefix && (batch.state == BatchState::kWhole || &file == last_file_ || &file == next_file_)) {
        last_write_time_ = batch.prefix->time;
        last_batch_size_ = std::min(batch.prefix->items_size, file.status.size);
      }
      if (batch.state == BatchState::kWhole) {
        if (!apply_batch(file, batch, {use, *offset})) return;
        offset = batch.end_offset;
        continue;
      }
      // A batch starts only after the previous one is synced, so nothing follows a torn one. But a live
      // writer can overtake the read.
      const auto next_offset = image.find_batch_offset(use, *offset + file.header.block_size);
      if (batch.state == BatchState::kUnfinished && (is_live_ || !next_offset)) {
        has_reached_writer_ = is_live_;
        return;
      }
      result_.damage.push_back(fmt::format("{} is corrupt or truncated at offset {}",
                                           format_file_name(file.header.number), *offset));
      has_gap_ = true;
      offset = next_offset;
    }
  }

  // Returns whether another batch of the use may follow.
  bool apply_batch(StoredFile& file, const FileImage::Batch& batch, BatchAddress address) {
    if (std::exchange(has_gap_, false)) result_.table.discard_uncommitted_entries();
    file.use = address.use;  // A live writer may have started it after the survey.
    last_file_ = &file;
    next_file_ = nullptr;
    next_file_number_.reset();
    result_.is_closed = false;
    visit_items(batch.items, [&](const Item& item) {
      // A missing batch may have opened the generation, whose later entries may have no other copy.
      const auto* entry = std::get_if<EntryItem>(&item);
      if (entry != nullptr && !result_.damage.empty() && entry->generation.log == file.header.incarnation)
        result_.table.apply_item(OpenItem{entry->generation, 0, result_.node_name}, address);
      result_.table.apply_item(item, address);
      if (const auto* begin = std::get_if<UseBeginItem>(&item)) {
        result_.node_name = begin->node_name;
        result_.history = begin->history;
      }
      if (const auto* end = std::get_if<UseEndItem>(&item)) next_file_number_ = end->next_file_number;
      result_.is_closed |= std::holds_alternative<CloseItem>(item);
    });
    end_position_ = batch.prefix->position + (next_file_number_ ? 0 : 1);
    return !next_file_number_ && !result_.is_closed;
  }

  // The last use has named a file in which the survey has found no sector of the next use.
  void replay_next_file() {
    const std::uint64_t number = *next_file_number_;
    const auto file =
        std::ranges::find(files_, number, [](const StoredFile& other) { return other.header.number; });
    if (file != files_.end()) return replay_use(*file, last_file_->use + 1);
    result_.damage.push_back(fmt::format("{} is missing", format_file_name(number)));
    next_file_number_.reset();
  }

  bool is_restored() const {
    const auto has_late_change = [&](const StoredFile& file, Duration tolerance) {
      return file.status.change_time - tolerance > last_write_time_;
    };
    const StoredFile& newest = next_file_ != nullptr ? *next_file_ : *last_file_;
    if (newest.status.identity != newest.header.identity ||
        has_late_change(newest, kMaxInterruptedCommitDelay))
      return true;
    const Duration write_delay = static_cast<Duration::rep>(last_batch_size_) * kMaxCommitDelayPerByte;
    if (!has_late_change(newest, kMaxCommitDelay + write_delay)) return false;
    // An interrupted write changes only one file.
    return !newest.status.is_last_change_write || std::ranges::any_of(files_, [&](const StoredFile& file) {
      return &file != &newest && file.header.incarnation == newest.header.incarnation &&
             has_late_change(file, kMaxCommitDelay + write_delay);
    });
  }

  void read_entries() {
    const std::set<std::uint64_t> uses = result_.table.list_needed_uses();
    std::map<GenerationId, std::map<std::uint64_t, Entry>> entries;
    for (const StoredFile& file : files_) {
      if (uses.contains(file.use)) read_file_entries(file, entries);
    }
    for (const auto& [id, generation] : result_.table.get_generations())
      add_generation(generation, std::move(entries[id]));
  }

  void read_file_entries(const StoredFile& file,
                         std::map<GenerationId, std::map<std::uint64_t, Entry>>& entries) const {
    const FileImage image(*file.file, file.header);
    for (auto offset = image.find_batch_offset(file.use, file.header.get_begin_offset()); offset;) {
      const FileImage::Batch batch = image.read_batch(file.use, *offset);
      const bool is_whole = batch.state == BatchState::kWhole;
      visit_items(is_whole ? ByteView(batch.items) : ByteView{}, [&](const Item& item) {
        const auto* entry = std::get_if<EntryItem>(&item);
        if (entry != nullptr && is_current_entry(*entry, {file.use, *offset}))
          entries[entry->generation][entry->index] = copy_entry(entry->entry);
      });
      offset =
          image.find_batch_offset(file.use, is_whole ? batch.end_offset : *offset + file.header.block_size);
    }
  }

  bool is_current_entry(const EntryItem& item, BatchAddress address) const {
    const auto generation = result_.table.get_generations().find(item.generation);
    if (generation == result_.table.get_generations().end()) return false;
    const std::vector<EntryRun>& runs = generation->second.runs;
    const auto run = std::ranges::partition_point(
        runs, [&](const EntryRun& candidate) { return candidate.range.end <= item.index; });
    return run != runs.end() && run->range.contains(item.index) && run->address.use == address.use &&
           run->address.offset <= address.offset;
  }

  void add_generation(const OpenGeneration& generation, std::map<std::uint64_t, Entry> entries) {
    RecoveredGeneration& recovered =
        result_.generations.emplace_back(generation.id, generation.state, generation.begin_index);
    std::uint64_t end_index = generation.begin_index;
    for (; !entries.empty() && entries.begin()->first == end_index; ++end_index)
      recovered.entries.push_back(std::move(entries.extract(entries.begin()).mapped()));
    if (end_index < generation.get_end_index()) {
      result_.damage.push_back(fmt::format("log {:016x}: entry {} of the journal is unreadable",
                                           generation.id.log.get_value(), end_index));
    }
    entries.erase(entries.lower_bound(generation.commit_index), entries.end());
    recovered.owner_name = generation.owner_name;
    recovered.has_other_members = generation.has_other_members;
    recovered.later_entries = std::move(entries);
    result_.table.truncate_generation(generation.id, end_index);
    recovered.commit_index = generation.commit_index;
  }

  void finish_history() {
    DiskHistory& history = result_.history;
    if (last_file_ != nullptr) {
      const Incarnation writer = last_file_->header.incarnation;
      if (history.get_processes().empty() || history.get_processes().back().incarnation != writer)
        history.add_process(writer);
      history.end_process(end_position_,
                          result_.damage.empty() && (result_.is_closed || (!result_.is_copy && !is_live_)));
    }
    if (!result_.damage.empty()) history.mark_damaged();
  }

  LogFileSystem& file_system_;
  const bool is_live_;
  std::vector<StoredFile> files_;  // Those with a valid header, in the order of their uses.
  std::map<Incarnation, std::uint64_t> synced_positions_;  // Of a live writer, when the read began.
  RecoveredJournal result_;
  bool has_reached_writer_ = false;
  bool has_gap_ = false;  // A batch after the last whole one is unreadable.
  // Of the last whole batch.
  const StoredFile* last_file_ = nullptr;
  const StoredFile* next_file_ = nullptr;  // The one that it names.
  std::uint64_t end_position_ = 0;
  std::optional<std::uint64_t> next_file_number_;
  // Of that batch, or of a torn one after it.
  SystemTime last_write_time_;
  std::uint64_t last_batch_size_ = 0;
};

}  // namespace
}  // namespace journal

std::vector<std::string> RecoveredJournal::list_warnings() const {
  std::vector<std::string> warnings = damage;
  if (damage.empty() && is_copy && !is_closed) {
    warnings.push_back(fmt::format(
        "incarnation {:016x}: the journal was copied, restored or changed, and may lack later commits",
        history.get_processes().back().incarnation.get_value()));
  }
  return warnings;
}

void sync_journal_files(LogFileSystem& file_system) {
  for (const std::uint64_t number : journal::parse_file_numbers(file_system.list_files())) {
    if (const auto file = file_system.open_file(journal::format_file_name(number))) {
      file->sync_data();
      file->drop_cache();
    }
  }
}

RecoveredJournal recover_journal(LogFileSystem& file_system) {
  // The asynchronous write of a killed process can outlast that process and its lock on the directory. It
  // would then add a batch behind the end that recovery has found. It keeps its file open and locked.
  for (const std::uint64_t number : journal::parse_file_numbers(file_system.list_files())) {
    const auto file = file_system.open_file(journal::format_file_name(number));
    while (file && file->find_locked_suffix()) std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
  sync_journal_files(file_system);
  return read_journal(file_system, /*is_live=*/false);
}

RecoveredJournal read_journal(LogFileSystem& file_system, bool is_live) {
  // A live writer can create or reuse a file during the read, which looks like damage.
  constexpr int kMaxAttemptCount = 8;
  for (int attempt_count = 1;; ++attempt_count) {
    RecoveredJournal result = journal::JournalReader(file_system, is_live).read_files();
    if (!is_live || result.damage.empty() || attempt_count == kMaxAttemptCount) return result;
  }
}

}  // namespace hst::storage
