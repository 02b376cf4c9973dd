#pragma once

#include <cstdint>

namespace hst::storage {

enum class Urgency : std::uint8_t {
  kLazy,       // Waits briefly for another submission, to share its sync.
  kNormal,     // Waits only for the running sync.
  kImmediate,  // The caller is blocked.
};

struct RunningCommit {
  std::uint64_t position = 0;
  std::uint64_t write_size = 0;  // Of its batch, and of the spare if it has had to wait for that.
};

}  // namespace hst::storage
