#include "migration/directory_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "hst/toml_value.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/node_range.h"

namespace hst {
namespace {

using Path = std::filesystem::path;

// The commands that a node had received and that its directory file lacked, and every revocation.
constexpr const char* kViewFile = "directory-view.toml";
constexpr const char* kEtcdCopyFile = "etcd-directory.toml";
constexpr std::string_view kRevisionComment = "\n# revision ";
constexpr std::size_t kMaxDirectoryFileSize = std::size_t{64} << 20;

std::string make_entry_key(std::string_view prefix, const std::string& name) {
  return std::string{prefix} + name;
}

std::vector<TomlValue> list_elements(const TomlValue& root, std::string_view key) {
  const std::optional<TomlValue> list = root.find(key);
  return list ? list->as_list() : std::vector<TomlValue>{};
}

std::map<std::string, TomlValue> list_fields(const TomlValue& root, std::string_view key) {
  std::map<std::string, TomlValue> fields;
  if (const std::optional<TomlValue> table = root.find(key)) {
    for (const std::string& name : table->get_keys()) fields.emplace(name, table->get(name));
  }
  return fields;
}

std::int64_t read_revision_comment(std::string_view text) {
  const std::size_t offset = text.find(kRevisionComment);
  if (offset == std::string_view::npos) return 0;
  text.remove_prefix(offset + kRevisionComment.size());
  std::uint32_t revision = 0;
  return absl::SimpleAtoi(std::string{text.substr(0, text.find('\n'))}, &revision) ? revision : 0;
}

// An absent file has the earliest time.
bool is_file_newer(const Path& path, const Path& other_path) {
  std::error_code error;
  return last_write_time(path, error) > last_write_time(other_path, error);
}

// What a view file records of one entry. A revision is one of the directory file, or zero.
struct SavedEntry {
  std::optional<std::string> value;
  std::optional<std::string> replaced_value;  // The directory file's override when the command arrived.
  std::int64_t timestamp = 0;
  std::int64_t shared_revision = 0;    // At which the node's directory file had `value`.
  std::int64_t lift_revision = 0;      // At which a command removed the entry.
  std::int64_t first_revision = 0;     // The lowest at which it was set.
  std::int64_t unlisted_revision = 0;  // The last one below lift_revision at which the file lacked it.
};

using SavedEntries = std::map<std::string, SavedEntry>;

// The tables of lifts have entries of all three kinds. A node's name has no colon.
std::string make_lifted_entry_key(const std::string& name) {
  constexpr std::string_view kOverrideTag = "override:";
  if (name.starts_with(kOverrideTag))
    return make_entry_key(kImportedOverridePrefix, name.substr(kOverrideTag.size()));
  const bool is_revocation = name.starts_with("account:") || name.starts_with("key:");
  return make_entry_key(is_revocation ? kImportedRevocationPrefix : kImportedDrainMarkPrefix, name);
}

SavedEntries read_saved_entries(const TomlValue& root) {
  SavedEntries entries;
  for (const auto& [list, prefix, value] : {std::tuple{"drained", kImportedDrainMarkPrefix, "true"},
                                            std::tuple{"undrained", kImportedDrainMarkPrefix, ""},
                                            std::tuple{"revoked", kImportedRevocationPrefix, "true"},
                                            std::tuple{"unrevoked", kImportedRevocationPrefix, ""}}) {
    for (const TomlValue& name : list_elements(root, list))
      entries[make_entry_key(prefix, name.as_string())].value = value;
  }
  for (const auto& [table, field] : {std::pair{"overrides", &SavedEntry::value},
                                     std::pair{"replaced_overrides", &SavedEntry::replaced_value}}) {
    for (const auto& [account, gateway] : list_fields(root, table))
      entries[make_entry_key(kImportedOverridePrefix, account)].*field = gateway.as_string();
  }
  for (const auto& [table, prefix, field] :
       {std::tuple{"mark_revisions", kImportedDrainMarkPrefix, &SavedEntry::shared_revision},
        std::tuple{"override_revisions", kImportedOverridePrefix, &SavedEntry::shared_revision},
        std::tuple{"override_timestamps", kImportedOverridePrefix, &SavedEntry::timestamp},
        std::tuple{"revocation_timestamps", kImportedRevocationPrefix, &SavedEntry::timestamp},
        std::tuple{"lift_revisions", std::string_view{}, &SavedEntry::lift_revision},
        std::tuple{"first_revisions", std::string_view{}, &SavedEntry::first_revision},
        std::tuple{"unlisted_revisions", std::string_view{}, &SavedEntry::unlisted_revision}}) {
    for (const auto& [name, value] : list_fields(root, table)) {
      entries[prefix.empty() ? make_lifted_entry_key(name) : make_entry_key(prefix, name)].*field =
          static_cast<std::int64_t>(value.as_integer());
    }
  }
  return entries;
}

SavedEntries read_view_file(const Path& path, const DirectoryFile& file) {
  if (!exists(path)) return {};
  const TomlValue root = TomlValue::load_file(path);
  SavedEntries entries = read_saved_entries(root);
  if (root.find("undrained")) return entries;
  // The first format is a whole view without revocations, which applies if it is newer than the file.
  if (!is_file_newer(path, file.path)) return {};
  for (const auto& [key, entry] : file.entries) {
    if (!key.starts_with(kImportedRevocationPrefix)) entries.try_emplace(key, SavedEntry{.value = ""});
  }
  return entries;
}

// `file_value` is empty if the directory file lacks the entry.
ImportedEntry combine_entry(std::string_view key, const SavedEntry& saved, const std::string& file_value,
                            std::int64_t file_revision) {
  const bool is_revocation = key.starts_with(kImportedRevocationPrefix);
  const ImportedEntry file_entry{file_value, is_revocation && !file_value.empty() ? 0 : saved.timestamp};
  const bool has_file_changed = saved.replaced_value && saved.replaced_value != file_value;
  if (!file_value.empty() && file_revision > 0 && file_revision < saved.lift_revision) {
    // The file is a copy from before the entry's removal.
    const bool is_added_by_edit =
        has_file_changed || file_revision == saved.unlisted_revision || file_revision < saved.first_revision;
    return is_added_by_edit ? file_entry : ImportedEntry{"", saved.timestamp};
  }
  const bool is_file_current = saved.shared_revision > 0 && file_revision >= saved.shared_revision;
  if (!saved.value || has_file_changed || is_file_current) return file_entry;
  return {*saved.value, saved.timestamp};
}

ImportedEntries combine_view_and_file(SavedEntries saved_entries, const DirectoryFile& file) {
  for (const auto& [key, entry] : file.entries) saved_entries.try_emplace(key);
  ImportedEntries entries;
  for (const auto& [key, saved] : saved_entries) {
    const std::string file_value = file.entries.contains(key) ? file.entries.at(key).value : "";
    const ImportedEntry entry = combine_entry(key, saved, file_value, file.revision);
    if (entry != ImportedEntry{} || saved.value || saved.lift_revision > 0) entries[key] = entry;
  }
  return entries;
}

void add_revocations(const ImportedEntries& source, ImportedEntries& target) {
  for (const auto& [key, entry] : source) {
    if (key.starts_with(kImportedRevocationPrefix) && !entry.value.empty()) target[key] = entry;
  }
}

// The other nodes have the same entries, unless they have missed commands.
template <typename Read>
std::invoke_result_t<Read> read_if_valid(Read read) try {
  return read();
} catch (const std::exception& error) {
  log_warning("cannot import drain marks, overrides and revocations from a file", {{"error", error.what()}});
  return {};
}

}  // namespace

DirectoryFile read_directory_file(const Path& path) {
  DirectoryFile file{.path = path};
  if (!exists(path)) return file;
  const std::string text = read_file(path, kMaxDirectoryFileSize);
  const TomlValue root = TomlValue::parse_text(text, path);
  file.revision = read_revision_comment(text);
  for (const TomlValue& range : list_elements(root, "drained")) {
    for (const std::string& name : range.parse_with(expand_node_range))
      file.entries[make_entry_key(kImportedDrainMarkPrefix, name)] = {"true"};
  }
  for (const TomlValue& element : list_elements(root, "revoked")) {
    std::string name = element.as_string();
    if (name.starts_with("key:")) {
      absl::AsciiStrToLower(&name);
    } else if (!name.starts_with("account:")) {
      element.fail(R"(must start with "account:" or "key:")");
    }
    file.entries[make_entry_key(kImportedRevocationPrefix, name)] = {"true"};
  }
  for (const auto& [account, gateway] : list_fields(root, "overrides"))
    file.entries[make_entry_key(kImportedOverridePrefix, account)] = {gateway.as_string()};
  root.reject_unknown_keys();
  return file;
}

ImportedEntries read_node_view(const Path& log_directory, const Path& directory_file_path, bool has_etcd) {
  const Path view_path = log_directory / kViewFile;
  const Path copy_path = log_directory / kEtcdCopyFile;
  // The upgrade may add or remove [etcd]. A node with etcd wrote its copy last, and one without it may have
  // left an old copy.
  const bool has_used_etcd =
      exists(copy_path) &&
      (has_etcd || !(is_file_newer(view_path, copy_path) || is_file_newer(directory_file_path, copy_path)));
  const auto read_file_entries = [](const Path& path) {
    return read_if_valid([&] { return read_directory_file(path); });
  };
  const DirectoryFile file = has_used_etcd ? DirectoryFile{} : read_file_entries(directory_file_path);
  ImportedEntries entries =
      combine_view_and_file(read_if_valid([&] { return read_view_file(view_path, file); }), file);
  ImportedEntries copy = read_file_entries(copy_path).entries;
  if (!has_used_etcd) {
    add_revocations(copy, entries);
    return entries;
  }
  // Beside a newer copy, the view file may still have a revocation that an unrevoke has lifted.
  if (!is_file_newer(copy_path, view_path)) add_revocations(entries, copy);
  return copy;
}

}  // namespace hst
