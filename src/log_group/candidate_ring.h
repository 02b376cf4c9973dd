// The order in which each node prefers the others as members (docs/internals/replication.md, "Member
// selection").
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "hst/replicated_log.h"

namespace hst::replication {

// With equally large failure domains, every node has each rank for exactly one owner.
class CandidateRing {
 public:
  // It bounds the links of a node whose preferred members are all down.
  static constexpr std::size_t kMaxCandidateCount = 16;

  CandidateRing() = default;
  // `nodes` must outlive the ring.
  explicit CandidateRing(const std::vector<LogNode>& nodes);

  // The other nodes in the order in which `owner_name` prefers them. It need not be among the nodes.
  std::vector<const LogNode*> rank_candidates(const std::string& owner_name,
                                              std::size_t max_count = kMaxCandidateCount) const;
  // The nodes that have `name` among their candidates.
  std::vector<std::string> list_possible_owners(const std::string& name) const;

 private:
  // `owner_index` is an index of `ring_`, or its size for an owner that is not in it.
  std::vector<const LogNode*> rank_from(std::size_t owner_index, std::size_t max_count) const;
  std::size_t find_index(const std::string& name) const;

  std::vector<const LogNode*> ring_;
  absl::flat_hash_map<std::string_view, std::size_t> indexes_;  // Of `ring_`, by node name.
  std::vector<std::size_t> domain_indexes_;                     // For each of `ring_`.
  std::size_t domain_count_ = 0;
};

}  // namespace hst::replication
