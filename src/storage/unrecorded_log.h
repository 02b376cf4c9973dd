#pragma once

#include "storage/entry.h"

namespace hst::storage {

// What a directory knows of a log that may have no record at the controller: a log of a converted directory,
// or of a DeliveryLog. It is the state of the generation {log, kGeneration}, which a node releases once the
// record includes it.
struct UnrecordedLog {
  static constexpr std::uint64_t kGeneration = UINT64_MAX - 2;
  static constexpr std::uint8_t kType = 254;  // No state of a log group has it.

  // The nodes that may hold a part. The owner's is the first. Empty if only this directory has held the log.
  std::vector<std::string> holder_names;
  bool is_unreplicated = false;     // It never had a log group, and its entries name no predecessors.
  std::uint64_t expired_index = 0;  // A holder's retention has removed entries up to this index.
  std::uint64_t end_index = 0;      // Follows the seal. Zero unless the log is known to have ended.
  std::optional<std::uint64_t> end_position;  // Of a seal without a loss.
  bool may_lack_entries = false;
  HST_WIRE_FIELDS(holder_names, is_unreplicated, expired_index, end_index, end_position, may_lack_entries)
};

}  // namespace hst::storage
