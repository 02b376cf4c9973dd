#pragma once

#include <memory>
#include <vector>

#include "hst/replicated_store.h"

namespace hst::sim {

// What an Endpoint and its store have told each other.
struct StoreObservations {
  std::uint64_t submitted_position = 0;
  std::uint64_t committed_position = 0;
  bool has_open_batch = false;
  bool is_batch_delayed = false;  // The open batch has outlasted a poll_transmit().
  DeliveryRecord last_record;     // Its payload is in `last_payload`.
  Bytes last_payload;
  // The fenced ownerships of this incarnation, whose later records are void.
  std::vector<std::pair<OwnershipId, DeliveryAnswer>> fences;
};

// Each returns a store that forwards every call to `store` and updates `observations`.
std::unique_ptr<DeliveryStore> monitor_store(DeliveryStore& store, StoreObservations& observations);
std::unique_ptr<ReplicatedStore> monitor_store(ReplicatedStore& store, StoreObservations& observations);

}  // namespace hst::sim
