#pragma once

#include "storage/entry_reader.h"
#include "storage/retention.h"

namespace hst::storage {

// Removes the first entries from `extent`. If they are unreadable, it removes all, also from `catalog`.
void verify_next_entries(EntryReader& reader, Extent& extent, Catalog& catalog);

// Reads the closed ranges of the finished segments, and removes the unreadable ones from the catalog, so that
// repair replaces them before a second copy fails. One worker calls it.
class Scrubber {
 public:
  // The first pass is immediate, and ends with segment `last_unread_number`: recovery has read the later
  // ones.
  Scrubber(LogFileSystem& file_system, Catalog& catalog, Retention& retention,
           std::uint64_t last_unread_number);

  static constexpr Duration kPassInterval = std::chrono::hours{24};

  // Returns the time until the next step is due. An earlier call does nothing.
  Duration run_step();

 private:
  // Returns false at the end of a pass.
  bool read_next_entries();

  LogFileSystem& file_system_;
  Catalog& catalog_;
  Retention& retention_;
  EntryReader reader_;
  std::uint64_t number_ = 0;
  std::uint64_t last_number_;
  std::vector<Extent> extents_;  // What remains of segment `number_`.
  SystemTime due_time_;
};

}  // namespace hst::storage
