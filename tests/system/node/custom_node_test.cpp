#include <csignal>
#include <nlohmann/json.hpp>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

// Runs tests/system/node/program with `hst up`.
class CustomNodeTest : public NodeFixture {
 protected:
  void start_custom_cluster(const std::string& settings_toml) {
    create_cluster(2, settings_toml + "\nprogram = " + quote_toml(CUSTOM_NODE_PATH) +
                          "\n[application]\nhang_directory = " + quote_toml(directory_.get_path().string()));
    controller_process_.reset();
    const std::vector<std::string> arguments{"up", "--directory", directory_.get_path()};
    const RunningProgram& program = nodes_.try_emplace("up", arguments).first->second;
    run_loop_until([&] { return program.read_output() == "ready\n"; });
  }

  void hang_syncs(const std::string& name, Terminal& terminal) {
    directory_.write_file(name, "");
    terminal.send_order();
    run_loop_until([&] { return exists(get_path(name + ".hanging")); });
  }
};

TEST_F(CustomNodeTest, ProgramHasItsOwnAuthenticatorCommandsAndMetrics) {
  start_custom_cluster("");
  exchange_order(log_on("alice", {"password"}));
  exchange_order(log_on("alice"));
  const std::string gateway = controller_->get_directory().find_gateway("alice")->name;
  EXPECT_EQ(run_command({"ctl", "call", gateway, "alice"}).output, gateway + ": 2 sessions\n");
  EXPECT_EQ(read_metric(gateway, R"(custom_commands_total{label="a\"\nb"})"), 1);
  EXPECT_THAT(fetch_page(gateway, "/metrics").body, Not(HasSubstr("invalid name")));
}

// The program's collect_metrics() takes 2 ms of CPU time.
TEST_F(CustomNodeTest, MetricsTakeAHundredthOfTheLoopAtAnyRequestRate) {
  constexpr int kPageCount = 4;
  start_custom_cluster("");
  const TimePoint start_time = read_clock();
  for (int count = 0; count < kPageCount; ++count)
    ASSERT_TRUE(wait_until([&] { return fetch_page("gateway-0", "/metrics").status == 200; }));
  EXPECT_GE(read_clock() - start_time, (kPageCount - 1) * 100 * 2ms);
}

TEST_F(CustomNodeTest, NodeWhoseOnlyDiskHangsKeepsItsConnectionsAndAnswersCtl) {
  terminal_config_.liveness_timeout = 8s;
  start_custom_cluster("replica_count = 1\nliveness_timeout = '8s'");
  Terminal& idle_terminal = log_on(choose_account("gateway-0"));
  Terminal& terminal = log_on(choose_account("gateway-0"));
  hang_syncs("gateway-0", terminal);
  for (const TimePoint end_time = read_clock() + 20s; read_clock() < end_time;) {
    const auto status = nlohmann::json::parse(run_command({"ctl", "--json", "status"}).output);
    ASSERT_EQ(status["nodes"][0]["connection_count"], 2) << status;
    ASSERT_FALSE(run_until(loop_, [&] { return terminal.answered_count > 0 || terminal.closed; }, 2s));
  }
  EXPECT_GE(read_metric("gateway-0", "hst_log_current_sync_seconds"), 10);
  remove(get_path("gateway-0"));
  exchange_order(terminal);
  exchange_order(idle_terminal);
}

TEST_F(CustomNodeTest, ReplicatedNodeWhoseDiskHangsTradesAndDrains) {
  start_custom_cluster("");
  Terminal& terminal = log_on(choose_account("gateway-0"));
  hang_syncs("gateway-0", terminal);
  exchange_order(terminal);
  EXPECT_EQ(run_move("gateway-0", DrainRequest{}).moved_count, 1);
  exchange_order(terminal);
}

}  // namespace
}  // namespace hst::node
