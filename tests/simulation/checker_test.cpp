// Feeds the checkers observations that a correct library never produces.
#include <gmock/gmock.h>

#include "sim/simulator/connection_history.h"
#include "sim/simulator/event_contract.h"
#include "sim/simulator/random_run.h"
#include "sim/simulator/violation.h"
#include "sim/venue/venue_run.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

using testing::StartsWith;
using testing::ThrowsMessage;

constexpr HostIndex kSource = 0;
constexpr HostIndex kTarget = 1;
constexpr HostIndex kClient = 2;
constexpr std::uint64_t kStateDigest = 7;

// The client has written 30 bytes. The source has saved 10 of them and has started a handoff.
class ConnectionHistoryTest : public testing::Test {
 protected:
  explicit ConnectionHistoryTest(StoreKind store = StoreKind::kLocal) {
    history.record_accept({.host = kSource, .store = store}, {.epoch = Epoch{1}});
    history.record_write(Side::kClient, 30);
    deliver_bytes(0, 0);
    history.record_acknowledgement(Side::kServer, 10);
    history.record_commit(history.record_batch(kStateDigest));
    history.record_handoff_start({.epoch = Epoch{2}, .source = kSource, .target = kTarget});
  }

  void deliver_bytes(std::uint64_t reported_offset, std::uint64_t payload_offset,
                     std::uint64_t written_offset = 0) {
    history.record_delivery(Side::kServer,
                            {.epoch = Epoch{1},
                             .written_offset = StreamOffset{written_offset},
                             .consumed_offset = StreamOffset{reported_offset}},
                            history.generate_stream_bytes(Side::kClient, payload_offset, 10));
  }
  void activate_target() {
    history.record_activation({.host = kTarget}, {.epoch = Epoch{2}, .consumed_offset = StreamOffset{10}}, {},
                              {});
  }
  void time_out_client(std::uint64_t saved_offset) {
    history.record_closed(Side::kClient,
                          {CloseCause::kTimedOut, "", StreamOffset{saved_offset}, StreamOffset{30}});
  }
  static auto throws_violation(const char* property) {
    return ThrowsMessage<Violation>(StartsWith(property));
  }

  ConnectionHistory history{0, kClient, kSource, {.failover_timeout = 1s}, {}};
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
  history.record_freeze(Epoch{2}, 0, {});
  EXPECT_THAT([&] { deliver_bytes(10, 10); }, throws_violation("P3"));
}

TEST_F(ConnectionHistoryTest, RejectsDifferentOutcomes) {
  history.record_freeze(Epoch{2}, 0, {});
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

TEST_F(ConnectionHistoryTest, RejectsAnAcknowledgementBeforeItsCommit) {
  deliver_bytes(10, 10);
  history.record_acknowledgement(Side::kServer, 20);
  history.allow_failure();
  const std::uint64_t batch = history.record_batch({});
  EXPECT_THAT([&] { time_out_client(20); }, throws_violation("P2"));
  history.record_commit(batch);
  EXPECT_NO_THROW(time_out_client(20));
}

TEST_F(ConnectionHistoryTest, RejectsAReplyBeforeItsCommit) {
  history.record_write(Side::kServer, 5);
  deliver_bytes(10, 10, 5);
  const std::uint64_t batch = history.record_batch({});
  const auto read_reply = [&] {
    history.record_delivery(Side::kClient,
                            {.sent_offset = StreamOffset{30}, .written_offset = StreamOffset{30}},
                            history.generate_stream_bytes(Side::kServer, 0, 5));
  };
  EXPECT_THAT(read_reply, throws_violation("durability"));
  history.record_commit(batch);
  EXPECT_NO_THROW(read_reply());
}

TEST_F(ConnectionHistoryTest, RejectsStateBeforeItsCommitAndAStaleFreeze) {
  history.record_batch({});
  EXPECT_THAT([&] { history.record_freeze(Epoch{1}, 0, {}); }, throws_violation("P4"));
  history.record_freeze(Epoch{2}, 0, {});
  EXPECT_THAT([&] { activate_target(); }, throws_violation("durability"));
}

// The source has also consumed the bytes up to 20 in a batch that is not known to be committed, and crashed.
class ReplicatedHistoryTest : public ConnectionHistoryTest {
 protected:
  ReplicatedHistoryTest() : ConnectionHistoryTest(StoreKind::kReplicated) {
    deliver_bytes(10, 10);
    history.record_batch(kStateDigest + 1);
    history.record_client_epoch(Epoch{2});
    history.record_crash(kSource);
    time_out_client(0);
  }

  void activate_resume(std::uint64_t epoch, std::uint64_t consumed_offset, std::uint64_t state_digest) {
    history.record_resume_activation(
        {.host = kTarget, .store = StoreKind::kReplicated},
        {.epoch = Epoch{epoch}, .consumed_offset = StreamOffset{consumed_offset}}, state_digest);
  }
};

TEST_F(ReplicatedHistoryTest, AcceptsOnlyTheEndOfABatchAsTheFinalOffset) {
  for (const std::uint64_t offset : {0, 15, 30}) {
    EXPECT_THAT([&] { history.record_resolution({StreamOffset{offset}}); }, throws_violation("final offset"));
  }
  history.record_resolution({StreamOffset{10}});
  EXPECT_THAT([&] { history.record_fence(Epoch{1}, {DeliveryState::kDelivered, StreamOffset{20}}); },
              throws_violation("P6"));
  EXPECT_THAT([&] { history.verify_termination(); }, throws_violation("availability"));
}

TEST_F(ReplicatedHistoryTest, RejectsAResumeWithAnotherOffsetOrStateAndASecondResume) {
  EXPECT_THAT([&] { activate_resume(3, 10, kStateDigest); }, throws_violation("P3"));
  history.record_resolution({StreamOffset{10}});
  history.record_resume_start();
  EXPECT_THAT([&] { activate_resume(3, 20, kStateDigest + 1); }, throws_violation("P6"));
  EXPECT_THAT([&] { activate_resume(3, 10, kStateDigest + 1); }, throws_violation("P6"));
  activate_resume(3, 10, kStateDigest);
  EXPECT_THAT([&] { activate_resume(4, 10, kStateDigest); }, throws_violation("P3"));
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

void expect_equal_traces(const std::function<void(std::uint64_t, bool, Coverage&)>& run,
                         std::uint64_t seed_count) {
  const auto capture_trace = [&](std::uint64_t seed) {
    Coverage coverage;
    testing::internal::CaptureStdout();
    EXPECT_NO_THROW(run(seed, /*is_tracing=*/true, coverage));
    return testing::internal::GetCapturedStdout();
  };
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const std::string trace = capture_trace(seed);
    EXPECT_FALSE(trace.empty());
    EXPECT_TRUE(trace == capture_trace(seed)) << "seed " << seed;
  }
}

TEST(RandomRunTest, SeedDeterminesTheWholeTrace) {
  expect_equal_traces(std::bind_front(run_seed, Suite::kTransport), 50);
  expect_equal_traces(std::bind_front(run_seed, Suite::kCalls), 10);
  expect_equal_traces(std::bind_front(run_seed, Suite::kReplication), 10);
  set_log_level(LogLevel::kOff);
  expect_equal_traces(std::bind_front(run_venue_seed, VenueSuite::kServer), 10);
  expect_equal_traces(std::bind_front(run_venue_seed, VenueSuite::kAccounts), 10);
  expect_equal_traces(std::bind_front(run_venue_seed, VenueSuite::kEdges), 5);
}

}  // namespace
}  // namespace hst::sim
