#include "examples/exchange/fill_outbox.h"

#include <gtest/gtest.h>

namespace exchange {
namespace {

class FillOutboxTest : public testing::Test {
 protected:
  static constexpr hst::ConnectionId kFirstConnection{1};
  static constexpr hst::ConnectionId kSecondConnection{2};

  void send_fill(std::string_view line) {
    outbox_.add_fill(line);
    outbox_.mark_sent(kFirstConnection);
  }

  void report_offsets(std::uint64_t saved_offset, std::uint64_t written_offset) {
    outbox_.remove_acknowledged_fills({.id = kFirstConnection,
                                       .saved_offset = hst::StreamOffset{saved_offset},
                                       .written_offset = hst::StreamOffset{written_offset}});
  }

  void run_checks(std::initializer_list<hst::ConnectionId> callers, int count = 1000) {
    for (int index = 0; index < count; ++index) {
      now_ += std::chrono::milliseconds{100};
      for (const hst::ConnectionId caller : callers) outbox_.requeue_abandoned_fills(caller, now_);
    }
  }

  FillOutbox outbox_;
  hst::TimePoint now_;
};

TEST_F(FillOutboxTest, NextOwnerResendsOnlyTheUnacknowledgedFills) {
  send_fill("fill 1 1 1 1\n");
  report_offsets(0, 13);
  send_fill("fill 2 1 1 2\n");
  report_offsets(13, 26);
  hst::Bytes state;
  hst::StateWriter writer(state);
  outbox_.write_state(writer);
  hst::StateReader reader(state);
  (outbox_ = {}).read_state(reader);
  run_checks({kSecondConnection});
  EXPECT_EQ(outbox_.get_unsent_fills(), "fill 2 1 1 2 resent\n");
}

TEST_F(FillOutboxTest, TimeWithoutASessionCountsForALostFill) {
  const hst::Bytes state = hst::encode_state(std::string{}, kFirstConnection, std::string{"fill 1 1 1 1\n"});
  hst::StateReader reader(state);
  outbox_.read_state(reader);
  now_ += std::chrono::seconds{80};
  run_checks({kSecondConnection}, 1);
  EXPECT_EQ(outbox_.get_unsent_fills(), "");
  now_ += std::chrono::seconds{10};
  run_checks({kSecondConnection}, 1);
  EXPECT_EQ(outbox_.get_unsent_fills(), "fill 1 1 1 1 resent\n");
}

TEST_F(FillOutboxTest, RunningSessionKeepsItsFillsThroughAStall) {
  send_fill("fill 1 1 1 1\n");
  now_ += std::chrono::minutes{2};
  run_checks({kSecondConnection, kFirstConnection});
  EXPECT_EQ(outbox_.get_unsent_fills(), "");
  report_offsets(13, 13);
  EXPECT_FALSE(outbox_.has_unacknowledged_fills());
}

TEST_F(FillOutboxTest, PausedTerminalDelaysNoLogoffAndKeepsItsFillsThroughAMove) {
  send_fill("fill 1 1 1 1\n");
  run_checks({kSecondConnection, kFirstConnection});
  EXPECT_FALSE(outbox_.has_fills_for(kSecondConnection));
  run_checks({kSecondConnection}, 300);
  EXPECT_EQ(outbox_.get_unsent_fills(), "");
}

TEST_F(FillOutboxTest, EndOfAConnectionResendsOnlyTheFillsInItsUnsavedBytes) {
  for (const auto& [unsaved_size, expected_fills] : std::map<std::uint64_t, std::string>{
           {0, ""}, {13, "fill 2 1 1 2 resent\n"}, {14, "fill 1 1 1 1 resent\nfill 2 1 1 2 resent\n"}}) {
    outbox_ = {};
    send_fill("fill 1 1 1 1\n");
    send_fill("fill 2 1 1 2\n");
    outbox_.requeue_fills(kFirstConnection, unsaved_size);
    EXPECT_EQ(outbox_.get_unsent_fills(), expected_fills);
  }
}

TEST_F(FillOutboxTest, ReadsStateVersionTwo) {
  const hst::Bytes state = hst::encode_state(std::string{"cancelled 1 1\n"});
  hst::StateReader reader(state);
  outbox_.read_state(reader);
  EXPECT_EQ(outbox_.get_unsent_fills(), "cancelled 1 1\n");
}

}  // namespace
}  // namespace exchange
