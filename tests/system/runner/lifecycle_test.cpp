#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "loadtest/report/machine_result.h"
#include "support/errors.h"
#include "support/port_reservation.h"
#include "tests/system/runner/run_fixture.h"

namespace hst::runner {
namespace {

using testing::HasSubstr;

constexpr const char* kShortScenario =
    "duration = '200ms'\nterminals = [{ name = 'a', count = 2, order_rate = 100 }]\n";
constexpr const char* kLongScenario = R"(duration = "10min"
server_link = { rtt = "1ms" }
terminals = [{ name = "a", count = 2 }]
events = [{ at = "0s", action = "pause", nodes = "gateway-0", duration = "10min" }]
)";

bool wait_for_progress(const RunningProgram& program, std::string_view text) {
  return wait_until([&] { return program.read_errors().find(text) != std::string::npos; });
}

// A killed process loses its command line first, and its locks and ports only when its last thread has ended.
bool has_released_files(int pid) {
  std::error_code error;
  std::size_t thread_count = 0;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       !error && thread != end; thread.increment(error))
    ++thread_count;
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status);
  return status.empty() || (thread_count == 1 && status.find(") Z ") != std::string::npos);
}

class LifecycleTest : public RunFixture {
 protected:
  // The processes of this test whose command line has `text`.
  std::vector<int> find_processes(std::string_view text = {}) const {
    std::vector<int> pids;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      std::string command_line;
      std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
      if (command_line.find(get_path("")) != std::string::npos &&
          command_line.find(text) != std::string::npos) {
        pids.push_back(std::stoi(entry.path().filename()));
      }
    }
    return pids;
  }

  using HostPrograms = std::array<std::optional<RunningProgram>, 4>;

  void start_hosts(HostPrograms& hosts, std::time_t start_time) const {
    for (std::size_t index = 0; index < hosts.size(); ++index)
      hosts[index].emplace(make_host_arguments(index, start_time));
  }

  // Returns whether all processes of the host have ended.
  bool kill_host(HostPrograms& hosts, std::size_t index) const {
    const std::string data_directory = fmt::format("data/{}", index);
    const std::vector<int> pids = find_processes(data_directory);
    hosts[index].reset();
    return wait_until([&] {
      return find_processes(data_directory).empty() && std::ranges::all_of(pids, has_released_files);
    });
  }

  static void expect_successful_exits(HostPrograms& hosts) {
    for (std::optional<RunningProgram>& host : hosts) {
      const ProgramResult result = host->wait_for_result();
      EXPECT_EQ(result.exit_status, 0) << result.errors;
    }
  }

  std::vector<std::string> make_host_arguments(std::size_t host_index, std::time_t start_time) const {
    const std::string index = std::to_string(host_index);
    return {"run",
            get_path("test.toml"),
            "--hosts=" + get_path("hosts.toml"),
            "--host-index=" + index,
            "--credentials=" + get_path("venue/credentials"),
            "--start-time=" + std::to_string(start_time),
            "--linger-duration=2s",
            "--data-directory=" + get_path("data/" + index),
            "--output-directory=" + get_path("results/" + index)};
  }

  // Each host has its own loopback address, so all can use one reserved port range.
  void prepare_hosts(const std::string& scenario) {
    const unsigned first_port = ports_.reserve_address().port;
    directory_.write_file("hosts.toml", fmt::format(R"(hosts = [
      {{ address = "127.0.0.[2-3]", role = "servers", first_port = {0} }},
      {{ address = "127.0.0.[4-5]", role = "terminals", first_port = {0} }}])",
                                                    first_port));
    directory_.write_file("test.toml", scenario);
    ASSERT_EQ(run_program({"init", "--directory", get_path("venue")}).exit_status, 0);
  }

 private:
  PortReservation ports_;
};

TEST_F(LifecycleTest, PrintsJsonAndReusesItsOutputDirectory) {
  expect_pass("gateway_count = 4\n" + std::string{kShortScenario});
  std::vector<std::string> arguments = make_arguments(kShortScenario);
  arguments.insert(arguments.end(), {"--json", "--seed", "7"});
  const ProgramResult result = run_program(arguments);
  ASSERT_EQ(result.exit_status, 0) << result.errors << result.output;
  const auto report = nlohmann::json::parse(result.output);
  EXPECT_EQ(report, nlohmann::json::parse(read_file(get_path("output/report.json"))));
  EXPECT_EQ(report.at("connections").at("established"), 2);
  EXPECT_EQ(report.at("seed"), 7);
  EXPECT_THAT(find_processes(), testing::IsEmpty());
}

TEST_F(LifecycleTest, ViolatedExpectationGivesStatus1) {
  const ProgramResult result =
      run_program(make_arguments(kShortScenario + std::string{"expect.connections.established = 3"}));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("connections.established"));
}

TEST_F(LifecycleTest, InvalidScenarioGivesStatus2) {
  const ProgramResult result = run_program(make_arguments(kShortScenario + std::string{"gateway_cont = 3"}));
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.errors, HasSubstr("test.toml:3: gateway_cont"));
}

TEST_F(LifecycleTest, KeepsFilesThatNoRunCreated) {
  ASSERT_EQ(run_program({"init", "--directory", get_path("output")}).exit_status, 0);
  const std::string cluster_file = read_file(get_path("output/cluster.toml"));
  EXPECT_EQ(run_program(make_arguments(kShortScenario)).exit_status, 2);
  EXPECT_EQ(read_file(get_path("output/cluster.toml")), cluster_file);
}

TEST_F(LifecycleTest, SignalsLeaveNoProcess) {
  for (const int signal : {SIGINT, SIGTERM, SIGKILL}) {
    SCOPED_TRACE(signal);
    const std::vector<std::string> arguments = make_arguments(kLongScenario);
    RunningProgram runner(arguments);
    ASSERT_TRUE(wait_for_progress(runner, "pause gateway-0")) << runner.read_errors();
    EXPECT_EQ(find_processes().size(),
              7);  // The runner, the controller, three nodes, a proxy and the terminals.
    EXPECT_THAT(run_program(arguments).errors, HasSubstr("another run is using"));
    runner.get_process().send_signal(signal);
    EXPECT_EQ(runner.wait_for_result().exit_status, signal == SIGKILL ? 128 + SIGKILL : 1);
    EXPECT_TRUE(wait_until([&] { return find_processes().empty(); }));
  }
}

TEST_F(LifecycleTest, UnexpectedNodeExitFailsTheRun) {
  RunningProgram runner(make_arguments("duration = '2s'\nterminals = [{ name = 'a', count = 2 }]"));
  ASSERT_TRUE(wait_for_progress(runner, "connections")) << runner.read_errors();
  kill(find_processes("admission-0").at(0), SIGKILL);
  const ProgramResult result = runner.wait_for_result();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("admission-0 exited with status 137"));
}

TEST_F(LifecycleTest, FailedStartNamesTheCauseAndLeavesNoProcess) {
  prepare_hosts(kLongScenario);
  directory_.write_file("venue/credentials/nodes/admission-0.pem", "not a certificate");
  const ProgramResult result = run_program(make_host_arguments(0, std::time(nullptr) + 600));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, testing::AllOf(HasSubstr("admission-0 exited"), HasSubstr("admission-0.pem")));
  EXPECT_THAT(find_processes(), testing::IsEmpty());
}

TEST_F(LifecycleTest, RestartOfADrainedNodeThatALogNeedsIsNoError) {
  const RunningProgram program(make_arguments(R"(duration = "10min"
gateway_count = 1
terminals = [{ name = "a", count = 1, connect_at = "5min" }]
events = [{ at = "0s", action = "drain", nodes = "admission-0", restart_after = "0s" }]
)"));
  ASSERT_TRUE(wait_for_progress(program, "admission-0 restarted")) << program.read_errors();
  EXPECT_THAT(program.read_errors(), testing::Not(HasSubstr("exited with status")));
}

TEST_F(LifecycleTest, SeveralHostsShareARunAndOneResumes) {
  // Host 0 has admission-0, gateway-1 and gateway-3. Host 1 has gateway-0 and gateway-2.
  prepare_hosts(R"(duration = "8s"
gateway_count = 4
terminals = [{ name = "a", count = 40, order_rate = 800, link = { rtt = "2ms" } }]
events = [{ at = "0s", action = "drain", nodes = "gateway-[0-1]", restart_after = "0s" },
          { at = "0s", action = "drain", nodes = "gateway-3" }]
[expect]
drains.connection_count = { min = 10 }
connections.failed = 40
connections.final_offset_resolved = 40
connections.established = 80
orders.in_doubt = 0
)");
  const std::time_t start_time = std::time(nullptr) + 5;
  HostPrograms hosts;
  start_hosts(hosts, start_time);
  ASSERT_TRUE(wait_for_progress(*hosts[0], "gateway-1 restarted")) << hosts[0]->read_errors();
  ASSERT_TRUE(wait_for_progress(*hosts[1], "gateway-0 restarted")) << hosts[1]->read_errors();

  ASSERT_TRUE(kill_host(hosts, 1));
  hosts[1].emplace(make_host_arguments(1, start_time));
  expect_successful_exits(hosts);
  const ProgramResult report = run_program({"report", get_path("results"), "--json"});
  ASSERT_EQ(report.exit_status, 0) << report.errors << report.output;
  const nlohmann::json machines = nlohmann::json::parse(report.output)["machines"];
  ASSERT_EQ(machines.size(), hosts.size());
  for (const nlohmann::json& machine : machines) {
    EXPECT_GT(machine["controls"]["round_trip_ms"]["count"], 0) << machine;
    EXPECT_GT(machine["controls"]["sync_ms"]["count"], 0) << machine;
    EXPECT_GT(machine["cores"][machine["role"] == "servers" ? "nodes" : "terminals"], 0) << machine;
  }
  // The first process of host 1 took the samples before the start time.
  const auto host = report::read_machine_result(get_path("results/1/machine-1.result")).host;
  EXPECT_LT(host.samples.at(0).end_unix_ms, start_time * 1000);
}

TEST_F(LifecycleTest, ReportChecksBooksThatMoveBetweenHosts) {
  prepare_hosts(R"(duration = "3s"
gateway_count = 4
book_count = 3
book_node_count = 2
node.account_state = true
terminals = [{ name = "a", count = 20, order_rate = 400 }]
events = [{ at = "1s", action = "drain", nodes = "gateway-0" }]
[expect]
history.book_orders = { min = 500 }
history.unfilled_orders = 0
)");
  HostPrograms hosts;
  start_hosts(hosts, std::time(nullptr) + 5);
  expect_successful_exits(hosts);
  const ProgramResult report = run_program({"report", get_path("results")});
  EXPECT_EQ(report.exit_status, 0) << report.errors << report.output;
}

TEST_F(LifecycleTest, HostOfTheControllerResumesWithItsDrainMarks) {
  prepare_hosts(R"(duration = "10s"
gateway_count = 4
terminals = [{ name = "a", count = 40, order_rate = 400, link = { rtt = "2ms" } }]
events = [{ at = "0s", action = "drain", nodes = "gateway-[1-2]" }]
[expect]
connections.established = { min = 40 }
orders.in_doubt = 0
)");
  const std::time_t start_time = std::time(nullptr) + 5;
  HostPrograms hosts;
  start_hosts(hosts, start_time);
  ASSERT_TRUE(wait_for_progress(*hosts[0], "]: moved")) << hosts[0]->read_errors();
  ASSERT_TRUE(wait_for_progress(*hosts[1], "]: moved")) << hosts[1]->read_errors();
  ASSERT_TRUE(kill_host(hosts, 0));
  hosts[0].emplace(make_host_arguments(0, start_time));
  const std::string cluster_file = get_path("data/1/cluster.toml");
  EXPECT_TRUE(wait_until([&] {
    const std::string status = run_program({"ctl", "--cluster", cluster_file, "status"}).output;
    return testing::Value(status, testing::AllOf(testing::ContainsRegex("gateway-1 +drain"),
                                                 testing::ContainsRegex("gateway-3 +serving")));
  }));
  expect_successful_exits(hosts);
  const ProgramResult report = run_program({"report", get_path("results")});
  EXPECT_EQ(report.exit_status, 0) << report.errors << report.output;
}

}  // namespace
}  // namespace hst::runner
