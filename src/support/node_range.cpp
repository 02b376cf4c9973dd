#include "support/node_range.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <unordered_set>

#include "support/errors.h"

namespace hst {
namespace {

constexpr std::size_t kMaxNameCount = 100'000;

[[noreturn]] void reject_range(std::string_view text) {
  throw_invalid_input(R"(expected a node name or an ascending range such as "gateway-[0-29]", found {:?})",
                      text);
}

void expand_pattern(const std::string& pattern, std::vector<std::string>& names) {
  if (pattern.empty()) reject_range(pattern);
  const std::size_t bracket_index = pattern.find_first_of("[]");
  if (bracket_index == std::string::npos) return names.push_back(pattern);
  if (pattern[bracket_index] != '[' || pattern.back() != ']') reject_range(pattern);

  const std::string ranges = pattern.substr(bracket_index + 1, pattern.size() - bracket_index - 2);
  for (const absl::string_view range : absl::StrSplit(ranges, ',')) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last) {
      reject_range(pattern);
    }
    if (names.size() + (last - first) >= kMaxNameCount) {
      throw_invalid_input("{:?} expands to more than {} names", pattern, kMaxNameCount);
    }
    const std::string first_text{absl::StripAsciiWhitespace(bounds.front())};
    const std::size_t width = first_text.starts_with('0') ? first_text.size() : 1;
    for (std::uint64_t index = first; index <= last; ++index) {
      names.push_back(fmt::format("{}{:0{}}", pattern.substr(0, bracket_index), index, width));
    }
  }
}

}  // namespace

std::vector<std::string> expand_node_range(std::string_view text) {
  std::vector<std::string> names;
  std::string pattern;
  bool is_in_brackets = false;
  const auto finish_pattern = [&] {
    absl::StripAsciiWhitespace(&pattern);
    expand_pattern(pattern, names);
    pattern.clear();
  };
  for (const char character : text) {
    if (character == '[' || character == ']') is_in_brackets = character == '[';
    if (character == ',' && !is_in_brackets) {
      finish_pattern();
    } else {
      pattern += character;
    }
  }
  finish_pattern();

  std::unordered_set<std::string> seen_names;
  std::erase_if(names, [&](const std::string& name) { return !seen_names.insert(name).second; });
  return names;
}

std::vector<std::string> expand_node_ranges(const std::vector<std::string>& texts) {
  if (texts.empty()) return {};
  return expand_node_range(absl::StrJoin(texts, ","));
}

}  // namespace hst
