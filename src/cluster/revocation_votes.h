#pragma once

#include <algorithm>
#include <map>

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
