#include "connection/batch_pacer.h"

namespace hst::core {
namespace {

// These bytes cost as much CPU as their commit. Waiting for more could save less than half.
constexpr std::size_t kFullSize = std::size_t{256} << 10;
// Each uncommitted batch adds the time of an ordinary commit to the interval. Such commits therefore follow
// each other, those between distant servers overlap, and batches grow while any member waits for a core.
constexpr Duration kIntervalPerUncommittedBatch = 1ms;

}  // namespace

TimePoint BatchPacer::get_submit_time(std::size_t size, std::size_t uncommitted_count) const {
  if (size >= kFullSize) return kImmediately;
  if (fixed_interval_) return is_expedited_ ? kImmediately : last_submit_time_ + *fixed_interval_;
  const Duration interval = static_cast<Duration::rep>(uncommitted_count) * kIntervalPerUncommittedBatch;
  // A single handoff never waits, but a drain cannot start a commit for each.
  return (is_expedited_ ? last_expedited_time_ : last_submit_time_) + interval;
}

}  // namespace hst::core
