#include "storage/entry_replayer.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/records.h"
#include "storage/seal_command.h"

namespace hst::storage {
namespace {

void visit_deliveries(const Entry& entry, const auto& visitor) {
  if (entry.kind != kRecordsEntryKind) return;
  ByteView data = entry.data;
  while (const std::optional<Record> record = decode_record(data)) {
    if (const auto* delivery = std::get_if<DeliveryRecord>(&*record)) visitor(*delivery);
  }
}

void merge_description(LogDescription& merged, const LogDescription& other) {
  std::ranges::copy(other.ranges, std::back_inserter(merged.ranges));
  merged.ranges = list_ranges(make_index_set(merged.ranges));
  merged.expired_index = std::max(merged.expired_index, other.expired_index);
  merged.end_index = std::max(merged.end_index, other.end_index);
}

}  // namespace

std::vector<LogDescription> EntryReplayer::list_logs() const {
  std::vector<LogDescription> logs;
  std::map<Incarnation, std::size_t> log_indexes;
  for (const ReplaySource& holder : holders_) {
    for (const LogDescription& log : holder.get_catalog().list_logs()) {
      const auto [entry, is_new] = log_indexes.try_emplace(log.log, logs.size());
      if (is_new) logs.push_back(log);
      merge_description(logs[entry->second], log);
    }
  }
  return logs;
}

bool EntryReplayer::replay_prefix(const LogDescription& log, bool skips_expired_entries) {
  std::uint64_t& index = next_indexes_[log.log];
  while (true) {
    if (replay_entries(log, index)) continue;
    infer_commits(log, index);
    if (replay_entries(log, index)) continue;
    if (index >= log.expired_index) return log.end_index > 0 && index >= log.end_index;
    if (!skips_expired_entries || archived_logs_.contains(log.log)) return false;
    const std::uint64_t next_index = find_next_index(log, index);
    summary_.is_prefix_removed = true;
    const std::uint64_t end_index =
        next_index > index ? std::min(next_index, log.expired_index) : log.expired_index;
    if (started_logs_.contains(log.log)) {
      expired_gaps_.push_back(
          fmt::format("log {:016x}: entries [{}, {}) have expired", log.log.get_value(), index, end_index));
    }
    index = end_index;
  }
}

bool EntryReplayer::replay_remainder(const LogDescription& log, bool is_intact) {
  while (!replay_prefix(log, /*skips_expired_entries=*/true)) {
    std::uint64_t& index = next_indexes_[log.log];
    std::uint64_t next_index = find_next_index(log, index);
    if (next_index == index) next_index = std::max(log.end_index, log.expired_index);
    if (next_index <= index) return false;
    const bool is_damaged = !is_intact || index < log.expired_index || is_listed(log, index);
    (is_damaged ? summary_.damage : summary_.uncertain_ends)
        .push_back(
            fmt::format("log {:016x}: entries [{}, {}) are {}", log.log.get_value(), index, next_index,
                        is_damaged ? "corrupt or missing" : "not on this disk until repair copies them"));
    index = next_index;
  }
  return true;
}

bool EntryReplayer::has_undecided_records(const LogDescription& log) {
  bool has_record = false;
  for (ReplaySource& holder : holders_) {
    for (const auto& [id, generation] : holder.list_open_generations(log.log)) {
      std::uint64_t index = std::max(next_indexes_[log.log], generation.begin_index);
      while (const auto extent = generation.extents.find_extent(index)) {
        const std::vector<Entry> entries = holder.read_entries(*extent);
        for (const Entry& entry : entries) visit_deliveries(entry, [&](const auto&) { has_record = true; });
        index = entries.empty() ? extent->range.end : index + entries.size();
      }
    }
  }
  return has_record;
}

bool EntryReplayer::replay_entries(const LogDescription& log, std::uint64_t& index) {
  return std::ranges::any_of(holders_, [&](ReplaySource& holder) {
    const std::optional<Extent> extent = holder.find_extent(log.log, index);
    return extent && replay_extent(log, holder, *extent, index);
  });
}

void EntryReplayer::infer_commits(const LogDescription& log, std::uint64_t index) {
  for (std::uint64_t next_index = index; (next_index = find_next_index(log, index)) > index;) {
    index = next_index;
    for (ReplaySource& witness : holders_) {
      const std::optional<CommittedEntry> entry = witness.read_committed_entry(log.log, index);
      if (!entry) continue;
      for (ReplaySource& holder : holders_) holder.infer_commits(*entry);
      return;
    }
  }
}

bool EntryReplayer::replay_extent(const LogDescription& log, ReplaySource& holder, const Extent& extent,
                                  std::uint64_t& index) {
  const std::string_view node_name = log.is_replicated() ? log.holder_names.front() : std::string_view{};
  for (const Entry& entry : holder.read_entries(extent)) {
    if (is_lossy_seal(entry)) {
      summary_.uncertain_ends.push_back(
          fmt::format("log {:016x}: a quorum of its group has lost its disks, so records before entry {} "
                      "may be missing",
                      log.log.get_value(), index));
    }
    if (entry.is_unconfirmed()) {
      summary_.uncertain_ends.push_back(fmt::format(
          "log {:016x}: entry {} is unconfirmed, because a quorum of its group has lost its disks",
          log.log.get_value(), index++));
      continue;
    }
    visit_deliveries(entry, [&](const DeliveryRecord& record) {
      ++summary_.record_count;
      callback_({record, log.log, entry.time, node_name, extent.generation.number, index});
    });
    ++index;
  }
  if (index == extent.range.begin) return false;
  started_logs_.insert(log.log);
  if (holder.is_archived(extent)) archived_logs_.insert(log.log);
  return true;
}

bool EntryReplayer::is_listed(const LogDescription& log, std::uint64_t index) const {
  return std::ranges::any_of(
      holders_, [&](const ReplaySource& holder) { return holder.find_extent(log.log, index).has_value(); });
}

std::uint64_t EntryReplayer::find_next_index(const LogDescription& log, std::uint64_t index) const {
  if (index >= log.get_committed_index()) return index;
  std::uint64_t next_index = UINT64_MAX;
  for (const ReplaySource& holder : holders_)
    next_index = std::min(next_index, holder.find_next_index(log.log, index));
  return next_index == UINT64_MAX ? index : next_index;
}

}  // namespace hst::storage
