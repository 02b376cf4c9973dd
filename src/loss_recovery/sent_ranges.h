#pragma once

#include "base/range_set.h"

namespace hst::core {

// What a sender knows about the arrival of the offsets that it has sent.
struct SentRanges {
  OffsetRangeSet unreceived;  // Not known to have arrived.
  OffsetRangeSet lost;        // The unreceived offsets that await retransmission.

  void mark_received(OffsetRange range) {
    unreceived.erase(range);
    lost.erase(range);
  }
  void mark_lost(OffsetRange range) {
    unreceived.visit_intersection(range, [this](OffsetRange part) { lost.insert(part); });
  }
};

}  // namespace hst::core
