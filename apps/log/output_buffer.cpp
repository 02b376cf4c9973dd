#include "apps/log/output_buffer.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <utility>

#include "hst/event_loop.h"
#include "support/errors.h"

namespace hst {
namespace {

constexpr std::size_t kFileBufferSize = 64 << 10;
constexpr int kOutputPollIntervalMs = 100;

void wait_until_writable(const OutputBuffer::WaitCallback& wait_callback) {
  pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
  for (const TimePoint start_time = read_clock(); ::poll(&output, 1, kOutputPollIntervalMs) <= 0;) {
    if (wait_callback) wait_callback(read_clock() - start_time);
  }
}

// Otherwise the next run would append to a partial record.
void truncate_output(std::size_t partial_size) {
  const int error_number = errno;
  const off_t size = ::lseek(STDOUT_FILENO, -static_cast<off_t>(partial_size), SEEK_CUR);
  if (size < 0 || ::ftruncate(STDOUT_FILENO, size) != 0)
    throw_from_errno("cannot remove a partial record from stdout after a failed write");
  errno = error_number;
}

}  // namespace

OutputBuffer::OutputBuffer() {
  struct stat status{};
  is_regular_file_ = ::fstat(STDOUT_FILENO, &status) == 0 && S_ISREG(status.st_mode);
}

// A writable pipe takes PIPE_BUF bytes at once, so it gets ordinary records whole or not at all.
bool OutputBuffer::is_full() const {
  return text_.size() >= (is_regular_file_ ? kFileBufferSize : PIPE_BUF * 3 / 4);
}

void OutputBuffer::write_buffer(const WaitCallback& wait_callback) {
  const std::string text = std::exchange(text_, {});
  for (std::size_t offset = 0; offset < text.size();) {
    if (!is_regular_file_) wait_until_writable(wait_callback);
    const auto chunk = std::string_view(text).substr(offset, is_regular_file_ ? text.size() : PIPE_BUF);
    const ssize_t size = ::write(STDOUT_FILENO, chunk.data(), chunk.size());
    if (size >= 0) {
      offset += static_cast<std::size_t>(size);
    } else if (errno != EINTR && errno != EAGAIN) {
      if (is_regular_file_ && offset > 0) truncate_output(offset);
      throw_from_errno("cannot write to stdout");
    }
  }
  if (!is_regular_file_ || text.empty()) return;
  if (unconfirmed_size_ == 0) unconfirmed_offset_ = ::lseek(STDOUT_FILENO, 0, SEEK_CUR) - std::ssize(text);
  unconfirmed_size_ += std::ssize(text);
}

void OutputBuffer::remove_unconfirmed_output() const {
  struct stat status{};
  if (unconfirmed_size_ > 0 && ::fstat(STDOUT_FILENO, &status) == 0 &&
      status.st_size == unconfirmed_offset_ + unconfirmed_size_ &&
      (::ftruncate(STDOUT_FILENO, unconfirmed_offset_) != 0 ||
       ::lseek(STDOUT_FILENO, unconfirmed_offset_, SEEK_SET) < 0))
    throw_from_errno("cannot remove the records after the saved cursor from stdout");
}

}  // namespace hst
