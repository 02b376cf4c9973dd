// Peer links that send nothing while they have no handoff.
#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

TEST(DormantLinkTest, TargetReleasesTheLinksOfASourcesEarlierProcesses) {
  ScriptedTestbed testbed;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    testbed.reconfigure_host(testbed.source, [](EndpointConfig&) {});
    testbed.source.get_endpoint().open_peer_link(testbed.target.get_target(), /*sends_keepalives=*/false);
    testbed.run_for(1min);
    EXPECT_EQ(testbed.target.get_endpoint().get_statistics().peer_link_count, 1U);
  }
}

// A node that starts, or opens hundreds of links, answers handshakes late.
TEST(DormantLinkTest, SlowHandshakeDoesNotDelayLaterRetransmissions) {
  Testbed testbed({.server_link = {.delay = 400ms}});
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 10ms));
  testbed.source.get_endpoint().open_peer_link(testbed.target.get_target(), /*sends_keepalives=*/false);
  testbed.run_for(3s);
  testbed.get_network().get_server_link() = {};
  testbed.run_for(1s);
  const TimePoint start_time = testbed.get_time();
  testbed.get_network().cut_link(testbed.source.get_index(), testbed.target.get_index(), 10ms);
  testbed.complete_handoff(history, testbed.target);
  EXPECT_LT((testbed.get_time() - start_time) / 1ms, 250);
}

}  // namespace
}  // namespace hst::sim
