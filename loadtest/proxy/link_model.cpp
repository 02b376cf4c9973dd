#include "loadtest/proxy/link_model.h"

#include <cmath>

namespace hst::proxy {
namespace {

using Seconds = std::chrono::duration<double>;

bool draw_event(double probability, RandomGenerator& random) {
  return probability > 0 && std::uniform_real_distribution<>{}(random) < probability;
}

Duration draw_delay(scenario::Range<Duration> range, RandomGenerator& random) {
  if (range.min == range.max) return range.min;
  return Duration{std::uniform_int_distribution{range.min.count(), range.max.count()}(random)};
}

}  // namespace

bool BurstProcess::is_in_burst(const scenario::BurstLoss& parameters, TimePoint now,
                               RandomGenerator& random) {
  if (parameters.loss == 0 || parameters.duration == Duration::zero()) return false;
  if (parameters.interval == Duration::zero()) return true;
  const double start_rate = 1 / Seconds{parameters.interval}.count();
  const double end_rate = 1 / Seconds{parameters.duration}.count();
  double probability = start_rate / (start_rate + end_rate);
  if (sample_time_) {
    // The probability decays exponentially from the last observed state to its stationary value.
    now = std::max(now, *sample_time_);
    const double correlation = std::exp(-(start_rate + end_rate) * Seconds{now - *sample_time_}.count());
    probability += ((is_in_burst_ ? 1 : 0) - probability) * correlation;
  }
  sample_time_ = now;
  is_in_burst_ = draw_event(probability, random);
  return is_in_burst_;
}

std::optional<TimePoint> Bottleneck::enqueue_packet(const scenario::Link& link, std::size_t size,
                                                    TimePoint now) {
  if (link.bandwidth == 0) return now;
  const auto get_transmission_time = [&](std::size_t byte_count) {
    return std::chrono::round<Duration>(Seconds{8 * static_cast<double>(byte_count) / link.bandwidth});
  };
  const TimePoint end_time = std::max(now, idle_time_) + get_transmission_time(size);
  // An idle transmitter accepts any packet, even one that is larger than the queue.
  if (idle_time_ > now && end_time - now > get_transmission_time(link.queue_size)) return std::nullopt;
  idle_time_ = end_time;
  return end_time;
}

DeliveryTimes transmit_packet(const LinkDirection& direction, std::size_t size, TimePoint now,
                              RandomGenerator& random) {
  const scenario::Link& link = direction.link;
  if (link.mtu != 0 && size > link.mtu) return {};
  // Loss follows the bottleneck, so a lost packet has used bandwidth.
  const std::optional<TimePoint> send_time = direction.bottleneck.enqueue_packet(link, size, now);
  if (!send_time) return {};
  const bool is_in_burst = direction.burst_process.is_in_burst(link.burst_loss, now, random);
  if (draw_event(is_in_burst ? link.burst_loss.loss : link.loss, random)) return {};

  TimePoint time = *send_time + direction.base_rtt / 2 + draw_delay({Duration::zero(), link.jitter}, random);
  if (draw_event(link.reordering, random)) time += draw_delay(link.reorder_delay, random);
  if (draw_event(link.duplication, random)) return {time, time + draw_delay(link.duplicate_delay, random)};
  return {time};
}

}  // namespace hst::proxy
