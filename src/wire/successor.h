#pragma once

#include <string>
#include <vector>

#include "wire/codec.h"

namespace hst::core {

// The ownership that continues another one, with what is needed to fence it in turn.
struct Successor {
  Epoch epoch;
  Incarnation log;
  std::uint64_t first_position = 0;  // Its records follow this position of `log`.
  std::uint64_t group_version = 0;
  std::vector<std::string> member_names;
  HST_WIRE_FIELDS(epoch, log, first_position, group_version, member_names)
};

}  // namespace hst::core
