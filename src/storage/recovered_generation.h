#pragma once

#include <map>

#include "storage/entry.h"

namespace hst::storage {

// What an earlier process synced of a generation that it had not released.
struct RecoveredGeneration {
  GenerationId id;
  Bytes state;  // Of the last save_state().
  std::uint64_t begin_index = 0;
  std::uint64_t commit_index = 0;  // A lower bound: the entries before it are committed.
  std::vector<Entry> entries;      // From `begin_index` on. After damage a prefix, as on an old disk.
  std::map<std::uint64_t, Entry> later_entries;  // The committed ones after that damage, by index.
  std::string owner_name;
  bool has_other_members = true;
};

}  // namespace hst::storage
