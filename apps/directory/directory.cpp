#include "apps/directory/directory.h"

#include "apps/common/logging.h"
#include "apps/directory/file_store.h"

namespace hst {

Directory::Directory(EventLoop& loop, const ClusterConfig& cluster, const std::filesystem::path& view_file,
                     std::function<void()> change_callback)
    : view_file_(cluster.etcd ? "" : view_file),
      store_(open_directory_store(cluster)),
      view_(std::make_shared<View>(View{.stored_state = {.members = cluster.nodes},
                                        .placement = Placement{{.members = cluster.nodes}},
                                        .change_callback = std::move(change_callback)})),
      watcher_([this, &loop, weak_view = std::weak_ptr{view_}](const std::stop_token& stop) {
        store_->watch_state(stop, [&](DirectoryState state) {
          loop.post([weak_view, state = std::move(state)] {
            if (const auto view = weak_view.lock()) view->handle_stored_state(state);
          });
        });
      }) {
  restore_view(cluster);
}

void Directory::restore_view(const ClusterConfig& cluster) {
  std::error_code error;  // An absent file has the earliest time.
  if (last_write_time(view_file_, error) <= last_write_time(cluster.directory_file, error)) return;
  DirectoryState state = load_directory_file(view_file_);
  state.members = cluster.nodes;
  view_->placement = Placement{std::move(state)};
  view_->is_restored = true;
}

void Directory::apply_change(const DirectoryChange& change) {
  DirectoryState state = get_placement().get_state();
  state.apply_change(change);
  view_->set_state(state);
  if (view_file_.empty()) return;
  // Another thread waits for the disk, so that orders do not.
  last_save_ = std::async(std::launch::async, [path = view_file_, state = std::move(state),
                                               previous_save = std::move(last_save_)]() mutable {
    if (previous_save.valid()) previous_save.get();
    try {
      write_directory_file(path, state);
    } catch (const std::exception& error) {
      log_error("cannot save the drain marks and overrides for the next start", {{"error", error.what()}});
    }
  });
}

// Without a shared store, marks and overrides arrive only through apply_change. A new cluster file must not
// discard them, or it would put a drained node back into service.
void Directory::View::handle_stored_state(const DirectoryState& state) {
  const bool is_membership_change = state.members != stored_state.members &&
                                    state.drain_marks == stored_state.drain_marks &&
                                    state.overrides == stored_state.overrides;
  stored_state = state;
  const bool keeps_view = std::exchange(is_restored, false) || is_membership_change;
  const DirectoryState& source = keeps_view ? placement.get_state() : state;
  set_state({state.members, source.drain_marks, source.overrides});
}

void Directory::View::set_state(DirectoryState state) {
  if (state == placement.get_state()) return;
  placement = Placement{std::move(state)};
  if (change_callback) change_callback();
}

}  // namespace hst
