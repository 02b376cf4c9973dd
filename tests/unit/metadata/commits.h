#pragma once

#include <fmt/core.h>

#include "metadata/metadata_types.h"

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

}  // namespace hst
