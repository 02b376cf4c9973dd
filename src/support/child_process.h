#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "hst/types.h"

namespace hst {

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched for in PATH.
  std::filesystem::path input_path = "/dev/null";
  // Files to append to. An empty path inherits the parent's stream.
  std::filesystem::path output_path;
  std::filesystem::path error_path;
  int nice_increment = 0;  // Lowers the scheduling priority, as nice(2) does.
};

// A process in its own process group, so that Ctrl-C reaches only the parent. It receives SIGKILL when this
// object is destroyed or the thread that created it ends. An exit status above 128 is 128 + a signal number.
class ChildProcess {
 public:
  // Throws Error if the program cannot be started.
  explicit ChildProcess(const ProcessOptions& options);
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  int get_pid() const { return pid_; }
  // Has no effect once the exit status has been collected.
  void send_signal(int signal);
  // Restricts the process, and the threads that it starts later, to a range of this process's cores. The
  // indexes wrap around.
  void pin_to_cores(std::size_t first_index, std::size_t core_count) const;
  // Both return the exit status, or nothing while the process runs. On an EventLoop, poll on SIGCHLD.
  std::optional<int> poll_exit();
  std::optional<int> wait_for_exit(Duration timeout);

 private:
  int pid_ = -1;
  std::optional<int> exit_status_;
};

// The path of the running program.
std::string get_program_path();

}  // namespace hst
