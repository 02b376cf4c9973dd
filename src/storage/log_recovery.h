// Reads what earlier incarnations left in a locked directory: docs/internals/delivery-log.md, "Recovery".
#pragma once

#include <map>

#include "storage/catalog.h"
#include "storage/delivery_index.h"
#include "storage/log_scanner.h"
#include "storage/process_history.h"
#include "storage/recovered_generation.h"

namespace hst::storage {

struct RecoveredLog {
  std::vector<SegmentSummary> segments;  // Oldest first.
  std::uint64_t last_unread_number = 0;  // Of the newest segment that recovery has not read whole.
  std::vector<std::uint64_t> unused_segment_numbers;
  std::uint64_t next_segment_number = 0;
  Predecessor predecessor;
  std::map<Incarnation, DeliveryIndex> indexes;  // Of the complete incarnations without replication.
  std::vector<RecoveredGeneration> generations;
  DiskHistory history;
  ProcessHistory processes;  // Unlike `history`, it includes the segments that recovery does not scan.
  std::vector<std::string> warnings;
};

// Fills `catalog`, which is empty. It changes no file.
RecoveredLog recover_log(LogFileSystem& file_system, const DeliveryLogConfig& config, Catalog& catalog);

}  // namespace hst::storage
