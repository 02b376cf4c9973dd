#include "connection/batch_pacer.h"

#include <algorithm>
#include <utility>

namespace hst::core {
namespace {

// These bytes cost as much CPU as their commit. Waiting for more could save less than half.
constexpr std::size_t kFullSize = std::size_t{256} << 10;
// Each uncommitted batch adds the time of an ordinary commit to the interval. Such commits therefore follow
// each other, those between distant servers overlap, and batches grow while any member waits for a core.
constexpr Duration kIntervalPerUncommittedBatch = 1ms;
// Without a limit, every saving would only make batches smaller. It adds half of this to the median latency
// of a busy node (journal/one-wakeup-per-commit.md).
constexpr Duration kTokenInterval = 1250us;
// Random arrivals at half the rate of the tokens almost never exhaust them.
constexpr int kMaxTokenCount = 8;

}  // namespace

void BatchPacer::handle_input(ConnectionId connection) {
  if (std::exchange(last_connection_, connection) != connection) ++connection_change_count_;
}

TimePoint BatchPacer::get_pause_end_time(std::size_t uncommitted_count) const {
  if (is_expedited_) return kImmediately;
  if (fixed_interval_) return last_submit_time_ + *fixed_interval_;
  // The end of a pause costs one wake-up, which pays off only if several orders arrive before it.
  return is_busy_ ? get_submit_time(/*size=*/0, uncommitted_count) : next_token_time_;
}

TimePoint BatchPacer::get_submit_time(std::size_t size, std::size_t uncommitted_count) const {
  if (size >= kFullSize) return kImmediately;
  if (fixed_interval_) return get_pause_end_time(uncommitted_count);
  const Duration interval = static_cast<Duration::rep>(uncommitted_count) * kIntervalPerUncommittedBatch;
  // A single handoff never waits, but a drain cannot start a commit for each.
  if (is_expedited_) return last_expedited_time_ + interval;
  return std::max(last_submit_time_ + interval, next_token_time_);
}

void BatchPacer::handle_submission(TimePoint now, std::size_t size) {
  if (is_expedited_) last_expedited_time_ = now;
  // The orders that have waited for a cutover follow it, and bulk data would overflow an unread socket.
  const bool is_paced = !is_expedited_ && size < kFullSize;
  is_busy_ = is_paced && connection_change_count_ > 1;
  if (!is_paced) {
    next_token_time_ = kImmediately;
  } else if (connection_change_count_ > 0) {
    // A sole connection takes no token: it may send its next order only after the reply.
    next_token_time_ =
        std::max(next_token_time_, now - (kMaxTokenCount - 1) * kTokenInterval) + kTokenInterval;
  }
  last_submit_time_ = now;
  is_expedited_ = false;
  connection_change_count_ = 0;
}

}  // namespace hst::core
