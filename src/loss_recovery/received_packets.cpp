#include "loss_recovery/received_packets.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxRangeCount = 256;
// Ranges that SACKs no longer report only serve to accept reordered packets.
constexpr std::size_t kMaxIdleRangeCount = 16;
constexpr std::uint8_t kSacksPerGeneration = 5;
constexpr std::size_t kMaxSackFrameSize = 400;

// An upper bound on the encoded size of a step.
std::size_t estimate_size(RangeStep step) { return step.gap < 0x80 && step.length < 0x80 ? 2 : 10; }

}  // namespace

void ReceivedPackets::insert(const PacketHeader& header, TimePoint now) {
  numbers_.insert({header.number, header.number + 1});
  if (numbers_.size() > kMaxRangeCount) forget_oldest_range();
  if (!header.segment) return;
  generation_begin_ = std::min(generation_begin_, header.number);
  if (header.number >= segment_end_) {
    segment_end_ = header.number + 1;
    segment_time_ = now;
  }
}

void ReceivedPackets::write_sack(OutgoingPacket& packet, TimePoint now) {
  Acknowledgement& acknowledgement = *packet.header.acknowledgement;
  acknowledgement.run_end = segment_end_;
  acknowledgement.delay = now - segment_time_;

  const PacketNumber report_begin = std::min(previous_generation_begin_, generation_begin_);
  PacketNumber cursor = segment_end_;
  SackFrame frame;
  std::size_t frame_size = 0;
  for (auto range = numbers_.rbegin(); range != numbers_.rend() && frame_size < kMaxSackFrameSize; ++range) {
    if (range->begin >= segment_end_) continue;
    if (range->end >= segment_end_) {
      acknowledgement.run_length = std::min(segment_end_ - range->begin, Acknowledgement::kMaxRunLength);
      cursor = segment_end_ - acknowledgement.run_length;
    }
    const Range<PacketNumber> part{std::max(range->begin, report_begin), std::min(range->end, cursor)};
    if (part.end <= report_begin || cursor - part.begin > UINT32_MAX) break;
    if (part.is_empty()) continue;
    frame.steps.push_back(
        {static_cast<std::uint32_t>(cursor - part.end), static_cast<std::uint32_t>(part.get_size())});
    frame_size += estimate_size(frame.steps.back());
    cursor = part.begin;
  }
  if (!frame.steps.empty()) packet.frames.write_tagged(frame);

  if (++generation_sack_count_ < kSacksPerGeneration) return;
  generation_sack_count_ = 0;
  previous_generation_begin_ = std::exchange(generation_begin_, segment_end_);
  while (numbers_.size() > kMaxIdleRangeCount && numbers_.front().end < previous_generation_begin_)
    forget_oldest_range();
}

void ReceivedPackets::forget_gaps() {
  while (numbers_.size() > 1 && numbers_.front().end < segment_end_) forget_oldest_range();
  numbers_.shrink_to_fit();
}

void ReceivedPackets::forget_oldest_range() {
  forgotten_end_ = numbers_.front().end;
  numbers_.erase({{}, forgotten_end_});
}

}  // namespace hst::core
