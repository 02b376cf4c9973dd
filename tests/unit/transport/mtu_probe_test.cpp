#include "tests/unit/transport/endpoint_pair.h"
#include "wire/packet_header.h"

namespace hst {
namespace {

using MtuProbeTest = EndpointPair;

// A hop that cannot forward one segment of a segmentation-offload send drops all of them.
TEST_F(MtuProbeTest, ProbeSharesNoSendWithData) {
  open_connections(1);
  std::vector<Transmit> transmits;
  transmit_callback = [&](const Transmit& transmit) { transmits.push_back(transmit); };
  ASSERT_EQ(server.write(server_handles.front(), Bytes(100'000)).size, 100'000);
  run_for(10ms);
  const auto probe = std::ranges::find_if(
      transmits, [](const Transmit& transmit) { return transmit.size > core::kBaseDatagramSize; });
  ASSERT_GT(transmits.end() - probe, 1);
  EXPECT_EQ(probe[0].flow, 0U);
  EXPECT_EQ(probe[1].size, core::kBaseDatagramSize);
  EXPECT_NE(probe[1].flow, 0U);
}

}  // namespace
}  // namespace hst
