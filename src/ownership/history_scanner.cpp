#include "ownership/history_scanner.h"

#include <algorithm>

namespace hst::replication {
namespace {

// Several times the connections of one gateway. Further queries stay pending until a scan has expired.
constexpr std::size_t kMaxScanCount = 16384;
// Longer than the interval at which a client or a SessionCloser repeats its query.
constexpr Duration kScanLifetime = 5s;
// It limits the reads to about 128 MB/s.
constexpr Duration kReadInterval = 2ms;

// The first index from `index` on that this node holds, or `index` if there is none.
std::uint64_t find_held_index(const storage::IndexSet& indexes, std::uint64_t index) {
  for (const auto& range : indexes) {
    if (range.end > index) return std::max(index, range.begin);
  }
  return index;
}

DeliveryAnswer make_final_answer(std::optional<StreamOffset> end_offset) {
  return {end_offset ? DeliveryState::kDelivered : DeliveryState::kNothing,
          end_offset.value_or(StreamOffset{})};
}

}  // namespace

DeliveryAnswer HistoryScanner::find_answer(const OwnershipId& ownership,
                                           DeliveryStore::ObservedPositions positions) {
  const TimePoint now = schedule_.get_time();
  Scans& scans = scans_[ownership.incarnation];
  auto entry = scans.find(to_key(ownership));
  if (entry == scans.end()) {
    if (scan_count_ >= kMaxScanCount) return {DeliveryState::kPending, {}};
    // Each batch is one entry, so no entry's position exceeds its index.
    const Scan scan{.positions = positions, .next_index = positions.first, .progress_time = now};
    entry = scans.emplace(to_key(ownership), scan).first;
    ++scan_count_;
    next_read_time_ = std::min(next_read_time_, now + kReadInterval);
    schedule_.request_update();
  }
  Scan& scan = entry->second;
  scan.query_time = now;
  return scan.answer;
}

void HistoryScanner::advance_scans() {
  if (read_ && storage::is_ready(read_->entries)) {
    Read read = *std::exchange(read_, std::nullopt);
    apply_read(read, read.entries.get());
    next_read_time_ = schedule_.get_time() + kReadInterval;
  }
  if (!read_ && !scans_.empty() && schedule_.poll_deadline(next_read_time_)) start_read();
}

void HistoryScanner::start_read() {
  const TimePoint now = schedule_.get_time();
  Scan* next_scan = nullptr;
  Incarnation log;
  for (auto& [id, scans] : scans_) {
    scan_count_ -= std::erase_if(
        scans, [&](const auto& entry) { return now >= entry.second.query_time + kScanLifetime; });
    for (auto& [key, scan] : scans) {
      if (scan.answer.state != DeliveryState::kPending || scan.read_time > now) continue;
      if (next_scan && next_scan->read_time <= scan.read_time) continue;
      next_scan = &scan;
      log = id;
    }
  }
  std::erase_if(scans_, [](const auto& entry) { return entry.second.empty(); });
  next_read_time_ = now + (next_scan ? kReadInterval : Schedule::kTickInterval);
  schedule_.request_update_at(next_read_time_);
  if (!next_scan) return;

  const storage::IndexRange skipped_range{next_scan->next_index,
                                          find_held_index(chunks_.get_indexes(log), next_scan->next_index)};
  auto entries = chunks_.start_read(log, skipped_range.end, [](storage::ChunkEntries read) { return read; });
  if (!entries) return apply_read({log, skipped_range, {}}, {});
  read_ = {log, skipped_range, std::move(*entries)};
}

void HistoryScanner::apply_read(const Read& read, const storage::ChunkEntries& entries) {
  const TimePoint now = schedule_.get_time();
  const storage::IndexRange range{read.skipped_range.end,
                                  std::max(read.skipped_range.end, entries.range.end)};
  ByteView data = entries.data;
  const std::optional<storage::EntryView> first_entry = storage::decode_chunk_entry(data);
  ServedScans served_scans;
  for (auto& [key, scan] : scans_[read.log]) {
    if (scan.answer.state != DeliveryState::kPending) continue;
    const bool is_skipped = read.skipped_range.contains(scan.next_index);
    // Entries up to the first position are not needed.
    const bool can_skip = is_skipped && first_entry && first_entry->position <= scan.positions.first;
    if (range.contains(scan.next_index) || can_skip) {
      scan.next_index = range.end;
      scan.progress_time = scan.read_time = now;
      served_scans.emplace(key, &scan);
    } else if (is_skipped || scan.next_index == range.begin) {
      scan.read_time = now + Schedule::kTickInterval;
      if (now >= scan.progress_time + missing_entry_timeout_) scan.answer = {DeliveryState::kUnknown, {}};
    }
  }
  // A scan may see entries again that precede its next_index, which leaves the same end_offset.
  entries.visit_entries([&](std::uint64_t, const storage::EntryView& entry) {
    apply_entry(entry, served_scans);
    return !served_scans.empty();
  });
}

void HistoryScanner::apply_entry(const storage::EntryView& entry, ServedScans& scans) {
  const auto finish_scan = [&](const OwnershipKey& key) {
    if (const auto node = scans.extract(key))
      node.mapped()->answer = make_final_answer(node.mapped()->end_offset);
  };
  const std::optional<Command> command =
      entry.kind == kCommandEntryKind ? decode_command(entry.data) : std::nullopt;
  if (const auto* fence = command ? std::get_if<FenceCommand>(&*command) : nullptr)
    return finish_scan(fence->ownership);
  const auto* seal = command ? std::get_if<SealCommand>(&*command) : nullptr;
  if (seal || entry.is_unconfirmed()) {
    for (const auto& [key, scan] : std::exchange(scans, {})) {
      const bool is_complete = seal && !seal->may_lack_entries && scan->positions.last <= entry.position;
      scan->answer =
          is_complete ? make_final_answer(scan->end_offset) : DeliveryAnswer{DeliveryState::kUnknown, {}};
    }
  }
  storage::visit_entry_records(entry, [&](std::uint64_t, const storage::Record& record) {
    const auto scan = scans.find(to_key(record));
    if (scan == scans.end()) return;
    if (const auto* delivery = std::get_if<DeliveryRecord>(&record)) {
      scan->second->end_offset = delivery->end_offset;
      return;
    }
    const OwnershipRecord::Details& details = std::get<OwnershipRecord>(record).details;
    if (const auto* activation = std::get_if<ActivationRecord>(&details))
      scan->second->end_offset = activation->begin_offset;
    if (std::holds_alternative<EndRecord>(details)) finish_scan(to_key(record));
  });
}

}  // namespace hst::replication
