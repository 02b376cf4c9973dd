// Reduces the records of a trader and two books, with and without one defect, and checks them as a run does.
#include <gmock/gmock.h>

#include "apps/venue/book_messages.h"
#include "loadtest/history/checker.h"
#include "loadtest/history/history_file.h"
#include "loadtest/history/log_reducer.h"
#include "tests/support/temporary_directory.h"

namespace hst::history {
namespace {

constexpr std::string_view kTrader = "trader.0";
constexpr std::uint32_t kBookOrderSize = 50;
// Both are even, so the even sequence numbers go to book:0.
constexpr ConnectionId kEarlierConnection{2};
constexpr ConnectionId kLaterConnection{4};

// The messages between the trader and book:0, as sequence numbers of orders. The earlier connection has
// placed the orders 0 to 7, and the later one 8 and 9. Each receiver changes its node after two messages.
struct BookRecording {
  std::vector<std::uint64_t> handled{0, 2, 4, 6, 8};
  std::vector<std::uint64_t> filled = handled;
  std::uint64_t answered_count = 10;
  void (*modify_payload)(LogPayload&) = [](LogPayload&) {};
};

ConnectionId get_order_connection(std::uint64_t sequence) {
  return sequence < 8 ? kEarlierConnection : kLaterConnection;
}

void append_book_order(Bytes& output, std::uint64_t sequence) {
  venue::append_message(output, venue::hash_account(kTrader), venue::Order{kBookOrderSize, sequence});
}

class BookCluster {
 public:
  void add_orders(const BookRecording& recording) {
    for (std::uint64_t sequence = 0; sequence < 10; ++sequence) {
      const ConnectionId id = get_order_connection(sequence);
      if (terminals_.connections.empty() || terminals_.connections.back().id != id)
        terminals_.connections.push_back({.id = id});
      ConnectionHistory& connection = terminals_.connections.back();
      const StreamOffset offset =
          std::exchange(connection.sent_offset, connection.sent_offset + kBookOrderSize);
      Bytes order;
      append_book_order(order, sequence);
      add_record(0, {id, Epoch{1}, offset, connection.sent_offset}, {kTrader, order, Epoch{1}});
      if (sequence >= recording.answered_count) {
        connection.unanswered_orders.push_back({kBookOrderSize, sequence});
        continue;
      }
      connection.answered_digest +=
          compute_digest(venue::hash_account(kTrader), offset, {kBookOrderSize, sequence});
      connection.answered_offset = connection.sent_offset;
      ++connection.answered_count;
    }
  }

  void add_messages(std::string_view book, bool is_fill, const std::vector<std::uint64_t>& sequences,
                    void (*modify_payload)(LogPayload&)) {
    for (std::size_t index = 0; index < sequences.size(); ++index) {
      const std::uint64_t sequence = sequences[index];
      Bytes message;
      venue::append_ticket(message, {get_order_connection(sequence), sequence + 1, sequence});
      if (!is_fill) append_book_order(message, sequence);
      const std::size_t node = index < 2 ? 1 : 0;  // The later epoch is in the log that sorts first.
      LogPayload payload{is_fill ? kTrader : book, message, Epoch{2 - node},
                         MessageHeader{is_fill ? book : kTrader, index + 1}};
      modify_payload(payload);
      add_record(node, {}, payload);
    }
  }

  // Each node is on a host of its own, whose history passes through a file.
  CheckResult check_logs() const {
    const TemporaryDirectory directory;
    History history = terminals_;
    for (const LogReducer& reducer : reducers_) {
      write_history(directory.get_path() / "logs.history", reducer.make_history());
      history.merge(read_history(directory.get_path() / "logs.history"));
    }
    CheckResult result = check_history(
        history, {.get_account_name = [](std::uint32_t) { return std::string{kTrader}; }, .book_count = 2});
    result.violations.merge(history.violations);
    return result;
  }

 private:
  void add_record(std::size_t node, DeliveryRecord record, const LogPayload& payload) {
    Bytes bytes;
    append_log_payload(bytes, payload);
    record.payload = bytes;
    reducers_.at(node).add_record({record, Incarnation{node + 1}});
  }

  std::array<LogReducer, 2> reducers_{LogReducer{"gateway-0"}, LogReducer{"gateway-1"}};
  History terminals_;
};

CheckResult check_book_recording(const BookRecording& recording) {
  BookCluster cluster;
  cluster.add_orders(recording);
  for (const bool is_fill : {false, true}) {
    cluster.add_messages("book:0", is_fill, is_fill ? recording.filled : recording.handled,
                         recording.modify_payload);
    cluster.add_messages("book:1", is_fill, {1, 3, 5, 7, 9}, [](LogPayload&) {});
  }
  return cluster.check_logs();
}

TEST(BookCheckerTest, CountsHandledAndUnfilledOrders) {
  const CheckResult complete = check_book_recording({});
  EXPECT_EQ(complete.violations.get_count(), 0);
  EXPECT_EQ(complete.book_order_count, 10);
  EXPECT_EQ(complete.unfilled_order_count, 0);
  const CheckResult interrupted =
      check_book_recording({.handled = {0, 2, 4, 6}, .filled = {0, 2, 4}, .answered_count = 6});
  EXPECT_EQ(interrupted.violations.get_count(), 0);
  EXPECT_EQ(interrupted.book_order_count, 9);
  EXPECT_EQ(interrupted.unfilled_order_count, 2);
}

TEST(BookCheckerTest, ReportsEachDefect) {
  using enum ViolationKind;
  const struct {
    const char* name;
    BookRecording recording;
    ViolationKind expected_kind;
  } test_cases[] = {
      {"lost order", {.handled = {0, 2, 6, 8}}, kMessageLost},
      {"lost unanswered order", {.handled = {0, 2, 6, 8}, .answered_count = 0}, kMessageLost},
      {"lost last order", {.handled = {0, 2, 4, 6}}, kMessageLost},
      {"order repeated by the next owner", {.handled = {0, 2, 2, 4, 6, 8}}, kMessageRepeated},
      {"repeated last order", {.handled = {0, 2, 4, 6, 8, 8}}, kMessageRepeated},
      {"reordered orders", {.handled = {0, 2, 6, 4, 8}}, kMessageReordered},
      {"reordered connections", {.handled = {0, 2, 4, 8, 6}}, kMessageReordered},
      {"order of a void turn", {.handled = {0, 2, 4, 6, 8, 10}}, kMessageNotSent},
      {"order at the wrong book", {.handled = {0, 1, 2, 4, 6, 8}}, kMessageNotSent},
      {"lost fill", {.filled = {0, 4, 6, 8}}, kMessageLost},
      {"repeated fill", {.filled = {0, 2, 4, 4, 6, 8}}, kMessageRepeated},
      {"reordered fills", {.filled = {2, 0, 4, 6, 8}}, kMessageReordered},
      {"fill of a void turn",
       {.handled = {0, 2, 4, 6}, .filled = {0, 2, 4, 6, 8}, .answered_count = 8},
       kMessageNotSent},
      {"skipped sequence number",
       {.modify_payload = [](LogPayload& payload) { payload.message->sequence_number *= 2; }},
       kMessageNumberMismatch},
      {"returned message",
       {.handled = {0},
        .answered_count = 0,
        .modify_payload =
            [](LogPayload& payload) { payload.message->return_reason = ReturnReason::kSuspended; }},
       kMessageReturned},
      {"truncated message",
       {.handled = {0},
        .answered_count = 0,
        .modify_payload =
            [](LogPayload& payload) {
              payload.stream_bytes = payload.stream_bytes.first(payload.stream_bytes.size() - 1);
            }},
       kContentMismatch},
  };
  for (const auto& [name, recording, expected_kind] : test_cases)
    EXPECT_THAT(check_book_recording(recording).violations.entries,
                testing::ElementsAre(testing::Key(expected_kind)))
        << name;
}

}  // namespace
}  // namespace hst::history
