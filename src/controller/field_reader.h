#pragma once

#include <algorithm>
#include <charconv>
#include <span>
#include <string>
#include <utility>

#include "support/errors.h"

namespace hst::controller {

// Reads the fields of a record, which each end with a space. The remainder may contain spaces. Throws Error.
class FieldReader {
 public:
  explicit FieldReader(std::string_view text) : text_(text), remainder_(text) {}

  std::string_view read_field() {
    const std::size_t size = remainder_.find(' ');
    if (size == std::string_view::npos) throw_malformed_record();
    return std::exchange(remainder_, remainder_.substr(size + 1)).substr(0, size);
  }

  template <typename Number = std::uint64_t>
  Number read_number() {
    const std::string_view field = read_field();
    Number number{};
    const auto [end, error] = std::from_chars(field.data(), field.data() + field.size(), number);
    if (error != std::errc{} || end != field.data() + field.size()) throw_malformed_record();
    return number;
  }

  template <typename Enum>
  Enum read_choice(std::span<const std::string_view> names) {
    const auto name = std::ranges::find(names, read_field());
    if (name == names.end()) throw_malformed_record();
    return static_cast<Enum>(name - names.begin());
  }

  std::string get_remainder() const { return std::string{remainder_}; }

  [[noreturn]] void throw_malformed_record() const {
    throw_invalid_input("malformed record {:.200?}", text_);
  }

 private:
  std::string_view text_;
  std::string_view remainder_;
};

}  // namespace hst::controller
