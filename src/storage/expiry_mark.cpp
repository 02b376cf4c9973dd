#include "storage/expiry_mark.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace hst::storage {
namespace {

// Synchronized clocks differ by far less, so they cause no copy of a range that is about to expire.
constexpr Duration kMaxClockDifference = std::chrono::seconds{10};

std::string format_expiry_mark(const ExpiryMark& mark) {
  return fmt::format("expired-{}-{}", mark.segment_number, mark.due_time.time_since_epoch().count());
}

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

// A full XFS can rename a file, but cannot create an empty one.
void store_expiry_mark(LogFileSystem& file_system, const ExpiryMark& mark, const ExpiryMark& previous_mark) {
  const std::string previous_name = format_expiry_mark(previous_mark);
  if (!file_system.find_inode(previous_name)) {
    file_system.create_file(format_expiry_mark(mark));
  } else if (previous_mark != mark) {
    file_system.rename_file(previous_name, format_expiry_mark(mark));
  }
  file_system.sync_directory();
}

void remove_expiry_marks(LogFileSystem& file_system, const std::optional<ExpiryMark>& kept_mark) {
  for (const std::string& name : file_system.list_files()) {
    if (const auto mark = parse_expiry_mark(name); mark && mark != kept_mark) file_system.remove_file(name);
  }
}

void discard_early_expiry(std::vector<LogDescription>& logs, SystemTime due_time, SystemTime now) {
  if (due_time <= now + kMaxClockDifference) return;
  for (LogDescription& log : logs) log.expired_index = 0;
}

}  // namespace hst::storage
