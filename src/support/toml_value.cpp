#include "hst/toml_value.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>
#include <unordered_map>
#include <unordered_set>

#include "support/errors.h"
#include "support/files.h"
#include "support/units.h"

namespace hst {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{64} << 20;
constexpr std::size_t kMaxDotsPerLine = 4096;

const toml::node& to_node(const void* node) { return *static_cast<const toml::node*>(node); }

[[noreturn]] void reject_type(const TomlValue& value, const void* node, std::string_view expectation) {
  std::ostringstream actual;
  actual << to_node(node).type();
  if (to_node(node).is_value())
    actual << ' ' << toml::toml_formatter{to_node(node), toml::format_flags::none};
  value.fail(fmt::format("expected {}, found {:.100}", expectation, actual.str()));
}

template <typename Type>
const auto& cast_node(const TomlValue& value, const void* node, std::string_view expectation) {
  const auto* result = to_node(node).as<Type>();
  if (result == nullptr) reject_type(value, node, expectation);
  return *result;
}

template <typename Number, typename Format>
Number check_range(const TomlValue& value, Number number, Number min, Number max, Format format) {
  // The negation also rejects NaN.
  if (!(number >= min)) value.fail(fmt::format("must be at least {}, found {}", format(min), format(number)));
  if (number > max) value.fail(fmt::format("must be at most {}, found {}", format(max), format(number)));
  return number;
}

// toml++ limits the nesting of values, but recurses without a limit over the parts of a dotted key.
void check_key_depth(std::string_view text, const std::string& file_name) {
  std::size_t line_number = 1;
  std::size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      throw_invalid_input("{}:{}: a line may have at most {} dots", file_name, line_number, kMaxDotsPerLine);
    }
  }
}

}  // namespace

struct TomlValue::Document {
  std::string file_name;
  toml::table root;
  std::unordered_set<const void*> known_nodes;
  std::unordered_set<const void*> delegated_tables;
  // For each table, the keys that were looked up and not found: the candidates for a misspelled key.
  std::unordered_map<const void*, std::vector<std::string>> absent_keys;
};

TomlValue::TomlValue(std::shared_ptr<Document> document, const void* node, std::string path)
    : document_(std::move(document)), node_(node), path_(std::move(path)) {}

TomlValue TomlValue::load_file(const std::filesystem::path& path) {
  return parse_text(read_file(path, kMaxFileSize), path);
}

TomlValue TomlValue::parse_text(std::string_view text, const std::string& file_name) {
  check_key_depth(text, file_name);
  try {
    const auto document = std::make_shared<Document>(Document{file_name, toml::parse(text)});
    return {document, static_cast<const toml::node*>(&document->root), ""};
  } catch (const toml::parse_error& error) {
    throw_invalid_input("{}:{}: {}", file_name, error.source().begin.line, error.description());
  }
}

std::optional<TomlValue> TomlValue::find(std::string_view key) const {
  const toml::node* child = cast_node<toml::table>(*this, node_, "a table").get(key);
  if (child == nullptr) {
    document_->absent_keys[node_].emplace_back(key);
    return std::nullopt;
  }
  document_->known_nodes.insert(child);
  return TomlValue{document_, child, path_.empty() ? std::string{key} : fmt::format("{}.{}", path_, key)};
}

TomlValue TomlValue::get(std::string_view key) const {
  if (auto child = find(key)) return *std::move(child);
  for (const auto& [other_key, child] : *to_node(node_).as_table()) {
    if (document_->known_nodes.contains(&child) || suggest_name(other_key.str(), {std::string{key}}).empty())
      continue;
    find(other_key.str())->fail(fmt::format("missing key {:?}; is this key misspelled?", key));
  }
  fail(fmt::format("missing key {:?}", key));
}

std::vector<std::string> TomlValue::get_keys() const {
  std::vector<const toml::key*> keys;
  for (const auto& [key, child] : cast_node<toml::table>(*this, node_, "a table")) keys.push_back(&key);
  std::ranges::sort(keys, {}, [](const toml::key* key) {
    return std::pair{key->source().begin.line, key->source().begin.column};
  });
  std::vector<std::string> names;
  for (const toml::key* key : keys) names.emplace_back(key->str());
  return names;
}

TomlValue TomlValue::delegate_keys() const {
  cast_node<toml::table>(*this, node_, "a table");
  document_->delegated_tables.insert(node_);
  return *this;
}

void TomlValue::reject_unknown_keys() const {
  if (is_array()) {
    for (const TomlValue& element : as_array()) element.reject_unknown_keys();
  }
  if (!is_table()) return;
  for (const std::string& key : get_keys()) {
    const bool is_known = document_->known_nodes.contains(to_node(node_).as_table()->get(key));
    const TomlValue child = get(key);
    if (!is_known) child.fail("unknown key" + suggest_name(key, document_->absent_keys[node_]));
    if (!document_->delegated_tables.contains(child.node_)) child.reject_unknown_keys();
  }
}

bool TomlValue::is_table() const { return to_node(node_).is_table(); }
bool TomlValue::is_array() const { return to_node(node_).is_array(); }
bool TomlValue::is_string() const { return to_node(node_).is_string(); }

std::vector<TomlValue> TomlValue::as_array() const {
  std::vector<TomlValue> elements;
  for (const toml::node& element : cast_node<toml::array>(*this, node_, "an array")) {
    elements.push_back({document_, &element, fmt::format("{}[{}]", path_, elements.size())});
  }
  return elements;
}

std::vector<TomlValue> TomlValue::as_list() const { return is_array() ? as_array() : std::vector{*this}; }

bool TomlValue::as_bool() const { return cast_node<bool>(*this, node_, "true or false").get(); }

std::string TomlValue::as_string() const { return cast_node<std::string>(*this, node_, "a string").get(); }

std::uint64_t TomlValue::as_integer(std::uint64_t min, std::uint64_t max) const {
  const std::int64_t integer = cast_node<std::int64_t>(*this, node_, "an integer").get();
  if (integer < 0) fail(fmt::format("must be at least {}, found {}", min, integer));
  return check_range(*this, static_cast<std::uint64_t>(integer), min, max, std::identity{});
}

double TomlValue::as_number(double min, double max) const {
  const auto* integer = to_node(node_).as_integer();
  const double number = integer != nullptr ? static_cast<double>(integer->get())
                                           : cast_node<double>(*this, node_, "a number").get();
  return check_range(*this, number, min, max, std::identity{});
}

Duration TomlValue::as_duration(Duration min, Duration max) const {
  const bool is_zero = to_node(node_).value_exact<std::int64_t>() == 0;
  if (!is_zero && !is_string()) reject_type(*this, node_, R"(a duration with a unit, such as "30s")");
  return check_range(*this, is_zero ? Duration{} : parse_with(parse_duration), min, max, format_duration);
}

std::uint64_t TomlValue::as_size(std::uint64_t min, std::uint64_t max) const {
  if (to_node(node_).is_integer()) return as_integer(min, max);
  if (!is_string()) reject_type(*this, node_, R"(a size such as 4096 or "64KiB")");
  return check_range(*this, parse_with(parse_size), min, max, format_size);
}

double TomlValue::as_bandwidth() const {
  if (!is_string()) reject_type(*this, node_, R"(a bandwidth such as "100Mbit/s")");
  return parse_with(parse_bandwidth);
}

std::size_t TomlValue::as_choice(const std::vector<std::string_view>& choices) const {
  const std::string text = as_string();
  const auto choice = std::ranges::find(choices, absl::AsciiStrToLower(text));
  if (choice == choices.end())
    fail(fmt::format("expected one of {:?}, found {:?}", fmt::join(choices, ", "), text));
  return choice - choices.begin();
}

void TomlValue::fail(std::string_view problem) const {
  throw_invalid_input("{}:{}: {}{}{}", document_->file_name, std::max(to_node(node_).source().begin.line, 1U),
                      path_, path_.empty() ? "" : ": ", problem);
}

std::string TomlValue::to_toml(std::string_view table_name) const {
  toml::table table = cast_node<toml::table>(*this, node_, "a table");
  table.is_inline(false);
  if (!table_name.empty()) table = toml::table{{table_name, table}};
  std::ostringstream text;
  text << toml::toml_formatter{table, toml::format_flags::none} << '\n';
  return text.str();
}

std::string quote_toml(std::string_view text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter{toml::value<std::string>{text}, toml::format_flags::none};
  return quoted.str();
}

}  // namespace hst
