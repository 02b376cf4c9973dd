#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

namespace hst::storage {

// Values from a worker to the log's caller, for which polling costs one atomic load.
template <typename Value>
class Mailbox {
 public:
  // Values beyond `capacity` are dropped.
  explicit Mailbox(std::size_t capacity = SIZE_MAX) : capacity_(capacity) {}

  void add_value(Value value) {
    const std::lock_guard lock(mutex_);
    if (values_.size() < capacity_) values_.push_back(std::move(value));
    has_values_ = true;
  }

  std::vector<Value> take_values() {
    if (!has_values_) return {};
    const std::lock_guard lock(mutex_);
    has_values_ = false;
    return std::exchange(values_, {});
  }

 private:
  const std::size_t capacity_;
  std::mutex mutex_;
  std::vector<Value> values_;
  std::atomic<bool> has_values_ = false;
};

}  // namespace hst::storage
