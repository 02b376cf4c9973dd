// The logs that a DeliveryLog has written: docs/internals/delivery-log.md. Such a log is generation 0 and has
// no owner's name. Its entry at index N has position N + 1, and is committed once it is durable.
#pragma once

#include "storage/chunks/chunk_store.h"
#include "storage/delivery_index.h"
#include "storage/disk_history.h"
#include "storage/recovered_generation.h"

namespace hst::storage {

class GroupStorage;

inline bool is_unreplicated_log(const RecoveredGeneration& generation) {
  return generation.id.number == 0 && generation.owner_name.empty();
}

// Up to the log's first seal.
void append_committed_entries(ChunkStore& chunks, const RecoveredGeneration& generation);

// Both wait for the disk. Once the chunks have the log, its UnrecordedLog replaces it in the journal, and is
// returned.
// The position of `seal` is its index. The chunk store has received all earlier entries.
std::optional<RecoveredGeneration> seal_unreplicated_log(GroupStorage& storage, Incarnation log,
                                                         const Entry& seal);
// For the log of an earlier process.
std::optional<RecoveredGeneration> seal_recovered_log(GroupStorage& storage,
                                                      const RecoveredGeneration& generation);

// The final offsets in the sealed logs of earlier processes.
class UnreplicatedAnswers {
 public:
  // Reads the newest `max_size` bytes of chunks of the logs in `history`, waiting for the disk.
  void read_logs(ChunkStore& chunks, const DiskHistory& history, std::uint64_t max_size);
  // Follows the floors of `chunks`.
  void remove_expired_entries(const ChunkStore& chunks);
  DeliveryAnswer find_delivery(const OwnershipId& ownership, DeliveryStore::ObservedPositions positions);

 private:
  std::map<Incarnation, DeliveryIndex> indexes_;
};

}  // namespace hst::storage
