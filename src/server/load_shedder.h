#pragma once

#include "server/drainer.h"

namespace hst::server {

// Moves the busiest accounts that a ShedLoad selects to their next gateways. An account stays if an override
// names this node. The node's warm mark keeps the other nodes from returning them.
class LoadShedder {
 public:
  LoadShedder(const Context& context, const HandoffScheduler& scheduler, const Drainer& drainer,
              MoveOperations& operations)
      : context_(context), scheduler_(scheduler), drainer_(drainer), operations_(operations) {}

  // Replaces the previous request, whose moves in progress continue.
  void handle_request(const ShedLoad& request);

 private:
  void start_moves(bool is_request_new);

  const Context& context_;
  const HandoffScheduler& scheduler_;
  const Drainer& drainer_;
  MoveOperations& operations_;
  ShedLoad request_;
  double target_rate_ = 0;  // Of the accounts that may move.
};

}  // namespace hst::server
