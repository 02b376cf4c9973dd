// A node's copy of the directory in etcd, with which it starts. Otherwise a start while etcd is unavailable
// would forget the revocations, the drain marks and the removal of members.
#pragma once

#include <filesystem>
#include <optional>

#include "hst/directory.h"

namespace hst {

// The files are in `directory`. The first three throw Error.
DirectoryState load_cached_directory(const std::filesystem::path& directory);  // Without the members.
std::optional<DirectoryState> load_etcd_cache(const std::filesystem::path& directory);
void save_etcd_cache(const std::filesystem::path& directory, const DirectoryState& state);
// Whether the copy beside `view_file` was saved after it, and so has the node's later revocation list.
bool is_etcd_cache_newer(const std::filesystem::path& view_file);
bool has_etcd_cache(const std::filesystem::path& directory);
void remove_etcd_cache(const std::filesystem::path& directory);

}  // namespace hst
