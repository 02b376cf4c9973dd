// An account's sequence numbers for each account with which it has exchanged a message.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>

namespace hst::messages {

struct Counters {
  std::string name;  // Of the other account.
  std::uint64_t acknowledged_count = 0;
  std::uint64_t handled_count = 0;
};

// An entry is permanent, and keeps its address and its index.
class CounterTable {
 public:
  const std::deque<Counters>& get_entries() const { return entries_; }

  Counters* find_counters(std::string_view name) const {
    // One turn looks its sender up several times.
    if (last_entry_ != nullptr && last_entry_->name == name) return last_entry_;
    const auto slot = index_.find(name);
    return slot == index_.end() ? nullptr : last_entry_ = slot->entry;
  }

  Counters& get_counters(std::string_view name) {
    if (Counters* counters = find_counters(name)) return *counters;
    last_entry_ = &entries_.emplace_back(Counters{std::string{name}});
    index_.insert({Hash{}(name), last_entry_});
    return *last_entry_;
  }

 private:
  // With the hash, the growth of the index reads no entry.
  struct Slot {
    std::size_t hash = 0;
    Counters* entry = nullptr;
  };
  struct Hash {
    using is_transparent = void;
    std::size_t operator()(const Slot& slot) const { return slot.hash; }
    std::size_t operator()(std::string_view name) const { return absl::Hash<std::string_view>{}(name); }
  };
  struct Equal {
    using is_transparent = void;
    bool operator()(const Slot& left, const Slot& right) const { return left.entry == right.entry; }
    bool operator()(const Slot& slot, std::string_view name) const { return slot.entry->name == name; }
    bool operator()(std::string_view name, const Slot& slot) const { return slot.entry->name == name; }
  };

  std::deque<Counters> entries_;
  absl::flat_hash_set<Slot, Hash, Equal> index_;
  mutable Counters* last_entry_ = nullptr;
};

}  // namespace hst::messages
