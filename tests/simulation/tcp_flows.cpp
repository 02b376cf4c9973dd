#include "tests/simulation/tcp_flows.h"

#include <cmath>
#include <cstring>

namespace hst::sim {

TcpFlow::TcpFlow(Testbed& testbed)
    : testbed_(testbed),
      receiver_(testbed.get_network().attach_host("tcp", /*is_server=*/true,
                                                  std::bind_front(&TcpFlow::schedule_ack, this))) {
  fill_window();
  restart_if_stalled();
}

void TcpFlow::schedule_ack(const Datagram& datagram) {
  std::uint64_t number = 0;
  std::memcpy(&number, datagram.bytes.data(), sizeof number);
  // The jitter keeps the flows from locking their phases.
  Scheduler& scheduler = testbed_.get_scheduler();
  ack_time_ =
      std::max(ack_time_, scheduler.get_time() + kRtt / 2 + scheduler.get_random().draw_duration(1ms));
  scheduler.schedule_at(ack_time_, [this, number] { handle_ack(number); });
}

void TcpFlow::handle_ack(std::uint64_t number) {
  ++delivered_count_;
  for (bool follows_loss = false; !segments_.empty() && segments_.front().number <= number;
       follows_loss = true) {
    if (segments_.front().number == number) handle_delivery(segments_.front(), follows_loss);
    segments_.pop_front();
  }
  fill_window();
}

void TcpFlow::fill_window() {
  while (!is_pacing_ && static_cast<double>(segments_.size() + 1) <= window_) {
    Bytes bytes(kSegmentSize);
    std::memcpy(bytes.data(), &sent_count_, sizeof sent_count_);
    segments_.push_back({sent_count_++, testbed_.get_time(), delivered_count_});
    Network& network = testbed_.get_network();
    network.send_datagram(testbed_.client.get_index(), network.get_public_address(receiver_), bytes);
    is_pacing_ = pacing_interval_ > 0s;
    if (!is_pacing_) continue;
    testbed_.get_scheduler().schedule_after(pacing_interval_, [this] {
      is_pacing_ = false;
      fill_window();
    });
  }
}

void TcpFlow::restart_if_stalled() {
  testbed_.get_scheduler().schedule_after(300ms, [this, earlier_count = delivered_count_] {
    if (delivered_count_ == earlier_count) {
      segments_.clear();
      handle_timeout();
      fill_window();
    }
    restart_if_stalled();
  });
}

void CubicFlow::handle_delivery(const Segment& segment, bool follows_loss) {
  if (segment.send_time <= loss_time_) return;
  if (follows_loss) {
    reduce_window(std::max(std::floor(0.7 * std::floor(window_)), 2.0));
  } else if (max_window_ == 0) {
    ++window_;
  } else {
    const double seconds = to_seconds(testbed_.get_time() - loss_time_) - recovery_seconds_;
    window_ += std::max(0.53, max_window_ + 0.4 * std::pow(seconds, 3) - window_) / window_;
  }
}

void CubicFlow::reduce_window(double window) {
  loss_time_ = testbed_.get_time();
  max_window_ = window_ < max_window_ ? 0.85 * window_ : window_;  // Fast convergence.
  window_ = window;
  recovery_seconds_ = std::cbrt(std::max(max_window_ - window_, 0.0) / 0.4);
}

void BbrFlow::handle_delivery(const Segment& segment, bool /*follows_loss*/) {
  constexpr std::array kCycleGains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
  constexpr double kStartGain = 2.89;
  constexpr std::size_t kStartRoundCount = 8;
  constexpr double kMinWindow = 4;
  const TimePoint now = testbed_.get_time();
  if (segment.send_time >= round_start_time_) {
    round_start_time_ = now;
    round_rates_[++round_count_ % round_rates_.size()] = 0;
  }
  double& round_rate = round_rates_[round_count_ % round_rates_.size()];
  round_rate = std::max(round_rate,
                        (delivered_count_ - segment.delivered_count) / to_seconds(now - segment.send_time));
  const double rate = std::ranges::max(round_rates_);

  const Duration age = now - start_time_;
  const bool is_starting = round_count_ < kStartRoundCount;
  const bool is_probing_rtt = age % 10s > 10s - 200ms;
  const double gain = is_starting ? kStartGain : kCycleGains[age / kRtt % kCycleGains.size()];
  pacing_interval_ = std::chrono::duration_cast<Duration>(1s / (gain * rate));
  window_ = kMinWindow + (is_probing_rtt ? 0 : (is_starting ? kStartGain : 2) * rate * to_seconds(kRtt));
}

}  // namespace hst::sim
