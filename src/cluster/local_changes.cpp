#include "cluster/local_changes.h"

#include <fmt/core.h>

#include "hst/toml_value.h"
#include "support/files.h"

namespace hst {
namespace {

using OverrideMap = std::map<std::string, std::string>;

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

}  // namespace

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
  return changes;
}

// Empty changes are written too, because the removal of the file would not be durable.
void LocalChanges::save_file(const std::filesystem::path& path) const {
  if (path.empty() || (*this == LocalChanges{} && !exists(path))) return;
  std::string text;
  for (const auto& [key, marks, is_listed_if_marked] : kMarkLists) {
    text += fmt::format("{} = [\n", key);
    for (const auto& [name, is_marked] : change_.*marks) {
      if (is_marked == is_listed_if_marked) text += fmt::format("  {},\n", quote_toml(name));
    }
    text += "]\n";
  }
  write_file_atomically(path, text + format_override_table("overrides", change_.overrides) +
                                  format_override_table("replaced_overrides", replaced_overrides_));
}

void LocalChanges::add_change(const DirectoryChange& change) {
  for (const auto& [name, is_marked] : change.drain_marks) change_.drain_marks[name] = is_marked;
  for (const auto& [entry, is_revoked] : change.revocations) change_.revocations[entry] = is_revoked;
  for (const auto& [account, gateway] : change.overrides) {
    change_.overrides[account] = gateway;
    replaced_overrides_.erase(account);
  }
}

void LocalChanges::add_revocations(const DirectoryState& stored) {
  std::erase_if(change_.revocations,
                [&](const auto& mark) { return !mark.second && !stored.revocations.contains(mark.first); });
  for (const std::string& entry : stored.revocations) change_.revocations.try_emplace(entry, true);
}

void LocalChanges::remove_superseded(const DirectoryState& stored) {
  std::erase_if(change_.drain_marks,
                [&](const auto& mark) { return stored.drain_marks.contains(mark.first) == mark.second; });
  std::erase_if(change_.overrides, [&](const auto& entry) {
    const auto& [account, gateway] = entry;
    const std::string stored_gateway = stored.overrides.contains(account) ? stored.overrides.at(account) : "";
    return stored_gateway == gateway ||
           stored_gateway != replaced_overrides_.try_emplace(account, stored_gateway).first->second;
  });
  std::erase_if(replaced_overrides_,
                [&](const auto& entry) { return !change_.overrides.contains(entry.first); });
}

}  // namespace hst
