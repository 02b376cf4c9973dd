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

}  // namespace
}  // namespace hst::sim
