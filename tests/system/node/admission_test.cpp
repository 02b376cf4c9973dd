#include <csignal>
#include <thread>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

using AdmissionTest = NodeFixture;

TEST_F(AdmissionTest, PipelinedOrdersAreLoggedByTheGatewayAndTheTokenByNobody) {
  start_cluster(2);
  const std::string account = choose_account("gateway-1");
  const std::string token = create_token(account);
  Terminal& terminal = start_logon(account, {token});
  for (int index = 0; index < 2000; ++index) terminal.send_order();
  terminal.finish_stream();
  wait_for_close_reason(terminal);

  EXPECT_EQ(terminal.closed->cause, CloseCause::kCompleted);
  EXPECT_EQ(terminal.answered_count, 2000);
  EXPECT_TRUE(read_log("gateway-1", {"--raw", "--account", account}) == to_text(terminal.order_bytes));
  EXPECT_THAT(read_log("gateway-1"), HasSubstr("account=\"" + account + "\" orders=1"));
  EXPECT_EQ(read_log("gateway-1", {"--account", "other"}), "");
  EXPECT_THAT(read_log("admission-0"),
              HasSubstr("epoch=1 begin=0 end=" + std::to_string(24 + token.size()) + " logon\n"));
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
    EXPECT_FALSE(entry.is_regular_file() && read_file(entry).find(token) != std::string::npos) << entry;
  }
}

TEST_F(AdmissionTest, RejectedLogonGetsAReasonAndStartsNoHandoff) {
  start_cluster(1);
  std::string edited_token = create_token("alice");
  edited_token.replace(edited_token.find("alice"), 5, "carol");
  const std::pair<std::string, const char*> test_cases[] = {
      {edited_token, "the logon token has an invalid signature"},
      {issue_token(cluster_, "carol", -1s), "the logon token has expired"},
      {"a-password-instead", "the logon token is malformed"},
      {std::string(kMaxLogonRequestSize, 'x'), "the logon request exceeds 4096 bytes"},
  };
  for (const auto& [token, expected_reason] : test_cases) {
    Terminal& terminal = start_logon("carol", {token});
    terminal.send_order();
    EXPECT_EQ(wait_for_close_reason(terminal), expected_reason);
    EXPECT_EQ(terminal.rejection_reason, expected_reason);
    wait_for_log_text("admission-0", expected_reason);
    EXPECT_THAT(nodes_.at("admission-0").read_errors(), Not(HasSubstr(token.substr(0, 16))));
  }
  Terminal& terminal = connect_terminal("admission-0");
  terminal.send_order();
  EXPECT_EQ(wait_for_close_reason(terminal), "the stream does not start with a logon request");
  EXPECT_EQ(read_metric("admission-0", "hst_freeze_duration_seconds_count"), 0);
  EXPECT_EQ(read_log("gateway-0"), "");
}

TEST_F(AdmissionTest, SecondLogonCannotChangeTheAccount) {
  start_cluster(1);
  Terminal& terminal = log_on("alice");
  Bytes message;
  append_message(message, venue::LogonRequest{create_token("carol")});
  terminal.write_bytes(message);
  terminal.send_order();
  EXPECT_EQ(wait_for_close_reason(terminal), "a message after the logon is not an order");
  EXPECT_EQ(read_log("gateway-0"), "");
}

TEST_F(AdmissionTest, OnlyTheOperatorCanIssueControlRequests) {
  start_cluster(1);
  for (const auto& credentials :
       {load_terminal_credentials(cluster_), load_node_credentials(cluster_, "gateway-0")}) {
    terminal_config_.credentials = credentials;
    for (const ClusterNode& node : cluster_.nodes) {
      Terminal& terminal = connect_terminal(node.name);
      terminal.write_bytes(to_bytes(encode_control_request({1, DrainRequest{}}) + '\n'));
      const char* terminal_reason =
          node.role == NodeRole::kGateway ? "log on at an admission node" : "venue protocol";
      EXPECT_THAT(wait_for_close_reason(terminal), HasSubstr(terminal_reason));
      EXPECT_EQ(get_status(node.name).state, NodeState::kServing);
    }
  }
}

TEST_F(AdmissionTest, ClientOnTheAddressOfAGatewayReceivesNoHandoff) {
  create_cluster(2);
  for (const auto& credentials : {load_terminal_credentials(cluster_), load_operator_credentials(cluster_)}) {
    Endpoint client({.credentials = credentials}, read_clock());
    const UdpDriver driver(loop_, client, {cluster_.get_node("gateway-0").listen_address}, [](Event&) {
      ADD_FAILURE() << "an endpoint without a server certificate got an event";
    });
    for (const char* name : {"gateway-1", "admission-0"}) nodes_.erase(name);
    for (const char* name : {"gateway-1", "admission-0"}) start_node(name);
    const Terminal& terminal = log_on(choose_account("gateway-0"));
    EXPECT_EQ(terminal.get_info().peer_address, cluster_.get_node("gateway-1").public_address);
    EXPECT_GT(client.get_statistics().datagrams_received, 0);
  }
}

TEST_F(AdmissionTest, IncompleteLogonTimesOut) {
  start_cluster(1, "logon_timeout = '200ms'");
  Terminal& terminal = connect_terminal("admission-0");
  terminal.write_bytes(Bytes(5));
  EXPECT_THAT(wait_for_close_reason(terminal), HasSubstr("logon_timeout"));
}

TEST_F(AdmissionTest, LogonAvoidsDeadDrainingAndRefusingGateways) {
  uses_scenario_nodes_ = true;
  start_cluster(4, "prepare_timeout = '1h'");
  log_on(choose_account("gateway-0"));
  stop_node("gateway-0", SIGKILL);
  run_move("gateway-1", DrainRequest{});
  send_command("gateway-2", scenario_node::RefuseHandoffs{1h});
  for (const char* name : {"gateway-0", "gateway-1", "gateway-2"}) log_on(choose_account(name));
  EXPECT_EQ(get_status("gateway-3").connection_count, 3);
}

TEST_F(AdmissionTest, LogonAvoidsAGatewayThatOnlyTheClientCannotReach) {
  create_cluster(2);
  cluster_.nodes[0].public_address = ports_.reserve_address();
  rewrite_cluster_file("prepare_timeout = '1s'");
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  wait_for_log_groups();
  exchange_order(log_on(choose_account("gateway-0")));
  EXPECT_EQ(get_status("gateway-1").connection_count, 1);
}

TEST_F(AdmissionTest, DeadGatewayIsNotTriedAgain) {
  start_cluster(2);
  stop_node("gateway-0", SIGKILL);
  log_on(choose_account("gateway-0"));
  EXPECT_EQ(log_on(choose_account("gateway-0")).get_info().epoch, Epoch{2});
}

TEST_F(AdmissionTest, LogonIsRejectedIfEveryGatewayHasADrainMark) {
  start_cluster(1);
  change_directory({.drain_marks = {{"gateway-0", true}}});
  EXPECT_THAT(wait_for_close_reason(start_logon("alice")), HasSubstr("no gateway accepted the connection"));
}

// The parameter is replica_count.
class FrozenLogonTest : public NodeFixture, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(ReplicaCounts, FrozenLogonTest, testing::Values(1, 3));

TEST_P(FrozenLogonTest, LogonIsRejectedIfItsDeadlinePassesWhileFrozen) {
  // With replication, a second admission node keeps the quorum while the gateway is paused.
  start_cluster(1,
                "liveness_timeout = '12s'\nprepare_timeout = '2s'\nvote_timeout = '1h'\nreplica_count = " +
                    std::to_string(GetParam()),
                GetParam() == 1 ? 1 : 2);
  auto& gateway = nodes_.at("gateway-0").get_process();
  // A late answer to the offer makes the peer link outlast the logon's deadline.
  gateway.send_signal(SIGSTOP);
  const Terminal& terminal = start_logon("alice");
  run_loop_until([&] { return terminal.get_info().saved_offset != StreamOffset{}; });
  std::this_thread::sleep_for(1s);
  gateway.send_signal(SIGCONT);
  run_loop_until([&] { return terminal.has_probed_target; });
  std::this_thread::sleep_for(500ms);  // The gateway answers the probe.
  gateway.send_signal(SIGSTOP);
  EXPECT_THAT(wait_for_close_reason(terminal), HasSubstr("no gateway accepted the connection"));
  EXPECT_EQ(read_metric("admission-0", "hst_freeze_duration_seconds_count"), 1);
}

TEST_F(AdmissionTest, LogonOutlastsAnAttemptThatIsLongerThanLivenessTimeout) {
  create_cluster(2);
  cluster_.nodes[0].public_address = ports_.reserve_address();
  rewrite_cluster_file("liveness_timeout = '3s'\nprepare_timeout = '4s'");
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  wait_for_log_groups();
  const Terminal& terminal = start_logon(choose_account("gateway-0"));
  run_loop_until([&] { return terminal.is_logged_on || terminal.closed; });
  EXPECT_EQ(terminal.rejection_reason, "");
  EXPECT_EQ(get_status("gateway-1").connection_count, 1);
}

TEST_F(AdmissionTest, DrainedAdmissionNodeAbortsNewConnections) {
  start_cluster(1);
  run_move("admission-0", DrainRequest{});
  EXPECT_EQ(wait_for_close_reason(start_logon("alice")), "the node is draining");
  EXPECT_EQ(terminals_.back().closed->reason_code, ReasonCode::kDraining);
  send_request("admission-0", UndrainRequest{});
  EXPECT_TRUE(log_on("alice").is_logged_on);
}

}  // namespace
}  // namespace hst::node
