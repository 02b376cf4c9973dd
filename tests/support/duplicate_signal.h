#pragma once

#include <gtest/gtest.h>

#include <csignal>

#include "support/child_process.h"

namespace hst {

// Delivers `signal` twice in immediate succession, as timeout(1) can. The kernel never merges a signal for a
// thread with one for its process.
inline void send_duplicate_signal(ChildProcess& process, int signal) {
  process.send_signal(signal);
  EXPECT_EQ(tgkill(process.get_pid(), process.get_pid(), signal), 0);
}

}  // namespace hst
