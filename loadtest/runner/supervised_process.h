#pragma once

#include <functional>

#include "hst/event_loop.h"
#include "support/child_process.h"
#include "support/files.h"

namespace hst::runner {

// A process that exchanges lines with the runner on stdin and stdout, and logs to a file. It prints
// "ready" once it has started. Destruction kills it.
class SupervisedProcess {
 public:
  struct Options {
    std::string name;
    std::vector<std::string> arguments;  // Without the program.
    std::filesystem::path log_path;
    std::function<void(const std::string& line)> line_callback;
    // Runs after the last line. It may destroy the process object.
    std::function<void(int exit_status)> exit_callback;
    std::filesystem::path program = get_program_path();
    int nice_increment = 0;
  };

  SupervisedProcess(EventLoop& loop, Options options);
  ~SupervisedProcess();
  SupervisedProcess(const SupervisedProcess&) = delete;
  SupervisedProcess& operator=(const SupervisedProcess&) = delete;

  bool is_ready() const { return state_ == State::kReady; }
  bool has_exited() const { return state_ == State::kExited; }
  int get_pid() const { return child_->get_pid(); }
  void send_line(const std::string& line);
  void send_signal(int signal) { child_->send_signal(signal); }
  void pin_to_cores(std::size_t first_index, std::size_t core_count) const {
    child_->pin_to_cores(first_index, core_count);
  }
  // An error message with the process's name, `exit_status`, its last log line and its log file.
  std::string describe_exit(int exit_status) const;

 private:
  enum class State : std::uint8_t { kStarting, kReady, kExited };

  void read_output();
  void poll_exit();

  EventLoop& loop_;
  Options options_;
  State state_ = State::kStarting;
  OwnedDescriptor input_;
  OwnedDescriptor output_;
  std::string partial_line_;
  TimerId exit_timer_;
  std::optional<ChildProcess> child_;
};

}  // namespace hst::runner
