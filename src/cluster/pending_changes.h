#pragma once

#include <vector>

#include "hst/directory.h"

namespace hst {

// The changes that operators have sent to a node, and that its etcd watch has not reported yet. They apply on
// top of the stored state, so that an older state never undoes them.
class PendingChanges {
 public:
  // After this time a current stored state overrules a change, which etcd has then never saved or has lost.
  // `hst ctl drain` saves its marks only after every node has replied, and repeats them until then.
  static constexpr Duration kUnsavedChangeLifetime = std::chrono::seconds{10};

  void add_change(const DirectoryChange& change, TimePoint now);
  // Ends the changes whose revision `stored` has reached. An unrevoke of an entry that `stored` still has
  // stays for apply_revocations(), because etcd may have been restored to a lower revision since `stored` was
  // read.
  void remove_reported_changes(const DirectoryState& stored);
  // Removes the changes whose lifetime ended by `time`. The stored state must be known to
  // have been current after that time.
  void remove_expired_changes(TimePoint time);
  // kNever without a change.
  TimePoint get_next_expiry() const;
  void apply_changes(DirectoryState& state) const;
  // Includes the ended changes. `state` has the revocations that the node keeps beyond etcd's.
  void apply_revocations(DirectoryState& state) const;

 private:
  struct Entry {
    DirectoryChange change;
    TimePoint expiry;
    bool has_ended = false;
  };

  std::vector<Entry> entries_;  // By arrival. No two have the same key.
};

}  // namespace hst
