// The drain marks, overrides and revocations of a cluster that had no controller. Its nodes may disagree,
// because each one missed the commands of its absences.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "hst/directory.h"

namespace hst {

// An entry's key is one of these prefixes and a name. Accounts are escaped as by escape_account().
inline constexpr std::string_view kImportedDrainMarkPrefix = "drained/";
inline constexpr std::string_view kImportedOverridePrefix = "overrides/";
inline constexpr std::string_view kImportedRevocationPrefix = "revoked/";

struct ImportedEntry {
  std::string value;           // An override's gateway, or "true". Empty if a command has removed the entry.
  std::int64_t timestamp = 0;  // Of the last command, in microseconds of Unix time. Zero if it is unknown.

  auto operator<=>(const ImportedEntry&) const = default;
};
void to_json(nlohmann::json& json, const ImportedEntry& entry);
void from_json(const nlohmann::json& json, ImportedEntry& entry);

using ImportedEntries = std::map<std::string, ImportedEntry>;

// Zero for no entries.
std::uint64_t compute_entries_digest(const ImportedEntries& entries);

// The directory file or etcd, as the controller's machine sees it.
struct ImportedStore {
  ImportedEntries entries;
  bool is_from_etcd = false;                   // etcd has any key of the directory.
  std::optional<std::string> published_nodes;  // The [[nodes]] tables in etcd, as TOML.
};

// Returns the entries to record, given the views of all nodes. A view that lacks a key does not vote on it.
// Nodes with equal views may share a pointer, which is then read once.
// - A revocation is kept, unless it is an account's and an unrevoke is known to follow it.
// - etcd decides on drain marks and overrides. Without it, the latest command does, and then the majority.
// - Each view includes its machine's directory file, so that of `store` counts only for the remaining keys.
DirectoryChange merge_imported_views(const ImportedStore& store,
                                     const std::vector<const ImportedEntries*>& views);

}  // namespace hst
