#include "loadtest/runner/supervised_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "support/errors.h"

namespace hst::runner {
namespace {

constexpr Duration kExitPollInterval = std::chrono::milliseconds{1};

struct Pipe {
  OwnedDescriptor read_end;
  OwnedDescriptor write_end;
};

Pipe create_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_from_errno("cannot create a pipe");
  return {OwnedDescriptor{ends[0]}, OwnedDescriptor{ends[1]}};
}

std::filesystem::path get_descriptor_path(const OwnedDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

}  // namespace

SupervisedProcess::SupervisedProcess(EventLoop& loop, Options options)
    : loop_(loop), options_(std::move(options)) {
  Pipe input = create_pipe();
  Pipe output = create_pipe();
  options_.arguments.insert(options_.arguments.begin(), options_.program);
  child_.emplace(ProcessOptions{.arguments = options_.arguments,
                                .input_path = get_descriptor_path(input.read_end),
                                .output_path = get_descriptor_path(output.write_end),
                                .error_path = options_.log_path,
                                .nice_increment = options_.nice_increment});
  input_ = std::move(input.write_end);
  output_ = std::move(output.read_end);
  loop_.watch_descriptor(output_.get(), {.is_readable = true}, [this](Readiness) { read_output(); });
}

SupervisedProcess::~SupervisedProcess() {
  loop_.cancel_timer(exit_timer_);
  loop_.unwatch_descriptor(output_.get());
}

void SupervisedProcess::send_line(const std::string& line) {
  // EPIPE means that the process has exited, which exit_callback reports.
  if (dprintf(input_.get(), "%s\n", line.c_str()) < 0 && errno != EPIPE) {
    throw_from_errno("cannot write to " + options_.name);
  }
}

std::string SupervisedProcess::describe_exit(int exit_status) const {
  std::ifstream log(options_.log_path);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = ": " + line;
  return fmt::format("{} exited with status {}{} (see {})", options_.name, exit_status, last_line,
                     options_.log_path.string());
}

void SupervisedProcess::read_output() {
  std::array<char, 4096> buffer{};
  const ssize_t size = TEMP_FAILURE_RETRY(read(output_.get(), buffer.data(), buffer.size()));
  if (size <= 0) {
    loop_.unwatch_descriptor(output_.get());
    return poll_exit();
  }
  for (const char character : std::string_view(buffer.data(), size)) {
    if (character != '\n') {
      partial_line_ += character;
      continue;
    }
    if (partial_line_ == "ready") state_ = State::kReady;
    options_.line_callback(std::exchange(partial_line_, {}));
  }
}

// The kernel closes a process's descriptors shortly before its exit status is available.
void SupervisedProcess::poll_exit() {
  const std::optional<int> exit_status = child_->poll_exit();
  if (!exit_status) {
    exit_timer_ = loop_.add_timer(read_clock() + kExitPollInterval, [this] { poll_exit(); });
    return;
  }
  state_ = State::kExited;
  std::exchange(options_.exit_callback, {})(*exit_status);
}

}  // namespace hst::runner
