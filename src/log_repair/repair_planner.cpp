#include "log_repair/repair_planner.h"

#include <algorithm>
#include <set>

namespace hst::storage {
namespace {

// A drain tolerates one absent holder, and a missing domain in which the draining node is not either.
bool needs_own_copy(const Holder& own, NodeNames serving_names, NodeNames counted_names,
                    const FailureDomains& domains) {
  if (std::min(counted_names.size(), serving_names.size() + 1) < domains.get_replica_count()) return true;
  return domains.select_holder(counted_names, {&own.name, 1}).has_value();
}

// No holder has only a part of `range`.
void plan_range(std::span<const Holder> holders, const Holder& own, IndexRange range,
                const FailureDomains& domains, RepairPlan& plan) {
  std::vector<std::string> serving_names;
  std::vector<std::string> counted_names;
  std::vector<std::string> confirmed_names;  // The counted holders that have reported the range.
  std::vector<std::string> target_names;
  bool is_sender = true;  // The holder with the lowest name sends.
  for (const Holder& holder : holders) {
    const bool has_range = holder.indexes.contains(range.begin);
    if (holder.state == Holder::State::kServing)
      (has_range ? serving_names : target_names).push_back(holder.name);
    if (has_range && holder.state != Holder::State::kLeaving) {
      counted_names.push_back(holder.name);
      if (!holder.presumed_indexes.contains(range.begin)) confirmed_names.push_back(holder.name);
    }
    if (holder.state != Holder::State::kAbsent && holder.closed_indexes.contains(range.begin) &&
        holder.name < own.name)
      is_sender = false;
  }
  if (const std::size_t missing_count = domains.count_missing_copies(serving_names); missing_count > 0) {
    plan.shortages.push_back({serving_names, needs_own_copy(own, serving_names, counted_names, domains)});
    const std::size_t copy_count =
        std::min(serving_names.size(), domains.get_replica_count()) + missing_count;
    plan.spreading_copy_count += (copy_count - domains.get_replica_count()) * (range.end - range.begin);
  }
  const auto owner = std::ranges::find(holders, true, &Holder::is_owner);
  const bool lacks_owner_copy = owner != holders.end() && std::ranges::count(target_names, owner->name) > 0;
  plan.lacks_owner_copy = plan.lacks_owner_copy || lacks_owner_copy;
  if (!is_sender) return;
  const auto add_copy = [&](const std::string& target_name) {
    plan.copies.emplace_back(target_name, range);
    counted_names.push_back(target_name);
    confirmed_names.push_back(target_name);
    std::erase(target_names, counted_names.back());
  };
  if (lacks_owner_copy) add_copy(owner->name);
  // A presumed copy may not exist, so it delays only the selection of a new holder.
  while (const std::optional<std::size_t> index = domains.select_holder(confirmed_names, target_names))
    add_copy(target_names[*index]);
  if (domains.count_missing_copies(counted_names) == 0) return;
  // A domain that is down must not keep other ranges from getting a target.
  const auto get_safety = [&](NodeNames names) {
    return std::pair(std::min(names.size(), domains.get_replica_count()), domains.count_domains(names));
  };
  if (!plan.holders_lacking_target || get_safety(counted_names) < get_safety(*plan.holders_lacking_target))
    plan.holders_lacking_target = counted_names;
}

// Visits the ranges that a holder in another domain calls old.
void visit_confirmed_ranges(std::span<const Holder> holders, const FailureDomains& domains,
                            const auto& visit_range) {
  for (const Holder& holder : holders.subspan(1)) {
    if (!domains.share_domain(holders.front().name, holder.name))
      holder.indexes.visit_intersection({0, holder.ages.old_end_index}, visit_range);
  }
}

}  // namespace

RepairPlan plan_repair(std::span<const Holder> holders, std::uint64_t begin_index,
                       const FailureDomains& domains) {
  std::set<std::uint64_t> boundaries;
  for (const Holder& holder : holders) {
    for (const IndexSet* indexes : {&holder.indexes, &holder.closed_indexes, &holder.presumed_indexes}) {
      for (const auto& range : *indexes) boundaries.insert({range.begin, range.end});
    }
  }
  RepairPlan plan;
  const Holder& own = holders.front();
  for (auto end = boundaries.upper_bound(begin_index); end != boundaries.end(); begin_index = *end++) {
    if (own.closed_indexes.contains(begin_index))
      plan_range(holders, own, {begin_index, *end}, domains, plan);
  }
  return plan;
}

std::uint64_t find_consent_index(std::span<const Holder> holders, std::uint64_t begin_index,
                                 std::uint64_t proven_old_end_index, const FailureDomains& domains) {
  const Holder& own = holders.front();
  IndexSet recent_indexes;
  recent_indexes.insert({own.indexes.empty() ? 0 : own.indexes.rbegin()->end, UINT64_MAX});
  for (const Holder& holder : holders.subspan(1)) {
    const auto mark_recent = [&](const auto& range) { recent_indexes.insert(range); };
    holder.indexes.visit_intersection({holder.ages.recent_index, UINT64_MAX}, mark_recent);
    if (!domains.share_domain(own.name, holder.name))
      own.indexes.visit_intersection({proven_old_end_index, UINT64_MAX}, mark_recent);
  }
  visit_confirmed_ranges(holders, domains, [&](const auto& range) { recent_indexes.erase(range); });
  recent_indexes.erase({0, begin_index});
  return recent_indexes.empty() ? UINT64_MAX : recent_indexes.front().begin;
}

std::uint64_t find_confirmed_index(std::span<const Holder> holders, const FailureDomains& domains) {
  std::uint64_t end_index = 0;
  visit_confirmed_ranges(holders, domains,
                         [&](const auto& range) { end_index = std::max(end_index, range.end); });
  return end_index;
}

}  // namespace hst::storage
