#pragma once

#include <map>
#include <set>

#include "storage/journal/items.h"

namespace hst::storage::journal {

// The open generations, and where their entries are. It is a function of the durable batches, so the writer
// and recovery build it alike.
class GenerationTable {
 public:
  void apply_item(const Item& item, BatchAddress address);
  // For a missing batch. It may have replaced entries, which a later CommitItem must not declare committed.
  void discard_uncommitted_entries();
  // For unreadable entries.
  void truncate_generation(GenerationId id, std::uint64_t end_index);

  const std::map<GenerationId, OpenGeneration>& get_generations() const { return generations_; }
  // Those that hold an entry.
  std::set<std::uint64_t> list_needed_uses() const;

 private:
  std::map<GenerationId, OpenGeneration> generations_;
};

}  // namespace hst::storage::journal
