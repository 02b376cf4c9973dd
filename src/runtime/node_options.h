#pragma once

#include <filesystem>
#include <string>

namespace hst::runtime {

// The command line of a node. An empty path disables its file.
struct NodeOptions {
  std::filesystem::path cluster_file;
  std::string name;
  std::filesystem::path trace_file;
  std::filesystem::path key_log_file;
  std::filesystem::path log_archive_directory;
};

}  // namespace hst::runtime
