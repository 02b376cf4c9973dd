#pragma once

#include <gtest/gtest.h>

#include "migration/imported_entries.h"
#include "support/child_process.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {

// `file_name` is one of tests/fixtures.
inline void unpack_fixture(const std::string& file_name, const TemporaryDirectory& directory) {
  ChildProcess tar{
      {.arguments = {"tar", "-xf", HST_FIXTURE_DIRECTORY "/" + file_name, "-C", directory.get_path()}}};
  ASSERT_EQ(tar.wait_for_exit(kTestTimeout), 0);
}

using EntryValues = std::map<std::string, std::string>;

inline EntryValues merge_values(const ImportedStore& store, const std::vector<ImportedEntries>& views) {
  std::vector<const ImportedEntries*> pointers;
  for (const ImportedEntries& view : views) pointers.push_back(&view);
  const DirectoryChange change = merge_imported_views(store, pointers);
  EntryValues values;
  for (const auto& [name, is_set] : change.drain_marks) values["drained/" + name] = is_set ? "true" : "";
  for (const auto& [account, gateway] : change.overrides) values["overrides/" + account] = gateway;
  for (const auto& [entry, is_set] : change.revocations) values["revoked/" + entry] = is_set ? "true" : "";
  return values;
}

inline EntryValues list_values(const ImportedEntries& view) { return merge_values({}, {view}); }

}  // namespace hst
