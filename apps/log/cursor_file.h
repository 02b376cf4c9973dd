#pragma once

#include "apps/log/output_buffer.h"
#include "hst/feed_types.h"
#include "support/files.h"

namespace hst {

// The file of --cursor-file, which one run at a time may use. With an empty path it stores nothing.
class CursorFile {
 public:
  // Throws Error if the file is damaged or in use, or if its directory is not writable.
  explicit CursorFile(const std::filesystem::path& path);

  const FeedCursor& get_cursor() const { return cursor_; }
  // Syncs `output` first. A failure throws Error, and removes the records after the saved cursor from a
  // regular file. Later calls then do nothing, because a repeated sync succeeds although its data is lost.
  void save_cursor(const FeedCursor& cursor, OutputBuffer& output);

 private:
  std::filesystem::path path_;
  OwnedDescriptor lock_;
  FeedCursor cursor_;
  bool has_failed_ = false;
};

}  // namespace hst
