#pragma once

#include "sim/simulator/endpoint_monitor.h"

namespace hst::sim {

// Performs one side's reads and writes on a handle that is neither frozen nor closed. The progress of the
// workload is in the connection's history, so the next owner continues it.
struct StreamWorker {
  // Writes the bytes that are due and then applies the ending. Returns when more will be due, or kNever if
  // only an event can change that.
  TimePoint write_due_bytes(TimePoint now) const;
  // Returns false on backpressure, and if the connection is closing. Requires that it is not superseded.
  bool write_up_to(std::uint64_t end_offset) const;
  // The number of bytes that the next read would consume.
  std::size_t get_read_size() const;

  EndpointMonitor& monitor;
  const HandleState& state;
};

}  // namespace hst::sim
