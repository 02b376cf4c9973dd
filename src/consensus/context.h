// What all parts of one ReplicatedLog share.
#pragma once

#include <deque>
#include <string>

#include "consensus/disk_witness.h"
#include "consensus/node_index.h"
#include "consensus/peer_table.h"
#include "consensus/replica.h"
#include "consensus/sync_queue.h"
#include "storage/failure_domains.h"

namespace hst::replication {

struct Context {
  Context(LogFileSystem& log_file_system, ReplicatedLogConfig log_config, const storage::EntryCache& cache,
          PeerListener& listener)
      : config(std::move(log_config)),
        file_system(log_file_system),
        storage(file_system, config.storage, config.node_name, cache),
        incarnation(storage.get_incarnation()),
        sync_queue(storage),
        peers(config, incarnation, schedule, listener),
        disk_witness(storage, sync_queue, peers) {}

  void report_event(Incarnation log, const std::string& text) const {
    if (config.event_callback) config.event_callback(log, text);
  }

  // For a generation that this node does not hold. With an intact disk, it has never held it.
  ReplicaState make_initial_state(Generation generation) const {
    const std::optional<std::size_t> slot = generation.find_slot(config.node_name);
    const bool is_intact =
        !slot || storage.get_disk_history().is_intact_since(generation.members[*slot].original);
    return {.generation = std::move(generation),
            .integrity = is_intact ? CopyIntegrity::kIntact : CopyIntegrity::kPossiblyLost};
  }

  ReplicatedLogConfig config;
  NodeIndex nodes;                  // Of config.nodes.
  storage::FailureDomains domains;  // Of config.nodes.
  LogFileSystem& file_system;
  storage::GroupStorage storage;
  Incarnation incarnation;
  SyncQueue sync_queue;
  Schedule schedule;
  PeerTable peers;
  DiskWitness disk_witness;
  std::deque<OwnershipNotice> notices;       // The Endpoint empties it after every input.
  std::vector<Member> selected_members;      // For this node's own log, in the last tick. Empty if undecided.
  std::vector<OwnershipId> account_notices;  // Like `notices`, for the AccountService.
  bool has_seen_accounts = false;            // In any log, at any time since this process started.
  std::uint64_t election_count = 0;
  std::uint64_t member_change_count = 0;
};

}  // namespace hst::replication
