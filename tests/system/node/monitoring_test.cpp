#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

using MonitoringTest = NodeFixture;

std::vector<std::string> split_lines(const std::string& text) {
  return absl::StrSplit(text, '\n', absl::SkipEmpty{});
}

std::string format_id(const Terminal& terminal) {
  return fmt::format("{:016x}", terminal.get_info().id.get_value());
}

TEST_F(MonitoringTest, MetricsAndReadinessFollowADrain) {
  start_cluster(2);
  exchange_order(log_on(choose_account("gateway-0")));
  EXPECT_EQ(fetch_page("gateway-0", "/readyz").status, 200);
  run_move("gateway-0", DrainRequest{});
  EXPECT_EQ(fetch_page("gateway-0", "/readyz").status, 503);
  EXPECT_EQ(fetch_page("gateway-0", "/healthz").status, 200);
  EXPECT_GE(read_metric("gateway-0", "hst_log_sync_duration_seconds_count"), 1);
  const std::string metrics = fetch_page("gateway-0", "/metrics").body;
  for (const std::string line :
       {"hst_orders_total 1", "hst_order_latency_seconds_count 1", "hst_handoff_duration_seconds_count 1",
        "hst_handoff_requests_total{outcome=\"committed\"} 1", "hst_node_state{state=\"drained\"} 1"}) {
    EXPECT_THAT(metrics, HasSubstr('\n' + line + '\n'));
  }
}

TEST_F(MonitoringTest, OneOrderCostsOneSyncWithOneCopy) {
  start_cluster(2, "replica_count = 1");
  const auto count_syncs = [&] { return read_metric("gateway-0", "hst_log_sync_duration_seconds_count"); };
  Terminal& terminal = log_on(choose_account("gateway-0"));
  exchange_order(terminal);
  const double first_count = count_syncs();
  for (int count = 0; count < 20; ++count) exchange_order(terminal);
  // A change of the start that needs no sync of its own can get one meanwhile.
  EXPECT_THAT(count_syncs() - first_count, testing::AllOf(testing::Ge(20), testing::Le(22)));
}

TEST_F(MonitoringTest, MetricsPassPromtool) {
  start_cluster(1);
  exchange_order(log_on("alice"));
  const auto check_metrics = [&](const std::string& metrics) {
    return ChildProcess({.arguments = {"promtool", "check", "metrics"},
                         .input_path = directory_.write_file("metrics", metrics)})
        .wait_for_exit(kTestTimeout)
        .value();
  };
  for (const ClusterNode& node : cluster_.nodes) {
    const Page page = fetch_page(node.name, "/metrics");
    EXPECT_EQ(page.status, 200);
    EXPECT_EQ(check_metrics(page.body), 0);
  }
  EXPECT_NE(check_metrics("metric_without_help 1\n"), 0);
}

TEST_F(MonitoringTest, EveryControlRequestOfABurstIsLogged) {
  constexpr int kRequestCount = 30;
  start_cluster(1);
  for (int index = 0; index < kRequestCount; ++index)
    run_move("gateway-0", MoveRequest{.accounts = {fmt::format("burst-{}-account", index)}});
  for (int index = 0; index < kRequestCount; ++index)
    wait_for_log_text("gateway-0", fmt::format("burst-{}-account", index));
}

TEST_F(MonitoringTest, LogsNameTheConnectionAndQuoteTheAccount) {
  extra_node_arguments_ = {"--log-level", "debug"};
  start_cluster(1);
  const std::string account = R"(a" level=error {} %s)";
  const std::string token = create_token(account);
  Terminal& terminal = log_on(account, {token});
  const std::string id = format_id(terminal);
  terminal.write_bytes(Bytes(venue::kHeaderSize));
  wait_for_log_text("gateway-0", R"(message="order rejected" connection=)" + id + " epoch=2 ");
  run_move("gateway-0", DrainRequest{});
  wait_for_log_text("gateway-0", "drain started");

  const std::string log = nodes_.at("gateway-0").read_errors() + nodes_.at("admission-0").read_errors();
  EXPECT_THAT(log, HasSubstr(R"( account="a\" level=error {} %s" )"));
  EXPECT_THAT(
      log, testing::ContainsRegex(R"("control request" operator=operator key=[0-9a-f]+ request=[^ ]*drain)"));
  EXPECT_THAT(log, Not(HasSubstr(token.substr(0, 16))));
  EXPECT_THAT(split_lines(log), Each(testing::StartsWith("time=")));
}

TEST_F(MonitoringTest, FullStderrPipeDoesNotStopTheNode) {
  create_cluster(1);
  ASSERT_EQ(mkfifo(get_path("errors").c_str(), kSecretFileMode), 0);
  const OwnedDescriptor pipe = open_descriptor(get_path("errors"), O_RDWR | O_NONBLOCK);
  const Bytes filler(fcntl(pipe.get(), F_GETPIPE_SZ));
  ASSERT_EQ(write(pipe.get(), filler.data(), filler.size()), std::ssize(filler));
  const ChildProcess gateway(
      {.arguments = {HST_PROGRAM_PATH, "node", "--cluster", cluster_.path, "--name", "gateway-0"},
       .output_path = get_path("output"),
       .error_path = get_path("errors")});
  run_loop_until([&] { return read_file(get_path("output")) == "ready\n"; });
  start_node("admission-0");
  exchange_order(log_on("alice"));
}

TEST_F(MonitoringTest, SortedTracesFollowAConnectionAcrossNodes) {
  create_cluster(2);
  for (const ClusterNode& node : cluster_.nodes) {
    extra_node_arguments_ = {"--trace-file", get_path(node.name + ".trace")};
    start_node(node.name);
  }
  wait_for_log_groups();
  const std::string id = format_id(log_on(choose_account("gateway-0")));
  run_move("gateway-0", MoveRequest{});
  std::string traces;
  for (const ClusterNode& node : cluster_.nodes) {
    stop_node(node.name, SIGINT);
    traces += read_file(get_path(node.name + ".trace"));
  }
  std::vector<std::string> lines = split_lines(traces);
  std::ranges::sort(lines);
  std::vector<std::string> machines;
  for (const std::string& line : lines) {
    const auto record = nlohmann::json::parse(line);
    if (record.value("connection", "") != id || record.at("machine") == "connection") continue;
    const std::string machine = record.value("node", "") + ' ' + record.value("machine", "");
    if (std::ranges::count(machines, machine) == 0) machines.push_back(machine);
  }
  EXPECT_THAT(machines, testing::ElementsAre("admission-0 source", "gateway-0 target", "gateway-0 source",
                                             "gateway-1 target"));
}

TEST_F(MonitoringTest, KeyLogBecomesPrivateEvenIfTheFileExists) {
  write_file_atomically(get_path("keys"), "", kPublicFileMode);
  extra_node_arguments_ = {"--key-log-file", get_path("keys")};
  start_cluster(1);
  const std::string id = format_id(log_on("alice"));
  run_loop_until([&] {
    return read_file(get_path("keys")).find("HST_EPOCH_SECRET " + id + " 2 ") != std::string::npos;
  });
  EXPECT_EQ(status(get_path("keys")).permissions(), std::filesystem::perms{kSecretFileMode});
}

}  // namespace
}  // namespace hst::node
