#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace hst::history {

struct NodeLogs {
  std::string name;
  bool is_gateway = true;
  // The node's log directory and any copies of it, in any order. A record that several hold counts once.
  std::vector<std::filesystem::path> directories;
};

// Reduces the delivery logs of stopped nodes, in parallel, and writes logs-INDEX.history.
void summarize_logs(const std::vector<NodeLogs>& nodes, const std::filesystem::path& output_directory,
                    std::uint64_t machine_index);

}  // namespace hst::history
