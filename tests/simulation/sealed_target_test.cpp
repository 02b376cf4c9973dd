// A server whose log the members have sealed must not take a connection before it learns of the seal.
#include "sim/simulator/replica_checks.h"
#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

constexpr Duration kOutageDuration = 37s;

class SealedTargetTest : public testing::Test {
 protected:
  SealedTargetTest() {
    wait_for_repair(testbed);
    handles = testbed.connect_client();
    target_process = testbed.target.get_process().weak_from_this();
  }

  static ReplicatedLog& get_log(const Host& host) { return *host.get_process().get_log().replicated; }

  // The source holds no copy of the target's log.
  void cut_target_from_members(Duration duration) {
    for (const Host* server : testbed.get_servers()) {
      if (server != &testbed.source)
        testbed.get_network().cut_link(testbed.target.get_index(), server->get_index(), duration);
    }
  }

  // Accepts the offer and freezes if the endpoints ask for that.
  HandoffFinished run_handoff() {
    testbed.source.get_endpoint().start_handoff(handles.source, testbed.target.get_target());
    std::optional<TakenEvent<HandoffFinished>> finished;
    testbed.wait_until([&] {
      if (const auto offer =
              target_process.expired() ? std::nullopt : testbed.take_event<HandoffOffered>(testbed.target))
        testbed.target.get_endpoint().accept_handoff(offer->handle);
      if (const auto request = testbed.take_event<FreezeRequested>(testbed.source))
        testbed.source.get_endpoint().freeze(handles.source, request->epoch, {});
      return (finished = testbed.take_event<HandoffFinished>(testbed.source)).has_value();
    });
    return *finished;
  }

  // The seal reaches the target behind a snapshot, which then takes 2 s.
  void slow_down_snapshot_transfer() {
    testbed.client.get_endpoint().connect(testbed.target.get_target().public_address, {},
                                          {.failover_timeout = 1s});
    const ConnectionHandle handle = testbed.wait_for_event<Accepted>(testbed.target).handle;
    ASSERT_EQ(testbed.target.get_endpoint().record_checkpoint(handle, Bytes(250'000)), Status::kOk);
    testbed.run_for(1s);
    testbed.get_network().get_server_link().bits_per_second = 1'000'000;
  }

  void expect_no_commit_until_restart() {
    std::size_t refusal_count = 0;
    while (!target_process.expired()) {
      const HandoffFinished finished = run_handoff();
      ASSERT_NE(finished.outcome, HandoffOutcome::kCommitted);
      if (finished.reason_code == ReasonCode::kStorageUnavailable) ++refusal_count;
      ASSERT_LT(refusal_count, 1000U) << "the target has not learned of its seal";
      testbed.run_for(100ms);
    }
    EXPECT_GT(refusal_count, 0U);
    testbed.send_order(handles, "order");
  }

  ScriptedTestbed testbed{
      {.server = {.endpoint = {.vote_timeout = 10s}, .store = StoreKind::kReplicated}, .server_count = 8}};
  HandlePair handles;
  std::weak_ptr<Process> target_process;  // The first one.
};

TEST_F(SealedTargetTest, NoHandoffCommitsAfterAPauseBeyondTheSeal) {
  slow_down_snapshot_transfer();
  testbed.target.pause_process(kOutageDuration);
  testbed.run_for(kOutageDuration);
  expect_no_commit_until_restart();
}

TEST_F(SealedTargetTest, NoHandoffCommitsAfterAPartitionBeyondTheSeal) {
  slow_down_snapshot_transfer();
  testbed.get_network().cut_link(testbed.target.get_index(), kAnyHost, kOutageDuration);
  testbed.get_network().cut_link(kAnyHost, testbed.target.get_index(), kOutageDuration);
  testbed.run_for(kOutageDuration);
  expect_no_commit_until_restart();
}

TEST_F(SealedTargetTest, StateIsRefusedAfterAPauseUntilTheNextCommit) {
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  testbed.target.pause_process(3s);
  cut_target_from_members(4s);
  testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, {});
  ASSERT_EQ(testbed.wait_for_event<HandoffFinished>(testbed.source).reason_code,
            ReasonCode::kStorageUnavailable);
  testbed.send_order(handles, "order");
  testbed.run_for(3s);
  EXPECT_EQ(run_handoff().outcome, HandoffOutcome::kCommitted);
}

TEST_F(SealedTargetTest, LossSlowSyncsAndShortPausesCauseNoRefusal) {
  testbed.get_network().get_server_link().loss_probability = 0.3;
  for (Host* server : testbed.get_servers()) server->get_config().min_sync_delay = 500ms;
  for (int pause_index = 0; pause_index < 30; ++pause_index) {
    testbed.target.pause_process(1s);
    ASSERT_FALSE(testbed.run_until([&] { return !get_log(testbed.target).can_commit(); }, 2s)) << pause_index;
  }
  EXPECT_EQ(run_handoff().outcome, HandoffOutcome::kCommitted);
}

}  // namespace
}  // namespace hst::sim
