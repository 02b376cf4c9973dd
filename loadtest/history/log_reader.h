#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace hst::history {

struct LogDisk {
  std::string node_name;
  std::filesystem::path directory;
  std::filesystem::path archive_directory;  // The segments that retention has moved out of `directory`.
};

// Reduces the delivery logs of stopped nodes, in parallel, and writes logs-INDEX.history.
void summarize_logs(const std::vector<LogDisk>& disks, const std::filesystem::path& output_directory,
                    std::uint64_t machine_index);

}  // namespace hst::history
