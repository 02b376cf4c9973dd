// What retention has removed: docs/internals/delivery-log.md, "Expiry".
#pragma once

#include "storage/catalog.h"

namespace hst::storage {

// It is stored as the name of an empty file, so it changes atomically, and on a full disk too.
struct ExpiryMark {
  std::uint64_t segment_number = 0;  // A later segment that is missing was lost.
  // When the newest of the segments that were removed for their age reached retention_age. Those whose age
  // another failure domain has confirmed do not count: a holder whose clock is behind would restore them.
  SystemTime due_time;

  auto operator<=>(const ExpiryMark&) const = default;
};

std::optional<ExpiryMark> find_expiry_mark(const LogFileSystem& file_system);
// `mark` is durable when this returns.
void store_expiry_mark(LogFileSystem& file_system, const ExpiryMark& mark, const ExpiryMark& previous_mark);
void remove_expiry_marks(LogFileSystem& file_system, const std::optional<ExpiryMark>& kept_mark);

// `logs` describe a node whose mark has `due_time`. If that has not come yet, the node's clock was ahead, and
// what it calls expired counts as missing.
void discard_early_expiry(std::vector<LogDescription>& logs, SystemTime due_time, SystemTime now);

}  // namespace hst::storage
