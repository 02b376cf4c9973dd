#include "consensus/generation.h"

#include <algorithm>
#include <utility>

namespace hst::replication {

std::size_t count_voters(const std::vector<Member>& members) {
  return std::ranges::count_if(members, &Member::is_voter);
}

bool is_quorum(const std::vector<Member>& members, const Supporters& supporters) {
  std::size_t supporter_count = 0;
  std::size_t original_count = 0;
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    if (supporters[slot] == Incarnation{} || !members[slot].is_in_quorums()) continue;
    ++supporter_count;
    if (supporters[slot] == members[slot].original) ++original_count;
  }
  const std::size_t voter_count = count_voters(members);
  return 2 * original_count > voter_count ||
         (2 * supporter_count > voter_count &&
          std::cmp_equal(supporter_count, std::ranges::count_if(members, &Member::is_in_quorums)));
}

bool are_members_valid(const std::vector<Member>& members) {
  return count_voters(members) > 0 && members.size() <= kMaxMemberCount &&
         std::ranges::all_of(members, [&](const Member& member) {
           return std::ranges::count(members, member.name, &Member::name) == 1;
         });
}

std::optional<std::size_t> Generation::find_slot(std::string_view name) const {
  const auto member = std::ranges::find(members, name, &Member::name);
  if (member == members.end()) return std::nullopt;
  return member - members.begin();
}

std::vector<std::string> Generation::list_member_names() const {
  std::vector<std::string> names;
  for (const Member& member : members) names.push_back(member.name);
  return names;
}

LogGroup Generation::to_log_group() const {
  LogGroup group{group_version, {}};
  for (const Member& member : members) group.members.push_back({member.name, member.public_address});
  return group;
}

Generation Generation::make_successor(std::vector<Member> next_members,
                                      std::uint64_t next_begin_index) const {
  Generation next{log,    number + 1, next_begin_index, group_version, log_secret, std::move(next_members),
                  history};
  if (next.to_log_group().members != to_log_group().members) ++next.group_version;
  return next;
}

}  // namespace hst::replication
