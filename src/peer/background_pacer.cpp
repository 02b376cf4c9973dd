#include "peer/background_pacer.h"

#include <cmath>

namespace hst::core {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

// Wake-ups and batches add almost this much to an RTT without any queue.
constexpr Duration kTargetDelay = 3ms;
constexpr Duration kMinRateInterval = 10ms;
constexpr double kIncreaseGain = 1.125;
constexpr double kDecreaseGain = 0.75;
// The minimum share, so that a repair also ends during an overload or beside another program's queue.
constexpr double kMinBackgroundRate = 500e3;
constexpr double kMinPeakShare = 1.0 / 16;
constexpr Duration kPeakHalfLife = 10s;
// Without a standing queue in the network, the minimum is this multiple of the other bytes that the endpoint
// receives. Those include the growth of its logs, so a backlog also ends on saturated cores.
constexpr double kMinInputShare = 1.25;
constexpr Duration kInputHalfLife = 250ms;
// A process that waits for a core causes such delays too, but not in every sample for that long.
constexpr Duration kMinNetworkQueueDelay = 12ms;
constexpr Duration kMinNetworkQueueDuration = 100ms;
// Each attempt to reach that share on a full uplink builds such a queue again.
constexpr Duration kShareRetryDelay = 10s;
// After a pause of this length, the rate is measured again.
constexpr Duration kMaxIdleTime = 1s;
// An order waits for at most one turn.
constexpr Duration kTurnDuration = 1ms;
constexpr Duration kMaxLateTurnDuration = 32ms;  // Several time slices of other processes.
constexpr std::size_t kMinBackgroundTurnSize = 4 * kBaseDatagramSize;
// A sender with this much is limited by its own path or receiver.
constexpr std::size_t kMaxUnsentSize = 128 << 10;

}  // namespace

std::size_t BackgroundPacer::acquire_bytes(Connection& connection, std::size_t size) {
  const ConnectionHandle handle = connection.get_handle();
  const std::size_t unsent_size = connection.get_stream().get_send_buffer().get_unsent_range().get_size();
  std::size_t granted_size = std::min(
      {size, connection.get_send_capacity(), kMaxUnsentSize - std::min(unsent_size, kMaxUnsentSize)});
  update_rate();
  measure_progress(handle, connection.get_stream());
  if (granted_size > 0) {
    const std::size_t usable_size = granted_size;
    granted_size = 0;
    if (const auto grant = grants_.find(handle); grant != grants_.end() && grant->second > 0) {
      granted_size = std::min(usable_size, grant->second);
      if ((grant->second -= granted_size) == 0) grants_.erase(grant);
    } else if (waiters_.empty() && context_.now >= send_time_) {
      granted_size = std::min(usable_size, get_turn_size(kTurnDuration));
      charge_bytes(granted_size, kTurnDuration);
    }
    if (granted_size < usable_size) {
      interval_.is_rate_limited = true;
      if (grants_.try_emplace(handle, 0).second) waiters_.push_back(handle);
    }
  }
  if (granted_size < size) (void)connection.request_writable();
  return granted_size;
}

PeerNetwork::BackgroundTurn BackgroundPacer::take_turn(Connection& connection, std::size_t max_size) {
  update_rate();
  measure_progress(connection.get_handle(), connection.get_stream());
  if (connection.get_stream().get_send_buffer().get_unsent_range().get_size() >= kMaxUnsentSize)
    return {0, kTurnDuration};
  interval_.is_rate_limited = true;
  const std::size_t size = charge_awaited_turn(max_size);
  return {size, std::max(send_time_, context_.now) - context_.now};
}

void BackgroundPacer::grant_due_turns() {
  if (context_.now < get_deadline()) return;
  // A grant is for the event that announces it. That of a closed connection would otherwise stay for good.
  if (grants_.size() > 2 * waiters_.size())
    absl::erase_if(grants_, [](const auto& grant) { return grant.second > 0; });
  while (context_.now >= get_deadline()) {
    const ConnectionHandle handle = waiters_.front();
    waiters_.pop_front();
    Connection* connection = table_.find(handle);
    if (connection == nullptr) {
      grants_.erase(handle);
      continue;
    }
    grants_[handle] = charge_awaited_turn(kMaxUnsentSize);
    (void)connection->request_writable();
    connection->handle_capacity_growth();
    context_.schedule(handle);
  }
}

void BackgroundPacer::measure_progress(ConnectionHandle handle, const Stream& stream) {
  const Progress progress{stream.get_send_buffer().get_saved_offset(), context_.now};
  const StreamOffset earlier_offset =
      std::exchange(progress_.try_emplace(handle, progress).first->second, progress).saved_offset;
  if (progress.saved_offset == earlier_offset) return;  // The latest RTT may be stale.
  interval_.delivered_size += progress.saved_offset - earlier_offset;
  const Duration base_rtt = stream.get_min_rtt();
  const Duration rtt_excess = stream.get_latest_rtt() - base_rtt - base_rtt / 8;
  const Duration network_delay = rtt_excess - stream.get_peer_queue_delay() - context_.queue_delay;
  network_queue_time_ =
      network_delay < kMinNetworkQueueDelay ? kNever : std::min(network_queue_time_, context_.now);
  if (network_queue_time_ <= context_.now - kMinNetworkQueueDuration)
    share_start_time_ = context_.now + kShareRetryDelay;
  const Duration delay = std::max({rtt_excess, stream.get_peer_queue_delay(), context_.queue_delay});
  if (delay >= interval_.min_delay) return;
  interval_.min_delay = delay;
  interval_.rtt = stream.get_latest_rtt();
}

void BackgroundPacer::update_rate() {
  const Duration elapsed_time = context_.now - interval_.start_time;
  const bool is_idle = elapsed_time > kMaxIdleTime + 2 * interval_.rtt;
  // A change of the rate shows in the samples one RTT later.
  if (!is_idle && (interval_.delivered_size == 0 || elapsed_time < kMinRateInterval + interval_.rtt)) return;
  const std::uint64_t input_size = context_.statistics.bytes_received - background_input_size_;
  const Interval interval = std::exchange(interval_, {context_.now, input_size});
  const double previous_rate = rate_;
  absl::erase_if(progress_,
                 [&](const auto& entry) { return context_.now - entry.second.time > kMaxIdleTime; });
  const double delivery_rate =
      static_cast<double>(interval.delivered_size) / FractionalSeconds{elapsed_time}.count();
  peak_rate_ = std::max(peak_rate_ * std::exp2(-FractionalSeconds{elapsed_time} / kPeakHalfLife),
                        std::min(delivery_rate, rate_));
  if (is_idle) {
    rate_ = kInitialRate;
    is_starting_ = true;
  } else if (interval.min_delay > kTargetDelay) {
    rate_ = kDecreaseGain * std::min(rate_, delivery_rate);
    is_starting_ = false;
  } else if (interval.is_rate_limited) {
    // The delivery rate stops at the uplink's, before the delay shows.
    const double gain = is_starting_ ? 2 : kIncreaseGain;
    rate_ = std::clamp(gain * kIncreaseGain * delivery_rate, rate_, gain * rate_);
  }
  const double input_rate =
      (static_cast<double>(input_size) - static_cast<double>(interval.start_input_size)) /
      FractionalSeconds{elapsed_time}.count();
  input_rate_ =
      std::lerp(input_rate, input_rate_, std::exp2(-FractionalSeconds{elapsed_time} / kInputHalfLife));
  // The rate approaches that share no faster than it grows otherwise.
  const double min_rate = is_idle || context_.now < share_start_time_
                              ? 0
                              : std::min(kMinInputShare * input_rate_,
                                         (network_queue_time_ == kNever ? kIncreaseGain : 1) * previous_rate);
  rate_ = std::max({rate_, min_rate, kMinBackgroundRate, kMinPeakShare * peak_rate_});
}

std::size_t BackgroundPacer::get_turn_size(Duration duration) const {
  const double size = rate_ * FractionalSeconds{duration}.count();
  return std::clamp(static_cast<std::size_t>(size), kMinBackgroundTurnSize, kMaxUnsentSize);
}

// The orders of a loop that wakes up late have waited as long as the longer turn takes.
std::size_t BackgroundPacer::charge_awaited_turn(std::size_t max_size) {
  const Duration duration = context_.now - std::clamp(send_time_, context_.now - kMaxLateTurnDuration,
                                                      context_.now - kTurnDuration);
  const std::size_t size = std::min(max_size, get_turn_size(duration));
  charge_bytes(size, duration);
  return size;
}

void BackgroundPacer::charge_bytes(std::size_t size, Duration max_credit) {
  send_time_ = std::max(send_time_, context_.now - max_credit) +
               std::chrono::ceil<Duration>(FractionalSeconds{static_cast<double>(size) / rate_});
}

}  // namespace hst::core
