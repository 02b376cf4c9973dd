#pragma once

#include <memory>

#include "loss_recovery/rtt_estimator.h"

namespace hst::core {

enum class TrafficKind : std::uint8_t {
  kInteractive,
  kBulk,      // It has a large backlog, and competes with TCP.
  kInternal,  // Between servers, where a lasting delay means a busy host or another route.
};

// Sets the congestion window and the pacing rate from delay and delivered bytes, so that random loss does not
// slow a connection but a full queue does (protocol.md, "Congestion control").
class CongestionController {
 public:
  // `measured_window` is an earlier get_measured_window() for the same client.
  explicit CongestionController(std::uint32_t measured_window);
  ~CongestionController();
  CongestionController(CongestionController&&) noexcept;
  CongestionController& operator=(CongestionController&&) noexcept;

  // Zero if the window has never limited the sender.
  std::uint32_t get_measured_window() const;
  // The earliest time of the next packet; kNever while the window is full.
  TimePoint get_send_time(std::size_t bytes_in_flight) const {
    return bytes_in_flight < window_ ? burst_time_ : kNever;
  }

  // `bytes_in_flight` includes the packet.
  void handle_sent(TimePoint now, std::size_t size, std::size_t bytes_in_flight, TrafficKind kind,
                   const RttEstimator& rtt);
  void handle_lost(std::size_t size, TimePoint sent_time, bool has_met_queue);
  // `sent_time` is that of the latest packet among those delivered. `network_rtt` is the latest sample
  // without the hosts' queues. `is_congested` is the verdict of the CongestionDetector.
  void handle_delivered(TimePoint now, std::size_t size, TimePoint sent_time, Duration network_rtt,
                        bool is_congested, RttEstimator& rtt);

 private:
  struct Model;

  void finish_round(TimePoint now, RttEstimator& rtt);
  void compete_with_tcp(TimePoint now, double loss_rate);
  void start_due_measurement(const RttEstimator& rtt);
  void handle_delayed_round(double loss_rate, RttEstimator& rtt);

  std::uint32_t window_;
  std::uint32_t burst_size_ = 0;  // Bytes sent since burst_time_.
  TimePoint burst_time_ = kImmediately;
  std::unique_ptr<Model> model_;  // Created when the window first fills; most connections never need it.
};

}  // namespace hst::core
