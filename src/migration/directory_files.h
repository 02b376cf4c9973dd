// Readers of the directory files of releases without a controller. These formats no longer change.
#pragma once

#include <filesystem>

#include "migration/imported_entries.h"

namespace hst {

// The file that `hst ctl` wrote, or a node's copy of etcd.
struct DirectoryFile {
  std::filesystem::path path;
  ImportedEntries entries;
  std::int64_t revision = 0;  // Zero if it has no "# revision" comment.
};

// An absent file has no entries. Throws Error for an invalid one.
DirectoryFile read_directory_file(const std::filesystem::path& path);

// The entries with which the node in `log_directory` would have started, before any answer of etcd. It logs
// and skips a damaged file.
ImportedEntries read_node_view(const std::filesystem::path& log_directory,
                               const std::filesystem::path& directory_file_path, bool has_etcd);

}  // namespace hst
