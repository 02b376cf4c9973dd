#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "hst/connector.h"
#include "hst/directory.h"

namespace hst {

// Resolves the host names of nodes repeatedly, on a thread that starts with the first name. A name that stops
// resolving keeps its last addresses. No method waits for a lookup, and neither does the destructor.
class AddressWatcher {
 public:
  // `change_callback` runs on the watcher's thread, never after the destructor, and must not call the
  // watcher.
  explicit AddressWatcher(std::function<void()> change_callback = {});
  ~AddressWatcher();
  AddressWatcher(const AddressWatcher&) = delete;
  AddressWatcher& operator=(const AddressWatcher&) = delete;

  // Gives `nodes` the latest addresses of their names, and from now on watches only those names.
  void update_nodes(std::vector<ClusterNode>& nodes);
  // Resolves every name once more without the usual pacing.
  void request_refresh();

 private:
  struct State;
  const std::shared_ptr<State> state_;
  bool has_thread_ = false;
};

// Every public address of `nodes`, in their order. A node's preferred address precedes its others.
std::vector<ServerAddress> list_public_addresses(const std::vector<ClusterNode>& nodes);

}  // namespace hst
