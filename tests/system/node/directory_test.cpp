#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "support/files.h"
#include "tests/support/etcd_members.h"
#include "tests/support/test_cluster.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

constexpr const char* kRevokedReason = "the account is revoked";

class DirectoryTest : public NodeFixture {
 protected:
  // The node is draining while other nodes copy its logs.
  void expect_drained(const std::string& name) {
    NodeState state{};
    EXPECT_TRUE(wait_until([&] { return (state = get_status(name).state) != NodeState::kDraining; }));
    EXPECT_EQ(state, NodeState::kDrained);
  }

  void start_cluster_with_etcd() {
    etcd_.start_members();
    create_cluster(3);
    write_file_atomically(cluster_.path, fmt::format("{}\n[etcd]\nendpoints = ['{}']\n",
                                                     read_file(cluster_.path), etcd_.config.endpoints[0]));
    start_controller();
    for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
    wait_for_log_groups();
  }

  void run_ctl(std::vector<std::string> arguments) {
    const ProgramResult result =
        run_command(prepend_arguments({"ctl", "--reply-timeout", "20s"}, std::move(arguments)));
    EXPECT_EQ(result.exit_status, 0) << result.errors;
  }

  bool is_revoked(const std::string& account) {
    const ProgramResult result = run_command({"ctl", "--json", "--reply-timeout", "20s", "locate", account});
    return nlohmann::json::parse(result.output).at("is_revoked");
  }

  std::string get_certificate_path(const std::string& name) const {
    return cluster_.credentials_directory / "nodes" / (name + ".pem");
  }

  EtcdMembers etcd_;
};

TEST_F(DirectoryTest, DrainMarkSurvivesRestarts) {
  start_cluster(2);
  change_directory({.drain_marks = {{"gateway-0", true}}});
  ASSERT_EQ(stop_node("gateway-0", SIGTERM), 0) << nodes_.at("gateway-0").read_errors();
  start_node("gateway-0");
  change_directory({.overrides = {{"alice", "gateway-0"}}});
  exchange_order(log_on("alice"));
  expect_drained("gateway-0");
  EXPECT_EQ(get_status("gateway-1").connection_count, 1);

  change_directory({.drain_marks = {{"gateway-0", false}}});
  ASSERT_EQ(stop_node("gateway-0", SIGTERM), 0);
  start_node("gateway-0");
  EXPECT_EQ(get_status("gateway-0").state, NodeState::kServing);
}

TEST_F(DirectoryTest, NodeWithACertificateButNoEntryInTheDirectoryIsNotAPeer) {
  create_cluster(1, "", 2);
  // A second controller tells admission-1 that it is a member.
  const ClusterConfig other_cluster = write_cluster_file(
      get_path("other/cluster.toml"), cluster_.nodes,
      "log = false\nliveness_timeout = '2s'\nprepare_timeout = '300ms'", cluster_.credentials_directory,
      {make_cluster_controller(0, ports_.reserve_address())});
  create_controller_store(other_cluster);
  const RunningProgram other_controller{make_controller_arguments(other_cluster)};
  cluster_.nodes.pop_back();
  rewrite_cluster_file();
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  wait_for_log_groups();
  log_on("alice");

  cluster_ = other_cluster;
  start_node("admission-1");
  const Terminal& terminal = start_logon("bob", {}, "admission-1");
  run_loop_until([&] { return terminal.is_logged_on || terminal.closed; });
  EXPECT_THAT(terminal.rejection_reason, HasSubstr("no gateway accepted the connection"));
  EXPECT_EQ(get_status("gateway-0").connection_count, 1);
}

TEST_F(DirectoryTest, NodeServesOnlyOnceItIsPublished) {
  create_cluster(1, "", 2);
  const std::vector<ClusterNode> all_nodes = cluster_.nodes;
  cluster_.nodes.pop_back();
  rewrite_cluster_file();
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  cluster_ = write_other_cluster_file("cluster.toml", all_nodes);
  start_node("admission-1");
  wait_for_log_text("admission-1", "hst ctl publish");
  EXPECT_EQ(fetch_page("admission-1", "/readyz").body, "directory_unknown\n");
  run_ctl({"publish"});
  wait_for_log_groups();
  exchange_order(log_on("alice", {}, "admission-1"));
}

TEST_F(DirectoryTest, AnAcknowledgedChangeSurvivesACrash) {
  start_cluster(2);
  DirectoryChange change{.drain_marks = {{"gateway-0", true}}};
  // With these overrides, the save takes longer than a reply and a signal.
  for (int index = 0; index < 2000; ++index) change.overrides[std::to_string(index)] = "gateway-1";
  change_directory(change);
  controller_process_.reset();
  for (const ClusterNode& node : cluster_.nodes) stop_node(node.name, SIGKILL);
  start_controller();
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  expect_drained("gateway-0");
}

TEST_F(DirectoryTest, RevokeAppliesButFailsIfANodeCannotSaveIt) {
  start_cluster(2);
  const std::string account = choose_account("gateway-0");
  const Terminal& terminal = log_on(account);
  const std::filesystem::path journal_path = cluster_.get_node("gateway-0").log_directory / "view.db-journal";
  ASSERT_TRUE(remove(journal_path));
  create_directories(journal_path / "entry");
  const ProgramResult result = run_command({"ctl", "revoke", account, "--reply-timeout", "5s"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, testing::ContainsRegex("gateway-0.* did not confirm"));
  EXPECT_EQ(wait_for_close_reason(terminal), kRevokedReason);
}

TEST_F(DirectoryTest, LogonsOrdersAndHandoffsContinueWithoutEtcdAndWithoutTheController) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  const std::string late_account = choose_account("gateway-2");
  run_ctl({"drain", "gateway-2"});
  Terminal& early_terminal = log_on(choose_account("gateway-0"));

  etcd_.processes[0].reset();
  Terminal& late_terminal = log_on(late_account);
  EXPECT_EQ(run_command({"ctl", "drain", "gateway-0"}).exit_status, 1);
  controller_process_.reset();
  EXPECT_EQ(stop_node("gateway-0", SIGTERM), 0);
  exchange_order(early_terminal);
  exchange_order(late_terminal);
  exchange_order(log_on("alice"));
  EXPECT_EQ(get_status("gateway-1").connection_count, 3);
}

TEST_F(DirectoryTest, NodeThatStartsWithoutEtcdWaitsAndThenHasTheRevocations) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  const Terminal& revoked_terminal = log_on("alice");
  Terminal& other_terminal = log_on("bob");
  stop_node("admission-0", SIGKILL);
  run_command({"ctl", "revoke", "alice"});
  EXPECT_THAT(wait_for_close_reason(revoked_terminal), HasSubstr(kRevokedReason));

  etcd_.processes[0].reset();
  start_node("admission-0");
  wait_for_log_text("admission-0", "waiting for the directory");
  exchange_order(other_terminal);
  etcd_.start_members();
  wait_for_log_groups();
  EXPECT_EQ(wait_for_close_reason(start_logon("alice")), kRevokedReason);
  wait_for_log_text("admission-0", "account=alice");
}

TEST_F(DirectoryTest, CtlAndTheFeedRejectARevokedNode) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  run_ctl({"revoke", "--certificate", get_certificate_path("gateway-2")});
  const ProgramResult status = run_command({"ctl", "status", "--reply-timeout", "20s"});
  EXPECT_THAT(status.output + status.errors,
              HasSubstr("gateway-2 failed: the node's certificate is revoked"));
  EXPECT_THAT(run_command({"log"}).errors, testing::ContainsRegex("a node is unreachable.*node=gateway-2"));

  // No node can supply the list.
  etcd_.processes[0].reset();
  EXPECT_THAT(run_command({"ctl", "status"}).errors, HasSubstr("without checking for revoked ones"));
  EXPECT_THAT(run_command({"log", "--timeout", "1s"}), testing::FieldsAre(1, "", HasSubstr("controller")));
}

TEST_F(DirectoryTest, GatewayIsNoPlacementWhileItUsesARevokedCertificate) {
  start_cluster(2);
  const std::filesystem::path replaced_path = get_path("replaced.pem");
  const CertifiedKey authority = create_authority("authority", 1h);
  write_file_atomically(replaced_path,
                        issue_certificate(authority, {PeerRole::kServer, "gateway-1"}, 1h).certificate_pem);
  const std::string account = choose_account("gateway-1");
  for (const auto& [path, expected_text] : {std::pair{replaced_path.string(), "placement=gateway-1"},
                                            {get_certificate_path("gateway-1"), "placement=gateway-0"}}) {
    ASSERT_EQ(run_command({"ctl", "revoke", "--certificate", path}).exit_status, 0);
    EXPECT_THAT(run_command({"ctl", "locate", account}).output, HasSubstr(expected_text));
  }
  exchange_order(log_on(account));
}

TEST_F(DirectoryTest, CommandsThatReadTheDirectoryFailWhileEtcdIsDown) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  etcd_.processes[0].reset();
  const auto is_refusal = testing::FieldsAre(1, "", HasSubstr("controller"));
  EXPECT_THAT(run_command({"ctl", "locate", "alice"}), is_refusal);
  EXPECT_THAT(run_command({"ctl", "clear-override", "--all"}), is_refusal);
}

TEST_F(DirectoryTest, NodeGetsTheRevocationsThatItHasLostOrMissed) {
  start_cluster(3);
  const std::filesystem::path log_directory = cluster_.get_node("admission-0").log_directory;
  const std::function<void()> faults[] = {
      [&] { EXPECT_THAT(run_command({"ctl", "revoke", "mallory"}).errors, HasSubstr("did not confirm")); },
      [&] { remove_all(log_directory); },
      [&] { write_file_atomically(log_directory / "view.db", std::string(4096, 'x')); }};
  for (const auto& inject_fault : faults) {
    stop_node("admission-0", SIGKILL);
    inject_fault();
    start_node("admission-0");
    wait_for_log_groups();
    EXPECT_EQ(wait_for_close_reason(start_logon("mallory")), kRevokedReason);
  }
}

TEST_F(DirectoryTest, NodeServesNoOperatorUntilTheControllerAnswers) {
  start_cluster(1);
  controller_process_.reset();
  for (const ClusterNode& node : cluster_.nodes) stop_node(node.name, SIGKILL);
  start_node("gateway-0");
  wait_for_log_text("gateway-0", "waiting for the directory");
  EXPECT_THAT(run_command({"ctl", "status", "--reply-timeout", "500ms"}).errors,
              HasSubstr("no node replied"));
  start_controller();
  EXPECT_EQ(get_status("gateway-0").state, NodeState::kServing);
}

TEST_F(DirectoryTest, CommandsTakeAnAccountNameThatIsNotUtf8Literally) {
  start_cluster(2);
  const std::string account = "Jos\xe9";
  Terminal& terminal = log_on(account);
  Terminal& other_terminal = log_on("Jos");
  for (const std::string name : {"gateway-0", "gateway-1"}) {
    ASSERT_EQ(run_command({"ctl", "move", account, name, "--reply-timeout", "20s"}).exit_status, 0);
    EXPECT_THAT(run_command({"ctl", "locate", account, "--reply-timeout", "20s"}).output,
                HasSubstr(fmt::format("placement={0} override={0}\nnode={0} ", name)));
  }
  ASSERT_EQ(run_command({"ctl", "revoke", account, "--reply-timeout", "20s"}).exit_status, 0);
  EXPECT_EQ(wait_for_close_reason(terminal), "the account is revoked");
  exchange_order(other_terminal);
}

TEST_F(DirectoryTest, EmptyEtcdGetsTheRevocationsOfTheNodesAndNotOfAStaleFile) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  for (const auto& [command, account] :
       {std::pair{"revoke", "mallory"}, {"revoke", "alice"}, {"unrevoke", "alice"}})
    run_ctl({command, account});
  write_file_atomically(cluster_.directory_file, "revoked = ['account:alice']");
  write_file_atomically(cluster_.path, read_file(cluster_.path) + "prefix = '/empty/'\n");
  start_controller();
  EXPECT_TRUE(is_revoked("mallory"));
  EXPECT_FALSE(is_revoked("alice"));
}

}  // namespace
}  // namespace hst::node
