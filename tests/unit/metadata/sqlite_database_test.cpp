#include "metadata/sqlite_database.h"

#include <gmock/gmock.h>

#include "support/files.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/metadata/commits.h"

namespace hst {
namespace {

struct SqliteDatabaseTest : testing::Test {
  void SetUp() override {
    ASSERT_EQ(database->commit_changes(make_creation({{"key", "original value"}})).status, StoreStatus::kOk);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "store.db";
  std::unique_ptr<MetadataDatabase> database = open_sqlite_database(path);
};

TEST_F(SqliteDatabaseTest, OnlyTheOwnerCanReadTheFiles) {
  for (const auto& file : std::filesystem::directory_iterator{directory.get_path()})
    EXPECT_EQ(file.status().permissions(), std::filesystem::perms{kSecretFileMode}) << file;
}

TEST_F(SqliteDatabaseTest, CopyOfTheOpenFileHasEveryCommit) {
  const auto copy = open_sqlite_database(directory.write_file("copy.db", read_file(path)));
  EXPECT_EQ(copy->read_records({}).records, (MetadataRecords{{"key", "original value"}}));
}

TEST_F(SqliteDatabaseTest, DeletedFileAcceptsNoCommit) {
  remove(path);
  EXPECT_EQ(database->commit_changes(make_commit(kFirstHead, {})).status, StoreStatus::kNotCreated);
}

TEST_F(SqliteDatabaseTest, InterruptedCreationCanBeRepeated) {
  database = open_sqlite_database(directory.write_file("empty.db", ""));
  EXPECT_EQ(database->read_head().status, StoreStatus::kNotCreated);
  EXPECT_EQ(database->commit_changes(make_creation()).status, StoreStatus::kOk);
}

TEST_F(SqliteDatabaseTest, DamagedValueFailsTheRead) {
  std::string content = read_file(path);
  content.at(content.find("original value")) = 'O';
  write_file_atomically(path, content);
  EXPECT_THAT(database->read_records({}).error, testing::HasSubstr("wrong checksum"));
}

TEST_F(SqliteDatabaseTest, OtherFileIsNeitherAbsentNorOverwritten) {
  const std::string content(4096, 'x');
  write_file_atomically(path, content);
  EXPECT_THAT(database->read_head().error, testing::StartsWith(path));
  EXPECT_EQ(database->commit_changes(make_creation()).status, StoreStatus::kFailed);
  EXPECT_EQ(read_file(path), content);
}

}  // namespace
}  // namespace hst
