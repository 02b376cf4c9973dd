// Runs each transport once. It asserts only the lower bounds that the emulated RTT imposes.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/child_process.h"
#include "support/files.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::bench {
namespace {

nlohmann::json run_case(const std::string& name) {
  const TemporaryDirectory directory;
  const std::filesystem::path output_path = directory.get_path() / "stdout";
  ChildProcess process({.arguments = {HST_BENCH_PATH, name, "--json", "--repetitions=1", "--duration=600ms",
                                      "--connections=20"},
                        .output_path = output_path});
  EXPECT_EQ(process.wait_for_exit(kTestTimeout), 0);
  return nlohmann::json::parse(read_file(output_path));
}

TEST(BenchSmokeTest, EveryTransportCarriesOrders) {
  const nlohmann::json results = run_case("order_cpu");
  for (const char* name : {"hst", "raw_udp", "tcp_exported_keys", "tcp_tls", "enet"}) {
    EXPECT_GT(results.at(name).at("median"), 0) << name;
    EXPECT_EQ(results.at(name).at("unit"), "us") << name;
  }
}

TEST(BenchSmokeTest, EveryHandoffMethodMovesConnections) {
  const nlohmann::json results = run_case("handoff_delay");
  EXPECT_EQ(results.at("/hst/details/sample_count/min"_json_pointer), 16);
  EXPECT_EQ(results.at("/tcp_pipelined/details/sample_count/min"_json_pointer), 16);
  EXPECT_GT(results.at("tcp_tls_make_before_break").at("min"), 20);
  EXPECT_GT(results.at("tcp_tls_reconnect").at("min"), 80);
}

}  // namespace
}  // namespace hst::bench
