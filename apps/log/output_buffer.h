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
  // A saved cursor covers all that has been written.
  void confirm_output() { unconfirmed_size_ = 0; }
  // Removes the later bytes from a regular file, unless another writer has changed its size.
  void remove_unconfirmed_output() const;

 private:
  bool is_regular_file_ = false;
  std::string text_;
  std::int64_t unconfirmed_offset_ = 0;  // In a regular file.
  std::int64_t unconfirmed_size_ = 0;
};

}  // namespace hst
