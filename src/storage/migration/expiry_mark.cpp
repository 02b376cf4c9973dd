#include "storage/migration/expiry_mark.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace hst::storage::segments {
namespace {

// Synchronized clocks differ by far less, so they cause no copy of a range that is about to expire.
constexpr Duration kMaxClockDifference = std::chrono::seconds{10};

std::optional<ExpiryMark> parse_expiry_mark(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  std::uint64_t segment_number = 0;
  Duration::rep due_time = 0;
  if (fields.size() != 3 || fields[0] != "expired" || !absl::SimpleAtoi(fields[1], &segment_number) ||
      !absl::SimpleAtoi(fields[2], &due_time))
    return std::nullopt;
  return ExpiryMark{segment_number, SystemTime{Duration{due_time}}};
}

}  // namespace

// A power loss or a restore can leave several.
std::optional<ExpiryMark> find_expiry_mark(const LogFileSystem& file_system) {
  std::optional<ExpiryMark> mark;
  for (const std::string& name : file_system.list_files()) mark = std::max(mark, parse_expiry_mark(name));
  return mark;
}

bool is_expiry_early(const ExpiryMark& mark, SystemTime now) {
  return mark.due_time > now + kMaxClockDifference;
}

}  // namespace hst::storage::segments
