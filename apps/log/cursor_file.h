#pragma once

#include "hst/feed_types.h"
#include "support/files.h"

namespace hst {

// The file of --cursor-file, which one run at a time may use. With an empty path it stores nothing.
class CursorFile {
 public:
  // Throws Error if the file is damaged or in use, or if its directory is not writable.
  explicit CursorFile(const std::filesystem::path& path);

  const FeedCursor& get_cursor() const { return cursor_; }
  // Syncs stdout first.
  void save_cursor(const FeedCursor& cursor);

 private:
  std::filesystem::path path_;
  OwnedDescriptor lock_;
  FeedCursor cursor_;
};

}  // namespace hst
