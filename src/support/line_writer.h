#pragma once

#include <string>

#include "support/background_worker.h"
#include "support/files.h"

namespace hst {

// Appends lines to a file on a thread of its own. Thread-safe. Destruction waits for the last line.
class LineWriter {
 public:
  explicit LineWriter(OwnedDescriptor file) : file_(std::move(file)) {}

  // Returns false if a line was lost: this one, because the file is too far behind, or an earlier one,
  // because its write failed.
  bool write_line(std::string_view line);

 private:
  void write_pending_text();

  OwnedDescriptor file_;
  std::mutex mutex_;
  std::string pending_text_;
  bool has_failed_ = false;
  BackgroundWorker worker_;
};

}  // namespace hst
