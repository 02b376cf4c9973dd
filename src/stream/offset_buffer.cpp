#include "stream/offset_buffer.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace hst::core {
namespace {

// Larger storage is shrunk when it is nearly empty.
constexpr std::size_t kShrinkThreshold = std::size_t{4} << 20;

}  // namespace

ByteView OffsetBuffer::get_view(OffsetRange range) const {
  if (range.is_empty()) return {};
  HST_CHECK(range.begin >= begin_ && range.end <= get_end(), "range=[{}, {}) is outside buffer=[{}, {})",
            range.begin.get_value(), range.end.get_value(), begin_.get_value(), get_end().get_value());
  return {storage_.get() + head_ + (range.begin - begin_), range.get_size()};
}

void OffsetBuffer::add_quota(BufferQuota& quota) {
  added_quota_ = &quota;
  quota.used += size_;
}

void OffsetBuffer::request_exemption(std::size_t size) {
  if (added_quota_ != nullptr && !request_exemption(*added_quota_, size)) {
    denial_ = Denial::kAddedQuota;
  } else {
    denial_ = request_exemption(budget_.quota, size) ? Denial::kNone : Denial::kBudget;
  }
}

bool OffsetBuffer::request_exemption(BufferQuota& quota, std::size_t size) const {
  if (size <= get_allowed_size(quota)) return true;
  BufferQuota::Exemption& exemption = quota.exemptions[get_exemption_index()];
  if (exemption.buffer != nullptr) return false;
  exemption = {this, get_allowed_size(quota)};
  return true;
}

void OffsetBuffer::set_size(std::size_t size) {
  for (BufferQuota* quota : {&budget_.quota, added_quota_}) {
    if (quota == nullptr) continue;
    quota->used = quota->used - size_ + size;
    const bool is_shrinking = size < size_ || size == 0;
    BufferQuota::Exemption& exemption = quota->exemptions[get_exemption_index()];
    if (exemption.buffer == this && is_shrinking && size <= exemption.end_size) exemption = {};
  }
  size_ = size;
}

std::size_t OffsetBuffer::get_headroom_size(std::size_t size) const {
  return headroom_ == Headroom::kFull ? size : std::max(std::min(size, kShrinkThreshold), size / 4);
}

void OffsetBuffer::write(StreamOffset offset, ByteView data) {
  if (data.empty()) return;
  const std::size_t size = std::max<std::size_t>(size_, offset + data.size() - begin_);
  HST_CHECK(offset >= begin_ && size <= kMaxBufferSize, "offset={} with size={} does not fit at begin={}",
            offset.get_value(), data.size(), begin_.get_value());
  if (capacity_ == 0 && size <= BlockPool::kBlockSize)
    set_storage(budget_.pool.take_block(), BlockPool::kBlockSize);
  if (head_ + size > capacity_) reallocate(std::max<std::size_t>(capacity_, size + get_headroom_size(size)));
  std::memcpy(storage_.get() + head_ + (offset - begin_), data.data(), data.size());
  if (size > size_) denial_ = Denial::kNone;
  set_size(size);
}

void OffsetBuffer::release(StreamOffset offset) {
  if (offset <= begin_) return;
  const std::size_t released_size = std::min<std::size_t>(size_, offset - begin_);
  begin_ = offset;
  head_ += released_size;
  set_size(size_ - released_size);
  denial_ = Denial::kNone;
  if (size_ == 0) {
    budget_.pool.release_block(std::move(storage_), capacity_);
    head_ = capacity_ = 0;
  } else if (capacity_ > kShrinkThreshold && size_ < capacity_ / 64) {
    const ByteView content = get_view({begin_, get_end()});
    budget_.pool.release_block(std::move(storage_), capacity_);
    head_ = capacity_ = 0;
    reallocate(std::size_t{2} * size_);
    std::copy(content.begin(), content.end(), storage_.get());
  }
}

void OffsetBuffer::reallocate(std::size_t capacity) {
  if (head_ != 0) std::memmove(storage_.get(), storage_.get() + head_, size_);
  head_ = 0;
  if (capacity == capacity_) return;
  // realloc grows a large block by remapping its pages instead of copying them.
  set_storage(Block{static_cast<std::uint8_t*>(std::realloc(storage_.release(), capacity))}, capacity);
}

void OffsetBuffer::set_storage(Block storage, std::size_t capacity) {
  HST_CHECK(storage != nullptr, "cannot allocate capacity={} bytes", capacity);
  storage_ = std::move(storage);
  capacity_ = capacity;
}

}  // namespace hst::core
