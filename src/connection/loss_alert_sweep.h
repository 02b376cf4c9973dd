#pragma once

#include <optional>
#include <utility>

#include "wire/packet_header.h"

namespace hst::core {

// Visits all routes a few times after the onset of heavy loss, so that each quiet client gets a LOSS_RATE.
// Received packets drive it, which bounds the additional load by a share of the present one.
class LossAlertSweep {
 public:
  // Call it for each received packet, with SharedLoss::get_alert_number(). Returns the route to visit, if
  // any.
  std::optional<Route> poll_route(std::uint8_t alert_number, std::size_t route_count) {
    if (std::exchange(alert_number_, alert_number) != alert_number) start_sweep(kSweepCount);
    if (remaining_sweep_count_ == 0 || ++packet_count_ % kPacketsPerRoute != 0) return std::nullopt;
    if (next_route_ < route_count) return next_route_++;
    start_sweep(remaining_sweep_count_ - 1);
    return std::nullopt;
  }
  // A connection sends one packet whenever it changes.
  std::uint8_t get_sweep_number() const { return sweep_number_; }

 private:
  // At 30% loss, 97% of the clients receive one of the packets.
  static constexpr int kSweepCount = 3;
  static constexpr unsigned kPacketsPerRoute = 4;

  void start_sweep(int remaining_sweep_count) {
    remaining_sweep_count_ = remaining_sweep_count;
    next_route_ = 0;
    if (remaining_sweep_count > 0) ++sweep_number_;
  }

  Route next_route_ = 0;
  unsigned packet_count_ = 0;
  int remaining_sweep_count_ = 0;
  std::uint8_t alert_number_ = 0;
  std::uint8_t sweep_number_ = 0;
};

}  // namespace hst::core
