#include <csignal>
#include <nlohmann/json.hpp>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

class ReplicationTest : public NodeFixture {
 protected:
  nlohmann::json read_status() {
    return nlohmann::json::parse(run_command({"ctl", "--json", "--reply-timeout", "1s", "status"}).output);
  }
  void wait_for_full_replication() {
    ASSERT_TRUE(wait_until([&] {
      const nlohmann::json status = read_status();
      return status["failures"].empty() && status["under_replicated_count"] == 0;
    })) << read_status();
  }
};

TEST_F(ReplicationTest, StatusAndMetricsShowALostDiskUntilItIsRepaired) {
  start_cluster(2);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  exchange_order(terminal);
  const StreamOffset written_offset = terminal.get_info().written_offset;
  wait_for_full_replication();
  EXPECT_EQ(read_status()["log_groups"][0]["members"].size(), 3);
  EXPECT_THAT(run_command({"ctl", "status"}).output, HasSubstr("gateway-1 (current, lag "));

  stop_node("gateway-0", SIGKILL);
  remove_all(cluster_.get_node("gateway-0").log_directory);
  run_loop_until([&] { return read_metric("gateway-1", "hst_under_replicated_logs") > 0; });
  EXPECT_GT(read_status()["under_replicated_count"], 0);
  start_node("gateway-0");
  const Bytes saved_bytes = terminal.order_bytes;
  terminal.send_order();
  run_loop_until([&] { return terminal.resolution.has_value(); });
  EXPECT_EQ(terminal.resolution->final_offset, written_offset);
  wait_for_full_replication();
  EXPECT_EQ(run_command({"log", "--raw"}).output, to_text(saved_bytes));
}

TEST_F(ReplicationTest, NodeWhoseLogWasSealedDuringAPauseServesAgain) {
  start_cluster(2, "liveness_timeout = '3s'");
  wait_for_full_replication();
  const Incarnation log = get_status("gateway-0").replication.log;
  nodes_.at("gateway-0").get_process().send_signal(SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return get_status("gateway-1").replication.membership_count == 1; }));
  nodes_.at("gateway-0").get_process().send_signal(SIGCONT);
  wait_for_log_text("gateway-0", "the log cannot continue");
  controller_->disconnect_node("gateway-0");
  wait_for_full_replication();
  EXPECT_NE(get_status("gateway-0").replication.log, log);
  terminal_config_.liveness_timeout = 3s;
  Terminal& terminal = log_on(choose_account("gateway-0"));
  EXPECT_TRUE(wait_until([&] { return get_status("gateway-0").connection_count == 1; }));
  exchange_order(terminal);
}

TEST_F(ReplicationTest, RecoverSealsALogThatLostOneMemberWhileAnotherRestarted) {
  start_cluster(2);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  exchange_order(terminal);
  wait_for_full_replication();
  EXPECT_EQ(run_command({"ctl", "recover", "gateway-0"}).exit_status, 1);

  for (const char* name : {"gateway-0", "gateway-1"}) stop_node(name, SIGKILL);
  start_node("gateway-1");
  const auto is_pending = [&] {
    return std::ranges::any_of(get_status("admission-0").replication.orphaned_logs, [](const auto& orphan) {
      return orphan.members.at(0).name == "gateway-0" && !orphan.has_quorum;
    });
  };
  ASSERT_TRUE(wait_until(is_pending));
  const ProgramResult result = run_command({"ctl", "recover", "gateway-0"});
  EXPECT_EQ(result.output, "sealed_log_count=1\n") << result.errors;
  EXPECT_FALSE(is_pending());
}

}  // namespace
}  // namespace hst::node
