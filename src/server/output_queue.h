#pragma once

#include "hst/types.h"

namespace hst::server {

// Bytes that a session has written and the Endpoint has not taken yet.
class OutputQueue {
 public:
  bool is_empty() const { return buffer_.empty(); }
  std::size_t get_size() const { return buffer_.size() - begin_index_; }
  ByteView get_bytes() const { return ByteView{buffer_}.subspan(begin_index_); }

  void append_bytes(ByteView bytes) { buffer_.insert(buffer_.end(), bytes.begin(), bytes.end()); }
  // Requires size <= get_size(). The amortized cost is proportional to `size`.
  void remove_prefix(std::size_t size) {
    begin_index_ += size;
    if (begin_index_ < get_size()) return;
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(begin_index_));
    begin_index_ = 0;
  }

  // Keeps the first `size` bytes. Requires size <= get_size().
  void truncate_to(std::size_t size) {
    buffer_.resize(begin_index_ + size);
    remove_prefix(0);
  }

  // An empty queue uses the memory of `spare` during a turn, and holds none between turns.
  void borrow_memory(Bytes& spare) {
    if (is_empty()) buffer_.swap(spare);
  }
  void return_memory(Bytes& spare) {
    if (!is_empty()) {
      if (buffer_.capacity() > 4 * buffer_.size()) buffer_.shrink_to_fit();
      return;
    }
    if (buffer_.capacity() > spare.capacity()) buffer_.swap(spare);
    buffer_ = Bytes{};
  }

 private:
  Bytes buffer_;
  std::size_t begin_index_ = 0;
};

}  // namespace hst::server
