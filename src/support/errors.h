#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "hst/error.h"

namespace hst {

// For an invalid argument or file. The program exits with status 2.
template <typename... Arguments>
[[noreturn]] void throw_invalid_input(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kInvalidArgument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Throws "`operation`: text of errno". The program exits with status 1.
[[noreturn]] void throw_from_errno(std::string_view operation);

// Returns `; did you mean "X"?` for the candidate nearest to `name`, or an empty string if none is near.
std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates);

}  // namespace hst
