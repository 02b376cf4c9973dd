#pragma once

#include "storage/group_storage.h"
#include "storage/records.h"
#include "storage/seal_command.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {

inline constexpr Incarnation kLog{0xa};
inline constexpr Incarnation kOtherLog{0xb};

// One delivery record, whose payload is `text`.
inline storage::Entry make_entry(std::string_view text, std::uint64_t term = 1) {
  storage::Entry entry{.term = term};
  storage::encode_record(make_record(1, 0, text), entry.data);
  return entry;
}

inline std::string get_text(const std::vector<storage::Entry>& entries) {
  std::string text;
  for (const storage::Entry& entry : entries) {
    ByteView data = entry.data;
    while (const auto record = storage::decode_record(data)) {
      if (const auto* delivery = std::get_if<DeliveryRecord>(&*record)) text += to_text(delivery->payload);
    }
  }
  return text;
}

// One node's GroupStorage on a memory disk, in place of replication. It can also run a DeliveryLog there.
struct GroupHarness : LogHarness {
  explicit GroupHarness(std::string node_name = "a", std::uint64_t seed = 1)
      : LogHarness(seed), name(std::move(node_name)) {}

  // Kills the running process, if there is one.
  void restart_storage() {
    log.reset();
    group.emplace(disk, config, name);
  }

  // One entry and one sync for each byte.
  void append_each_byte(storage::GenerationId id, std::uint64_t index, std::string_view text) {
    for (const char& byte : text) {
      group->append_entry(id, index++, view_entry(make_entry({&byte, 1})));
      group->submit_changes();
    }
  }

  // One entry for each byte, and then a seal if `is_sealed`.
  void write_chunk(storage::GenerationId id, std::uint64_t index, std::string_view text,
                   const std::string& owner_name = "a", bool is_sealed = false) {
    storage::ChunkStore& chunks = group->get_chunks();
    for (const char& byte : text) {
      storage::Entry entry = make_entry({&byte, 1});
      entry.time = group->get_time();
      chunks.append_entry(id, owner_name, index++, view_entry(entry));
    }
    if (is_sealed)
      chunks.append_entry(id, owner_name, index, view_entry(storage::make_seal_entry(0, false, {})));
    chunks.close_log(id.log);
    group->flush_changes();
  }

  // The payloads in the chunks, from `index` to the first gap.
  std::string read_text(Incarnation id, std::uint64_t index = 0) {
    std::string text;
    while (auto read = group->get_chunks().start_read(
               id, index, [](storage::ChunkEntries entries) { return entries; })) {
      group->flush_changes();
      const storage::ChunkEntries entries = read->get();
      if (entries.is_empty()) break;
      entries.visit_entries([&](std::uint64_t, const storage::EntryView& entry) {
        storage::visit_entry_records(entry, [&](std::uint64_t, const storage::Record& record) {
          if (const auto* delivery = std::get_if<DeliveryRecord>(&record)) text += to_text(delivery->payload);
        });
        return true;
      });
      index = entries.range.end;
    }
    return text;
  }

  const std::string name;
  std::optional<storage::GroupStorage> group;
};

}  // namespace hst
