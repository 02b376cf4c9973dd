#include <csignal>
#include <nlohmann/json.hpp>

#include "hst/delivery_log.h"
#include "hst/log_payload.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

class OperationsTest : public NodeFixture {
 protected:
  // The bytes of each connection in all logs, by offset. A range that two nodes logged appears twice.
  std::map<ConnectionId, std::string> merge_logs() const {
    std::multimap<std::pair<ConnectionId, StreamOffset>, std::string> ranges;
    for (const ClusterNode& node : cluster_.nodes) {
      replay_delivery_log(node.log_directory, [&](const ReplayedRecord& record) {
        if (const auto payload = parse_log_payload(record.payload)) {
          ranges.emplace(std::pair{record.connection, record.begin_offset}, to_text(payload->stream_bytes));
        }
      });
    }
    std::map<ConnectionId, std::string> streams;
    for (const auto& [key, bytes] : ranges) streams[key.first] += bytes;
    return streams;
  }

  void send_orders() {
    if (!is_trading_) return;
    for (Terminal& terminal : terminals_) terminal.send_order();
    loop_.add_timer(loop_.get_time() + 5ms, [this] { send_orders(); });
  }

  bool is_trading_ = true;
};

TEST_F(OperationsTest, RollingRestartWithRotationUnderLoadDisconnectsNobody) {
  start_cluster(3, "", 2);
  const std::string old_token = create_token("old");
  const venue::LogonRequest request{.report_rate = 20, .max_report_size = 200};
  for (int index = 0; index < 60; ++index) log_on("before-" + std::to_string(index), request);
  send_orders();

  rotate_certificates(cluster_);
  rotate_token_keys(cluster_);
  for (const ClusterNode& node : cluster_.nodes) {
    EXPECT_EQ(stop_node(node.name, SIGTERM), 0);
    log_on("during-" + node.name, request, node.name == "admission-0" ? "admission-1" : "admission-0");
    start_node(node.name);
    const std::uint32_t answered_count = terminals_.front().answered_count;
    run_loop_until([&] { return terminals_.front().answered_count > answered_count + 20; });
  }
  log_on("old", {old_token});
  is_trading_ = false;

  for (const Terminal& terminal : terminals_) {
    run_loop_until([&] { return terminal.has_all_replies() || terminal.closed; });
    ASSERT_FALSE(terminal.closed) << terminal.closed->reason;
  }
  EXPECT_GT(terminals_.front().get_info().epoch, Epoch{2});
  auto streams = merge_logs();
  for (const Terminal& terminal : terminals_)
    EXPECT_TRUE(streams[terminal.get_info().id] == to_text(terminal.order_bytes));
}

TEST_F(OperationsTest, TwoGatewaysCanRestartInTurnWithoutAPause) {
  start_cluster(2);
  Terminal& terminal = log_on("alice");
  for (const char* name : {"gateway-0", "gateway-1", "gateway-0", "gateway-1"}) {
    EXPECT_EQ(stop_node(name, SIGTERM), 0);
    start_node(name);
  }
  exchange_order(terminal);
}

TEST_F(OperationsTest, SighupRevokesAnOldTokenKey) {
  start_cluster(1);
  const std::string old_token = create_token("alice");
  rotate_token_keys(cluster_);
  rotate_token_keys(cluster_);
  nodes_.at("admission-0").get_process().send_signal(SIGHUP);
  wait_for_log_text("admission-0", "credentials reloaded");
  EXPECT_THAT(wait_for_close_reason(start_logon("alice", {old_token})), HasSubstr("unknown signing key"));
  EXPECT_TRUE(log_on("alice").is_logged_on);
}

TEST_F(OperationsTest, SighupLoadsANewCertificateUnlessItIsInvalid) {
  start_cluster(1);
  Terminal& terminal = log_on("alice");
  const auto reload_validity_days = [&](std::string_view expected_message) {
    nodes_.at("admission-0").get_process().send_signal(SIGHUP);
    wait_for_log_text("admission-0", expected_message);
    const double expiry = read_metric("admission-0", "hst_certificate_expiry_timestamp_seconds");
    return std::round((expiry - static_cast<double>(std::time(nullptr))) / 86'400);
  };
  directory_.write_file("credentials/nodes/admission-0.pem", "truncated");
  EXPECT_EQ(reload_validity_days("the previous ones stay in use"), 365);
  exchange_order(log_on("bob"));
  rotate_certificates(cluster_, std::chrono::days{7});
  EXPECT_EQ(reload_validity_days("credentials reloaded"), 7);
  exchange_order(log_on("carol"));
  exchange_order(terminal);
}

TEST_F(OperationsTest, NewAuthorityExcludesOldCertificatesAndKeepsConnections) {
  start_cluster(1);
  Terminal& terminal = log_on("alice");
  const std::string old_authority = read_file(get_path("credentials/authority.pem"));
  const std::string old_operator = read_file(get_path("credentials/operator.pem"));
  for (const char* name : {"credentials/authority.pem", "credentials/authority.key"}) remove(get_path(name));
  ASSERT_EQ(run_program({"init", "--directory", directory_.get_path(), "--rotate-certificates"}).exit_status,
            0);
  for (auto& [name, program] : nodes_) {
    program.get_process().send_signal(SIGHUP);
    wait_for_log_text(name, "credentials reloaded");
  }
  controller_process_->get_process().send_signal(SIGHUP);
  terminal_config_.credentials = load_terminal_credentials(cluster_);
  exchange_order(log_on("bob"));
  exchange_order(terminal);

  terminal_config_.credentials = create_tls_credentials(
      {old_authority + read_file(get_path("credentials/authority.pem")), old_operator, old_operator});
  const Terminal& old_client = connect_terminal("gateway-0");
  wait_for_close_reason(old_client);
  EXPECT_EQ(old_client.closed->cause, CloseCause::kHandshakeFailed);
}

TEST_F(OperationsTest, RebalanceByLoadMovesBusyAccountsUnlessItIsADryRun) {
  start_cluster(2);
  for (int index = 0; index < 4; ++index) log_on(choose_account("gateway-0"));
  send_orders();
  run_loop_until([&] { return terminals_.back().answered_count > 100; });

  const auto plan =
      nlohmann::json::parse(run_command({"ctl", "--json", "rebalance", "--by-load", "--dry-run"}).output);
  EXPECT_EQ(plan["overrides"].size(), 2) << plan;
  EXPECT_EQ(get_status("gateway-1").connection_count, 0);
  const auto location =
      nlohmann::json::parse(run_command({"ctl", "--json", "locate", plan["overrides"][0]["account"]}).output);
  EXPECT_EQ(location.at("override"), nullptr);
  EXPECT_EQ(run_command({"ctl", "rebalance", "--by-load"}).exit_status, 0);
  EXPECT_EQ(get_status("gateway-1").connection_count, 2);
}

}  // namespace
}  // namespace hst::node
