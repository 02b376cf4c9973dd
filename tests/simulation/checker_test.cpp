// Feeds the checkers observations that a correct library never produces.
#include <gmock/gmock.h>

#include "sim/simulator/connection_history.h"
#include "sim/simulator/event_contract.h"
#include "sim/simulator/random_run.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

using testing::StartsWith;
using testing::ThrowsMessage;

constexpr HostIndex kSource = 0;
constexpr HostIndex kTarget = 1;
constexpr HostIndex kClient = 2;

// The client has written 30 bytes. The source has saved 10 of them and has started a handoff.
class ConnectionHistoryTest : public testing::Test {
 protected:
  ConnectionHistoryTest() {
    history.record_accept(kSource, ConnectionHandle{1}, {.epoch = Epoch{1}});
    history.record_write(Side::kClient, 30);
    deliver_bytes(0, 0);
    history.record_acknowledgement(Side::kServer, 10);
    history.record_handoff_start(kTarget, {});
  }

  void deliver_bytes(std::uint64_t reported_offset, std::uint64_t payload_offset) {
    history.record_delivery(Side::kServer,
                            {.epoch = Epoch{1}, .consumed_offset = StreamOffset{reported_offset}},
                            history.generate_stream_bytes(Side::kClient, payload_offset, 10));
  }
  void activate_target() {
    history.record_activation(kTarget, ConnectionHandle{1},
                              {.epoch = Epoch{2}, .consumed_offset = StreamOffset{10}}, {}, {});
  }
  void time_out_client(std::uint64_t saved_offset) {
    history.record_closed(Side::kClient,
                          {CloseCause::kTimedOut, "", StreamOffset{saved_offset}, StreamOffset{30}});
  }
  static auto throws_violation(const char* property) {
    return ThrowsMessage<Violation>(StartsWith(property));
  }

  ConnectionHistory history{0, kClient, kSource, {}, {}};
};

TEST_F(ConnectionHistoryTest, RejectsGapsDuplicatesAndReordering) {
  EXPECT_THAT([&] { deliver_bytes(20, 20); }, throws_violation("P1"));
  EXPECT_THAT([&] { deliver_bytes(0, 0); }, throws_violation("P1"));
  EXPECT_THAT([&] { deliver_bytes(10, 20); }, throws_violation("P1"));
  EXPECT_NO_THROW(deliver_bytes(10, 10));
}

TEST_F(ConnectionHistoryTest, RejectsASavedOffsetThatWasNotAcknowledged) {
  deliver_bytes(10, 10);
  EXPECT_THAT([&] { time_out_client(20); }, throws_violation("P2"));
}

TEST_F(ConnectionHistoryTest, RejectsALogWithoutAcknowledgedBytes) {
  EXPECT_THAT([&] { history.record_recovered_log(Epoch{1}, 0, /*is_damaged=*/false); },
              throws_violation("P2"));
}

TEST_F(ConnectionHistoryTest, RejectsTwoOwners) {
  EXPECT_THAT([&] { activate_target(); }, throws_violation("P3"));
  history.record_freeze(0, {});
  EXPECT_THAT([&] { deliver_bytes(10, 10); }, throws_violation("P3"));
}

TEST_F(ConnectionHistoryTest, RejectsDifferentOutcomes) {
  history.record_freeze(0, {});
  activate_target();
  const HandoffFinished aborted{Epoch{2}, HandoffOutcome::kAborted};
  EXPECT_THAT([&] { history.record_outcome(Side::kServer, aborted); }, throws_violation("P4"));
}

TEST_F(ConnectionHistoryTest, AcceptsAFailureOnlyAfterARelevantFault) {
  history.record_crash(kTarget);
  EXPECT_THAT([&] { time_out_client(10); }, throws_violation("availability"));
  history.record_crash(kSource);
  EXPECT_NO_THROW(time_out_client(10));
}

TEST_F(ConnectionHistoryTest, RejectsAWrongFinalOffsetAndLaterDelivery) {
  history.allow_failure();
  time_out_client(0);
  EXPECT_THAT([&] { history.record_resolution({}); }, throws_violation("final offset"));
  EXPECT_THAT([&] { history.record_resolution({StreamOffset{0}}); }, throws_violation("final offset"));
  history.record_resolution({StreamOffset{10}});
  EXPECT_THAT([&] { deliver_bytes(10, 10); }, throws_violation("final offset"));
}

TEST(EventContractTest, RejectsTheLastEventOfEachInvalidSequence) {
  struct TestCase {
    const char* name;
    EventContract::Phase initial_phase;
    std::vector<Event::Details> events;
  };
  using enum EventContract::Phase;
  const HandoffFinished committed{Epoch{2}, HandoffOutcome::kCommitted};
  const Closed completed{CloseCause::kCompleted};
  const TestCase test_cases[] = {
      {"data before activation", kUnannounced, {HandoffOffered{}, Readable{}}},
      {"freeze without an attempt", kUnannounced, {Accepted{}, FreezeRequested{}}},
      {"a client's cause on a server", kUnannounced, {Accepted{}, Closed{CloseCause::kOwnerLost}}},
      {"two outcomes", kConnecting, {Connected{}, HandoffPreparing{Epoch{2}}, committed, committed}},
      {"no outcome", kConnecting, {Connected{}, HandoffPreparing{Epoch{2}}, completed}},
      {"resolution after completion", kConnecting, {Connected{}, completed, FinalOffsetResolved{}}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EventContract contract(test_case.initial_phase);
    for (std::size_t index = 0; index + 1 < test_case.events.size(); ++index)
      contract.record_event(test_case.events[index]);
    EXPECT_THROW(contract.record_event(test_case.events.back()), Violation);
  }
}

TEST(RandomRunTest, SeedDeterminesTheWholeTrace) {
  const auto capture_trace = [](std::uint64_t seed) {
    Coverage coverage;
    testing::internal::CaptureStdout();
    EXPECT_NO_THROW(run_seed(seed, /*is_tracing=*/true, coverage));
    return testing::internal::GetCapturedStdout();
  };
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    const std::string trace = capture_trace(seed);
    EXPECT_FALSE(trace.empty());
    EXPECT_TRUE(trace == capture_trace(seed)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hst::sim
