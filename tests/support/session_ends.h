#pragma once

#include "storage/log_source.h"

namespace hst {

// Calls visitor(log, entry_index, record) for each committed end of a session that `source` holds.
// run_until(predicate) must run the node's workers.
void visit_session_ends(const LogSource& source, const auto& run_until, const auto& visitor) {
  std::uint64_t version = 0;
  for (const Incarnation log : source.chunks.list_changed_logs(version)) {
    const auto visit_entry = [&](std::uint64_t index, const storage::EntryView& entry) {
      visit_entry_records(entry, [&](std::uint64_t, const storage::Record& record) {
        const auto* ownership = std::get_if<OwnershipRecord>(&record);
        const auto* session = ownership ? std::get_if<SessionRecord>(&ownership->details) : nullptr;
        if (session && session->kind == SessionRecord::Kind::kEnd) visitor(log, index, *session);
      });
      return true;
    };
    for (const auto& range : source.chunks.get_indexes(log)) {
      for (std::uint64_t index = range.begin; index < range.end;) {
        auto read =
            source.chunks.start_read(log, index, [](storage::ChunkEntries entries) { return entries; })
                .value();
        run_until([&] { return storage::is_ready(read); });
        const storage::ChunkEntries entries = read.get();
        if (entries.is_empty())
          throw std::runtime_error("unreadable entry at index=" + std::to_string(index));
        entries.visit_entries(visit_entry);
        index = entries.range.end;
      }
    }
  }
}

}  // namespace hst
