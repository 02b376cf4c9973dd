// An optional, portable encoding for session state:
//
//   Bytes save_state() const override { return encode_state(credit_, open_orders_); }
//   decode_state(saved.state, session->credit_, session->open_orders_);
//
// A field is an integer, bool, enum, double, Duration or StrongInteger, or a pair, string or standard
// container of fields.
#pragma once

#include <bit>
#include <concepts>
#include <ranges>
#include <string>
#include <type_traits>
#include <utility>

#include "hst/error.h"
#include "hst/types.h"

namespace hst {

template <typename Range>
concept ByteRange =
    std::ranges::contiguous_range<Range> && std::integral<std::ranges::range_value_t<Range>> &&
    sizeof(std::ranges::range_value_t<Range>) == 1;

// Appends fields to `output`. Integers are little-endian, and a 32-bit count precedes a container's elements.
class StateWriter {
 public:
  explicit StateWriter(Bytes& output) : output_(output) {}

  template <typename... Fields>
  void write_fields(const Fields&... fields) {
    (write_field(fields), ...);
  }

 private:
  template <typename Field>
  void write_field(const Field& field) {
    if constexpr (std::integral<Field> || std::is_enum_v<Field>) {
      for (std::size_t index = 0; index < sizeof(Field); ++index)
        output_.push_back(static_cast<std::uint8_t>(static_cast<std::uint64_t>(field) >> (8 * index)));
    } else if constexpr (std::same_as<Field, double>) {
      write_field(std::bit_cast<std::uint64_t>(field));
    } else if constexpr (std::same_as<Field, Duration>) {
      write_field(std::int64_t{field.count()});
    } else if constexpr (requires { field.get_value(); }) {
      write_field(std::uint64_t{field.get_value()});
    } else if constexpr (std::ranges::sized_range<Field>) {
      write_field(static_cast<std::uint32_t>(field.size()));
      if constexpr (ByteRange<Field>) {
        output_.insert(output_.end(), field.begin(), field.end());
      } else {
        for (const auto& element : field) write_field(element);
      }
    } else {
      write_fields(field.first, field.second);
    }
  }

  Bytes& output_;
};

// Reads what a StateWriter wrote. A ByteView field refers to `input`. Throws Error if `input` ends early.
class StateReader {
 public:
  explicit StateReader(ByteView input) : input_(input) {}

  template <typename... Fields>
  void read_fields(Fields&... fields) {
    ((fields = read_field<Fields>()), ...);
  }

  template <typename Field>
  Field read_field() {
    if constexpr (std::integral<Field> || std::is_enum_v<Field>) {
      const ByteView bytes = read_bytes(sizeof(Field));
      std::uint64_t value = 0;
      for (std::size_t index = 0; index < sizeof(Field); ++index)
        value |= std::uint64_t{bytes[index]} << (8 * index);
      return static_cast<Field>(value);
    } else if constexpr (std::same_as<Field, double>) {
      return std::bit_cast<double>(read_field<std::uint64_t>());
    } else if constexpr (std::same_as<Field, Duration>) {
      return Duration{read_field<std::int64_t>()};
    } else if constexpr (requires(Field field) { field.get_value(); }) {
      return Field{read_field<std::uint64_t>()};
    } else if constexpr (ByteRange<Field>) {
      const ByteView bytes = read_bytes(read_field<std::uint32_t>());
      return Field(bytes.begin(), bytes.end());
    } else if constexpr (std::ranges::sized_range<Field>) {
      Field container;
      for (auto count = read_field<std::uint32_t>(); count > 0; --count)
        container.insert(container.end(), read_field<typename Field::value_type>());
      return container;
    } else {
      return Field{read_field<std::remove_const_t<typename Field::first_type>>(),
                   read_field<typename Field::second_type>()};
    }
  }

  bool is_at_end() const { return input_.empty(); }
  // Throws Error unless is_at_end().
  void check_end() const {
    if (is_at_end()) return;
    throw Error(ErrorKind::kInvalidArgument,
                "the state has " + std::to_string(input_.size()) + " bytes after its last field");
  }

 private:
  ByteView read_bytes(std::size_t size) {
    if (size > input_.size()) throw Error(ErrorKind::kInvalidArgument, "the state ends inside a field");
    return std::exchange(input_, input_.subspan(size)).first(size);
  }

  ByteView input_;
};

template <typename... Fields>
Bytes encode_state(const Fields&... fields) {
  Bytes output;
  output.reserve((std::size_t{0} + ... + sizeof(Fields)));
  StateWriter(output).write_fields(fields...);
  return output;
}

// Throws Error unless `state` consists of exactly these fields.
template <typename... Fields>
void decode_state(ByteView state, Fields&... fields) {
  StateReader reader(state);
  reader.read_fields(fields...);
  reader.check_end();
}

}  // namespace hst
