// A queue of bytes that never copies more than one block, and whose content can be pinned by sharing them.
#pragma once

#include <deque>

#include "consensus/commands.h"

namespace hst::replication {

class BlockBuffer {
 public:
  static constexpr std::size_t kBlockSize = std::size_t{64} << 10;

  BlockBuffer() = default;
  explicit BlockBuffer(ByteView bytes) { append_bytes(bytes); }

  std::size_t get_size() const {
    return (blocks_ ? blocks_->size() * kBlockSize : 0) + tail_.size() - removed_size_;
  }
  void append_bytes(ByteView bytes);
  // Requires size <= get_size().
  void remove_prefix(std::size_t size);
  void remove_all();
  // Loads the memory that the next order writes, if it removes or appends less than 256 bytes.
  void prefetch_tail() const {
    const std::size_t begin = tail_.size() <= 256 ? 0 : tail_.size();
    for (std::size_t offset = begin; offset < std::min(begin + 256, tail_.capacity()); offset += 64)
      __builtin_prefetch(tail_.data() + offset, /*rw=*/1);
  }

  // The content is the first piece, which is valid until the next change, and then the later ones.
  ByteView get_first_piece() const {
    return ByteView(blocks_ ? *blocks_->front() : tail_).subspan(removed_size_);
  }
  std::vector<SharedBytes> share_later_pieces() const;
  Bytes copy_bytes() const;

 private:
  std::unique_ptr<std::deque<SharedBytes>> blocks_;  // Full ones. Null instead of empty.
  Bytes tail_;
  std::size_t removed_size_ = 0;  // The obsolete prefix of the first block, or else of `tail_`.
};

}  // namespace hst::replication
