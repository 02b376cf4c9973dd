#pragma once

#include <map>

#include "replication/peer_table.h"
#include "storage/log_source.h"

namespace hst::replication {

// Tells the feed until when each peer has certainly been running.
class ContactWitness {
 public:
  // Call it in each tick.
  void observe_peers(const PeerTable& peers, const Schedule& schedule) {
    // Messages that were queued during a pause of this process arrive within this time after it.
    constexpr Duration kQueueDrainTime = 500ms;
    constexpr Duration kMinPause = 1s;
    const TimePoint driver_time = schedule.get_driver_time();
    if (previous_ && driver_time - previous_->driver_time < Schedule::kTickInterval) return;
    const auto previous = std::exchange(previous_, Observation{schedule.get_time(), driver_time});
    if (!previous) return;
    for (const auto& [name, peer] : peers.get_peers()) {
      if (peer.get_receive_time() > std::max(previous->time, queue_end_time_))
        contact_times_[name] = previous->driver_time;
    }
    if (driver_time - previous->driver_time >= kMinPause)
      queue_end_time_ = schedule.get_time() + kQueueDrainTime;
  }

  std::vector<storage::PeerContact> list_contacts(const Schedule& schedule) const {
    std::vector<storage::PeerContact> contacts;
    for (const auto& [name, time] : contact_times_)
      contacts.push_back({name, schedule.get_driver_time() - time});
    return contacts;
  }

 private:
  struct Observation {
    TimePoint time;
    TimePoint driver_time;
  };

  std::optional<Observation> previous_;
  TimePoint queue_end_time_ = TimePoint::min();
  std::map<std::string, TimePoint> contact_times_;  // In the driver's time, which includes pauses.
};

}  // namespace hst::replication
