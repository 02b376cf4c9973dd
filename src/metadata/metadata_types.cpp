#include "metadata/metadata_types.h"

#include <fmt/core.h>

namespace hst {

std::optional<StoreResult> validate_commit(const MetadataCommit& commit) {
  for (const auto& [key, value] : commit.changes) {
    if (key.empty() || key.size() > kMaxRecordKeySize) {
      return StoreResult{
          .status = StoreStatus::kFailed,
          .error = fmt::format("a key must have 1 to {} bytes, found {}", kMaxRecordKeySize, key.size())};
    }
    if (value && value->size() > kMaxRecordValueSize) {
      return StoreResult{.status = StoreStatus::kFailed,
                         .error = fmt::format("the value of key {:?} has {} bytes, and the limit is {}", key,
                                              value->size(), kMaxRecordValueSize)};
    }
  }
  return std::nullopt;
}

std::optional<StoreResult> compare_heads(const MetadataCommit& commit,
                                         const std::optional<MetadataHead>& current_head) {
  if (current_head == commit.expected_head) return std::nullopt;
  if (!current_head) return StoreResult{.status = StoreStatus::kNotCreated};
  return StoreResult{.status = current_head == commit.new_head ? StoreStatus::kOk : StoreStatus::kConflict,
                     .head = *current_head};
}

}  // namespace hst
