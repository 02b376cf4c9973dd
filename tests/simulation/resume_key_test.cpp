#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

// With real TLS, and with the simulator's handshake.
struct ResumeKeyTest : testing::TestWithParam<bool> {
  // Returns how many resumes have used a pre-shared key.
  std::uint64_t fail_over(Host& owner) {
    history.allow_failure();
    owner.kill_process();
    testbed.wait_until([&] { return history.get_resume_count() == 1; });
    testbed.expect_exact_streams(history);
    std::uint64_t count = 0;
    for (Host* host : {&testbed.source, &testbed.target, &testbed.third_server}) {
      if (host != &owner) count += host->get_endpoint().get_statistics().pre_shared_keys_accepted;
    }
    return count;
  }

  // Each member then has a process that the client's keys do not know.
  void restart_members() {
    testbed.run_for(500ms);
    for (Host* host : {&testbed.target, &testbed.third_server}) {
      host->crash_process(10ms, DiskFault::kPowerLoss);
      testbed.run_for(1s);
    }
  }

  Testbed testbed{{.server = {.store = StoreKind::kReplicated, .uses_tls = GetParam()},
                   .client = {.uses_tls = GetParam()},
                   .failover_timeout = 100ms}};
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 50ms));
};

TEST_P(ResumeKeyTest, ResumeOfAnAcceptedConnectionUsesNoCertificate) {
  testbed.run_for(200ms);
  EXPECT_EQ(fail_over(testbed.source), 1);
}

TEST_P(ResumeKeyTest, ResumeAfterAHandoffUsesTheKeyOfTheNewOwnership) {
  testbed.complete_handoff(history, testbed.target);
  testbed.run_for(200ms);
  EXPECT_EQ(fail_over(testbed.target), 1);
}

TEST_P(ResumeKeyTest, RestartedMemberContinuesTheSameHandshakeWithItsCertificate) {
  restart_members();
  EXPECT_EQ(fail_over(testbed.source), 0);
}

TEST_P(ResumeKeyTest, NextReportHasTheKeysOfRestartedMembers) {
  restart_members();
  testbed.run_for(4s);
  EXPECT_EQ(fail_over(testbed.source), 1);
}

INSTANTIATE_TEST_SUITE_P(, ResumeKeyTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace hst::sim
