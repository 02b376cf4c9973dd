#pragma once

#include "hst/delivery_log.h"
#include "hst/endpoint_config.h"
#include "sim/simulator/scheduler.h"

namespace hst::sim {

// Each delay is drawn uniformly from zero to its maximum.
struct HostConfig {
  // The host supplies the credentials, the delivery store, the random source and the callbacks. A server has
  // a delivery log if it defers acknowledgement.
  EndpointConfig endpoint;
  bool uses_tls = false;
  Duration max_wakeup_delay{};      // Datagrams that arrive meanwhile are handled as one batch.
  Duration max_sync_delay = 200us;  // From consume() to a deferred acknowledge().
  Duration max_offer_delay{};       // From HandoffOffered to its answer.
  Duration max_freeze_delay{};      // From FreezeRequested to freeze(), if everything is acknowledged.
  double refusal_probability = 0;
  std::size_t max_state_size = 64;
  DeliveryLogConfig log{.segment_size = 16 << 10};
};

}  // namespace hst::sim
