#pragma once

#include <optional>
#include <utility>

#include "consensus/leader.h"

namespace hst::replication {

// Shows an owner that its log is still open, after a time in which the members may have sealed it. Heartbeats
// cannot show that, because former members answer them too. Only the commit of a new entry does.
class CommitProbe {
 public:
  // An entry that was appended before this call no longer counts.
  void start_probe() {
    is_pending_ = true;
    entry_.reset();
  }
  bool is_pending() const { return is_pending_; }

  // Requires leader.can_append().
  void append_if_due(const Replica& replica, Leader& leader) {
    if (!is_pending_ || has_entry(replica)) return;
    leader.append_command(ExpireCommand{.end_index = 0});  // It removes no row.
    entry_ = ProbeEntry{get_leadership(replica), replica.get_end_index()};
  }
  void observe_commits(const Replica& replica) {
    if (is_pending_ && has_entry(replica)) is_pending_ = replica.get_commit_index() < entry_->end_index;
  }

 private:
  using Leadership = std::pair<std::uint64_t, Term>;  // The generation number and the term.

  struct ProbeEntry {
    Leadership leadership;
    std::uint64_t end_index;
  };

  static Leadership get_leadership(const Replica& replica) {
    return {replica.get_generation().number, replica.get_promised_term()};
  }
  // A later leader may have replaced the entry.
  bool has_entry(const Replica& replica) const {
    return entry_ && entry_->leadership == get_leadership(replica);
  }

  bool is_pending_ = false;
  std::optional<ProbeEntry> entry_;
};

}  // namespace hst::replication
