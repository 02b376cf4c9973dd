#include <gtest/gtest-spi.h>

#include "log_repair/range_repairer.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using storage::Membership;

// Five nodes, of which a, b and c hold kText as the closed range of kLog.
struct RepairTest : testing::Test {
  static constexpr std::string_view kText = "abcdefgh";
  static constexpr Duration kRepairDelay = 60s;
  static constexpr std::chrono::days kRetentionAge{7};
  static constexpr Duration kCorrectClockOffset = kRetentionAge + 24h;

  struct Node final : GroupHarness, storage::RepairHost {
    Node(RepairTest& parent, const std::string& node_name)
        : GroupHarness(node_name, node_name.front()), test(parent) {}

    void send_repair_message(const std::string& target_name, ByteView message) override {
      test.messages.push_back({name, target_name, Bytes(message.begin(), message.end())});
    }
    Membership get_membership(const std::string& node_name) const override {
      return test.nodes.at(node_name).membership;
    }
    // As if no link ever reported its failure.
    Incarnation get_process(const std::string& node_name) const override {
      return test.nodes.at(node_name).process;
    }
    const storage::FailureDomains& get_failure_domains() const override { return test.domains; }
    std::vector<std::string> list_serving_nodes() const override {
      std::vector<std::string> names;
      for (const auto& [candidate, node] : test.nodes) {
        if (node.membership == Membership::kServing) names.push_back(candidate);
      }
      return names;
    }

    void kill_process() {
      repairer.reset();
      group.reset();
    }
    void start_process() {
      restart_storage();
      process = group->get_incarnation();
      repairer.emplace(*group, *this, storage::RepairConfig{kRepairDelay}, now);
    }

    RepairTest& test;
    Incarnation process;
    Membership membership = Membership::kServing;
    std::optional<storage::RangeRepairer> repairer;
  };
  struct Message {
    std::string source_name;
    std::string target_name;
    Bytes bytes;
  };

  storage::FailureDomains domains{{}, /*replica_count=*/3};

  RepairTest() {
    for (const std::string name : {"a", "b", "c", "d", "e"})
      nodes.try_emplace(name, *this, name).first->second.start_process();
    for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
    run_for(1s);
  }

  void run_for(Duration duration) {
    for (constexpr Duration kStep = 10ms; duration > 0s; duration -= kStep) {
      for (const Message& message : std::exchange(messages, {})) {
        Node& target = nodes.at(message.target_name);
        if (target.repairer && random() % 100 >= loss_percent)
          target.repairer->handle_message(message.source_name, message.bytes, target.now);
      }
      for (auto& [name, node] : nodes) {
        node.advance_time(kStep);
        if (node.repairer) node.repairer->advance_time(node.now);
      }
    }
  }

  void restart_with_empty_disk(const std::string& name) {
    nodes.at(name).kill_process();
    nodes.at(name).disk.erase_files();
    nodes.at(name).start_process();
  }

  // All nodes get an empty disk and kRetentionAge.
  void restart_with_clock_behind(const std::string& behind_name) {
    for (auto& [name, node] : nodes) {
      node.disk.set_clock_offset(name == behind_name ? Duration{} : kCorrectClockOffset);
      node.config.retention_age = kRetentionAge;
      restart_with_empty_disk(name);
    }
  }

  void restart_with_clock_offset(const std::string& name, Duration offset) {
    nodes.at(name).kill_process();
    nodes.at(name).disk.set_clock_offset(offset);
    nodes.at(name).start_process();
  }

  // Restarts all nodes, `elapsed_time` after restart_with_clock_behind(). Those in `names` get an empty disk.
  void replace_disks_after(std::string_view names, Duration elapsed_time) {
    for (auto& [name, node] : nodes) {
      node.kill_process();
      if (names.find(name) != std::string_view::npos) node.disk.erase_files();
      restart_with_clock_offset(name, kCorrectClockOffset + elapsed_time);
    }
  }

  void drain_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      nodes.at(name).membership = Membership::kDraining;
      nodes.at(name).repairer->handle_cluster_change(nodes.at(name).now);
    }
  }

  // Node c gets three more entries, each a part of its own. Returns the text of the whole log.
  std::string write_large_entries() {
    std::string text(kText);
    Node& holder = nodes.at("c");
    holder.group->open_generation({kLog, 2}, kText.size(), {"a", "b", "c"});
    for (std::uint64_t index = 0; index < 3; ++index) {
      const std::string payload(1 << 20, static_cast<char>('x' + index));
      holder.group->append_entry({kLog, 2}, kText.size() + index, view_entry(make_entry(payload)));
      text += payload;
    }
    holder.group->mark_committed({kLog, 2}, kText.size() + 3);
    holder.group->release_generation({kLog, 2});
    holder.group->submit_changes();
    return text;
  }

  // Writes "x" as a closed generation of kLog.
  void write_dated_entry(const std::string& name, std::uint64_t index, SystemTime time) {
    storage::GroupStorage& group = *nodes.at(name).group;
    storage::Entry entry = make_entry("x");
    entry.time = time;
    group.open_generation({kLog, 2}, index, {"a", "b", "c"});
    group.append_entry({kLog, 2}, index, view_entry(entry));
    group.mark_committed({kLog, 2}, index + 1);
    group.release_generation({kLog, 2});
    group.flush_changes();
  }

  // The clock of c is constantly behind, so the entry's own time is not old there yet.
  void expire_entry_beside_slow_clock() {
    restart_with_clock_behind("c");
    for (const char* name : {"a", "b", "c"}) write_dated_entry(name, 0, nodes.at("a").group->get_time());
    for (const char* name : {"a", "b"}) restart_with_clock_offset(name, 2 * kCorrectClockOffset);
    restart_with_clock_offset("c", kCorrectClockOffset);
    run_for(25s);
  }

  void expire_entries(const std::string& name) {
    Node& node = nodes.at(name);
    const auto retention_age = std::exchange(node.config.retention_age, 5s);
    node.kill_process();
    node.start_process();
    run_for(8s);
    node.config.retention_age = retention_age;
    node.kill_process();
    node.start_process();
  }

  std::uint64_t recover_expired_index(const std::string& name) {
    Node& node = nodes.at(name);
    node.kill_process();
    node.start_process();
    return node.get_source().list_logs().at(0).expired_index;
  }

  // Both return the concatenated names of running nodes.
  std::string list_holders(std::string_view text = kText) {
    return list_nodes([&](Node& node) { return node.read_text(kLog) == text; });
  }
  std::string list_reporters() {
    return list_nodes([](Node& node) { return !node.repairer->list_under_replicated_logs().empty(); });
  }
  std::string list_nodes(const std::function<bool(Node&)>& predicate) {
    std::string names;
    for (auto& [name, node] : nodes) names += node.repairer && predicate(node) ? name : "";
    return names;
  }

  std::map<std::string, Node> nodes;
  std::vector<Message> messages;
  std::mt19937_64 random;
  std::uint64_t loss_percent = 0;
};

TEST_F(RepairTest, CompleteRangeCausesNoWrite) {
  const std::uint64_t sync_count = nodes.at("b").group->get_statistics().sync_count;
  run_for(2 * kRepairDelay);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(list_reporters(), "");
  EXPECT_EQ(nodes.at("b").group->get_statistics().sync_count, sync_count);
}

TEST_F(RepairTest, OwnerWithEmptyDiskGetsItsRecordsBack) {
  nodes.at("c").group->mark_sealed(kLog, kText.size());
  restart_with_empty_disk("a");
  run_for(25s);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(list_reporters(), "");
  EXPECT_EQ(replay_text(nodes.at("a").disk).text, kText);
  EXPECT_THAT(replay_text(nodes.at("a").disk).warnings, testing::IsEmpty());
}

TEST_F(RepairTest, RangeClosedAfterClusterChangeIsReportedUntilCopied) {
  run_for(31s);
  for (const char* name : {"a", "b"}) nodes.at(name).repairer->handle_cluster_change(nodes.at(name).now);
  run_for(1s);
  for (const char* name : {"a", "b"}) nodes.at(name).write_closed_generation({kLog, 2}, kText.size(), "xyz");
  EXPECT_EQ(list_reporters(), "ab");
  run_for(2s);
  EXPECT_EQ(list_holders("abcdefghxyz"), "abc");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, AbsentHolderIsReportedAtOnceAndReplacedAfterRepairDelay) {
  nodes.at("a").kill_process();
  run_for(kRepairDelay);
  EXPECT_EQ(list_holders(), "bc");
  EXPECT_EQ(list_reporters(), "bc");
  run_for(25s);
  EXPECT_EQ(list_holders(), "bcd");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, RemovedHolderIsReplacedByReachableNode) {
  nodes.at("a").kill_process();
  nodes.at("a").membership = Membership::kRemoved;
  nodes.at("d").kill_process();
  run_for(20s);
  EXPECT_EQ(list_holders(), "bce");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, DrainEndsWhenOtherNodesHaveEnoughCopies) {
  drain_nodes({"a", "b"});
  EXPECT_EQ(list_reporters(), "abc");
  run_for(3s);
  EXPECT_EQ(list_holders(), "abcde");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, CopyOnAnotherDrainingNodeCountsAsMissing) {
  nodes.at("a").membership = nodes.at("b").membership = Membership::kDraining;
  storage::RangeRepairer& repairer = *nodes.at("a").repairer;
  EXPECT_EQ(repairer.count_missing_copies(), 2 * kText.size());
  repairer.handle_cluster_change(nodes.at("a").now);
  run_for(3s);
  EXPECT_EQ(repairer.count_missing_copies(), 0);
}

TEST_F(RepairTest, DrainDoesNotWaitForAbsentHolder) {
  nodes.at("c").kill_process();
  nodes.at("a").membership = Membership::kDraining;
  nodes.at("a").repairer->handle_cluster_change(nodes.at("a").now);
  run_for(15s);
  EXPECT_EQ(list_holders(), "abd");
  EXPECT_EQ(list_reporters(), "bd");
}

TEST_F(RepairTest, DrainEndsIfNoNodeCanTakeCopy) {
  nodes.at("d").membership = nodes.at("e").membership = Membership::kRemoved;
  nodes.at("a").membership = Membership::kDraining;
  nodes.at("a").repairer->handle_cluster_change(nodes.at("a").now);
  run_for(200ms);
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, DrainDoesNotEndWhileNoServingNodeHasCopy) {
  nodes.at("d").membership = nodes.at("e").membership = Membership::kRemoved;
  drain_nodes({"a", "b", "c"});
  run_for(15s);
  EXPECT_EQ(list_reporters(), "abc");
}

TEST_F(RepairTest, DrainCopiesFromDisksThatHaveFailedAWrite) {
  for (const char* name : {"a", "b", "c"}) {
    Node& node = nodes.at(name);
    node.group->open_generation({kLog, 2}, kText.size(), {"a", "b", "c"});
    node.append_each_byte({kLog, 2}, kText.size(), "xyz");
    node.group->mark_committed({kLog, 2}, kText.size() + 3);
    node.group->flush_changes();
    node.disk.fail_next_sync();
    node.group->release_generation({kLog, 2});
    node.group->flush_changes();
    node.disk.clear_faults();
    ASSERT_TRUE(node.group->get_failure());
  }
  drain_nodes({"a", "b", "c"});
  EXPECT_EQ(list_reporters(), "abc");
  run_for(20s);
  EXPECT_EQ(list_holders("abcdefghxyz"), "abcde");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, RangeIsReportedUntilItsOwnerHasIt) {
  nodes.at("a").disk.set_sync_delay([] { return 1s; });
  for (const char* name : {"b", "c", "d"})
    nodes.at(name).write_closed_generation({kLog, 2}, kText.size(), "x", {"a", "b", "c", "d"});
  run_for(500ms);
  EXPECT_EQ(list_reporters(), "bcd");
  run_for(10s);
  EXPECT_EQ(nodes.at("a").read_text(kLog), "abcdefghx");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, ReleaseIsPendingUntilItsEntriesAreClosed) {
  Node& node = nodes.at("a");
  node.group->open_generation({kLog, 2}, kText.size(), {"a", "b", "c"});
  node.append_each_byte({kLog, 2}, kText.size(), "x");
  node.group->mark_committed({kLog, 2}, kText.size() + 1);
  node.group->release_generation({kLog, 2});
  EXPECT_TRUE(node.group->has_pending_release());
  run_for(10ms);
  EXPECT_FALSE(node.group->has_pending_release());
}

TEST_F(RepairTest, CopyThatAnEarlierProcessHasConfirmedDoesNotCount) {
  run_for(31s);
  restart_with_empty_disk("c");
  EXPECT_EQ(list_reporters(), "ab");
  for (const char* name : {"a", "b"}) nodes.at(name).repairer->check_holder_processes(nodes.at(name).now);
  run_for(1s);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, AbsentFormerMemberDoesNotDelayRepairOfEmptyDisk) {
  nodes.at("c").kill_process();
  for (const char* name : {"a", "b", "d"})
    nodes.at(name).write_closed_generation({kLog, 2}, kText.size(), "xyz", {"a", "b", "d"});
  restart_with_empty_disk("d");
  run_for(15s);
  EXPECT_EQ(nodes.at("d").read_text(kLog, kText.size()), "xyz");
  EXPECT_EQ(nodes.at("d").read_text(kLog), "")
      << "c has confirmed these entries, so they wait for repair_delay";
}

TEST_F(RepairTest, SegmentsDeletedFromRunningNodeAreRestored) {
  Node& node = nodes.at("a");
  node.write_closed_generation({kOtherLog, 1}, 0, "12345678", {"a"});
  run_for(31s);
  node.disk.remove_file(storage::get_segment_name(1));
  run_for(7s);
  EXPECT_EQ(list_holders(), "abc");
}

TEST_F(RepairTest, DamageThatRecoveryFindsIsRepaired) {
  Node& node = nodes.at("a");
  node.write_closed_generation({kOtherLog, 1}, 0, "12345678", {"a"});
  const storage::Location location = node.group->get_catalog().find_extent(kLog, 0)->location;
  node.kill_process();
  node.disk.fail_reads_at(storage::get_segment_name(location.segment_number), location.batch_offset);
  node.start_process();
  ASSERT_THAT(node.group->get_recovery_warnings(), testing::Not(testing::IsEmpty()));
  EXPECT_FALSE(node.group->get_catalog().find_extent(kLog, 0));
  run_for(3s);
  EXPECT_EQ(list_holders(), "abc");
}

TEST_F(RepairTest, LargeEntriesAreCopiedDespiteLoss) {
  nodes.at("d").membership = nodes.at("e").membership = Membership::kRemoved;
  const std::string text = write_large_entries();
  loss_percent = 10;
  run_for(100s);
  EXPECT_EQ(list_holders(text), "abc");
}

TEST_F(RepairTest, NextPartIsReadAheadAndUsesHalfOfTheSlowerOfLinkAndDisk) {
  write_large_entries();
  run_for(1s);
  Node& holder = nodes.at("c");
  const std::pair<Duration, Duration> cases[] = {{5ms, 10ms}, {8ms, 16ms}, {1ms, 18ms}, {1s, 20ms}};
  for (const auto& [write_duration, expected_interval] : cases) {
    messages.clear();
    storage::CopySender sender(*holder.group, holder);
    sender.replace_tasks({{"d", {.generation = {kLog}, .begin_index = kText.size()}, kText.size() + 3}});
    const TimePoint start_time = holder.now;
    for (int read_count = 0; read_count < 2; ++read_count) {
      sender.advance_time(start_time);
      holder.advance_time(100ms);
    }
    const auto decode_request = [&](std::size_t index) {
      ByteView bytes = messages.at(index).bytes;
      return std::get<storage::CopyRequest>(
          core::decode_tagged_message<storage::RepairMessage>(bytes).value());
    };
    sender.handle_confirmation({decode_request(0).copy_id, write_duration}, start_time + 10ms);
    sender.advance_time(start_time + expected_interval - 1ns);
    EXPECT_EQ(messages.size(), 1);
    sender.advance_time(start_time + expected_interval);
    EXPECT_EQ(decode_request(1).copy.begin_index, kText.size() + 1);
  }
}

TEST_F(RepairTest, PartsAreCopiedOverALinkThatNeedsTwelveSecondsForEach) {
  write_large_entries();
  run_for(1s);
  messages.clear();
  Node& holder = nodes.at("c");
  storage::CopySender sender(*holder.group, holder);
  constexpr Duration kTransferDuration = 12s;
  TimePoint arrival_time = kNever;  // Of the first element of `messages`, which is the link's queue.
  storage::IndexRange missing_range{kText.size(), kText.size() + 3};
  for (int second = 0; second < 150 && missing_range.begin < missing_range.end; ++second) {
    sender.replace_tasks(
        {{"d", {.generation = {kLog}, .begin_index = missing_range.begin}, missing_range.end}});
    sender.advance_time(holder.now);
    if (!messages.empty()) arrival_time = std::min(arrival_time, holder.now + kTransferDuration);
    holder.advance_time(1s);
    if (holder.now < arrival_time) continue;
    ByteView bytes = messages.front().bytes;
    const auto request =
        std::get<storage::CopyRequest>(core::decode_tagged_message<storage::RepairMessage>(bytes).value());
    missing_range.begin = request.copy.begin_index + request.copy.entries.size();
    sender.handle_confirmation({request.copy_id, 0s}, holder.now);
    messages.erase(messages.begin());
    arrival_time = kNever;
  }
  EXPECT_EQ(missing_range.begin, missing_range.end);
  EXPECT_EQ(messages.size(), 0) << "repeated parts still occupy the link";
}

TEST_F(RepairTest, CopiesWaitWhileAnOpenGenerationBlocksRetention) {
  constexpr std::uint64_t kEntryCount = 100;
  Node& node = nodes.at("a");
  node.config = {.segment_size = 16 << 10, .retention_size = 64 << 10};
  restart_with_empty_disk("a");
  node.group->open_generation({kOtherLog, 1}, 0, {"a"});
  node.append_each_byte({kOtherLog, 1}, 0, "x");
  for (const char* name : {"b", "c"}) {
    for (std::uint64_t index = kText.size(); index < kEntryCount; ++index)
      nodes.at(name).group->append_copy({kLog, index}, index, view_entry(make_entry(std::string(4000, 'x'))));
    nodes.at(name).group->flush_changes();
  }
  run_for(4s);
  EXPECT_LE(node.group->get_statistics().retained_size,
            node.config.retention_size + 3 * node.config.segment_size);
  node.group->release_generation({kOtherLog, 1});
  run_for(30s);
  EXPECT_NE(node.read_text(kLog, kEntryCount - 1), "");
}

TEST_F(RepairTest, ExpiredRangeIsNotCopiedAgain) {
  nodes.at("a").kill_process();
  nodes.at("a").config.retention_age = 5s;
  nodes.at("a").start_process();
  run_for(8s);
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    ASSERT_EQ(list_holders(), "bc");
  }
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, RangeThatExpiredByAWrongClockIsRestored) {
  for (const bool is_clock_corrected : {true, false}) {
    SCOPED_TRACE(is_clock_corrected);
    for (auto& [name, node] : nodes) {
      node.config.retention_age = kRetentionAge;
      node.kill_process();
      node.start_process();
    }
    Node& node = nodes.at("a");
    node.disk.set_clock_offset(kRetentionAge + (is_clock_corrected ? 24h : 24h * 100));
    node.group->set_consent_index(kLog, UINT64_MAX);  // As from holders of an earlier release.
    node.advance_time(8s);
    ASSERT_EQ(list_holders(), "bc");
    run_for(8s);
    if (is_clock_corrected) node.disk.set_clock_offset({});
    node.kill_process();
    node.start_process();
    run_for(25s);
    ASSERT_EQ(list_holders(), "abc");
    if (!is_clock_corrected) continue;
    EXPECT_EQ(node.get_source().list_logs().at(0).expired_index, 0);
    for (const char* name : {"b", "c"}) {
      restart_with_empty_disk(name);
      run_for(25s);
      ASSERT_EQ(list_holders(), "abc");
    }
  }
}

TEST_F(RepairTest, CopyStoredWhileTheClockWasBehindExpiresByTheTimeOfItsEntries) {
  for (const char* name : {"b", "c"}) write_dated_entry(name, kText.size(), nodes.at(name).group->get_time());
  Node& node = nodes.at("a");
  node.config.retention_age = kRetentionAge;
  node.disk.set_clock_offset(-kRetentionAge - 24h);
  restart_with_empty_disk("a");
  run_for(25s);
  ASSERT_EQ(list_holders("abcdefghx"), "abc");

  node.disk.set_clock_offset({});
  node.kill_process();
  node.start_process();
  run_for(25s);
  for (const char* name : {"b", "c"}) {
    restart_with_empty_disk(name);
    run_for(25s);
    ASSERT_EQ(list_holders("abcdefghx"), "abc");
  }

  node.disk.set_clock_offset(kRetentionAge);
  node.advance_time(8s);
  EXPECT_EQ(list_holders("abcdefghx"), "bc");
}

// The entries' own times are old too, as if a were their owner.
TEST_F(RepairTest, EntriesStoredWhileTheClockWasBehindStayUntilAnotherHolderCallsThemOld) {
  restart_with_clock_behind("a");
  for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  restart_with_clock_offset("a", kCorrectClockOffset);
  run_for(25s);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(recover_expired_index("b"), 0);

  for (const char* name : {"a", "b"}) nodes.at(name).disk.set_clock_offset(2 * kCorrectClockOffset);
  nodes.at("c").kill_process();
  run_for(25s);
  EXPECT_EQ(list_holders(), "");
}

TEST_F(RepairTest, CopyFromRepairDoesNotOverruleAHolderThatCallsEntriesRecent) {
  restart_with_clock_behind("a");
  for (const char* name : {"a", "b"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  run_for(5s);
  ASSERT_EQ(list_holders(), "abc");
  restart_with_clock_offset("a", kCorrectClockOffset);
  run_for(25s);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(recover_expired_index("b"), 0);
}

TEST_F(RepairTest, EntriesThatOnlyOneClockHasDatedStayUntilTheirCopiesAreOld) {
  for (const bool is_repair_finished : {true, false}) {
    SCOPED_TRACE(is_repair_finished);
    restart_with_clock_behind("a");
    nodes.at("a").write_closed_generation({kLog, 1}, 0, kText);
    if (is_repair_finished) run_for(5s);
    ASSERT_EQ(list_holders(), is_repair_finished ? "abc" : "a");
    restart_with_clock_offset("a", kCorrectClockOffset);
    run_for(25s);
    EXPECT_EQ(list_holders(), "abc");
    EXPECT_EQ(recover_expired_index("b"), 0);

    for (const auto& [name, node] : nodes) restart_with_clock_offset(name, 2 * kCorrectClockOffset);
    run_for(25s);
    EXPECT_EQ(list_holders(), "");
  }
}

TEST_F(RepairTest, EntriesExpireAlthoughTheOtherDisksAreReplacedWithinEachRetentionAge) {
  restart_with_clock_behind("");
  for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  for (const int day_count : {4, 8, 12, 16}) {
    SCOPED_TRACE(day_count);
    run_for(25s);
    ASSERT_EQ(list_holders(), "abc");
    replace_disks_after("bc", std::chrono::days{day_count});
  }
  run_for(25s);
  EXPECT_EQ(nodes.at("a").read_text(kLog), "");
}

TEST_F(RepairTest, HolderWhoseClockIsBehindAcceptsAnExpiryThatAnotherDomainHasConfirmed) {
  expire_entry_beside_slow_clock();
  EXPECT_EQ(list_holders("x"), "c");
  EXPECT_EQ(list_reporters(), "");
}

// The slow node cannot tell that from one wrong clock which the others share.
TEST_F(RepairTest, ExpectedFailureHolderWhoseClockIsBehindAcceptsAnExpiryWithinItsDomain) {
  std::vector<LogNode> directory;
  directory.reserve(nodes.size());
  for (const auto& [name, node] : nodes) directory.push_back({.name = name});
  domains = {directory, /*replica_count=*/3};
  expire_entry_beside_slow_clock();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_holders("x"), "c"), "list_holders");
}

TEST_F(RepairTest, NodeOfTheSameDomainDoesNotConfirmAnEarlyExpiry) {
  const std::vector<LogNode> directory{{.name = "a", .failure_domain = "first"},
                                       {.name = "b", .failure_domain = "first"}};
  domains = {directory, /*replica_count=*/3};
  restart_with_clock_behind("");
  for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  for (const char* name : {"b", "c", "d", "e"}) nodes.at(name).kill_process();
  restart_with_clock_offset("a", 10 * kRetentionAge);
  nodes.at("a").group->set_consent_index(kLog, UINT64_MAX);  // As after a second step of the clock.
  nodes.at("a").advance_time(8s);
  restart_with_clock_offset("b", 10 * kRetentionAge);
  run_for(25s);
  ASSERT_EQ(list_holders(), "");

  for (const char* name : {"a", "b", "c"}) restart_with_clock_offset(name, kCorrectClockOffset);
  run_for(25s);
  EXPECT_EQ(list_holders(), "abc");
}

// Each copy from repair counts from its arrival.
TEST_F(RepairTest, ExpectedFailureEntriesExpireAlthoughAllDisksAreReplacedWithinEachRetentionAge) {
  restart_with_clock_behind("");
  for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  for (int day_count = 2; day_count <= 24; day_count += 2) {
    run_for(12s);
    replace_disks_after(std::string(1, "abc"[day_count % 3]), std::chrono::days{day_count});
  }
  run_for(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_holders(), ""), "list_holders");
}

TEST_F(RepairTest, OneStepOfTheClockDoesNotProveThatEntriesAreOld) {
  restart_with_clock_behind("a");
  nodes.at("a").write_closed_generation({kLog, 1}, 0, kText);
  run_for(5s);
  restart_with_clock_offset("a", 0s);
  run_for(5s);
  for (int count = 0; count < 2; ++count) {
    restart_with_clock_offset("a", 10 * kRetentionAge);
    run_for(25s);
  }
  EXPECT_EQ(list_holders(), "abc");
}

TEST_F(RepairTest, StepOfTheClockExpiresNothingWhileTheOtherDomainsAreSilent) {
  restart_with_clock_behind("");
  for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  for (const char* name : {"b", "c", "d", "e"}) nodes.at(name).kill_process();
  restart_with_clock_offset("a", 10 * kRetentionAge);
  run_for(2 * kRepairDelay);
  EXPECT_EQ(list_holders(), "a");

  restart_with_clock_offset("a", 12 * kRetentionAge);
  run_for(2 * kRepairDelay);
  EXPECT_EQ(list_holders(), "") << "the absence of the other holders must not stop expiry for good";
}

// As on one machine. The holders' files are the same as after an outage of that length.
TEST_F(RepairTest, ExpectedFailureStepOfAllClocksExpiresNothing) {
  restart_with_clock_behind("");
  for (const char* name : {"a", "b", "c"}) nodes.at(name).write_closed_generation({kLog, 1}, 0, kText);
  replace_disks_after("", kCorrectClockOffset);
  run_for(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_holders(), "abc"), "list_holders");
}

TEST_F(RepairTest, OnlyAStartOnAFullDiskExpiresSegmentsWithoutConsent) {
  Node& node = nodes.at("a");
  node.config.retention_age = 1s;
  for (const bool is_full : {false, true}) {
    node.kill_process();
    node.advance_time(2s);
    node.disk.set_full(is_full);
    if (is_full) {
      EXPECT_THROW(node.start_process(), Error);  // A MemoryDisk stays full.
    } else {
      node.start_process();
    }
    EXPECT_EQ(node.disk.find_inode(storage::get_segment_name(1)).has_value(), !is_full);
  }
}

TEST_F(RepairTest, StartOnAFullDiskFreesTheSegmentsBehindAnOpenGeneration) {
  Node node(*this, "f");
  node.restart_storage();
  node.group->open_generation({kOtherLog, 1}, 0, {"f"});
  node.append_each_byte({kOtherLog, 1}, 0, "open");
  node.write_closed_generation({kLog, 1}, 0, std::string(50, 'x'));
  const Incarnation process = node.group->get_incarnation();
  node.kill_process();
  node.advance_time(2s);
  node.config.retention_age = 1s;
  node.disk.set_full(true);
  EXPECT_THROW(node.restart_storage(), Error);  // A MemoryDisk stays full.
  EXPECT_TRUE(node.disk.find_inode(storage::get_segment_name(1)));
  EXPECT_FALSE(node.disk.find_inode(storage::get_segment_name(3)));

  node.disk.set_full(false);
  node.config.retention_age = Duration::max();
  node.restart_storage();
  EXPECT_THAT(node.group->get_recovery_warnings(), testing::IsEmpty());
  EXPECT_TRUE(node.group->get_disk_history().is_intact_since(process));
  EXPECT_EQ(get_text(node.group->take_recovered_generations().at(0).entries), "open");
  EXPECT_GT(node.get_source().list_logs().back().expired_index, 10);
  ASSERT_EQ(node.group->poll_rewrite_request(), (storage::GenerationId{kOtherLog, 1}));
  node.append_each_byte({kOtherLog, 1}, 0, "open");
  node.advance_time(2s);
  EXPECT_THAT(replay_text(node.disk).damage, testing::IsEmpty());
  EXPECT_FALSE(node.disk.find_inode(storage::get_segment_name(1)));
}

TEST_F(RepairTest, DeletedFirstSegmentsAreRestored) {
  Node& node = nodes.at("a");
  node.kill_process();
  node.start_process();
  node.kill_process();
  const std::vector<std::uint64_t> numbers = storage::parse_segment_numbers(node.disk.list_files());
  for (const std::uint64_t number : std::span(numbers).first(numbers.size() - storage::kWritableSegmentCount))
    node.disk.remove_file(storage::get_segment_name(number));
  node.start_process();
  ASSERT_EQ(list_holders(), "bc");
  run_for(25s);
  EXPECT_EQ(list_holders(), "abc");
}

TEST_F(RepairTest, LogWrittenWithOneCopyIsCopiedBeforeItsNodeIsDrained) {
  Node& owner = nodes.at("e");
  owner.kill_process();
  const Incarnation log = owner.restart_log();
  owner.commit_each_byte(1, "single copy");
  owner.membership = Membership::kDraining;
  owner.start_process();
  EXPECT_EQ(list_reporters(), "e");
  run_for(5s);
  EXPECT_EQ(list_reporters(), "");
  EXPECT_EQ(list_nodes([&](Node& node) { return node.read_text(log) == "single copy"; }), "abce");
  EXPECT_EQ(replay_text(owner.disk).text, "single copy");
  EXPECT_FALSE(nodes.at("a").get_source().list_logs().at(1).is_replicated());

  owner.membership = Membership::kServing;
  restart_with_empty_disk("e");
  run_for(25s);
  EXPECT_EQ(replay_text(owner.disk).text, "single copy");
}

TEST_F(RepairTest, HolderOfRepairedSuffixPersistsExpiredIndex) {
  expire_entries("b");
  for (const char* name : {"b", "c"}) nodes.at(name).write_closed_generation({kLog, 2}, kText.size(), "xyz");
  restart_with_empty_disk("a");
  run_for(25s);
  EXPECT_EQ(recover_expired_index("a"), kText.size());
  EXPECT_EQ(replay_text(nodes.at("a").disk).text, "xyz");
  EXPECT_THAT(replay_text(nodes.at("a").disk).damage, testing::IsEmpty());
  EXPECT_EQ(list_holders("abcdefghxyz"), "c");
}

TEST_F(RepairTest, HolderWithoutClosedRangePersistsExpiredIndex) {
  for (const char* name : {"a", "b", "c"}) expire_entries(name);
  // Entry kText.size() has not expired: d lacks it, and e holds it in an open generation.
  nodes.at("d").group->add_log_facts(kLog, {"a", "d"}, kText.size() + 1);
  Node& member = nodes.at("e");
  member.group->open_generation({kLog, 2}, kText.size(), {"a", "e"});
  member.append_each_byte({kLog, 2}, kText.size(), "x");
  member.group->mark_committed({kLog, 2}, kText.size() + 1);
  run_for(25s);
  EXPECT_EQ(recover_expired_index("d"), kText.size());
  EXPECT_EQ(recover_expired_index("e"), kText.size());
}

}  // namespace
}  // namespace hst
