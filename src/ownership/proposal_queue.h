// The fences and resumes that a member wants committed. They outlast leaders and generations.
#pragma once

#include <map>
#include <vector>

#include "consensus/commands.h"

namespace hst::replication {

// It keeps one proposal for each ownership. That suffices: a resume follows or includes its fence, and a
// proposer repeats its proposal for as long as it needs it.
class ProposalQueue {
 public:
  struct Item {
    OwnershipKey ownership;
    Command command;
    bool requires_silent_owner = false;  // It is dropped if the owner leads.
  };

  bool is_empty() const { return pending_.empty(); }

  bool has_proposal(const OwnershipKey& ownership) const { return pending_.contains(ownership); }

  void add_proposal(Item item, TimePoint now) {
    const auto [iterator, is_new] = pending_.try_emplace(item.ownership);
    Pending& pending = iterator->second;
    if (is_new) {
      unsent_.push_back(item.ownership);
      pending = {std::move(item), now + kLifetime};
    } else if (!item.requires_silent_owner) {
      pending.item.requires_silent_owner = false;
    }
  }
  void remove_proposal(const OwnershipKey& ownership) { pending_.erase(ownership); }
  void remove_expired(TimePoint now) {
    std::erase_if(pending_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    std::erase_if(unsent_, [&](const OwnershipKey& ownership) { return !pending_.contains(ownership); });
  }

  std::vector<OwnershipKey> list_ownerships() const {
    std::vector<OwnershipKey> ownerships;
    for (const auto& [ownership, pending] : pending_) ownerships.push_back(ownership);
    return ownerships;
  }
  // Call it when the leader may have lost the proposals.
  void mark_all_unsent() { unsent_ = list_ownerships(); }
  std::vector<Item> take_unsent() {
    std::vector<Item> items;
    for (const OwnershipKey& ownership : std::exchange(unsent_, {})) {
      if (const auto entry = pending_.find(ownership); entry != pending_.end()) {
        items.push_back(entry->second.item);
      }
    }
    return items;
  }

 private:
  // Twice the longest interval at which a proposer repeats its request.
  static constexpr Duration kLifetime = std::chrono::seconds{1};

  struct Pending {
    Item item;
    TimePoint expiry_time;
  };

  std::map<OwnershipKey, Pending> pending_;
  std::vector<OwnershipKey> unsent_;
};

}  // namespace hst::replication
