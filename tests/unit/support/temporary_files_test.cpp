#include "support/temporary_files.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

TEST(TemporaryFilesTest, RemovalKeepsOpenFilesAndUserCopies) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  const std::filesystem::path cursor_path = create_temporary_file(path / "cursor").path;
  const std::filesystem::path other_path = create_temporary_file(path / "cursor2").path;
  const TemporaryFile open_file = create_temporary_file(path / "cursor");
  directory.write_file("cursor.backup", "");
  remove_abandoned_temporary_files(path, "cursor");
  EXPECT_FALSE(exists(cursor_path));
  EXPECT_TRUE(exists(other_path));
  remove_abandoned_temporary_files(path);
  EXPECT_FALSE(exists(other_path));
  EXPECT_TRUE(std::filesystem::exists(open_file.path));
  EXPECT_TRUE(exists(path / "cursor.backup"));
  EXPECT_NO_THROW(remove_abandoned_temporary_files(path / "absent"));
}

}  // namespace
}  // namespace hst
