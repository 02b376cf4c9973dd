#include "loadtest/scenario/overrides.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <toml++/toml.h>

#include <sstream>

#include "hst/toml_value.h"
#include "support/errors.h"

namespace hst::scenario {
namespace {

// TomlValue rejects what toml++ cannot parse safely, and names the source in its message.
toml::table parse_table(const std::string& text, const std::string& source_name) {
  TomlValue::parse_text(text, source_name);
  return toml::parse(text);
}

toml::table parse_assignment(const std::string& assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string::npos) throw_invalid_input("--set expects KEY=VALUE, found {:?}", assignment);
  const std::string source_name = fmt::format("--set {:?}", assignment);
  try {
    return parse_table(assignment, source_name);
  } catch (const Error&) {
    const std::string value{absl::StripAsciiWhitespace(assignment.substr(separator + 1))};
    return parse_table(assignment.substr(0, separator + 1) + quote_toml(value), source_name);
  }
}

// A dotted key makes tables that are not inline. Those are merged, and every other value replaces the old
// one.
void merge_table(const toml::table& source, toml::node& destination, const std::string& assignment) {
  for (const auto& [key, value] : source) {
    const bool is_leaf = !value.is_table() || value.as_table()->is_inline();
    if (toml::table* table = destination.as_table()) {
      if (is_leaf || !table->contains(key)) {
        table->insert_or_assign(key, value);
      } else {
        merge_table(*value.as_table(), table->at(key), assignment);
      }
      continue;
    }
    toml::array* array = destination.as_array();
    std::uint32_t index = 0;
    if (array == nullptr || !absl::SimpleAtoi(std::string{key.str()}, &index) || index >= array->size()) {
      throw_invalid_input("--set {:?}: {:?} is neither a key of a table nor an index of an array", assignment,
                          key.str());
    }
    if (is_leaf) {
      array->replace(array->cbegin() + index, value);
    } else {
      merge_table(*value.as_table(), array->at(index), assignment);
    }
  }
}

}  // namespace

std::string apply_overrides(const std::string& text, const std::vector<std::string>& assignments) {
  if (assignments.empty()) return text;
  toml::table root = parse_table(text, "the scenario");
  for (const std::string& assignment : assignments)
    merge_table(parse_assignment(assignment), root, assignment);
  std::ostringstream result;
  result << toml::toml_formatter{root, toml::format_flags::none} << '\n';
  return result.str();
}

}  // namespace hst::scenario
