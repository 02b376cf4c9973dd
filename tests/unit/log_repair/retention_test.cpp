#include "controller/node_client.h"
#include "controller/span_records.h"
#include "tests/unit/log_repair/span_fixture.h"

namespace hst::sim {
namespace {

class RetentionTest : public SpanFixture {
 protected:
  static constexpr Duration kRetentionAge = 160s;
  static constexpr Duration kClockStep = std::chrono::days{8};

  static SpanClusterConfig make_config(const std::string& failure_domains = "abcde") {
    SpanClusterConfig config{failure_domains};
    config.settings.retention_age = kRetentionAge;
    return config;
  }

  void set_clock_errors(NodeLetters letters, Duration error) {
    for (const char letter : letters)
      cluster->get_node(letter).disk.set_clock_offset(SpanCluster::kClockOffset + error);
  }

  void restart_controller() {
    cluster->get_control_plane().kill_controller();
    cluster->get_control_plane().start_controller();
  }

  // Counts from the write of kRange.
  void expect_expiry_at_retention_age(TimePoint write_time, const std::string& holders = "abc") {
    cluster->run_for(write_time + kRetentionAge - 1s - cluster->get_time());
    EXPECT_EQ(list_holders(), holders);
    cluster->run_for(2s);
    EXPECT_EQ(list_holders(), "");
    EXPECT_EQ(list_reporters(), "");
  }
};

TEST_F(RetentionTest, ExpiredSpanLeavesOnlyAFloorAndIsNotCopiedAgain) {
  start_cluster(make_config());
  const MemoryDisk::Snapshot snapshot = cluster->get_node('b').disk.take_snapshot();
  expect_expiry_at_retention_age(cluster->get_time() - 1s);
  cluster->replace_disk('b', snapshot);
  cluster->start_node('b');
  restart_with_empty_disk('c');
  cluster->run_for(30s);
  EXPECT_EQ(list_holders(), "");
  EXPECT_EQ(cluster->sent_size, 0);
  EXPECT_THAT(cluster->read_spans(), testing::IsEmpty());
  for (const char letter : {'a', 'b', 'c'}) {
    cluster->start_node(letter);
    Node& node = cluster->get_node(letter);
    EXPECT_EQ(node.store->get_floor(kLog), kRange.end_index) << letter;
    EXPECT_FALSE(
        node.link->get_client().get_saved_view().records.contains(controller::make_span_key(kRange)));
  }
}

TEST_F(RetentionTest, OpenGenerationExpiresWhileItIsIdle) {
  cluster.emplace(make_config());
  const Incarnation log = cluster->get_node('a').own_log;
  cluster->start_generation(log, "abc");
  const LogRange range{log, 0, cluster->append_chunk(log, 5)};
  cluster->run_for(kRetentionAge);
  EXPECT_EQ(list_holders(range), "abc");
  cluster->run_for(kRetentionAge / 16 + 1s);
  EXPECT_EQ(list_holders(range), "");
}

TEST_F(RetentionTest, SizeLimitKeepsTheNewestEntries) {
  constexpr std::uint64_t kRetentionSize = 1 << 20;
  cluster.emplace(SpanClusterConfig{.settings = {.retention_size = kRetentionSize}});
  const Incarnation log = cluster->get_node('a').own_log;
  cluster->start_generation(log, "abc");
  for (int count = 0; count < 300; ++count) {
    cluster->append_chunk(log, 2, 10'000);
    cluster->run_for(300ms);
    for (const char letter : {'a', 'b', 'c'}) {
      const std::uint64_t size = cluster->get_node(letter).store->get_catalog().get_total_size();
      ASSERT_LE(size, kRetentionSize) << count;
      ASSERT_GE(size, count > 110 ? kRetentionSize * 7 / 8 : 0) << count;
    }
  }
  EXPECT_EQ(list_holders({log, 450, 600}), "abc");
}

TEST_F(RetentionTest, ClockOfOneDomainThatStepsChangesNothing) {
  for (const Duration step : {kClockStep, -kClockStep}) {
    start_cluster(make_config("xyzxw"));
    const TimePoint write_time = cluster->get_time() - 1s;
    set_clock_errors("ad", step);
    cluster->run_for(10s);
    restart_controller();
    expect_expiry_at_retention_age(write_time);
  }
}

TEST_F(RetentionTest, EntriesOfAnOwnerWhoseClockWasBehindStayForRetentionAge) {
  for (const char* failure_domains : {"abcde", "xyy"}) {
    cluster.emplace(make_config(failure_domains));
    set_clock_errors("a", -kClockStep);
    cluster->run_for(1s);
    const TimePoint write_time = cluster->get_time();
    write_closed_generation("abc", kRange.end_index);
    cluster->run_for(1s);
    set_clock_errors("a", 0s);
    restart_controller();
    expect_expiry_at_retention_age(write_time);
  }
}

TEST_F(RetentionTest, HolderWhoseClockIsBehindAcceptsAnExpiryWithinItsDomain) {
  start_cluster(make_config("xxxxx"));
  set_clock_errors("c", -kClockStep);
  expect_expiry_at_retention_age(cluster->get_time() - 1s);
}

TEST_F(RetentionTest, StepOfTheClockExpiresNothingWhileTheOtherDomainsAreSilent) {
  start_cluster(make_config());
  for (const char letter : {'b', 'c', 'd', 'e'}) cluster->kill_node(letter);
  set_clock_errors("a", kClockStep);
  cluster->start_node('a');
  cluster->run_for(2 * kRepairDelay);
  EXPECT_EQ(list_holders(), "abc");
  cluster->run_for(kRetentionAge);
  EXPECT_EQ(list_holders(), "bc") << "the absence of the other holders must not stop expiry for good";
}

TEST_F(RetentionTest, StepOfAllClocksExpiresNothingWhileTheControllerRuns) {
  for (const char* failure_domains : {"abc", "xxx"}) {
    start_cluster(make_config(failure_domains));
    const TimePoint write_time = cluster->get_time() - 1s;
    set_clock_errors("abc", kClockStep);
    expect_expiry_at_retention_age(write_time);
  }
}

TEST_F(RetentionTest, EntriesExpireAlthoughAllDisksAreReplacedWithinEachRetentionAge) {
  start_cluster(make_config());
  const TimePoint write_time = cluster->get_time() - 1s;
  for (const char letter : std::string_view{"abcabc"}) {
    restart_with_empty_disk(letter);
    cluster->run_for(kRetentionAge / 8);
  }
  expect_expiry_at_retention_age(write_time);
}

TEST_F(RetentionTest, FloorOfAConvertedDirectoryAppliesToAllHolders) {
  start_cluster(make_config());
  cluster->kill_node('b');
  cluster->get_node('b').disk.create_file(format_floor_name(storage::LogFloor{kLog, kRange.end_index}));
  cluster->start_node('b');
  cluster->run_for(1s);
  EXPECT_EQ(list_holders(), "");
  EXPECT_EQ(list_reporters(), "");
  EXPECT_EQ(cluster->get_node('c').store->get_floor(kLog), kRange.end_index);
}

TEST_F(RetentionTest, NothingExpiresWithoutAController) {
  start_cluster(make_config());
  cluster->get_control_plane().kill_controller();
  cluster->run_for(2 * kRetentionAge);
  EXPECT_EQ(list_holders(), "abc");
  cluster->get_control_plane().start_controller();
  cluster->run_for(10s);
  EXPECT_EQ(list_holders(), "");
}

TEST_F(RetentionTest, RollbackOfTheStoreRestoresNoExpiredSpan) {
  start_cluster(make_config());
  cluster->get_control_plane().take_snapshot();
  cluster->run_for(kRetentionAge);
  cluster->config.settings.retention_age = Duration::max();
  cluster->get_control_plane().damage_store(StoreDamage::kStale);
  for (const char letter : std::string_view{"abcde"}) cluster->start_node(letter);
  cluster->get_control_plane().start_controller();
  cluster->run_for(10s);
  EXPECT_THAT(cluster->read_spans(), testing::IsEmpty());
  EXPECT_EQ(list_reporters(), "");
}

}  // namespace
}  // namespace hst::sim
