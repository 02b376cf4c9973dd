#pragma once

#include "server/drainer.h"

namespace hst::server {

// Hands accounts to gateways with room when this gateway stays overloaded (protocol.md, "Shedding").
class LoadShedder {
 public:
  LoadShedder(const Context& context, HandoffScheduler& scheduler, const Drainer& drainer)
      : context_(context), scheduler_(scheduler), drainer_(drainer) {}

  // Call it in each iteration.
  void check_load();

 private:
  struct Overload {
    TimePoint start_time;
    // Of the current period of overload_timeout.
    TimePoint period_start_time;
    Duration peak_delay{};
    bool has_requested_moves = false;
  };

  // Requests the moves of the busiest accounts, which have `share` of the load.
  void shed_accounts(double share);

  const Context& context_;
  HandoffScheduler& scheduler_;
  const Drainer& drainer_;
  std::optional<Overload> overload_;
  LoadMonitor peer_load_;  // Sampled while this gateway has no room.
};

}  // namespace hst::server
