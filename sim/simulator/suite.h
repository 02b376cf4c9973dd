#pragma once

#include <cstdint>

namespace hst::sim {

// The kind of run that a seed selects.
enum class Suite : std::uint8_t {
  kTransport,  // The model application, with one copy of each log.
  kCalls,      // The same, interleaved with random sequences of Endpoint calls.
};

}  // namespace hst::sim
