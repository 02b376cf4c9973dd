// The only code that compares failure domains (docs/internals/replication.md, "Failure domains").
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>

#include "hst/replicated_log.h"

namespace hst::storage {

using NodeNames = std::span<const std::string>;

// The failure domains of a cluster that keeps `replica_count` copies. A node that is not in the cluster has a
// domain of its own.
class FailureDomains {
 public:
  FailureDomains() = default;
  FailureDomains(std::span<const LogNode> nodes, std::size_t replica_count);

  std::size_t get_replica_count() const { return replica_count_; }
  // The number of domains that the copies of an entry should span. Draining nodes offer none.
  std::size_t get_target_count() const { return target_count_; }
  std::size_t count_domains(NodeNames names) const;
  // How many further copies an entry needs to have replica_count copies in get_target_count() domains.
  std::size_t count_missing_copies(NodeNames holders) const;
  // The index of the candidate that should get the next copy: the first of those whose domain has the fewest
  // holders. Empty if the entry needs neither another copy nor that candidate's domain.
  std::optional<std::size_t> select_holder(NodeNames holders, NodeNames candidates) const;
  // The index of the last voter of a domain that has a majority of `voters`, and could thus commit alone.
  // Empty if there is none, or if the cluster cannot avoid that.
  std::optional<std::size_t> find_surplus_voter(NodeNames voters) const;
  bool share_domain(const std::string& first_name, const std::string& second_name) const;

 private:
  std::size_t count_in_domain(NodeNames names, const std::string& name) const;

  absl::flat_hash_map<std::string, std::size_t> domain_indexes_;  // By node name.
  std::size_t replica_count_ = 0;
  std::size_t target_count_ = 0;
  bool is_spread_required_ = false;
};

}  // namespace hst::storage
