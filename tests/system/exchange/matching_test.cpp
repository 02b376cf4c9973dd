#include <gmock/gmock.h>

#include "examples/exchange/journal.h"
#include "examples/exchange/order_book.h"
#include "support/files.h"
#include "tests/support/temporary_directory.h"

namespace exchange {
namespace {

AcceptedOrder make_order(std::string_view line) {
  return {"desk 7", hst::ConnectionId{0xab}, parse_order(line).value()};
}

TEST(OrderTest, ParsesOnlyCompleteOrders) {
  for (const char* line : {"buy 1 2 3", "BUY\t1  2 3 \r\n",
                           "\xef\xbb\xbf"
                           "buy 1 2 3\n"})
    EXPECT_EQ(format_order(parse_order(line).value_or(Order{})), "buy 1 2 3\n") << line;
  for (const char* line : {"", "hold 1 2 3", "buy 1 2", "buy 1 2 3 4", "buy 1 -2 3", "buy 1 0 3", "buy 1 2 0",
                           "buy 1 2 3.5", "buy 1 4294967296 3"})
    EXPECT_FALSE(parse_order(line)) << line;
}

TEST(OrderBookTest, MatchesByPriceAndThenByArrival) {
  const struct {
    const char* order;
    const char* expected_fills;
  } steps[] = {
      {"sell 1 5 102", ""},
      {"sell 2 1 101", ""},
      {"sell 3 2 101", ""},
      {"buy 4 1 100", ""},
      {"buy 5 2 200", "fill 2 1 101 1\nfill 5 1 101 1\nfill 3 1 101 2\nfill 5 1 101 2\n"},
      {"buy 6 3 101", "fill 3 1 101 3\nfill 6 1 101 3\n"},
      {"sell 7 9 99", "fill 6 2 101 4\nfill 7 2 101 4\nfill 4 1 100 5\nfill 7 1 100 5\n"},
  };
  OrderBook book;
  for (const auto& [order, expected_fills] : steps) {
    std::string fills;
    for (const Execution& execution : book.match_order(make_order(order)))
      fills += format_fill(execution.fill);
    EXPECT_EQ(fills, expected_fills) << order;
  }
}

TEST(OrderBookTest, CancelsTheRestOfOneConnectionsOrders) {
  OrderBook book;
  book.match_order({"desk 7", hst::ConnectionId{0xcd}, {Side::kBuy, 1, 1, 98}});
  for (const char* line : {"buy 2 5 100", "sell 3 2 101", "sell 4 1 100", "buy 5 1 99"})
    book.match_order(make_order(line));
  std::string fills;
  for (const Execution& execution : book.cancel_orders(hst::ConnectionId{0xab}))
    fills += format_fill(execution.fill);
  for (const Execution& execution : book.match_order(make_order("sell 6 9 1")))
    fills += format_fill(execution.fill);
  EXPECT_EQ(fills, "cancelled 2 4\ncancelled 5 1\ncancelled 3 2\nfill 1 1 98 2\nfill 6 1 98 2\n");
}

class JournalTest : public testing::Test {
 protected:
  Journal open_journal() {
    replayed_orders.clear();
    return {path, [this](const EngineInput& input) {
              const auto* accepted = std::get_if<AcceptedOrder>(&input);
              replayed_orders += accepted ? format_order(accepted->order)
                                          : std::get<Disconnect>(input).account + " disconnects\n";
            }};
  }

  static hst::FeedCursor make_cursor(std::uint64_t entry_index) {
    hst::FeedCursor cursor;
    cursor.positions[hst::Incarnation{1}].entry_index = entry_index;
    return cursor;
  }

  hst::TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "journal";
  std::string replayed_orders;
};

TEST_F(JournalTest, DiscardsBatchThatEndsAtAnyByte) {
  open_journal().commit_inputs({make_order("buy 1 1 1")}, make_cursor(1));
  const std::size_t first_batch_size = file_size(path);
  open_journal().commit_inputs({make_order("buy 2 1 1"), make_order("buy 3 1 1")}, make_cursor(2));
  const std::string content = hst::read_file(path);
  for (std::size_t size = first_batch_size; size < content.size(); ++size) {
    directory.write_file("journal", content.substr(0, size));
    ASSERT_EQ(open_journal().get_recovered_cursor(), make_cursor(1)) << size;
    open_journal().commit_inputs({make_order("buy 4 1 1")}, make_cursor(3));
    ASSERT_EQ(open_journal().get_recovered_cursor(), make_cursor(3)) << size;
    ASSERT_EQ(replayed_orders, "buy 1 1 1\nbuy 4 1 1\n") << size;
  }
}

TEST_F(JournalTest, ReplaysDisconnectsBetweenOrders) {
  open_journal().commit_inputs(
      {make_order("buy 1 1 1"), Disconnect{"desk 7", hst::ConnectionId{0xab}}, make_order("buy 2 1 1")},
      make_cursor(1));
  open_journal();
  EXPECT_EQ(replayed_orders, "buy 1 1 1\ndesk 7 disconnects\nbuy 2 1 1\n");
}

TEST_F(JournalTest, RefusesSecondEngineAndOtherContent) {
  const auto throws_message = [](const char* text) {
    return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
  };
  {
    const Journal journal = open_journal();
    EXPECT_THAT([&] { open_journal(); }, throws_message("another engine"));
  }
  directory.write_file("journal", "[node]\n");
  EXPECT_THAT([&] { open_journal(); }, throws_message("journal:1: invalid line"));
  EXPECT_EQ(hst::read_file(path), "[node]\n");
}

}  // namespace
}  // namespace exchange
