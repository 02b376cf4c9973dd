#include "sim/simulator/snapshot_history.h"

#include <algorithm>

#include "sim/simulator/random.h"

namespace hst::sim {

std::uint64_t SnapshotHistory::append_snapshot(const SessionSnapshot& snapshot) {
  snapshots_.push_back(snapshot);
  return first_sequence_number_ + snapshots_.size() - 1;
}

const SessionSnapshot& SnapshotHistory::commit_snapshot(std::uint64_t sequence_number) {
  snapshots_.erase(snapshots_.begin(), snapshots_.begin() + (sequence_number - first_sequence_number_));
  first_sequence_number_ = sequence_number;
  return snapshots_.front();
}

bool SnapshotHistory::has_consumed_offset(std::uint64_t consumed_offset) const {
  return std::ranges::count(snapshots_, consumed_offset, &SessionSnapshot::consumed_offset) > 0;
}

const SessionSnapshot* SnapshotHistory::find_snapshot(const SessionSnapshot& expected) const {
  const auto match = std::ranges::find_if(snapshots_, [&](const SessionSnapshot& snapshot) {
    return snapshot.consumed_offset == expected.consumed_offset &&
           snapshot.written_offset == expected.written_offset &&
           snapshot.state_digest == expected.state_digest;
  });
  return match == snapshots_.end() ? nullptr : &*match;
}

void SnapshotHistory::apply_fence(std::uint64_t consumed_offset) {
  std::erase_if(snapshots_,
                [&](const SessionSnapshot& snapshot) { return snapshot.consumed_offset != consumed_offset; });
}

std::uint64_t extend_state_digest(std::uint64_t previous_digest, ByteView record) {
  if (record.empty()) return previous_digest;
  return mix_bits(previous_digest + std::hash<std::string_view>{}(to_text(record)));
}

}  // namespace hst::sim
