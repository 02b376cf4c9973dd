// Rebuilds a node's copy of one log from what an earlier process has stored.
#pragma once

#include "consensus/replica_writer.h"
#include "ownership/ownership_table.h"

namespace hst::replication {

struct RecoveredCopy {
  std::uint64_t decided_index = 0;  // Of `replica`.
  Replica replica;
  OwnershipTable table;
  std::deque<ReplicaWriter::EarlierGeneration> earlier_generations;
  // Of the stored pass. Zero if the table is from a snapshot.
  std::uint64_t pass_index = 0;
  std::uint64_t pass_size = 0;
};

// `generations` are those of `log` in ascending order, and `pass` is empty if the storage has none. It
// passes their committed entries to the chunk store, and releases what the result does not need. Empty if
// damage has left no table with an entry that continues it.
std::optional<RecoveredCopy> recover_copy(storage::GroupStorage& storage, ReleaseQueue& releases,
                                          Incarnation log,
                                          std::vector<storage::RecoveredGeneration> generations,
                                          const std::vector<Bytes>& pass);

}  // namespace hst::replication
