// Real nodes with the default replica_count. The terminal's gateway fails while orders are in doubt.
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "tests/system/failover/terminal_relay.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

namespace fs = std::filesystem;

class FailoverTest : public NodeFixture {
 protected:
  static constexpr const char* kOwner = "gateway-0";
  static constexpr int kOrderCount = 5;

  void start_session(std::optional<Duration> failover_timeout = {}, std::string_view settings_toml = {}) {
    create_cluster(2, settings_toml);
    cluster_.nodes[0].public_address = ports_.reserve_address();
    rewrite_cluster_file(settings_toml);
    relay_.emplace(loop_, cluster_.nodes[0].public_address, cluster_.nodes[0].listen_address);
    for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
    wait_for_full_replication();
    connect_options_.failover_timeout = failover_timeout;
    account_ = choose_account(kOwner);
    terminal_ = &log_on(account_);
    logon_size_ = terminal_->get_info().written_offset.get_value();
    for (int count = 0; count < kOrderCount; ++count) exchange_order(*terminal_);
  }

  void wait_for_full_replication() {
    run_loop_until([&] {
      const ProgramResult result = run_command({"ctl", "--json", "status"});
      return result.exit_status == 0 &&
             nlohmann::json::parse(result.output).value("under_replicated_count", 0) == 0;
    });
  }

  // The gateway commits further orders, but the terminal receives neither their ACKs nor their replies.
  void place_orders_in_doubt() {
    relay_->is_gateway_muted = true;
    for (int count = 0; count < kOrderCount; ++count) terminal_->send_order();
    run_loop_until([&] { return read_orders({"--name", kOwner}) == to_text(terminal_->order_bytes); });
    placed_orders_ = to_text(terminal_->order_bytes);
  }

  void signal_owner(int signal) { nodes_.at(kOwner).get_process().send_signal(signal); }
  void kill_owner() {
    stop_node(kOwner, SIGKILL);
    run_loop_for(20ms);  // Drops its last datagrams.
    relay_->is_gateway_muted = false;
  }
  void destroy_owner() {
    kill_owner();
    fs::remove_all(get_log_directory());
  }
  void run_loop_for(Duration duration) {
    std::ignore = run_until(loop_, [] { return false; }, duration);
  }

  const fs::path& get_log_directory() const { return cluster_.get_node(kOwner).log_directory; }
  // The pause makes the copy that of one moment, like a block-level snapshot.
  fs::path take_snapshot() {
    signal_owner(SIGSTOP);
    fs::copy(get_log_directory(), get_path("snapshot"));
    signal_owner(SIGCONT);
    return get_path("snapshot");
  }

  // Without options, from the feed of the running nodes.
  std::string read_orders(std::vector<std::string> options = {}) {
    return run_command(prepend_arguments({"log", "--account", account_, "--raw"}, std::move(options))).output;
  }
  void expect_exact_final_offset() {
    run_loop_until([&] { return terminal_->resolution.has_value(); });
    ASSERT_TRUE(terminal_->resolution->final_offset) << "the final offset is unknown";
    EXPECT_EQ(terminal_->resolution->final_offset->get_value() - logon_size_, placed_orders_.size());
    EXPECT_TRUE(read_orders() == placed_orders_) << "the feed differs from the placed orders";
  }
  // The terminal itself fails the test if a reply is missing or repeated.
  void expect_resumed_session() {
    run_loop_until([&] { return terminal_->has_all_replies() || terminal_->resolution; });
    exchange_order(*terminal_);
    EXPECT_GE(terminal_->resume_count, 1);
    EXPECT_TRUE(read_orders() == to_text(terminal_->order_bytes))
        << "the feed differs from the placed orders";
  }

  std::optional<TerminalRelay> relay_;
  std::string account_;
  Terminal* terminal_ = nullptr;
  std::uint64_t logon_size_ = 0;
  std::string placed_orders_;
};

TEST_F(FailoverTest, RestartFromARecentSnapshotUnderLoss) {
  start_session();
  relay_->loss_rate = 0.3;
  const fs::path snapshot = take_snapshot();
  place_orders_in_doubt();
  kill_owner();
  // The files keep their identities, so nothing shows that they are old.
  for (const fs::directory_entry& file : fs::directory_iterator(snapshot)) {
    std::fstream(get_log_directory() / file.path().filename()) << read_file(file.path());
  }
  start_node(kOwner);
  expect_exact_final_offset();
}

TEST_F(FailoverTest, RestartFromABackupWithFutureTimes) {
  start_session();
  const fs::path snapshot = take_snapshot();
  place_orders_in_doubt();
  destroy_owner();
  for (const fs::directory_entry& file : fs::directory_iterator(snapshot)) {
    fs::last_write_time(file, file.last_write_time() + 60s);
  }
  fs::rename(snapshot, get_log_directory());
  start_node(kOwner);
  expect_exact_final_offset();
}

TEST_F(FailoverTest, RestartWithAnEmptyDiskRestoresTheOwnersCopy) {
  start_session();
  place_orders_in_doubt();
  destroy_owner();
  start_node(kOwner);
  ASSERT_NO_FATAL_FAILURE(expect_exact_final_offset());
  run_loop_until([&] { return read_orders({"--name", kOwner}) == placed_orders_; });
}

TEST_F(FailoverTest, AnswerOfACloneIsFinal) {
  start_session();
  std::vector<ClusterNode> clone_nodes = cluster_.nodes;
  clone_nodes[0].listen_address = ports_.reserve_address();
  clone_nodes[0].metrics_address.reset();
  clone_nodes[0].log_directory = take_snapshot();
  write_other_cluster_file("clone.toml", clone_nodes);
  placed_orders_ = to_text(terminal_->order_bytes);

  signal_owner(SIGSTOP);
  run_loop_for(20ms);
  for (int count = 0; count < kOrderCount; ++count) terminal_->send_order();
  run_loop_for(20ms);  // The orders now wait in the original's socket.
  {
    RunningProgram clone({"node", "--cluster", get_path("clone.toml"), "--name", kOwner});
    relay_->gateway_address = clone_nodes[0].listen_address;
    run_loop_until([&] { return terminal_->resolution.has_value(); });
  }
  signal_owner(SIGCONT);
  run_loop_for(200ms);
  ASSERT_EQ(read_orders({"--name", kOwner}).size(), placed_orders_.size());
  wait_for_log_text(kOwner, "sealed this process's log");
  wait_for_full_replication();
  expect_exact_final_offset();
}

TEST_F(FailoverTest, OwnerThatCannotOpenItsLogStaysDown) {
  terminal_config_.liveness_timeout = 4s;
  terminal_config_.final_offset_timeout = 10s;
  start_session();
  place_orders_in_doubt();
  destroy_owner();
  std::ofstream(get_log_directory()) << "not a directory";  // Unlike chmod, this also stops root.
  EXPECT_THROW(start_node(kOwner), std::runtime_error);
  expect_exact_final_offset();
}

TEST_F(FailoverTest, FullDiskLosesNoConnection) {
  start_session();
  const rlimit limit{4096, 4096};  // Its output files stay writable for a while.
  ASSERT_EQ(prlimit(nodes_.at(kOwner).get_process().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  for (int count = 0; count < 10 * kOrderCount; ++count) exchange_order(*terminal_);
  run_loop_until([&] { return get_status(kOwner).replication.disk_failure.has_value(); });
  destroy_owner();
  run_loop_until([&] { return read_orders() == to_text(terminal_->order_bytes); });
}

TEST_F(FailoverTest, ResumeDeliversTheRepliesOfADestroyedOwner) {
  start_session(100ms);
  place_orders_in_doubt();
  destroy_owner();
  terminal_->send_order();
  expect_resumed_session();
}

TEST_F(FailoverTest, PausedOwnerPlacesNoOrderTwice) {
  start_session(100ms);
  place_orders_in_doubt();
  signal_owner(SIGSTOP);
  terminal_->send_order();
  run_loop_until([&] { return terminal_->has_all_replies() || terminal_->resolution; });
  relay_->is_gateway_muted = false;
  signal_owner(SIGCONT);
  wait_for_full_replication();
  expect_resumed_session();
}

TEST_F(FailoverTest, ResumesAfterAllNodesWereKilledAndOneDiskWasLost) {
  start_session(100ms);
  place_orders_in_doubt();
  for (const char* name : {"admission-0", "gateway-1"}) stop_node(name, SIGKILL);
  destroy_owner();
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  expect_resumed_session();
}

TEST_F(FailoverTest, OperatorRecoversALogWithoutAQuorum) {
  terminal_config_.liveness_timeout = 4s;
  start_session();
  place_orders_in_doubt();
  stop_node("gateway-1", SIGKILL);
  destroy_owner();
  start_node("gateway-1");
  run_loop_until(
      [&] { return terminal_->closed && !get_status("gateway-1").replication.orphaned_logs.empty(); });
  EXPECT_FALSE(terminal_->resolution);
  for (const char* owner_name : {kOwner, "gateway-1"}) {
    run_loop_until([&] { return run_command({"ctl", "recover", owner_name}).exit_status == 0; });
  }
  expect_exact_final_offset();
}

TEST_F(FailoverTest, SendingDoesNotPostponeTheDetectionOfARestart) {
  start_session();
  kill_owner();
  start_node(kOwner);
  placed_orders_ = to_text(terminal_->order_bytes);
  for (int count = 0; count < 200 && !terminal_->closed; ++count) {
    terminal_->send_order();
    run_loop_for(10ms);
  }
  ASSERT_TRUE(terminal_->closed);
  expect_exact_final_offset();
}

}  // namespace
}  // namespace hst::node
