// Converts a directory of segments to a journal and chunks: docs/internals/migration.md.
#pragma once

#include "hst/delivery_log.h"
#include "storage/recovered_generation.h"

namespace hst::storage::segments {

// Gives the locked directory the present format, also if it is empty, or finishes an interrupted conversion.
// Until that has succeeded, the segments are unchanged. `check_generations` may throw before the first
// change. Returns warnings for the operator.
std::vector<std::string> convert_directory(
    LogFileSystem& file_system, const DeliveryLogConfig& config, const std::string& node_name,
    const std::function<void(const std::vector<RecoveredGeneration>&)>& check_generations);

}  // namespace hst::storage::segments
