#include "support/errors.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>
#include <system_error>
#include <utility>

namespace hst {
namespace {

// The Levenshtein distance, ignoring case.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    std::size_t diagonal = row[0]++;
    for (std::size_t column = 1; column < row.size(); ++column) {
      const bool is_different = absl::ascii_tolower(character) != absl::ascii_tolower(right[column - 1]);
      const std::size_t distance = std::min({diagonal + is_different, row[column] + 1, row[column - 1] + 1});
      diagonal = std::exchange(row[column], distance);
    }
  }
  return row.back();
}

}  // namespace

void throw_from_errno(std::string_view operation) {
  throw Error(ErrorKind::kSystem, fmt::format("{}: {}", operation, std::generic_category().message(errno)));
}

std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates) {
  constexpr std::size_t kMaxNameSize = 100;
  if (name.size() > kMaxNameSize) return {};
  std::string suggestion;
  std::size_t best_distance = name.size() / 4 + 2;
  for (const std::string& candidate : candidates) {
    const std::size_t distance = compute_edit_distance(name, candidate);
    if (distance >= best_distance) continue;
    best_distance = distance;
    suggestion = fmt::format("; did you mean \"{}\"?", candidate);
  }
  return suggestion;
}

}  // namespace hst
