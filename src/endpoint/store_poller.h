#pragma once

#include "endpoint/status_responder.h"

namespace hst::core {

// Drives the delivery store, and applies its commits and fences to the connections.
class StorePoller {
 public:
  StorePoller(EndpointContext& context, ConnectionTable& table, StatusResponder& status_responder,
              PeerNetwork& network);

  void advance_time();
  void submit_due_batch();
  // Requires EndpointContext::is_store_poll_due.
  void poll_store();
  void update_stall();
  TimePoint get_deadline() const;

 private:
  void handle_notice(const OwnershipNotice& notice);

  EndpointContext& context_;
  ConnectionTable& table_;
  StatusResponder& status_responder_;
  ReplicatedStore* const replicated_store_;
};

}  // namespace hst::core
