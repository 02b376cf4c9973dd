// The journal's syncs, and the reuse of its files.
#include <thread>

#include "tests/support/temporary_directory.h"
#include "tests/unit/journal/journal_harness.h"

namespace hst::storage::journal {
namespace {

struct JournalCommitTest : testing::Test, JournalHarness {
  // Releases all but the last `window` entries of kBusyLog.
  void write_entries(std::uint64_t count, std::uint64_t window) {
    for (const std::uint64_t end_index = next_index + count; next_index < end_index; ++next_index) {
      if (next_index % window == 0) journal->append_item(OpenItem{kBusyLog, next_index});
      commit_each_byte(kBusyLog, next_index, "x");
    }
  }

  std::uint64_t next_index = 0;
};

TEST_F(JournalCommitTest, AllLogsShareOneWriteAndOneSync) {
  restart_journal();
  open_generation(kBusyLog);
  open_generation(kIdleLog);
  journal->append_item(EntryItem{kIdleLog, 0, {}});
  disk.crash_after(2);
  const std::uint64_t position = submit_entry(kBusyLog, 0, "order");
  EXPECT_EQ(journal->get_durable_position(), position);
}

TEST_F(JournalCommitTest, SubmissionsDuringSyncShareTheNext) {
  disk.set_sync_delay([] { return 10ms; });
  write_text("");
  journal->take_sync_durations();
  const std::uint64_t position = submit_entry(kBusyLog, 0, "a");
  disk.run_due_workers();
  EXPECT_EQ(submit_entry(kBusyLog, 1, "b"), position + 1);
  EXPECT_EQ(submit_entry(kBusyLog, 2, "c"), position + 1);
  advance_time(9ms);
  EXPECT_EQ(journal->get_durable_position(), position - 1);
  EXPECT_EQ(journal->get_statistics().current_sync_duration, 9ms);
  advance_time(11ms);
  EXPECT_EQ(journal->get_durable_position(), position + 1);
  EXPECT_THAT(journal->take_sync_durations(), ElementsAre(10ms, 10ms));
}

TEST_F(JournalCommitTest, LazySubmissionGetsItsOwnSyncAfterDelay) {
  write_text("a");
  journal->append_item(CommitItem{kBusyLog, 1});
  const std::uint64_t position = journal->submit_items(Urgency::kLazy);
  advance_time(BatchQueue::kLazyDelay - 1ms);
  EXPECT_LT(journal->get_durable_position(), position);
  advance_time(1ms);
  EXPECT_EQ(journal->get_durable_position(), position);
}

TEST_F(JournalCommitTest, SteadyLoadCreatesNoFile) {
  for (const std::uint64_t window : {1, 7, 40}) {
    write_text("");
    write_entries(400, window);
    const std::vector<std::string> names = disk.list_files();
    write_entries(2000, window);
    EXPECT_EQ(disk.list_files(), names) << "window=" << window;
    EXPECT_LE(names.size(), window / 5 + 4);
  }
}

TEST_F(JournalCommitTest, FilesOfPastBacklogAreRemoved) {
  write_text("");
  write_entries(200, 200);
  ASSERT_GT(disk.list_files().size(), 30);
  write_entries(4000, 1);
  EXPECT_LE(disk.list_files().size(), 4);
  EXPECT_EQ(journal->get_statistics().retained_size, disk.list_files().size() * config.segment_size);
}

TEST_F(JournalCommitTest, IdleLogKeepsOnlyItsOwnFileUntilItIsRewritten) {
  write_text("");
  open_generation(kIdleLog);
  commit_each_byte(kIdleLog, 0, "i");
  write_entries(100, 1);
  EXPECT_LE(disk.list_files().size(), 5);
  EXPECT_THAT(journal->take_rewrite_requests(),
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(kIdleLog)));
  commit_each_byte(kIdleLog, 0, "i");
  write_entries(5, 1);
  EXPECT_THAT(journal->take_rewrite_requests(), IsEmpty());
  restart_journal();
  EXPECT_EQ(get_recovered_text(kIdleLog), "i");
}

TEST_F(JournalCommitTest, RestartsLeaveNoFilesBehind) {
  write_text("abc");
  for (int count = 0; count < 300; ++count) restart_journal();
  EXPECT_EQ(get_recovered_text(), "abc");
  EXPECT_LE(disk.list_files().size(), 4);
  EXPECT_EQ(journal->get_disk_history().get_processes().size(), 256);
}

TEST_F(JournalCommitTest, LargeCommitGetsItsOwnFileForOneUse) {
  write_text("");
  const std::string text(100'000, 'x');
  submit_entry(kBusyLog, next_index++, text);
  EXPECT_EQ(join_entries(read_journal(disk, /*is_live=*/true).generations.at(0).entries), text);
  write_entries(20, 1);
  EXPECT_LE(journal->get_statistics().retained_size, 4 * config.segment_size);
}

TEST_F(JournalCommitTest, NewFilesKeepUpWithSlowSyncs) {
  constexpr Duration kSyncDelay = 300ms;
  config.segment_size = 16 << 20;
  disk.set_sync_delay([=] { return kSyncDelay; });
  write_text("");
  const std::string text(20'000, 'x');
  for (std::uint64_t index = 0; index < 1200; ++index) {  // 2 MB/s, through several uses.
    submit_entry(kBusyLog, index, text);
    advance_time(10ms);
  }
  EXPECT_GT(journal->get_statistics().retained_size, config.segment_size);
  // A commit needs at most a larger file, the end of the use and its own sync.
  EXPECT_LE(std::ranges::max(journal->take_sync_durations()), 4 * kSyncDelay);
}

TEST(JournalLiveReadTest, ReaderBesideWriterSeesOnlyWrittenEntries) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  const auto lock = file_system->lock_directory();
  Journal journal(*file_system, {.segment_size = 64 << 10}, recover_journal(*file_system));
  journal.append_item(OpenItem{kBusyLog, 0});
  journal.flush_items();
  std::atomic<std::uint64_t> durable_index = 0;
  constexpr std::uint64_t kEntryCount = 300;
  const std::jthread writer([&] {
    for (std::uint64_t index = 0; index < kEntryCount; durable_index = ++index) {
      journal.append_item(OpenItem{kBusyLog, index - index % 50});
      journal.append_item(EntryItem{kBusyLog, index, {.position = index}});
      journal.flush_items();
    }
  });
  for (std::uint64_t min_index = 0; min_index < kEntryCount;) {
    min_index = durable_index;
    const RecoveredJournal result =
        read_journal(*make_posix_file_system(directory.get_path()), /*is_live=*/true);
    // On a busy machine, the writer can overtake every attempt.
    if (!result.damage.empty() && min_index < kEntryCount) continue;
    const RecoveredGeneration& generation = result.generations.at(0);
    std::uint64_t index = generation.begin_index;
    for (const Entry& entry : generation.entries) ASSERT_EQ(entry.position, index++);
    ASSERT_GE(index, min_index);
  }
}

}  // namespace
}  // namespace hst::storage::journal
