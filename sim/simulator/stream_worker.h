#pragma once

#include "hst/endpoint.h"
#include "sim/simulator/connection_history.h"

namespace hst::sim {

// Performs one side's reads and writes on a handle that is neither frozen nor closed. The progress of the
// workload is in `history`, so the next owner continues it.
struct StreamWorker {
  // Writes the bytes that are due and then applies the ending. Returns when more will be due, or kNever if
  // only an event can change that.
  TimePoint write_due_bytes(TimePoint now) const;
  // Returns false on backpressure, and if the connection is closing.
  bool write_up_to(std::uint64_t end_offset) const;
  // The number of bytes that the next read would consume.
  std::size_t get_read_size() const;
  void consume_bytes(std::size_t size) const;

  Endpoint& endpoint;
  ConnectionHandle handle;
  ConnectionHistory& history;
  Side side;
};

}  // namespace hst::sim
