#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace hst::core {

// A FIFO queue that reuses its storage. std::deque allocates for each element of more than 256 bytes.
template <typename Value>
class VectorQueue {
 public:
  // An empty queue keeps this many bytes: the events of one iteration of a saturated endpoint.
  static constexpr std::size_t kMaxRetainedSize = 128 << 10;

  bool empty() const { return values_.empty(); }
  std::size_t size() const { return values_.size() - front_index_; }
  std::size_t capacity() const { return values_.capacity(); }
  const Value& operator[](std::size_t index) const { return values_[front_index_ + index]; }

  void push_back(Value&& value) { values_.push_back(std::move(value)); }

  // Requires !empty().
  Value take_front() {
    Value value = std::move(values_[front_index_++]);
    if (size() == 0 || (front_index_ > size() && front_index_ > kMaxRetainedCount)) remove_taken_values();
    return value;
  }

 private:
  static constexpr std::size_t kMaxRetainedCount = kMaxRetainedSize / sizeof(Value);

  void remove_taken_values() {
    values_.erase(values_.begin(), values_.begin() + static_cast<std::ptrdiff_t>(front_index_));
    front_index_ = 0;
    if (empty() && capacity() > kMaxRetainedCount) values_.shrink_to_fit();
  }

  std::vector<Value> values_;
  std::size_t front_index_ = 0;
};

}  // namespace hst::core
