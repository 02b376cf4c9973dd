#include "storage/group_storage.h"

#include <fmt/core.h>

#include "hst/error.h"

namespace hst::storage {
namespace {

// Replication stops feeding a slow disk much earlier. This bounds what it appends regardless, such as
// commits.
constexpr std::uint64_t kMaxQueuedSize = std::uint64_t{1} << 30;
constexpr std::uint8_t kPassPartEntryKind = 255;

}  // namespace

GroupStorage::GroupStorage(LogFileSystem& file_system, const DeliveryLogConfig& config, std::string node_name,
                           const EntryCache& cache)
    : file_system_(file_system),
      node_name_(std::move(node_name)),
      log_(file_system, config, &cache),
      chunks_(file_system, select_chunk_limits(config), [this] { log_.report_progress(); }),
      submitted_position_(log_.get_durable_position()) {
  // Naming their holder makes the logs that were written without replication subject to repair.
  for (const LogDescription& log : log_.get_catalog().list_logs()) {
    if (log.is_own && !log.is_replicated())
      add_log_facts(log.log, {node_name_}, log.end_index, log.expired_index);
  }
  for (RecoveredGeneration& generation : log_.take_recovered_generations()) {
    if (generation.id.is_pass()) {
      recover_pass(std::move(generation));
    } else {
      generations_.push_back(std::move(generation));
    }
  }
}

// The state of a complete pass is its number of parts.
void GroupStorage::recover_pass(RecoveredGeneration pass) {
  next_pass_number_ = std::max(next_pass_number_, pass.id.number + 1);
  const std::uint64_t part_count = pass.entries.size();
  if (!std::ranges::equal(pass.state, view_value(part_count))) return release_generation(pass.id);
  passes_[pass.id.log].complete = pass.id;
  std::vector<Bytes>& parts = recovered_passes_[pass.id.log] = {};
  for (Entry& entry : pass.entries) parts.push_back(std::move(entry.data));
}

DeliveryAnswer GroupStorage::find_unreplicated_delivery(const OwnershipId& ownership,
                                                        DeliveryStore::ObservedPositions positions) {
  return log_.find_delivery(ownership, positions);
}

// Behind unsubmitted changes the item waits for their submission, which must stay whole.
void GroupStorage::append_lazy_item(const auto& item) {
  const bool is_only_change = open_batch_.is_empty();
  open_batch_.append_item(item);
  if (is_only_change) submit_open_batch(Urgency::kLazy);
}

void GroupStorage::open_generation(GenerationId id, std::uint64_t begin_index,
                                   const std::vector<std::string>& member_names) {
  const auto previous = member_names_.lower_bound({id.log, 0});
  if (previous == member_names_.end() || previous->first.log != id.log || previous->second != member_names)
    has_group_changed_ = true;
  member_names_[id] = member_names;
  open_batch_.append_item(publish_log_facts(id.log, member_names, 0, 0));
  open_batch_.append_item(OpenItem{id, begin_index});
}

void GroupStorage::save_state(GenerationId id, ByteView state) {
  open_batch_.append_item(StateItem{id, state});
}

void GroupStorage::append_entry(GenerationId id, std::uint64_t index, const EntryView& entry) {
  if (entry.kind == kSnapshotEntryKind) log_.set_snapshot_size(id, entry.data.size());
  open_batch_.append_item(EntryItem{.generation = id, .index = index, .entry = entry});
}

void GroupStorage::release_entries(GenerationId id, std::uint64_t end_index) {
  append_lazy_item(OpenItem{id, end_index});
}

void GroupStorage::begin_pass(Incarnation log) {
  Passes& passes = passes_[log];
  release_pass(passes.running);
  passes.running = {log, next_pass_number_++};
  passes.part_count = 0;
  open_batch_.append_item(OpenItem{*passes.running, 0});
}

void GroupStorage::append_pass_part(Incarnation log, ByteView part) {
  Passes& passes = passes_.at(log);
  append_entry(passes.running.value(), passes.part_count++, {.kind = kPassPartEntryKind, .data = part});
}

void GroupStorage::end_pass(Incarnation log) {
  Passes& passes = passes_.at(log);
  save_state(passes.running.value(), view_value(passes.part_count));
  release_pass(passes.complete);
  passes.complete = std::exchange(passes.running, std::nullopt);
}

void GroupStorage::release_passes(Incarnation log) {
  auto node = passes_.extract(log);
  if (!node) return;
  for (const auto& pass : {node.mapped().complete, node.mapped().running}) {
    if (pass) append_lazy_item(ReleaseItem{*pass});
  }
}

void GroupStorage::release_pass(std::optional<GenerationId>& pass) {
  if (pass) open_batch_.append_item(ReleaseItem{*std::exchange(pass, std::nullopt)});
}

std::uint64_t GroupStorage::submit_changes() {
  if (!open_batch_.is_empty()) submitted_position_ = submit_open_batch(Urgency::kNormal);
  return submitted_position_;
}

void GroupStorage::mark_committed(GenerationId id, std::uint64_t end_index) {
  append_lazy_item(CommitItem{id, end_index});
}

void GroupStorage::mark_sealed(Incarnation log, std::uint64_t end_index) {
  has_group_changed_ = true;
  add_log_facts(log, {}, end_index);
}

void GroupStorage::save_end_position(Incarnation log, std::uint64_t position) {
  append_lazy_item(StateItem{{log, kEndPositionGeneration}, view_value(position)});
}

void GroupStorage::release_generation(GenerationId id) {
  member_names_.erase(id);
  log_.set_snapshot_size(id, 0);
  release_position_ = UINT64_MAX;
  append_lazy_item(ReleaseItem{id});
}

void GroupStorage::add_log_facts(Incarnation log, const std::vector<std::string>& holder_names,
                                 std::uint64_t end_index, std::uint64_t expired_index) {
  append_lazy_item(publish_log_facts(log, holder_names, end_index, expired_index));
}

void GroupStorage::save_peer_history(const PeerHistory& history) {
  const Bytes state = history.encode_state();
  append_lazy_item(StateItem{PeerHistory::kGeneration, state});
}

void GroupStorage::append_copy(GenerationId id, std::uint64_t index, const EntryView& entry) {
  open_batch_.append_item(EntryItem{.generation = id, .is_copy = true, .index = index, .entry = entry});
}

std::optional<std::string> GroupStorage::get_failure() const {
  return chunks_.get_failure() ? chunks_.get_failure() : log_.get_failure();
}

std::optional<GenerationId> GroupStorage::poll_rewrite_request() {
  log_.update_indexes();
  if (rewrite_requests_.empty()) rewrite_requests_ = log_.take_rewrite_requests();
  if (rewrite_requests_.empty()) return std::nullopt;
  const GenerationId id = rewrite_requests_.back();
  rewrite_requests_.pop_back();
  return id;
}

void GroupStorage::set_progress_callback(std::function<void()> callback) {
  log_.set_progress_callback(std::move(callback));
}

void GroupStorage::flush_changes() {
  submit_changes();
  log_.flush_batches();
  chunks_.flush_changes();
}

// The facts are true whether or not this disk stores them, so the feed learns them at once.
LogItem GroupStorage::publish_log_facts(Incarnation log, const std::vector<std::string>& holder_names,
                                        std::uint64_t end_index, std::uint64_t expired_index) {
  LogItem item{.log = log,
               .is_own = !holder_names.empty() && holder_names.front() == node_name_,
               .holder_names = holder_names,
               .expired_index = expired_index,
               .end_index = end_index};
  log_.get_catalog().add_log_facts(item);
  return item;
}

std::uint64_t GroupStorage::submit_open_batch(Urgency urgency) {
  if (log_.get_queued_size() > kMaxQueuedSize) {
    log_.record_failure(fmt::format("delivery log: more than {} bytes are waiting for a sync in {}",
                                    kMaxQueuedSize, file_system_.get_path()));
  }
  if (log_.has_failed()) {
    open_batch_.clear();
    return UINT64_MAX;
  }
  const std::uint64_t position = log_.submit_batch(BatchKind::kItems, open_batch_, urgency);
  release_position_ = std::min(release_position_, position);
  return position;
}

}  // namespace hst::storage
