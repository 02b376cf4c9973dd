#pragma once

#include <cstdint>

namespace hst::sim {

// The kind of run that a seed selects.
enum class Suite : std::uint8_t {
  kTransport,  // The model application, with one copy of each log.
  kCalls,  // The same, interleaved with random sequences of Endpoint calls. Half of its seeds are replicated.
  kReplication,  // The model application, with replicated logs and clients that resume.
  kMachines,     // The same, on machines with several servers that start, fail and lose their disks together.
};

}  // namespace hst::sim
