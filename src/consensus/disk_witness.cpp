#include "consensus/disk_witness.h"

namespace hst::replication {
namespace {

// On a node with few orders, each save is a commit of its own.
constexpr Duration kSaveInterval = 1s;

}  // namespace

bool DiskWitness::recover_positions(const storage::RecoveredGeneration& recovered) {
  const auto report = decode_tagged<std::variant<DiskReport>>(recovered.state);
  if (!report || stored_id_) return false;
  handle_report(std::get<DiskReport>(*report));
  has_unsaved_position_ = false;
  stored_id_ = recovered.id;
  return true;
}

void DiskWitness::handle_report(const DiskReport& report) {
  for (const auto& [process, position] : report.positions) {
    if (process == storage_.get_incarnation() || position <= positions_[process]) continue;
    positions_[process] = position;
    has_unsaved_position_ = true;
    if (storage_.get_disk_history().ends_before(process, position)) rolled_back_processes_.insert(process);
  }
}

void DiskWitness::send_reports() {
  for (const auto& [name, peer] : std::exchange(report_receivers_, {}))
    send_report(*peer, {{{storage_.get_incarnation(), storage_.get_durable_position()}}});
}

void DiskWitness::send_evidence(Peer& peer, const Generation& generation) {
  DiskReport report;
  for (const Member& member : generation.members) {
    if (const auto entry = positions_.find(member.original); entry != positions_.end())
      report.positions.push_back({entry->first, entry->second});
  }
  if (!report.positions.empty()) send_report(peer, report);
}

void DiskWitness::send_report(Peer& peer, const DiskReport& report) {
  if (peers_.is_connected(peer)) peers_.send_message(peer, report);
}

void DiskWitness::save_positions(const std::set<Incarnation>& originals, TimePoint now) {
  if (!sync_queue_.has_capacity()) return;
  std::erase_if(positions_, [&](const auto& entry) { return !originals.contains(entry.first); });
  DiskReport report;
  for (const auto& [process, position] : positions_) report.positions.push_back({process, position});
  const Bytes state = encode_tagged(report);
  const storage::GenerationId id{storage_.get_incarnation(), kStorageGeneration};
  if (stored_id_ != id) storage_.open_generation(id, /*begin_index=*/0, {storage_.get_node_name()});
  storage_.save_state(id, state);
  if (stored_id_ && stored_id_ != id) storage_.release_generation(*stored_id_);
  sync_queue_.add_change(state.size());
  stored_id_ = id;
  has_unsaved_position_ = false;
  next_save_time_ = now + kSaveInterval;
}

}  // namespace hst::replication
