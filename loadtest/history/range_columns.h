// The stored form of the ranges of a history's log copies. Each field is a column of differences from the
// connection's previous range, because a connection has a range in each generation of a log, and a column of
// small numbers compresses better and parses faster than rows.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "loadtest/history/history.h"

namespace hst::history {

nlohmann::json encode_ranges(const std::vector<LogCopy>& copies);
// Appends each copy's ranges. Throws nlohmann::json::exception if `document` is inconsistent.
void decode_ranges(const nlohmann::json& document, std::vector<LogCopy>& copies);

}  // namespace hst::history
