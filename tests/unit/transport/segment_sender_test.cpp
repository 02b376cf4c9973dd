// What one sender transmits, and when, at 30% loss.
#include "stream/segment_sender.h"

#include <gtest/gtest.h>

namespace hst::core {
namespace {

constexpr std::size_t kMessageSize = 100;

class SegmentSenderTest : public testing::Test {
 protected:
  void start_sender(StreamRole role, Duration rtt) {
    buffer_.raise_limit(StreamOffset{1 << 20});
    sender_.emplace(role, PathEstimate{rtt, 0, encode_loss_rate(0.3), {300, 1000}}, kBaseDatagramSize,
                    Capabilities{}, buffer_);
  }

  // Returns the offsets of the segments that are sent within `duration`.
  std::vector<std::uint64_t> run_for(Duration duration) {
    std::vector<std::uint64_t> offsets;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100us) {
      sender_->handle_timeout(now_, buffer_);
      while (sender_->get_send_time(buffer_) <= now_) {
        if (const std::optional<Segment> segment = send_packet())
          offsets.push_back(segment->offset.get_value());
      }
    }
    return offsets;
  }

  std::optional<Segment> send_packet() {
    std::array<std::uint8_t, kBaseDatagramSize> frames{};
    OutgoingPacket packet(frames);
    packet.header.number = std::exchange(next_number_, next_number_ + 1);
    sender_->fill_packet(now_, packet, /*is_reply=*/false, buffer_);
    return packet.header.segment;
  }

  // SACKs only the packet before `run_end`.
  void acknowledge_packet(PacketNumber run_end, StreamOffset saved_offset = {}) {
    Packet packet;
    packet.header.acknowledgement = {.saved_offset = saved_offset, .run_end = run_end, .run_length = 1};
    sender_->handle_feedback(now_, packet, buffer_);
  }

  void write_message(std::size_t size = kMessageSize) { buffer_.write(Bytes(size)); }

  BufferBudget budget_{.quota = {.limit = 1 << 20}};
  SendBuffer buffer_{1 << 20, budget_};
  std::optional<SegmentSender> sender_;
  TimePoint now_{1s};
  PacketNumber next_number_;
};

TEST_F(SegmentSenderTest, RetransmissionAfterACopyHasItsOwnCopy) {
  start_sender(StreamRole::kPeerLink, 1ms);
  for (int index = 0; index < 2; ++index) {
    write_message(1000);
    ASSERT_EQ(run_for(500us).size(), 2);
  }
  run_for(1ms);
  acknowledge_packet(next_number_);
  EXPECT_EQ(run_for(1ms), (std::vector<std::uint64_t>{0, 0}));
}

TEST_F(SegmentSenderTest, EveryPacketRepeatsTheUnreceivedBytes) {
  start_sender(StreamRole::kClient, 30ms);
  write_message();
  run_for(20ms);
  EXPECT_EQ(send_packet().value_or(Segment{StreamOffset{1}}).offset, StreamOffset{0});
  write_message();
  EXPECT_EQ(run_for(100us).at(0), 0);
}

TEST_F(SegmentSenderTest, ProgressOnEarlierBytesDoesNotPostponeTheLossProbe) {
  start_sender(StreamRole::kClient, 30ms);
  write_message();
  run_for(20ms);
  const PacketNumber first_message_end = next_number_;
  write_message();
  run_for(25ms);
  const TimePoint deadline = sender_->get_timeout_deadline();
  acknowledge_packet(first_message_end, StreamOffset{kMessageSize});
  EXPECT_LE(sender_->get_timeout_deadline(), deadline);
}

TEST_F(SegmentSenderTest, LinkProbesBeforeTheTimeoutThatOneSlowAnswerHasRaised) {
  start_sender(StreamRole::kPeerLink, 1ms);
  for (const Duration rtt : {Duration{20ms}, Duration{1ms}}) {
    write_message();
    run_for(100us);
    now_ += rtt;
    acknowledge_packet(next_number_, buffer_.get_sent_offset());
  }
  ASSERT_GT(sender_->get_timeout().get_initial(), 15ms);
  write_message();
  run_for(1ms);
  EXPECT_FALSE(run_for(5ms).empty());
}

TEST_F(SegmentSenderTest, ReportedPeakDelayDoesNotEndTheCopiesOfALinkWithoutAQueue) {
  start_sender(StreamRole::kPeerLink, 1ms);
  sender_->set_local_queue_delay(20ms);
  write_message();
  EXPECT_EQ(run_for(1ms).size(), 2);
}

}  // namespace
}  // namespace hst::core
