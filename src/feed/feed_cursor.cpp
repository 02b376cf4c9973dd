#include <fmt/core.h>

#include <charconv>

#include "hst/error.h"
#include "hst/feed_types.h"
#include "storage/encoding.h"

namespace hst {
namespace {

constexpr std::string_view kCursorPrefix = "hst-feed-1";
constexpr std::string_view kAbandonedFlag = ".abandoned";
constexpr std::string_view kSkippedLinksFlag = ".skipped-links";
constexpr std::string_view kOvertakingFlag = ".overtaking";
constexpr std::string_view kStartedFlag = ".started";

bool consume_flag(std::string_view& text, std::string_view flag) {
  if (!text.starts_with(flag)) return false;
  text.remove_prefix(flag.size());
  return true;
}

// Removes `separator` and a number from `text`.
std::optional<std::uint64_t> parse_cursor_field(std::string_view& text, char separator, int base) {
  if (!text.starts_with(separator)) return std::nullopt;
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data() + 1, text.data() + text.size(), value, base);
  if (error != std::errc{}) return std::nullopt;
  text.remove_prefix(static_cast<std::size_t>(end - text.data()));
  return value;
}

std::string_view trim_cursor(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr std::string_view kWhitespace = " \t\r\n";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

}  // namespace

// The checksum rejects a truncated cursor, which would repeat the records of the logs that it lacks.
std::string format_feed_cursor(const FeedCursor& cursor) {
  std::string text(kCursorPrefix);
  for (const auto& [log, position] : cursor.positions) {
    text += fmt::format(",{:016x}", log.get_value());
    if (!position.is_complete) {
      text +=
          fmt::format(":{}:{}:{}", position.entry_index, position.record_index, position.committed_position);
    }
    if (position.is_abandoned) text += kAbandonedFlag;
    if (position.is_complete) continue;
    if (position.skipped_position > 0) text += fmt::format("@{}", position.skipped_position);
    for (const auto& [begin, end] : position.skipped_ranges) text += fmt::format("+{}-{}", begin, end);
    if (position.final_writer_hash != 0) text += fmt::format("={:016x}", position.final_writer_hash);
  }
  if (cursor.finished_serial > 0)
    text += fmt::format("<{}:{:016x}", cursor.finished_serial, cursor.finished_digest);
  if (cursor.overtaking_offsets) {
    text += kOvertakingFlag;
    for (const auto& [connection, offset] : *cursor.overtaking_offsets)
      text += fmt::format("^{:016x}:{}", connection.get_value(), offset.get_value());
  }
  if (cursor.has_skipped_links) text += kSkippedLinksFlag;
  if (cursor.precedes_all_logs) text += kStartedFlag;
  if (cursor.share_count != 1) text += fmt::format("%{}:{}", cursor.share_count, cursor.share_index);
  if (cursor.account_hash != 0) text += fmt::format("#{:016x}", cursor.account_hash);
  return text + fmt::format("/{:016x}", storage::compute_checksum(to_bytes(text)));
}

FeedCursor parse_feed_cursor(std::string_view text) {
  text = trim_cursor(text);
  FeedCursor cursor;
  std::string_view rest = text.substr(std::min(kCursorPrefix.size(), text.size()));
  while (const std::optional<std::uint64_t> log = parse_cursor_field(rest, ',', 16)) {
    FeedCursor::Position& position = cursor.positions[Incarnation{*log}];
    position.is_complete = !rest.starts_with(':');
    for (std::uint64_t* field :
         {&position.entry_index, &position.record_index, &position.committed_position}) {
      *field = parse_cursor_field(rest, ':', 10).value_or(0);
    }
    position.is_abandoned = consume_flag(rest, kAbandonedFlag);
    position.skipped_position = parse_cursor_field(rest, '@', 10).value_or(0);
    while (const std::optional<std::uint64_t> begin = parse_cursor_field(rest, '+', 10))
      position.skipped_ranges[*begin] = parse_cursor_field(rest, '-', 10).value_or(0);
    position.final_writer_hash = parse_cursor_field(rest, '=', 16).value_or(0);
  }
  cursor.finished_serial = parse_cursor_field(rest, '<', 10).value_or(0);
  cursor.finished_digest = parse_cursor_field(rest, ':', 16).value_or(0);
  if (consume_flag(rest, kOvertakingFlag)) {
    auto& offsets = cursor.overtaking_offsets.emplace();
    while (const std::optional<std::uint64_t> connection = parse_cursor_field(rest, '^', 16))
      offsets[ConnectionId{*connection}] = StreamOffset{parse_cursor_field(rest, ':', 10).value_or(0)};
  }
  cursor.has_skipped_links = consume_flag(rest, kSkippedLinksFlag);
  cursor.precedes_all_logs = consume_flag(rest, kStartedFlag);
  cursor.share_count = static_cast<std::uint32_t>(parse_cursor_field(rest, '%', 10).value_or(1));
  cursor.share_index = static_cast<std::uint32_t>(parse_cursor_field(rest, ':', 10).value_or(0));
  cursor.account_hash = parse_cursor_field(rest, '#', 16).value_or(0);
  if (format_feed_cursor(cursor) != text) {
    throw Error(ErrorKind::kInvalidArgument,
                text.starts_with(kCursorPrefix)
                    ? "the feed cursor is truncated or was changed"
                    : fmt::format("a feed cursor must start with {}", kCursorPrefix));
  }
  return cursor;
}

}  // namespace hst
