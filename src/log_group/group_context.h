// What the log groups of one node share.
#pragma once

#include <deque>

#include "consensus/consensus_context.h"
#include "consensus/replica.h"
#include "consensus/sync_queue.h"
#include "log_group/disk_epoch.h"
#include "log_group/node_index.h"
#include "log_group/record_view.h"
#include "ownership/state_transfer.h"
#include "storage/failure_domains.h"

namespace hst::replication {

class MemberSelector;

struct GroupContext {
  // For a generation that this node does not hold. With an intact disk, it has never held it.
  ReplicaState make_initial_state(Generation generation) const {
    const std::optional<std::size_t> slot = generation.find_slot(config.node_name);
    const bool is_intact = !slot || is_disk_intact_since(generation.members[*slot].original);
    return {.generation = std::move(generation),
            .integrity = is_intact ? CopyIntegrity::kIntact : CopyIntegrity::kPossiblyLost};
  }

  bool is_disk_intact_since(Incarnation original) const {
    return storage.get_disk_history().is_intact_since(original) && !disk_epoch.is_old_since(original);
  }

  const ReplicatedLogConfig& config;
  storage::GroupStorage& storage;
  SyncQueue& sync_queue;
  ConsensusContext& consensus;
  MemberSelector& selector;
  const Incarnation incarnation = consensus.incarnation;
  Schedule& schedule = consensus.schedule;
  PeerTable& peers = consensus.peers;

  ReleaseQueue release_queue{storage, schedule};
  TableDisposer table_disposer{schedule};
  RecordView records{*config.log_records, storage};
  DiskEpoch disk_epoch{storage, sync_queue};
  NodeIndex nodes;                           // Of config.nodes.
  storage::FailureDomains domains;           // Likewise.
  std::deque<OwnershipNotice> notices;       // The Endpoint empties it after every input.
  std::vector<OwnershipId> account_notices;  // Like `notices`, for the rows of accounts.
  bool has_held_account_rows = false;        // In any log, at any time since this process started.
  std::uint64_t member_change_count = 0;
  std::function<void(const Generation&)> generation_callback;  // Runs before its entries enter a chunk.
};

}  // namespace hst::replication
