// Replay takes an archive for the history of one directory.
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

TEST(SharedArchiveTest, ArchiveDirectoryOfARunningLogIsRefused) {
  const TemporaryDirectory directory;
  const DeliveryLogConfig config{.segment_size = 4096, .archive_directory = directory.get_path() / "archive"};
  const auto open_second_log = [&] { const DeliveryLog log(directory.get_path() / "second", config); };
  {
    const DeliveryLog first_log(directory.get_path() / "first", config);
    EXPECT_THAT(open_second_log, match_error("is in use by a running node"));
  }
  EXPECT_NO_THROW(open_second_log());
}

}  // namespace
}  // namespace hst
