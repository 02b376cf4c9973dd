#include "support/utf8.h"

#include <nlohmann/json.hpp>

namespace hst {

std::string remove_invalid_utf8(std::string_view text) {
  return nlohmann::json::parse(nlohmann::json(text).dump(/*indent=*/-1, ' ', /*ensure_ascii=*/false,
                                                         nlohmann::json::error_handler_t::ignore))
      .get<std::string>();
}

}  // namespace hst
