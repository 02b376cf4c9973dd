// What the control protocol and the controller's protocol share. A message is one line of JSON, whose field
// "type" selects an alternative of a variant.
#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <variant>

#include "hst/types.h"
#include "support/errors.h"

namespace hst {
inline constexpr std::chrono::days kMaxMessageDuration{365};
}  // namespace hst

// Nanoseconds.
template <>
struct nlohmann::adl_serializer<hst::Duration> {
  static void to_json(json& value, hst::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, hst::Duration& duration) {
    duration = hst::Duration{value.is_number_integer() ? value.get<std::int64_t>() : -1};
    if (duration < hst::Duration::zero() || duration > hst::kMaxMessageDuration) {
      hst::throw_invalid_input("a duration must be from 0 to {}d, found {}ns",
                               hst::kMaxMessageDuration.count(), value.dump());
    }
  }
};

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& value, const std::optional<Value>& optional) {
    value = optional ? json(*optional) : json();
  }
  static void from_json(const json& value, std::optional<Value>& optional) {
    optional = value.is_null() ? std::nullopt : std::optional{value.get<Value>()};
  }
};

namespace hst {

using TypeNames = std::span<const std::string_view>;

// Returns the default value of the alternative that `object` names. Throws Error.
template <typename Variant>
Variant make_named_alternative(const nlohmann::json& object, TypeNames type_names) {
  const auto type_name = object.at("type").get<std::string>();
  const auto type = std::ranges::find(type_names, type_name);
  if (type == type_names.end()) throw_invalid_input("unknown control message type {:.100?}", type_name);
  return [&]<std::size_t... Indexes>(std::index_sequence<Indexes...>) {
    return std::array{Variant{std::in_place_index<Indexes>}...}[type - type_names.begin()];
  }(std::make_index_sequence<std::variant_size_v<Variant>>{});
}

inline std::string format_json_line(const nlohmann::json& object) {
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Parses `line` and returns the result of `decode_object`. Throws Error.
auto decode_json_line(std::string_view line, const auto& decode_object) try {
  using Json = nlohmann::json;
  // Copying and printing a value are recursive.
  constexpr int kMaxNestingDepth = 32;
  return decode_object(Json::parse(line, [](int depth, Json::parse_event_t, const Json&) {
    if (depth > kMaxNestingDepth)
      throw_invalid_input("a control message is nested more than {} levels deep", int{kMaxNestingDepth});
    return true;
  }));
} catch (const nlohmann::json::exception& error) {
  throw_invalid_input("malformed control message: {:.200}", error.what());
}

}  // namespace hst
