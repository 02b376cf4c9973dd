#include "ownership/block_buffer.h"

namespace hst::replication {

void BlockBuffer::append_bytes(ByteView bytes) {
  while (tail_.size() + bytes.size() > kBlockSize) {
    const ByteView part = bytes.first(kBlockSize - tail_.size());
    bytes = bytes.subspan(part.size());
    tail_.reserve(kBlockSize);
    tail_.insert(tail_.end(), part.begin(), part.end());
    tail_.shrink_to_fit();
    if (!blocks_) blocks_ = std::make_unique<std::deque<SharedBytes>>();
    blocks_->push_back(share_bytes(std::exchange(tail_, {})));
  }
  tail_.insert(tail_.end(), bytes.begin(), bytes.end());
}

void BlockBuffer::remove_prefix(std::size_t size) {
  // A burst must not leave its memory with a connection that is idle afterwards.
  constexpr std::size_t kMaxSpareCapacity = 4096;

  for (removed_size_ += size; blocks_ && removed_size_ >= kBlockSize; removed_size_ -= kBlockSize) {
    blocks_->pop_front();
    if (blocks_->empty()) blocks_.reset();
  }
  if (blocks_ || 2 * removed_size_ < tail_.size()) return;
  tail_.erase(tail_.begin(), tail_.begin() + static_cast<std::ptrdiff_t>(std::exchange(removed_size_, 0)));
  if (tail_.capacity() > 8 * tail_.size() + kMaxSpareCapacity) tail_.shrink_to_fit();
}

void BlockBuffer::remove_all() {
  blocks_.reset();
  tail_.clear();
  removed_size_ = 0;
}

std::vector<SharedBytes> BlockBuffer::share_later_pieces() const {
  if (!blocks_) return {};
  std::vector<SharedBytes> pieces(std::next(blocks_->begin()), blocks_->end());
  pieces.push_back(share_bytes(tail_));
  return pieces;
}

Bytes BlockBuffer::copy_bytes() const {
  const ByteView first_piece = get_first_piece();
  Bytes bytes;
  bytes.reserve(get_size());
  bytes.assign(first_piece.begin(), first_piece.end());
  for (const SharedBytes& piece : share_later_pieces())
    bytes.insert(bytes.end(), piece->begin(), piece->end());
  return bytes;
}

}  // namespace hst::replication
