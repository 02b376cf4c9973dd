#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/directory_watcher.h"
#include "cluster/etcd_cache.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/directory/gateways.h"

namespace hst {
namespace {

class CopiedRevocationTest : public testing::Test {
 protected:
  DirectoryWatcher start_node() { return {loop, cluster, view_file, {}, &cluster.nodes.front()}; }

  TemporaryDirectory directory;
  std::filesystem::path view_file = directory.get_path() / "view.toml";
  ClusterConfig cluster = write_cluster_file(directory.get_path() / "cluster.toml", make_gateways(3), "");
  EventLoop loop;
};

TEST_F(CopiedRevocationTest, NodeThatLeavesEtcdKeepsTheRevocationsThatOnlyItsCopyOfEtcdHas) {
  directory.write_file("etcd-directory.toml", "revoked = ['account:alice']");
  for (int start_index = 0; start_index < 2; ++start_index) {
    const DirectoryWatcher node = start_node();
    EXPECT_TRUE(node.get_directory().is_account_revoked("alice"));
    EXPECT_TRUE(node.has_saved_revocations());
    EXPECT_FALSE(has_etcd_cache(directory.get_path()));
  }
}

TEST_F(CopiedRevocationTest, NodeThatLeavesEtcdKeepsTheRevocationsOfACopyThatIsOlderThanItsView) {
  directory.write_file("view.toml", "undrained = []\nrevoked = ['account:bob']");
  directory.write_file("etcd-directory.toml", "revoked = ['account:alice']");
  last_write_time(directory.get_path() / "etcd-directory.toml",
                  last_write_time(view_file) - std::chrono::hours{1});
  const DirectoryWatcher node = start_node();
  EXPECT_THAT(node.get_directory().get_state().revocations,
              testing::ElementsAre("account:alice", "account:bob"));
}

TEST_F(CopiedRevocationTest, NodeThatLeavesEtcdWithAnUnreadableCopyDoesNotKnowTheRevocations) {
  directory.write_file("etcd-directory.toml", "revoked = ['account:alice");
  for (int start_index = 0; start_index < 2; ++start_index)
    EXPECT_FALSE(start_node().has_saved_revocations());
}

using CopiedRevocationExpectedFailureTest = CopiedRevocationTest;

TEST_F(CopiedRevocationExpectedFailureTest, NodeThatLeavesEtcdKeepsAnUnrevokeThatItsDirectoryFileLacks) {
  directory.write_file("directory.toml", "revoked = ['account:alice']");
  directory.write_file("etcd-directory.toml", "revoked = []");
  const bool is_revoked = start_node().get_directory().is_account_revoked("alice");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_revoked), "is_revoked");
}

TEST_F(CopiedRevocationTest, CopiedUnrevokeDoesNotOverruleTheDirectoryFile) {
  directory.write_file("directory.toml", "revoked = ['account:alice']");
  EXPECT_FALSE(start_node().may_copy_unrevoke("account:alice"));
  directory.write_file("directory.toml", "revoked = [");
  EXPECT_FALSE(start_node().may_copy_unrevoke("account:alice"));
  directory.write_file("directory.toml", "revoked = []");
  EXPECT_TRUE(start_node().may_copy_unrevoke("account:alice"));
}

}  // namespace
}  // namespace hst
