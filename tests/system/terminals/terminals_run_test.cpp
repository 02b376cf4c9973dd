// Runs the terminals against real nodes, and checks their accounting against the delivery logs.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "tests/support/program.h"

namespace hst::terminals {
namespace {

using testing::HasSubstr;

nlohmann::json run_scenario(std::string_view text) {
  const TemporaryDirectory directory;
  const ProgramResult result = run_program({"run", directory.write_file("input.toml", text), "--json",
                                            "--output-directory", directory.get_path() / "output"});
  EXPECT_EQ(result.exit_status, 0) << result.output << result.errors;
  return nlohmann::json::parse(result.output);
}

TEST(TerminalsRunTest, AppliesEveryClassKeyAndEvent) {
  nlohmann::json report = run_scenario(R"(
duration = "2s"
terminals = [
  { name = "split", count = 10, order_rate = 500, batch_size = 2, split_write_fraction = 0.5, report_rate = 200 },
  { name = "late", count = 20, connect_at = ["0s", "0.5s"], pipelined_order_count = 3, invalid_token_fraction = 0.25 },
  { name = "bursty", count = 5, request_size = "1MiB", reply_size = "1MiB" },
  { name = "mobile", count = 20, order_rate = 1000, link = { rtt = ["5ms", "20ms"], nat = "symmetric" } },
]
events = [
  { at = "0.2s", action = "move", class = "split", rate = 20, duration = "1s" },
  { at = "0.2s", action = "pause_reader", class = "bursty", duration = "1s" },
  { at = "0.3s", action = "burst", class = "bursty", order_count = 2, duration = "0.1s", reply_count = 3 },
  { at = "0.3s", action = "rebind", class = "mobile", fraction = 1.0 },
  { at = "1s", action = "disconnect", class = "mobile", fraction = 0.5 },
  { at = "1.5s", action = "disconnect", class = "split", fraction = 0.5, graceful = true },
]
)");
  nlohmann::json& classes = report["classes"];
  EXPECT_GT(classes["split"]["reports"]["received"], 0);
  EXPECT_GT(classes["split"]["handoffs"]["delay_ms"]["count"], 0);
  EXPECT_EQ(classes["split"]["connections"]["disconnected"], 5);
  EXPECT_EQ(classes["split"]["orders"]["answered"], classes["split"]["orders"]["sent"]);
  EXPECT_EQ(classes["late"]["connections"]["rejected"], 5);
  // Each accepted logon has one probe order for its admission handoff.
  EXPECT_EQ(classes["late"]["orders"]["answered"], 15 * (3 + 1));
  EXPECT_EQ(classes["bursty"]["orders"]["answered"], 5 * (2 + 1));
  EXPECT_GE(classes["bursty"]["background_latency_ms"]["p50"], 800);
  EXPECT_EQ(classes["mobile"]["connections"]["final_offset_resolved"], 10);
  EXPECT_EQ(classes["mobile"]["connections"]["established"], 30);
  EXPECT_EQ(report["connections"]["failed"], 0);
  EXPECT_EQ(report["history"]["logged_orders"], report["orders"]["sent"]);
}

constexpr std::string_view kCrashScenario = R"(
duration = "3s"
node = { liveness_timeout = "3s", final_offset_timeout = "3s" }
terminals = [{ name = "trader", count = 20, order_rate = 1000, link = { rtt = "10ms" } }]
[[events]]
at = "0.5s"
nodes = "gateway-0"
)";

TEST(TerminalsRunTest, ResendsFromTheFinalOffsetAfterARestart) {
  nlohmann::json report = run_scenario(std::string{kCrashScenario} + R"(action = "restart")");
  EXPECT_GT(report["orders"]["resent"], 0);
  EXPECT_GT(report["connections"]["failover_delay_ms"]["count"], 0);
  EXPECT_EQ(report["orders"]["in_doubt"], 0);
  EXPECT_EQ(report["connections"]["final_offset_resolved"], report["connections"]["failed"]);
  EXPECT_EQ(report["history"]["logged_orders"], report["orders"]["sent"]);
}

TEST(TerminalsRunTest, ReportsOrdersAsInDoubtWithoutAFinalOffset) {
  const std::string scenario =
      absl::StrReplaceAll(std::string{kCrashScenario}, {{"node = {", "node = { replica_count = 1,"}});
  nlohmann::json report = run_scenario(scenario + R"(action = "kill")");
  EXPECT_GT(report["orders"]["in_doubt"], 0);
  EXPECT_EQ(report["orders"]["lost"], 0);
  EXPECT_EQ(report["connections"]["final_offset_unknown"], report["connections"]["failed"]);
}

TEST(TerminalsRunTest, ReplicasLeaveNoOrderInDoubt) {
  nlohmann::json report = run_scenario(std::string{kCrashScenario} + R"(action = "kill")");
  EXPECT_GT(report["orders"]["resent"], 0);
  EXPECT_EQ(report["orders"]["in_doubt"], 0);
  EXPECT_EQ(report["connections"]["final_offset_resolved"], report["connections"]["failed"]);
  EXPECT_EQ(report["history"]["logged_orders"], report["orders"]["sent"]);
}

TEST(TerminalsRunTest, SuspendedTerminalsFailOnlyBeyondTheLivenessTimeout) {
  nlohmann::json report = run_scenario(R"(
duration = "5s"
node = { liveness_timeout = "3s" }
terminals = [{ name = "brief", count = 10, order_rate = 200 }, { name = "long", count = 10, order_rate = 200 }]
events = [
  { at = "0.2s", action = "pause", class = "brief", fraction = 1.0, duration = "0.5s" },
  { at = "0.2s", action = "pause", class = "long", fraction = 0.5, duration = "4s" },
]
)");
  EXPECT_EQ(report["classes"]["brief"]["connections"]["failed"], 0);
  EXPECT_EQ(report["classes"]["long"]["connections"]["failed"], 5);
  EXPECT_EQ(report["connections"]["final_offset_resolved"], 5);
}

TEST(TerminalsRunTest, ResumedTerminalsGetEveryReplyAndReport) {
  nlohmann::json report = run_scenario(R"(
duration = "3s"
terminals = [{ name = "trader", count = 20, order_rate = 1000, report_rate = 200, failover_timeout = "500ms", link = { rtt = "10ms" } }]
events = [{ at = "0.5s", action = "kill", nodes = "gateway-0" }]
)");
  EXPECT_GT(report["connections"]["resumed"], 0);
  EXPECT_EQ(report["connections"]["resumed"], report["connections"]["failed"]);
  EXPECT_EQ(report["connections"]["established"], 20);
  EXPECT_GE(report["connections"]["failover_delay_ms"]["max"], 500);
  EXPECT_EQ(report["orders"]["answered"], report["orders"]["sent"]);
}

TEST(TerminalsRunTest, SharesSocketsWithoutARunner) {
  const LocalCluster cluster;
  const TemporaryDirectory directory;
  const std::filesystem::path scenario_path = directory.write_file("input.toml", R"(
duration = "0.5s"
terminals = [{ name = "trader", count = 600, pipelined_order_count = 1 }]
)");
  const ProgramResult result =
      cluster.run_command({"terminals", "--scenario", scenario_path, "--socket-count", "1", "--shard-index",
                           "1", "--shard-count", "3", "--output-directory", directory.get_path()});
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_THAT(result.output, HasSubstr("ready\n"));
  EXPECT_THAT(result.output, testing::EndsWith("progress 200 400 400 0 0\n"));
}

}  // namespace
}  // namespace hst::terminals
