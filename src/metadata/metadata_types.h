// The values that a MetadataStore and a MetadataDatabase exchange. Keys and values are opaque bytes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace hst {

inline constexpr std::size_t kMaxRecordKeySize = 4096;
inline constexpr std::size_t kMaxRecordValueSize = std::size_t{512} << 10;

// Identifies one state of the store. A writer must never submit two different commits with the same head.
struct MetadataHead {
  std::uint64_t term = 0;
  // Random, so that a term that starts after a rollback differs from the lost term with the same number.
  std::uint64_t term_id = 0;
  std::uint64_t version = 0;  // Each commit advances it, across terms too.

  MetadataHead make_next_version() const { return {term, term_id, version + 1}; }
  MetadataHead make_next_term(std::uint64_t random_id) const { return {term + 1, random_id, version + 1}; }
  bool operator==(const MetadataHead&) const = default;
};

using MetadataRecords = std::map<std::string, std::string>;
// std::nullopt deletes the key. An empty string is a value.
using MetadataChanges = std::map<std::string, std::optional<std::string>>;

// An atomic compare-and-swap of the head, with any number of changes.
struct MetadataCommit {
  // std::nullopt creates the store, and conflicts if it exists. Nothing else creates a store.
  std::optional<MetadataHead> expected_head;
  MetadataHead new_head;
  MetadataChanges changes;
};

struct RecordQuery {
  std::string prefix;                   // Empty selects all records.
  std::string first_key;                // Inclusive. For a later page, the previous page's next_key.
  std::size_t max_record_count = 1000;  // At least 1.
};

enum class StoreStatus : std::uint8_t {
  kOk,
  kConflict,    // The store has another head. The commit did not apply, unless as an earlier attempt.
  kNotCreated,  // The store does not exist.
  kFailed,      // This attempt had no effect, and `error` has the cause.
  // The commit may have applied, or may still apply. Repeat the identical commit, which applies at most once
  // and returns kOk while its new_head is the store's head, or start a new term.
  kUnknownOutcome,
};

struct StoreResult {
  StoreStatus status = StoreStatus::kOk;
  MetadataHead head;  // With kOk and kConflict, the store's head at an instant during the operation.
  std::string error;  // With kFailed and kUnknownOutcome.
  // The remaining fields belong to read_records(). Pages with equal heads are of one version.
  MetadataRecords records;
  std::optional<std::string> next_key;  // Set if more records may match.
};

// Returns the kFailed result of a commit that has an empty or oversized key, or an oversized value.
std::optional<StoreResult> validate_commit(const MetadataCommit& commit);

// Returns the result of `commit` on a store with `current_head`, or std::nullopt if the commit must be
// applied.
std::optional<StoreResult> compare_heads(const MetadataCommit& commit,
                                         const std::optional<MetadataHead>& current_head);

}  // namespace hst
