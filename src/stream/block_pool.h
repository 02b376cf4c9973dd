#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <vector>

namespace hst::core {

struct BlockDeleter {
  void operator()(std::uint8_t* block) const { std::free(block); }
};
// Memory from malloc, so that realloc can resize it.
using Block = std::unique_ptr<std::uint8_t, BlockDeleter>;

// Keeps released blocks intact until the next driver call, because the application may still read a view of
// them. Then it recycles the small ones: a batch of orders fills and empties more buffers than malloc's
// thread cache holds.
class BlockPool {
 public:
  static constexpr std::size_t kBlockSize = 512;

  // Returns null if memory is exhausted.
  Block take_block() {
    if (free_blocks_.empty()) return Block{static_cast<std::uint8_t*>(std::malloc(kBlockSize))};
    Block block = std::move(free_blocks_.back());
    free_blocks_.pop_back();
    return block;
  }

  void release_block(Block block, std::size_t capacity) {
    if (block) released_blocks_.emplace_back(std::move(block), capacity);
  }

  void recycle_released_blocks() {
    for (auto& [block, capacity] : released_blocks_) {
      if (capacity == kBlockSize && free_blocks_.size() < kMaxFreeBlockCount)
        free_blocks_.push_back(std::move(block));
    }
    released_blocks_.clear();
  }

 private:
  static constexpr std::size_t kMaxFreeBlockCount = 512;

  std::vector<Block> free_blocks_;
  std::vector<std::pair<Block, std::size_t>> released_blocks_;
};

}  // namespace hst::core
