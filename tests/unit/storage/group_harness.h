#pragma once

#include "storage/group_storage.h"
#include "storage/records.h"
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
struct GroupHarness : LogHarness, storage::EntryCache {
  explicit GroupHarness(std::string node_name = "a", std::uint64_t seed = 1)
      : LogHarness(seed), name(std::move(node_name)) {}
  virtual ~GroupHarness() = default;

  // Kills the running process, if there is one.
  void restart_storage() {
    log.reset();
    group.emplace(disk, config, name, *this);
  }

  // One entry and one sync for each byte.
  void append_each_byte(storage::GenerationId id, std::uint64_t index, std::string_view text) {
    for (const char& byte : text) {
      group->append_entry(id, index++, view_entry(make_entry({&byte, 1})));
      group->submit_changes();
    }
  }

  void write_closed_generation(storage::GenerationId id, std::uint64_t index, std::string_view text,
                               const std::vector<std::string>& member_names = {"a", "b", "c"}) {
    group->open_generation(id, index, member_names);
    append_each_byte(id, index, text);
    group->mark_committed(id, index + text.size());
    group->release_generation(id);
    group->flush_changes();
  }

  // The committed entries from `index` to the first gap.
  std::string read_text(Incarnation id, std::uint64_t index = 0) {
    std::string text;
    while (auto read = get_source().start_read(id, index)) {
      disk.run_due_workers();
      const std::vector<storage::Entry> entries = read->get();
      if (entries.empty()) break;
      index += entries.size();
      text += get_text(entries);
    }
    return text;
  }

  LogSource& get_source() { return group ? group->get_source() : log->get_source(); }

  storage::IndexRange get_committed_range(Incarnation id) const override {
    return {0, id == kLog ? cached_entries.size() : 0};
  }
  storage::EntryView get_entry(Incarnation, std::uint64_t index) const override {
    return view_entry(cached_entries.at(index));
  }

  storage::MemberStatus get_member_status(Incarnation) const override { return {1, 3, is_original}; }

  const std::string name;
  bool is_original = true;
  std::vector<storage::Entry> cached_entries;  // Of kLog.
  std::optional<storage::GroupStorage> group;
};

}  // namespace hst
