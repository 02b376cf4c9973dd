#pragma once

#include <optional>
#include <vector>

#include "hst/types.h"

namespace hst::sim {

// The server side of a connection at the end of one batch of records.
struct SessionSnapshot {
  std::uint64_t consumed_offset = 0;
  std::uint64_t written_offset = 0;
  bool is_finished = false;
  // Of the recorded checkpoint and changes. Empty if they are older than the three fields above.
  std::optional<std::uint64_t> state_digest;
};

// The snapshots at which a connection's log may end: the last that a store reported as committed, and all
// that were submitted since.
class SnapshotHistory {
 public:
  // Returns the sequence number of `snapshot`.
  std::uint64_t append_snapshot(const SessionSnapshot& snapshot);
  // Requires that no later snapshot has been committed.
  const SessionSnapshot& commit_snapshot(std::uint64_t sequence_number);
  bool has_uncommitted_snapshot() const { return snapshots_.size() > 1; }
  bool has_consumed_offset(std::uint64_t consumed_offset) const;
  // Compares all fields but `is_finished`. Returns null if none matches.
  const SessionSnapshot* find_snapshot(const SessionSnapshot& expected) const;
  // Removes the snapshots that a fence at `consumed_offset` excludes.
  void apply_fence(std::uint64_t consumed_offset);

 private:
  std::vector<SessionSnapshot> snapshots_{1};
  std::uint64_t first_sequence_number_ = 0;
};

// The digest of a state that consists of `previous_digest`'s records and `record`, or of the checkpoint
// `record` if `previous_digest` is 0. An empty record changes no digest.
std::uint64_t extend_state_digest(std::uint64_t previous_digest, ByteView record);

}  // namespace hst::sim
