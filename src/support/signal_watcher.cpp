#include "support/signal_watcher.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>

#include "support/errors.h"

namespace hst {
namespace {

// A pipe instead of signalfd, which would need the signals blocked in the threads of every library.
std::array<std::atomic<int>, NSIG> pipe_by_signal;

void forward_signal(int signal) {
  const int error_number = errno;
  [[maybe_unused]] const ssize_t size = write(pipe_by_signal[signal], &signal, sizeof signal);
  errno = error_number;
}

}  // namespace

std::vector<int> get_termination_signals() {
  struct sigaction hangup_action{};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler == SIG_IGN) return {SIGINT, SIGTERM};
  return {SIGHUP, SIGINT, SIGTERM};
}

SignalPipe::SignalPipe(std::vector<int> signals) : signals_(std::move(signals)) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) throw_from_errno("cannot create a signal pipe");
  read_end_ = OwnedDescriptor{pipe_ends[0]};
  write_end_ = OwnedDescriptor{pipe_ends[1]};
  for (const int signal : signals_) {
    pipe_by_signal.at(signal) = write_end_.get();
    struct sigaction action{};
    action.sa_handler = forward_signal;
    action.sa_flags = SA_RESTART | SA_NOCLDSTOP;
    sigaction(signal, &action, nullptr);
  }
}

SignalPipe::~SignalPipe() {
  for (const int signal : signals_) std::signal(signal, SIG_DFL);
}

SignalWatcher::SignalWatcher(std::shared_ptr<SignalPipe> pipe, EventLoop& loop,
                             std::function<void(int)> callback)
    : loop_(loop), pipe_(std::move(pipe)) {
  loop_.watch_descriptor(pipe_->get_descriptor(), {.is_readable = true},
                         [this, callback = std::move(callback)](Readiness) {
                           int signal = 0;
                           if (read(pipe_->get_descriptor(), &signal, sizeof signal) == sizeof signal)
                             callback(signal);
                         });
}

SignalWatcher::~SignalWatcher() { loop_.unwatch_descriptor(pipe_->get_descriptor()); }

}  // namespace hst
