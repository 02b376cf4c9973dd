#pragma once

#include "hst/control.h"

namespace hst {

// What the nodes report of their views to a tool, whose own copy of the directory file may be stale or
// absent.
class DirectoryReports {
 public:
  // `status` answers a StatusRequest with lists_key_revocations.
  void add_report(const std::string& node_name, const NodeStatus& status) { reports_[node_name] = status; }
  void remove_report(const std::string& node_name) { reports_.erase(node_name); }
  std::size_t count_reports() const { return reports_.size(); }

  // Whether most of `node_count` nodes list the same keys, so that further reports cannot change the result.
  bool has_key_majority(std::size_t node_count) const;
  // The keys that at least half of the reports list. A revoked node may omit its own and list those of
  // others.
  std::set<std::string> select_key_revocations() const;
  // Returns `state` with each mark, override and revoked account as most of the reported directories have it.
  DirectoryState select_state(DirectoryState state) const;
  // The accounts that have an override in any of the reported directories.
  std::set<std::string> list_overridden_accounts() const;

 private:
  std::map<std::string, NodeStatus> reports_;
};

}  // namespace hst
