// Consumers that stop and continue at random points, under retention, outages and handoffs.
#include <fmt/core.h>

#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

struct ConsumerStop {};

// Each record is one byte, so an offset identifies it.
class InterruptedFeed : public FeedHarness {
 public:
  using Offsets = std::map<std::string, std::vector<std::uint64_t>>;  // By account.

  InterruptedFeed(bool has_replication, std::uint64_t seed) : FeedHarness(has_replication, seed) {
    limit_retention();
    record_observer = [this](const FeedRecord& record) {
      delivered_offsets[std::string(record.account)].push_back(record.begin_offset.get_value());
      if (random() % 6 == 0) throw ConsumerStop{};
    };
  }

  // Some bursts are longer than a node retains. The commit times are random.
  void commit_bursts(int burst_count) {
    for (int burst = 0; burst < burst_count; ++burst) {
      const std::string& name = names[random() % names.size()];
      const std::string account = std::to_string(random() % 3);
      commit_clock_offset = std::chrono::seconds(random() % 1000);
      for (std::uint64_t count = random() % 4 == 0 ? random() % 50 : 1; count > 0; --count)
        commit_orders(name, account, "x", /*is_copied=*/false);
    }
  }

  void disable_retention() {
    max_retained_count = SIZE_MAX;
    for (const std::string& name : names) restart_node(name);
  }

  Offsets list_retained_offsets() {
    Offsets offsets;
    for (auto& [name, node] : nodes) {
      for (const auto& [log, index] : node.retained_entries) {
        const auto add_offsets = [&](std::uint64_t, const storage::EntryView& entry) {
          visit_entry_records(entry, [&](std::uint64_t, const storage::Record& record) {
            if (const auto* delivery = std::get_if<DeliveryRecord>(&record)) {
              offsets[std::string(parse_log_payload(delivery->payload).value().account)].push_back(
                  delivery->begin_offset.get_value());
            }
          });
          return false;
        };
        node.chunks
            ->start_read(log, index,
                         [&](const storage::ChunkEntries& entries) { entries.visit_entries(add_offsets); })
            .value()
            .get();
      }
    }
    for (auto& [account, values] : offsets) std::ranges::sort(values);
    return offsets;
  }

  void run_with_stops(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      try {
        run_for(end_time - now);
      } catch (const ConsumerStop&) {
        restart_consumer(options);
      }
    }
  }

  void run_faults(int step_count, int burst_count) {
    for (int step = 0; step < step_count; ++step) {
      const std::string& name = names[random() % names.size()];
      nodes.at(name).is_paused = random() % 3 == 0;
      if (random() % 2 == 0) disconnect_node(name);
      if (random() % 3 == 0) restart_consumer(options);
      commit_bursts(burst_count);
      run_with_stops(std::chrono::milliseconds(random() % (random() % 3 == 0 ? 3000 : 100)));
    }
    for (auto& [name, node] : nodes) node.is_paused = false;
  }

  // Returns whether a new run has caught up.
  bool finish_backlog() {
    restart_consumer(options);
    for (FeedCursor cursor; !reader->is_caught_up(); cursor = reader->get_cursor()) {
      run_with_stops(1s);
      if (cursor == reader->get_cursor()) break;
    }
    return reader->is_caught_up();
  }

  FeedOptions options;
  Offsets delivered_offsets;
};

// The parameter tells whether the logs are replicated.
using FeedInterruptionTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, FeedInterruptionTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Replicated" : "OneCopy"; });

constexpr std::uint64_t kInterruptionSeedCount = 100;

TEST_P(FeedInterruptionTest, NewConsumerDeliversExactlyTheRetainedRecords) {
  for (std::uint64_t seed = 1; seed <= kInterruptionSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    InterruptedFeed feed(GetParam(), seed);
    feed.commit_bursts(25);
    feed.disable_retention();
    feed.start_consumer();
    feed.run_faults(/*step_count=*/10, /*burst_count=*/1);
    ASSERT_TRUE(feed.finish_backlog()) << testing::PrintToString(feed.reader->get_status().blockers);
    ASSERT_EQ(feed.delivered_offsets, feed.list_retained_offsets());
    EXPECT_FALSE(feed.reader->get_cursor().has_skipped_links);
  }
}

TEST_P(FeedInterruptionTest, RetentionLeavesNoGapUntilAnExplicitSkip) {
  int blocked_count = 0;
  for (std::uint64_t seed = 1; seed <= kInterruptionSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    InterruptedFeed feed(GetParam(), seed);
    feed.start_consumer();
    feed.run_for(50ms);
    feed.run_faults(/*step_count=*/10, /*burst_count=*/3);
    const bool is_caught_up = feed.finish_backlog();
    for (const auto& [account, stream] : feed.streams) {
      const std::vector<std::uint64_t>& offsets = feed.delivered_offsets[account];
      for (std::size_t index = 0; index < offsets.size(); ++index) ASSERT_EQ(offsets[index], index);
      ASSERT_TRUE(!is_caught_up || offsets.size() == stream.text.size());
    }
    if (is_caught_up) continue;
    ++blocked_count;
    ASSERT_THAT(feed.reader->get_status().blockers,
                testing::Contains(testing::HasSubstr("retention has removed")));

    InterruptedFeed::Offsets expected = feed.delivered_offsets;
    for (const auto& [account, offsets] : feed.list_retained_offsets()) {
      const std::uint64_t end_offset = expected[account].size();
      std::ranges::copy_if(offsets, std::back_inserter(expected[account]),
                           [&](std::uint64_t offset) { return offset >= end_offset; });
    }
    feed.options.skip_missing_records = true;
    ASSERT_TRUE(feed.finish_backlog()) << testing::PrintToString(feed.reader->get_status().blockers);
    ASSERT_EQ(feed.delivered_offsets, expected);
  }
  EXPECT_GT(blocked_count, 10);
}

// Each run decides anew whether it skips, so skipped logs return while other nodes are down.
TEST_P(FeedInterruptionTest, SkipsDuringOutagesCauseNoRepeatOrReordering) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    InterruptedFeed feed(GetParam(), seed);
    if (seed % 2 == 0) feed.disable_retention();
    feed.start_consumer();
    feed.run_for(50ms);
    for (int run = 0; run < 5; ++run) {
      for (auto& [name, node] : feed.nodes) node.is_paused = feed.random() % 3 == 0;
      feed.commit_bursts(4);
      feed.options.skip_missing_records = feed.random() % 4 > 0;
      feed.restart_consumer(feed.options);
      feed.run_with_stops(3s);
    }
    for (auto& [name, node] : feed.nodes) node.is_paused = false;
    feed.options.skip_missing_records = true;
    ASSERT_TRUE(feed.finish_backlog()) << testing::PrintToString(feed.reader->get_status().blockers);
    for (const auto& [account, offsets] : feed.delivered_offsets) {
      ASSERT_TRUE(std::ranges::adjacent_find(offsets, std::greater_equal{}) == offsets.end())
          << testing::PrintToString(offsets);
    }
    feed.options.skip_missing_records = false;
    for (const std::string& name : feed.names) feed.commit_orders(name, "0", "x", /*is_copied=*/false);
    ASSERT_TRUE(feed.finish_backlog()) << testing::PrintToString(feed.reader->get_status().blockers);
    ASSERT_EQ(feed.delivered_offsets["0"].back(), feed.streams["0"].text.size() - 1);
  }
}

}  // namespace
}  // namespace hst
