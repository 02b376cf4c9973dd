// Runs the processes of docs/guides/fix.md, on free ports.
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <gmock/gmock.h>

#include <csignal>
#include <set>
#include <thread>
#include <utility>

#include "support/files.h"
#include "tests/support/example_cluster.h"
#include "tests/system/fix/message_log.h"

namespace hst {
namespace {

using testing::HasSubstr;

constexpr std::chrono::milliseconds kLogPollInterval{500};  // The message log grows to several megabytes.
constexpr std::string_view kLogon =
    "8=FIX.4.4\0019=40\00135=A\00134=1\00149=TRADER\00156=VENUE\00198=0\001108=1\00110=057\001";

MessageLog split_messages(const std::string& stream) {
  return parse_message_log(absl::StrReplaceAll(stream, {{"\00110=", "\001\n"}}));
}

std::multiset<std::string> collect_order_ids(const MessageLog& log) {
  std::multiset<std::string> order_ids;
  for (const std::string& message : log) {
    if (get_field(message, kMsgTypeTag) == "D") order_ids.insert(get_field(message, kClOrdIdTag));
  }
  return order_ids;
}

class QuickFixTest : public testing::Test {
 protected:
  void start_bridge(std::vector<std::string> options = {}) {
    cluster.start_process("bridge", prepend_arguments({"connect", "--cluster", config.path, "--account",
                                                       "alice", "--listen", to_string(bridge_address)},
                                                      std::move(options)));
  }

  void start_ring_at_thirty_percent_loss() {
    cluster.replace_setting("move_after_each_order = false", "move_after_each_order = true");
    cluster.start_cluster(0.3);
  }

  RunningProgram start_initiator(const std::string& reset_settings = "ResetOnLogon=Y") const {
    // QuickFIX logs out at EndTime each day, so that is moved to the time of day farthest from now.
    const std::string end_time =
        fmt::format("{:%T}", fmt::gmtime(std::chrono::system_clock::now() + std::chrono::hours{12}));
    const std::string start_time =
        fmt::format("{:%T}", fmt::gmtime(std::chrono::system_clock::now() - std::chrono::hours{1}));
    const std::string settings = absl::StrReplaceAll(read_file(FIX_EXAMPLE_DIRECTORY "/initiator.cfg"),
                                                     {{"9878", std::to_string(bridge_address.port)},
                                                      {"ResetOnLogon=Y", reset_settings},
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
        std::this_thread::sleep_for(kLogPollInterval);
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
    for (const ClusterNode& gateway : config.get_nodes(NodeRole::kGateway))
      orders += run_program({"log", "--cluster", config.path, "--name", gateway.name, "--raw"}).output;
    return split_messages(orders);
  }

  // Waits for the execution report of an order that has not been sent yet, and returns its gateway.
  std::string wait_for_new_report() const {
    const std::string order_id = std::to_string(collect_order_ids(read_message_log()).size() + 1);
    std::string gateway;
    const auto has_report = [&] {
      std::this_thread::sleep_for(kLogPollInterval);
      for (const std::string& message : read_message_log()) {
        if (get_field(message, kMsgTypeTag) == "8" && get_field(message, kClOrdIdTag) == order_id)
          gateway = get_field(message, kTextTag);
      }
      return !gateway.empty();
    };
    if (!wait_until(has_report)) throw std::runtime_error("no execution report for ClOrdID=" + order_id);
    return gateway;
  }

  void stop_initiator_and_check_history(RunningProgram& initiator) const {
    const MessageLog log = stop_initiator(initiator);
    EXPECT_THAT(find_violations(log), testing::IsEmpty());
    EXPECT_EQ(collect_order_ids(split_messages(cluster.run_command({"log", "--raw"}))),
              collect_order_ids(log));
  }

  std::size_t count_resumes() {
    return count_occurrences(cluster.get_process("bridge").read_errors(), "resumed");
  }

  ExampleCluster cluster{FIX_EXAMPLE_DIRECTORY, FIX_GATEWAY_PATH};
  const ClusterConfig& config = cluster.get_config();
  const TemporaryDirectory& directory = cluster.get_directory();
  SocketAddress bridge_address = cluster.reserve_address();
};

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
  start_ring_at_thirty_percent_loss();
  start_bridge();
  RunningProgram initiator = start_initiator();
  EXPECT_TRUE(wait_for_gateway_changes(1000)) << cluster.get_process("bridge").read_errors();
  const MessageLog log = stop_initiator(initiator);
  EXPECT_THAT(find_violations(log), testing::IsEmpty());
  EXPECT_EQ(collect_order_ids(read_delivery_logs()), collect_order_ids(log));
  EXPECT_NEAR(stop_proxy_and_get_loss(cluster.get_process("proxy")), 0.3, 0.02);
}

class QuickFixCrashTest : public QuickFixTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(ReplicaCounts, QuickFixCrashTest, testing::Values(1, 3));

TEST_P(QuickFixCrashTest, GatewayCrashYieldsFinalOffsetAndFailsTheChecker) {
  cluster.replace_setting("[node]", fmt::format("[node]\nreplica_count = {}", GetParam()));
  start_ring_at_thirty_percent_loss();
  start_bridge();
  RunningProgram initiator = start_initiator();
  ASSERT_TRUE(wait_for_gateway_changes(1));
  const std::vector<ClusterNode> gateways = config.get_nodes(NodeRole::kGateway);
  for (const ClusterNode& gateway : gateways) cluster.kill_process(gateway.name);
  cluster.start_nodes(gateways);
  const RunningProgram& bridge = cluster.get_process("bridge");
  ASSERT_TRUE(wait_until([&] { return bridge.read_errors().find("final_offset=") != std::string::npos; }));
  EXPECT_THAT(bridge.read_errors(), testing::ContainsRegex("final_offset=[0-9]+"));
  const auto is_logon = [](const std::string& message) { return get_field(message, kMsgTypeTag) == "A"; };
  ASSERT_TRUE(wait_until([&] { return std::ranges::count_if(read_message_log(), is_logon) >= 4; }));
  EXPECT_THAT(find_violations(stop_initiator(initiator)), testing::Contains(HasSubstr("one Logon")));
}

TEST_F(QuickFixTest, PlainModeContinuesTheSequenceNumbersAfterEdgeFailures) {
  cluster.replace_setting("keep_sequence_numbers = false", "keep_sequence_numbers = true");
  cluster.replace_setting("[[controllers]]",
                          fmt::format(R"([[edges]]
name = "edge-0"
address = "{}"
plain_listen_address = "{}"
client_authority_file = "trader.pem"
[[controllers]])",
                                      to_string(cluster.reserve_address()), to_string(bridge_address)));
  const std::string path = directory.get_path();
  RunningProgram openssl{{"req", "-x509", "-config", "/dev/null", "-noenc", "-newkey", "rsa:2048", "-subj",
                          "/CN=alice", "-keyout", path + "/trader.key", "-out", path + "/trader.pem"},
                         "",
                         "openssl"};
  ASSERT_EQ(openssl.wait_for_result().exit_status, 0);
  ASSERT_EQ(run_program({"init", "--directory", path}).exit_status, 0);
  start_ring_at_thirty_percent_loss();
  const auto start_edge = [&] {
    cluster.start_process("edge-0", {"edge", "--cluster", config.path, "--name", "edge-0"});
  };
  start_edge();
  RunningProgram initiator = start_initiator(
      fmt::format("ClientCertificateFile={0}/trader.pem\nClientCertificateKeyFile={0}/trader.key\n"
                  "CertificationAuthoritiesFile={0}/credentials/edges/authority.pem",
                  path));
  for (int index = 0; index < 3; ++index) {
    wait_for_new_report();
    cluster.kill_process("edge-0");
    start_edge();
  }
  wait_for_new_report();
  const MessageLog log = stop_initiator(initiator);
  std::set<std::string> order_ids;
  std::set<std::string> reported_ids;
  for (const std::string& message : log) {
    const std::string type = get_field(message, kMsgTypeTag);
    if (type == "D" || type == "8")
      (type == "D" ? order_ids : reported_ids).insert(get_field(message, kClOrdIdTag));
  }
  EXPECT_EQ(reported_ids, order_ids);
  EXPECT_EQ(collect_order_ids(split_messages(cluster.run_command({"log", "--raw"}))),
            std::multiset(order_ids.begin(), order_ids.end()));
  EXPECT_THAT(log, testing::Contains(testing::ContainsRegex("35=D.*43=Y")));
}

TEST_F(QuickFixTest, IdleSessionReceivesHeartbeat) {
  start_ring_at_thirty_percent_loss();
  // The connection stays open until the output has a heartbeat.
  constexpr const char* kScript = R"(
    set -e
    output=/proc/$$/fd/1
    { cat; until grep -q 35=0 "$output"; do ((SECONDS < 50)); sleep 0.1; done; } | "$0" "$@")";
  RunningProgram client{
      {"-c", kScript, HST_PROGRAM_PATH, "connect", "--cluster", config.path, "--account", "alice"},
      kLogon,
      "bash"};
  const ProgramResult result = client.wait_for_result();
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_THAT(result.output, testing::ContainsRegex("35=A.34=1.*35=0.34=2"));
}

TEST_F(QuickFixTest, InputAfterGarbledMessageIsNotReportedAsSaved) {
  cluster.start_cluster(0);
  const ProgramResult result = run_program({"connect", "--cluster", config.path, "--account", "alice"},
                                           std::string{kLogon} + "garbled");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, testing::ContainsRegex("35=5.*BeginString"));
  EXPECT_THAT(result.errors, HasSubstr(fmt::format("final_offset={}", kLogon.size())));
}

TEST_F(QuickFixTest, DrainMovesTheSession) {
  cluster.start_process("up", {"up", "--directory", directory.get_path(), "--loss", "0.3"});
  start_bridge();
  RunningProgram initiator = start_initiator();
  std::string owner = wait_for_new_report();
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(cluster.run_command({"ctl", "drain", owner}), HasSubstr("moved 1 of 1"));
    const std::string drained_gateway = std::exchange(owner, wait_for_new_report());
    EXPECT_NE(owner, drained_gateway);
  }
  stop_initiator_and_check_history(initiator);
}

TEST_F(QuickFixTest, SessionSurvivesDestroyedGateways) {
  cluster.start_cluster(0.3);
  start_bridge({"--resume"});
  RunningProgram initiator = start_initiator();
  wait_for_new_report();
  for (std::size_t index = 0; index < get_kill_count(); ++index) {
    cluster.wait_for_replication();
    const std::string owner = cluster.find_owner("alice");
    cluster.destroy_node(owner);
    EXPECT_NE(wait_for_new_report(), owner);
    cluster.start_nodes({config.get_node(owner)});
  }
  stop_initiator_and_check_history(initiator);
  EXPECT_GT(count_resumes(), 0U);
}

// The destroyed gateway is the source of a handoff, its target or neither. The test repeats until it was an
// owner.
TEST_F(QuickFixTest, SessionSurvivesDestroyedGatewaysDuringHandoffs) {
  start_ring_at_thirty_percent_loss();
  start_bridge({"--resume"});
  RunningProgram initiator = start_initiator();
  for (std::size_t index = 0; index < get_kill_count() || count_resumes() == 0; ++index) {
    ASSERT_LT(index, get_kill_count() + 40) << "the bridge never resumed";
    cluster.wait_for_replication();
    const std::string gateway = wait_for_new_report();
    cluster.destroy_node(gateway);
    wait_for_new_report();
    cluster.start_nodes({config.get_node(gateway)});
  }
  stop_initiator_and_check_history(initiator);
}

}  // namespace
}  // namespace hst
