#include "migration/directory_files.h"

#include "tests/unit/migration/stored_cluster.h"

namespace hst {
namespace {

TEST(DirectoryFilesTest, ViewAndFileCombineAsAtTheNodesNextStart) {
  struct TestCase {
    const char* name;
    std::string view;
    const char* file;
    EntryValues expected_values;
  };
  const std::string shared_mark = "drained = ['g']\nmark_revisions = {g = 3}";
  const std::string lifted_mark = "lift_revisions = {g = 5}\nfirst_revisions = {g = 3}";
  const std::string replaced_override = "overrides = {a = 'new'}\nreplaced_overrides = {a = 'old'}";
  const EntryValues mark{{"drained/g", "true"}};
  const EntryValues revocation{{"revoked/account:a", "true"}};
  const TestCase test_cases[] = {
      {"mark that only the node has", "drained = ['g']", "", mark},
      {"older copy lacks a mark", shared_mark, "\n# revision 2", mark},
      {"undrain while the node was down", shared_mark, "\n# revision 4", {}},
      {"older copy has a lifted mark", lifted_mark, "\n# revision 4\ndrained = ['g']", {}},
      {"drain while the node was down", lifted_mark, "\n# revision 6\ndrained = ['g']", mark},
      {"edit of a copy from before the first drain", lifted_mark, "\n# revision 2\ndrained = ['g']", mark},
      {"edit of a copy that the node has read", lifted_mark + "\nunlisted_revisions = {g = 4}",
       "\n# revision 4\ndrained = ['g']", mark},
      {"file without a revision", lifted_mark, "drained = ['g']", mark},
      {"file has the replaced override",
       replaced_override,
       "overrides = {a = 'old'}",
       {{"overrides/a", "new"}}},
      {"file has a later override",
       replaced_override,
       "overrides = {a = 'later'}",
       {{"overrides/a", "later"}}},
      {"file has lost a revocation", "revoked = ['account:a']\nlift_revisions = {'account:a' = 5}", "",
       revocation},
      {"unrevoke that the file lacks", "unrevoked = ['account:a']", "revoked = ['account:a']", {}},
      {"ranges and upper case",
       "",
       "drained = ['g[09-10]']\nrevoked = ['key:AB', 'account:AB']",
       {{"drained/g09", "true"},
        {"drained/g10", "true"},
        {"revoked/account:AB", "true"},
        {"revoked/key:ab", "true"}}},
  };
  for (const TestCase& test_case : test_cases) {
    const TemporaryDirectory directory;
    directory.write_file("directory-view.toml", "undrained = []\n" + test_case.view);
    const auto file_path = directory.write_file("directory.toml", test_case.file);
    EXPECT_EQ(list_values(read_node_view(directory.get_path(), file_path, /*has_etcd=*/false)),
              test_case.expected_values)
        << test_case.name;
  }
}

TEST(DirectoryFilesTest, WholeViewOfTheFirstFormatAppliesIfItIsNewer) {
  const TemporaryDirectory directory;
  const auto view_path = directory.write_file("directory-view.toml", "drained = ['a']");
  const auto file_path = directory.write_file("directory.toml", "drained = ['b']");
  for (const auto& [hours, expected_key] : {std::pair{1, "drained/a"}, std::pair{-1, "drained/b"}}) {
    last_write_time(view_path, last_write_time(file_path) + std::chrono::hours{hours});
    EXPECT_EQ(list_values(read_node_view(directory.get_path(), file_path, /*has_etcd=*/false)),
              (EntryValues{{expected_key, "true"}}));
  }
}

TEST(ImportedEntriesTest, MergeLosesOnlyEntriesThatACommandHasRemoved) {
  struct TestCase {
    const char* name;
    const char* key;
    std::vector<ImportedEntry> votes;
    std::string expected_value;
  };
  const TestCase test_cases[] = {
      {"mark of one node", "drained/g", {{"true"}}, "true"},
      {"most nodes know of the undrain", "drained/g", {{"true"}, {""}, {""}}, ""},
      {"tie", "drained/g", {{"true"}, {""}}, "true"},
      {"most nodes missed a move", "overrides/a", {{"g1", 2}, {"g2", 1}, {"g2", 1}}, "g1"},
      {"most nodes missed its removal", "overrides/a", {{"", 2}, {"g2", 1}, {"g2", 1}}, ""},
      {"no timestamps", "overrides/a", {{"g1"}, {"g2"}, {"g2"}}, "g2"},
      {"later unrevoke", "revoked/account:a", {{"", 2}, {"true", 1}}, ""},
      {"later revoke", "revoked/account:a", {{"", 2}, {"", 2}, {"true", 3}}, "true"},
      {"revoke of unknown age", "revoked/account:a", {{"", 2}, {"", 2}, {"true"}}, "true"},
      {"unrevoke of a key", "revoked/key:ab", {{"", 2}, {"", 2}, {"true", 1}}, "true"}};
  for (const auto& [name, key, votes, expected_value] : test_cases) {
    std::vector<ImportedEntries> views(5);
    for (const ImportedEntry& vote : votes) views.push_back({{key, vote}});
    EXPECT_EQ(merge_values({}, views)[key], expected_value) << name;
  }
}

TEST(ImportedEntriesTest, ControllersFileAddsOnlyKeysThatNoNodeKnows) {
  const ImportedStore store{{{"drained/lifted", {"true"}}, {"drained/new", {"true"}}}};
  EXPECT_EQ(merge_values(store, {{{"drained/lifted", {""}}}}), (EntryValues{{"drained/new", "true"}}));
}

}  // namespace
}  // namespace hst
