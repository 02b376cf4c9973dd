// What a node's feed reads.
#pragma once

#include "storage/chunks/chunk_store.h"

namespace hst {
namespace storage {

// A process's copy of the newest generation of a log. All zero if it has none.
struct OpenCopy {
  std::uint64_t generation = 0;
  std::uint64_t voter_count = 0;
  bool is_original = false;     // It votes, and has run since the generation began, so it has lost no entry.
  std::uint64_t end_index = 0;  // Of its entries, committed or not.
  bool is_sealed = false;
  std::uint64_t applied_index = 0;     // The entries before it are committed.
  std::uint64_t applied_position = 0;  // Of the last of those.

  bool operator==(const OpenCopy&) const = default;
  HST_WIRE_FIELDS(generation, voter_count, is_original, end_index, is_sealed, applied_index, applied_position)
};
using OpenCopies = std::map<Incarnation, OpenCopy>;

}  // namespace storage

class LogSource {
 public:
  LogFileSystem& file_system;
  const Incarnation incarnation;  // The log that this process writes.
  storage::ChunkStore& chunks;
  const std::function<storage::OpenCopies()> list_open_copies = [] { return storage::OpenCopies(); };
};

}  // namespace hst
