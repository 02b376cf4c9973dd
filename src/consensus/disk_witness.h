// Detects old disks from what other members know of them (docs/internals/replication.md, "Old disks").
#pragma once

#include <map>
#include <set>

#include "consensus/peer_table.h"
#include "consensus/sync_queue.h"

namespace hst::replication {

// It handles only the positions of originals. A commit that counts another process is on every voter.
class DiskWitness {
 public:
  // The storage keeps the positions as the state of this generation of the log of the process that saved
  // them.
  static constexpr std::uint64_t kStorageGeneration = UINT64_MAX;

  DiskWitness(storage::GroupStorage& storage, SyncQueue& sync_queue, PeerTable& peers)
      : storage_(storage), sync_queue_(sync_queue), peers_(peers) {}

  // Returns whether `recovered` must stay open.
  bool recover_positions(const storage::RecoveredGeneration& recovered);
  void handle_report(const DiskReport& report);
  // Whether this node's disk lacks batches that its earlier `process` had synced.
  bool is_rolled_back(Incarnation process) const { return rolled_back_processes_.contains(process); }

  // The next send_reports() tells `peer` this process's durable position.
  void request_report(Peer& peer) { report_receivers_.emplace(peer.get_name(), &peer); }
  void send_reports();
  // Sends `peer` the known positions of the originals of `generation`.
  void send_evidence(Peer& peer, const Generation& generation);

  bool is_save_due(TimePoint now) const { return has_unsaved_position_ && now >= next_save_time_; }
  // Forgets the processes that are not in `originals`. Requires that this process has created its log.
  void save_positions(const std::set<Incarnation>& originals, TimePoint now);

 private:
  void send_report(Peer& peer, const DiskReport& report);

  storage::GroupStorage& storage_;
  SyncQueue& sync_queue_;
  PeerTable& peers_;
  std::map<Incarnation, std::uint64_t> positions_;
  std::set<Incarnation> rolled_back_processes_;
  std::map<std::string_view, Peer*> report_receivers_;
  std::optional<storage::GenerationId> stored_id_;
  bool has_unsaved_position_ = false;
  TimePoint next_save_time_ = TimePoint::min();
};

}  // namespace hst::replication
