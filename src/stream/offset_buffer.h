#pragma once

#include "base/range_set.h"
#include "hst/types.h"
#include "stream/block_pool.h"

namespace hst::core {

// Keeps the offsets in flight within the range of a wide header field.
inline constexpr std::size_t kMaxBufferSize = std::size_t{1} << 30;

class OffsetBuffer;

// The memory limit and the free blocks that a group of buffers shares.
struct BufferBudget {
  // Every buffer may reach this size, so that large buffers cannot stall small connections.
  static constexpr std::size_t kGuaranteedSize = std::size_t{64} << 10;

  std::size_t limit = SIZE_MAX;
  std::size_t used = 0;
  BlockPool pool;
  // The one buffer that may exceed the limit, until it has shrunk back to `exemption_end_size`.
  const OffsetBuffer* exempt_buffer = nullptr;
  std::size_t exemption_end_size = 0;

  std::size_t get_free_size() const { return limit - std::min(used, limit); }
  // The size to which a buffer of `size` bytes may grow.
  std::size_t get_allowed_size(std::size_t size) const {
    return std::max(kGuaranteedSize, size + std::min(kMaxBufferSize, get_free_size()));
  }
};

// Contiguous storage for a sliding range of stream bytes. It holds no memory while it is empty.
class OffsetBuffer {
 public:
  explicit OffsetBuffer(BufferBudget& budget) : budget_(budget) {}
  ~OffsetBuffer() {
    budget_.used -= size_;
    if (is_exempt()) budget_.exempt_buffer = nullptr;
  }
  OffsetBuffer(const OffsetBuffer&) = delete;
  OffsetBuffer& operator=(const OffsetBuffer&) = delete;

  StreamOffset get_begin() const { return begin_; }
  StreamOffset get_end() const { return begin_ + size_; }
  std::size_t get_size() const { return size_; }
  std::size_t get_allowed_size() const {
    return is_exempt() ? kMaxBufferSize : std::min(kMaxBufferSize, budget_.get_allowed_size(size_));
  }
  // Lets this buffer exceed the budget, unless another does. Otherwise partial messages could fill the
  // budget, and none could complete.
  void request_exemption();
  bool is_exempt() const { return budget_.exempt_buffer == this; }
  // Whether the exemption was denied, and the size has not changed since.
  bool is_blocked() const { return is_blocked_; }
  ByteView get_view(OffsetRange range) const;

  // Requires offset >= get_begin(). A gap before `offset` has unspecified content.
  void write(StreamOffset offset, ByteView data);
  // Discards the bytes before `offset`, which may lie beyond the end. Existing views stay readable.
  void release(StreamOffset offset);

 private:
  // Moves the content to the start of the storage and resizes that.
  void reallocate(std::size_t capacity);
  void set_storage(Block storage, std::size_t capacity);

  BufferBudget& budget_;
  Block storage_;
  StreamOffset begin_;
  std::uint32_t head_ = 0;  // The index of begin_ in storage_.
  std::uint32_t size_ = 0;
  std::uint32_t capacity_ = 0;
  bool is_blocked_ = false;
};

}  // namespace hst::core
