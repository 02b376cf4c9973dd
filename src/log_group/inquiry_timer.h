#pragma once

#include "consensus/peer_table.h"

namespace hst::replication {

// Schedules the inquiries by which a node finds out that it has missed the end of its generation. Links are
// reliable, so that takes a disturbance, and the inquiries become rare without one.
class InquiryTimer {
 public:
  // Call it in every tick.
  bool poll_due(TimePoint now, bool is_group_disturbed) {
    if (is_group_disturbed) interval_ = PeerTable::kHeartbeatInterval;
    if (now < inquiry_time_ + interval_) return false;
    inquiry_time_ = now;
    interval_ = std::clamp(2 * interval_, PeerTable::kHeartbeatInterval, PeerTable::kQuietInterval);
    return true;
  }

 private:
  TimePoint inquiry_time_ = TimePoint::min();
  Duration interval_{};
};

}  // namespace hst::replication
