#include <sys/syscall.h>
#include <unistd.h>

#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace {

thread_local std::vector<std::filesystem::path>* synced_paths = nullptr;

}  // namespace

// Interposes the C library's function, to record the calls of the thread that has set `synced_paths`.
extern "C" int fsync(int descriptor) {
  if (synced_paths != nullptr)
    synced_paths->push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace hst {
namespace {

TEST(StartValidationTest, OneCopyStartKeepsEntriesBeyondTheCommitMark) {
  GroupHarness node;
  const storage::GenerationId generation{kLog, 1};
  node.restart_storage();
  node.group->open_generation(generation, 0, {"a", "b", "c"});
  node.append_each_byte(generation, 0, "abc");
  node.group->flush_changes();
  node.group.reset();
  const std::vector<std::string> expected_files = node.disk.list_files();

  EXPECT_THAT([&] { node.restart_log(); }, match_error("holds replicated logs"));
  EXPECT_EQ(node.disk.list_files(), expected_files);
  node.restart_storage();
  const std::vector<storage::RecoveredGeneration> recovered = node.group->take_recovered_generations();
  ASSERT_EQ(recovered.size(), 1);
  EXPECT_EQ(get_text(recovered[0].entries), "abc");
}

TEST(StartValidationTest, AncestorsOfAnExistingDirectoryAreSynced) {
  const TemporaryDirectory root;
  const std::filesystem::path root_path = canonical(root.get_path());
  create_directories(root_path / "logs/gateway-0");
  std::vector<std::filesystem::path> paths;
  synced_paths = &paths;
  EXPECT_NO_THROW(DeliveryLog{root_path / "logs/gateway-0"});
  synced_paths = nullptr;
  EXPECT_THAT(paths, testing::IsSupersetOf({root_path, root_path / "logs"}));
}

}  // namespace
}  // namespace hst
