// The order in which retention_size removes entries: docs/internals/delivery-log.md, "Expiry".
#pragma once

#include "storage/catalog.h"
#include "storage/entry_reader.h"

namespace hst::storage {

// Repair stores old entries after new ones, so the first segment can hold the newest orders. The entries of
// one log are ordered by index, and those of different logs by time. One worker calls it; it waits for the
// disk.
class ExpiryOrder {
 public:
  ExpiryOrder(LogFileSystem& file_system, const Catalog& catalog)
      : file_system_(file_system), catalog_(catalog), reader_(file_system) {}

  // The first closed entries of a log.
  struct Prefix {
    ExtentRun run;
    SystemTime time;  // Of its last record.
  };
  // The oldest prefix. Empty if the first segment can expire whole, because no later one has older entries.
  std::optional<Prefix> find_next_prefix(std::uint64_t first_segment_number);
  // The size of the entries of `run`. It stops reading at `max_size`.
  std::uint64_t measure_size(const ExtentRun& run, std::uint64_t max_size);

 private:
  using RunKey = std::pair<Incarnation, std::uint64_t>;  // The log and the end index.

  SystemTime get_run_time(const ExtentRun& run);
  SystemTime read_run_time(const ExtentRun& run);

  const LogFileSystem& file_system_;
  const Catalog& catalog_;
  EntryReader reader_;
  // The results of read_run_time() that the current and the previous call have used.
  std::map<RunKey, SystemTime> run_times_;
  std::map<RunKey, SystemTime> previous_run_times_;
};

}  // namespace hst::storage
