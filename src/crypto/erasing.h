#pragma once

#include <openssl/crypto.h>

#include <type_traits>

namespace hst {

// Key material that its destructor overwrites, so that freed memory does not keep it.
template <typename Value>
  requires std::is_trivially_copyable_v<Value>
struct Erasing : Value {
  Erasing(const Value& value = {}) : Value(value) {}
  Erasing(const Erasing&) = default;
  Erasing& operator=(const Erasing&) = default;
  ~Erasing() { OPENSSL_cleanse(static_cast<Value*>(this), sizeof(Value)); }
};

}  // namespace hst
