#include "cluster/file_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "support/errors.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/node_range.h"

namespace hst {
namespace {

// Polling, because inotify misses changes on network file systems and by default allows a user 128 instances.
constexpr Duration kPollInterval = std::chrono::milliseconds{500};

constexpr std::size_t kMaxFileSize = std::size_t{64} << 20;
constexpr std::string_view kFileHeader = "# \"hst ctl\" rewrites this file and does not keep comments.";
// A comment, because earlier releases reject an unknown key.
constexpr std::string_view kRevisionPrefix = "\n# revision ";

using FileVersion = std::array<std::int64_t, 4>;

FileVersion get_file_version(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

DirectoryState read_directory(const TomlValue& root) {
  DirectoryState state;
  if (const auto marks = root.find("drained")) {
    for (const TomlValue& range : marks->as_list()) {
      const std::vector<std::string> names = range.parse_with(expand_node_range);
      state.drain_marks.insert(names.begin(), names.end());
    }
  }
  if (const auto entries = root.find("revoked")) {
    for (const TomlValue& value : entries->as_list()) {
      std::string entry = value.as_string();
      if (entry.starts_with(make_key_revocation(""))) absl::AsciiStrToLower(&entry);
      state.revocations.insert(entry);
      if (!entry.starts_with(make_account_revocation("")) && !entry.starts_with(make_key_revocation("")))
        value.fail(R"(must start with "account:" or "key:")");
    }
  }
  if (const auto table = root.find("overrides")) {
    for (const std::string& account : table->get_keys())
      state.overrides[account] = table->get(account).as_string();
  }
  root.reject_unknown_keys();
  return state;
}

std::int64_t read_revision(std::string_view text) {
  const std::size_t offset = text.find(kRevisionPrefix);
  if (offset == std::string_view::npos) return 0;
  text.remove_prefix(offset + kRevisionPrefix.size());
  std::uint32_t revision = 0;
  return absl::SimpleAtoi(std::string{text.substr(0, text.find('\n'))}, &revision) ? revision : 0;
}

std::string format_directory(const DirectoryState& state) {
  std::string text{kFileHeader};
  text += fmt::format("{}{}\ndrained = [\n", kRevisionPrefix, state.revision);
  for (const std::string& name : state.drain_marks) text += fmt::format("  {},\n", quote_toml(name));
  if (!state.revocations.empty()) text += "]\nrevoked = [\n";
  for (const std::string& entry : state.revocations) text += fmt::format("  {},\n", quote_toml(entry));
  text += "]\n\n[overrides]\n";
  for (const auto& [account, gateway] : state.overrides) {
    text += fmt::format("{} = {}\n", quote_toml(account), quote_toml(gateway));
  }
  return text;
}

}  // namespace

DirectoryState load_directory_file(const std::filesystem::path& path) {
  if (!exists(path)) return {};
  const std::string text = read_file(path, kMaxFileSize);
  DirectoryState state = read_directory(TomlValue::parse_text(text, path));
  state.revision = read_revision(text);
  return state;
}

void write_directory_file(const std::filesystem::path& path, const DirectoryState& state) {
  const std::string text = format_directory(state);
  read_directory(TomlValue::parse_text(text, path));  // Never write what the nodes would reject.
  write_file_atomically(path, text);
}

DirectoryState FileStore::load_state() {
  DirectoryState state = load_directory_file(directory_file_);
  state.members = load_cluster_file(cluster_file_).nodes;
  return state;
}

std::int64_t FileStore::save_change(const DirectoryChange& change) {
  // A separate file carries the lock, because each write replaces the directory file.
  create_directories(directory_file_.parent_path());
  const OwnedDescriptor lock = open_descriptor(directory_file_.string() + ".lock", O_RDWR | O_CREAT);
  if (flock(lock.get(), LOCK_EX) != 0) throw_from_errno("cannot lock " + directory_file_.string());
  DirectoryState state = load_directory_file(directory_file_);
  state.apply_change(change);
  ++state.revision;
  write_directory_file(directory_file_, state);
  return state.revision;
}

void FileStore::watch_state(const std::stop_token& stop, const StateCallback& callback) {
  std::optional<std::pair<FileVersion, FileVersion>> seen_versions;
  bool has_failed = false;
  std::optional<FileVersion> members_version;
  std::vector<ClusterNode> members;
  std::optional<FileVersion> reported_version;  // Of the directory file, with the current `members`.
  do {
    // The versions are read first, so that a write during the load causes another load.
    const std::pair versions{get_file_version(cluster_file_), get_file_version(directory_file_)};
    const bool has_changed = std::exchange(seen_versions, versions) != versions;
    // A failure to open a file or to resolve a host name may be transient.
    if (!std::exchange(has_failed, false) && !has_changed) continue;
    try {
      if (members_version != versions.first) {
        std::vector<ClusterNode> new_members = load_cluster_file(cluster_file_).nodes;
        // An edit of the cluster file's settings is no directory change.
        if (new_members != members) reported_version.reset();
        members = std::move(new_members);
        members_version = versions.first;
      }
      if (reported_version == versions.second) continue;
      DirectoryState state = load_directory_file(directory_file_);
      state.members = members;
      callback(std::move(state));
      reported_version = versions.second;
    } catch (const std::exception& error) {
      has_failed = true;
      if (has_changed)
        log_warning("directory is invalid; keeping the last version", {{"error", error.what()}});
    }
  } while (!wait_for_stop(stop, kPollInterval));
}

}  // namespace hst
