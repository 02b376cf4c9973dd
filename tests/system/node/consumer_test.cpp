// Session events, the consumer's credentials and lag, archives and backups, on running nodes.
#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "support/files.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

using testing::ElementsAre;

struct ConsumerTest : NodeFixture {
  // What follows `event=` in each line of `hst log --events`.
  std::vector<std::string> read_events(const std::string& account) {
    std::istringstream lines(run_command({"log", "--events", "--account", account}).output);
    std::vector<std::string> events;
    for (std::string line; std::getline(lines, line);) {
      if (const std::size_t index = line.find(" event="); index != std::string::npos)
        events.push_back(line.substr(index + 7));
    }
    return events;
  }

  void expect_session(const std::string& account, const ConnectionInfo& info, std::string_view cause) {
    std::vector<std::string> events;
    run_loop_until([&] { return (events = read_events(account)).size() >= 2; });
    EXPECT_THAT(events, ElementsAre(fmt::format("session_start account={:?}", account),
                                    fmt::format("session_end account={:?} final_offset={} cause={}", account,
                                                info.written_offset.get_value(), cause)));
  }
};

TEST_F(ConsumerTest, HandoffAndResumeAreNeitherStartNorEnd) {
  connect_options_.failover_timeout = 200ms;
  start_cluster(3, R"(resume_timeout = "10s")");
  const std::string account = choose_account("gateway-0");
  Terminal& terminal = log_on(account);
  ASSERT_EQ(run_command({"ctl", "move", account, "gateway-1"}).exit_status, 0);
  exchange_order(terminal);
  stop_node("gateway-1", SIGKILL);
  start_node("gateway-1");
  terminal.send_order();
  run_loop_until([&] { return terminal.has_all_replies(); });
  ASSERT_GE(terminal.resume_count, 1);
  const ConnectionInfo info = terminal.get_info();
  terminal.finish_stream();
  expect_session(account, info, "completed");
  EXPECT_THAT(run_command({"log"}).output, testing::Not(HasSubstr("event=")));
}

TEST_F(ConsumerTest, LogGroupEndsTheSessionsOfADeadGatewayAndDeadTerminals) {
  start_cluster(3, "liveness_timeout = \"3s\"\nresume_timeout = \"500ms\"");
  std::map<std::string, ConnectionInfo> sessions;
  for (const std::optional<Duration> failover_timeout : {std::optional<Duration>{}, {1s}}) {
    connect_options_.failover_timeout = failover_timeout;
    const std::string account = choose_account("gateway-0");
    Terminal& terminal = log_on(account);
    exchange_order(terminal);
    sessions[account] = terminal.get_info();
    terminal.close_socket();
  }
  stop_node("gateway-0", SIGKILL);
  for (const auto& [account, info] : sessions) expect_session(account, info, "owner_lost");
}

TEST_F(ConsumerTest, NoResumeFollowsTheEnd) {
  connect_options_.failover_timeout = 200ms;
  start_cluster(3, R"(resume_timeout = "500ms")");
  const std::string account = choose_account("gateway-0");
  Terminal& terminal = log_on(account);
  exchange_order(terminal);
  const ConnectionInfo info = terminal.get_info();
  // The terminal runs only with the test's loop.
  nodes_.at("gateway-0").get_process().send_signal(SIGKILL);
  ASSERT_TRUE(wait_until([&] { return nodes_.at("gateway-0").get_process().poll_exit().has_value(); }));
  const RunningProgram restarted({"node", "--cluster", cluster_.path, "--name", "gateway-0"});
  const RunningProgram follower({"log", "--cluster", cluster_.path, "--events", "--follow"});
  ASSERT_TRUE(wait_until([&] { return follower.read_output().find("session_end") != std::string::npos; }));
  terminal.send_order();
  run_loop_until(
      [&] { return terminal.closed && terminal.closed->reason_code == ReasonCode::kNotResumable; });
  EXPECT_THAT(terminal.closed->reason, HasSubstr("resume_timeout"));
  expect_session(account, info, "owner_lost");
}

TEST_F(ConsumerTest, ConsumerCertificateReadsTheFeedAndIssuesNoCommand) {
  start_cluster(2);
  Terminal& terminal = log_on("alice");
  exchange_order(terminal);
  // An earlier release issued none.
  const std::filesystem::path directory = cluster_.credentials_directory;
  ASSERT_TRUE(remove(directory / "consumer.pem"));
  create_missing_credentials(cluster_);
  ASSERT_TRUE(remove(directory / "operator.pem"));
  const ProgramResult result = run_command({"log", "--raw"});
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_TRUE(result.output == to_text(terminal.order_bytes));

  // The nodes refuse, whatever the client's cluster file says.
  copy(directory / "consumer.pem", directory / "operator.pem");
  ClusterConfig cluster = cluster_;
  cluster.settings.server.operators = {"consumer"};
  controller_.emplace(loop_, cluster, kTestTimeout);
  for (const ControlRequest::Body& request : {ControlRequest::Body{StatusRequest{}}, {DrainRequest{}}}) {
    EXPECT_THAT([&] { send_request("gateway-0", request); },
                testing::ThrowsMessage<std::exception>(HasSubstr("may only read the feed")));
  }
  EXPECT_EQ(read_metric("gateway-0", R"(hst_node_state{state="serving"})"), 1);
}

TEST_F(ConsumerTest, StatusAndMetricsShowTheLagOfAStoppedConsumer) {
  start_cluster(2);
  exchange_order(log_on("alice"));
  const auto get_consumers = [&] {
    return nlohmann::json::parse(run_command({"ctl", "--json", "status"}).output).at("consumers");
  };
  const std::vector<std::string> arguments{"log",      "--cluster",     cluster_.path,
                                           "--follow", "--cursor-file", get_path("engine")};
  RunningProgram follower(arguments);
  run_loop_until([&] { return get_consumers().size() == 1; });
  follower.get_process().send_signal(SIGTERM);
  follower.wait_for_result();
  const auto read_lag = [&] {
    return read_metric("gateway-1", R"(hst_feed_consumer_lag_seconds{consumer="engine"})");
  };
  run_loop_until([&] { return read_lag() > 2 && get_consumers().at(0).at("lag_s") > 2; });
  const RunningProgram restarted(arguments);
  run_loop_until([&] { return read_lag() < 1; });
  EXPECT_EQ(get_consumers().at(0).at("name"), "engine");
  EXPECT_EQ(get_consumers().at(0).at("is_connected"), true);
}

TEST_F(ConsumerTest, ArchiveHasEachLineOnceAfterItsWriterIsKilled) {
  start_cluster(2);
  Terminal& terminal = log_on("alice");
  for (const int signal : {SIGKILL, SIGTERM, SIGKILL, SIGTERM}) {
    RunningProgram archiver({"log", "--cluster", cluster_.path, "--follow", "--events", "--hex",
                             "--cursor-file", get_path("cursor")});
    exchange_order(terminal);
    const std::string last_order = fmt::format("orders={} ", terminal.answered_count);
    run_loop_until([&] { return archiver.read_output().find(last_order) != std::string::npos; });
    archiver.get_process().send_signal(signal);
    directory_.write_file(fmt::format("orders-{}.log", terminal.answered_count),
                          archiver.wait_for_result().output);
  }
  const std::string merge =
      R"sh(for file in "$0"/orders-*.log; do head -n "$(wc -l <"$file")" "$file"; done | awk '!seen[$0]++')sh";
  RunningProgram merger({"-c", merge, directory_.get_path()}, {}, "/bin/sh");
  EXPECT_EQ(merger.wait_for_result().output, run_command({"log", "--events", "--hex"}).output);
}

TEST_F(ConsumerTest, RestoredBackupHasItsRecordsAndBlocksALaterCursor) {
  const auto restart_cluster = [&](const std::function<void()>& change_files) {
    for (auto& [name, node] : nodes_) node.get_process().send_signal(SIGINT);
    for (const ClusterNode& node : cluster_.nodes) wait_for_exit(node.name);
    change_files();
    for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
    wait_for_log_groups();
  };
  const auto place_order = [&](const std::string& account) {
    Terminal& terminal = log_on(account);
    exchange_order(terminal);
    return std::string(to_text(terminal.order_bytes));
  };
  start_cluster(3);
  const std::string saved_order = place_order("alice");
  restart_cluster([&] {
    for (const ClusterNode& node : cluster_.nodes) copy(node.log_directory, get_path("backup-" + node.name));
  });
  place_order("bob");
  ASSERT_EQ(run_command({"log", "--cursor-file", get_path("cursor")}).exit_status, 0);
  restart_cluster([&] {
    controller_process_.reset();
    remove_all(cluster_.controllers.front().log_directory);
    for (const ClusterNode& node : cluster_.nodes) {
      remove_all(node.log_directory);
      copy(get_path("backup-" + node.name), node.log_directory);
    }
    start_controller();
  });
  const std::string new_order = place_order("carol");
  const ProgramResult result = run_command({"log", "--raw"});
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_TRUE(result.output == saved_order + new_order || result.output == new_order + saved_order);
  EXPECT_THAT(read_events("alice"), ElementsAre(HasSubstr("session_start"),
                                                HasSubstr("cause=closed_locally reason=shutting_down")));
  EXPECT_EQ(run_command({"log", "--cursor-file", get_path("cursor"), "--timeout", "1s"}).exit_status, 1);
}

}  // namespace
}  // namespace hst::node
