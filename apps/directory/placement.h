// Which gateway serves an account: weighted rendezvous hashing, drain marks and overrides.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "apps/cluster/cluster_file.h"

namespace hst {

struct DirectoryChange {
  std::map<std::string, bool> drain_marks;  // Node name to whether it is marked.
  std::map<std::string, std::string>
      overrides;  // Account to gateway name. An empty name removes the override.
};

struct DirectoryState {
  std::vector<ClusterNode> members;
  std::set<std::string, std::less<>> drain_marks;
  std::map<std::string, std::string, std::less<>> overrides;

  void apply_change(const DirectoryChange& change);
  bool operator==(const DirectoryState&) const = default;
};

// An immutable index of a DirectoryState. The pointers that it returns live as long as it does.
class Placement {
 public:
  using GatewayFilter = std::function<bool(const ClusterNode&)>;

  explicit Placement(DirectoryState state);

  const DirectoryState& get_state() const { return state_; }
  const ClusterNode* find_node(std::string_view name) const;
  bool has_drain_mark(std::string_view name) const { return state_.drain_marks.contains(name); }

  // The highest-ranked gateway for `account` that has no drain mark and passes `is_eligible`, or null. The
  // override ranks first. To get a fallback, exclude the gateways that failed: every node computes the same.
  const ClusterNode* find_gateway(std::string_view account, const GatewayFilter& is_eligible = {}) const;

 private:
  struct Candidate {
    std::uint64_t name_hash;
    double inverse_weight;
    std::size_t member_index;
  };

  bool is_candidate(const ClusterNode& node) const;

  DirectoryState state_;
  std::map<std::string, std::size_t, std::less<>> member_indexes_;
  std::vector<Candidate> candidates_;
};

}  // namespace hst
