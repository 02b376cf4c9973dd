// The JSON forms of the messages about spans. The decoders throw nlohmann::json::exception.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "hst/span_types.h"

namespace hst {

void to_json(nlohmann::json& value, const HolderReport& report);
void from_json(const nlohmann::json& value, HolderReport& report);
void to_json(nlohmann::json& value, const SpanStatus& status);
void from_json(const nlohmann::json& value, SpanStatus& status);

}  // namespace hst
