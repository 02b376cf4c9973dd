#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <functional>
#include <thread>

namespace hst {

// The thread inherits a full signal mask, so that it never takes a signal meant for the application.
inline std::thread start_library_thread(std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const absl::Cleanup restore_mask = [&] { ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  return std::thread(std::move(function));
}

}  // namespace hst
