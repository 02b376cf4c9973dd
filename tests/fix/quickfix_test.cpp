// Runs the processes of docs/fix.md, on free ports.
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <set>
#include <thread>

#include "hst/cluster_credentials.h"
#include "support/port_reservation.h"
#include "tests/fix/message_log.h"
#include "tests/support/program.h"

namespace hst {
namespace {

using testing::HasSubstr;

class QuickFixTest : public testing::Test {
 protected:
  QuickFixTest() {
    std::vector<ClusterNode> nodes = load_cluster_file(FIX_EXAMPLE_DIRECTORY "/cluster.toml").nodes;
    for (ClusterNode& node : nodes) {
      node.control_address = node.listen_address = ports.reserve_address();
      node.public_address = ports.reserve_address();
      node.peer_address = ports.reserve_address();
      node.log_directory = "logs/" + node.name;
    }
    cluster = write_cluster_file(directory.get_path() / "cluster.toml", nodes, "");
    create_missing_credentials(cluster);
  }

  void start_server(const std::string& name, const std::vector<std::string>& arguments,
                    const std::string& executable = HST_PROGRAM_PATH) {
    const RunningProgram& server = servers.try_emplace(name, arguments, "", executable).first->second;
    ASSERT_TRUE(wait_until([&] { return !server.read_output().empty(); })) << server.read_errors();
  }

  void start_gateways() {
    for (const ClusterNode& gateway : cluster.get_nodes(NodeRole::kGateway))
      start_server(gateway.name, {cluster.path, gateway.name}, FIX_GATEWAY_PATH);
  }

  void SetUp() override {
    start_server("proxy", {"proxy", "--cluster", cluster.path, "--loss", "0.3"});
    start_gateways();
    start_server("admission", {"node", "--cluster", cluster.path, "--name", "admission-0"});
    start_server("bridge", {"connect", "--cluster", cluster.path, "--account", "alice", "--listen",
                            to_string(bridge_address)});
  }

  RunningProgram start_initiator() const {
    // QuickFIX logs out at EndTime each day, so that is moved to the time of day farthest from now.
    const std::string end_time =
        fmt::format("{:%T}", fmt::gmtime(std::chrono::system_clock::now() + std::chrono::hours{12}));
    const std::string start_time =
        fmt::format("{:%T}", fmt::gmtime(std::chrono::system_clock::now() - std::chrono::hours{1}));
    const std::string settings = absl::StrReplaceAll(read_file(FIX_EXAMPLE_DIRECTORY "/initiator.cfg"),
                                                     {{"9878", std::to_string(bridge_address.port)},
                                                      {"build/fix", directory.get_path().string()},
                                                      {"StartTime=00:00:00", "StartTime=" + start_time},
                                                      {"EndTime=00:00:00", "EndTime=" + end_time}});
    return RunningProgram{{directory.write_file("initiator.cfg", settings)}, "", FIX_INITIATOR_PATH};
  }

  MessageLog read_message_log() const {
    const auto path = directory.get_path() / "quickfix/FIX.4.4-TRADER-VENUE.messages.current.log";
    return parse_message_log(exists(path) ? read_file(path) : "");
  }

  // The timeout restarts with each gateway change.
  [[nodiscard]] bool wait_for_gateway_changes(std::size_t expected_count) const {
    for (std::size_t count = 0; count < expected_count;) {
      const bool has_progressed = wait_until([&, previous_count = count] {
        std::this_thread::sleep_for(std::chrono::milliseconds{500});  // The log grows to several megabytes.
        count = count_gateway_changes(read_message_log());
        return count > previous_count;
      });
      if (!has_progressed) return false;
    }
    return true;
  }

  MessageLog stop_initiator(RunningProgram& initiator) const {
    initiator.get_process().send_signal(SIGINT);
    const ProgramResult result = initiator.wait_for_result();
    EXPECT_EQ(result.exit_status, 0) << result.errors;
    return read_message_log();
  }

  MessageLog read_delivery_logs() const {
    std::string orders;
    for (const ClusterNode& gateway : cluster.get_nodes(NodeRole::kGateway))
      orders += run_program({"log", "--cluster", cluster.path, "--name", gateway.name, "--raw"}).output;
    return parse_message_log(absl::StrReplaceAll(orders, {{"\00110=", "\001\n"}}));
  }

  TemporaryDirectory directory;
  PortReservation ports;
  SocketAddress bridge_address = ports.reserve_address();
  ClusterConfig cluster;
  std::map<std::string, RunningProgram> servers;
};

std::multiset<std::string> collect_order_ids(const MessageLog& log) {
  std::multiset<std::string> order_ids;
  for (const std::string& message : log) {
    if (get_field(message, kMsgTypeTag) == "D") order_ids.insert(get_field(message, kClOrdIdTag));
  }
  return order_ids;
}

double stop_proxy_and_get_loss(RunningProgram& proxy) {
  proxy.get_process().send_signal(SIGINT);
  double datagram_count = 0;
  double drop_count = 0;
  EXPECT_EQ(
      std::sscanf(proxy.wait_for_result().output.c_str(), "ready wire %lf %lf", &datagram_count, &drop_count),
      2);
  return drop_count / datagram_count;
}

TEST_F(QuickFixTest, OneSessionTradesAcrossThousandHandoffsAtThirtyPercentLoss) {
  RunningProgram initiator = start_initiator();
  EXPECT_TRUE(wait_for_gateway_changes(1000)) << servers.at("bridge").read_errors();
  const MessageLog log = stop_initiator(initiator);
  EXPECT_THAT(find_violations(log), testing::IsEmpty());
  EXPECT_EQ(collect_order_ids(read_delivery_logs()), collect_order_ids(log));
  EXPECT_NEAR(stop_proxy_and_get_loss(servers.at("proxy")), 0.3, 0.02);
}

TEST_F(QuickFixTest, GatewayCrashYieldsFinalOffsetAndFailsTheChecker) {
  RunningProgram initiator = start_initiator();
  ASSERT_TRUE(wait_for_gateway_changes(1));
  std::erase_if(servers, [](const auto& server) { return server.first.starts_with("gateway"); });
  ASSERT_NO_FATAL_FAILURE(start_gateways());
  const RunningProgram& bridge = servers.at("bridge");
  ASSERT_TRUE(wait_until([&] { return bridge.read_errors().find("final_offset=") != std::string::npos; }));
  EXPECT_THAT(bridge.read_errors(), testing::ContainsRegex("final_offset=[0-9]+"));
  const auto is_logon = [](const std::string& message) { return get_field(message, kMsgTypeTag) == "A"; };
  ASSERT_TRUE(wait_until([&] { return std::ranges::count_if(read_message_log(), is_logon) >= 4; }));
  EXPECT_THAT(find_violations(stop_initiator(initiator)), testing::Contains(HasSubstr("one Logon")));
}

TEST_F(QuickFixTest, IdleSessionReceivesHeartbeat) {
  const std::string logon =
      "8=FIX.4.4\0019=40\00135=A\00134=1\00149=TRADER\00156=VENUE\00198=0\001108=1\00110=057\001";
  // The connection stays open until the output has a heartbeat.
  constexpr const char* kScript = R"(
    set -e
    output=/proc/$$/fd/1
    { cat; until grep -q 35=0 "$output"; do ((SECONDS < 50)); sleep 0.1; done; } | "$0" "$@")";
  RunningProgram client{
      {"-c", kScript, HST_PROGRAM_PATH, "connect", "--cluster", cluster.path, "--account", "alice"},
      logon,
      "bash"};
  const ProgramResult result = client.wait_for_result();
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_THAT(result.output, testing::ContainsRegex("35=A.34=1.*35=0.34=2"));
}

}  // namespace
}  // namespace hst
