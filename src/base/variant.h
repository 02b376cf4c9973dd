#pragma once

#include <cstdlib>
#include <string_view>

namespace hst::core {

// Whether HST_VARIANT selects the alternative design `name` (journal/handoff-trade-offs.md).
inline bool is_variant(std::string_view name) {
  static const char* const variant = std::getenv("HST_VARIANT");
  return variant != nullptr && name == variant;
}

}  // namespace hst::core
