#include "support/line_writer.h"

#include <unistd.h>

#include <cerrno>

namespace hst {
namespace {

// Holds the trace of about 10,000 handoffs.
constexpr std::size_t kMaxPendingTextSize = std::size_t{16} << 20;

}  // namespace

bool LineWriter::write_line(std::string_view line) {
  const std::scoped_lock lock{mutex_};
  if (pending_text_.size() > kMaxPendingTextSize) return false;
  if (pending_text_.empty()) worker_.post_task([this] { write_pending_text(); });
  pending_text_.append(line).push_back('\n');
  return !std::exchange(has_failed_, false);
}

void LineWriter::write_pending_text() {
  std::unique_lock lock{mutex_};
  const std::string text = std::exchange(pending_text_, {});
  lock.unlock();
  for (std::string_view rest = text; !rest.empty();) {
    if (const ssize_t size = write(file_.get(), rest.data(), rest.size()); size >= 0) {
      rest.remove_prefix(size);
    } else if (errno != EINTR) {
      lock.lock();
      has_failed_ = true;
      return;
    }
  }
}

}  // namespace hst
