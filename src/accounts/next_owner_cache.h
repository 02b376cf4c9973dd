#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

namespace hst::replication {

// The nodes to which this one has most recently released accounts. It leads a search from an account's
// placement to the gateway to which an operator has moved it. An outdated entry only costs a message.
class NextOwnerCache {
 public:
  void set_next_owner(const std::string& account, const std::string& node_name) {
    if (recent_owners_.size() == kGenerationSize) older_owners_ = std::exchange(recent_owners_, {});
    recent_owners_[account] = node_name;
  }

  const std::string* find_next_owner(const std::string& account) const {
    for (const Owners* owners : {&recent_owners_, &older_owners_}) {
      if (const auto entry = owners->find(account); entry != owners->end()) return &entry->second;
    }
    return nullptr;
  }

 private:
  using Owners = absl::flat_hash_map<std::string, std::string>;
  // Ten times the accounts of a typical gateway, in about 0.5 MB.
  static constexpr std::size_t kGenerationSize = 7000;

  Owners recent_owners_;
  Owners older_owners_;
};

}  // namespace hst::replication
