// Reads the snapshot with which each generation began before there were passes.
#pragma once

#include <optional>

#include "hst/types.h"

namespace hst::replication {

// `index` follows that of the snapshot's entry. Empty if `snapshot` is invalid.
std::optional<Bytes> convert_snapshot_to_pass(ByteView snapshot, std::uint64_t index);

}  // namespace hst::replication
