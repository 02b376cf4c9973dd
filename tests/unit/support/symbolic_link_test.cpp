#include <gtest/gtest.h>

#include "support/files.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

TEST(FilesTest, AtomicWriteCreatesAndReplacesTheTargetOfASymbolicLink) {
  const TemporaryDirectory directory;
  const std::filesystem::path link_path = directory.get_path() / "link";
  std::filesystem::create_symlink("persistent/target", link_path);
  for (const char* content : {"first", "second"}) {
    write_file_atomically(link_path, content);
    ASSERT_TRUE(is_symlink(link_path));
    EXPECT_EQ(read_file(directory.get_path() / "persistent/target"), content);
  }
}

}  // namespace
}  // namespace hst
