#pragma once

#include "hst/directory.h"

namespace hst {

// The revision at which `hst ctl` wrote a drain mark or override to its directory file.
struct SavedRevision {
  std::int64_t revision = 0;
  bool is_shared = false;  // The node's file has had the entry at this revision or a later one.

  bool operator==(const SavedRevision&) const = default;
};

// The changes that an operator has sent to a node, and that the node's directory store lacks, usually because
// `hst ctl` wrote another copy of the directory file. Each one applies until the store changes the same drain
// mark or override, so rewriting the store, or changing something else in it, never undoes a command.
// A mark or override that the file has is kept too, in case a copy with a lower revision replaces the file.
// Such a copy does not restore a mark or revocation that a command has lifted either.
// It also keeps every revocation that it has seen until a command lifts it, because a store that lacks one
// may have been lost or restored from an old copy.
class LocalChanges {
 public:
  // An absent file has no changes. A file of version 0.1 is a whole view, which applies if it is newer than
  // `directory_file`. Both throw Error.
  static LocalChanges load_file(const std::filesystem::path& path,
                                const std::filesystem::path& directory_file, const DirectoryState& stored);
  // Does nothing if `path` is empty.
  void save_file(const std::filesystem::path& path) const;

  const DirectoryChange& get_change() const { return change_; }
  // Whether the directory file had all of the changes at the last remove_superseded().
  bool is_redundant() const;
  void add_change(const DirectoryChange& change);
  // `stored` must have been read after the last add_change().
  void remove_superseded(const DirectoryState& stored);
  // Overrules the entries of `stored` that a command has lifted at a later revision, unless an edit has added
  // them: the file had the same revision without them.
  void reapply_lifts(const DirectoryState& stored);
  void add_revocations(const DirectoryState& stored);

  bool operator==(const LocalChanges&) const = default;

 private:
  DirectoryChange change_;
  std::map<std::string, std::string> replaced_overrides_;  // The store's values when the changes were made.
  // By drain mark and by account.
  std::map<std::string, SavedRevision> mark_revisions_;
  std::map<std::string, SavedRevision> override_revisions_;
  std::map<std::string, std::int64_t> lift_revisions_;  // By drain mark or revocation.
  // For a lifted entry, the last lower revision at which the file did not list it.
  std::map<std::string, std::int64_t> unlisted_revisions_;
};

}  // namespace hst
