// The log directory of a running node, and `hst log`.
#include <csignal>
#include <nlohmann/json.hpp>

#include "support/files.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

constexpr std::string_view kOneCopy = "replica_count = 1";

struct LogTest : NodeFixture {
  // Starts two gateways, and places one order on gateway-0.
  Terminal& start_trading(std::string_view settings_toml = {}) {
    start_cluster(2, settings_toml);
    log_directory = cluster_.get_node("gateway-0").log_directory;
    account = choose_account("gateway-0");
    Terminal& terminal = log_on(account);
    exchange_order(terminal);
    return terminal;
  }

  void move_account(const std::string& gateway_name) {
    const ProgramResult result = run_command({"ctl", "move", account, gateway_name});
    ASSERT_EQ(result.exit_status, 0) << result.errors;
  }

  std::string read_feed(std::vector<std::string> options = {}) {
    const ProgramResult result = run_command(prepend_arguments({"log", "--raw"}, std::move(options)));
    EXPECT_EQ(result.exit_status, 0) << result.errors;
    return result.output;
  }

  std::filesystem::path log_directory;
  std::string account;
};

TEST_F(LogTest, SecondNodeIsRefusedAfterLockFileIsDeleted) {
  start_cluster(1);
  std::vector<ClusterNode> nodes = cluster_.nodes;
  nodes[0] = make_cluster_node(NodeRole::kGateway, 0, ports_.reserve_address());
  write_other_cluster_file("second.toml", nodes);
  for (const char* name : {"lock", "view.lock"})
    ASSERT_TRUE(remove(cluster_.get_node("gateway-0").log_directory / name));
  RunningProgram second({"node", "--cluster", get_path("second.toml"), "--name", "gateway-0"});
  run_loop_until([&] { return !second.read_output().empty() || second.get_process().poll_exit(); });
  EXPECT_THAT(second.read_errors(), HasSubstr("locked by a running node"));
}

TEST_F(LogTest, DirectoryOfAnotherClusterIsRefused) {
  create_cluster(1);
  start_node("gateway-0");
  stop_node("gateway-0", SIGKILL);
  remove_all(cluster_.credentials_directory);
  create_cluster(1);
  RunningProgram node({"node", "--cluster", cluster_.path, "--name", "gateway-0"});
  run_loop_until([&] { return !node.read_output().empty() || node.get_process().poll_exit(); });
  ASSERT_THAT(node.read_errors(), HasSubstr("belongs to another cluster or node"));

  const std::string errors = node.read_errors();
  const std::string owner_file_name =
      errors.substr(errors.rfind("owner-"), std::string_view("owner-0123456789abcdef").size());
  write_file_atomically(cluster_.get_node("gateway-0").log_directory / owner_file_name, "", 0600);
  start_node("gateway-0");
}

TEST_F(LogTest, NodeLogFailsOnAnErasedDirectoryAndOnAnotherNodes) {
  start_trading();
  for (const ClusterNode& node : cluster_.nodes) stop_node(node.name, SIGKILL);
  const std::filesystem::path other_directory = cluster_.get_node("gateway-1").log_directory;
  remove_all(other_directory);
  rename(log_directory, other_directory);
  create_directory(log_directory);
  const ProgramResult erased = run_command({"log", "--name", "gateway-0"});
  EXPECT_EQ(erased.exit_status, 1);
  EXPECT_THAT(erased.errors, HasSubstr("has no log of gateway-0"));
  const ProgramResult foreign = run_command({"log", "--name", "gateway-1"});
  EXPECT_EQ(foreign.exit_status, 1);
  EXPECT_EQ(foreign.output, "");
}

TEST_F(LogTest, SingleCopyRecordsSurviveTheirNodeAfterARestartWithThreeCopies) {
  start_cluster(3, kOneCopy);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  exchange_order(terminal);
  for (const ClusterNode& node : cluster_.nodes) stop_node(node.name, SIGKILL);
  rewrite_cluster_file();
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  const ProgramResult drain = run_command({"ctl", "drain", "gateway-0"});
  ASSERT_EQ(drain.exit_status, 0) << drain.errors;
  stop_node("gateway-0", SIGTERM);
  remove_all(cluster_.get_node("gateway-0").log_directory);
  EXPECT_EQ(read_feed(), to_text(terminal.order_bytes));
}

TEST_F(LogTest, DrainOfSingleCopyMovesItsConnectionsAndItsOrders) {
  start_cluster(2, kOneCopy);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  exchange_order(terminal);
  ASSERT_EQ(run_command({"ctl", "drain", "gateway-0"}).exit_status, 0);
  EXPECT_EQ(get_status("gateway-0").connection_count, 0);
  stop_node("gateway-0", SIGTERM);
  EXPECT_TRUE(read_feed() == to_text(terminal.order_bytes));
}

struct KeptLogTest : LogTest {
  // Places one order on gateway-0, and drains that node with --keep-logs.
  void drain_order_owner() {
    start_cluster(4);
    Terminal& terminal = log_on(choose_account("gateway-0"));
    exchange_order(terminal);
    order_text = to_text(terminal.order_bytes);
    ASSERT_EQ(run_command({"ctl", "drain", "gateway-0", "--keep-logs"}).exit_status, 0);
  }

  void wait_for_full_replication() {
    run_loop_until([&] {
      const std::string status = run_command({"ctl", "--json", "status"}).output;
      return nlohmann::json::parse(status)["under_replicated_count"] == 0;
    });
  }

  void restart_order_owner() {
    EXPECT_EQ(stop_node("gateway-0", SIGTERM), 0);
    start_node("gateway-0");
    wait_for_full_replication();
  }

  std::ptrdiff_t count_other_copies() const {
    return std::ranges::count_if(cluster_.nodes, [&](const ClusterNode& node) {
      bool has_order = false;
      replay_cluster_logs({node.log_directory}, [&](const ReplayedRecord& record) {
        has_order = has_order || to_text(record.payload).ends_with(order_text);
      });
      return has_order && node.name != "gateway-0";
    });
  }

  std::string order_text;
};

TEST_F(KeptLogTest, DrainThatKeepsLogsCopiesNoHistoryUntilAnOrdinaryDrain) {
  ASSERT_NO_FATAL_FAILURE(drain_order_owner());
  EXPECT_EQ(get_status("gateway-0").connection_count, 0);
  EXPECT_EQ(get_status("gateway-0").replication.membership_count, 0);
  // Repair rightly copies a range that a silent holder has never reported.
  wait_for_full_replication();
  restart_order_owner();
  EXPECT_EQ(count_other_copies(), 2);

  ASSERT_EQ(run_command({"ctl", "drain", "gateway-0"}).exit_status, 0);
  EXPECT_EQ(count_other_copies(), 3);
}

TEST_F(KeptLogTest, StopBeforeTheHoldersHaveReportedLosesNoCopy) {
  ASSERT_NO_FATAL_FAILURE(drain_order_owner());
  restart_order_owner();
  EXPECT_GE(count_other_copies(), 2);

  ASSERT_EQ(run_command({"ctl", "drain", "gateway-0"}).exit_status, 0);
  EXPECT_EQ(count_other_copies(), 3);
}

TEST_F(LogTest, SingleCopyAcknowledgesNothingAfterDirectoryIsReplaced) {
  Terminal& terminal = start_trading(kOneCopy);
  std::filesystem::copy(log_directory, get_path("copy"));
  remove_all(log_directory);
  rename(get_path("copy"), log_directory);
  terminal.send_order();
  run_loop_until(
      [&] { return terminal.has_all_replies() || nodes_.at("gateway-0").get_process().poll_exit(); });
  EXPECT_EQ(terminal.answered_count, 1);
  EXPECT_THAT(nodes_.at("gateway-0").read_errors(), HasSubstr("replaced while in use"));
}

TEST_F(LogTest, ReplicatedOrdersSurviveDeletedDirectoryAndReturnToTheirNode) {
  Terminal& terminal = start_trading();
  remove_all(log_directory);
  for (int index = 0; index < 20; ++index) exchange_order(terminal);
  stop_node("gateway-0", SIGKILL);
  EXPECT_TRUE(read_feed() == to_text(terminal.order_bytes));

  start_node("gateway-0");
  run_loop_until([&] {
    const ProgramResult result = run_command({"log", "--name", "gateway-0", "--raw"});
    return result.exit_status == 0 && result.output == to_text(terminal.order_bytes);
  });
}

TEST_F(LogTest, RestoredLogIsAnError) {
  Terminal& terminal = start_trading();
  std::filesystem::copy(log_directory, get_path("copy"));
  exchange_order(terminal);
  stop_node("gateway-0", SIGKILL);
  remove_all(log_directory);
  rename(get_path("copy"), log_directory);
  const ProgramResult result = run_command({"log", "--name", "gateway-0"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, HasSubstr("may lack later commits"));
}

TEST_F(LogTest, InvalidOptionsAndStoppedClusterAreErrors) {
  create_cluster(2);
  EXPECT_EQ(run_command({"log", "--name", "gateway-0", "--follow"}).exit_status, 2);
  const std::filesystem::path cursor_file = directory_.write_file("cursor", "orders");
  EXPECT_EQ(run_command({"log", "--cursor-file", cursor_file}).exit_status, 2);
  EXPECT_EQ(read_file(cursor_file), "orders");
  const ProgramResult result = run_command({"log", "--timeout", "3s"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, HasSubstr("the feed is incomplete"));
}

TEST_F(LogTest, EmptyCursorFileIsAnError) {
  start_trading();
  const ProgramResult result = run_command({"log", "--cursor-file", directory_.write_file("cursor", "")});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_EQ(result.output, "");
  EXPECT_THAT(result.errors, HasSubstr("the cursor file is empty"));
}

TEST_F(LogTest, FeedIsCompleteWithoutTwoDrainedNodes) {
  start_cluster(11);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  for (const char* name : {"gateway-0", "gateway-7"}) {
    exchange_order(terminal);
    ASSERT_EQ(run_command({"ctl", "drain", name}).exit_status, 0);
    ASSERT_EQ(stop_node(name, SIGTERM), 0);
  }
  EXPECT_TRUE(read_feed() == to_text(terminal.order_bytes));
}

TEST_F(LogTest, FeedIsIncompleteWithoutTheNodesThatTradedAlone) {
  start_cluster(3);
  wait_for_log_groups();
  for (const ClusterNode& node : cluster_.nodes) nodes_.at(node.name).get_process().send_signal(SIGINT);
  for (const ClusterNode& node : cluster_.nodes) wait_for_exit(node.name);
  const auto start_nodes = [&](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      nodes_.erase(name);
      nodes_.try_emplace(name, std::vector<std::string>{"node", "--cluster", cluster_.path, "--name", name});
    }
    for (const std::string& name : names)
      run_loop_until([&] { return !nodes_.at(name).read_output().empty(); });
  };
  start_nodes({"admission-0", "gateway-0"});
  exchange_order(log_on(choose_account("gateway-0")));
  stop_node("admission-0", SIGKILL);
  stop_node("gateway-0", SIGKILL);
  remove_all(cluster_.get_node("admission-0").log_directory);
  start_nodes({"admission-0", "gateway-1", "gateway-2"});
  const ProgramResult result = run_command({"log", "--timeout", "3s"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, HasSubstr("its group has the unreachable nodes gateway-0"));

  stop_node("admission-0", SIGKILL);
  EXPECT_EQ(run_command({"ctl", "drain", "admission-0", "gateway-0"}).exit_status, 1);
  EXPECT_THAT(run_command({"log", "--timeout", "3s"}).errors,
              HasSubstr("unreachable nodes admission-0, gateway-0"));
}

// The parameter is the cluster's settings.
struct FeedCommandTest : LogTest, testing::WithParamInterface<std::string_view> {};
INSTANTIATE_TEST_SUITE_P(, FeedCommandTest, testing::Values("", kOneCopy),
                         [](const auto& test) { return test.index == 0 ? "Default" : "OneCopy"; });

TEST_P(FeedCommandTest, PrintsEachOrderOnceAcrossHandoffsAndRuns) {
  Terminal& terminal = start_trading(GetParam());
  exchange_order(log_on(choose_account("gateway-1")));
  std::string output;
  for (const char* gateway_name : {"gateway-1", "gateway-0", "gateway-1"}) {
    terminal.send_order({.size = 600'000, .reply_size = 100});
    move_account(gateway_name);
    exchange_order(terminal);
    output += read_feed({"--account", account, "--cursor-file", get_path("cursor")});
    ASSERT_TRUE(output == to_text(terminal.order_bytes));
  }
  EXPECT_TRUE(read_feed({"--account", account}) == output);
  EXPECT_THAT(run_command({"log"}).output, testing::AllOf(HasSubstr(" logon\n"), HasSubstr(" orders=1\n")));
}

TEST_P(FeedCommandTest, FollowsThroughRestartAndSavesCursorAtSignal) {
  const Terminal& first = start_trading(GetParam());
  RunningProgram follower(
      {"log", "--cluster", cluster_.path, "--raw", "--follow", "--cursor-file", get_path("cursor")});
  std::string expected(to_text(first.order_bytes));
  run_loop_until([&] { return follower.read_output() == expected; });
  stop_node("gateway-0", SIGKILL);
  start_node("gateway-0");
  Terminal& second = log_on(account);
  exchange_order(second);
  expected += to_text(second.order_bytes);
  run_loop_until([&] { return follower.read_output() == expected; });
  follower.get_process().send_signal(SIGTERM);
  EXPECT_EQ(follower.wait_for_result().exit_status, 0);
  EXPECT_EQ(read_feed({"--cursor-file", get_path("cursor")}), "");
}

}  // namespace
}  // namespace hst::node
