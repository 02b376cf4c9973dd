#pragma once

#include "hst/directory_store.h"

namespace hst {

// The marks, overrides and revocations of a directory file. An absent file has none. Both throw Error.
DirectoryState load_directory_file(const std::filesystem::path& path);
void write_directory_file(const std::filesystem::path& path, const DirectoryState& state);

// Membership from the cluster file; everything else from the directory file, which may be absent.
class FileStore final : public DirectoryStore {
 public:
  FileStore(std::filesystem::path cluster_file, std::filesystem::path directory_file)
      : cluster_file_(std::move(cluster_file)), directory_file_(std::move(directory_file)) {}

  DirectoryState load_state() override;
  std::int64_t save_change(const DirectoryChange& change) override;
  void watch_state(const std::stop_token& stop, const StateCallback& callback) override;

 private:
  std::filesystem::path cluster_file_;
  std::filesystem::path directory_file_;
};

}  // namespace hst
