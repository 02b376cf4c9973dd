// Reads what earlier processes left in the journal: docs/internals/journal.md, "Recovery".
#pragma once

#include "storage/journal/generation_table.h"
#include "storage/recovered_generation.h"

namespace hst::storage {

struct RecoveredJournal {
  struct File {
    std::uint64_t number = 0;
    std::uint64_t size = 0;
    std::uint64_t use = 0;  // The highest of its sectors.
    // The next recovery needs it to reach the same verdict, until a new process has synced its first batch.
    bool is_evidence = false;
  };

  std::vector<RecoveredGeneration> generations;  // In ascending order of `id`. It includes the passes.
  std::string node_name;                         // Empty for a DeliveryLog.
  // Its last process is the journal's last writer. For a live writer, that one is not complete.
  DiskHistory history;
  // One message for each part that is corrupt or missing. A torn write is no damage.
  std::vector<std::string> damage;
  bool is_copy = false;             // The newest file is not the one that was written.
  bool is_closed = false;           // The last writer has called Journal::close().
  bool has_unsynced_batch = false;  // A live writer has written a later batch.

  // For the next writer.
  journal::GenerationTable table;
  std::vector<File> files;

  // For the operator: `damage`, and that a copy may be outdated.
  std::vector<std::string> list_warnings() const;
};

// For the holder of the directory's lock. It waits for the last write of a killed process, and then calls the
// two functions below. It changes no file.
RecoveredJournal recover_journal(LogFileSystem& file_system);
// A killed process leaves unsynced sectors. This makes later reads return only what the device holds.
void sync_journal_files(LogFileSystem& file_system);
// With `is_live`, a writer may be changing the files. The result then has the batches that it had synced when
// the read began.
RecoveredJournal read_journal(LogFileSystem& file_system, bool is_live);

}  // namespace hst::storage
