#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <thread>

#include "hst/directory.h"
#include "hst/directory_store.h"
#include "hst/event_loop.h"

namespace hst {

// A node's view of the directory, which a background thread keeps current. While the store is unavailable
// or invalid, the last view stays; the first is the cluster file's membership.
class DirectoryWatcher {
 public:
  // `error` is empty on success.
  using SaveCallback = std::function<void(const std::string& error)>;

  // `change_callback` runs on `loop` after each change of the view, never inside this constructor.
  // `view_file` keeps the result of apply_change across restarts, as the directory file may not be shared.
  DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster, const std::filesystem::path& view_file,
                   std::function<void()> change_callback);

  // Valid until the next change: keep node names across callbacks, not pointers.
  const Directory& get_directory() const { return placement_; }
  // Changes only this view, until the store's marks or overrides are next written. For
  // UpdateDirectoryRequest. `callback` runs later, on the loop, when the view file is synced or has failed.
  void apply_change(const DirectoryChange& change, SaveCallback callback = {});

 private:
  bool is_view_file_newer() const;
  void restore_view();
  void handle_stored_state(const DirectoryState& state);
  void set_state(DirectoryState state);
  // Writes `state` to the view file, or removes that file for nullopt, after all earlier saves.
  void save_view(std::optional<DirectoryState> state, SaveCallback callback = {});

  EventLoop& loop_;
  std::filesystem::path directory_file_;
  std::filesystem::path view_file_;  // Empty with etcd, which every node shares.
  std::function<void()> change_callback_;
  DirectoryState stored_state_;
  Directory placement_;
  bool is_restored_ = false;  // From the view file, until the first stored state arrives.
  std::future<void> last_save_;
  std::unique_ptr<DirectoryStore> store_;
  std::jthread watcher_;
};

}  // namespace hst
