#include "cluster/pending_changes.h"

#include <algorithm>

namespace hst {
namespace {

void remove_common_keys(auto& entries, const auto& other_entries) {
  std::erase_if(entries, [&](const auto& entry) { return other_entries.contains(entry.first); });
}

}  // namespace

void PendingChanges::add_change(const DirectoryChange& change, TimePoint now) {
  Entry added{change, now + kUnsavedChangeLifetime};
  for (Entry& entry : entries_) {
    const bool is_late = change.revision > 0 && change.revision < entry.change.revision;
    DirectoryChange& older = is_late ? added.change : entry.change;
    const DirectoryChange& newer = is_late ? entry.change : added.change;
    remove_common_keys(older.drain_marks, newer.drain_marks);
    remove_common_keys(older.overrides, newer.overrides);
    remove_common_keys(older.revocations, newer.revocations);
  }
  entries_.push_back(std::move(added));
}

void PendingChanges::remove_reported_changes(const DirectoryState& stored) {
  for (Entry& entry : entries_) {
    DirectoryChange& change = entry.change;
    if (change.revision > 0 && change.revision <= stored.revision) {
      entry.has_ended = true;
      change.drain_marks.clear();
      change.overrides.clear();
      std::erase_if(change.revocations, [](const auto& mark) { return mark.second; });
    }
    // An unrevoke that etcd already reflects must not hide its next revocation.
    if (change.revision > 0 && !entry.has_ended) continue;
    std::erase_if(change.revocations,
                  [&](const auto& mark) { return !mark.second && !stored.revocations.contains(mark.first); });
  }
  std::erase_if(entries_, [](const Entry& entry) {
    return entry.change == DirectoryChange{.revision = entry.change.revision};
  });
}

void PendingChanges::remove_expired_changes(TimePoint time) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.expiry <= time; });
}

TimePoint PendingChanges::get_next_expiry() const {
  return entries_.empty() ? kNever : entries_.front().expiry;
}

void PendingChanges::apply_changes(DirectoryState& state) const {
  for (const Entry& entry : entries_) {
    if (!entry.has_ended) state.apply_change(entry.change);
  }
}

void PendingChanges::apply_revocations(DirectoryState& state) const {
  for (const Entry& entry : entries_) state.apply_change({.revocations = entry.change.revocations});
}

}  // namespace hst
