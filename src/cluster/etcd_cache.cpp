#include "cluster/etcd_cache.h"

#include "cluster/file_store.h"
#include "hst/cluster_file.h"
#include "support/files.h"

namespace hst {
namespace {

constexpr const char* kCachedMembersFile = "etcd-members.toml";
constexpr const char* kCachedDirectoryFile = "etcd-directory.toml";
// A comment, so that earlier releases can read the file.
constexpr const char* kPublishedHeader = "# published\n";

}  // namespace

bool has_etcd_cache(const std::filesystem::path& directory) {
  std::error_code error;
  return exists(directory / kCachedDirectoryFile, error);
}

void remove_etcd_cache(const std::filesystem::path& directory) {
  remove(directory / kCachedDirectoryFile);
  remove(directory / kCachedMembersFile);
}

DirectoryState load_cached_directory(const std::filesystem::path& directory) {
  return load_directory_file(directory / kCachedDirectoryFile);
}

std::optional<DirectoryState> load_etcd_cache(const std::filesystem::path& directory) {
  if (!exists(directory / kCachedDirectoryFile)) return std::nullopt;
  DirectoryState state = load_cached_directory(directory);
  state.members = read_cluster_nodes(TomlValue::load_file(directory / kCachedMembersFile), {});
  state.has_published_members = read_file(directory / kCachedMembersFile).starts_with(kPublishedHeader);
  return state;
}

bool is_etcd_cache_newer(const std::filesystem::path& view_file) {
  std::error_code error;  // An absent file has the earliest time.
  return last_write_time(view_file.parent_path() / kCachedDirectoryFile, error) >
         last_write_time(view_file, error);
}

void save_etcd_cache(const std::filesystem::path& directory, const DirectoryState& state) {
  write_file_atomically(
      directory / kCachedMembersFile,
      (state.has_published_members ? kPublishedHeader : "") + format_cluster_nodes(state.members));
  write_directory_file(directory / kCachedDirectoryFile, state);
}

}  // namespace hst
