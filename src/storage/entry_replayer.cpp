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

std::optional<std::uint64_t> read_first_term(EntryReader& reader, const Extent& extent) {
  const std::vector<Entry> entries = reader.read_entries(extent);
  return entries.empty() ? std::nullopt : std::optional(entries.front().term);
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
  for (const Holder& holder : holders_) {
    for (const LogDescription& log : holder.catalog.list_logs()) {
      const auto [entry, is_new] = log_indexes.try_emplace(log.log, logs.size());
      if (is_new) logs.push_back(log);
      merge_description(logs[entry->second], log);
    }
  }
  return logs;
}

bool EntryReplayer::replay_prefix(const LogDescription& log) {
  std::uint64_t& index = next_indexes_[log.log];
  while (true) {
    if (replay_entries(log, index)) continue;
    if (index >= log.expired_index) return log.end_index > 0 && index >= log.end_index;
    const std::uint64_t next_index = find_next_index(log, index);
    if (replay_unmarked_entries(log, index, next_index)) continue;
    summary_.is_prefix_removed = true;
    index = next_index > index ? std::min(next_index, log.expired_index) : log.expired_index;
  }
}

bool EntryReplayer::replay_remainder(const LogDescription& log, bool is_intact) {
  while (!replay_prefix(log)) {
    std::uint64_t& index = next_indexes_[log.log];
    std::uint64_t next_index = find_next_index(log, index);
    if (next_index == index) next_index = log.end_index;
    if (next_index <= index) return false;
    const bool is_damaged = !is_intact || std::ranges::any_of(holders_, [&](const Holder& holder) {
      return holder.catalog.find_extent(log.log, index).has_value();
    });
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
  for (Holder& holder : holders_) {
    for (const auto& [id, generation] : holder.catalog.get_open_generations()) {
      if (id.log != log.log) continue;
      std::uint64_t index = std::max(next_indexes_[log.log], generation.begin_index);
      while (const auto extent = generation.extents.find_extent(index)) {
        const std::vector<Entry> entries = holder.reader.read_entries(*extent);
        for (const Entry& entry : entries) visit_deliveries(entry, [&](const auto&) { has_record = true; });
        index = entries.empty() ? extent->range.end : index + entries.size();
      }
    }
  }
  return has_record;
}

bool EntryReplayer::replay_entries(const LogDescription& log, std::uint64_t& index) {
  return std::ranges::any_of(holders_, [&](Holder& holder) {
    const std::optional<Extent> extent = holder.catalog.find_extent(log.log, index);
    return extent && replay_extent(log, holder, *extent, index);
  });
}

// A term has one leader. So if a copy's entry before a committed one has that one's generation and term, it
// is committed too, and so are the copy's earlier entries.
bool EntryReplayer::replay_unmarked_entries(const LogDescription& log, std::uint64_t& index,
                                            std::uint64_t next_index) {
  if (next_index <= index) return false;
  for (Holder& witness : holders_) {
    const std::optional<Extent> committed_extent = witness.catalog.find_extent(log.log, next_index);
    if (!committed_extent) continue;
    for (Holder& holder : holders_) {
      const auto& generations = holder.catalog.get_open_generations();
      const auto generation = generations.find(committed_extent->generation);
      if (generation == generations.end()) continue;
      std::optional<Extent> extent = generation->second.extents.find_extent(index);
      const std::optional<Extent> last_extent = generation->second.extents.find_extent(next_index - 1);
      if (!extent || !last_extent) continue;
      const std::optional<std::uint64_t> term = read_first_term(holder.reader, *last_extent);
      if (!term || term != read_first_term(witness.reader, *committed_extent)) continue;
      extent->range.end = std::min(extent->range.end, next_index);
      if (replay_extent(log, holder, *extent, index)) return true;
    }
  }
  return false;
}

bool EntryReplayer::replay_extent(const LogDescription& log, Holder& holder, const Extent& extent,
                                  std::uint64_t& index) {
  const std::string_view node_name = log.is_replicated() ? log.holder_names.front() : std::string_view{};
  for (const Entry& entry : holder.reader.read_entries(extent)) {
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
  return index > extent.range.begin;
}

std::uint64_t EntryReplayer::find_next_index(const LogDescription& log, std::uint64_t index) const {
  for (const Holder& holder : holders_) {
    if (const auto unreadable = holder.catalog.find_extent(log.log, index)) return unreadable->range.end;
  }
  const auto range = std::ranges::upper_bound(log.ranges, index, {}, &IndexRange::begin);
  return range == log.ranges.end() ? index : range->begin;
}

}  // namespace hst::storage
