// Strict TOML reading. Every failure throws Error(kInvalidArgument) as "FILE:LINE: KEY: problem".
#pragma once

#include <filesystem>
#include <initializer_list>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "hst/error.h"
#include "hst/types.h"

namespace hst {

// A table, array or scalar. It shares ownership of its document, so it is cheap to copy.
class TomlValue {
 public:
  static TomlValue load_file(const std::filesystem::path& path);
  static TomlValue parse_text(std::string_view text, const std::string& file_name);

  // --- Tables. Both lookups record `key` as known. ---
  std::optional<TomlValue> find(std::string_view key) const;
  TomlValue get(std::string_view key) const;
  std::vector<std::string> get_keys() const;  // In file order.
  // Fails on a key in or below this value that was never looked up. Call it last, on the root.
  void reject_unknown_keys() const;
  // Returns this table, whose keys only its own reject_unknown_keys() checks from now on.
  TomlValue delegate_keys() const;

  bool is_table() const;
  bool is_array() const;
  bool is_string() const;

  std::vector<TomlValue> as_array() const;
  // The elements of an array; any other value is a list of one.
  std::vector<TomlValue> as_list() const;
  bool as_bool() const;
  std::string as_string() const;
  // Bounds are inclusive.
  std::uint64_t as_integer(std::uint64_t min = 0,
                           std::uint64_t max = std::numeric_limits<std::int64_t>::max()) const;
  double as_number(double min = 0, double max = std::numeric_limits<double>::max()) const;
  Duration as_duration(Duration min = {}, Duration max = Duration::max()) const;
  std::uint64_t as_size(std::uint64_t min = 0,
                        std::uint64_t max = std::numeric_limits<std::int64_t>::max()) const;
  double as_bandwidth() const;  // Bits per second.
  // The index of this string in `choices`, which are in lower case. The string may be in any case.
  std::size_t as_choice(const std::vector<std::string_view>& choices) const;
  // Applies `parse` to this string, and adds the location to an Error that it throws.
  template <typename Parse>
  auto parse_with(Parse parse) const {
    const std::string text = as_string();
    try {
      return parse(text);
    } catch (const Error& error) {
      fail(error.what());
    }
  }

  [[noreturn]] void fail(std::string_view problem) const;
  // This table as a TOML document, under the header `table_name` unless that is empty.
  std::string to_toml(std::string_view table_name = {}) const;

 private:
  struct Document;
  TomlValue(std::shared_ptr<Document> document, const void* node, std::string path);

  std::shared_ptr<Document> document_;
  const void* node_;  // A toml::node, whose header is slow to compile.
  std::string path_;
};

// `text` as a quoted TOML string or key.
std::string quote_toml(std::string_view text);

}  // namespace hst
