#pragma once

#include <csignal>
#include <functional>
#include <memory>
#include <vector>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst {

// SIGINT, SIGTERM and, unless it is ignored as under nohup, SIGHUP.
std::vector<int> get_termination_signals();

// Queues each of `signals` in a pipe, whichever thread receives it. At most one may exist for a signal.
// Destruction restores the default action.
class SignalPipe {
 public:
  explicit SignalPipe(std::vector<int> signals);
  ~SignalPipe();
  SignalPipe(const SignalPipe&) = delete;
  SignalPipe& operator=(const SignalPipe&) = delete;

  int get_descriptor() const { return read_end_.get(); }

 private:
  std::vector<int> signals_;
  OwnedDescriptor read_end_;
  OwnedDescriptor write_end_;
};

// Runs `callback` on the loop for each signal of a SignalPipe.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, std::vector<int> signals, std::function<void(int signal)> callback)
      : SignalWatcher(std::make_shared<SignalPipe>(std::move(signals)), loop, std::move(callback)) {}
  // Signals that this watcher does not handle stay in `pipe` for the next one.
  SignalWatcher(std::shared_ptr<SignalPipe> pipe, EventLoop& loop, std::function<void(int signal)> callback);
  ~SignalWatcher();
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;

 private:
  EventLoop& loop_;
  std::shared_ptr<SignalPipe> pipe_;
};

}  // namespace hst
