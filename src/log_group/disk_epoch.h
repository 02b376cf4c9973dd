// The controller's verdict on this node's disk (docs/internals/replication.md, "Old disks").
#pragma once

#include "consensus/encoding.h"
#include "consensus/sync_queue.h"

namespace hst::replication {

struct StoredDiskEpoch {
  static constexpr std::uint8_t kType = 3;
  std::uint64_t epoch = 0;
  HST_WIRE_FIELDS(epoch)
};

// The controller begins an epoch when a disk lacks the node's previous process. The first process that learns
// of it saves it, and no copy for an earlier original is intact from then on.
class DiskEpoch {
 public:
  // The storage keeps it as the state of this generation of that process's log.
  static constexpr std::uint64_t kStorageGeneration = UINT64_MAX - 8;

  DiskEpoch(storage::GroupStorage& storage, SyncQueue& sync_queue)
      : storage_(storage), sync_queue_(sync_queue) {}

  // Returns whether `recovered` must stay open.
  bool recover_epoch(const storage::RecoveredGeneration& recovered) {
    const auto state = decode_tagged<std::variant<StoredDiskEpoch>>(recovered.state);
    if (!state || first_process_) return false;
    epoch_ = std::get<StoredDiskEpoch>(*state).epoch;
    first_process_ = recovered.id.log;
    return true;
  }

  void update_epoch(std::uint64_t epoch) {
    if (epoch == 0 || std::exchange(epoch_, epoch) == epoch) return;
    const storage::GenerationId id{storage_.get_incarnation(), kStorageGeneration};
    if (first_process_ != id.log) storage_.open_generation(id, /*begin_index=*/0, {storage_.get_node_name()});
    const Bytes state = encode_tagged(StoredDiskEpoch{epoch});
    storage_.save_state(id, state);
    if (first_process_ && first_process_ != id.log)
      storage_.release_generation({*first_process_, kStorageGeneration});
    sync_queue_.add_change(state.size());
    first_process_ = id.log;
  }

  // Whether the disk has returned to an earlier state since this node's process `original` started.
  bool is_old_since(Incarnation original) const {
    return first_process_ && original != *first_process_ &&
           !storage_.get_disk_history().is_later(original, *first_process_);
  }

 private:
  storage::GroupStorage& storage_;
  SyncQueue& sync_queue_;
  std::uint64_t epoch_ = 0;
  std::optional<Incarnation> first_process_;
};

}  // namespace hst::replication
