// Retention without a controller: that of a DeliveryLog, and of a node that starts on a full disk.
#pragma once

#include "storage/chunks/chunk_store.h"
#include "storage/disk_history.h"

namespace hst::storage {

struct ExpiryInput {
  const DiskHistory& history;    // It orders the directory's own logs, whatever the clock has done.
  std::uint64_t other_size = 0;  // Counts against retention_size too.
  SystemTime now;
  bool sets_floors = true;  // Otherwise the chunks are only removed.
};

// Whether a start should first expire chunks. An archive is on the same disk, so that would free nothing.
bool lacks_start_space(const LogFileSystem& file_system);

// Raises the floors above the chunks that exceed retention_age, and above the oldest ones beyond
// retention_size.
void expire_due_chunks(ChunkStore& chunks, const DeliveryLogConfig& config, const ExpiryInput& input);

}  // namespace hst::storage
