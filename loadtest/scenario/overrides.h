#pragma once

#include <string>
#include <vector>

namespace hst::scenario {

// Returns the TOML document `text` with each "KEY=VALUE" of `assignments` applied. KEY is a dotted TOML key,
// in which a number selects an element of an array. A VALUE that is not valid TOML is a string. Without
// assignments, `text` is returned unchanged. Throws Error(kInvalidArgument).
std::string apply_overrides(const std::string& text, const std::vector<std::string>& assignments);

}  // namespace hst::scenario
