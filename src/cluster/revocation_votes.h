#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "hst/control.h"

namespace hst {

// Selects revocations from the lists of several nodes. An entry needs a majority, because a node may
// have missed an unrevoke, or be revoked itself.
class RevocationVotes {
 public:
  void add_list(const RevocationList& list) { lists_.push_back(list); }
  std::size_t count_lists() const { return lists_.size(); }
  std::size_t count_complete_lists() const {
    return std::ranges::count_if(lists_, &RevocationList::is_complete);
  }

  // The number of complete lists that equal `entries`.
  std::size_t count_equal_lists(const std::vector<std::string>& entries) const {
    return std::ranges::count_if(
        lists_, [&](const RevocationList& list) { return list.is_complete && list.entries == entries; });
  }

  // Without a complete list, as when all nodes start together, an empty one may be that of an empty disk.
  // `has_own_list` adds the caller's vote against each entry. A caller without a list also takes those of a
  // tie.
  std::vector<std::string> select_entries(bool has_own_list) const {
    const bool has_complete_list = count_complete_lists() > 0;
    std::size_t voter_count = 0;
    std::map<std::string, std::size_t> vote_counts;
    for (const RevocationList& list : lists_) {
      if (has_complete_list ? !list.is_complete : list.entries.empty()) continue;
      ++voter_count;
      for (const std::string& entry : std::set(list.entries.begin(), list.entries.end()))
        ++vote_counts[entry];
    }
    std::vector<std::string> entries;
    for (const auto& [entry, vote_count] : vote_counts) {
      if (has_own_list ? 2 * vote_count > voter_count + 1 : 2 * vote_count >= voter_count)
        entries.push_back(entry);
    }
    return entries;
  }

  // Returns the entries to copy, each with the timestamp of its last revoke or else zero. They are those of
  // select_entries(), and those that two lists have from after every known unrevoke, since a majority can
  // have been absent. An entry stays out if `own_timestamps` has a later command.
  std::map<std::string, std::int64_t> select_current_entries(
      bool has_own_list, const std::map<std::string, std::int64_t>& own_timestamps) const {
    constexpr std::size_t kMinWitnessCount = 2;  // One node alone cannot revoke everybody.
    std::map<std::string, std::vector<std::int64_t>> revoke_timestamps;
    std::map<std::string, std::int64_t> unrevoke_timestamps;
    for (const RevocationList& list : lists_) {
      const std::set listed_entries(list.entries.begin(), list.entries.end());
      for (const auto& [entry, timestamp] : list.timestamps) {
        if (listed_entries.contains(entry)) {
          revoke_timestamps[entry].push_back(timestamp);
        } else {
          unrevoke_timestamps[entry] = std::max(unrevoke_timestamps[entry], timestamp);
        }
      }
    }
    std::map<std::string, std::int64_t> entries;
    for (const std::string& entry : select_entries(has_own_list)) entries[entry] = 0;
    for (auto& [entry, timestamps] : revoke_timestamps) {
      std::ranges::sort(timestamps, std::greater{});
      const std::int64_t timestamp = timestamps[std::min(timestamps.size(), kMinWitnessCount) - 1];
      // A node that lists an entry with the timestamp of its unrevoke has read it from an edited file since.
      if (entries.contains(entry) ||
          (timestamps.size() >= kMinWitnessCount && timestamp >= unrevoke_timestamps[entry]))
        entries[entry] = entries.contains(entry) ? timestamps.front() : timestamp;
    }
    std::erase_if(entries, [&](const auto& entry) {
      return own_timestamps.contains(entry.first) && own_timestamps.at(entry.first) > entry.second;
    });
    return entries;
  }

  // The entries that most of the complete lists report as lifted.
  std::map<std::string, RevisionRange> select_lifted_entries() const {
    const std::size_t voter_count = count_complete_lists();
    std::map<std::string, std::size_t> vote_counts;
    std::map<std::string, RevisionRange> entries;
    for (const RevocationList& list : lists_) {
      if (!list.is_complete) continue;
      for (const auto& [key, revisions] : list.lifted_entries) {
        if (2 * ++vote_counts[key] > voter_count) entries[key] = revisions;
      }
    }
    return entries;
  }

 private:
  std::vector<RevocationList> lists_;
};

}  // namespace hst
