#include "support/start_watcher.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <utility>

#include "support/errors.h"

namespace hst {

StartWatcher::StartWatcher(EventLoop& loop, StartCallback start_callback, std::function<void()> end_callback)
    : loop_(loop), start_callback_(std::move(start_callback)), end_callback_(std::move(end_callback)) {
  loop.watch_descriptor(STDIN_FILENO, {.is_readable = true}, [this](Readiness) { read_character(); });
}

StartWatcher::~StartWatcher() { loop_.unwatch_descriptor(STDIN_FILENO); }

void StartWatcher::read_character() {
  constexpr std::string_view kPrefix = "start ";
  constexpr std::size_t kMaxLineSize = 64;
  char character = 0;
  if (read(STDIN_FILENO, &character, 1) <= 0) return end_callback_();
  if (character != '\n' && line_.size() < kMaxLineSize) return line_.push_back(character);

  std::int64_t unix_ns = 0;
  if (!start_callback_ || !line_.starts_with(kPrefix) ||
      !absl::SimpleAtoi(line_.substr(kPrefix.size()), &unix_ns)) {
    throw_invalid_input("expected one line \"start UNIX_NS\" on stdin, not \"{}\"", line_);
  }
  line_.clear();
  const Duration delay = Duration{unix_ns} - std::chrono::system_clock::now().time_since_epoch();
  std::exchange(start_callback_, {})(read_clock() + delay, unix_ns);
}

}  // namespace hst
