#include "cluster/directory_watcher.h"

#include "cluster/file_store.h"
#include "support/logging.h"

namespace hst {
namespace {

// Returns the error message, which is empty on success.
std::string update_view_file(const std::filesystem::path& path, const std::optional<DirectoryState>& state) {
  if (path.empty()) return {};
  try {
    if (state) {
      write_directory_file(path, *state);
    } else {
      remove(path);
    }
    return {};
  } catch (const std::exception& error) {
    log_error("cannot save the drain marks and overrides for the next start", {{"error", error.what()}});
    return error.what();
  }
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(EventLoop& loop, const ClusterConfig& cluster,
                                   const std::filesystem::path& view_file,
                                   std::function<void()> change_callback)
    : loop_(loop),
      directory_file_(cluster.directory_file),
      view_file_(cluster.etcd ? "" : view_file),
      change_callback_(std::move(change_callback)),
      stored_state_{.members = cluster.nodes},
      placement_(stored_state_),
      store_(open_directory_store(cluster)),
      watcher_([this, &loop](const std::stop_token& stop) {
        store_->watch_state(stop, [&](DirectoryState state) {
          loop.post([this, stop, state = std::move(state)] {
            // The callback may outlive this object, whose destructor requests the stop.
            if (!stop.stop_requested()) handle_stored_state(state);
          });
        });
      }) {
  if (is_view_file_newer()) restore_view();
}

void DirectoryWatcher::apply_change(const DirectoryChange& change, SaveCallback callback) {
  DirectoryState state = placement_.get_state();
  state.apply_change(change);
  set_state(state);
  save_view(std::move(state), std::move(callback));
}

bool DirectoryWatcher::is_view_file_newer() const {
  std::error_code error;  // An absent file has the earliest time.
  return last_write_time(view_file_, error) > last_write_time(directory_file_, error);
}

void DirectoryWatcher::restore_view() {
  try {
    DirectoryState state = load_directory_file(view_file_);
    state.members = stored_state_.members;
    placement_ = Directory{std::move(state)};
    is_restored_ = true;
  } catch (const std::exception& error) {
    log_warning("ignoring the saved drain marks and overrides", {{"error", error.what()}});
  }
}

// Without a shared store, marks and overrides arrive only through apply_change. A new cluster file must not
// discard them, or it would put a drained node back into service.
void DirectoryWatcher::handle_stored_state(const DirectoryState& state) {
  const bool is_membership_change = state.members != stored_state_.members &&
                                    state.drain_marks == stored_state_.drain_marks &&
                                    state.overrides == stored_state_.overrides;
  stored_state_ = state;
  const bool keeps_view = std::exchange(is_restored_, false) ? is_view_file_newer() : is_membership_change;
  if (!keeps_view) save_view(std::nullopt);
  const DirectoryState& source = keeps_view ? placement_.get_state() : state;
  set_state({state.members, source.drain_marks, source.overrides});
}

void DirectoryWatcher::set_state(DirectoryState state) {
  if (state == placement_.get_state()) return;
  placement_ = Directory{std::move(state)};
  if (change_callback_) change_callback_();
}

void DirectoryWatcher::save_view(std::optional<DirectoryState> state, SaveCallback callback) {
  auto save = [&loop = loop_, path = view_file_, state = std::move(state), callback = std::move(callback),
               stop = watcher_.get_stop_token(), previous_save = std::move(last_save_)]() mutable {
    if (previous_save.valid()) previous_save.get();
    const std::string error = update_view_file(path, state);
    loop.post([stop, callback, error] {
      if (callback && !stop.stop_requested()) callback(error);
    });
  };
  // Another thread waits for the disk, so that orders do not.
  last_save_ = std::async(std::launch::async, std::move(save));
}

}  // namespace hst
