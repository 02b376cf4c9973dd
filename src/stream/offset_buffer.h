#pragma once

#include <array>

#include "base/prefetch.h"
#include "base/range_set.h"
#include "hst/types.h"
#include "stream/block_pool.h"

namespace hst::core {

// Keeps the offsets in flight within the range of a wide header field.
inline constexpr std::size_t kMaxBufferSize = std::size_t{1} << 30;

class OffsetBuffer;

// A limit on the total size of some buffers.
struct BufferQuota {
  // Every buffer may reach this size, so that large buffers cannot stall small connections.
  static constexpr std::size_t kGuaranteedSize = std::size_t{64} << 10;

  std::size_t limit = SIZE_MAX;
  std::size_t used = 0;
  std::size_t reserved = 0;  // For copies of the bytes outside the buffers.
  // One buffer of each direction may exceed the limit, until it has shrunk back to `end_size`. With a common
  // exemption, a session that must reply before it consumes its order would wait for itself.
  struct Exemption {
    const OffsetBuffer* buffer = nullptr;
    std::size_t end_size = 0;
  };
  std::array<Exemption, 2> exemptions{};  // By OffsetBuffer::Direction.

  std::size_t get_free_size() const { return limit - std::min(used + reserved, limit); }
  // The size to which a buffer of `size` bytes may grow.
  std::size_t get_allowed_size(std::size_t size) const {
    return std::max(kGuaranteedSize, size + std::min(kMaxBufferSize, get_free_size()));
  }
};

// The quota and the free blocks that a group of buffers shares.
struct BufferBudget {
  BufferQuota quota;
  BlockPool pool;
};

// Contiguous storage for a sliding range of stream bytes. It holds no memory while it is empty.
class OffsetBuffer {
 public:
  // The free storage that a buffer of many megabytes has after it has moved its content.
  enum class Headroom : std::uint8_t {
    kFull,     // As much as the content, so a byte is moved once on average.
    kQuarter,  // A quarter of that, so a byte is moved up to four times.
  };

  enum class Direction : std::uint8_t { kReceive, kSend };

  explicit OffsetBuffer(BufferBudget& budget, Headroom headroom = Headroom::kFull,
                        Direction direction = Direction::kReceive)
      : budget_(budget), headroom_(headroom), direction_(direction) {}
  ~OffsetBuffer() { set_size(0); }
  OffsetBuffer(const OffsetBuffer&) = delete;
  OffsetBuffer& operator=(const OffsetBuffer&) = delete;

  StreamOffset get_begin() const { return begin_; }
  StreamOffset get_end() const { return begin_ + size_; }
  std::size_t get_size() const { return size_; }
  // The buffer then counts towards `quota`, which must outlive it, as well as towards its budget's.
  void add_quota(BufferQuota& quota);
  std::size_t get_allowed_size() const { return get_allowed_size(get_tightest_quota()); }
  const BufferQuota& get_tightest_quota() const {
    return added_quota_ != nullptr && get_allowed_size(*added_quota_) < get_allowed_size(budget_.quota)
               ? *added_quota_
               : budget_.quota;
  }
  // Lets this buffer exceed each quota that forbids `size`, unless another does. Otherwise partial messages
  // could fill a quota, and none could complete.
  void request_exemption(std::size_t size);
  bool is_exempt() const { return has_exemption(budget_.quota); }
  bool is_exempt_from_added_quota() const { return added_quota_ != nullptr && has_exemption(*added_quota_); }
  // Whether that exemption was denied, and the size has not changed since.
  bool is_blocked() const { return denial_ == Denial::kBudget; }
  bool is_blocked_by_added_quota() const { return denial_ == Denial::kAddedQuota; }
  ByteView get_view(OffsetRange range) const;
  void prefetch_storage() const {
    prefetch_memory(added_quota_, sizeof(BufferQuota));
    prefetch_memory(storage_.get(), std::min<std::size_t>(capacity_, BlockPool::kBlockSize));
  }

  // Requires offset >= get_begin(). A gap before `offset` has unspecified content.
  void write(StreamOffset offset, ByteView data);
  // Discards the bytes before `offset`, which may lie beyond the end. Existing views stay readable.
  void release(StreamOffset offset);

 private:
  enum class Denial : std::uint8_t { kNone, kBudget, kAddedQuota };

  std::size_t get_exemption_index() const { return static_cast<std::size_t>(direction_); }
  bool has_exemption(const BufferQuota& quota) const {
    return quota.exemptions[get_exemption_index()].buffer == this;
  }
  // The budget's exemption covers the added quota, whose own exempt buffer may be waiting for it.
  std::size_t get_allowed_size(const BufferQuota& quota) const {
    return has_exemption(quota) || is_exempt() ? kMaxBufferSize
                                               : std::min(kMaxBufferSize, quota.get_allowed_size(size_));
  }
  // Returns whether `quota` then allows `size`.
  bool request_exemption(BufferQuota& quota, std::size_t size) const;
  void set_size(std::size_t size);
  std::size_t get_headroom_size(std::size_t size) const;
  // Moves the content to the start of the storage and resizes that.
  void reallocate(std::size_t capacity);
  void set_storage(Block storage, std::size_t capacity);

  BufferBudget& budget_;
  BufferQuota* added_quota_ = nullptr;
  Block storage_;
  StreamOffset begin_;
  std::uint32_t head_ = 0;  // The index of begin_ in storage_.
  std::uint32_t size_ = 0;
  std::uint32_t capacity_ = 0;
  Denial denial_ = Denial::kNone;
  Headroom headroom_;
  Direction direction_;
};

}  // namespace hst::core
