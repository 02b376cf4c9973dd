#include "connection/batch_pacer.h"

namespace hst::core {
namespace {

// The mean wait is then 3% of the client's round trip.
constexpr int kIntervalsPerRtt = 16;
// A commit on three nodes costs as much CPU as this many orders, or bytes, cost by themselves. Waiting for
// more could save less than half.
constexpr std::size_t kFullWaiterCount = 16;
constexpr std::size_t kFullSize = std::size_t{256} << 10;
// Each uncommitted batch adds the time of an ordinary commit to the interval. Such commits therefore follow
// each other, those between distant servers overlap, and batches grow while the members lack CPU.
constexpr Duration kIntervalPerUncommittedBatch = 1ms;

}  // namespace

void BatchPacer::add_waiter(Duration rtt) {
  open_batch_.client_interval = std::min(open_batch_.client_interval, rtt / kIntervalsPerRtt);
  ++open_batch_.waiter_count;
}

TimePoint BatchPacer::get_submit_time(std::size_t size, std::size_t uncommitted_count) const {
  if (size >= kFullSize) return kImmediately;
  if (fixed_interval_) return open_batch_.is_expedited ? kImmediately : last_submit_time_ + *fixed_interval_;
  const Duration load_interval = static_cast<Duration::rep>(uncommitted_count) * kIntervalPerUncommittedBatch;
  // A single handoff never waits, but a drain cannot start a commit for each.
  if (open_batch_.is_expedited) return last_expedited_time_ + load_interval;
  const bool is_full = open_batch_.waiter_count >= kFullWaiterCount;
  return last_submit_time_ + (is_full ? load_interval : std::max(load_interval, open_batch_.client_interval));
}

}  // namespace hst::core
