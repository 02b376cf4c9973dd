#include "loss_recovery/loss_recovery.h"

namespace hst::core {
namespace {

// IP, UDP and HST headers, which dominate the load of a thin stream.
constexpr std::uint32_t kPacketOverhead = 60;
constexpr Duration kMinReorderingWindow = 250us;

}  // namespace

void LossRecovery::handle_sent(TimePoint now, const Segment& segment, TrafficKind kind) {
  const auto size = static_cast<std::uint32_t>(segment.range.get_size());
  TrainPosition position = 4 * segment.datagram_size >= 3 * std::size_t{train_first_size_}
                               ? TrainPosition::kLater
                               : TrainPosition::kSmaller;
  if (std::exchange(last_send_time_, now) != now && !segment.is_copy) {
    position = TrainPosition::kFirst;
    train_first_size_ = static_cast<std::uint16_t>(segment.datagram_size);
  }
  packets_.push_back(
      {segment.number, now, segment.range.begin, size, segment.size_class, segment.is_message, position});
  message_packet_count_ += segment.is_message ? 1 : 0;
  bytes_in_flight_ += size + kPacketOverhead;
  congestion_.handle_sent(now, size + kPacketOverhead, bytes_in_flight_, kind, rtt_);
}

bool LossRecovery::handle_sack(TimePoint now, const Acknowledgement& acknowledgement, const SackFrame* frame,
                               Duration host_delay, SentRanges& ranges) {
  if (bytes_in_flight_ == 0) return false;
  const std::size_t earlier_bytes_in_flight = bytes_in_flight_;
  const SentPacket* latest = nullptr;
  PacketNumber cursor = acknowledgement.run_end;
  const auto apply_step = [&](RangeStep step) {
    const PacketNumber end = cursor - std::min<std::uint64_t>(step.gap, cursor.get_value());
    cursor = end - std::min<std::uint64_t>(step.length, end.get_value());
    auto* packet = std::partition_point(packets_.begin() + first_index_, packets_.end(),
                                        [&](const SentPacket& sent) { return sent.number < cursor; });
    for (; packet != packets_.end() && packet->number < end; ++packet) {
      if (!packet->is_in_flight) continue;
      remove_from_flight(now, *packet, /*is_lost=*/false);
      black_hole_detector_.handle_sacked(packet->number, packet->size_class);
      ranges.mark_received(packet->get_range());
      if (latest == nullptr || packet > latest) latest = packet;
    }
  };
  apply_step({0, acknowledgement.run_length});
  if (frame != nullptr) std::for_each(frame->steps.begin(), frame->steps.end(), apply_step);
  if (latest == nullptr) return false;

  const bool had_queue = rtt_.has_queue();
  if (latest->number + 1 == acknowledgement.run_end && acknowledgement.delay < Acknowledgement::kMaxDelay) {
    add_rtt_sample(now, now - latest->time - acknowledgement.delay);
  }
  const Duration network_rtt = std::max(rtt_.get_latest() - host_delay, rtt_.get_minimum());
  if ((had_queue && host_delay == 0s) || rtt_.has_queue(network_rtt)) mark_queued_packets(*latest);
  sacked_end_ = std::max(sacked_end_, latest->number + 1);
  congestion_.handle_delivered(now, earlier_bytes_in_flight - bytes_in_flight_, latest->time, network_rtt,
                               !allows_redundancy(), rtt_);
  detect_losses(now, ranges);
  is_congested_ = congestion_detector_.is_congested(now);
  // The losses so far were the senders' own, and justify no redundancy later either.
  if (!allows_redundancy()) loss_estimator_ = {};
  return true;
}

void LossRecovery::add_rtt_sample(TimePoint now, Duration sample) {
  // The floor rises by about 1 ms in each second, so that a longer route stops counting as a queue.
  const Duration drift = now.time_since_epoch() / 1024;
  if (rtt_floor_ == Duration::max()) rtt_floor_ = rtt_.get_minimum() - drift;
  rtt_.add_sample(sample);
  rtt_floor_ = std::min(rtt_floor_, rtt_.get_latest() - drift);
  base_rtt_ = rtt_floor_ + drift;
}

void LossRecovery::add_to_train(TimePoint now, TrainPosition position, bool is_lost) {
  if (position == TrainPosition::kLater) is_train_last_lost_ = is_lost;
  if (position != TrainPosition::kFirst) return;
  if (is_train_first_lost_ != is_train_last_lost_) {
    std::uint8_t& count =
        is_train_last_lost_ ? train_losses_.last_lost_count : train_losses_.first_lost_count;
    count = std::min(count + 1, UINT8_MAX);
    congestion_detector_.add_trains(now, {is_train_first_lost_, is_train_last_lost_});
  }
  is_train_first_lost_ = is_train_last_lost_ = is_lost;
}

void LossRecovery::mark_queued_packets(const SentPacket& latest) {
  for (auto index = &latest - packets_.data(); index > 0 && packets_[index - 1].number >= sacked_end_;
       --index)
    packets_[index - 1].has_met_queue = true;
}

void LossRecovery::detect_losses(TimePoint now, SentRanges& ranges) {
  for (; first_index_ < packets_.size(); ++first_index_) {
    SentPacket& packet = packets_[first_index_];
    if (packet.is_in_flight && now < get_loss_deadline()) break;
    add_to_train(now, packet.position, /*is_lost=*/packet.is_in_flight);
    if (!packet.is_in_flight) continue;
    remove_from_flight(now, packet, /*is_lost=*/true);
    black_hole_detector_.handle_lost(packet.number, packet.size_class);
    ranges.mark_lost(packet.get_range());
    congestion_.handle_lost(packet.size + kPacketOverhead, packet.time, packet.has_met_queue);
  }
  if (first_index_ == packets_.size()) {
    HST_CHECK(bytes_in_flight_ == 0, "bytes_in_flight={} without a packet in flight", bytes_in_flight_);
    packets_.clear();
    first_index_ = 0;
  } else if (first_index_ > packets_.size() / 2) {
    packets_.erase(packets_.begin(), packets_.begin() + std::exchange(first_index_, 0));
  }
}

TimePoint LossRecovery::get_loss_deadline() const {
  // A packet is lost once a later one has arrived and reordering no longer explains its absence.
  if (packets_.empty() || packets_[first_index_].number >= sacked_end_) return kNever;
  const Duration rtt = std::max(rtt_.get_smoothed(), rtt_.get_latest());
  return packets_[first_index_].time + rtt + std::max(rtt / (is_fec_active_ ? 3 : 8), kMinReorderingWindow);
}

PathEstimate LossRecovery::estimate_path(Duration rtt) const {
  // The same window on a much shorter path would multiply the send rate.
  const double scale = std::min(1.0, 2.0 * rtt / rtt_.get_smoothed());
  const auto window = static_cast<std::uint32_t>(scale * congestion_.get_measured_window());
  PathEstimate estimate{rtt, window};
  loss_estimator_.export_state(estimate);
  return estimate;
}

void LossRecovery::remove_from_flight(TimePoint now, SentPacket& packet, bool is_lost) {
  packet.is_in_flight = false;
  bytes_in_flight_ -= packet.size + kPacketOverhead;
  message_packet_count_ -= packet.is_message ? 1 : 0;
  if (!is_peer_overloaded_) loss_estimator_.add_packet(now, is_lost);
}

}  // namespace hst::core
