#include <gmock/gmock.h>

#include "examples/exchange/order_book.h"

namespace exchange {
namespace {

std::string apply_line(OrderBook& book, std::string_view line, std::string_view account = "desk 7") {
  std::string lines;
  for (const Report& report : book.apply_order(account, parse_order(line).value())) lines += report.line;
  return lines;
}

TEST(OrderTest, ParsesOnlyCompleteOrders) {
  for (const char* line : {"buy 1 2 3 A", "BUY\t1  2 3 A \r\n",
                           "\xef\xbb\xbf"
                           "buy 1 2 3 A\n"})
    EXPECT_EQ(format_order(parse_order(line).value_or(Order{})), "buy 1 2 3 A\n") << line;
  EXPECT_EQ(format_order(parse_order("Cancel 7\r\n").value_or(Order{})), "cancel 7\n");
  for (const char* line : {"", "hold 1 2 3", "buy 1 2", "buy 1 2 3 A B", "buy 1 -2 3", "buy 1 0 3",
                           "buy 1 2 0", "buy 1 2 3.5", "buy 1 4294967296 3", "cancel", "cancel 1 2"})
    EXPECT_FALSE(parse_order(line)) << line;
}

TEST(OrderBookTest, MatchesByPriceAndThenByArrivalAlsoAfterARestore) {
  const struct {
    const char* order;
    const char* expected_reports;
  } steps[] = {
      {"sell 1 5 102 A", ""},
      {"sell 3 1 101 A", ""},
      {"sell 2 2 101 A", ""},
      {"buy 4 1 100 A", ""},
      {"buy 5 2 200 A", "fill 3 1 101 1 A\nfill 5 1 101 1 A\nfill 2 1 101 2 A\nfill 5 1 101 2 A\n"},
      {"buy 6 3 101 A", "fill 2 1 101 3 A\nfill 6 1 101 3 A\n"},
      {"sell 7 9 99 A", "fill 6 2 101 4 A\nfill 7 2 101 4 A\nfill 4 1 100 5 A\nfill 7 1 100 5 A\n"},
      {"cancel 7", "cancelled 7 6 A\n"},
      {"cancel 7", ""},
      {"cancel 6", ""},
      {"buy 8 1 200 A", "fill 1 1 102 6 A\nfill 8 1 102 6 A\n"},
  };
  OrderBook book;
  for (const auto& [order, expected_reports] : steps) {
    OrderBook restored;
    restored.restore_state(book.save_state());
    EXPECT_EQ(apply_line(restored, order), expected_reports) << order;
    EXPECT_EQ(apply_line(book, order), expected_reports) << order;
  }
}

TEST(OrderBookTest, CancelsOnlyTheOrderOfItsOwnAccount) {
  OrderBook book;
  apply_line(book, "buy 1 5 100 A", "alice");
  apply_line(book, "buy 1 2 100 A", "bob");
  EXPECT_EQ(apply_line(book, "cancel 1", "carol"), "");
  EXPECT_EQ(apply_line(book, "cancel 1", "bob"), "cancelled 1 2 A\n");
}

}  // namespace
}  // namespace exchange
