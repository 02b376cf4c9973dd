#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <csignal>

#include "hst/directory_store.h"
#include "support/files.h"
#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

class DirectoryTest : public NodeFixture {
 protected:
  // The node is draining while other nodes copy its logs.
  void expect_drained(const std::string& name) {
    NodeState state{};
    EXPECT_TRUE(wait_until([&] { return (state = get_status(name).state) != NodeState::kDraining; }));
    EXPECT_EQ(state, NodeState::kDrained);
  }

  void start_cluster_with_etcd() {
    const std::string url = "http://" + to_string(ports_.reserve_address());
    const std::string peer_url = "http://" + to_string(ports_.reserve_address());
    etcd_.emplace(ProcessOptions{
        .arguments = {"etcd", "--data-dir=" + get_path("etcd").string(), "--listen-client-urls=" + url,
                      "--advertise-client-urls=" + url, "--listen-peer-urls=" + peer_url,
                      "--initial-advertise-peer-urls=" + peer_url, "--initial-cluster=default=" + peer_url},
        .error_path = get_path("etcd.log")});
    create_cluster(3);
    write_file_atomically(cluster_.path,
                          fmt::format("{}\n[etcd]\nendpoints = ['{}']\n", read_file(cluster_.path), url));
    ASSERT_TRUE(wait_until([&] { return run_command({"ctl", "publish"}).exit_status == 0; }));
    for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
    wait_for_log_groups();
  }

  std::string get_certificate_path(const std::string& name) const {
    return cluster_.credentials_directory / "nodes" / (name + ".pem");
  }

  std::optional<ChildProcess> etcd_;
};

TEST_F(DirectoryTest, ADrainMarkSurvivesARestartWithoutASharedFile) {
  start_cluster(2);
  send_request("gateway-0", UpdateDirectoryRequest{{.drain_marks = {{"gateway-0", true}}}});
  ASSERT_EQ(stop_node("gateway-0", SIGTERM), 0);
  start_node("gateway-0");
  exchange_order(log_on(choose_account("gateway-0")));
  expect_drained("gateway-0");
  EXPECT_EQ(get_status("gateway-1").connection_count, 1);

  ASSERT_EQ(stop_node("gateway-0", SIGTERM), 0);
  write_file_atomically(cluster_.directory_file, "drained = []");
  start_node("gateway-0");
  expect_drained("gateway-0");
  send_request("gateway-0", UpdateDirectoryRequest{{.drain_marks = {{"gateway-0", false}}}});
  ASSERT_EQ(stop_node("gateway-0", SIGTERM), 0);
  start_node("gateway-0");
  EXPECT_EQ(get_status("gateway-0").state, NodeState::kServing);
}

TEST_F(DirectoryTest, DrainFromAnotherCopyOfTheFilesSurvivesADeployment) {
  create_cluster(2);
  create_symlink(directory_.write_file("first.toml", "drained = []"), cluster_.directory_file);
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  wait_for_log_groups();
  const ClusterConfig copy =
      write_cluster_file(get_path("copy/cluster.toml"), cluster_.nodes, "", cluster_.credentials_directory);
  ASSERT_EQ(run_program({"ctl", "--cluster", copy.path, "drain", "gateway-0"}).exit_status, 0);

  create_symlink(directory_.write_file("second.toml", "drained = []"), get_path("link"));
  rename(get_path("link"), cluster_.directory_file);
  // This later change shows that the nodes have read the file again.
  directory_.write_file("second.toml", "drained = ['gateway-1']");
  ASSERT_TRUE(wait_until([&] { return get_status("gateway-1").state != NodeState::kServing; }));
  EXPECT_FALSE(wait_until([&] { return get_status("gateway-0").state == NodeState::kServing; }, 1s));
}

TEST_F(DirectoryTest, NodeWithACertificateButNoEntryInTheClusterFileIsNotAPeer) {
  create_cluster(1, "", 2);
  const ClusterConfig other_cluster =
      write_cluster_file(get_path("other.toml"), cluster_.nodes,
                         "log = false\nliveness_timeout = '2s'\nprepare_timeout = '300ms'");
  cluster_.nodes.pop_back();
  cluster_ = write_cluster_file(cluster_.path, cluster_.nodes, "");
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  wait_for_log_groups();
  log_on("alice");

  cluster_ = other_cluster;
  save_empty_revocation_list("admission-1");
  start_node("admission-1");
  const Terminal& terminal = start_logon("bob", {}, "admission-1");
  run_loop_until([&] { return terminal.is_logged_on || terminal.closed; });
  EXPECT_THAT(terminal.rejection_reason, HasSubstr("no gateway accepted the connection"));
  EXPECT_EQ(get_status("gateway-0").connection_count, 1);
}

TEST_F(DirectoryTest, AnAcknowledgedChangeSurvivesACrash) {
  start_cluster(2);
  DirectoryChange change{.drain_marks = {{"gateway-0", true}}};
  // With these overrides, the save takes longer than a reply and a signal.
  for (int index = 0; index < 2000; ++index) change.overrides[std::to_string(index)] = "gateway-1";
  send_request("gateway-0", UpdateDirectoryRequest{change});
  stop_node("gateway-0", SIGKILL);
  start_node("gateway-0");
  expect_drained("gateway-0");
}

TEST_F(DirectoryTest, CtlFailsIfANodeCannotSaveTheChange) {
  start_cluster(2);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  create_directories(cluster_.get_node("gateway-0").log_directory / "directory-view.toml" / "entry");
  const ProgramResult drain = run_command({"ctl", "drain", "gateway-0"});
  EXPECT_EQ(drain.exit_status, 1);
  EXPECT_THAT(drain.errors, testing::ContainsRegex("node=gateway-0.*cannot write.*directory-view.toml"));
  exchange_order(terminal);
  expect_drained("gateway-0");
}

TEST_F(DirectoryTest, LogonsOrdersAndHandoffsContinueWhileEtcdIsDown) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  ASSERT_EQ(run_command({"ctl", "drain", "gateway-2"}).exit_status, 0);
  Terminal& early_terminal = log_on(choose_account("gateway-0"));

  etcd_.reset();
  Terminal& late_terminal = log_on(choose_account("gateway-2"));
  const ProgramResult drain = run_command({"ctl", "drain", "gateway-0"});
  EXPECT_EQ(drain.exit_status, 1);
  EXPECT_THAT(drain.errors, HasSubstr("cannot save the directory change"));
  exchange_order(early_terminal);
  exchange_order(late_terminal);
  EXPECT_EQ(get_status("gateway-1").connection_count, 2);
  expect_drained("gateway-2");
}

TEST_F(DirectoryTest, RevocationInEtcdReachesTheNodesAndSurvivesAStartWithoutEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  const Terminal& revoked_terminal = log_on("alice");
  Terminal& other_terminal = log_on("bob");
  // No node receives a request.
  open_directory_store(load_cluster_file(cluster_.path))
      ->save_change({.revocations = {{make_account_revocation("alice"), true}}});
  EXPECT_THAT(wait_for_close_reason(revoked_terminal), HasSubstr("the account is revoked"));
  const std::filesystem::path cache = cluster_.get_node("admission-0").log_directory / "etcd-directory.toml";
  run_loop_until([&] { return exists(cache) && read_file(cache).find("alice") != std::string::npos; });

  etcd_.reset();
  stop_node("admission-0", SIGKILL);
  start_node("admission-0");
  wait_for_log_groups();
  const Terminal& terminal = start_logon("alice");
  run_loop_until([&] { return terminal.is_logged_on || terminal.closed; });
  EXPECT_EQ(terminal.rejection_reason, "the account is revoked");
  wait_for_log_text("admission-0", "account=alice");
  exchange_order(other_terminal);
}

TEST_F(DirectoryTest, CtlAndTheFeedRejectARevokedNodeIfTheyStartWithoutEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  ASSERT_EQ(run_command({"ctl", "revoke", "--certificate", get_certificate_path("gateway-2")}).exit_status,
            0);
  etcd_.reset();
  const ProgramResult status = run_command({"ctl", "status"});
  EXPECT_THAT(status.output + status.errors,
              HasSubstr("gateway-2 failed: the node's certificate is revoked"));
  EXPECT_THAT(run_command({"log"}).errors, testing::ContainsRegex("a node is unreachable.*node=gateway-2"));

  // The revoked node alone cannot supply the list.
  for (const char* name : {"admission-0", "gateway-0", "gateway-1"}) stop_node(name, SIGKILL);
  EXPECT_THAT(run_command({"ctl", "status", "--reply-timeout", "100ms"}).errors,
              HasSubstr("cannot get the revocation list"));
  const ProgramResult feed = run_command({"log", "--timeout", "100ms"});
  EXPECT_EQ(feed.exit_status, 1);
  EXPECT_THAT(feed.errors, HasSubstr("revocation list is unavailable"));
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
  etcd_.reset();
  const auto is_refusal = testing::FieldsAre(1, "", HasSubstr("etcd is unavailable"));
  EXPECT_THAT(run_command({"ctl", "locate", "alice", "--reply-timeout", "20s"}), is_refusal);
  EXPECT_THAT(run_command({"ctl", "clear-override", "--all", "--reply-timeout", "20s"}), is_refusal);
}

TEST_F(DirectoryTest, NodeCopiesTheRevocationsThatItHasLostOrMissed) {
  start_cluster(3);
  const std::filesystem::path log_directory = cluster_.get_node("admission-0").log_directory;
  const std::function<void()> faults[] = {
      [&] {
        for (const char* name : {"gateway-0", "gateway-1", "gateway-2"})
          send_request(name, UpdateDirectoryRequest{{.revocations = {{"account:mallory", true}}}});
      },
      [&] { remove_all(log_directory); },
      [&] { write_file_atomically(log_directory / "directory-view.toml", "revoked = ["); }};
  for (const auto& inject_fault : faults) {
    stop_node("admission-0", SIGKILL);
    inject_fault();
    start_node("admission-0");
    wait_for_log_text("admission-0", "revocations copied");
    wait_for_log_groups();
    EXPECT_EQ(wait_for_close_reason(start_logon("mallory")), "the account is revoked");
  }
}

TEST_F(DirectoryTest, NodeWithUnreadableRevocationsServesNoOperatorUntilAnotherNodeAnswers) {
  create_cluster(1);
  write_file_atomically(cluster_.get_node("gateway-0").log_directory / "directory-view.toml", "revoked = [");
  start_node("gateway-0");
  wait_for_log_text("gateway-0", "clients wait until another node");
  EXPECT_THAT(run_command({"ctl", "status", "--reply-timeout", "500ms"}).errors,
              HasSubstr("no node replied"));
  start_node("admission-0");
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

TEST_F(DirectoryTest, FirstPublishCopiesTheRevocationsOfTheNodesAndNotOfAStaleFile) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  ASSERT_EQ(run_command({"ctl", "revoke", "mallory", "--reply-timeout", "20s"}).exit_status, 0);
  write_file_atomically(cluster_.directory_file, "revoked = ['account:alice']");
  ClusterConfig rebuilt_cluster = load_cluster_file(cluster_.path);
  rebuilt_cluster.etcd->prefix = "/empty/";
  publish_members(rebuilt_cluster);
  EXPECT_THAT(open_directory_store(rebuilt_cluster)->load_state().revocations,
              testing::ElementsAre("account:mallory"));
}

TEST_F(DirectoryTest, LaterPublishCopiesTheRevocationsThatARestoredEtcdLacks) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  ClusterConfig restored_cluster = load_cluster_file(cluster_.path);
  restored_cluster.etcd->prefix = "/restored/";
  publish_members(restored_cluster);
  for (const auto& [command, account] :
       {std::pair{"revoke", "mallory"}, {"revoke", "alice"}, {"unrevoke", "alice"}})
    ASSERT_EQ(run_command({"ctl", command, account, "--reply-timeout", "20s"}).exit_status, 0);
  // A node that misses the reply timeout of one call has no vote.
  std::set<std::string, std::less<>> revocations;
  ASSERT_TRUE(wait_until([&] {
    publish_members(restored_cluster);
    revocations = open_directory_store(restored_cluster)->load_state().revocations;
    return !revocations.empty();
  }));
  EXPECT_THAT(revocations, testing::ElementsAre("account:mallory"));
}

using DirectoryExpectedFailureTest = DirectoryTest;

TEST_F(DirectoryExpectedFailureTest, PublishKeepsAnUnrevokeThatHasNotReachedTheNodes) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  ASSERT_EQ(run_command({"ctl", "revoke", "mallory", "--reply-timeout", "20s"}).exit_status, 0);
  ClusterConfig unwatched_cluster = load_cluster_file(cluster_.path);
  unwatched_cluster.etcd->prefix = "/unwatched/";
  for (const bool is_revocation : {true, false}) {
    DirectoryChange change;
    change.revocations["account:mallory"] = is_revocation;
    open_directory_store(unwatched_cluster)->save_change(change);
  }
  // A node that misses the reply timeout of one call has no vote.
  const bool is_revoked = wait_until([&] {
    publish_members(unwatched_cluster);
    return !open_directory_store(unwatched_cluster)->load_state().revocations.empty();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_revoked), "is_revoked");
}

TEST_F(DirectoryExpectedFailureTest, ToolsKnowTheRevocationsThatARestoredEtcdLacks) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_etcd());
  ASSERT_EQ(run_command({"ctl", "revoke", "mallory", "--reply-timeout", "20s"}).exit_status, 0);
  write_file_atomically(cluster_.path, read_file(cluster_.path) + "prefix = '/restored/'\n");
  const auto result = run_command({"ctl", "--json", "locate", "mallory", "--reply-timeout", "20s"});
  ASSERT_THAT(result.output, HasSubstr("is_revoked"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result.output, testing::ContainsRegex("is_revoked\": *true")),
                          "is_revoked");
}

}  // namespace
}  // namespace hst::node
