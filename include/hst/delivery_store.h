// Where an Endpoint records what a server consumed, and finds the final offset of an ownership that has
// ended.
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

// The owner of `epoch` consumed the stream bytes [begin_offset, end_offset).
struct DeliveryRecord {
  static constexpr std::size_t kMaxPayloadSize = std::size_t{1} << 30;

  ConnectionId connection;
  Epoch epoch;
  StreamOffset begin_offset;
  StreamOffset end_offset;
  ByteView payload;  // What the application passed to Endpoint::consume().
};

// The durable record of every byte range that a server consumed. DeliveryLog implements it; so can an
// application's own database. It serves one Endpoint, whose thread calls it, so no call may wait for a disk.
class DeliveryStore {
 public:
  // Committed positions that an owner reported to its client.
  struct ObservedPositions {
    std::uint64_t first = 0;  // The records of all bytes that the client has in doubt follow this position.
    std::uint64_t last = 0;   // The latest: a store that ends before it is stale.
  };

  virtual ~DeliveryStore() = default;
  // Random for each process start, and durable before the Endpoint is created.
  virtual Incarnation get_incarnation() const = 0;

  // Adds a copy of `record` to the open batch.
  virtual void append_record(const DeliveryRecord& record) = 0;
  // Starts to commit the open batch, which is not empty. Returns the committed position from which on that
  // batch and all earlier ones are durable. Consecutive batches may share a position.
  virtual std::uint64_t submit_batch() = 0;
  // How much of the current incarnation is durable, in any unit. It never decreases. Throws Error if a
  // submitted batch can never commit.
  virtual std::uint64_t poll_committed_position() = 0;
  // The store calls `callback`, on any thread, whenever poll_committed_position() has a new result. An empty
  // `callback` ends the calls: none is running when this returns.
  virtual void set_commit_callback(std::function<void()> callback) = 0;

  // `positions` come from the client: they may affect this answer, never the store's state.
  virtual DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) = 0;
};

}  // namespace hst
