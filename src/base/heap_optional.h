#pragma once

#include <memory>
#include <optional>

namespace hst::core {

// A constant optional that takes only one pointer while it is empty.
template <typename Value>
class HeapOptional {
 public:
  explicit HeapOptional(const std::optional<Value>& value)
      : value_(value ? std::make_unique<Value>(*value) : nullptr) {}

  std::optional<Value> get_value() const { return value_ ? std::optional(*value_) : std::nullopt; }

 private:
  std::unique_ptr<const Value> value_;
};

}  // namespace hst::core
