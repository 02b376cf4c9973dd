// What a party to a handoff uses of its connection and its endpoint.
#pragma once

#include "handoff/vote_exchange.h"
#include "hst/endpoint_config.h"
#include "hst/events.h"
#include "stream/stream.h"

namespace hst::core {

// The last batch of records that a connection's output depends on.
struct LastBatch {
  LogPosition position;  // After the batch.
  bool is_committed = true;
};

// A connection that moved to a target whose log has ended would fail there.
inline Reason get_storage_refusal() {
  return {ReasonCode::kStorageUnavailable, "the node cannot reach a majority of its log group"};
}

class HandoffHost {
 public:
  virtual ~HandoffHost() = default;
  virtual const EndpointConfig& get_config() const = 0;
  virtual ConnectionHandle get_handle() const = 0;
  // See Endpoint::get_queue_delay().
  virtual Duration get_endpoint_queue_delay() const = 0;
  virtual Stream& get_stream() = 0;
  virtual EpochVotes& get_votes() = 0;
  virtual void emit_event(Event::Details details) = 0;
  // Fills in the time and the connection.
  virtual void trace_transition(TraceRecord record) = 0;
  virtual bool can_commit() const = 0;
  // Empty until that batch is submitted.
  virtual std::optional<LastBatch> find_last_batch() const = 0;

  bool is_last_batch_committed() const {
    const std::optional<LastBatch> batch = find_last_batch();
    return batch && batch->is_committed;
  }
};

}  // namespace hst::core
