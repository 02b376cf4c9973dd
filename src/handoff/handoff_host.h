// What a party to a handoff uses of its connection and its endpoint.
#pragma once

#include "handoff/vote_exchange.h"
#include "hst/endpoint_config.h"
#include "hst/events.h"
#include "stream/stream.h"

namespace hst::core {

class HandoffHost {
 public:
  virtual ~HandoffHost() = default;
  virtual const EndpointConfig& get_config() const = 0;
  virtual ConnectionHandle get_handle() const = 0;
  // How long this process has recently waited for a core.
  virtual Duration get_scheduling_delay() const = 0;
  virtual Stream& get_stream() = 0;
  virtual EpochVotes& get_votes() = 0;
  virtual void emit_event(Event::Details details) = 0;
  // Fills in the time and the connection.
  virtual void trace_transition(TraceRecord record) = 0;
  // The position of the log, once every record that the connection's output depends on is committed.
  virtual std::optional<LogPosition> find_committed_position() const = 0;
};

}  // namespace hst::core
