#pragma once

#include <csignal>
#include <functional>
#include <vector>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst {

// Runs `callback` on the loop for each of `signals`, whichever thread receives it. At most one watcher may
// exist for a signal. Destruction restores the default action.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, std::vector<int> signals, std::function<void(int signal)> callback);
  ~SignalWatcher();
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;

 private:
  EventLoop& loop_;
  std::vector<int> signals_;
  OwnedDescriptor read_end_;
  OwnedDescriptor write_end_;
};

}  // namespace hst
