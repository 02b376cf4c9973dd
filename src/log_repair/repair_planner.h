// Decides which copies of one log this node sends. Every holder computes the same plan from the same
// inventories.
#pragma once

#include "log_repair/repair_protocol.h"

namespace hst::storage {

struct Holder {
  enum class State : std::uint8_t {
    kServing,
    kLeaving,  // It can send copies, and its own do not count.
    kAbsent,   // For less than repair_delay, so its copies are not replaced yet.
    kLost,     // Any other silent one. It has no `indexes`.
  };
  std::string name;
  State state = State::kServing;
  IndexSet indexes;
  IndexSet closed_indexes;
  bool is_owner = false;  // It gets every entry of its log, also those that have enough copies.
  // The part of an absent holder's `indexes` that it has never reported.
  IndexSet presumed_indexes;
  EntryAges ages{.recent_index = 0};  // An absent holder may call any entry recent.
};

struct RepairPlan {
  std::vector<std::pair<std::string, IndexRange>> copies;  // The target and the entries.
  // A range whose serving holders are too few, or in too few failure domains.
  struct Shortage {
    std::vector<std::string> serving_names;
    bool needs_own_copy = false;  // This node's drain has to wait.
  };
  std::vector<Shortage> shortages;
  bool lacks_owner_copy = false;           // The log's owner serves and has answered without a range.
  std::uint64_t spreading_copy_count = 0;  // The copies beyond replica_count that missing domains need.
  // Set if a copy has no target among the holders: the holders of the range that is most at risk.
  std::optional<std::vector<std::string>> holders_lacking_target;
};

// Plans for the closed entries from `begin_index` on of the first of `holders`, which is this node.
RepairPlan plan_repair(std::span<const Holder> holders, std::uint64_t begin_index,
                       const FailureDomains& domains);

// The index before which this node may expire entries for their age. Its own clock may have been wrong, so an
// entry stays until a holder in another domain calls it old. If no holder is in another domain, or before
// `proven_old_end_index`, it stays only while another holder calls it recent or is absent.
std::uint64_t find_consent_index(std::span<const Holder> holders, std::uint64_t begin_index,
                                 std::uint64_t proven_old_end_index, const FailureDomains& domains);

// The end of the last range that a holder in another domain calls old. Earlier entries are older.
std::uint64_t find_confirmed_index(std::span<const Holder> holders, const FailureDomains& domains);

}  // namespace hst::storage
