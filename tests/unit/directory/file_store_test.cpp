#include <gmock/gmock.h>

#include "cluster/directory_watcher.h"
#include "support/files.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/directory/gateways.h"

namespace hst {
namespace {

class FileStoreTest : public testing::Test {
 protected:
  bool wait_for_mark(std::string_view name, bool is_marked, Duration timeout = kTestTimeout) {
    return run_until(loop, [&] { return view.get_directory().has_drain_mark(name) == is_marked; }, timeout);
  }
  bool has_mark_after_restart(std::string_view name) {
    return DirectoryWatcher{loop, cluster, view_file, {}}.get_directory().has_drain_mark(name);
  }

  TemporaryDirectory directory;
  std::filesystem::path view_file = directory.get_path() / "view.toml";
  ClusterConfig cluster = write_cluster_file(directory.get_path() / "cluster.toml", make_gateways(3), "");
  std::unique_ptr<DirectoryStore> store = open_directory_store(cluster);
  EventLoop loop;
  int change_count = 0;
  DirectoryWatcher view{loop, cluster, view_file, [this] { ++change_count; }};
};

TEST_F(FileStoreTest, SavedChangeReachesTheView) {
  const DirectoryChange change{.drain_marks = {{"gateway-1", true}},
                               .overrides = {{"a.b \"c\" \u00e9", "gateway-2"}}};
  store->save_change(change);
  ASSERT_TRUE(wait_for_mark("gateway-1", true));
  EXPECT_EQ(view.get_directory().get_state().overrides.at(change.overrides.begin()->first), "gateway-2");
  EXPECT_EQ(change_count, 1);
}

TEST_F(FileStoreTest, InvalidFileKeepsTheViewAndIsNotOverwritten) {
  directory.write_file("directory.toml", "drained = 'gateway-[0-1]'");
  ASSERT_TRUE(wait_for_mark("gateway-1", true));
  directory.write_file("directory.toml", "draind = []");
  EXPECT_FALSE(wait_for_mark("gateway-1", false, std::chrono::seconds{1}));
  EXPECT_THAT(get_error_message([&] { store->save_change({}); }),
              testing::HasSubstr("directory.toml:1: draind"));
  directory.write_file("directory.toml", "drained = []");
  EXPECT_TRUE(wait_for_mark("gateway-1", false));
}

TEST_F(FileStoreTest, MembershipChangeKeepsDirectlyAppliedMarks) {
  store->save_change({.drain_marks = {{"gateway-0", true}}});
  ASSERT_TRUE(wait_for_mark("gateway-0", true));
  view.apply_change({.drain_marks = {{"gateway-1", true}}});
  write_cluster_file(cluster.path, make_gateways(4), "");
  ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().find_node("gateway-3") != nullptr; }));
  EXPECT_TRUE(view.get_directory().has_drain_mark("gateway-1"));
}

TEST_F(FileStoreTest, SettingsChangeKeepsDirectlyAppliedMarks) {
  store->save_change({.drain_marks = {{"gateway-0", true}}});
  ASSERT_TRUE(wait_for_mark("gateway-0", true));
  view.apply_change({.drain_marks = {{"gateway-1", true}}});
  write_cluster_file(cluster.path, make_gateways(3), "liveness_timeout = '20s'\n");
  EXPECT_FALSE(wait_for_mark("gateway-1", false, std::chrono::seconds{1}));
}

TEST_F(FileStoreTest, MarksThatTheStoreOverruledDoNotReturnAfterARestart) {
  store->save_change({.drain_marks = {{"gateway-0", true}}});
  ASSERT_TRUE(wait_for_mark("gateway-0", true));
  view.apply_change({.drain_marks = {{"gateway-1", true}}});
  ASSERT_TRUE(run_until(loop, [&] { return has_mark_after_restart("gateway-1"); }));
  store->save_change({.drain_marks = {{"gateway-0", false}, {"gateway-1", true}}});
  ASSERT_TRUE(wait_for_mark("gateway-0", false));
  remove(cluster.directory_file);
  ASSERT_TRUE(wait_for_mark("gateway-1", false));
  EXPECT_TRUE(wait_until([&] { return !has_mark_after_restart("gateway-1"); }));
}

TEST_F(FileStoreTest, RestoredViewAppliesUntilAnInvalidDirectoryFileIsRepaired) {
  bool is_saved = false;
  view.apply_change({.drain_marks = {{"gateway-1", true}}},
                    [&](const std::string& error) { is_saved = error.empty(); });
  ASSERT_TRUE(run_until(loop, [&] { return is_saved; }));
  directory.write_file("directory.toml", "draind = []");
  const auto path = directory.get_path() / "restored.toml";
  copy_file(view_file, path);
  const DirectoryWatcher restored{loop, cluster, path, {}};
  ASSERT_TRUE(restored.get_directory().has_drain_mark("gateway-1"));
  directory.write_file("directory.toml", "drained = ['gateway-0', 'gateway-1']");
  ASSERT_TRUE(run_until(loop, [&] { return restored.get_directory().has_drain_mark("gateway-0"); }));
  directory.write_file("directory.toml", "drained = []");
  EXPECT_TRUE(run_until(loop, [&] { return !restored.get_directory().has_drain_mark("gateway-1"); }));
}

TEST_F(FileStoreTest, StartWithAnInvalidDirectoryFileKeepsItsLastRevocations) {
  for (const bool is_revoked : {true, false}) {
    SCOPED_TRACE(is_revoked);
    const DirectoryChange change{.revocations = {{make_account_revocation("mallory"), is_revoked}}};
    remove(cluster.directory_file);
    store->save_change(change);
    bool is_saved = false;
    view.apply_change(change, [&](const std::string& error) { is_saved = error.empty(); });
    ASSERT_TRUE(run_until(loop, [&] { return is_saved; }));
    directory.write_file("directory.toml", "draind = []");
    const DirectoryWatcher restarted{loop, cluster, view_file, {}};
    EXPECT_EQ(restarted.get_directory().is_account_revoked("mallory"), is_revoked);
  }
}

TEST_F(FileStoreTest, RevocationOutlastsTheLossOfTheDirectoryFileUntilACommandLiftsIt) {
  const std::string entry = make_account_revocation("mallory");
  const auto expect_revocation_after = [&](const DirectoryChange& change, bool is_expected) {
    bool is_saved = false;
    view.apply_change(change, [&](const std::string& error) { is_saved = error.empty(); });
    ASSERT_TRUE(run_until(loop, [&] { return is_saved; }));
    EXPECT_EQ(view.get_directory().is_account_revoked("mallory"), is_expected);
    const DirectoryWatcher restarted{loop, cluster, view_file, {}};
    EXPECT_EQ(restarted.get_directory().is_account_revoked("mallory"), is_expected);
  };
  store->save_change({.revocations = {{entry, true}}});
  expect_revocation_after({}, true);
  remove(cluster.directory_file);
  expect_revocation_after({}, true);
  store->save_change({.revocations = {{make_account_revocation("bob"), true}}});
  expect_revocation_after({}, true);
  expect_revocation_after({.revocations = {{entry, false}}}, false);
}

TEST_F(FileStoreTest, LocalOverrideLastsUntilTheStoreChangesTheSameAccount) {
  const auto get_overrides = [&] { return view.get_directory().get_state().overrides; };
  view.apply_change({.overrides = {{"alice", "gateway-1"}}});
  store->save_change({.overrides = {{"bob", "gateway-2"}}});
  ASSERT_TRUE(run_until(loop, [&] { return get_overrides().contains("bob"); }));
  EXPECT_EQ(get_overrides().at("alice"), "gateway-1");
  store->save_change({.overrides = {{"alice", "gateway-0"}}});
  EXPECT_TRUE(run_until(loop, [&] { return get_overrides().at("alice") == "gateway-0"; }));
}

TEST_F(FileStoreTest, ChangeThatTheStoreHasIsNotKeptLocally) {
  const DirectoryChange change{.drain_marks = {{"gateway-1", true}}};
  store->save_change(change);
  bool is_saved = false;
  view.apply_change(change, [&](const std::string& error) { is_saved = error.empty(); });
  ASSERT_TRUE(run_until(loop, [&] { return is_saved; }));
  store->save_change({.drain_marks = {{"gateway-1", false}}});
  EXPECT_FALSE(has_mark_after_restart("gateway-1"));
  EXPECT_TRUE(wait_for_mark("gateway-1", false));
}

TEST_F(FileStoreTest, ViewFileOfVersion01AppliesIfItIsNewerThanTheDirectoryFile) {
  directory.write_file("directory.toml", "drained = ['gateway-0']");
  for (const std::chrono::hours age : {std::chrono::hours{1}, std::chrono::hours{-1}}) {
    const auto path = directory.write_file("released.toml", "drained = ['gateway-1']\n[overrides]");
    last_write_time(path, last_write_time(cluster.directory_file) - age);
    const DirectoryWatcher restored{loop, cluster, path, {}};
    EXPECT_THAT(restored.get_directory().get_state().drain_marks,
                testing::ElementsAre(age.count() > 0 ? "gateway-0" : "gateway-1"));
  }
}

TEST_F(FileStoreTest, InvalidViewFileDoesNotPreventAStart) {
  directory.write_file("view.toml", "drained = ['gateway-1'");
  EXPECT_FALSE(has_mark_after_restart("gateway-1"));
}

TEST(FileStoreWatchTest, RetriesUnchangedFilesAfterTransientFailure) {
  const TemporaryDirectory directory;
  const auto store =
      open_directory_store(write_cluster_file(directory.get_path() / "cluster.toml", make_gateways(1), ""));
  // The load fails with ELOOP until the link is removed. stat() fails before and after, so it shows no
  // change.
  const std::filesystem::path link = directory.get_path() / "directory.toml";
  create_symlink(link, link);
  std::atomic<bool> has_state = false;
  const std::jthread watcher([&](const std::stop_token& stop) {
    store->watch_state(stop, [&](const DirectoryState&) { has_state = true; });
  });
  EXPECT_FALSE(wait_until([&] { return has_state.load(); }, std::chrono::seconds{1}));
  remove(link);
  EXPECT_TRUE(wait_until([&] { return has_state.load(); }));
}

TEST_F(FileStoreTest, ConcurrentWritersLoseNoChange) {
  std::vector<std::jthread> writers;
  for (int index = 0; index < 16; ++index) {
    writers.emplace_back([&, index] {
      open_directory_store(cluster)->save_change({.overrides = {{std::to_string(index), "gateway-0"}}});
    });
  }
  writers.clear();
  EXPECT_EQ(store->load_state().overrides.size(), 16);
}

TEST_F(FileStoreTest, CommandsOutlastAnOlderCopyOfASharedFileButNotAnEdit) {
  const auto has_changes_after = [&](const DirectoryChange& change) {
    bool is_saved = false;
    view.apply_change(change, [&](const std::string& error) { is_saved = error.empty(); });
    EXPECT_TRUE(run_until(loop, [&] { return is_saved; }));
    const bool has_mark = view.get_directory().has_drain_mark("gateway-1");
    EXPECT_EQ(view.get_directory().get_state().overrides.contains("alice"), has_mark);
    EXPECT_EQ(has_mark_after_restart("gateway-1"), has_mark);
    return has_mark;
  };
  // The kept header is that of a deployed file, an edited one, and a copy from an earlier release.
  for (const auto& [header_end, is_edit] :
       {std::pair{"#", false}, {"drained", true}, {"# revision", false}}) {
    DirectoryChange change{.drain_marks = {{"gateway-1", true}}, .overrides = {{"alice", "gateway-2"}}};
    change.revision = store->save_change(change);
    ASSERT_TRUE(has_changes_after(change));
    const std::string text = read_file(cluster.directory_file);
    directory.write_file("directory.toml", text.substr(0, text.find(header_end)) + "drained = []");
    EXPECT_EQ(has_changes_after({}), !is_edit);
  }
}

TEST_F(FileStoreTest, OlderCopyOfTheFileUndoesNoUndrainOrUnrevoke) {
  const auto count_entries_after = [&](DirectoryChange change) {
    if (change != DirectoryChange{}) change.revision = store->save_change(change);
    bool is_saved = false;
    view.apply_change(change, [&](const std::string& error) { is_saved = error.empty(); });
    EXPECT_TRUE(run_until(loop, [&] { return is_saved; }));
    const DirectoryState& state = view.get_directory().get_state();
    return state.drain_marks.size() + state.revocations.size();
  };
  const auto make_change = [](bool is_set) {
    return DirectoryChange{.drain_marks = {{"gateway-1", is_set}},
                           .revocations = {{"account:alice", is_set}}};
  };
  ASSERT_EQ(count_entries_after(make_change(true)), 2);
  const std::string older_text = read_file(cluster.directory_file);
  ASSERT_EQ(count_entries_after(make_change(false)), 0);
  directory.write_file("directory.toml", older_text);
  EXPECT_FALSE(has_mark_after_restart("gateway-1"));
  EXPECT_EQ(count_entries_after({}), 0);
  EXPECT_EQ(count_entries_after(make_change(true)), 2);
}

TEST_F(FileStoreTest, EditOfAnOlderCopyRestoresALiftedMarkAndRevocation) {
  const auto count_entries = [&](const DirectoryChange& change) {
    DirectoryWatcher restarted_view{loop, cluster, directory.get_path() / "restarted.toml", {}};
    bool is_saved = false;
    restarted_view.apply_change(change, [&](const std::string& error) { is_saved = error.empty(); });
    EXPECT_TRUE(run_until(loop, [&] { return is_saved; }));
    const DirectoryState& state = restarted_view.get_directory().get_state();
    return state.drain_marks.size() + state.revocations.size();
  };
  const std::string entries = "drained = ['gateway-1']\nrevoked = ['account:alice']";
  ASSERT_EQ(
      count_entries(
          {.drain_marks = {{"gateway-1", false}}, .revocations = {{"account:alice", false}}, .revision = 5}),
      0);
  directory.write_file("directory.toml", "\n# revision 1\n");
  ASSERT_EQ(count_entries({}), 0);
  directory.write_file("directory.toml", "\n# revision 2\n" + entries);
  EXPECT_EQ(count_entries({}), 0);  // Another older copy.
  directory.write_file("directory.toml", "\n# revision 2\n");
  ASSERT_EQ(count_entries({}), 0);
  directory.write_file("directory.toml", "\n# revision 2\n" + entries);
  EXPECT_EQ(count_entries({}), 2);
  store->save_change({});
  EXPECT_EQ(count_entries({}), 2);
}

TEST_F(FileStoreTest, FingerprintsIgnoreCaseAndRangesKeepLeadingZeros) {
  directory.write_file("directory.toml",
                       "drained = ['g-[09-10]', 'g-[0]']\nrevoked = ['key:AB', 'account:AB']");
  EXPECT_THAT(store->load_state().drain_marks, testing::ElementsAre("g-0", "g-09", "g-10"));
  EXPECT_THAT(store->load_state().revocations, testing::ElementsAre("account:AB", "key:ab"));
}

}  // namespace
}  // namespace hst
