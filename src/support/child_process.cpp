#include "support/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "support/cpu_affinity.h"
#include "support/errors.h"
#include "support/files.h"

namespace hst {
namespace {

using StandardStreams = std::array<OwnedDescriptor, 3>;

OwnedDescriptor open_stream(const std::filesystem::path& path, int flags) {
  return path.empty() ? OwnedDescriptor{} : open_descriptor(path, flags);
}

// Runs between fork and exec, so it makes only async-signal-safe calls. Returns only on failure.
void execute_child(char* const* arguments, const StandardStreams& streams, int parent_pid,
                   int nice_increment) {
  // The parent may have ended before prctl.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid || setpgid(0, 0) != 0) return;
  errno = 0;
  if (nice_increment != 0 && nice(nice_increment) == -1 && errno != 0) return;
  std::signal(SIGPIPE, SIG_DFL);
  // With `stty tostop`, a background process group would otherwise stop at its first log line.
  std::signal(SIGTTOU, SIG_IGN);
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    if (streams[stream].get() >= 0 && dup2(streams[stream].get(), stream) < 0) return;
  }
  execvp(arguments[0], arguments);
}

}  // namespace

ChildProcess::ChildProcess(const ProcessOptions& options) {
  const std::string operation = "cannot start " + options.arguments.at(0);
  std::vector<char*> arguments;
  for (const std::string& argument : options.arguments)
    arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  const StandardStreams streams{open_stream(options.input_path, O_RDONLY),
                                open_stream(options.output_path, O_WRONLY | O_CREAT | O_APPEND),
                                open_stream(options.error_path, O_WRONLY | O_CREAT | O_APPEND)};

  // The child writes errno to this pipe if exec fails. A successful exec closes it.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) throw_from_errno(operation);
  const OwnedDescriptor read_end{pipe_ends[0]};
  OwnedDescriptor write_end{pipe_ends[1]};

  const int parent_pid = getpid();
  pid_ = fork();
  if (pid_ < 0) throw_from_errno(operation);
  int error_number = 0;
  if (pid_ == 0) {
    execute_child(arguments.data(), streams, parent_pid, options.nice_increment);
    error_number = errno;
    [[maybe_unused]] const ssize_t size = write(write_end.get(), &error_number, sizeof error_number);
    _exit(127);
  }
  write_end = OwnedDescriptor{};
  if (TEMP_FAILURE_RETRY(read(read_end.get(), &error_number, sizeof error_number)) > 0) {
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
    errno = error_number;
    throw_from_errno(operation);
  }
}

ChildProcess::~ChildProcess() {
  if (exit_status_) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal) {
  if (!exit_status_) kill(pid_, signal);
}

void ChildProcess::pin_to_cores(std::size_t first_index, std::size_t core_count) const {
  const std::vector<int> core_numbers = list_allowed_cores();
  cpu_set_t cores{};
  for (std::size_t index = first_index; index < first_index + core_count; ++index)
    CPU_SET(core_numbers[index % core_numbers.size()], &cores);
  if (sched_setaffinity(pid_, sizeof cores, &cores) != 0 && errno != ESRCH)
    throw_from_errno("cannot set the CPU affinity");
}

std::optional<int> ChildProcess::poll_exit() {
  int status = 0;
  if (!exit_status_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return exit_status_;
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  while (!poll_exit() && std::chrono::steady_clock::now() - start_time < timeout) {
    std::this_thread::sleep_for(std::chrono::milliseconds{2});
  }
  return exit_status_;
}

std::string get_program_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace hst
