#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

struct RealDirectoryTest : testing::Test {
  // Copies the directory between two commits.
  OwnershipId write_log_with_backup() {
    DeliveryLog log(directory);
    log.append_record(make_record(1, 0, "abc"));
    log.flush_records();
    std::filesystem::create_directory(other_directory);
    std::filesystem::copy(directory + "/journal-000001", other_directory);
    log.append_record(make_record(1, 3, "def"));
    log.flush_records();
    return make_ownership(1, log.get_incarnation());
  }

  void restore_in_place(Duration delay) const {
    std::this_thread::sleep_for(delay);
    std::filesystem::copy(
        other_directory, directory,
        std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);
  }

  TemporaryDirectory root;
  const std::string directory = root.get_path() / "node" / "log";
  const std::string other_directory = root.get_path() / "other";
};

TEST_F(RealDirectoryTest, ErrorsNameTheCause) {
  EXPECT_THAT([&] { replay_text(directory); }, match_error("No such file or directory"));
  const DeliveryLog log(directory + "/");
  EXPECT_THAT([&] { DeliveryLog second(directory); }, match_error("locked by a running node"));
  EXPECT_THAT([&] { DeliveryLog second(directory + "/lock/log"); }, match_error("Not a directory"));
}

TEST_F(RealDirectoryTest, DirectoryStaysLockedWithoutLockFile) {
  const DeliveryLog log(directory);
  std::filesystem::remove(directory + "/lock");
  EXPECT_THAT([&] { DeliveryLog second(directory); }, match_error("locked by a running node"));
}

TEST_F(RealDirectoryTest, CommitFailsOnceItsFileHasLostItsName) {
  const std::string file = directory + "/journal-000001";
  const std::pair<const char*, std::function<void()>> test_cases[] = {
      {"removed file", [&] { std::filesystem::remove(file); }},
      {"removed directory", [&] { std::filesystem::remove_all(directory); }},
      {"replaced file",
       [&] {
         std::filesystem::copy(file, directory + "/copy");
         std::filesystem::rename(directory + "/copy", file);
       }},
      {"replaced directory",
       [&] {
         std::filesystem::rename(directory, other_directory);
         std::filesystem::copy(other_directory, directory);
       }},
  };
  for (const auto& [name, change_files] : test_cases) {
    SCOPED_TRACE(name);
    std::filesystem::remove_all(directory);
    DeliveryLog log(directory);
    change_files();
    log.append_record(make_record(1, 0, "abc"));
    EXPECT_THAT([&] { log.flush_records(); }, match_error("replaced while in use"));
    EXPECT_TRUE(log.has_uncommitted_records());
  }
}

TEST_F(RealDirectoryTest, KilledWriterResolves) {
  std::array<int, 2> pipe_descriptors{};
  ASSERT_EQ(pipe(pipe_descriptors.data()), 0);
  const std::string payload(30'000, 'x');
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    close(pipe_descriptors[0]);
    [&]() noexcept {
      DeliveryLog log(directory);
      std::uint64_t offset = 0;
      do {
        log.append_record(make_record(1, offset, payload));
        log.flush_records();
        offset += payload.size();
      } while (offset < 1000 * payload.size() && write(pipe_descriptors[1], "a", 1) == 1);
    }();
    _exit(0);
  }
  close(pipe_descriptors[1]);
  std::uint64_t acknowledged_count = 0;
  for (char byte = 0; read(pipe_descriptors[0], &byte, 1) == 1;) {
    if (++acknowledged_count == 20) kill(child, SIGKILL);
  }
  close(pipe_descriptors[0]);
  waitpid(child, nullptr, 0);
  ASSERT_GE(acknowledged_count, 20);

  DeliveryLog log(directory);
  EXPECT_THAT(log.get_recovery_warnings(), IsEmpty());
  Incarnation incarnation;
  const ReplaySummary summary =
      replay_delivery_log(directory, [&](const ReplayedRecord& record) { incarnation = record.incarnation; });
  EXPECT_THAT(summary.record_count, testing::AnyOf(acknowledged_count, acknowledged_count + 1));
  EXPECT_EQ(log.find_delivery(make_ownership(1, incarnation), {}),
            make_delivered_answer(summary.record_count * payload.size()));
}

TEST_F(RealDirectoryTest, CommitLeavesTheBlocksOfEarlierCommitsUnchanged) {
  constexpr std::size_t kBlockSize = 4096;
  DeliveryLog log(directory);
  const auto commit_and_read = [&](std::uint64_t connection, std::string_view text) {
    log.append_record(make_record(connection, 0, text));
    log.flush_records();
    std::ifstream file(directory + "/journal-000001");
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  const std::string before = commit_and_read(1, "first order");
  const std::size_t committed_size = (before.find("first order") / kBlockSize + 1) * kBlockSize;
  EXPECT_TRUE(commit_and_read(2, "second order").starts_with(before.substr(0, committed_size)));
}

TEST_F(RealDirectoryTest, RenamedDirectoryResolves) {
  const OwnershipId ownership = write_log_with_backup();
  std::filesystem::rename(directory, directory + "-renamed");
  EXPECT_EQ(DeliveryLog(directory + "-renamed").find_delivery(ownership, {}), make_delivered_answer(6));
}

TEST_F(RealDirectoryTest, RestoredCopyIsUnknown) {
  const OwnershipId ownership = write_log_with_backup();
  std::this_thread::sleep_for(20ms);  // The copy may reuse the inode, and birth times advance once per tick.
  std::filesystem::remove_all(directory);
  std::filesystem::copy(other_directory, directory);
  EXPECT_THAT(replay_text(directory).uncertain_ends, testing::ElementsAre(testing::HasSubstr("restored")));
  EXPECT_EQ(DeliveryLog(directory).find_delivery(ownership, {}), kUnknownAnswer);
  EXPECT_EQ(replay_text(directory).text, "abc");
}

TEST_F(RealDirectoryTest, RestoreInPlaceIsUnknown) {
  const OwnershipId ownership = write_log_with_backup();
  restore_in_place(1100ms);
  EXPECT_EQ(DeliveryLog(directory).find_delivery(ownership, {}), kUnknownAnswer);
  EXPECT_EQ(replay_text(directory).text, "abc");
}

TEST_F(RealDirectoryTest, ImmediateRestoreOfAllFilesIsUnknown) {
  const OwnershipId ownership = write_log_with_backup();
  std::filesystem::copy(directory + "/journal-000002", other_directory);
  restore_in_place(20ms);
  EXPECT_EQ(DeliveryLog(directory).find_delivery(ownership, {}), kUnknownAnswer);
}

TEST_F(RealDirectoryTest, ImmediateRestoreWithModificationTimeIsUnknown) {
  const OwnershipId ownership = write_log_with_backup();
  restore_in_place(20ms);
  const std::string name = "/journal-000001";
  std::filesystem::last_write_time(directory + name,
                                   std::filesystem::last_write_time(other_directory + name));
  EXPECT_EQ(DeliveryLog(directory).find_delivery(ownership, {}), kUnknownAnswer);
}

TEST_F(RealDirectoryTest, ReplayOfLiveLogIsPrefixWithEveryCommittedRecord) {
  DeliveryLog log(directory, {.segment_size = 256 << 10});
  std::atomic<std::uint64_t> committed_count = 0;
  auto writer = std::async(std::launch::async, [&] {
    const std::string payload(9000, 'x');
    for (; committed_count < 300; ++committed_count) {
      log.append_record(make_record(1, committed_count * payload.size(), payload));
      log.flush_records();
    }
  });
  do {
    const std::uint64_t min_record_count = committed_count;
    StreamOffset expected_offset;
    const ReplaySummary summary = replay_delivery_log(directory, [&](const ReplayedRecord& record) {
      EXPECT_EQ(record.begin_offset, expected_offset);
      expected_offset = record.end_offset;
    });
    ASSERT_THAT(summary.damage, IsEmpty());
    ASSERT_GE(summary.record_count, min_record_count);
  } while (writer.wait_for(0s) != std::future_status::ready);
  writer.get();
}

TEST_F(RealDirectoryTest, ArchiveKeepsExpiredRecordsAcrossDiskReplacement) {
  const DeliveryLogConfig config{
      .segment_size = 4096, .retention_size = 1, .archive_directory = other_directory};
  for (const std::string_view text : {"abcdefghijklm", "nopqrstuvwxyz"}) {
    std::filesystem::remove_all(directory);
    std::optional<DeliveryLog> log(std::in_place, directory, config);
    for (std::size_t offset = 0; offset < text.size(); ++offset) {
      log->append_record(make_record(1, offset, text.substr(offset, 1)));
      log->flush_records();
    }
    log.emplace(directory, config);  // Expires the chunk that was open.
  }
  EXPECT_EQ(replay_text(directory).text, "");
  EXPECT_EQ(replay_text(other_directory).text, "abcdefghijklmnopqrstuvwxyz");
  EXPECT_THAT(replay_text(other_directory).damage, IsEmpty());
}

TEST_F(RealDirectoryTest, ReplacedDiskRepeatsNoNameThatWasMovedOutOfTheArchive) {
  std::set<std::string> exported_names;
  for (int disk_count = 0; disk_count < 2; ++disk_count) {
    for (int start_count = 0; start_count < 2; ++start_count) {
      const DeliveryLog log(
          directory, {.segment_size = 4096, .retention_size = 1, .archive_directory = other_directory});
    }
    ASSERT_FALSE(std::filesystem::is_empty(other_directory));
    for (const auto& file : std::filesystem::directory_iterator(other_directory))
      EXPECT_TRUE(exported_names.insert(file.path().filename()).second) << file.path();
    std::filesystem::remove_all(directory);
    std::filesystem::remove_all(other_directory);
    std::this_thread::sleep_for(std::chrono::milliseconds{100});
  }
}

TEST_F(RealDirectoryTest, ArchiveDirectoryThatWasMovedAwayIsCreatedAgain) {
  DeliveryLog log(directory,
                  {.segment_size = 4096, .retention_size = 1, .archive_directory = other_directory});
  std::filesystem::remove_all(other_directory);
  log.append_record(make_record(1, 0, "x"));
  log.flush_records();
  EXPECT_TRUE(wait_until([&] {
    return std::filesystem::exists(other_directory) && !std::filesystem::is_empty(other_directory);
  }));
}

// The fixture is never regenerated. Its first incarnation rotated once and was killed; its second was closed.
TEST_F(RealDirectoryTest, ReadsFormatVersion1) {
  std::filesystem::copy(HST_FIXTURE_DIRECTORY "/version_1", other_directory);
  EXPECT_EQ(replay_text(other_directory).text, "abcdefsecond");
  std::vector<Incarnation> incarnations;
  replay_delivery_log(other_directory,
                      [&](const ReplayedRecord& record) { incarnations.push_back(record.incarnation); });
  ASSERT_EQ(incarnations.size(), 7);

  DeliveryLog log(other_directory, {.retention_age = Duration::max()});
  EXPECT_THAT(log.get_recovery_warnings(), IsEmpty());
  EXPECT_EQ(log.find_delivery({ConnectionId{7}, Epoch{1}, incarnations.front()}, {}),
            make_delivered_answer(6));
  EXPECT_EQ(log.find_delivery({ConnectionId{8}, Epoch{3}, incarnations.back()}, {}),
            make_delivered_answer(150));
}

}  // namespace
}  // namespace hst
