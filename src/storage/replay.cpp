#include "hst/delivery_log.h"
#include "storage/log_scanner.h"
#include "storage/posix_file_system.h"

namespace hst {

ReplaySummary replay_delivery_log(LogFileSystem& file_system, const ReplayCallback& callback) {
  // A writer that takes the lock after this test writes only to segments that are not in the earlier listing.
  const std::vector<std::uint64_t> numbers = storage::parse_segment_numbers(file_system.list_files());
  const bool is_live = file_system.is_locked();

  std::uint64_t record_count = 0;
  storage::LogSummary log =
      storage::scan_log(file_system, numbers, is_live, [&](const ReplayedRecord& record, std::uint64_t) {
        ++record_count;
        callback(record);
      });
  return {.record_count = record_count,
          .is_prefix_removed = log.is_prefix_removed,
          .damage = std::move(log.damage)};
}

ReplaySummary replay_delivery_log(const std::string& directory, const ReplayCallback& callback) {
  return replay_delivery_log(*make_posix_file_system(directory), callback);
}

}  // namespace hst
