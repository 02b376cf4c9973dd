// Parsers for the values that occur in several tables of a scenario file.
#pragma once

#include "hst/toml_value.h"
#include "loadtest/scenario/scenario.h"

namespace hst::scenario {

// Sets `target` to parse(value) if `table` has `key`.
template <typename Target, typename Parse>
void parse_optional_key(const TomlValue& table, std::string_view key, Target& target, Parse parse) {
  if (const auto value = table.find(key)) target = parse(*value);
}

// Parses one value or a [min, max] pair.
template <typename Parse>
auto parse_range(const TomlValue& value, Parse parse) -> Range<decltype(parse(value))> {
  const std::vector<TomlValue> bounds = value.as_list();
  if (value.is_array() && bounds.size() != 2) value.fail("expected one value or a [min, max] pair");
  const auto min = parse(bounds.front());
  const auto max = parse(bounds.back());
  if (min > max) value.fail("the first value of a [min, max] pair must not exceed the second");
  return {min, max};
}

bool parse_bool(const TomlValue& value);
double parse_fraction(const TomlValue& value);
double parse_rate(const TomlValue& value);
double parse_positive_rate(const TomlValue& value);
// A class total, which the class's rate_cap must allow.
double parse_order_rate(const TomlValue& value, const TerminalClass& terminal_class);
std::uint32_t parse_count(const TomlValue& value);
std::uint32_t parse_positive_count(const TomlValue& value);
Duration parse_time(const TomlValue& value);
Duration parse_positive_time(const TomlValue& value);
Range<Duration> parse_time_range(const TomlValue& value);
LinkUpdate parse_link_update(const TomlValue& table);
LinkUpdate parse_server_link_update(const TomlValue& table);
Link parse_link(const TomlValue& table);

// Distinguishes node names from class names.
bool has_node_prefix(std::string_view name);

}  // namespace hst::scenario
