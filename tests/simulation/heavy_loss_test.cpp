// The delay and the cost of commits, handoffs and orders at 30% loss, in virtual time.
#include <set>

#include "sim/load/load_run.h"
#include "sim/simulator/measurement.h"
#include "support/logging.h"
#include "tests/simulation/testbed.h"
#include "wire/cleartext_packets.h"

namespace hst::sim {
namespace {

constexpr double kLossProbability = 0.3;

std::uint64_t count_replies(const ConnectionHistory& history) {
  return history.get_stream(Side::kServer).consumed_offset / kOrderSize;
}

std::vector<Duration> measure_order_latencies(Testbed& testbed, const ConnectionHistory& history,
                                              std::size_t order_count) {
  const std::uint64_t first_order = history.get_stream(Side::kClient).written_offset / kOrderSize;
  std::vector<TimePoint> send_times;
  std::vector<Duration> latencies;
  testbed.wait_until([&] {
    send_times.resize(history.get_stream(Side::kClient).written_offset / kOrderSize - first_order,
                      testbed.get_time());
    while (first_order + latencies.size() < count_replies(history))
      latencies.push_back(testbed.get_time() - send_times[latencies.size()]);
    return latencies.size() >= order_count;
  });
  return latencies;
}

constexpr Duration kServerRtt = 20ms;
// One round trip, and one batch interval in each direction.
constexpr Duration kMaxCommitLatency = 3 * kServerRtt;

// The servers' RTT is `initial_rtt` for a second, and then kServerRtt.
Duration measure_p99_commit_latency(Duration initial_rtt) {
  Testbed testbed({.server = {.store = StoreKind::kReplicated},
                   .access_link = {},
                   .server_link = {.delay = initial_rtt / 2, .loss_probability = kLossProbability}});
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(1'000'000, 500us));
  testbed.run_for(1s);
  testbed.get_network().get_server_link().delay = kServerRtt / 2;
  testbed.run_for(1s);
  const Duration latency = compute_percentile(measure_order_latencies(testbed, history, 10'000), 99);
  fmt::print("p99 order latency {:.3f} s\n", to_seconds(latency));
  return latency;
}

TEST(HeavyLossTest, CommitsOfDistantMembersNeedNoRetransmission) {
  EXPECT_LT(to_seconds(measure_p99_commit_latency(kServerRtt)), to_seconds(kMaxCommitLatency));
}

// The added delay stands for servers that wait for a core.
TEST(HeavyLossTest, CommitsNeedNoRetransmissionWhilePeerLinksBatch) {
  EXPECT_LT(to_seconds(measure_p99_commit_latency(2 * LinkConditions{}.delay)),
            to_seconds(kMaxCommitLatency));
}

// No host reports the delay in the terminals' machine, so the clients take it for a queue in the network.
TEST(HeavyLossTest, BusyConnectionsKeepTheirRateOnAStallingMachine) {
  set_log_level(LogLevel::kOff);
  LoadResult result = run_load({.gateway_count = 2,
                                .terminals_per_gateway = 20,
                                .orders_per_gateway = 5000,
                                .terminal_machine_count = 1,
                                .machine = {.datagram_cost = 20us, .stall_share = 0.5},
                                .fault_loss = 0.3,
                                .fault_duration = 4s},
                               /*seed=*/1, /*classifies_packets=*/false);
  const Duration latency = compute_percentile(result.latencies.at("3 fault excess_latency algorithmic"), 99);
  fmt::print("p99 order latency {:.3f} s\n", to_seconds(latency));
  EXPECT_LT(to_seconds(latency), 1);
}

TEST(HeavyLossTest, CopiesOfHandoffMessagesShareTheirSends) {
  constexpr int kHandoffCount = 200;
  // Seven exchanges without copies take this many datagrams, each in a send of its own.
  constexpr int kSendCountWithoutCopies = 24;
  Testbed testbed({.access_link = {.delay = kRtt / 2, .loss_probability = kLossProbability},
                   .server_link = {.loss_probability = kLossProbability}});
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 5s));
  std::set<std::tuple<TimePoint, HostIndex, HostIndex>> sends;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    sends.emplace(testbed.get_time(), datagram.sender, datagram.receiver);
    return true;
  });
  for (int index = 0; index < kHandoffCount; ++index) {
    testbed.complete_handoff(history, index % 2 == 0 ? testbed.target : testbed.source);
    testbed.run_for(300ms);
  }
  fmt::print("{} sends per handoff\n", sends.size() / kHandoffCount);
  EXPECT_LT(sends.size() / kHandoffCount, kSendCountWithoutCopies);
}

TEST(HeavyLossTest, ServerRepeatsALostReplyOnlyForTheClientsProbes) {
  Testbed testbed;
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(3, 1s));
  testbed.wait_until([&] { return count_replies(history) == 1; });
  testbed.run_for(500ms);
  // The order and one probe arrive, and all other datagrams are lost.
  int client_datagram_count = 0;
  int server_datagram_count = 0;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    if (datagram.sender == testbed.client.get_index()) return ++client_datagram_count <= 2;
    ++server_datagram_count;
    return false;
  });
  testbed.wait_until([&] { return server_datagram_count == 2; });
  testbed.run_for(200ms);
  EXPECT_EQ(server_datagram_count, 2);
  testbed.get_network().set_filter([](const Datagram&) { return true; });
  testbed.expect_exact_streams(history);
}

// No READY arrives, so each handoff holds its credit for 500 ms. Credit alone starts about 100 in a second.
TEST(HeavyLossTest, BacklogOfOffersAdvancesWhileSlowHandoffsHoldAllCredit) {
  constexpr std::size_t kConnectionCount = 300;
  Testbed testbed({.access_link = {}});
  std::vector<ConnectionHistory*> histories;
  while (histories.size() < kConnectionCount)
    histories.push_back(&testbed.establish_connection(make_order_workload(1000, 5s)));
  testbed.run_for(1s);
  testbed.get_network().cut_link(testbed.client.get_index(), testbed.source.get_index(), 1s);
  for (ConnectionHistory* history : histories) testbed.start_handoff(*history, testbed.target);
  testbed.run_for(200ms);
  EXPECT_LT(testbed.target.get_endpoint().get_statistics().connection_count, kConnectionCount / 4);
  testbed.run_for(400ms);
  EXPECT_EQ(testbed.target.get_endpoint().get_statistics().connection_count, kConnectionCount);
}

// The idle client's own link loses nothing, so only the server's LOSS_RATE can cause its copies.
TEST(HeavyLossTest, LossOfOtherClientsMakesAnIdleClientCopyItsProbes) {
  for (const double loss_probability : {0.0, kLossProbability}) {
    Testbed testbed;
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 1h));
    Host& other_client = testbed.add_client({}, {.delay = kRtt / 2, .loss_probability = loss_probability});
    for (int index = 0; index < 50; ++index)
      testbed.open_connection(other_client, testbed.source, make_order_workload(1000, 1s));
    testbed.run_for(3s);
    std::vector<TimePoint> probe_times;
    testbed.get_network().set_filter([&](const Datagram& datagram) {
      if (datagram.sender == testbed.client.get_index() && datagram.receiver == testbed.target.get_index())
        probe_times.push_back(testbed.get_time());
      return true;
    });
    testbed.complete_handoff(history, testbed.target);
    EXPECT_EQ(std::ranges::count(probe_times, probe_times.at(0)), loss_probability > 0 ? 3 : 1);
  }
}

// PREPARE carries the ACK, which ends the client's loss probes.
TEST(HeavyLossTest, AcknowledgementNeverArrivesWithoutItsReply) {
  Testbed testbed;
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(3, 1s));
  testbed.wait_until([&] { return count_replies(history) == 1; });
  testbed.run_for(500ms);
  // The first datagram with the reply is lost.
  int server_datagram_count = 0;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    return datagram.sender == testbed.client.get_index() || ++server_datagram_count > 1;
  });
  testbed.wait_until([&] { return server_datagram_count == 1; });
  const TimePoint loss_time = testbed.get_time();
  testbed.start_handoff(testbed.get_histories().front(), testbed.target);
  testbed.wait_until([&] { return count_replies(history) == 2; });
  EXPECT_LT(to_seconds(testbed.get_time() - loss_time), to_seconds(kRtt));
}

TEST(HeavyLossTest, LostPingsRarelyCauseStatusQueries) {
  Testbed testbed({.access_link = {.delay = kRtt / 2, .loss_probability = kLossProbability}});
  testbed.establish_connection(make_order_workload(1000, 1h));
  int datagram_count = 0;
  int query_count = 0;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    if (datagram.sender != testbed.client.get_index()) return true;
    ++(datagram.bytes.front() == core::StatusQueryPacket::kType ? query_count : datagram_count);
    return true;
  });
  testbed.run_for(1h);
  fmt::print("{} status queries and {} other datagrams\n", query_count, datagram_count);
  EXPECT_GT(query_count, 0);
  EXPECT_LT(query_count, datagram_count / 4);
}

}  // namespace
}  // namespace hst::sim
