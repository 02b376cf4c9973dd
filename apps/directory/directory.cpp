#include "apps/directory/directory.h"

namespace hst {

Directory::Directory(EventLoop& loop, const ClusterConfig& cluster, std::function<void()> change_callback)
    : store_(open_directory_store(cluster)),
      view_(std::make_shared<View>(View{.stored_state = {.members = cluster.nodes},
                                        .placement = Placement{{.members = cluster.nodes}},
                                        .change_callback = std::move(change_callback)})),
      watcher_([this, &loop, weak_view = std::weak_ptr{view_}](const std::stop_token& stop) {
        store_->watch_state(stop, [&](DirectoryState state) {
          loop.post([weak_view, state = std::move(state)] {
            if (const auto view = weak_view.lock()) view->handle_stored_state(state);
          });
        });
      }) {}

void Directory::apply_change(const DirectoryChange& change) {
  DirectoryState state = get_placement().get_state();
  state.apply_change(change);
  view_->set_state(std::move(state));
}

// Without a shared store, marks and overrides arrive only through apply_change. A new cluster file must not
// discard them, or it would put a drained node back into service.
void Directory::View::handle_stored_state(const DirectoryState& state) {
  const bool is_membership_change = state.members != stored_state.members &&
                                    state.drain_marks == stored_state.drain_marks &&
                                    state.overrides == stored_state.overrides;
  stored_state = state;
  const DirectoryState& source = is_membership_change ? placement.get_state() : state;
  set_state({state.members, source.drain_marks, source.overrides});
}

void Directory::View::set_state(DirectoryState state) {
  if (state == placement.get_state()) return;
  placement = Placement{std::move(state)};
  if (change_callback) change_callback();
}

}  // namespace hst
