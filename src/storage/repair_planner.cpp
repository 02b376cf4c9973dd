#include "storage/repair_planner.h"

#include <algorithm>
#include <set>

namespace hst::storage {
namespace {

// No holder has only a part of `range`.
void plan_range(std::span<const Holder> holders, const Holder& own, IndexRange range,
                std::size_t replica_count, RepairPlan& plan) {
  std::vector<std::string> serving_names;
  std::vector<std::string> counted_names;
  std::vector<std::string> target_names;
  bool is_sender = true;  // The holder with the lowest name sends.
  for (const Holder& holder : holders) {
    const bool has_range = holder.indexes.contains(range.begin);
    if (holder.state == Holder::State::kServing)
      (has_range ? serving_names : target_names).push_back(holder.name);
    if (has_range && holder.state != Holder::State::kLeaving) counted_names.push_back(holder.name);
    if (holder.state != Holder::State::kAbsent && holder.closed_indexes.contains(range.begin) &&
        holder.name < own.name)
      is_sender = false;
  }
  if (serving_names.size() < replica_count)
    plan.shortages.push_back(
        {serving_names, counted_names.size() >= replica_count && serving_names.size() + 1 == replica_count});
  if (!is_sender) return;
  const auto owner = std::ranges::find(holders, true, &Holder::is_owner);
  if (owner != holders.end() && std::erase(target_names, owner->name) > 0) {
    plan.copies.emplace_back(owner->name, range);
    counted_names.push_back(owner->name);
  }
  for (const std::string& name : target_names) {
    if (counted_names.size() >= replica_count) break;
    plan.copies.emplace_back(name, range);
    counted_names.push_back(name);
  }
  if (counted_names.size() < replica_count && !plan.holders_lacking_target)
    plan.holders_lacking_target = counted_names;
}

}  // namespace

RepairPlan plan_repair(std::span<const Holder> holders, std::uint64_t begin_index,
                       std::size_t replica_count) {
  std::set<std::uint64_t> boundaries;
  for (const Holder& holder : holders) {
    for (const IndexSet* indexes : {&holder.indexes, &holder.closed_indexes}) {
      for (const auto& range : *indexes) boundaries.insert({range.begin, range.end});
    }
  }
  RepairPlan plan;
  const Holder& own = holders.front();
  for (auto end = boundaries.upper_bound(begin_index); end != boundaries.end(); begin_index = *end++) {
    if (own.closed_indexes.contains(begin_index))
      plan_range(holders, own, {begin_index, *end}, replica_count, plan);
  }
  return plan;
}

}  // namespace hst::storage
