#include "loadtest/report/report.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "loadtest/history/history_file.h"
#include "loadtest/report/machine_result.h"
#include "loadtest/report/terminal_result.h"
#include "support/files.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::report {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kScenario = R"(
duration = "10s"
terminals = [{ name = "retail", count = 2 }, { name = "algorithmic", count = 2 }]
events = [{ at = "5s", action = "drain", nodes = "gateway-0" }]
[expect]
)";

// A run on two machines, each with one shard, that passes until a test changes it.
struct RunFiles {
  struct Machine {
    MachineResult result;
    TerminalResult terminals;
    history::History history;
  };
  TemporaryDirectory directory;
  std::array<Machine, 2> machines;
  std::string expectations;

  RunFiles() {
    for (std::uint64_t index = 0; index < machines.size(); ++index) {
      auto& [result, terminals, history] = machines[index];
      result = {.scenario_name = "sample",
                .machine_index = index,
                .machine_count = 2,
                .node_names = {fmt::format("gateway-{}", index)},
                .drains = {{10, 1.0 + index, true, 5.0 + index}},
                .server_cpu_s = 1.5,
                .peak_rss_bytes = 1000 * (index + 1),
                .wire_datagrams = 100};
      result.handoffs["retail"].gateway = {.committed = 3, .aborted = 1};
      terminals = {.shard_index = index,
                   .shard_count = 2,
                   .classes = std::vector<ClassResult>(2),
                   .intervals = std::vector<Interval>(kIntervalCount),
                   .datagrams_sent = 10};
      for (ClassResult& terminal_class : terminals.classes) {
        terminal_class = {.orders = {.sent = 50, .answered = 50}, .answered_during_run = 50};
        terminal_class.background_latency.record(index == 0 ? 1ms : 9ms, 50);
      }
    }
  }

  std::filesystem::path get_machine_directory(std::size_t index) const {
    return directory.get_path() / fmt::format("host-{}", index);
  }

  void write_files() const {
    const std::filesystem::path scenario_path =
        directory.write_file("input.toml", std::string{kScenario} + expectations);
    for (std::size_t index = 0; index < machines.size(); ++index) {
      const std::filesystem::path output = get_machine_directory(index);
      write_machine_result(output, scenario_path, machines[index].result);
      write_terminal_result(output / fmt::format("terminals-{}.result", index), machines[index].terminals);
      history::write_history(output / fmt::format("terminals-{}.history", index), machines[index].history);
      history::write_history(output / fmt::format("logs-{}.history", index), {});
    }
  }

  Report make_report() const {
    write_files();
    return write_report({directory.get_path()}, directory.get_path());
  }
};

TEST(ReportTest, MergesMachines) {
  const RunFiles run;
  const Report report = run.make_report();
  EXPECT_THAT(report.text, HasSubstr("PASSED sample"));
  EXPECT_EQ(read_file(run.directory.get_path() / "report.json"), report.json);
  nlohmann::json fields = nlohmann::json::parse(report.json);
  EXPECT_EQ(fields["passed"], true);
  EXPECT_EQ(fields["orders"]["sent"], 200);
  EXPECT_EQ(fields["orders"]["rate"], 20);
  EXPECT_EQ(fields["handoffs"]["requested"], 8);
  EXPECT_EQ(fields["classes"]["retail"]["handoffs"]["committed"], 6);
  EXPECT_EQ(fields["classes"]["algorithmic"]["handoffs"]["committed"], 0);
  EXPECT_NEAR(fields["background_latency_ms"]["p50"], 1, 0.01);
  EXPECT_EQ(fields["background_latency_ms"]["max"], 9);
  EXPECT_EQ(
      fields["drains"],
      (nlohmann::json{{"connection_count", 20}, {"max_duration_s", 2}, {"max_log_copy_duration_s", 6}}));
  EXPECT_EQ(fields["servers"]["cpu_s"], 3);
  EXPECT_EQ(fields["servers"]["peak_rss_bytes"], 2000);
  EXPECT_EQ(fields["wire"]["datagrams"], 220);
}

TEST(ReportTest, MergesTheTimelineAndTakesTheLongestSetup) {
  RunFiles run;
  for (const int index : {0, 1}) {
    run.machines[index].result.setup_duration_s = 7 - index;
    Interval& interval = run.machines[index].terminals.intervals[30];
    interval.answered = 10;
    interval.record_handoff_delay(index == 0 ? 4ms : Duration::max());
  }
  nlohmann::json fields = nlohmann::json::parse(run.make_report().json);
  EXPECT_EQ(fields["connections"]["setup_duration_s"], 7);
  nlohmann::json& interval = fields["timeline"][30];
  EXPECT_DOUBLE_EQ(interval["time_s"], 5);
  EXPECT_DOUBLE_EQ(interval["answered_rate"], 120);
  EXPECT_NEAR(interval["handoff_delay_ms"]["p50"], 4.5, 0.5);
  EXPECT_EQ(interval["handoff_delay_ms"]["max"], nullptr);
}

// Samples of one second from -2 s to 10 s, on 4 cores. Machine 1 is slow.
void add_samples(RunFiles& run) {
  for (const std::uint32_t index : {0, 1}) {
    HostActivity& host = run.machines[index].result.host;
    host = {fmt::format("host-{}", index), 1000'000'000'000, {index}, -2, -1.5 + index};
    for (std::int64_t second = -1; second <= 10; ++second) {
      host.samples.push_back(
          {.end_unix_ms = (1000 + second) * 1000,
           .duration_ms = 1000,
           .cores = {.busy_ms = 2000, .steal_ms = 1000 * index, .idle_ms = 2000 - 1000 * index},
           .processes = {{fmt::format("gateway-{}", index), {second > 5 ? 500U : 100U, 100, 300 * index, 50}},
                         {"proxy-0", {250}}},
           .controls = {{1000 + 49'000 * index}, index, {2000}}});
    }
  }
}

nlohmann::json find_phase(const Report& report, const std::string& name) {
  const nlohmann::json fields = nlohmann::json::parse(report.json);
  for (const nlohmann::json& phase : fields["phases"]) {
    if (phase["name"] == name) return phase;
  }
  throw std::out_of_range("the report has no phase " + name);
}

TEST(ReportTest, SplitsTheTimeBeforeTheFirstEventAndNamesSlowMachines) {
  RunFiles run;
  add_samples(run);
  for (const int index : {0, 1}) {
    std::vector<Slice>& slices = run.machines[index].terminals.slices;
    slices.resize(40);
    slices[19].record_background_latency(index == 0 ? 4ms : 100ms);
    slices[20].record_background_latency(5s);  // It begins with the drain.
  }
  const Report report = run.make_report();
  nlohmann::json phase = find_phase(report, "before the first event");
  EXPECT_EQ(phase["background_latency_ms"]["count"], 2);
  EXPECT_NEAR(phase["background_latency_ms"]["p99"], 103, 4);
  EXPECT_NEAR(phase["order_limit_ms"], 4, 0.05);
  EXPECT_EQ(phase["controls"]["lost_probes"], 5);
  EXPECT_EQ(phase["time_split"]["node_loop"], (nlohmann::json{{"computing", 0.1},
                                                              {"system_calls", 0.1},
                                                              {"waiting_for_core", 0.15},
                                                              {"asleep", 0.65},
                                                              {"other_threads", 0.05}}));
  EXPECT_EQ(phase["time_split"]["server_cores"], (nlohmann::json{{"total", 4},
                                                                 {"nodes", 0.25},
                                                                 {"proxies", 0.25},
                                                                 {"terminals", 0},
                                                                 {"other", 1.5},
                                                                 {"steal", 0.5},
                                                                 {"idle", 1.5}}));
  nlohmann::json machines = nlohmann::json::parse(report.json)["machines"];
  EXPECT_EQ(machines[0]["slow_causes"], nlohmann::json::array());
  EXPECT_THAT(machines[1]["slow_causes"].dump(),
              testing::AllOf(HasSubstr("steal 25%"), HasSubstr("round trip p50 50"), HasSubstr("order p99")));
  EXPECT_THAT(report.text, testing::AllOf(HasSubstr("\n1 host-1"), Not(HasSubstr("\n0 host-0"))));
  EXPECT_THAT(read_file(run.directory.get_path() / "report.html"), HasSubstr("0 host-0"));
  EXPECT_EQ(find_phase(report, "logons")["last"][0]["name"], "host-1");
  EXPECT_EQ(find_phase(report, "logons")["last_s"], 1.5);
}

TEST(ReportTest, ExplainsTheLastGatewayOfADrain) {
  RunFiles run;
  add_samples(run);
  run.machines[0].result.gateway_moves = {{0, "gateway-0", {.committed = 10}, 6}};
  run.machines[1].result.gateway_moves = {{0, "gateway-1", {.committed = 20, .aborted = 1}, 8}};
  nlohmann::json phase = find_phase(run.make_report(), "drain gateway-0");
  EXPECT_EQ(phase["half_s"], 1);
  EXPECT_EQ(phase["p90_s"], 3);
  EXPECT_NEAR(phase["limit_s"], 0.003, 0.0001);
  EXPECT_EQ(phase["handoffs"]["committed"], 30);
  EXPECT_EQ(phase["handoffs"]["aborted"], 1);
  EXPECT_EQ(phase["last"][0]["name"], "gateway-1");
  EXPECT_THAT(phase["last"][0]["causes"].dump(),
              testing::AllOf(HasSubstr("more work"), HasSubstr("event loop 90%"), HasSubstr("steal")));

  run.machines[0].result.gateway_moves.push_back({.gateway = "gateway-0", .is_complete = false});
  const Report report = run.make_report();
  phase = find_phase(report, "drain gateway-0");
  EXPECT_EQ(phase["count"], 2);
  EXPECT_EQ(phase["last_s"], nullptr);
  EXPECT_EQ(phase["last"][0]["name"], "gateway-0");
  EXPECT_THAT(report.text, HasSubstr("2 gateways, 1 unfinished"));
}

TEST(ReportTest, GroupsOutagesIntoFailovers) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  RunFiles run;
  run.machines[0].terminals.outages = {{"gateway-0", 1, 1.5, 0.5}, {"gateway-0", 9, kInfinity, kInfinity}};
  run.machines[1].terminals.outages = {{"gateway-0", 2, 2.25, -1}, {"gateway-1", 2.5, 4, 1.5}};
  const Report report = run.make_report();
  nlohmann::json phase = find_phase(report, "failover gateway-0 and 1 more");
  EXPECT_EQ(phase["begin_s"], 1);
  EXPECT_EQ(phase["count"], 3);
  EXPECT_EQ(phase["half_s"], 1.25);
  EXPECT_EQ(phase["failover_delay_ms"]["count"], 2);
  EXPECT_EQ(phase["last"][0]["name"], "gateway-1");
  EXPECT_EQ(find_phase(report, "failover gateway-0")["unfinished_count"], 1);
}

TEST(ReportTest, GroupsUnexplainedFailuresByOwnerTimeAndReason) {
  RunFiles run;
  run.machines[0].terminals.unexplained_failures = {
      {{"gateway-0", "timeout", 3}, 2}, {{"gateway-0", "timeout", 7}, 1}, {{"gateway-1", "reset", 3}, 9}};
  run.machines[1].terminals.unexplained_failures = {{{"gateway-0", "timeout", 4}, 3},
                                                    {{"gateway-0", "reset", 4}, 1}};
  run.machines[1].result.crashed_nodes = {"gateway-1"};
  EXPECT_EQ(nlohmann::json::parse(run.make_report().json)["unexplained_failures"], nlohmann::json::parse(R"([
      {"owner": "gateway-0", "begin_s": 3, "end_s": 5, "count": 5, "reason": "timeout"},
      {"owner": "gateway-0", "begin_s": 4, "end_s": 5, "count": 1, "reason": "reset"},
      {"owner": "gateway-0", "begin_s": 7, "end_s": 8, "count": 1, "reason": "timeout"}])"));
}

TEST(ReportTest, FailsIfAnAccountStateLackedOrders) {
  RunFiles run;
  run.machines[1].result.stale_account_update_count = 2;
  const Report report = run.make_report();
  EXPECT_FALSE(report.passed);
  EXPECT_THAT(report.text, HasSubstr("2 orders changed an account state that lacked earlier orders"));
}

TEST(ReportTest, EvaluatesExpectations) {
  const std::pair<const char*, bool> test_cases[] = {
      {R"("orders.sent" = { min = 200, max = 200 })", true},
      {R"("orders.sent" = { min = 201 })", false},
      {R"("classes.retail.orders.sent" = { max = 99 })", false},
      {R"("passed" = { min = 1 })", true},
      {R"("handoffs.delay_ms.p99" = { max = 1000 })", false},  // No samples.
      {R"("background_latency_ms.p99" = { max = 10 })", true},
      {R"("background_latency_ms.max" = { min = 0 })", false},  // Infinite.
  };
  for (const auto& [expectation, expected_passed] : test_cases) {
    RunFiles run;
    run.machines[0].terminals.classes[0].background_latency.record_infinite();
    run.expectations = expectation;
    EXPECT_EQ(run.make_report().passed, expected_passed) << expectation;
  }
}

TEST(ReportTest, FailsAndNamesTheCause) {
  using Machine = RunFiles::Machine;
  const std::pair<const char*, void (*)(Machine&)> test_cases[] = {
      {"INVALID", [](Machine& machine) { machine.terminals.generator_lag.record(101ms); }},
      {"3 orders were never answered",
       [](Machine& machine) { machine.terminals.classes[1].orders.lost = 3; }},
      {"stopped before the run ended", [](Machine& machine) { machine.terminals.is_interrupted = true; }},
      {"2 connections to gateway-1 failed",
       [](Machine& machine) { machine.terminals.unexplained_failure_counts["gateway-1"] = 2; }},
      {"gateway-1 exited", [](Machine& machine) { machine.result.errors = {"gateway-1 exited"}; }},
      {"invalid_reply",
       [](Machine& machine) {
         machine.history.violations.add_violation(history::ViolationKind::kInvalidReply, "");
       }},
      {"saved_not_logged (1 of 1): account algorithmic.1",
       [](Machine& machine) {
         machine.history.connections = {{.terminal_index = 3, .saved_offset = StreamOffset{10}}};
       }},
  };
  for (const auto& [expected_text, modify] : test_cases) {
    RunFiles run;
    modify(run.machines[1]);
    const Report report = run.make_report();
    EXPECT_FALSE(report.passed) << expected_text;
    EXPECT_THAT(report.text, HasSubstr(expected_text));
  }
}

TEST(ReportTest, APowerCutExplainsFailuresOnOtherMachines) {
  RunFiles run;
  run.machines[0].terminals.unexplained_failure_counts["gateway-1"] = 2;
  run.machines[1].result.crashed_nodes = {"gateway-1"};
  EXPECT_TRUE(run.make_report().passed);
}

TEST(ReportTest, AFailedHostExplainsOnlyItsOwnNodesAndFiles) {
  for (const bool is_destroyed : {false, true}) {
    for (const int node_index : {0, 1}) {
      RunFiles run;
      run.machines[0].terminals.unexplained_failure_counts[fmt::format("gateway-{}", node_index)] = 2;
      run.write_files();
      for (const char* name : {"machine-1.result", "logs-1.history"}) {
        if (is_destroyed) std::filesystem::remove(run.get_machine_directory(1) / name);
      }
      const std::filesystem::path& directory = run.directory.get_path();
      EXPECT_FALSE(write_report({directory}, directory).passed);
      EXPECT_EQ(write_report({directory}, directory, {1}).passed, node_index == 1);
      EXPECT_THROW(write_report({directory}, directory, {2}), Error);
    }
  }
}

TEST(ReportTest, FailsWithoutOneMachine) {
  const RunFiles run;
  run.write_files();
  for (const std::size_t index : {0, 1}) {
    const Report report = write_report({run.get_machine_directory(index)}, run.directory.get_path());
    EXPECT_FALSE(report.passed);
    EXPECT_THAT(report.text, HasSubstr(fmt::format("machine-{}.result is missing", 1 - index)));
    EXPECT_THAT(report.text, HasSubstr(fmt::format("terminals-{}.result is missing", 1 - index)));
    EXPECT_EQ(nlohmann::json::parse(report.json)["orders"]["sent"], 100);
  }
}

TEST(ReportTest, RejectsResultsOfDifferentRuns) {
  RunFiles run;
  run.machines[1].result.seed = 7;
  EXPECT_THAT(get_error_message([&] { run.make_report(); }), HasSubstr("different seeds or scenarios"));
}

TEST(ReportTest, HtmlIsSelfContainedAndEscapesText) {
  RunFiles run;
  MachineResult& result = run.machines[0].result;
  result.scenario_name = "<script>name";
  result.errors = {"<script>error"};
  result.connection_counts["<script>node"] = {{0, 5}, {5, 0}};
  run.make_report();
  const std::string html = read_file(run.directory.get_path() / "report.html");
  for (const char* text : {"&lt;script&gt;name", "&lt;script&gt;error", "&lt;script&gt;node",
                           "5 s: drain gateway-0", "<dt>orders lost</dt><dd>0</dd>"}) {
    EXPECT_THAT(html, HasSubstr(text));
  }
  for (const char* text : {"<script", "src=", "href=", "nan,", ",nan"})
    EXPECT_THAT(html, Not(HasSubstr(text)));
}

TEST(ReportTest, ListsTheFieldsForExpectations) {
  const std::vector<std::string> fields =
      list_report_fields({.duration = 1s, .classes = {{.name = "retail"}}});
  EXPECT_THAT(fields, testing::IsSupersetOf(
                          {"passed", "drains.max_duration_s", "classes.retail.handoffs.delay_ms.p999"}));
  EXPECT_THAT(fields, Not(testing::Contains("errors")));
}

}  // namespace
}  // namespace hst::report
