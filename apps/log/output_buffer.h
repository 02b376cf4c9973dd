#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "hst/types.h"

namespace hst {

// Buffers stdout. Unlike stdio, it writes only on request, so its caller knows which records were written.
class OutputBuffer {
 public:
  // It gets the time for which stdout has accepted nothing, and may throw to end the write.
  using WaitCallback = std::function<void(Duration)>;

  OutputBuffer();

  void append_text(std::string_view text) { text_ += text; }
  bool is_empty() const { return text_.empty(); }
  bool is_full() const;
  // Empties the buffer. A failed write throws Error, and leaves no part of the buffer in a regular file.
  void write_buffer(const WaitCallback& wait_callback = {});

 private:
  bool is_regular_file_ = false;
  std::string text_;
};

}  // namespace hst
