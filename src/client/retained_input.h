#pragma once

#include <algorithm>

#include "hst/types.h"

namespace hst::core {

// The bytes that had arrived, but were not consumed, when a connection failed. The application reads them
// from here. A resumed connection receives them again, and replaces this buffer once it has them all.
class RetainedInput {
 public:
  ByteView peek() const { return ByteView{bytes_}.subspan(read_size_); }
  void consume(std::size_t size) { read_size_ += size; }
  // With deferred acknowledgement: keeps the application's offset until a resumed connection reaches it.
  void acknowledge(StreamOffset offset) { acknowledged_offset_ = std::max(acknowledged_offset_, offset); }
  StreamOffset get_acknowledged_offset() const { return acknowledged_offset_; }
  // The number of bytes that the application has consumed, but the current connection has not.
  std::size_t get_duplicate_size() const { return read_size_ - skipped_size_; }

  // In the next three calls, `input` is the current connection's unconsumed bytes.

  void retain_input(ByteView input) {
    if (!is_covered_by(input)) return;
    const ByteView addition = input.subspan(bytes_.size() - skipped_size_);
    bytes_.insert(bytes_.end(), addition.begin(), addition.end());
  }
  bool is_covered_by(ByteView input) const { return skipped_size_ + input.size() >= bytes_.size(); }
  // Returns the number of bytes that the application has read before. The caller must consume them.
  std::size_t skip_duplicates(ByteView input) {
    const std::size_t size = std::min(input.size(), get_duplicate_size());
    skipped_size_ += size;
    return size;
  }

 private:
  // Invariant: skipped_size_ <= read_size_ <= bytes_.size().
  Bytes bytes_;
  std::size_t read_size_ = 0;     // Consumed by the application.
  std::size_t skipped_size_ = 0;  // Consumed from resumed connections.
  StreamOffset acknowledged_offset_;
};

}  // namespace hst::core
