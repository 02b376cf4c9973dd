#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace hst {

// Expands "gateway-[0-29]" (inclusive), "gateway-[0,2,5-7]", a plain name, or a comma-separated list of
// those. Each name appears once, in order of first mention. Throws Error, also above 100,000 names.
std::vector<std::string> expand_node_range(std::string_view text);
std::vector<std::string> expand_node_ranges(const std::vector<std::string>& texts);

}  // namespace hst
