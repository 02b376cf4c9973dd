// Which nodes should hold the copies of this node's log (docs/replication.md, "Member selection").
#pragma once

#include <vector>

#include "replication/context.h"

namespace hst::replication {

// The other nodes in the order in which `owner_name` prefers them, at most 16. With equally large failure
// domains, every node has each rank for exactly one owner.
std::vector<LogNode> rank_candidates(const std::vector<LogNode>& nodes, const std::string& owner_name);

class MemberSelector {
 public:
  explicit MemberSelector(Context& context) : context_(context) {}

  // Call it after each change of the configured nodes.
  void handle_node_change();
  const LogNode& get_local_node() const { return local_node_; }
  const std::vector<LogNode>& get_candidates() const { return candidates_; }
  // The best members for the next generation. Empty while one of them has neither answered nor timed out, or
  // if they would have no quorum. Call it in every tick: it monitors the nodes on which the result depends.
  std::optional<std::vector<Member>> select_members(const std::vector<Member>& current_members);

 private:
  // In order of preference.
  enum class Suitability : std::uint8_t { kServing, kDraining, kStopping, kUnusable };

  struct Option {
    const LogNode* node = nullptr;
    Peer* peer = nullptr;
    bool is_member = false;
    Suitability suitability = Suitability::kServing;
  };

  bool may_be_starting(const Peer& peer) const;
  Option make_option(const LogNode& node, Peer& peer, const std::vector<Member>& current_members) const;
  std::vector<Option> list_options(const std::vector<Member>& current_members) const;
  // Indexes into `options`, in ascending order.
  std::vector<std::size_t> select_options(const std::vector<Option>& options) const;
  void monitor_options(const std::vector<Option>& options, const std::vector<std::size_t>& selection);

  Context& context_;
  LogNode local_node_;
  std::vector<LogNode> candidates_;
  std::vector<Peer*> candidate_peers_;  // In the same order.
};

}  // namespace hst::replication
