#pragma once

#include <gmock/gmock.h>

#include "hst/error.h"
#include "sim/disk/memory_disk.h"
#include "storage/journal/journal.h"

namespace hst::storage::journal {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Corruption = sim::MemoryDisk::Corruption;
using RestoreMode = sim::MemoryDisk::RestoreMode;

inline constexpr GenerationId kBusyLog{Incarnation{0xa}, 1};
inline constexpr GenerationId kIdleLog{Incarnation{0xb}, 1};

inline std::string join_entries(const std::vector<Entry>& entries) {
  std::string text;
  for (const Entry& entry : entries) text += to_text(entry.data);
  return text;
}

// One node's journal on a memory disk. A file holds five batches of one sector.
struct JournalHarness {
  explicit JournalHarness(std::uint64_t seed = 1) : disk(seed, [this] { return now; }) {}

  // Kills the running process, if there is one.
  void restart_journal() {
    journal.reset();
    recovered = recover_journal(disk);
    journal.emplace(disk, config, recovered);
  }

  void advance_time(Duration duration) {
    const TimePoint end = now + duration;
    for (; disk.get_next_deadline() <= end; disk.run_due_workers())
      now = std::max(now, disk.get_next_deadline());
    now = end;
  }

  void open_generation(GenerationId id) {
    journal->append_item(OpenItem{id, 0});
    journal->append_item(StateItem{id, to_bytes("vote")});
  }

  std::uint64_t submit_entry(GenerationId id, std::uint64_t index, std::string_view text) {
    journal->append_item(EntryItem{id, index, {.data = to_bytes(text)}});
    return journal->submit_items(Urgency::kNormal);
  }

  // One committed entry and one batch for each byte.
  void commit_each_byte(GenerationId id, std::uint64_t index, std::string_view text) {
    for (const char& byte : text) {
      journal->append_item(EntryItem{id, index, {.data = to_bytes(std::string_view(&byte, 1))}});
      journal->append_item(CommitItem{id, ++index});
      journal->flush_items();
    }
  }

  // Starts a journal whose kBusyLog has `text`.
  void write_text(std::string_view text) {
    restart_journal();
    open_generation(kBusyLog);
    commit_each_byte(kBusyLog, 0, text);
  }

  std::string get_recovered_text(GenerationId id = kBusyLog) const {
    const auto generation = std::ranges::find(recovered.generations, id, &RecoveredGeneration::id);
    return generation == recovered.generations.end() ? "" : join_entries(generation->entries);
  }

  bool is_last_writer_complete() const { return recovered.history.get_processes().back().is_complete; }

  // Kills the process, and changes its files without a trace in their metadata.
  void edit_files(const auto& edit) {
    journal.reset();
    sim::MemoryDisk::Snapshot files = disk.take_snapshot();
    edit(files);
    disk.restore_snapshot(files, RestoreMode::kBlockLevel);
  }

  // The file and the offset of the sector that contains `text`.
  std::pair<std::string, std::size_t> find_sector(std::string_view text) const {
    for (const auto& [name, image] : disk.take_snapshot()) {
      if (const std::size_t offset = to_text(image.bytes).find(text); offset != std::string_view::npos)
        return {name, offset - offset % kSectorSize};
    }
    throw std::logic_error("no file contains text=" + std::string(text));
  }

  void corrupt_text(std::string_view text) {
    const auto sector = find_sector(text);
    edit_files([&](auto& files) { files.at(sector.first).bytes[sector.second] ^= 1; });
  }

  TimePoint now;
  sim::MemoryDisk disk;
  DeliveryLogConfig config{.segment_size = 4096};
  RecoveredJournal recovered;
  std::optional<Journal> journal;
};

}  // namespace hst::storage::journal
