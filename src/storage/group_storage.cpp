#include "storage/group_storage.h"

#include <fmt/core.h>

#include "hst/error.h"
#include "storage/chunk_expiry.h"
#include "storage/live_writer.h"
#include "storage/migration/converter.h"
#include "storage/unrecorded_log.h"
#include "storage/unreplicated_logs.h"

namespace hst::storage {
namespace {

constexpr std::uint8_t kPassPartEntryKind = 255;
// An invalid setting must not create the directory.
std::unique_ptr<LogFile> lock_directory(LogFileSystem& file_system, const DeliveryLogConfig& config) {
  validate_storage_config(config);
  return file_system.lock_directory();
}

// Only its log group can tell which entries of an open generation are committed.
void require_no_log_group(const LogFileSystem& file_system,
                          const std::vector<RecoveredGeneration>& generations) {
  const auto is_replicated = [](const RecoveredGeneration& generation) {
    return !is_unreplicated_log(generation) && generation.id.number != UnrecordedLog::kGeneration;
  };
  if (std::ranges::none_of(generations, is_replicated)) return;
  throw Error(
      ErrorKind::kInvalidArgument,
      fmt::format("delivery log: {} holds replicated logs, whose last orders and accounts a DeliveryLog "
                  "would discard. Open it with a ReplicatedLog, or use an empty directory",
                  file_system.get_path()));
}

}  // namespace

GroupStorage::GroupStorage(LogFileSystem& file_system, const DeliveryLogConfig& config, std::string node_name)
    : file_system_(file_system),
      node_name_(std::move(node_name)),
      directory_lock_(lock_directory(file_system, config)),
      recovered_(recover_directory(config)),
      chunks_(file_system, select_chunk_limits(config), [this] { report_progress(); }),
      journal_(file_system, config, prepare_chunks(config),
               {node_name_, [this] { report_progress(); },
                [this] {
                  if (!node_name_.empty()) abandon_directory(*directory_lock_);
                }}) {
  RecoveredJournal recovered = std::exchange(recovered_, {});
  for (RecoveredGeneration& generation : recovered.generations) {
    if (generation.id.is_pass()) {
      recover_pass(std::move(generation));
    } else if (is_unreplicated_log(generation)) {
      if (auto unrecorded = seal_recovered_log(*this, generation))
        generations_.push_back(std::move(*unrecorded));
    } else {
      generations_.push_back(std::move(generation));
    }
  }
}

RecoveredJournal GroupStorage::recover_directory(const DeliveryLogConfig& config) {
  const auto check_generations = [this](const std::vector<RecoveredGeneration>& generations) {
    if (node_name_.empty()) require_no_log_group(file_system_, generations);
  };
  warnings_ = segments::convert_directory(file_system_, config, node_name_, check_generations);
  RecoveredJournal recovered = recover_journal(file_system_);
  check_generations(recovered.generations);
  std::ranges::move(recovered.list_warnings(), std::back_inserter(warnings_));
  return recovered;
}

// It precedes the journal's start, which needs free space and removes damaged files.
const RecoveredJournal& GroupStorage::prepare_chunks(const DeliveryLogConfig& config) {
  // A node calls free_log_space() instead, because only the controller may raise its floors.
  if (node_name_.empty() && lacks_start_space(file_system_)) {
    std::uint64_t journal_size = 0;
    for (const RecoveredJournal::File& file : recovered_.files) journal_size += file.size;
    expire_due_chunks(chunks_, config, {recovered_.history, journal_size, get_time()});
    chunks_.flush_changes();
  }
  if (recovered_.damage.empty()) return recovered_;
  // A log group may now discard a generation, and continues none beyond its first gap.
  for (const RecoveredGeneration& generation : recovered_.generations) {
    append_committed_entries(chunks_, generation);
    chunks_.close_log(generation.id.log);
  }
  chunks_.flush_changes();
  return recovered_;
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

// Behind unsubmitted changes the item waits for their submission, which must stay whole.
void GroupStorage::append_lazy_item(const auto& item) {
  const bool is_only_change = !journal_.has_unsubmitted_items();
  journal_.append_item(item);
  if (is_only_change) journal_.submit_items(Urgency::kLazy);
}

void GroupStorage::open_generation(GenerationId id, std::uint64_t begin_index,
                                   const std::vector<std::string>& member_names) {
  journal_.append_item(journal::OpenItem{id, begin_index, member_names.front(), member_names.size() > 1});
}

void GroupStorage::save_state(GenerationId id, ByteView state) {
  journal_.append_item(journal::StateItem{id, state});
}

void GroupStorage::append_entry(GenerationId id, std::uint64_t index, const EntryView& entry) {
  journal_.append_item(journal::EntryItem{id, index, entry});
}

void GroupStorage::release_entries(GenerationId id, std::uint64_t end_index) {
  append_lazy_item(journal::OpenItem{id, end_index});
}

void GroupStorage::begin_pass(Incarnation log) {
  Passes& passes = passes_[log];
  release_pass(passes.running);
  passes.running = {log, next_pass_number_++};
  passes.part_count = 0;
  journal_.append_item(journal::OpenItem{*passes.running, 0});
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
    if (pass) append_lazy_item(journal::ReleaseItem{*pass});
  }
}

void GroupStorage::release_pass(std::optional<GenerationId>& pass) {
  if (pass) journal_.append_item(journal::ReleaseItem{*std::exchange(pass, std::nullopt)});
}

std::uint64_t GroupStorage::submit_changes() { return journal_.submit_items(Urgency::kNormal); }

void GroupStorage::mark_committed(GenerationId id, std::uint64_t end_index) {
  append_lazy_item(journal::CommitItem{id, end_index});
}

void GroupStorage::release_generation(GenerationId id) { append_lazy_item(journal::ReleaseItem{id}); }

std::optional<std::string> GroupStorage::get_failure() const {
  return chunks_.get_failure() ? chunks_.get_failure() : journal_.get_failure();
}

std::optional<GenerationId> GroupStorage::poll_rewrite_request() {
  if (rewrite_requests_.empty()) rewrite_requests_ = journal_.take_rewrite_requests();
  if (rewrite_requests_.empty()) return std::nullopt;
  const GenerationId id = rewrite_requests_.back();
  rewrite_requests_.pop_back();
  return id;
}

void GroupStorage::set_progress_callback(std::function<void()> callback) {
  const std::lock_guard lock(progress_mutex_);
  progress_callback_ = std::move(callback);
}

void GroupStorage::report_progress() {
  const std::lock_guard lock(progress_mutex_);
  if (progress_callback_) progress_callback_();
}

void GroupStorage::flush_changes() {
  journal_.flush_items();
  chunks_.flush_changes();
}

LogStatistics GroupStorage::get_statistics() const {
  LogStatistics statistics = journal_.get_statistics();
  statistics.retained_size +=
      chunks_.get_catalog().get_total_size() + chunks_.get_damaged_catalog().get_total_size();
  return statistics;
}

}  // namespace hst::storage
