// Runs each transport once. It asserts only the lower bounds that the emulated RTT and the timeouts impose.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/child_process.h"
#include "support/files.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::bench {
namespace {

nlohmann::json run_case(const std::string& name, const std::string& option = "--seed=1") {
  const TemporaryDirectory directory;
  const std::filesystem::path output_path = directory.get_path() / "stdout";
  ChildProcess process({.arguments = {HST_BENCH_PATH, name, "--json", "--repetitions=1", "--duration=600ms",
                                      "--connections=20", option},
                        .output_path = output_path});
  EXPECT_EQ(process.wait_for_exit(kTestTimeout), 0);
  return nlohmann::json::parse(read_file(output_path));
}

TEST(BenchSmokeTest, EveryTransportCarriesOrders) {
  const nlohmann::json results = run_case("order_cpu");
  for (const char* name : {"hst", "hst_one_copy", "raw_udp", "tcp_exported_keys",
                           "tcp_exported_keys_one_copy", "tcp_tls", "enet", "quic"}) {
    EXPECT_GT(results.at(name).at("median"), 0) << name;
    EXPECT_EQ(results.at(name).at("unit"), "us") << name;
  }
}

TEST(BenchSmokeTest, OrderProfileVerifiesResumableOrders) {
  EXPECT_GT(run_case("order_profile").at("/hst/details/owner_cpu/min"_json_pointer), 0);
  EXPECT_EQ(run_case("order_latency").at("hst").at("unit"), "ms");
}

TEST(BenchSmokeTest, EveryHandoffMethodMovesConnections) {
  const nlohmann::json results = run_case("handoff_delay");
  EXPECT_EQ(results.at("/hst/details/sample_count/min"_json_pointer), 16);
  EXPECT_EQ(results.at("/tcp_pipelined/details/sample_count/min"_json_pointer), 16);
  EXPECT_GT(results.at("tcp_tls_make_before_break").at("min"), 20);
  EXPECT_GT(results.at("tcp_tls_reconnect").at("min"), 80);
}

TEST(BenchSmokeTest, PacketRelayCarriesHandoffsUnderLoss) {
  const nlohmann::json results = run_case("handoff_delay_loss_1", "--implementation=hst,tcp_pipelined,quic");
  if (results.empty()) GTEST_SKIP() << "the system permits no network namespace with a TUN device";
  for (const char* name : {"hst", "tcp_pipelined", "quic"}) {
    EXPECT_GE(results.at(name).at("/details/sample_count/min"_json_pointer), 8) << name;
    EXPECT_GT(results.at(name).at("/details/wire_bytes/min"_json_pointer), 0) << name;
  }
  // 2% of the orders need a retransmission, which takes an RTT. An infinite latency is null.
  for (const char* name : {"tcp_pipelined", "quic"}) {
    const nlohmann::json latency = results.at(name).at("/details/p99_excess_latency/min"_json_pointer);
    EXPECT_TRUE(latency.is_null() || latency > 20) << name << ": " << latency;
  }
}

TEST(BenchSmokeTest, DuplicatePacketsCountAsWireBytes) {
  const nlohmann::json results = run_case("handoff_delay_loss_0", "--implementation=quic_x3");
  if (results.empty()) GTEST_SKIP() << "the system permits no network namespace with a TUN device";
  const nlohmann::json& details = results.at("quic_x3").at("details");
  // An infinite latency is null. Otherwise at least 99% of the orders were answered.
  EXPECT_TRUE(details.at("p99_excess_latency").at("min").is_null() ||
              details.at("wire_bytes").at("min") > 2.9)
      << details;
}

TEST(BenchSmokeTest, MemberAndFeedGetEveryOrder) {
  EXPECT_GE(run_case("repair").at("/hst/details/log_size_10x/min"_json_pointer), 19'990);
  EXPECT_GT(run_case("feed").at("/hst/details/catch_up_10x/min"_json_pointer), 0);
}

TEST(BenchSmokeTest, TerminalsResumeAfterAKillAndAPause) {
  const nlohmann::json results = run_case("failover_delay", "--implementation=hst_venue_load");
  for (const char* metric : {"killed_p50", "paused_p50"})
    EXPECT_GT(results.at("hst_venue_load").at("details").at(metric).at("min"), 100) << metric;
}

}  // namespace
}  // namespace hst::bench
