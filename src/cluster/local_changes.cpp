#include "cluster/local_changes.h"

#include <fmt/core.h>

#include "hst/toml_value.h"
#include "support/files.h"

namespace hst {
namespace {

using OverrideMap = std::map<std::string, std::string>;
using RevisionMap = std::map<std::string, SavedRevision>;

using IntegerMap = std::map<std::string, std::int64_t>;

constexpr std::string_view kOverrideKeyPrefix = "override:";

struct MarkList {
  const char* key;
  std::map<std::string, bool> DirectoryChange::* marks;
  bool is_marked;
};

constexpr MarkList kMarkLists[] = {{"drained", &DirectoryChange::drain_marks, true},
                                   {"undrained", &DirectoryChange::drain_marks, false},
                                   {"revoked", &DirectoryChange::revocations, true},
                                   {"unrevoked", &DirectoryChange::revocations, false}};

void read_override_table(const TomlValue& root, std::string_view key, OverrideMap& overrides) {
  const auto table = root.find(key);
  if (!table) return;
  for (const std::string& account : table->get_keys()) overrides[account] = table->get(account).as_string();
}

std::string format_override_table(std::string_view key, const OverrideMap& overrides) {
  std::string text = fmt::format("\n[{}]\n", key);
  for (const auto& [account, gateway] : overrides)
    text += fmt::format("{} = {}\n", quote_toml(account), quote_toml(gateway));
  return text;
}

RevisionMap read_revision_table(const TomlValue& root, std::string_view key) {
  RevisionMap revisions;
  if (const auto table = root.find(key)) {
    for (const std::string& name : table->get_keys())
      revisions[name] = {static_cast<std::int64_t>(table->get(name).as_integer(1, INT64_MAX)), true};
  }
  return revisions;
}

std::string format_revision_table(std::string_view key, const RevisionMap& revisions) {
  std::string text = fmt::format("\n[{}]\n", key);
  for (const auto& [name, saved] : revisions) {
    if (saved.is_shared) text += fmt::format("{} = {}\n", quote_toml(name), saved.revision);
  }
  return text;
}

IntegerMap read_integer_table(const TomlValue& root, std::string_view key) {
  IntegerMap values;
  for (const auto& [name, saved] : read_revision_table(root, key)) values[name] = saved.revision;
  return values;
}

std::string format_revision_table(std::string_view key, const IntegerMap& revisions) {
  std::string text = fmt::format("\n[{}]\n", key);
  for (const auto& [name, revision] : revisions) text += fmt::format("{} = {}\n", quote_toml(name), revision);
  return text;
}

// Returns whether the file supersedes the entry `name`, or nothing if the node does not share that file with
// the `hst ctl` that saved the entry. `is_stored` says whether the file has the entry's value.
std::optional<bool> check_shared_entry(RevisionMap& revisions, const std::string& name,
                                       std::int64_t file_revision, bool is_stored) {
  const auto entry = revisions.find(name);
  if (entry == revisions.end()) return std::nullopt;
  SavedRevision& saved = entry->second;
  const bool is_current = file_revision >= saved.revision;
  saved.is_shared = is_stored ? saved.is_shared || is_current : saved.is_shared && is_current;
  return saved.is_shared ? std::optional{!is_stored} : std::nullopt;
}

void set_revision(RevisionMap& revisions, const std::string& name, std::int64_t revision) {
  revisions.erase(name);
  if (revision > 0) revisions[name] = {revision};
}

// Zero if `key` is absent.
std::int64_t get_integer(const IntegerMap& values, const std::string& key) {
  const auto entry = values.find(key);
  return entry == values.end() ? 0 : entry->second;
}

void lower_revision(IntegerMap& revisions, const std::string& key, std::int64_t revision) {
  if (revision <= 0) return;
  std::int64_t& lowest_revision = revisions.try_emplace(key, revision).first->second;
  lowest_revision = std::min(lowest_revision, revision);
}

// The clock of a command's operator may be behind that of the last one.
void advance_timestamp(IntegerMap& timestamps, const std::string& key, std::int64_t timestamp) {
  if (timestamp <= 0) return;
  std::int64_t& last_timestamp = timestamps[key];
  last_timestamp = timestamp >= last_timestamp ? timestamp : std::min(last_timestamp, INT64_MAX - 1) + 1;
}

std::string make_override_key(const std::string& account) {
  return std::string{kOverrideKeyPrefix} + account;
}

std::string get_override(const DirectoryState& state, const std::string& account) {
  return state.overrides.contains(account) ? state.overrides.at(account) : "";
}

}  // namespace

std::int64_t read_command_timestamp() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds{1};
}

LocalChanges LocalChanges::load_file(const std::filesystem::path& path,
                                     const std::filesystem::path& directory_file,
                                     const DirectoryState& stored) {
  if (!exists(path)) return {};
  const TomlValue root = TomlValue::load_file(path);
  LocalChanges changes;
  if (!root.find("undrained")) {
    std::error_code error;  // An absent file has the earliest time.
    if (last_write_time(path) <= last_write_time(directory_file, error)) return {};
    for (const std::string& name : stored.drain_marks) changes.change_.drain_marks[name] = false;
    for (const auto& [account, gateway] : stored.overrides) changes.change_.overrides[account] = "";
  }
  for (const auto& [key, marks, is_marked] : kMarkLists) {
    if (!root.find(key)) continue;
    for (const TomlValue& name : root.get(key).as_list())
      (changes.change_.*marks)[name.as_string()] = is_marked;
  }
  read_override_table(root, "overrides", changes.change_.overrides);
  read_override_table(root, "replaced_overrides", changes.replaced_overrides_);
  changes.mark_revisions_ = read_revision_table(root, "mark_revisions");
  changes.override_revisions_ = read_revision_table(root, "override_revisions");
  changes.override_timestamps_ = read_integer_table(root, "override_timestamps");
  if (!root.find("override_timestamps")) {
    const auto write_time = std::chrono::file_clock::to_sys(last_write_time(path));
    changes.legacy_write_timestamp_ = std::clamp<std::int64_t>(
        write_time.time_since_epoch() / std::chrono::microseconds{1}, 0, read_command_timestamp());
  } else if (const auto timestamp = root.find("legacy_write_timestamp")) {
    changes.legacy_write_timestamp_ = static_cast<std::int64_t>(timestamp->as_integer(0, INT64_MAX));
  }
  changes.revocation_timestamps_ = read_integer_table(root, "revocation_timestamps");
  changes.lift_revisions_ = read_integer_table(root, "lift_revisions");
  changes.first_revisions_ = read_integer_table(root, "first_revisions");
  changes.unlisted_revisions_ = read_integer_table(root, "unlisted_revisions");
  return changes;
}

// Empty changes are written too, because the removal of the file would not be durable.
void LocalChanges::save_file(const std::filesystem::path& path, bool must_exist) const {
  if (path.empty() || (!must_exist && *this == LocalChanges{} && !exists(path))) return;
  std::string text;
  for (const auto& [key, marks, is_listed_if_marked] : kMarkLists) {
    text += fmt::format("{} = [\n", key);
    for (const auto& [name, is_marked] : change_.*marks) {
      if (is_marked == is_listed_if_marked) text += fmt::format("  {},\n", quote_toml(name));
    }
    text += "]\n";
  }
  if (legacy_write_timestamp_ > 0)
    text += fmt::format("legacy_write_timestamp = {}\n", legacy_write_timestamp_);
  text += format_revision_table("mark_revisions", mark_revisions_) +
          format_revision_table("override_revisions", override_revisions_) +
          format_revision_table("override_timestamps", override_timestamps_) +
          format_revision_table("revocation_timestamps", revocation_timestamps_) +
          format_revision_table("lift_revisions", lift_revisions_) +
          format_revision_table("first_revisions", first_revisions_) +
          format_revision_table("unlisted_revisions", unlisted_revisions_);
  write_file_atomically(path, text + format_override_table("overrides", change_.overrides) +
                                  format_override_table("replaced_overrides", replaced_overrides_));
}

bool LocalChanges::is_redundant() const {
  const auto is_shared = [](const auto& entry) { return entry.second.is_shared; };
  return change_.revocations.empty() &&
         std::ranges::count_if(mark_revisions_, is_shared) == std::ssize(change_.drain_marks) &&
         std::ranges::count_if(override_revisions_, is_shared) == std::ssize(change_.overrides);
}

void LocalChanges::record_command(const std::string& key, bool is_set, std::int64_t revision) {
  lift_revisions_.erase(key);
  unlisted_revisions_.erase(key);
  if (is_set) return lower_revision(first_revisions_, key, revision);
  if (revision > 0) lift_revisions_[key] = revision;
}

void LocalChanges::add_change(const DirectoryChange& change) {
  for (const auto* entries : {&change.drain_marks, &change.revocations}) {
    for (const auto& [name, is_set] : *entries) record_command(name, is_set, change.revision);
  }
  for (const auto& [name, is_marked] : change.drain_marks) {
    change_.drain_marks[name] = is_marked;
    set_revision(mark_revisions_, name, is_marked ? change.revision : 0);
  }
  for (const auto& [entry, is_revoked] : change.revocations) {
    change_.revocations[entry] = is_revoked;
    advance_timestamp(revocation_timestamps_, entry, change.timestamp);
  }
  for (const auto& [account, gateway] : change.overrides) {
    change_.overrides[account] = gateway;
    set_revision(override_revisions_, account, gateway.empty() ? 0 : change.revision);
    replaced_overrides_.erase(account);
    record_command(make_override_key(account), !gateway.empty(), change.revision);
    advance_timestamp(override_timestamps_, account, change.timestamp);
  }
}

// `stored` lists the lifted entry `key`.
bool LocalChanges::is_added_by_edit(const std::string& key, const DirectoryState& stored) const {
  if (get_integer(unlisted_revisions_, key) == stored.revision ||
      stored.revision < get_integer(first_revisions_, key))
    return true;
  if (!key.starts_with(kOverrideKeyPrefix)) return false;
  const auto replaced = replaced_overrides_.find(key.substr(kOverrideKeyPrefix.size()));
  return replaced != replaced_overrides_.end() && replaced->second != stored.overrides.at(replaced->first);
}

void LocalChanges::reapply_lifts(const DirectoryState& stored) {
  // A file without a revision may be handwritten, and ignoring its entries would be the unsafe error.
  if (stored.revision == 0) return;
  std::set<std::string> listed_keys;
  const auto check_entry = [&](const std::string& key, auto& changes, const std::string& name) {
    listed_keys.insert(key);
    if (stored.revision < get_integer(lift_revisions_, key)) {
      if (!is_added_by_edit(key, stored)) {
        changes[name] = {};
        return;
      }
      changes.erase(name);
      lift_revisions_.erase(key);
      unlisted_revisions_.erase(key);
    }
    lower_revision(first_revisions_, key, stored.revision);
  };
  for (const std::string& name : stored.drain_marks) check_entry(name, change_.drain_marks, name);
  for (const std::string& entry : stored.revocations) check_entry(entry, change_.revocations, entry);
  for (const auto& [account, gateway] : stored.overrides)
    check_entry(make_override_key(account), change_.overrides, account);
  for (const auto& [key, revision] : lift_revisions_) {
    if (stored.revision < revision && !listed_keys.contains(key)) unlisted_revisions_[key] = stored.revision;
  }
}

std::map<std::string, RevisionRange> LocalChanges::list_lifted_entries() const {
  std::map<std::string, RevisionRange> entries;
  for (const auto& [key, revision] : lift_revisions_)
    entries[key] = {get_integer(first_revisions_, key), revision};
  return entries;
}

void LocalChanges::add_lifted_entry(const std::string& key, const RevisionRange& revisions) {
  record_command(key, /*is_set=*/false, revisions.end);
  first_revisions_.erase(key);
  lower_revision(first_revisions_, key, revisions.begin);
}

std::uint64_t LocalChanges::compute_override_digest() const {
  std::uint64_t sum = 0;
  for (const auto& [account, timestamp] : override_timestamps_) sum += timestamp;
  return 2 * sum + 1;
}

std::map<std::string, OverrideVersion> LocalChanges::list_override_versions(
    const DirectoryState& view) const {
  std::map<std::string, OverrideVersion> versions;
  for (const auto& [account, timestamp] : override_timestamps_)
    versions[account] = {get_override(view, account), timestamp};
  return versions;
}

std::size_t LocalChanges::add_newer_overrides(const RevocationList& list, const DirectoryState& view) {
  std::size_t count = 0;
  for (const auto& [account, version] : list.override_versions) {
    if (version.timestamp <= get_integer(override_timestamps_, account)) continue;
    const bool is_different = version.gateway != get_override(view, account);
    if (is_different && version.timestamp <= legacy_write_timestamp_) continue;
    override_timestamps_[account] = version.timestamp;
    if (is_different) add_change({.overrides = {{account, version.gateway}}});
    const auto lifted = list.lifted_entries.find(make_override_key(account));
    if (lifted != list.lifted_entries.end()) add_lifted_entry(lifted->first, lifted->second);
    ++count;
  }
  return count;
}

void LocalChanges::add_revocations(const DirectoryState& stored) {
  std::erase_if(change_.revocations,
                [&](const auto& mark) { return !mark.second && !stored.revocations.contains(mark.first); });
  for (const std::string& entry : stored.revocations) {
    if (change_.revocations.try_emplace(entry, true).second) revocation_timestamps_.erase(entry);
  }
}

void LocalChanges::add_copied_command(const std::string& entry, const RevocationCommand& command) {
  const bool is_revoked = change_.revocations.contains(entry) && change_.revocations.at(entry);
  if (command.is_revoked != is_revoked) add_change({.revocations = {{entry, command.is_revoked}}});
  revocation_timestamps_.erase(entry);
  advance_timestamp(revocation_timestamps_, entry, command.timestamp);
}

void LocalChanges::remove_superseded(const DirectoryState& stored) {
  std::erase_if(change_.drain_marks, [&](const auto& mark) {
    const bool is_stored = stored.drain_marks.contains(mark.first) == mark.second;
    return check_shared_entry(mark_revisions_, mark.first, stored.revision, is_stored).value_or(is_stored);
  });
  std::erase_if(change_.overrides, [&](const auto& entry) {
    const auto& [account, gateway] = entry;
    const std::string stored_gateway = get_override(stored, account);
    if (const auto is_superseded =
            check_shared_entry(override_revisions_, account, stored.revision, stored_gateway == gateway)) {
      replaced_overrides_.erase(account);
      return *is_superseded;
    }
    return stored_gateway == gateway ||
           stored_gateway != replaced_overrides_.try_emplace(account, stored_gateway).first->second;
  });
  std::erase_if(mark_revisions_,
                [&](const auto& entry) { return !change_.drain_marks.contains(entry.first); });
  std::erase_if(override_revisions_,
                [&](const auto& entry) { return !change_.overrides.contains(entry.first); });
  std::erase_if(replaced_overrides_,
                [&](const auto& entry) { return !change_.overrides.contains(entry.first); });
}

}  // namespace hst
