#pragma once

#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "base/timers.h"

namespace hst::core {

// In the order of their service. kControl is handled on arrival.
enum class TrafficClass : std::uint8_t { kQuery, kEstablished, kInProgress, kNewHandshake, kControl };
inline constexpr std::array kQueuedClasses{TrafficClass::kQuery, TrafficClass::kEstablished,
                                           TrafficClass::kInProgress, TrafficClass::kNewHandshake};

// A deficit round robin over the classes of received datagrams, by measured CPU time (protocol.md,
// "Scheduler"). A round ends with each transmission, so time that a class leaves unused shortens the round.
class WorkScheduler {
 public:
  explicit WorkScheduler(std::function<Duration()> cpu_clock) : cpu_clock_(std::move(cpu_clock)) {
    start_round();
  }

  void start_round() {
    for (std::size_t index = 0; index < kQuanta.size(); ++index)
      deficits_[index] = std::min(deficits_[index] + kQuanta[index], kQuanta[index]);
    last_cpu_time_.reset();
  }
  bool has_time(TrafficClass traffic_class) const {
    return deficits_[static_cast<std::size_t>(traffic_class)] > 0s;
  }
  void start_measurement() { last_cpu_time_ = cpu_clock_(); }
  // Charges the time since the previous reading of the clock in this round, if there is one.
  void charge_time(TrafficClass traffic_class) {
    const Duration cpu_time = cpu_clock_();
    deficits_[static_cast<std::size_t>(traffic_class)] -=
        cpu_time - std::exchange(last_cpu_time_, cpu_time).value_or(cpu_time);
  }

 private:
  // An order costs its handler and its reply about three times what its datagram costs. With a third of
  // their 3 ms, the queue therefore forms here, where it is measured and ordered. The last flight of a
  // handshake is as urgent, and new handshakes get less, so that the admitted ones finish first. Queries get
  // least, because all clients of an overloaded owner query its members, on whose commits it depends.
  static constexpr std::array<Duration, kQueuedClasses.size()> kQuanta{250us, 1ms, 1ms, 750us};

  std::function<Duration()> cpu_clock_;
  std::array<Duration, kQueuedClasses.size()> deficits_{};
  std::optional<Duration> last_cpu_time_;
};

}  // namespace hst::core
