#pragma once

#include <gmock/gmock.h>

#include "hst/delivery_log.h"
#include "hst/error.h"
#include "sim/disk/memory_disk.h"

namespace hst {

inline constexpr DeliveryAnswer kUnknownAnswer{DeliveryState::kUnknown};
inline constexpr DeliveryAnswer kPendingAnswer{DeliveryState::kPending};
inline constexpr DeliveryAnswer kNothingAnswer{DeliveryState::kNothing};

inline DeliveryAnswer make_delivered_answer(std::uint64_t end_offset) {
  return {DeliveryState::kDelivered, StreamOffset{end_offset}};
}

inline void PrintTo(const DeliveryAnswer& answer, std::ostream* output) {
  constexpr std::array kNames = {"unknown", "pending", "nothing", "delivered"};
  *output << kNames.at(static_cast<std::size_t>(answer.state))
          << " end_offset=" << answer.end_offset.get_value();
}

inline DeliveryRecord make_record(std::uint64_t connection, std::uint64_t begin_offset,
                                  std::string_view text) {
  return {ConnectionId{connection}, Epoch{1}, StreamOffset{begin_offset},
          StreamOffset{begin_offset + text.size()}, to_bytes(text)};
}

inline OwnershipId make_ownership(std::uint64_t connection, Incarnation incarnation) {
  return {ConnectionId{connection}, Epoch{1}, incarnation};
}

struct ReplayedText : ReplaySummary {
  std::string text;  // The concatenated payloads.
};

ReplayedText replay_text(auto&& source) {
  std::string text;
  const ReplaySummary summary =
      replay_delivery_log(source, [&](const ReplayedRecord& record) { text += to_text(record.payload); });
  return {summary, text};
}

inline auto match_error(const std::string& text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
}

// One node's log on a memory disk. A journal file holds five one-sector batches.
struct LogHarness {
  explicit LogHarness(std::uint64_t seed = 1) : disk(seed, [this] { return now; }) {}

  // Kills the running process, if there is one.
  Incarnation restart_log() { return log.emplace(disk, config).get_incarnation(); }

  void advance_time(Duration duration) {
    const TimePoint end = now + duration;
    for (; disk.get_next_deadline() <= end; disk.run_due_workers())
      now = std::max(now, disk.get_next_deadline());
    now = end;
  }

  // Changes the content of a killed node's files and no metadata, as a faulty device does.
  void edit_files(const std::function<void(sim::MemoryDisk::Snapshot&)>& edit) {
    log.reset();
    sim::MemoryDisk::Snapshot files = disk.take_snapshot();
    edit(files);
    disk.restore_snapshot(files, sim::MemoryDisk::RestoreMode::kBlockLevel);
  }

  std::vector<std::string> list_files(std::string_view prefix) const {
    std::vector<std::string> names = disk.list_files();
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }

  void append_text(std::uint64_t connection, std::string_view text) {
    log->append_record(make_record(connection, offsets[connection], text));
    offsets[connection] += text.size();
  }

  void commit_text(std::uint64_t connection, std::string_view text) {
    append_text(connection, text);
    log->flush_records();
  }

  void commit_each_byte(std::uint64_t connection, std::string_view text) {
    for (const char& byte : text) commit_text(connection, {&byte, 1});
  }

  DeliveryAnswer find_delivery(std::uint64_t connection, Incarnation incarnation,
                               DeliveryStore::ObservedPositions positions = {}) {
    return log->find_delivery(make_ownership(connection, incarnation), positions);
  }

  TimePoint now;
  sim::MemoryDisk disk;
  DeliveryLogConfig config{.segment_size = 4096};
  std::optional<DeliveryLog> log;
  std::map<std::uint64_t, std::uint64_t> offsets;
};

}  // namespace hst
