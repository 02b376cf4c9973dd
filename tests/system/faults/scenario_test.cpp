// Fault scenarios. Those from scenarios/ have less load, and the same events at the same times.
#include <absl/strings/str_replace.h>

#include "support/files.h"
#include "tests/system/runner/run_fixture.h"

namespace hst {
namespace {

using Replacements = std::vector<std::pair<std::string, std::string>>;

class FaultScenarioTest : public runner::RunFixture {
 protected:
  void expect_reduced_pass(const std::string& name, const Replacements& replacements) const {
    std::string scenario = read_file(std::filesystem::path{HST_SCENARIO_DIRECTORY} / (name + ".toml"));
    for (const auto& [text, replacement] : replacements)
      ASSERT_GT(absl::StrReplaceAll({{text, replacement}}, &scenario), 0) << name << " lacks " << text;
    expect_pass(scenario);
  }

  // A fifth of the terminals. Those that do not resume notice a dead owner only after `liveness_timeout`.
  void expect_failover_pass(const std::string& name, const std::string& liveness_timeout) const {
    expect_reduced_pass(
        name, {{"count = 1000, order_rate = 6000", "count = 200, order_rate = 400"},
               {"count = 500, order_rate = 2000", "count = 100, order_rate = 200"},
               {"report_rate = 500", "report_rate = 50"},
               {" rate = 1000", " rate = 600"},
               // That rate leaves about seven handoffs in progress at each gateway. This class adds as many,
               // which outlast a stall of the machine, so that every fault meets one.
               {"terminals = [", "terminals = [{ name = 'distant', count = 120, link = { rtt = '300ms' } },"},
               {"established = 1000", "established = 200"},
               {"min = 100 ", "min = 20 "},
               {"min = 500 ", "min = 100 "},
               {"min = 10000 ", "min = 6000 "},
               {"trace = true", "trace = true\nnode.liveness_timeout = '" + liveness_timeout + "'"}});
  }

  // An eighth of the bytes.
  void expect_chained_pass(const std::string& name) const {
    expect_reduced_pass(name, {{"16KiB", "2KiB"}, {"3_750_000", "468_750"}});
  }

  void expect_chained_pass_with_paused_reader(const std::string& name) const {
    expect_reduced_pass(name, {{"16KiB", "2KiB"},
                               {"128MiB", "16MiB"},
                               {"125_000_000", "15_625_000"},
                               {"400_000_000", "100_000_000"}});
  }
};

TEST_F(FaultScenarioTest, LossyDrain) {
  // Loss alone delays about one vote in a thousand enough for the client to overtake it.
  const std::string cuts = R"(events = [
  { at = "4s", action = "cut", from = "gateway-[4-7]", to = "gateway-[0-3]", one_way = true, duration = "150ms" },
  { at = "6s", action = "cut", from = "gateway-[4-7]", to = "gateway-[0-3]", one_way = true, duration = "150ms" },
  { at = "8s", action = "cut", from = "gateway-[4-7]", to = "gateway-[0-3]", one_way = true, duration = "150ms" },)";
  expect_reduced_pass("lossy_drain", {{"count = 2000", "count = 100"},
                                      {"count = 39000", "count = 2100"},
                                      {"events = [", cuts},
                                      {"order_rate = 5000", "order_rate = 500"},
                                      {"min = 20000", "min = 1000"}});
}

TEST_F(FaultScenarioTest, LossyDrainAtLongRttAndWithBurstLoss) {
  expect_reduced_pass("lossy_drain_distant", {{"count = 2000", "count = 500"},
                                              {"order_rate = 2000", "order_rate = 250"},
                                              {"min = 2800", "min = 700"}});
}

// One gateway of the full venue. Each handoff's duration includes the wait for its start.
TEST_F(FaultScenarioTest, UnpacedLossyDrainAtLongRtt) {
  expect_pass(R"(duration = "4s"
admission_count = 2
gateway_count = 2
server_link = { rtt = "0.3ms", loss = 0.3 }
terminals = [{ name = "distant", count = 1334, order_rate = 250, link = { rtt = "230ms", loss = 0.3 } }]
events = [{ at = "1s", action = "drain", nodes = "gateway-0" }]
[expect]
violation_count = 0
connections.failed = 0
drains.connection_count = { min = 620 }
handoffs.duration_ms.p99 = { max = 2000 }
)");
}

TEST_F(FaultScenarioTest, UnpacedLossyDrainOfManyGateways) {
  expect_reduced_pass("unpaced_drain",
                      {{"gateway_count = 60", "gateway_count = 12"},
                       {"[0-29]", "[0-5]"},
                       {"count = 40800, order_rate = 10000", "count = 2200, order_rate = 500"},
                       {"\"30s\"", "\"4s\""},
                       {"min = 20000", "min = 1000"}});
}

TEST_F(FaultScenarioTest, DrainToNewPeers) {
  expect_reduced_pass("wide_drain", {{"admission_count = 40", "admission_count = 4"},
                                     {"gateway_count = 600", "gateway_count = 36"},
                                     {"[0-299]", "[0-17]"},
                                     {"count = 40000, order_rate = 5000", "count = 1000, order_rate = 250"},
                                     {"\"20s\"", "\"4s\""},
                                     {"min = 19500", "min = 450"}});
}

TEST_F(FaultScenarioTest, PausedSource) {
  expect_reduced_pass("paused_source", {{"count = 4000, order_rate = 10000", "count = 200, order_rate = 500"},
                                        {"count = 100, order_rate = 500", "count = 10, order_rate = 100"},
                                        {" rate = 500", " rate = 25"},
                                        {"min = 100 ", "min = 10 "}});
}

TEST_F(FaultScenarioTest, PausedSourceWithReplication) {
  expect_reduced_pass("paused_source_replicated",
                      {{"count = 4000, order_rate = 10000", "count = 200, order_rate = 500"},
                       {"count = 100, order_rate = 4000", "count = 10, order_rate = 400"},
                       {" rate = 500", " rate = 25"},
                       {"min = 100 ", "min = 10 "}});
}

TEST_F(FaultScenarioTest, OwnerFailuresDuringLossyHandoffs) {
  expect_failover_pass("owner_failures_lossy", "20s");
}

TEST_F(FaultScenarioTest, GroupFailuresDuringLossyHandoffs) {
  expect_failover_pass("group_failures_lossy", "8s");
}

TEST_F(FaultScenarioTest, ControllerFailures) {
  expect_reduced_pass("controller_failures", {{"order_rate = 4000", "order_rate = 400"}});
}

TEST_F(FaultScenarioTest, EdgeFailures) {
  expect_reduced_pass("edge_failures", {{"count = 600, order_rate = 6000, report_rate = 1000",
                                         "count = 150, order_rate = 900, report_rate = 150"},
                                        {"rate = 200", "rate = 50"},
                                        {"established = 600", "established = 150"},
                                        {"min = 900", "min = 200"}});
}

TEST_F(FaultScenarioTest, DrainOfANodeThatIsCutFromTheControllerWaitsAndOrdersDoNot) {
  expect_pass(R"(duration = "5s"
gateway_count = 4
terminals = [{ name = "a", count = 40, order_rate = 200 }]
events = [{ at = "0s", action = "cut", from = "controller-0", to = "gateway-0", duration = "3s" },
          { at = "0.1s", action = "drain", nodes = "gateway-0", duration = "0.1s" }]
[expect]
connections.failed = 0
drains.max_duration_s = { min = 2 }
)");
}

TEST_F(FaultScenarioTest, SlowDisk) {
  expect_reduced_pass("slow_disk", {{"count = 1500, order_rate = 9000", "count = 300, order_rate = 900"},
                                    {"min = 400", "min = 80"}});
}

TEST_F(FaultScenarioTest, CrashMatrix) {
  expect_reduced_pass(
      "crash_matrix",
      {{"count = 3000, order_rate = 10000", "count = 1200, order_rate = 1000"},
       {"\"trading\", rate = 1000", "\"trading\", rate = 600"},
       // A phase is empty after a process has stalled for that phase's longest duration.
       {R"(server_link = { rtt = "100ms" })", R"(server_link = { rtt = ["100ms", "300ms"] })"},
       {R"(, link = { rtt = "100ms" })", R"(, link = { rtt = ["100ms", "300ms"] })"},
       // At the same rate, the logons reach their last phase a second before the first fault.
       {R"(count = 3000, connect_at = ["1s")", R"(count = 3215, connect_at = ["0s")"}});
}

TEST_F(FaultScenarioTest, BookFailures) {
  expect_reduced_pass("book_failures", {{"count = 500, order_rate = 4000", "count = 200, order_rate = 800"},
                                        {"count = 100, order_rate = 500", "count = 50, order_rate = 200"},
                                        {"min = 70000", "min = 15000"},
                                        {"established = 500", "established = 200"},
                                        {"min = 100 ", "min = 40 "}});
}

TEST_F(FaultScenarioTest, ChainedUpload) { expect_chained_pass("chained_bulk"); }

TEST_F(FaultScenarioTest, ChainedDownload) { expect_chained_pass("chained_bulk_download"); }

TEST_F(FaultScenarioTest, ChainedUploadWithPausedReader) {
  expect_chained_pass_with_paused_reader("chained_bulk_paused");
}

TEST_F(FaultScenarioTest, ChainedDownloadWithPausedReader) {
  expect_chained_pass_with_paused_reader("chained_bulk_download_paused");
}

}  // namespace
}  // namespace hst
