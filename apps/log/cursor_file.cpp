#include "apps/log/cursor_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "support/errors.h"
#include "support/temporary_files.h"

namespace hst {
namespace {

FeedCursor load_cursor(const std::filesystem::path& path) {
  if (!exists(path)) return {};
  const std::string text = read_file(path);
  if (text.empty())
    throw_invalid_input("{}: the cursor file is empty; remove it to read the feed from its start",
                        path.native());
  try {
    return parse_feed_cursor(text);
  } catch (const Error& error) {
    throw Error(error.get_kind(), fmt::format("{}: {}", path.native(), error.what()));
  }
}

}  // namespace

CursorFile::CursorFile(const std::filesystem::path& path) {
  if (path.empty()) return;
  path_ = resolve_symbolic_link(absolute(path));
  create_directories(path_.parent_path());
  if (::access(path_.parent_path().c_str(), W_OK) != 0) throw_from_errno("cannot write " + path_.string());
  // Each save replaces the cursor file's inode, so another file has the lock.
  lock_ = open_descriptor(path_.string() + ".lock", O_RDWR | O_CREAT);
  if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
    throw_from_errno(fmt::format("cannot lock {}, which another run may be using", path_.native()));
  remove_abandoned_temporary_files(path_.parent_path(), path_.filename().native());
  cursor_ = load_cursor(path_);
}

// The output is durable before the cursor that follows it. The sync fails harmlessly on a pipe.
void CursorFile::save_cursor(const FeedCursor& cursor, OutputBuffer& output) try {
  if (path_.empty() || cursor == cursor_ || has_failed_) return;
  if (::fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL && errno != EROFS)
    throw_from_errno("cannot sync stdout");
  write_file_atomically(path_, format_feed_cursor(cursor) + '\n');
  cursor_ = cursor;
  output.confirm_output();
} catch (const Error&) {
  has_failed_ = true;
  // The failure may have followed the replacement of the file.
  if (load_cursor(path_) != cursor) output.remove_unconfirmed_output();
  throw;
}

}  // namespace hst
