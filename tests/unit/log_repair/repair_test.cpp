#include "tests/unit/log_repair/span_fixture.h"

namespace hst::sim {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class RepairTest : public SpanFixture {
 protected:
  std::string get_chunk_name(char letter, std::uint64_t index = 0) {
    return format_chunk_name(cluster->get_node(letter).store->get_catalog().find_chunk(kLog, index).value());
  }
  // The node's scrubber does not notice it before its next pass.
  void corrupt_chunk(char letter) {
    MemoryDisk& disk = cluster->get_node(letter).disk;
    const std::string name = get_chunk_name(letter);
    Bytes bytes = disk.take_snapshot().at(name).bytes;
    bytes.back() ^= 1;
    disk.create_file(name)->write_at(0, bytes);
  }
  const SpanStatus& get_status(char letter) {
    return cluster->get_node(letter).link_owner.span_records->get_status();
  }
};

TEST_F(RepairTest, CompleteSpanCausesNoMessageAndNoWrite) {
  start_cluster();
  const std::vector<SpanRecord> spans = cluster->read_spans();
  cluster->run_for(2 * kRepairDelay);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(list_reporters(), "");
  EXPECT_EQ(cluster->sent_size, 0);
  EXPECT_THAT(spans, SizeIs(1));
  EXPECT_EQ(cluster->read_spans(), spans);
}

TEST_F(RepairTest, OwnerWithEmptyDiskGetsTheSameFileBack) {
  start_cluster();
  const std::string name = get_chunk_name('a');
  restart_with_empty_disk('a');
  cluster->run_for(1s);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(list_reporters(), "");
  EXPECT_EQ(cluster->get_node('a').disk.take_snapshot().at(name).bytes,
            cluster->get_node('b').disk.take_snapshot().at(name).bytes);
}

TEST_F(RepairTest, AbsentHolderIsReportedAndReplacedAfterRepairDelay) {
  start_cluster();
  cluster->kill_node('b');
  cluster->run_for(7s);
  EXPECT_EQ(list_reporters(), "ac");
  cluster->run_for(kRepairDelay - 7s);
  EXPECT_EQ(list_holders(), "abc");
  cluster->run_for(10s);
  EXPECT_THAT(list_holders(), AnyOf("abcd", "abce"));
  EXPECT_EQ(list_reporters(), "");
  cluster->start_node('b');
  cluster->run_for(1s);
  EXPECT_THAT(list_holders(), AnyOf("acd", "ace"));
}

TEST_F(RepairTest, RemovedHolderIsReplacedByReachableNode) {
  for (const char absent_letter : {'d', 'e'}) {
    start_cluster();
    cluster->kill_node(absent_letter);
    cluster->remove_members("a");
    cluster->replace_disk('a');
    cluster->run_for(8s);
    EXPECT_EQ(list_holders(), absent_letter == 'd' ? "bce" : "bcd");
    EXPECT_EQ(list_reporters(), "");
  }
}

TEST_F(RepairTest, CopyGoesToAMissingFailureDomain) {
  start_cluster({.failure_domains = "xxyyz"});
  EXPECT_THAT(list_holders(), "ace");
}

TEST_F(RepairTest, DrainEndsWhenOtherNodesHaveEnoughCopies) {
  start_cluster();
  cluster->byte_duration = 1ms;
  cluster->set_drain_marks("ab", true);
  cluster->run_for(100ms);
  EXPECT_EQ(list_reporters(), "abcde");
  EXPECT_EQ(cluster->get_node('b').keeper->count_unreplaced_entries(), kRange.end_index);
  EXPECT_FALSE(is_drained('a') || is_drained('b'));
  cluster->run_for(3s);
  EXPECT_EQ(list_holders(), "acde") << "the owner keeps its own log";
  EXPECT_EQ(list_reporters(), "");
  EXPECT_TRUE(is_drained('a') && is_drained('b'));
  EXPECT_EQ(cluster->get_node('b').keeper->count_unreplaced_entries(), 0);
}

TEST_F(RepairTest, DrainDoesNotWaitForAbsentHolder) {
  start_cluster({.failure_domains = "abcd"});
  cluster->kill_node('c');
  cluster->run_for(7s);
  cluster->set_drain_marks("b", true);
  cluster->run_for(1s);
  EXPECT_TRUE(is_drained('b'));
  EXPECT_EQ(list_holders(), "abcd") << "b keeps its copy until c confirms";
  EXPECT_EQ(list_reporters(), "abd");
  cluster->start_node('c');
  cluster->run_for(1s);
  EXPECT_EQ(list_holders(), "acd");
}

TEST_F(RepairTest, DrainWaitsForTheOnlyOtherNodeOfItsFailureDomain) {
  start_cluster({.failure_domains = "xyzzx"});
  cluster->kill_node('d');
  cluster->run_for(7s);
  cluster->set_drain_marks("c", true);
  cluster->run_for(10s);
  EXPECT_FALSE(is_drained('c'));
  cluster->start_node('d');
  cluster->run_for(1s);
  EXPECT_TRUE(is_drained('c'));
  EXPECT_EQ(list_holders(), "abd");
}

TEST_F(RepairTest, DrainEndsIfNoNodeCanTakeCopyAndAnUndrainCopiesNothing) {
  start_cluster({.failure_domains = "abc"});
  cluster->set_drain_marks("b", true);
  cluster->run_for(200ms);
  EXPECT_TRUE(is_drained('b'));
  EXPECT_EQ(list_reporters(), "");
  cluster->set_drain_marks("b", false);
  cluster->run_for(1s);
  EXPECT_EQ(cluster->read_spans().at(0).roles.at("b"), SpanRole::kHolder);
  EXPECT_EQ(list_holders(), "abc");
  EXPECT_EQ(cluster->sent_size, 0);
}

TEST_F(RepairTest, DrainDoesNotEndWhileNoServingNodeHasCopy) {
  start_cluster({.failure_domains = "abc"});
  cluster->set_drain_marks("abc", true);
  cluster->run_for(15s);
  EXPECT_FALSE(is_drained('a') || is_drained('b') || is_drained('c'));
}

TEST_F(RepairTest, DrainWaitsForChunksThatHaveNoRecordYet) {
  start_cluster();
  cluster->set_drain_marks("e", true);
  cluster->run_for(1s);
  ASSERT_TRUE(is_drained('e'));
  const LogRange range = write_closed_generation("e", 3);
  ASSERT_TRUE(cluster->run_until([&] { return is_drained('e'); }, 5s));
  EXPECT_THAT(list_holders(range), SizeIs(4));
}

TEST_F(RepairTest, DrainCopiesFromDisksThatHaveFailedAWrite) {
  start_cluster();
  for (const char letter : {'a', 'b', 'c'}) cluster->get_node(letter).has_failed_disk = true;
  cluster->set_drain_marks("abc", true);
  cluster->run_for(3s);
  EXPECT_EQ(list_holders(), "abcde");
  EXPECT_TRUE(is_drained('a') && is_drained('b') && is_drained('c'));
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, SpanIsReportedUntilItsOwnerHasIt) {
  start_cluster();
  cluster->kill_node('a');
  const LogRange range = write_closed_generation("abcd", 2);
  cluster->run_for(1s);
  cluster->byte_duration = 3ms;
  cluster->start_node('a');
  cluster->run_for(500ms);
  EXPECT_EQ(list_reporters(), "abcd");
  cluster->run_for(10s);
  EXPECT_THAT(list_holders(range), AnyOf("abc", "abd", "acd"));
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, AbsentFormerMemberDoesNotDelayRepairOfEmptyDisk) {
  start_cluster();
  cluster->kill_node('c');
  const LogRange range = write_closed_generation("abd", 3);
  cluster->run_for(1s);
  restart_with_empty_disk('d');
  cluster->run_for(15s);
  EXPECT_EQ(list_holders(range), "abd");
  EXPECT_EQ(list_holders(), "abc") << "c has confirmed these entries, so they wait for repair_delay";
}

TEST_F(RepairTest, MemberFetchesTheEntriesThatATransferHasSkipped) {
  start_cluster();
  Node& node = cluster->get_node('c');
  cluster->start_generation(kLog, "abc");
  auto generation = node.open_generations.extract(kLog);
  const std::uint64_t end_index = generation.mapped().applied_end_index = cluster->append_chunk(kLog, 5);
  node.open_generations.insert(std::move(generation));
  cluster->run_for(1s);
  EXPECT_EQ(list_holders({kLog, 0, end_index}), "abc");
}

TEST_F(RepairTest, ChunkThatWasDeletedOrDamagedIsRestored) {
  for (const bool is_deleted : {true, false}) {
    start_cluster();
    const std::string name = get_chunk_name('a');
    is_deleted ? cluster->get_node('a').disk.remove_file(name) : corrupt_chunk('a');
    cluster->start_node('a');
    cluster->run_for(3s);
    EXPECT_EQ(cluster->get_node('a').disk.take_snapshot().at(name).bytes,
              cluster->get_node('b').disk.take_snapshot().at(name).bytes);
    EXPECT_FALSE(cluster->get_node('a').disk.find_inode(name + ".damaged"));
    EXPECT_EQ(list_reporters(), "");
  }
}

TEST_F(RepairTest, CorruptSourceIsSkippedAndRepaired) {
  start_cluster();
  const Bytes expected = cluster->get_node('a').disk.take_snapshot().at(get_chunk_name('a')).bytes;
  corrupt_chunk('a');
  restart_with_empty_disk('c');
  cluster->run_for(3s);
  for (const char letter : {'a', 'c'})
    EXPECT_EQ(cluster->get_node(letter).disk.take_snapshot().at(get_chunk_name('b')).bytes, expected)
        << letter;
}

TEST_F(RepairTest, LostEntriesAreReportedAndBlockNoDrain) {
  start_cluster();
  const LogRange range = write_closed_generation("abc", 3);
  cluster->run_for(1s);
  const std::string name = get_chunk_name('a');
  for (const char letter : {'a', 'b', 'c'}) {
    cluster->kill_node(letter);
    cluster->get_node(letter).disk.remove_file(name);
  }
  for (const char letter : {'a', 'b'}) cluster->start_node(letter);
  cluster->run_for(7s);
  EXPECT_THAT(get_status('a').lost_ranges, IsEmpty());
  cluster->start_node('c');
  cluster->set_drain_marks("b", true);
  cluster->run_for(3s);
  EXPECT_THAT(get_status('a').lost_ranges, ElementsAre(kRange));
  EXPECT_EQ(list_reporters(), "");
  EXPECT_TRUE(is_drained('b'));
  EXPECT_THAT(list_holders(range), AnyOf("acd", "ace"));
}

TEST_F(RepairTest, LargeEntriesAreCopiedDespiteLoss) {
  start_cluster();
  cluster->kill_node('c');
  const LogRange range = write_closed_generation("abc", 4, 1 << 18);
  cluster->loss_rate = 0.1;
  cluster->start_node('c');
  cluster->run_for(100s);
  EXPECT_EQ(list_holders(range), "abc");
}

TEST_F(RepairTest, ChunkIsCopiedOverALinkThatNeedsTwelveSecondsForEachPart) {
  start_cluster();
  cluster->kill_node('c');
  const LogRange range = write_closed_generation("abc", 2, 3 << 17);
  cluster->byte_duration = Duration{12s} / (128 << 10);
  cluster->start_node('c');
  cluster->run_for(150s);
  EXPECT_EQ(list_holders(range), "abc");
}

TEST_F(RepairTest, BothSourcesKeepTheirLinksBusy) {
  constexpr std::uint64_t kChunkCount = 16;
  constexpr std::size_t kChunkSize = 1 << 20;
  start_cluster();
  cluster->start_generation(kLog, "abc");
  for (std::uint64_t count = 0; count < kChunkCount; ++count) cluster->append_chunk(kLog, 2, kChunkSize);
  cluster->seal_log(kLog);
  cluster->run_for(1s);
  cluster->byte_duration = 100ns;
  restart_with_empty_disk('c');
  cluster->run_for(kChunkCount * kChunkSize * cluster->byte_duration / 2 * 5 / 4);
  EXPECT_EQ(list_holders({kLog, 0, kRange.end_index + 2 * kChunkCount}), "abc");
  EXPECT_LT(cluster->sent_size, kChunkCount * kChunkSize * 101 / 100);
}

TEST_F(RepairTest, SilentSourceCostsOneTimeout) {
  start_cluster();
  cluster->start_generation(kLog, "abc");
  for (int count = 0; count < 20; ++count) cluster->append_chunk(kLog, 2);
  cluster->seal_log(kLog);
  cluster->run_for(1s);
  cluster->kill_node('a');
  restart_with_empty_disk('c');
  cluster->run_for(3s);
  EXPECT_EQ(list_holders({kLog, 0, kRange.end_index + 40}), "abc");
}

TEST_F(RepairTest, ConvertedChunksWithOtherBoundsAreCompletedWithoutFurtherHolders) {
  cluster.emplace();
  const std::pair<char, storage::IndexRange> chunks[] = {
      {'a', {0, 10}}, {'a', {10, 20}}, {'b', {3, 12}}, {'b', {12, 20}}, {'c', {0, 17}}};
  for (const auto& [letter, range] : chunks) {
    cluster->kill_node(letter);
    cluster->write_converted_chunk(letter, kLog, range);
  }
  for (const char letter : {'b', 'c', 'a'}) cluster->start_node(letter);
  cluster->run_for(5s);
  EXPECT_EQ(list_holders({kLog, 3, 20}), "abc");
  EXPECT_THAT(list_holders({kLog, 0, 3}), SizeIs(3));
  EXPECT_EQ(list_reporters(), "");
}

TEST_F(RepairTest, ChunkStaysWhileOnlySomeOfItsEntriesAreReleased) {
  start_cluster();
  cluster->kill_node('d');
  cluster->write_converted_chunk('d', kLog, {0, 20});
  cluster->start_node('d');
  cluster->run_for(5s);
  EXPECT_EQ(cluster->read_spans().at(0).roles.at("d"), SpanRole::kFormerHolder);
  EXPECT_THAT(list_holders({kLog, 0, 20}), SizeIs(3));
}

TEST_F(RepairTest, RollbackOfTheStoreDeletesNoCopy) {
  for (const StoreDamage damage : {StoreDamage::kStale, StoreDamage::kErased}) {
    start_cluster({.failure_domains = "abcdef"});
    cluster->get_control_plane().take_snapshot();
    cluster->set_drain_marks("bc", true);
    cluster->run_for(3s);
    const std::string holders = list_holders();
    ASSERT_THAT(holders, SizeIs(3));
    cluster->removal_callback = [&](Node&, const LogRange&) { EXPECT_THAT(list_holders(), SizeIs(3)); };
    cluster->get_control_plane().damage_store(damage);
    cluster->get_control_plane().start_controller();
    cluster->run_for(15s);
    EXPECT_THAT(list_holders(), SizeIs(3));
    EXPECT_TRUE(is_drained('b') && is_drained('c'));
  }
}

}  // namespace
}  // namespace hst::sim
