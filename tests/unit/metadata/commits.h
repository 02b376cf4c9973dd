#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "metadata/metadata_database.h"
#include "tests/support/assertions.h"

namespace hst {

inline constexpr MetadataHead kFirstHead{.term = 1, .term_id = UINT64_MAX, .version = 1};

inline MetadataCommit make_creation(MetadataChanges changes = {}) {
  return {.new_head = kFirstHead, .changes = std::move(changes)};
}

inline MetadataCommit make_commit(const MetadataHead& head, MetadataChanges changes) {
  return {head, head.make_next_version(), std::move(changes)};
}

inline MetadataChanges make_numbered_changes(std::size_t count, const std::optional<std::string>& value) {
  MetadataChanges changes;
  for (std::size_t index = 0; index < count; ++index) changes[fmt::format("items/{:06}", index)] = value;
  return changes;
}

inline StoreResult commit_until_known(MetadataDatabase& database, const MetadataCommit& commit) {
  StoreResult result;
  EXPECT_TRUE(wait_until([&] { return (result = database.commit_changes(commit)).error.empty(); }))
      << result.error;
  return result;
}

}  // namespace hst
