#include <gmock/gmock.h>

#include "runtime/debug_files.h"
#include "tests/simulation/testbed.h"
#include "tests/system/wireshark/tshark.h"

namespace hst::sim {
namespace {

using testing::IsEmpty;

// One connection with enough handoffs to reuse routes and epoch tags, and enough bytes to wrap narrow
// offsets.
class SimulatedCaptureTest : public testing::Test {
 protected:
  SimulatedCaptureTest() {
    TestbedConfig config;
    config.access_link = config.server_link = {.jitter = 1ms, .loss_probability = 0.3};
    Testbed testbed(config);
    testbed.get_observers().on_keys = runtime::open_key_log_file(capture.get_key_log_path());
    testbed.start_capture();
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(kOrderCount, 4ms));
    for (int round = 0; round < 3; ++round) {
      for (const Host* next_owner : {&testbed.target, &testbed.source}) {
        testbed.run_for(500ms);
        testbed.complete_handoff(history, *next_owner);
      }
    }
    testbed.expect_exact_streams(history);
    datagrams = testbed.captured_datagrams;
    for (const Side side : {Side::kClient, Side::kServer})
      expected_streams[to_string(side)] =
          to_text(history.generate_stream_bytes(side, 0, kOrderCount * kOrderSize));
  }

  std::vector<DissectedPacket> dissect_last_datagrams(std::size_t count,
                                                      std::vector<std::string> options = {}) const {
    capture.write_datagrams(std::span{datagrams}.last(count));
    options.emplace_back("-dudp.port==1-65535,hst");
    return capture.dissect_packets(std::move(options));
  }

  static constexpr std::uint64_t kOrderCount = 1000;
  Capture capture;
  std::vector<Datagram> datagrams;
  std::map<std::string_view, std::string> expected_streams;
};

TEST_F(SimulatedCaptureTest, DecryptsEveryPacketWhereverTheCaptureStarts) {
  const std::vector<DissectedPacket> packets = dissect_last_datagrams(datagrams.size());
  ASSERT_EQ(packets.size(), datagrams.size());
  EXPECT_THAT(collect_values(packets, "hst.malformed"), IsEmpty());
  EXPECT_THAT(collect_values(packets, "hst.undecrypted"), IsEmpty());
  EXPECT_THAT(collect_values(packets, "hst.epoch"), testing::Contains("7"));
  for (const auto& [sender, expected] : expected_streams)
    EXPECT_TRUE(reassemble_stream(packets, sender) == expected) << sender;

  // With -2, tshark visits each frame twice, as the graphical interface does.
  const std::size_t suffix_size = datagrams.size() / 4;
  EXPECT_TRUE(
      std::ranges::equal(dissect_last_datagrams(suffix_size, {"-2"}), std::span{packets}.last(suffix_size)));
}

TEST_F(SimulatedCaptureTest, ShowsOnlyHeadersWithoutTheKeys) {
  std::filesystem::resize_file(capture.get_key_log_path(), 0);
  const std::vector<DissectedPacket> packets = dissect_last_datagrams(datagrams.size() / 4);
  const std::size_t protected_count = collect_values(packets, "hst.route").size();
  EXPECT_GT(protected_count, 100U);
  EXPECT_EQ(collect_values(packets, "hst.undecrypted").size(), protected_count);
  EXPECT_THAT(collect_values(packets, "hst.data"), IsEmpty());
}

}  // namespace
}  // namespace hst::sim
