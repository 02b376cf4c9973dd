#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "cluster/local_changes.h"
#include "cluster/member_address_filter.h"
#include "cluster/pending_changes.h"
#include "hst/address_watcher.h"
#include "hst/directory_store.h"
#include "hst/event_loop.h"
#include "support/background_worker.h"

namespace hst {

// A node's view of the directory: the store's state, which background threads keep current, with the node's
// LocalChanges and, with etcd, its PendingChanges. While the store is unavailable or invalid, its last state
// stays; the first is the saved one, or the cluster file's membership. Only the constructor and the
// destructor wait for a disk.
class DirectoryWatcher {
 public:
  // `error` is empty on success.
  using SaveCallback = std::function<void(const std::string& error)>;

  // `change_callback` runs on `loop` after each change of the view, never inside this constructor.
  // `view_file` keeps the local changes across restarts, as the directory file may not be shared. With etcd,
  // the whole view is saved beside it, and the process of `node` starts from that. It is empty for an
  // operator's program.
  DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster, std::filesystem::path view_file,
                   std::function<void()> change_callback, const ClusterNode* node = nullptr);
  ~DirectoryWatcher() { loop_.cancel_timer(expiry_timer_); }

  // Valid until the next change: keep node names across callbacks, not pointers.
  const Directory& get_directory() const { return directory_; }
  // False while the view is only the cluster file's membership. Its change counts as one of the view.
  bool has_revocation_list() const { return has_revocation_list_; }
  // Whether a saved file, which may have had revocations, was unreadable at the start.
  bool has_damaged_file() const { return has_damaged_file_; }
  // Whether the node's disk had its revocations at the start: it was neither empty nor damaged, and no
  // earlier process ended between such a start and confirm_revocations().
  bool has_saved_revocations() const { return has_saved_revocations_; }
  // Whether they were also confirmed as complete.
  bool has_complete_revocations() const { return has_complete_revocations_; }
  // Makes the current revocations count as saved at the next start.
  void confirm_revocations(bool is_complete);
  const LocalChanges& get_local_changes() const { return local_changes_; }
  // False with etcd, and while the directory file may be what revokes `entry`, since it has no timestamps.
  bool may_copy_unrevoke(const std::string& entry) const;
  void add_copied_commands(const std::map<std::string, RevocationCommand>& commands);
  // Both are as in LocalChanges, and only for a directory file.
  void add_lifted_entries(const std::map<std::string, RevisionRange>& entries);
  void add_newer_overrides(const RevocationList& list);
  // Adds a local change. With etcd, which every node shares, only a revocation outlasts the PendingChanges.
  // `callback` runs later, on the loop, when the view file is synced or has failed.
  void apply_change(const DirectoryChange& change, SaveCallback callback = {});
  // Resolves the members' host names now, in the background.
  void refresh_addresses() { addresses_.request_refresh(); }

 private:
  // Thread-safe. `task` does not run after this object's destruction.
  void post_to_loop(std::function<void()> task);
  void handle_stored_state(DirectoryState state);
  void set_stored_state(DirectoryState state);
  void reload_directory_file();
  // `state` is empty if the directory file is invalid.
  void merge_directory_file(std::optional<DirectoryState> state);
  void save_local_changes();
  void restore_local_changes(const DirectoryState& stored);
  void check_saved_revocations();
  void import_etcd_revocations();
  void discard_etcd_cache();
  void restore_etcd_cache(const ClusterNode& node);
  // Applies the stored state and the pending changes to the node's revocations, and updates the view.
  void merge_etcd_state();
  void schedule_expiry(TimePoint earliest_time);
  // Reads etcd, and removes the expired changes if the watch has reported the same state.
  void check_expired_changes();
  void update_etcd_cache();
  // Runs `save_files` on the worker, and then the waiting SaveCallbacks on the loop.
  void start_save(std::function<void()> save_files);
  void update_view();

  EventLoop& loop_;
  const std::filesystem::path directory_file_;  // Empty with etcd.
  const std::filesystem::path view_file_;
  const bool has_log_;
  std::function<void()> change_callback_;
  DirectoryState stored_state_;
  std::optional<MemberAddressFilter> address_filter_;  // Only for a node with etcd.
  // The process's own entry until etcd answers, if the saved list lacks it. It must not pass for that list's.
  std::optional<ClusterNode> unlisted_node_;
  bool has_revocation_list_ = false;
  LocalChanges local_changes_;
  LocalChanges saved_changes_;
  bool has_damaged_file_ = false;
  bool has_saved_revocations_ = false;
  bool has_complete_revocations_ = false;
  PendingChanges pending_changes_;
  TimerId expiry_timer_;
  bool is_expiry_scheduled_ = false;
  std::vector<SaveCallback> save_callbacks_;
  std::uint64_t reload_count_ = 0;
  Directory directory_{stored_state_};
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::unique_ptr<DirectoryStore> store_;
  AddressWatcher addresses_{[this] { post_to_loop([this] { update_view(); }); }};
  BackgroundWorker worker_;
  // For check_expired_changes(). A store is not thread-safe, and a silent etcd must not delay a save.
  std::unique_ptr<DirectoryStore> expiry_store_;
  BackgroundWorker expiry_worker_;
  std::jthread watcher_;
};

}  // namespace hst
