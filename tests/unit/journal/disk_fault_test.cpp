// What recovery concludes from torn, corrupt, old, copied, empty and full disks.
#include "tests/unit/journal/journal_harness.h"

namespace hst::storage::journal {
namespace {

struct JournalFaultTest : testing::Test, JournalHarness {};

TEST_F(JournalFaultTest, EmptyDiskHasNoHistoryAndNoDamage) {
  write_text("abc");
  const Incarnation writer = journal->get_incarnation();
  journal.reset();
  disk.erase_files();
  restart_journal();
  EXPECT_THAT(recovered.generations, IsEmpty());
  EXPECT_THAT(recovered.list_warnings(), IsEmpty());
  EXPECT_FALSE(journal->get_disk_history().is_intact_since(writer));
}

TEST_F(JournalFaultTest, TornWriteOverEarlierUseIsNoDamage) {
  config.segment_size = 8192;
  restart_journal();
  open_generation(kIdleLog);
  for (std::uint64_t index = 0; index < 100; ++index) {
    journal->append_item(OpenItem{kIdleLog, index});
    submit_entry(kIdleLog, index, std::string(1000, 'x'));
  }
  open_generation(kBusyLog);
  commit_each_byte(kBusyLog, 0, "ab");
  const sim::MemoryDisk::Snapshot old_files = disk.take_snapshot();
  submit_entry(kBusyLog, 2, std::string(600, 'y') + "second sector");
  const auto sector = find_sector("second sector");
  edit_files([&](auto& files) {
    std::copy_n(&old_files.at(sector.first).bytes[sector.second], kSectorSize,
                &files.at(sector.first).bytes[sector.second]);
  });
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "ab");
  EXPECT_THAT(recovered.list_warnings(), IsEmpty());
  EXPECT_TRUE(is_last_writer_complete());
}

TEST_F(JournalFaultTest, LostWriteBeforeLaterBatchIsDamage) {
  write_text("a");
  const sim::MemoryDisk::Snapshot old_files = disk.take_snapshot();
  submit_entry(kBusyLog, 1, "lost");
  submit_entry(kBusyLog, 2, "c");
  const auto sector = find_sector("lost");
  edit_files([&](auto& files) {
    std::copy_n(&old_files.at(sector.first).bytes[sector.second], kSectorSize,
                &files.at(sector.first).bytes[sector.second]);
  });
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "a");
  EXPECT_THAT(recovered.damage, testing::Contains(HasSubstr("is corrupt or truncated")));
}

TEST_F(JournalFaultTest, CorruptLastBatchIsDamageThatLaterProcessesRemember) {
  write_text("ab");
  const Incarnation writer = journal->get_incarnation();
  submit_entry(kBusyLog, 2, "last");
  corrupt_text("last");
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "ab");
  EXPECT_THAT(recovered.damage, testing::SizeIs(1));
  const Incarnation successor = journal->get_incarnation();
  restart_journal();
  EXPECT_THAT(recovered.damage, IsEmpty());
  EXPECT_TRUE(journal->get_disk_history().is_damaged_since(writer));
  EXPECT_TRUE(journal->get_disk_history().is_intact_since(successor));
}

TEST_F(JournalFaultTest, CommittedEntriesAfterCorruptOneAreReturnedSeparately) {
  write_text("a");
  submit_entry(kBusyLog, 1, "corrupt");
  commit_each_byte(kBusyLog, 2, "cdefghijk");
  submit_entry(kBusyLog, 11, "uncommitted");
  corrupt_text("corrupt");
  restart_journal();
  const RecoveredGeneration& generation = recovered.generations.at(0);
  EXPECT_EQ(join_entries(generation.entries), "a");
  EXPECT_EQ(generation.commit_index, 1);
  EXPECT_EQ(generation.later_entries.size(), 9);
  EXPECT_EQ(generation.later_entries.begin()->first, 2);
}

TEST_F(JournalFaultTest, LostReplacementNeverRestoresTheReplacedEntry) {
  for (const std::string_view later_text : {"", "bcdefghij"}) {
    disk.erase_files();
    write_text("");
    submit_entry(kBusyLog, 0, "replaced");
    submit_entry(kBusyLog, 0, "replacement");
    journal->append_item(CommitItem{kBusyLog, 1});
    journal->flush_items();
    commit_each_byte(kBusyLog, 1, later_text);
    corrupt_text("replacement");
    recovered = recover_journal(disk);
    EXPECT_EQ(get_recovered_text(), "") << "later_text=" << later_text;
    EXPECT_THAT(recovered.damage, testing::Not(IsEmpty()));
  }
}

TEST_F(JournalFaultTest, CorruptReleasedEntryIsNoDamage) {
  write_text("");
  submit_entry(kBusyLog, 0, "released");
  commit_each_byte(kBusyLog, 1, "bcdefghij");
  journal->append_item(OpenItem{kBusyLog, 1});
  journal->flush_items();
  corrupt_text("released");
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "bcdefghij");
  EXPECT_THAT(recovered.damage, IsEmpty());
}

// Each sector and each file in turn, at each length of the journal within two uses.
TEST_F(JournalFaultTest, SingleFaultLosesNothingWithoutReport) {
  const std::string alphabet = "abcdefghijkl";
  for (std::size_t size = 1; size <= alphabet.size(); ++size) {
    const std::string text = alphabet.substr(0, size);
    disk.erase_files();
    write_text(text);
    const Incarnation writer = journal->get_incarnation();
    journal.reset();
    const sim::MemoryDisk::Snapshot files = disk.take_snapshot();
    const auto check_fault = [&](const auto& edit) {
      disk.restore_snapshot(files, RestoreMode::kBlockLevel);
      edit_files(edit);
      recovered = recover_journal(disk);
      EXPECT_THAT(text, testing::StartsWith(get_recovered_text()));
      EXPECT_TRUE(get_recovered_text() == text || !recovered.history.is_intact_since(writer));
    };
    for (const auto& file : files) {
      const std::string& name = file.first;
      check_fault([&](auto& copy) { copy.erase(name); });
      for (std::size_t offset = 0; offset < file.second.bytes.size(); offset += kSectorSize) {
        SCOPED_TRACE(testing::Message() << "size=" << size << " name=" << name << " offset=" << offset);
        check_fault([&](auto& copy) { copy.at(name).bytes[offset + 100] ^= 1; });
        check_fault([&](auto& copy) { std::fill_n(&copy.at(name).bytes[offset], kSectorSize, 0); });
        check_fault([&](auto& copy) { copy.at(name).bytes.resize(offset); });
      }
    }
  }
}

TEST_F(JournalFaultTest, OneCorruptHeaderCopyHasNoEffect) {
  write_text("abc");
  edit_files([](auto& files) { files.begin()->second.bytes[20] ^= 1; });
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "abc");
  EXPECT_THAT(recovered.list_warnings(), IsEmpty());
}

TEST_F(JournalFaultTest, BadSectorIsDamage) {
  config.segment_size = 64 << 10;
  disk.set_block_size(4096);
  write_text("ab");
  submit_entry(kBusyLog, 2, "unreadable");
  journal.reset();
  const auto [name, offset] = find_sector("unreadable");
  disk.fail_reads_at(name, offset);
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "ab");
  EXPECT_FALSE(is_last_writer_complete());
}

TEST_F(JournalFaultTest, RestoredJournalIsNotComplete) {
  for (const RestoreMode mode : {RestoreMode::kCopy, RestoreMode::kInPlace}) {
    for (std::size_t size = 1; size < 20; ++size) {
      disk.erase_files();
      write_text("abc");
      const sim::MemoryDisk::Snapshot files = disk.take_snapshot();
      commit_each_byte(kBusyLog, 3, std::string(size, 'x'));
      journal.reset();
      now += 2s;
      disk.restore_snapshot(files, mode);
      recovered = recover_journal(disk);
      EXPECT_FALSE(is_last_writer_complete()) << "size=" << size;
      EXPECT_THAT(recovered.list_warnings(), testing::Not(IsEmpty()));
    }
  }
}

TEST_F(JournalFaultTest, CopyOfClosedJournalIsComplete) {
  write_text("abc");
  journal->close();
  journal.reset();
  disk.restore_snapshot(disk.take_snapshot());
  restart_journal();
  EXPECT_TRUE(recovered.is_copy);
  EXPECT_TRUE(is_last_writer_complete());
  EXPECT_THAT(recovered.list_warnings(), IsEmpty());
}

TEST_F(JournalFaultTest, CopyKeepsTheVerdictOnEarlierProcesses) {
  write_text("abc");
  const Incarnation writer = journal->get_incarnation();
  restart_journal();
  journal.reset();
  disk.restore_snapshot(disk.take_snapshot());
  restart_journal();
  EXPECT_TRUE(recovered.history.find_process(writer)->is_complete);
  EXPECT_FALSE(is_last_writer_complete());
}

TEST_F(JournalFaultTest, OldDiskEndsBeforeTheReportedPosition) {
  write_text("abc");
  const Incarnation writer = journal->get_incarnation();
  const std::uint64_t old_position = journal->get_durable_position();
  const sim::MemoryDisk::Snapshot files = disk.take_snapshot();
  commit_each_byte(kBusyLog, 3, "d");
  journal.reset();
  disk.restore_snapshot(files, RestoreMode::kBlockLevel);
  restart_journal();
  EXPECT_FALSE(journal->get_disk_history().ends_before(writer, old_position));
  EXPECT_TRUE(journal->get_disk_history().ends_before(writer, old_position + 1));
}

TEST_F(JournalFaultTest, FullDiskFailsOnlyOnceNoFileIsFree) {
  write_text("abcdefghijklmnopqrst");
  disk.set_full(true);
  for (std::uint64_t index = 20; index < 200; ++index) {
    journal->append_item(OpenItem{kBusyLog, index});
    commit_each_byte(kBusyLog, index, "x");
  }
  ASSERT_FALSE(journal->has_failed());
  std::string expected_text = "x";
  for (std::uint64_t index = 200; !journal->has_failed(); ++index) {
    commit_each_byte(kBusyLog, index, "y");
    if (!journal->has_failed()) expected_text += "y";
  }
  EXPECT_THAT(journal->get_failure(), testing::Optional(HasSubstr("no space")));
  disk.clear_faults();
  restart_journal();
  EXPECT_EQ(get_recovered_text(), expected_text);
  EXPECT_THAT(recovered.list_warnings(), IsEmpty());
}

TEST_F(JournalFaultTest, FailedStartOnFullDiskLosesNothing) {
  write_text("abcdefgh");
  disk.set_full(true);
  EXPECT_THAT([&] { restart_journal(); }, testing::ThrowsMessage<Error>(HasSubstr("no space")));
  disk.clear_faults();
  restart_journal();
  EXPECT_EQ(get_recovered_text(), "abcdefgh");
  EXPECT_TRUE(is_last_writer_complete());
}

TEST_F(JournalFaultTest, FailedSyncEndsAllWriting) {
  write_text("a");
  const std::uint64_t position = journal->get_durable_position();
  disk.fail_next_sync();
  commit_each_byte(kBusyLog, 1, "bc");
  EXPECT_THAT(journal->get_failure(), testing::Optional(HasSubstr("input/output error")));
  EXPECT_EQ(journal->get_durable_position(), position);
  restart_journal();
  EXPECT_THAT(get_recovered_text(), testing::AnyOf("a", "ab"));
}

TEST_F(JournalFaultTest, RemovedFileFailsTheJournal) {
  write_text("abcdefgh");
  disk.remove_file(disk.list_files().front());
  advance_time(1s);
  EXPECT_THAT(journal->get_failure(), testing::Optional(HasSubstr("removed, moved or replaced")));
}

TEST_F(JournalFaultTest, CommitIntoRemovedFileIsNotAcknowledged) {
  write_text("a");
  const std::uint64_t position = journal->get_durable_position();
  disk.remove_file(disk.list_files().front());
  commit_each_byte(kBusyLog, 1, "b");
  EXPECT_EQ(journal->get_durable_position(), position);
}

TEST_F(JournalFaultTest, LaterFormatIsRefused) {
  Bytes sectors(4096);
  encode_new_file({.version = kVersion + 1, .number = 1, .size = sectors.size()}, 0, sectors);
  disk.create_file(format_file_name(1))->write_at(0, sectors);
  EXPECT_THAT([&] { restart_journal(); }, testing::ThrowsMessage<Error>(HasSubstr("format version 5")));
}

}  // namespace
}  // namespace hst::storage::journal
