#pragma once

#include "ownership/ownership_table.h"

namespace hst::replication {

// The only ownership that may continue `row`. A resume or takeover is recorded only after the target of a
// handoff was fenced before its activation, so it supersedes that.
inline std::optional<Successor> find_possible_successor(const OwnershipRow& row) {
  if (row.successor) return *row.successor;
  if (!row.session || row.session->handoff_target.empty()) return std::nullopt;
  Successor target;
  core::Reader(row.session->handoff_target).read(target);
  return target;
}

}  // namespace hst::replication
