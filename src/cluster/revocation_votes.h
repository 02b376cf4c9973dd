#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "cluster/local_changes.h"
#include "hst/control.h"

namespace hst {

// Selects revocations from the lists of several nodes. No single list decides, because a node may
// have missed a command, or be revoked itself.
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

  // Returns the commands that the node with `own_list` has missed. `peer_count` includes the polled nodes
  // that did not answer.
  //
  // A timestamp is that of the revoke if its list has the entry, and else that of the unrevoke. A listed
  // entry without one may be of any age, so no unrevoke is known to follow it. A list with neither the entry
  // nor a timestamp proves nothing. The node copies:
  // - A revoke of select_entries(), unless its own unrevoke is known to follow the revoke of every list.
  // - A revoke that kMinWitnessCount lists have from after every unrevoke, as a majority can have been
  // absent.
  // - An unrevoke that most of the polled nodes have, and that is known to follow every revoke. It never
  // lifts
  //   a key, whose holder may have sent that unrevoke to nodes that had missed the revoke.
  std::map<std::string, RevocationCommand> select_missed_commands(const RevocationList& own_list,
                                                                  bool has_own_list,
                                                                  std::size_t peer_count) const {
    std::map<std::string, EntryHistory> histories;
    for (const RevocationList& list : lists_) {
      for (const auto& [entry, command] : list_last_commands(list))
        histories[entry].add_command(command, list.is_complete);
    }
    for (const std::string& entry : select_entries(has_own_list)) histories[entry].has_majority = true;
    const std::map<std::string, RevocationCommand> own_commands = list_last_commands(own_list);
    const std::size_t quorum_size = (peer_count + (has_own_list ? 1 : 0)) / 2 + 1;
    std::map<std::string, RevocationCommand> commands;
    for (const auto& [entry, history] : histories) {
      const RevocationCommand own =
          own_commands.contains(entry) ? own_commands.at(entry) : RevocationCommand{};
      if (own.is_revoked && (own.timestamp == 0 || entry.starts_with(make_key_revocation("")))) continue;
      if (const auto timestamp = history.select_unrevoke(own.timestamp, quorum_size)) {
        commands[entry] = {.is_revoked = false, .timestamp = *timestamp};
      } else if (const auto revoke_timestamp = history.select_revoke(own.timestamp);
                 revoke_timestamp && !own.is_revoked) {
        commands[entry] = {.is_revoked = true, .timestamp = *revoke_timestamp};
      }
    }
    return commands;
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
  static constexpr std::size_t kMinWitnessCount = 2;  // One node alone cannot revoke everybody.

  // The other nodes' last commands for one entry.
  struct EntryHistory {
    using Timestamps = std::multiset<std::int64_t, std::greater<>>;

    // The latest timestamp that `count` of `timestamps` reach, or zero.
    static std::int64_t get_latest_timestamp(const Timestamps& timestamps, std::size_t count = 1) {
      return timestamps.size() < count ? 0 : *std::next(timestamps.begin(), count - 1);
    }

    void add_command(const RevocationCommand& command, bool is_list_complete) {
      if (command.is_revoked) {
        revoke_timestamps.insert(command.timestamp);
        return;
      }
      last_unrevoke_timestamp = std::max(last_unrevoke_timestamp, command.timestamp);
      if (is_list_complete) unrevoke_timestamps.insert(command.timestamp);
    }

    std::optional<std::int64_t> select_unrevoke(std::int64_t own_timestamp, std::size_t quorum_size) const {
      const std::int64_t timestamp = get_latest_timestamp(unrevoke_timestamps, quorum_size);
      if (revoke_timestamps.contains(0) ||
          timestamp <= std::max(own_timestamp, get_latest_timestamp(revoke_timestamps)))
        return std::nullopt;
      return timestamp;
    }

    // The result is zero for a revoke of unknown age.
    std::optional<std::int64_t> select_revoke(std::int64_t own_timestamp) const {
      const std::int64_t timestamp =
          get_latest_timestamp(revoke_timestamps, has_majority ? 1 : kMinWitnessCount);
      if (timestamp > 0 && timestamp >= std::max(own_timestamp, last_unrevoke_timestamp)) return timestamp;
      if (!has_majority) return std::nullopt;
      if (revoke_timestamps.contains(0)) return 0;
      return timestamp >= own_timestamp ? std::optional{timestamp} : std::nullopt;
    }

    Timestamps revoke_timestamps;
    Timestamps unrevoke_timestamps;  // Only of complete lists.
    std::int64_t last_unrevoke_timestamp = 0;
    bool has_majority = false;
  };

  static std::map<std::string, RevocationCommand> list_last_commands(const RevocationList& list) {
    std::map<std::string, RevocationCommand> commands;
    for (const std::string& entry : list.entries) commands[entry].is_revoked = true;
    for (const auto& [entry, timestamp] : list.timestamps) commands[entry].timestamp = timestamp;
    return commands;
  }

  std::vector<RevocationList> lists_;
};

}  // namespace hst
