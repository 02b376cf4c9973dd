// The opt-in files for debugging. See docs/operations/monitoring.md.
#pragma once

#include <filesystem>

#include "hst/endpoint_config.h"

namespace hst::runtime {

// Each callback queues one line for `path`. A thread appends whole lines, so several nodes can share a file,
// and a crash loses the queued ones. Both throw Error if `path` cannot be opened.
std::function<void(const TraceRecord&)> open_trace_file(const std::filesystem::path& path,
                                                        const std::string& node_name);
std::function<void(const KeyLogRecord&)> open_key_log_file(const std::filesystem::path& path);

}  // namespace hst::runtime
