// Composes a log group in which no failure domain can commit alone (docs/internals/replication.md, "Failure
// domains").
#pragma once

#include <vector>

#include "consensus/generation.h"
#include "storage/failure_domains.h"

namespace hst::replication {

// In order of preference. Serving nodes regain their ranks, which keeps the load balanced. Among the others a
// change gains nothing, so members precede.
enum class Suitability : std::uint8_t {
  kServing,
  kDrainingMember,
  kDraining,
  kStoppingMember,
  kUnusableMember,
  kUnusable,
};

struct MemberOption {
  Member member;
  Suitability suitability = Suitability::kServing;
};

// The first of `options`, and the best others in their order: replica_count members as far as the options
// suffice, and one more if that takes a domain's majority away. Otherwise such a domain loses votes.
std::vector<Member> plan_group(const storage::FailureDomains& domains,
                               const std::vector<MemberOption>& options);

// The first of `options` without a vote, and a group of the serving others. Empty unless that has
// replica_count voters, or both two and `min_voter_count`.
std::optional<std::vector<Member>> plan_group_without_owner(const storage::FailureDomains& domains,
                                                            std::vector<MemberOption> options,
                                                            std::size_t min_voter_count);

// Whether the voters of one failure domain are a majority, although the cluster has other domains.
bool can_domain_commit_alone(const storage::FailureDomains& domains, const std::vector<Member>& members);

}  // namespace hst::replication
