// Redundancy must not sustain the loss that it answers, and must follow the start and the end of other loss.
#include <map>

#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

constexpr std::size_t kIpAndUdpHeaderSize = 28;

struct Bottleneck {
  const char* name;
  Duration queue_time;
  bool is_policed;
};

struct Traffic {
  const char* name;
  bool limits_server_link;  // Otherwise the client's.
  std::size_t connection_count;
  Duration order_interval;  // Of each connection.
  Duration recovery_time;   // The detection takes a number of packets.
};

// Of the busiest direction between two hosts.
std::uint64_t measure_bits_per_second(Testbed& testbed, bool is_between_servers) {
  constexpr Duration kDuration = 2s;
  std::map<std::pair<HostIndex, HostIndex>, std::uint64_t> sizes;
  std::uint64_t max_size = 0;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    const HostIndex client = testbed.client.get_index();
    if (is_between_servers == (datagram.sender != client && datagram.receiver != client)) {
      std::uint64_t& size = sizes[{datagram.sender, datagram.receiver}];
      max_size = std::max(max_size, size += datagram.bytes.size() + kIpAndUdpHeaderSize);
    }
    return true;
  });
  testbed.run_for(kDuration);
  testbed.get_network().set_filter({});
  return 8 * max_size / (kDuration / 1s);
}

std::uint64_t count_unanswered_orders(Testbed& testbed) {
  std::uint64_t size = 0;
  for (const ConnectionHistory& history : testbed.get_histories())
    size +=
        history.get_stream(Side::kClient).written_offset - history.get_stream(Side::kServer).consumed_offset;
  return size / kOrderSize;
}

// The orders fill two thirds of the link. A second of heavy loss leaves a backlog and a high loss estimate.
TEST(RedundancyTest, CongestionEndsAfterABurstOfLoss) {
  constexpr Duration kMeasuredDuration = 5s;
  const Traffic traffics[] = {{"replication", true, 1, 3ms, 5s},
                              {"FEC", false, 1, 500us, 10s},
                              {"copies", false, 1, 20ms, 10s},
                              {"quiet connections", false, 200, 500ms, 10s}};
  const Bottleneck bottlenecks[] = {{"deep queue", 100ms, false},
                                    {"queue", 20ms, false},
                                    {"shallow queue", 4ms, false},
                                    {"policer", 20ms, true}};
  for (const Traffic& traffic : traffics) {
    for (const Bottleneck& bottleneck : bottlenecks) {
      SCOPED_TRACE(fmt::format("{}, {}", traffic.name, bottleneck.name));
      Testbed testbed(
          {.server = {.store = traffic.limits_server_link ? StoreKind::kReplicated : StoreKind::kLocal,
                      .log = {.segment_size = 1 << 20}}});
      for (std::size_t index = 0; index < traffic.connection_count; ++index) {
        testbed.open_connection(testbed.client, testbed.source,
                                make_order_workload(1'000'000, traffic.order_interval));
        testbed.run_for(traffic.order_interval / traffic.connection_count);
      }
      testbed.run_for(1s);
      Network& network = testbed.get_network();
      LinkConditions& link = traffic.limits_server_link ? network.get_server_link()
                                                        : network.get_access_link(testbed.client.get_index());
      link.bits_per_second = measure_bits_per_second(testbed, traffic.limits_server_link) * 3 / 2;
      link.queue_size = std::max<std::size_t>(link.bits_per_second / 8 * bottleneck.queue_time / 1s, 1500);
      link.is_policed = bottleneck.is_policed;
      link.loss_probability = 0.3;
      testbed.run_for(1s);
      link.loss_probability = 0;
      testbed.run_for(traffic.recovery_time);

      const NetworkStatistics earlier = network.get_statistics();
      testbed.run_for(kMeasuredDuration);
      const NetworkStatistics& statistics = network.get_statistics();
      EXPECT_LT(statistics.overflow_count - earlier.overflow_count,
                0.01 * (statistics.datagram_count - earlier.datagram_count));
      EXPECT_LE(count_unanswered_orders(testbed),
                5 * kRtt * traffic.connection_count / traffic.order_interval);
    }
  }
}

// Runs until `history` writes its next order. Returns the datagrams that the client then sends in half an
// RTT.
int count_transmissions_of_next_order(Testbed& testbed, const Host& client,
                                      const ConnectionHistory& history) {
  const std::uint64_t& written_offset = history.get_stream(Side::kClient).written_offset;
  const std::uint64_t earlier_offset = written_offset;
  int count = 0;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    count += datagram.sender == client.get_index() && datagram.bytes.size() > kOrderSize;
    return true;
  });
  testbed.wait_until([&] { return written_offset > earlier_offset; });
  testbed.run_for(kRtt / 2);
  testbed.get_network().set_filter({});
  return count;
}

// The quiet client's own link loses nothing, and it has sent nothing since the loss began.
TEST(RedundancyTest, QuietClientCopiesItsFirstOrderOnlyWhileOtherClientsLosePackets) {
  Testbed testbed;
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 2s));
  Host& other_client = testbed.add_client({}, {.delay = kRtt / 2});
  for (int index = 0; index < 50; ++index)
    testbed.open_connection(other_client, testbed.source, make_order_workload(1000, 100ms));
  testbed.run_for(1s);
  EXPECT_EQ(count_transmissions_of_next_order(testbed, testbed.client, history), 1);
  testbed.run_for(1s);
  LinkConditions& link = testbed.get_network().get_access_link(other_client.get_index());
  link.loss_probability = 0.3;
  EXPECT_GE(count_transmissions_of_next_order(testbed, testbed.client, history), 4);
  link.loss_probability = 0;
  // The reply to the next order tells the client that the loss has ended.
  count_transmissions_of_next_order(testbed, testbed.client, history);
  EXPECT_EQ(count_transmissions_of_next_order(testbed, testbed.client, history), 1);
}

TEST(RedundancyTest, FirstRetransmissionFollowsTheCommitTime) {
  for (const Duration commit_time : {1ms, 5ms}) {
    Testbed testbed(
        {.server = {.store = StoreKind::kLocal, .min_sync_delay = commit_time, .max_sync_delay = {}}});
    testbed.establish_connection(make_order_workload(1000, 100ms));
    testbed.run_for(5s);
    std::vector<TimePoint> send_times;
    testbed.get_network().set_filter([&](const Datagram& datagram) {
      if (datagram.sender != testbed.client.get_index() || datagram.bytes.size() < kOrderSize) return true;
      send_times.push_back(testbed.get_time());
      return false;
    });
    testbed.wait_until([&] { return send_times.size() > 1; });
    EXPECT_NEAR(to_seconds(send_times[1] - send_times[0] - kRtt), to_seconds(commit_time * 3 / 2 + 1ms),
                0.001);
  }
}

}  // namespace
}  // namespace hst::sim
