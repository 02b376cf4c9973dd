// How a server tells a client the final offset of an ownership that has ended, also in an earlier process.
#pragma once

#include "hst/types.h"

namespace hst {

// One server process's ownership of one connection.
struct OwnershipId {
  ConnectionId connection;
  Epoch epoch;
  Incarnation incarnation;

  auto operator<=>(const OwnershipId&) const = default;
};

enum class DeliveryState : std::uint8_t {
  kUnknown,    // The store does not cover the ownership, or may have lost part of it.
  kPending,    // Consumed bytes are not durable yet; the client asks again.
  kNothing,    // The store covers the ownership, which delivered no byte.
  kDelivered,  // The ownership delivered the bytes up to `end_offset`.
};

struct DeliveryAnswer {
  DeliveryState state = DeliveryState::kUnknown;
  StreamOffset end_offset;

  bool operator==(const DeliveryAnswer&) const = default;
};

// The durable record of every byte range that a server consumed. DeliveryLog implements it; so can an
// application's own database. The Endpoint's thread calls it, so only commit_pending_records() may block.
class DeliveryStore {
 public:
  // The values of get_position() that an owner reported to its client.
  struct ObservedPositions {
    std::uint64_t first = 0;  // The records of all bytes that the client has in doubt follow this position.
    std::uint64_t last = 0;   // The latest: a store that ends before it is stale.
  };

  virtual ~DeliveryStore() = default;
  // Random for each process start, and durable before the Endpoint is created.
  virtual Incarnation get_incarnation() const = 0;
  // How much of the current incarnation is durable, in any unit. It never decreases.
  virtual std::uint64_t get_position() const = 0;
  // `positions` come from the client: they may affect this answer, never the store's state.
  virtual DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) = 0;
  // Without defer_acknowledgement, each poll_transmit() calls this first, so that no ACK precedes its record.
  virtual void commit_pending_records() {}
};

}  // namespace hst
