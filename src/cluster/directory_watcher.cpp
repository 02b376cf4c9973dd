#include "cluster/directory_watcher.h"

#include <algorithm>

#include "cluster/etcd_cache.h"
#include "cluster/file_store.h"
#include "cluster/operator_store.h"
#include "support/logging.h"

namespace hst {
namespace {

// The store's watcher logs an invalid file.
std::optional<DirectoryState> load_directory_file_if_valid(const std::filesystem::path& path) try {
  return load_directory_file(path);
} catch (const std::exception&) {
  return std::nullopt;
}

// Returns the error message, which is empty on success.
std::string try_save(const std::function<void()>& save_files) try {
  save_files();
  return {};
} catch (const std::exception& error) {
  log_error("cannot save the drain marks and overrides for the next start", {{"error", error.what()}});
  return error.what();
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster,
                                   std::filesystem::path view_file, std::function<void()> change_callback,
                                   const ClusterNode* node)
    : loop_(loop),
      directory_file_(cluster.etcd ? "" : cluster.directory_file),
      view_file_(std::move(view_file)),
      stored_state_{.members = cluster.nodes},
      store_(view_file_.empty() ? std::make_unique<OperatorStore>(cluster) : open_directory_store(cluster)) {
  if (!directory_file_.empty()) {
    std::optional<DirectoryState> state = load_directory_file_if_valid(directory_file_);
    try {
      local_changes_ = saved_changes_ =
          LocalChanges::load_file(view_file_, directory_file_, state.value_or(DirectoryState{}));
    } catch (const std::exception& error) {
      log_warning("ignoring the saved drain marks and overrides", {{"error", error.what()}});
    }
    merge_directory_file(std::move(state));
  } else if (node != nullptr) {
    restore_etcd_cache(*node);
  }
  update_view();
  change_callback_ = std::move(change_callback);
  watcher_ = std::jthread([this](const std::stop_token& stop) {
    store_->watch_state(stop, [this](DirectoryState state) {
      post_to_loop([this, state = std::move(state)]() mutable { handle_stored_state(std::move(state)); });
    });
  });
}

void DirectoryWatcher::apply_change(const DirectoryChange& change, SaveCallback callback) {
  local_changes_.add_change(change);
  update_view();
  if (callback) save_callbacks_.push_back(std::move(callback));
  if (!directory_file_.empty()) return reload_directory_file();
  // An unrevoke that etcd has already reported must not hide its next revocation of the same entry.
  local_changes_.add_revocations(stored_state_);
  update_etcd_cache();
}

void DirectoryWatcher::restore_etcd_cache(const ClusterNode& node) try {
  std::optional<DirectoryState> state = load_etcd_cache(view_file_.parent_path());
  if (!state) return;
  // A node that was removed may have been published again since.
  if (std::ranges::count(state->members, node.name, &ClusterNode::name) == 0) state->members.push_back(node);
  set_stored_state(*std::move(state));
} catch (const std::exception& error) {
  log_warning("ignoring the saved copy of the directory", {{"error", error.what()}});
}

void DirectoryWatcher::update_etcd_cache() {
  if (view_file_.empty()) return;
  start_save([directory = view_file_.parent_path(), state = directory_.get_state()] {
    save_etcd_cache(directory, state);
  });
}

void DirectoryWatcher::post_to_loop(std::function<void()> task) {
  loop_.post([lifetime = std::weak_ptr{lifetime_}, task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

void DirectoryWatcher::handle_stored_state(DirectoryState state) {
  if (!directory_file_.empty()) {
    stored_state_.members = std::move(state.members);
    return reload_directory_file();
  }
  stored_state_.members = state.members;
  if (state != stored_state_) local_changes_.remove_marks_and_overrides();
  set_stored_state(std::move(state));
  update_view();
  update_etcd_cache();
}

void DirectoryWatcher::set_stored_state(DirectoryState state) {
  // The first list can be empty, and then changes nothing else in the view.
  if (!has_revocation_list_ && change_callback_) post_to_loop(change_callback_);
  stored_state_ = std::move(state);
  local_changes_.add_revocations(stored_state_);
  has_revocation_list_ = true;
}

// Only the worker's latest read counts, so no older content follows a newer one or a local change.
void DirectoryWatcher::reload_directory_file() {
  worker_.post_task([this, reload_number = ++reload_count_] {
    post_to_loop([this, reload_number, state = load_directory_file_if_valid(directory_file_)] {
      if (reload_number == reload_count_) merge_directory_file(state);
    });
  });
}

void DirectoryWatcher::merge_directory_file(std::optional<DirectoryState> state) {
  if (state) {
    state->members = std::move(stored_state_.members);
    set_stored_state(*std::move(state));
    local_changes_.remove_superseded(stored_state_);
  }
  update_view();
  if (local_changes_ != saved_changes_ || !save_callbacks_.empty()) save_local_changes();
}

void DirectoryWatcher::save_local_changes() {
  saved_changes_ = local_changes_;
  start_save([path = view_file_, changes = local_changes_] { changes.save_file(path); });
}

void DirectoryWatcher::start_save(std::function<void()> save_files) {
  worker_.post_task([this, save = std::move(save_files), callbacks = std::exchange(save_callbacks_, {})] {
    post_to_loop([callbacks, error = try_save(save)] {
      for (const SaveCallback& callback : callbacks) callback(error);
    });
  });
}

void DirectoryWatcher::update_view() {
  DirectoryState state{{}, stored_state_.drain_marks, stored_state_.overrides, stored_state_.revocations};
  state.apply_change(local_changes_.get_change());
  // One change arrives several times, and a copy of a large cluster's members takes a millisecond.
  const auto& [members, drain_marks, overrides, revocations] = directory_.get_state();
  const auto has_host_name = [](const ClusterNode& node) { return !node.named_addresses.empty(); };
  if (std::tie(drain_marks, overrides, revocations, members) ==
          std::tie(state.drain_marks, state.overrides, state.revocations, stored_state_.members) &&
      std::ranges::none_of(members, has_host_name)) {
    return;
  }
  state.members = stored_state_.members;
  addresses_.update_nodes(state.members);
  if (state == directory_.get_state()) return;
  // A drain needs its targets' current addresses, and a node that returns to service may have a new one.
  if (change_callback_ && state.drain_marks != directory_.get_state().drain_marks) refresh_addresses();
  directory_ = Directory{std::move(state)};
  if (change_callback_) change_callback_();
}

}  // namespace hst
