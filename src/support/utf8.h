#pragma once

#include <string>
#include <string_view>

namespace hst {

// `text` without the bytes that are not part of a whole UTF-8 character.
std::string remove_invalid_utf8(std::string_view text);

}  // namespace hst
