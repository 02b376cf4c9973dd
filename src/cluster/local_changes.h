#pragma once

#include "hst/control.h"
#include "hst/directory.h"

namespace hst {

// The value for DirectoryChange::timestamp of a command that is issued now.
std::int64_t read_command_timestamp();

// The revision at which `hst ctl` wrote a drain mark or override to its directory file.
struct SavedRevision {
  std::int64_t revision = 0;
  bool is_shared = false;  // The node's file has had the entry at this revision or a later one.

  bool operator==(const SavedRevision&) const = default;
};

// The last revoke or unrevoke of an entry.
struct RevocationCommand {
  bool is_revoked = false;
  std::int64_t timestamp = 0;  // As in DirectoryChange. Zero if it is unknown.

  bool operator==(const RevocationCommand&) const = default;
};

// The changes that an operator has sent to a node, and that the node's directory store lacks, usually because
// `hst ctl` wrote another copy of the directory file. Each one applies until the store changes the same drain
// mark or override, so rewriting the store, or changing something else in it, never undoes a command.
// A mark or override that the file has is kept too, in case a copy with a lower revision replaces the file.
// Such a copy does not restore an entry that a command has lifted either.
// It also keeps every revocation that it has seen until a command lifts it, because a store that lacks one
// may have been lost or restored from an old copy.
class LocalChanges {
 public:
  // An absent file has no changes. A file of version 0.1 is a whole view, which applies if it is newer than
  // `directory_file`. Both throw Error.
  static LocalChanges load_file(const std::filesystem::path& path,
                                const std::filesystem::path& directory_file, const DirectoryState& stored);
  // Does nothing if `path` is empty. Empty changes create a file only if `must_exist`.
  void save_file(const std::filesystem::path& path, bool must_exist = false) const;

  const DirectoryChange& get_change() const { return change_; }
  // Whether the directory file had all of the changes at the last remove_superseded().
  bool is_redundant() const;
  void add_change(const DirectoryChange& change);
  // `stored` must have been read after the last add_change().
  void remove_superseded(const DirectoryState& stored);
  // Overrules the entries of `stored` that a command has lifted at a later revision, unless an edit has added
  // them: the file had the same revision without them, or its revision precedes their first one.
  void reapply_lifts(const DirectoryState& stored);
  // An entry that this adds has no timestamp.
  void add_revocations(const DirectoryState& stored);
  // Replaces the last command for `entry`, with its timestamp.
  void add_copied_command(const std::string& entry, const RevocationCommand& command);

  std::map<std::string, RevisionRange> list_lifted_entries() const;
  // Takes over an entry of another node's list_lifted_entries().
  void add_lifted_entry(const std::string& key, const RevisionRange& revisions);
  bool has_override_command(const std::string& account) const {
    return override_timestamps_.contains(account);
  }
  // For RevocationList::timestamps.
  const std::map<std::string, std::int64_t>& get_revocation_timestamps() const {
    return revocation_timestamps_;
  }
  // Never zero.
  std::uint64_t compute_override_digest() const;
  // The gateways are those of `view`, so a node passes on a later edit of its file too.
  std::map<std::string, OverrideVersion> list_override_versions(const DirectoryState& view) const;
  // Takes over the overrides of `list` whose commands are known to be newer than this node's. Returns the
  // number of those commands.
  std::size_t add_newer_overrides(const RevocationList& list, const DirectoryState& view);

  bool operator==(const LocalChanges&) const = default;

 private:
  void record_command(const std::string& key, bool is_set, std::int64_t revision);
  bool is_added_by_edit(const std::string& key, const DirectoryState& stored) const;

  DirectoryChange change_;
  std::map<std::string, std::string> replaced_overrides_;  // The store's values when the changes were made.
  // By drain mark and by account.
  std::map<std::string, SavedRevision> mark_revisions_;
  std::map<std::string, SavedRevision> override_revisions_;
  std::map<std::string, std::int64_t> override_timestamps_;  // By account, of the last command.
  // When an earlier release last wrote the file, or zero. It kept no timestamps, so the last command for any
  // account may be that recent.
  std::int64_t legacy_write_timestamp_ = 0;
  std::map<std::string, std::int64_t> revocation_timestamps_;
  // The rest is by drain mark, by revocation, and by account with the prefix "override:".
  std::map<std::string, std::int64_t> lift_revisions_;
  std::map<std::string, std::int64_t> first_revisions_;  // The lowest at which the entry was set.
  // For a lifted entry, the last lower revision at which the file did not list it.
  std::map<std::string, std::int64_t> unlisted_revisions_;
};

}  // namespace hst
