#pragma once

#include "consensus/generation.h"

namespace hst::replication {

// The stored format in which a node without a controller remembered a log that it had left. It is only read.
struct Tombstone {
  static constexpr std::uint8_t kType = 2;
  // It is the state of this generation of its log.
  static constexpr std::uint64_t kStorageGeneration = 0;

  std::uint64_t sequence_number = 0;
  Incarnation writer;
  Generation generation;  // If the log is finished and lacks no entry, its history includes itself.
  std::optional<std::uint64_t> sealed_end_index;  // Set if the log is finished.
  HST_WIRE_FIELDS(sequence_number, writer, generation, sealed_end_index)
};

}  // namespace hst::replication
