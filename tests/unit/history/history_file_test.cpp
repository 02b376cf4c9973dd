#include "loadtest/history/history_file.h"

#include <gmock/gmock.h>

#include <random>

#include "support/files.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::history {
namespace {

// 500 orders and 2.5 ownerships per connection on average. One connection in 20 has 90% of the orders.
History make_skewed_history(std::uint32_t connection_count) {
  std::mt19937_64 random;
  History history{.log_copies = {{"admission-0"}, {"gateway-0"}}};
  for (std::uint32_t index = 0; index < connection_count; ++index) {
    const ConnectionId id{random()};
    const std::uint64_t order_count = random() % 20 == 0 ? 9000 : 52;
    const std::uint64_t range_order_count = order_count / (1 + index % 2);
    StreamOffset offset{130};
    history.log_copies[0].ranges.push_back({id, Epoch{1}, StreamOffset{0}, offset});
    for (std::uint64_t sequence = 0; sequence < order_count; sequence += range_order_count) {
      const StreamOffset begin_offset = std::exchange(offset, offset + 161 * range_order_count);
      history.log_copies[1].ranges.push_back(
          {id, Epoch{2}, begin_offset, offset, sequence, range_order_count, static_cast<Digest>(random())});
    }
    history.connections.push_back({100'000 + index,
                                   id,
                                   false,
                                   offset,
                                   order_count,
                                   static_cast<Digest>(random()),
                                   {},
                                   offset,
                                   offset,
                                   offset});
  }
  return history;
}

TEST(HistoryFileTest, FourHundredThousandConnectionsFitIn32MiB) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "sample.history";
  write_history(path, make_skewed_history(20'000));
  EXPECT_LT(std::filesystem::file_size(path) * 20, 32 << 20);
  EXPECT_EQ(read_history(path).log_copies[1].ranges.size(), 30'000);
}

TEST(HistoryFileTest, KeepsRangesThatAreUnsortedOverlappingOrRepeated) {
  std::mt19937_64 random;
  History history{.log_copies = std::vector<LogCopy>(4)};
  for (int index = 0; index < 300; ++index) {
    const StreamOffset begin_offset{random() >> 4};
    history.log_copies[random() % 3].ranges.push_back(
        {ConnectionId{UINT64_MAX - random() % 20}, Epoch{random() % 5}, begin_offset,
         begin_offset + random() % 1000, random(), random() % 3, static_cast<Digest>(random())});
  }
  history.log_copies.push_back(history.log_copies.front());
  const TemporaryDirectory directory;
  write_history(directory.get_path() / "sample.history", history);
  const History actual = read_history(directory.get_path() / "sample.history");
  EXPECT_TRUE(
      std::ranges::equal(actual.log_copies, history.log_copies, {}, &LogCopy::ranges, &LogCopy::ranges));
}

TEST(HistoryFileTest, RejectsAnAlteredByte) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "sample.history";
  write_history(path, make_skewed_history(10));
  std::string content = read_file(path);
  ++content[content.size() / 2];
  write_file_atomically(path, content);
  EXPECT_THAT(get_error_message([&] { read_history(path); }), testing::HasSubstr("corrupt"));
}

TEST(HistoryFileTest, RejectsATruncatedFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "sample.history";
  write_history(path, make_skewed_history(10));
  std::filesystem::resize_file(path, 100);
  EXPECT_THAT(get_error_message([&] { read_history(path); }),
              testing::HasSubstr("sample.history: the result file is truncated"));
}

}  // namespace
}  // namespace hst::history
