#pragma once

#include "controller/log_records.h"
#include "controller/protocol.h"
#include "controller/span_records.h"
#include "hst/feed_client.h"

namespace hst::controller {

// The prefixes of the private records that a consumer of the feed reads.
inline std::vector<std::string> list_feed_prefixes() {
  return {std::string{kLogPrefix}, std::string{kFloorPrefix}};
}

inline CursorSummary summarize_cursor(const FeedCursor& cursor) {
  CursorSummary summary{cursor.finished_serial};
  for (const auto& [log, position] : cursor.positions) summary.listed_logs.insert(log.get_value());
  return summary;
}

// Ignores other records. Throws Error if one is malformed.
inline FeedLogUpdate decode_feed_update(const RecordMap& changes, bool is_verified,
                                        const std::vector<std::uint64_t>& passed_logs = {}) {
  FeedLogUpdate update{.is_verified = is_verified};
  for (const std::uint64_t log : passed_logs) update.passed_logs.emplace_back(log);
  for (const auto& [key, record] : changes) {
    if (record.value.empty()) continue;
    if (key.starts_with(kLogPrefix)) {
      update.records.push_back(decode_log(record.value));
    } else if (key.starts_with(kFloorPrefix)) {
      const FloorRecord floor = decode_floor(record.value);
      update.floors[floor.log] = floor.index;
    }
  }
  return update;
}

}  // namespace hst::controller
