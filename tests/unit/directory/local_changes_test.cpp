#include "cluster/local_changes.h"

#include <gmock/gmock.h>

#include "support/files.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

// A node that restarts before each read of its directory file.
class RestartingNode {
 public:
  DirectoryState read_file(DirectoryState stored) {
    const std::filesystem::path path = directory_.get_path() / "view.toml";
    changes.save_file(path);
    changes = LocalChanges::load_file(path, {}, stored);
    changes.reapply_lifts(stored);
    changes.add_revocations(stored);
    changes.remove_superseded(stored);
    stored.apply_change(changes.get_change());
    return stored;
  }

  void copy_overrides(RestartingNode& source) {
    changes.add_newer_overrides(
        {.override_versions = source.changes.list_override_versions(source.read_file({})),
         .lifted_entries = source.changes.list_lifted_entries()},
        read_file({}));
  }

  LocalChanges changes;

 private:
  TemporaryDirectory directory_;
};

DirectoryChange make_entry_change(bool is_set, std::int64_t revision) {
  return {.drain_marks = {{"gateway-1", is_set}},
          .overrides = {{"alice", is_set ? "gateway-2" : ""}},
          .revocations = {{"account:alice", is_set}},
          .revision = revision};
}

DirectoryState make_file_with_entries(std::int64_t revision) {
  DirectoryState state{.revision = revision};
  state.apply_change(make_entry_change(true, revision));
  return state;
}

TEST(LocalChangesTest, OlderFileRestoresOnlyEntriesThatAnEditHasAdded) {
  for (const auto& [revision, is_edit] : {std::pair{2, true}, {3, false}, {4, false}, {5, true}}) {
    SCOPED_TRACE(revision);
    RestartingNode node;
    node.changes.add_change(make_entry_change(true, 3));
    node.changes.add_change(make_entry_change(false, 5));
    node.read_file({.revision = 5});
    RestartingNode replacement;
    for (const auto& [key, revisions] : node.changes.list_lifted_entries())
      replacement.changes.add_lifted_entry(key, revisions);
    const DirectoryState stored = make_file_with_entries(revision);
    for (RestartingNode* reader : {&node, &node, &replacement})
      EXPECT_EQ(reader->read_file(stored), is_edit ? stored : DirectoryState{});
  }
}

TEST(LocalChangesTest, EditedGatewayReplacesAClearedOverride) {
  RestartingNode node;
  node.changes.add_change(make_entry_change(false, 5));
  DirectoryState stored = make_file_with_entries(3);
  ASSERT_THAT(node.read_file(stored).overrides, testing::IsEmpty());
  stored.overrides["alice"] = "gateway-0";
  for (int index = 0; index < 2; ++index) EXPECT_EQ(node.read_file(stored).overrides, stored.overrides);
}

TEST(LocalChangesTest, NodesConvergeOnTheLastOverrideCommand) {
  // The last command comes from an operator whose clock is correct, or behind.
  for (const std::int64_t timestamp : {200, 50}) {
    for (const std::string gateway : {"", "gateway-0"}) {
      RestartingNode current;
      RestartingNode stale;
      for (RestartingNode* node : {&current, &stale})
        node->changes.add_change({.overrides = {{"alice", "gateway-2"}}, .timestamp = 100});
      current.changes.add_change({.overrides = {{"alice", gateway}}, .timestamp = timestamp});
      const DirectoryState expected = current.read_file({});
      EXPECT_NE(stale.changes.compute_override_digest(), current.changes.compute_override_digest());
      current.copy_overrides(stale);
      stale.copy_overrides(current);
      EXPECT_EQ(current.read_file({}), expected);
      EXPECT_EQ(stale.read_file({}), expected);
      EXPECT_EQ(stale.changes.compute_override_digest(), current.changes.compute_override_digest());
    }
  }
}

TEST(LocalChangesTest, CopiedOverridesDoNotUndoAFileThatIsDeployedNodeByNode) {
  RestartingNode first;
  RestartingNode second;
  for (RestartingNode* node : {&first, &second}) {
    node->changes.add_change({.overrides = {{"alice", "gateway-2"}}, .timestamp = 100});
    node->read_file({});
  }
  const DirectoryState stored{.overrides = {{"alice", "gateway-0"}}};
  const RevocationList list{.override_versions = second.changes.list_override_versions(second.read_file({}))};
  first.changes.add_newer_overrides(list, first.read_file(stored));
  EXPECT_EQ(first.read_file(stored), stored);
}

TEST(LocalChangesTest, UpgradedNodeCopiesOnlyOverridesFromAfterTheLastWriteOfTheEarlierRelease) {
  for (const auto& [age, is_copied] :
       {std::pair{std::chrono::hours{3}, false}, {std::chrono::hours{1}, true}}) {
    const TemporaryDirectory directory;
    const std::filesystem::path path = directory.get_path() / "view.toml";
    write_file_atomically(path, "undrained = []\n[overrides]\n[replaced_overrides]\n");
    last_write_time(path, std::chrono::file_clock::now() - std::chrono::hours{2});
    RestartingNode upgraded;
    upgraded.changes = LocalChanges::load_file(path, {}, {});
    RestartingNode source;
    source.changes.add_change({.overrides = {{"alice", "gateway-2"}},
                               .timestamp = read_command_timestamp() - age / std::chrono::microseconds{1}});
    upgraded.read_file({});
    upgraded.copy_overrides(source);
    EXPECT_EQ(upgraded.read_file({}).overrides.contains("alice"), is_copied);
  }
}

TEST(LocalChangesTest, RevocationFromAFileDoesNotKeepTheTimestampOfAnUnrevoke) {
  RestartingNode node;
  node.changes.add_change({.revocations = {{"account:alice", false}}, .timestamp = 100});
  node.read_file({});
  ASSERT_THAT(node.changes.get_revocation_timestamps(), testing::SizeIs(1));
  EXPECT_THAT(node.read_file({.revocations = {"account:alice"}}).revocations, testing::SizeIs(1));
  EXPECT_THAT(node.changes.get_revocation_timestamps(), testing::IsEmpty());
}

}  // namespace
}  // namespace hst
