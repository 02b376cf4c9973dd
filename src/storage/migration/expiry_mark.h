// What retention has removed: docs/internals/migration.md.
#pragma once

#include "hst/log_file_system.h"

namespace hst::storage::segments {

// It is stored as the name of an empty file, so it changes atomically, and on a full disk too.
struct ExpiryMark {
  std::uint64_t segment_number = 0;  // A later segment that is missing was lost.
  // When the newest of the segments that were removed for their age reached retention_age. Those whose age
  // another failure domain has confirmed do not count: a holder whose clock is behind would restore them.
  SystemTime due_time;

  auto operator<=>(const ExpiryMark&) const = default;
};

std::optional<ExpiryMark> find_expiry_mark(const LogFileSystem& file_system);

// Whether the node's clock was ahead when it stored `mark`. What it calls expired then counts as missing.
bool is_expiry_early(const ExpiryMark& mark, SystemTime now);

}  // namespace hst::storage::segments
