#pragma once

#include "base/timers.h"
#include "wire/packet.h"

namespace hst::core {

// A packet's size: at most kBaseDatagramSize, between that and the confirmed size, or the confirmed size.
enum class SizeClass : std::uint8_t { kBase, kLarge, kFull };

// Notices that the path has begun to drop large packets. Small ones still arrive, so no timeout reveals it.
class BlackHoleDetector {
 public:
  void handle_sacked(PacketNumber number, SizeClass size_class) {
    if (size_class == SizeClass::kFull && number >= full_sacked_end_) {
      full_sacked_end_ = number + 1;
      loss_count_ = 0;
    }
  }
  void handle_lost(PacketNumber number, SizeClass size_class) {
    if (size_class != SizeClass::kBase && number >= full_sacked_end_) ++loss_count_;
  }
  // Returns true once for each detection.
  bool poll_detection() { return loss_count_ >= kLossThreshold && std::exchange(loss_count_, 0) > 0; }

 private:
  static constexpr int kLossThreshold = 6;

  PacketNumber full_sacked_end_;
  int loss_count_ = 0;
};

// Finds the largest datagram that the path carries, by trying the limit first and then bisecting.
class MtuSearch {
 public:
  explicit MtuSearch(std::size_t limit) : limit_(limit), candidate_(limit) {}

  std::size_t get_datagram_size() const { return confirmed_; }
  SizeClass classify_size(std::size_t size) const {
    if (size <= kBaseDatagramSize) return SizeClass::kBase;
    return size < confirmed_ ? SizeClass::kLarge : SizeClass::kFull;
  }

  bool is_probe_due(TimePoint now) const {
    return candidate_ >= confirmed_ + kMinGain && now >= next_probe_time_;
  }
  // Turns a packet without stream data into a probe.
  void write_probe(OutgoingPacket& packet, TimePoint next_probe_time) {
    packet.frames.write_tagged(MtuProbeFrame{candidate_});
    packet.padding_size = candidate_ - packet.get_size();
    next_probe_time_ = next_probe_time;
    if (++probe_count_ % kProbesPerCandidate == 0) candidate_ = (candidate_ + confirmed_) / 2;
  }
  void handle_ack(const MtuAckFrame& frame) {
    confirmed_ = std::clamp(frame.datagram_size, confirmed_, limit_);
  }
  // Starts again from the base size, because packets of the confirmed size no longer seem to arrive.
  void handle_black_hole() {
    if (confirmed_ > kBaseDatagramSize) *this = MtuSearch(limit_);
  }

 private:
  static constexpr int kMinGain = 32;
  // At 30% loss in each direction, all of them fail by chance in under 1% of searches.
  static constexpr int kProbesPerCandidate = 8;

  std::uint16_t limit_;
  std::uint16_t candidate_;
  std::uint16_t confirmed_ = kBaseDatagramSize;
  std::uint16_t probe_count_ = 0;
  TimePoint next_probe_time_ = kImmediately;
};

}  // namespace hst::core
