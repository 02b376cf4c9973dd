#include "migration/imported_entries.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <nlohmann/json.hpp>

namespace hst {
namespace {

using EntryVotes = std::map<ImportedEntry, std::size_t>;

std::string select_entry_value(std::string_view key, const EntryVotes& votes) {
  const auto compute_rank = [key](const EntryVotes::value_type& vote) {
    const auto& [entry, vote_count] = vote;
    const bool is_set = !entry.value.empty();
    if (!key.starts_with(kImportedRevocationPrefix)) return std::tuple{entry.timestamp, vote_count, is_set};
    // The holder of a revoked key may have sent its unrevoke to a node that had missed the revoke.
    const bool can_be_lifted =
        entry.timestamp != 0 &&
        key.substr(kImportedRevocationPrefix.size()).starts_with(make_account_revocation(""));
    return std::tuple{is_set && !can_be_lifted ? INT64_MAX : entry.timestamp, std::size_t{0}, is_set};
  };
  return std::ranges::max_element(votes, {}, compute_rank)->first.value;
}

}  // namespace

void to_json(nlohmann::json& json, const ImportedEntry& entry) {
  json = std::pair{entry.value, entry.timestamp};
}

void from_json(const nlohmann::json& json, ImportedEntry& entry) {
  entry = {json.at(0).get<std::string>(), json.at(1).get<std::int64_t>()};
}

std::uint64_t compute_entries_digest(const ImportedEntries& entries) {
  std::uint64_t digest = 0;
  for (const auto& [key, entry] : entries) {
    digest = XXH64(key.data(), key.size(), digest + static_cast<std::uint64_t>(entry.timestamp));
    digest = XXH64(entry.value.data(), entry.value.size(), digest) | 1;
  }
  return digest;
}

DirectoryChange merge_imported_views(const ImportedStore& store,
                                     const std::vector<const ImportedEntries*>& views) {
  std::map<std::string, EntryVotes> votes;
  std::map<const ImportedEntries*, std::size_t> node_counts;
  for (const ImportedEntries* view : views) ++node_counts[view];
  for (const auto& [view, node_count] : node_counts) {
    for (const auto& [key, entry] : *view) {
      if (!store.is_from_etcd || key.starts_with(kImportedRevocationPrefix)) votes[key][entry] += node_count;
    }
  }
  for (const auto& [key, entry] : store.entries) {
    if (store.is_from_etcd || !votes.contains(key)) ++votes[key][entry];
  }
  DirectoryChange change;
  for (const auto& [key, entry_votes] : votes) {
    const std::string value = select_entry_value(key, entry_votes);
    if (value.empty()) continue;
    const std::string name = key.substr(key.find('/') + 1);
    if (key.starts_with(kImportedDrainMarkPrefix)) change.drain_marks[name] = true;
    if (key.starts_with(kImportedOverridePrefix)) change.overrides[name] = value;
    if (key.starts_with(kImportedRevocationPrefix)) change.revocations[name] = true;
  }
  return change;
}

}  // namespace hst
