// Passes the committed entries of one log to the chunk store, up to and including the log's first seal.
#pragma once

#include "consensus/replica.h"
#include "ownership/ownership_table.h"
#include "storage/chunks/chunk_store.h"

namespace hst::replication {

class ChunkFeeder {
 public:
  explicit ChunkFeeder(storage::ChunkStore& chunks) : chunks_(chunks) {}

  // `header` is that of the log's table, which can be ahead of `replica` or behind it.
  void append_entries(const Replica& replica, const TableHeader& header) {
    if (header.seal) end_index_ = std::min(end_index_, header.seal->first_end_index);
    const Generation& generation = replica.get_generation();
    for (next_index_ = std::max(next_index_, replica.get_first_index());
         next_index_ < std::min(replica.get_commit_index(), end_index_); ++next_index_) {
      const storage::EntryView entry = to_storage_entry(replica.get_entry(next_index_));
      chunks_.append_entry({generation.log, generation.number}, generation.get_owner_name(), next_index_,
                           entry);
      if (storage::find_seal(entry)) end_index_ = next_index_ + 1;
    }
  }

  // It has passed no later entry.
  std::uint64_t get_next_index() const { return next_index_; }

 private:
  storage::ChunkStore& chunks_;
  std::uint64_t next_index_ = 0;
  std::uint64_t end_index_ = UINT64_MAX;
};

}  // namespace hst::replication
