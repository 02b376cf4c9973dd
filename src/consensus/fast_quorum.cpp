#include "consensus/fast_quorum.h"

namespace hst::replication {

Duration FastQuorum::get_late_commit_time() const { return 2 * usual_commit_time_; }

void FastQuorum::handle_commit(std::uint64_t commit_index, const Supporters& supporters, TimePoint now) {
  for (std::size_t slot = 0; slot < kMaxMemberCount; ++slot)
    standby_slots_[slot] = supporters[slot] == Incarnation{};
  std::optional<Duration> sample;
  for (; !uncommitted_.empty() && uncommitted_.front().end_index <= commit_index; uncommitted_.pop_front())
    sample = now - uncommitted_.front().append_time;
  if (!sample) return;
  if (usual_commit_time_ == 0s) usual_commit_time_ = std::min(*sample, kRaceInterval);
  // A late commit must not delay the reaction to the next one by much.
  usual_commit_time_ += (std::min(*sample, get_late_commit_time()) - usual_commit_time_) / 8;
}

TimePoint FastQuorum::get_send_time(std::size_t slot, TimePoint last_send_time) const {
  if (!standby_slots_[slot]) return core::kImmediately;
  if (uncommitted_.empty()) return kNever;
  if (uncommitted_.back().append_time >= last_send_time + kRaceInterval) return core::kImmediately;
  return uncommitted_.front().append_time + get_late_commit_time();
}

}  // namespace hst::replication
