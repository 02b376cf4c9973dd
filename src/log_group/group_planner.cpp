#include "log_group/group_planner.h"

#include <algorithm>

namespace hst::replication {
namespace {

// The most suitable options that are not selected yet, among those for which `is_eligible` holds.
std::vector<std::string> list_best_options(const std::vector<MemberOption>& options,
                                           const std::vector<std::string>& selection,
                                           const auto& is_eligible) {
  std::vector<std::string> names;
  Suitability best_suitability = Suitability::kUnusable;
  for (const MemberOption& option : options) {
    if (option.suitability > best_suitability || std::ranges::count(selection, option.member.name) > 0 ||
        !is_eligible(option)) {
      continue;
    }
    if (option.suitability < best_suitability) names.clear();
    best_suitability = option.suitability;
    names.push_back(option.member.name);
  }
  return names;
}

std::vector<std::string> select_names(const storage::FailureDomains& domains,
                                      const std::vector<MemberOption>& options) {
  std::vector<std::string> selection{options.front().member.name};
  while (selection.size() < std::min(domains.get_replica_count(), options.size())) {
    // Nothing commits without a second domain, so even a draining node there precedes all others.
    std::vector<std::string> names = list_best_options(options, selection, [&](const MemberOption& option) {
      return selection.size() == 1 && option.suitability < Suitability::kUnusableMember &&
             !domains.share_domain(option.member.name, selection.front());
    });
    if (names.empty())
      names = list_best_options(options, selection, [](const MemberOption&) { return true; });
    if (names.empty()) break;
    selection.push_back(names[domains.select_holder(selection, names).value()]);
  }
  const std::optional<std::size_t> surplus_index = domains.find_surplus_voter(selection);
  if (!surplus_index || selection.size() == LogGroup::kMaxReplicaCount) return selection;
  const std::vector<std::string> names =
      list_best_options(options, selection, [&](const MemberOption& option) {
        return option.suitability == Suitability::kServing &&
               !domains.share_domain(option.member.name, selection[*surplus_index]);
      });
  if (!names.empty()) selection.push_back(names.front());
  return selection;
}

}  // namespace

std::vector<Member> plan_group(const storage::FailureDomains& domains,
                               const std::vector<MemberOption>& options) {
  std::vector<std::string> names = select_names(domains, options);
  std::vector<std::string> voter_names = names;
  while (const std::optional<std::size_t> index = domains.find_surplus_voter(voter_names)) {
    if (domains.count_domains(voter_names) == 1) break;
    voter_names.erase(voter_names.begin() + static_cast<std::ptrdiff_t>(*index));
  }
  std::vector<Member> members;
  for (const auto& [member, suitability] : options) {
    if (std::erase(names, member.name) == 0) continue;
    members.emplace_back(member).is_voter = std::ranges::count(voter_names, member.name) > 0;
  }
  return members;
}

std::optional<std::vector<Member>> plan_group_without_owner(const storage::FailureDomains& domains,
                                                            std::vector<MemberOption> options,
                                                            std::size_t min_voter_count) {
  const Member owner = options.front().member;
  options.erase(options.begin());
  std::erase_if(options,
                [](const MemberOption& option) { return option.suitability != Suitability::kServing; });
  if (options.empty()) return std::nullopt;
  std::vector<Member> members = plan_group(domains, options);
  if (count_voters(members) <
          std::min(std::max<std::size_t>(2, min_voter_count), domains.get_replica_count()) ||
      can_domain_commit_alone(domains, members))
    return std::nullopt;
  members.insert(members.begin(), owner)->is_voter = false;
  return members;
}

bool can_domain_commit_alone(const storage::FailureDomains& domains, const std::vector<Member>& members) {
  std::vector<std::string> voter_names;
  for (const Member& member : members) {
    if (member.is_voter) voter_names.push_back(member.name);
  }
  return domains.find_surplus_voter(voter_names).has_value();
}

}  // namespace hst::replication
