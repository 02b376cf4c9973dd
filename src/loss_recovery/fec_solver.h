#pragma once

#include "loss_recovery/fec_code.h"

namespace hst::core {

// Recovers `gaps` from `symbols`, whose sums contain no other bytes. `bytes` is the stream from the first gap
// on. Returns the gaps that it has filled. The others are zero, because part of a gap could not be delivered.
OffsetRangeSet solve_gaps(const OffsetRangeSet& gaps, std::span<const FecSymbol> symbols,
                          MutableByteView bytes);

}  // namespace hst::core
