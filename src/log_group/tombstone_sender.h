// Restores the tombstones of a node that may have returned with an empty or old disk.
#pragma once

#include <map>
#include <set>

#include "log_group/held_log.h"
#include "log_group/tombstones.h"

namespace hst::replication {

// After each reconnection, a peer gets a Redirect for every log of which it has been a holder, as soon as it
// is no member of that log any more.
class TombstoneSender {
 public:
  TombstoneSender(GroupContext& context, const std::map<Incarnation, HeldLog>& logs,
                  const Tombstones& tombstones)
      : context_(context), logs_(logs), tombstones_(tombstones) {}

  void handle_reconnection(const Peer& peer) { reconnected_names_.insert(peer.get_name()); }
  void run_tick();

 private:
  void scan_catalog();
  // Returns false if `peer` needs a later attempt for log `id`.
  bool try_send_redirect(Peer& peer, Incarnation id);

  GroupContext& context_;
  const std::map<Incarnation, HeldLog>& logs_;
  const Tombstones& tombstones_;
  std::set<std::string> reconnected_names_;                   // Since the last scan.
  std::map<std::string, std::set<Incarnation>> unsent_logs_;  // By the name of the peer.
  TimePoint next_scan_time_ = TimePoint::min();
};

}  // namespace hst::replication
