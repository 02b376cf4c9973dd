#include "loadtest/history/book_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "apps/venue/book_messages.h"

namespace hst::history {
namespace {

using Sequences = std::vector<std::uint64_t>;

std::string describe_messages(bool is_fill, std::uint32_t book, ConnectionId connection) {
  return fmt::format("connection {:016x}, {} {}", connection.get_value(),
                     is_fill ? "fills from" : "orders to", venue::get_book_name(book));
}

struct SortedRange : MessageRange {
  std::size_t position = 0;
};

auto get_channel(const MessageRange& range) { return std::tuple{range.trader, range.book, range.is_fill}; }

// Clang rejects the std::stable_sort of libstdc++ 12.
void sort_stably(std::vector<SortedRange>& ranges, const auto& get_key) {
  for (std::size_t index = 0; index < ranges.size(); ++index) ranges[index].position = index;
  std::ranges::sort(ranges, {},
                    [&](const SortedRange& range) { return std::pair{get_key(range), range.position}; });
}

// Sorted by sender and receiver, and then in the order in which the receiver has handled them.
std::vector<SortedRange> sort_message_ranges(std::span<const LogCopy* const> copies) {
  // The records of one account epoch are in one log, and `copies` has its generations in order.
  std::vector<SortedRange> ranges;
  for (const LogCopy* copy : copies) {
    for (const MessageRange& range : copy->messages) ranges.push_back({range});
  }
  sort_stably(ranges,
              [](const MessageRange& range) { return std::pair{get_channel(range), range.account_epoch}; });
  return ranges;
}

// Covers the order of different connections, and the sequence numbers that the feed reports.
void check_channels(std::span<const SortedRange> ranges, Violations& violations) {
  MessageRange previous{.first_message_number = 1};
  for (const MessageRange& range : ranges) {
    if (get_channel(range) != get_channel(previous)) previous = {.first_message_number = 1};
    const std::uint64_t expected_number = previous.first_message_number + previous.count;
    const auto add_violation = [&](ViolationKind kind, std::string_view name, auto value,
                                   auto previous_value) {
      violations.add_violation(
          kind, fmt::format("{}: {}={} follows {} in account_epoch={}",
                            describe_messages(range.is_fill, range.book, range.connection), name, value,
                            previous_value, range.account_epoch.get_value()));
    };
    if (range.first_message_number != expected_number)
      add_violation(ViolationKind::kMessageNumberMismatch, "sequence_number", range.first_message_number,
                    expected_number - 1);
    if (range.connection != previous.connection && range.first_order_number <= previous.last_order_number)
      add_violation(ViolationKind::kMessageReordered, "order_number", range.first_order_number,
                    previous.last_order_number);
    previous = range;
  }
}

// One connection's messages between its account and one book, as the orders' sequence numbers.
struct BookSequences {
  Sequences placed;
  std::size_t answered_count = 0;  // Of `placed`.
  Sequences handled;
  Sequences filled;
};

// `actual` must be a prefix of `expected` with at least `min_count` elements. A message that is still on its
// way at the end of the run is no violation.
std::optional<std::pair<ViolationKind, std::uint64_t>> find_defect(const Sequences& expected,
                                                                   const Sequences& actual,
                                                                   std::size_t min_count) {
  const auto [expected_element, actual_element] = std::ranges::mismatch(expected, actual);
  if (actual_element == actual.end()) {
    if (actual.size() >= min_count || expected_element == expected.end()) return std::nullopt;
    return std::pair{ViolationKind::kMessageLost, *expected_element};
  }
  if (std::find(actual.begin(), actual_element, *actual_element) != actual_element)
    return std::pair{ViolationKind::kMessageRepeated, *actual_element};
  if (std::ranges::count(expected, *actual_element) == 0)
    return std::pair{ViolationKind::kMessageNotSent, *actual_element};
  const bool is_lost = std::ranges::count(actual, *expected_element) == 0;
  return std::pair{is_lost ? ViolationKind::kMessageLost : ViolationKind::kMessageReordered,
                   *expected_element};
}

void check_book_sequences(ConnectionId connection, std::uint32_t book, const BookSequences& sequences,
                          CheckResult& result) {
  for (const bool is_fill : {false, true}) {
    const auto defect = is_fill ? find_defect(sequences.handled, sequences.filled, sequences.answered_count)
                                : find_defect(sequences.placed, sequences.handled, sequences.answered_count);
    if (!defect) continue;
    result.violations.add_violation(
        defect->first, fmt::format("{}: the first defect concerns the order with sequence={}",
                                   describe_messages(is_fill, book, connection), defect->second));
  }
  result.book_order_count += sequences.handled.size();
  result.unfilled_order_count +=
      sequences.placed.size() - std::min(sequences.placed.size(), sequences.filled.size());
}

}  // namespace

void check_books(const History& history, std::span<const LogCopy* const> copies,
                 std::span<const DeliveredRange> orders, std::uint32_t book_count, CheckResult& result) {
  std::vector<SortedRange> messages = sort_message_ranges(copies);
  check_channels(messages, result.violations);
  sort_stably(messages, [](const MessageRange& range) { return range.connection; });

  std::map<ConnectionId, std::uint64_t> answered_counts;
  for (const DeliveredRange& range : orders) answered_counts.try_emplace(range.connection);
  for (const MessageRange& range : messages) answered_counts.try_emplace(range.connection);
  for (const ConnectionHistory& connection : history.connections)
    answered_counts[connection.id] = connection.answered_count;

  for (const auto& [connection, answered_count] : answered_counts) {
    std::map<std::uint32_t, BookSequences> books;
    std::uint64_t order_count = 0;
    for (const DeliveredRange& range :
         std::ranges::equal_range(orders, connection, {}, &DeliveredRange::connection)) {
      for (std::uint64_t sequence = range.first_sequence; sequence < range.first_sequence + range.order_count;
           ++sequence) {
        BookSequences& sequences = books[venue::select_book(connection, sequence, book_count)];
        sequences.placed.push_back(sequence);
        if (order_count++ < answered_count) ++sequences.answered_count;
      }
    }
    for (const MessageRange& range :
         std::ranges::equal_range(messages, connection, {}, &MessageRange::connection)) {
      Sequences& sequences = range.is_fill ? books[range.book].filled : books[range.book].handled;
      for (std::uint64_t index = 0; index < range.count; ++index)
        sequences.push_back(range.first_sequence + index * range.sequence_step);
    }
    for (const auto& [book, sequences] : books) check_book_sequences(connection, book, sequences, result);
  }
}

}  // namespace hst::history
