#include "cluster/etcd_store.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/directory_watcher.h"
#include "cluster/etcd_cache.h"
#include "support/child_process.h"
#include "support/port_reservation.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/directory/gateways.h"

namespace hst {
namespace {

using testing::HasSubstr;

constexpr std::chrono::hours kValidity{1};
constexpr const char* kVerificationError = "certificate verify failed";

// Runs a real etcd that requires client certificates.
class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override { start_etcd("data"); }

  void start_etcd(const std::string& data_name) {
    etcd.emplace(ProcessOptions{
        .arguments = {"etcd", "--data-dir=" + (directory.get_path() / data_name).string(),
                      "--listen-client-urls=" + url, "--advertise-client-urls=" + url,
                      "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
                      "--initial-cluster=default=" + peer_url, "--heartbeat-interval=10",
                      "--election-timeout=100", "--cert-file=" + server_file, "--key-file=" + server_file,
                      "--client-cert-auth", "--trusted-ca-file=" + config.authority_file.string()},
        .error_path = directory.get_path() / "etcd.log"});
    std::string error;
    ASSERT_TRUE(wait_until([&] {
      error = get_error_message([&] { store.load_state(); });
      return error == "no error" || etcd->poll_exit();
    })) << error;
    ASSERT_FALSE(etcd->poll_exit()) << read_file(directory.get_path() / "etcd.log");
  }

  std::filesystem::path write_identity(const PeerIdentity& identity) const {
    const CertifiedKey key = issue_certificate(authority, identity, kValidity);
    return directory.write_file(identity.name + ".pem", key.certificate_pem + key.private_key_pem);
  }

  // Returns the path of a file with a new key and a certificate that has `extension`, and the issuer's chain.
  std::string issue_with_extension(const std::string& issuer_file, const std::string& name,
                                   const std::string& extension) const {
    const std::string path = directory.get_path() / (name + ".pem");
    ChildProcess openssl{{.arguments = {"openssl", "req", "-x509", "-config", "/dev/null", "-newkey", "ec",
                                        "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", "-",
                                        "-subj", "/CN=" + name, "-addext", extension, "-CA", issuer_file},
                          .output_path = path,
                          .error_path = directory.get_path() / "openssl.log"}};
    EXPECT_EQ(openssl.wait_for_exit(kTestTimeout), 0) << read_file(directory.get_path() / "openssl.log");
    return directory.write_file(name + ".pem", read_file(path) + read_file(issuer_file));
  }

  std::string write_authority_key() const {
    return directory.write_file("authority-key.pem", authority.private_key_pem + authority.certificate_pem);
  }

  std::string get_snapshot_error(const std::string& host) {
    config.endpoints = {"https://" + host + url.substr(url.rfind(':'))};
    return get_error_message([&] { EtcdClient{config}.read_snapshot(); });
  }

  void compact_history(int revision) const {
    ChildProcess compaction{{.arguments = {"curl", "-fsS", "--noproxy", "*", "--cacert",
                                           config.authority_file, "--cert", client_file, "--data",
                                           fmt::format(R"({{"revision": {}, "physical": true}})", revision),
                                           url + "/v3/kv/compaction"},
                             .output_path = "/dev/null"}};
    EXPECT_EQ(compaction.wait_for_exit(kTestTimeout), 0);
  }

  TemporaryDirectory directory;
  PortReservation ports;
  std::string url = "https://" + to_string(ports.reserve_address());
  std::string peer_url = "http://" + to_string(ports.reserve_address());
  CertifiedKey authority = create_authority("authority", kValidity);
  std::string server_file = write_identity({PeerRole::kServer, "127.0.0.1"});
  std::filesystem::path client_file = write_identity({PeerRole::kClient, "client"});
  EtcdConfig config{.endpoints = {url},
                    .authority_file = directory.write_file("authority.pem", authority.certificate_pem),
                    .certificate_file = client_file,
                    .key_file = client_file};
  ClusterConfig cluster{.etcd = config, .nodes = make_gateways(2)};
  EtcdStore store{config, cluster.nodes};
  std::optional<ChildProcess> etcd;
  EventLoop loop;
};

TEST_F(EtcdStoreTest, ViewFollowsMembersMarksAndOverrides) {
  const DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  DirectoryState expected{.members = make_gateways(1000)};
  store.save_members(expected.members);
  DirectoryChange additions{.drain_marks = {{"gateway-1", true}}};
  for (int index = 0; index < 300; ++index)
    additions.overrides["desk/" + std::to_string(index)] = "gateway-0";
  const DirectoryChange removals{.drain_marks = {{"gateway-1", false}}, .overrides = {{"desk/7", ""}}};
  for (const DirectoryChange& change : {DirectoryChange{}, additions, removals}) {
    store.save_change(change);
    expected.apply_change(change);
    ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().get_state() == expected; }));
  }
  EXPECT_EQ(store.load_state(), expected);
}

TEST_F(EtcdStoreTest, ViewRecoversAfterOutageAndAfterDataLoss) {
  etcd.reset();
  const DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  EXPECT_NE(view.get_directory().find_gateway("alice"), nullptr);
  for (const auto& [data_name, node] :
       {std::pair{"data", "a"}, std::pair{"data", "b"}, std::pair{"empty", "c"}}) {
    EXPECT_THAT(get_error_message([&] { store.load_state(); }), HasSubstr(url));
    start_etcd(data_name);
    store.save_change({.drain_marks = {{node, true}}});
    const DirectoryState expected = store.load_state();
    ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().get_state() == expected; })) << node;
    etcd.reset();
  }
  EXPECT_THAT(view.get_directory().get_state().drain_marks, testing::ElementsAre("c"));
}

TEST_F(EtcdStoreTest, PublishedMembersOutlastDataLoss) {
  store.save_members(make_gateways(5));
  const DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  ASSERT_TRUE(run_until(loop, [&] { return view.has_revocation_list(); }));
  etcd.reset();
  start_etcd("empty");
  store.save_change({.drain_marks = {{"a", true}}});
  ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().has_drain_mark("a"); }));
  EXPECT_EQ(view.get_directory().get_state().members.size(), 5);
}

TEST_F(EtcdStoreTest, OnlyPublishedMembersOutlastARestart) {
  const auto count_members_after_restart = [&](const std::string& mark) {
    store.save_change({.drain_marks = {{mark, true}}});
    DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}, &cluster.nodes.front()};
    EXPECT_TRUE(run_until(loop, [&] { return view.get_directory().has_drain_mark(mark); }));
    bool is_saved = false;
    view.apply_change({}, [&](const std::string& error) { is_saved = error.empty(); });
    EXPECT_TRUE(run_until(loop, [&] { return is_saved; }));
    return view.get_directory().get_state().members.size();
  };
  ASSERT_EQ(count_members_after_restart("a"), 2);
  cluster.nodes = make_gateways(3);
  EXPECT_EQ(count_members_after_restart("b"), 3);
  store.save_members(make_gateways(5));
  ASSERT_EQ(count_members_after_restart("c"), 5);
  etcd.reset();
  start_etcd("empty");
  EXPECT_EQ(count_members_after_restart("d"), 5);
  EXPECT_EQ(count_members_after_restart("e"), 5);
}

TEST_F(EtcdStoreTest, NodeStartsInTheRoleOfItsClusterFile) {
  save_etcd_cache(directory.get_path(), {.members = cluster.nodes});
  ClusterNode& node = cluster.nodes.front();
  node.role = NodeRole::kAdmission;
  const DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}, &node};
  EXPECT_EQ(view.get_directory().find_node(node.name)->role, NodeRole::kAdmission);
}

TEST_F(EtcdStoreTest, RevocationOutlastsDataLoss) {
  store.save_change({.revocations = {{make_account_revocation("mallory"), true}}});
  const DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  ASSERT_TRUE(run_until(loop, [&] { return view.has_revocation_list(); }));
  etcd.reset();
  start_etcd("empty");
  store.save_change({.drain_marks = {{"a", true}}});
  store.save_change({.drain_marks = {{"b", true}}});
  ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().has_drain_mark("b"); }));
  EXPECT_TRUE(view.get_directory().is_account_revoked("mallory"));
}

TEST_F(EtcdStoreTest, UnrevokeRequestThatFollowsItsWatchEventHidesNoLaterRevocation) {
  const std::string entry = make_account_revocation("mallory");
  DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  ASSERT_TRUE(run_until(loop, [&] { return view.has_revocation_list(); }));
  view.apply_change({.revocations = {{entry, false}}});
  store.save_change({.revocations = {{entry, true}}});
  store.save_change({.drain_marks = {{"a", true}}});
  ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().has_drain_mark("a"); }));
  EXPECT_TRUE(view.get_directory().is_account_revoked("mallory"));
}

TEST_F(EtcdStoreTest, WatchReloadsAfterCompaction) {
  std::stop_source stop;
  std::vector<std::size_t> mark_counts;
  testing::internal::CaptureStderr();
  EtcdStore{config, {}}.watch_state(stop.get_token(), [&](const DirectoryState& state) {
    mark_counts.push_back(state.drain_marks.size());
    if (mark_counts.size() > 1) {
      stop.request_stop();
      return;
    }
    // This runs between the snapshot and the watch, so the watch starts at a compacted revision.
    for (const char* node : {"a", "b", "c"}) store.save_change({.drain_marks = {{node, true}}});
    compact_history(4);
  });
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("compact_revision"));
  EXPECT_THAT(mark_counts, testing::ElementsAre(0, 3));
}

TEST_F(EtcdStoreTest, WatchReportsDeletionAtTheCompactedRevision) {
  store.save_change({.drain_marks = {{"a", true}}});
  std::stop_source stop;
  bool is_first_state = true;
  EtcdStore{config, {}}.watch_state(stop.get_token(), [&](const DirectoryState& state) {
    if (std::exchange(is_first_state, false)) {
      store.save_change({.drain_marks = {{"a", false}}});
      compact_history(3);
      store.save_change({.drain_marks = {{"b", true}}});
    } else if (state.drain_marks.contains("b")) {
      EXPECT_THAT(state.drain_marks, testing::ElementsAre("b"));
      stop.request_stop();
    }
  });
}

TEST_F(EtcdStoreTest, SendsIntermediateCertificate) {
  const std::string issuer_file =
      issue_with_extension(write_authority_key(), "intermediate", "basicConstraints=critical,CA:TRUE");
  config.certificate_file = config.key_file =
      issue_with_extension(issuer_file, "leaf", "extendedKeyUsage=clientAuth");
  EXPECT_EQ(get_snapshot_error("127.0.0.1"), "no error");
}

TEST_F(EtcdStoreTest, ConnectsToIpv6AddressWithHexadecimalDigits) {
  etcd.reset();
  server_file =
      issue_with_extension(write_authority_key(), "server", "subjectAltName=IP:127.0.0.1,IP:::ffff:7f00:1");
  start_etcd("data");
  EXPECT_EQ(get_snapshot_error("[::ffff:7f00:1]"), "no error");
}

TEST_F(EtcdStoreTest, RejectsCertificateForAnotherIpAddress) {
  EXPECT_THAT(get_snapshot_error("[::ffff:7f00:1]"), testing::HasSubstr(kVerificationError));
  etcd.reset();
  server_file = issue_with_extension(write_authority_key(), "::ffff:7f00:1", "subjectAltName=IP:127.0.0.1");
  start_etcd("data");
  EXPECT_THAT(get_snapshot_error("[::ffff:7f00:1]"), testing::HasSubstr(kVerificationError));
}

TEST_F(EtcdStoreTest, IgnoresCommonNameOfCertificateWithDnsNames) {
  for (const auto& [dns_name, expected_error] :
       {std::pair{"localhost", "no error"}, std::pair{"other.invalid", kVerificationError}}) {
    etcd.reset();
    std::filesystem::remove(server_file);
    server_file = issue_with_extension(write_authority_key(), "localhost",
                                       fmt::format("subjectAltName=IP:127.0.0.1,DNS:{}", dns_name));
    start_etcd("data");
    EXPECT_THAT(get_snapshot_error("localhost"), testing::HasSubstr(expected_error));
  }
}

TEST_F(EtcdStoreTest, SkipsUnreachableEndpoints) {
  for (int index = 0; index < 20; ++index)
    config.endpoints.push_back("https://" + to_string(ports.reserve_address()));
  EtcdStore(config, {}).save_change({.drain_marks = {{"gateway-0", true}}});
  EXPECT_THAT(store.load_state().drain_marks, testing::ElementsAre("gateway-0"));
}

TEST_F(EtcdStoreTest, RejectsServerOfAnotherAuthority) {
  config.authority_file =
      directory.write_file("other.pem", create_authority("other", kValidity).certificate_pem);
  EXPECT_THAT(get_error_message([&] { EtcdClient{config}.read_snapshot(); }),
              testing::HasSubstr(kVerificationError));
}

// The loop does not run between the writes, so the watch reports them only after the operator's request.
TEST_F(EtcdStoreTest, LateWatchEventsUndoNoRequest) {
  const std::string entry = make_account_revocation("mallory");
  DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  ASSERT_TRUE(run_until(loop, [&] { return view.has_revocation_list(); }));
  for (const bool is_revoked : {true, false}) {
    DirectoryChange change{.revocations = {{entry, is_revoked}}};
    change.revision = store.save_change(change);
    view.apply_change(change);
  }
  store.save_change({.drain_marks = {{"a", true}}});
  view.apply_change({.drain_marks = {{"unsaved", true}}});
  ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().has_drain_mark("a"); }));
  EXPECT_FALSE(view.get_directory().is_account_revoked("mallory"));
  EXPECT_TRUE(view.get_directory().has_drain_mark("unsaved"));
}

TEST_F(EtcdStoreTest, LateRequestUndoesNoNewerChange) {
  DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  const auto save_marks = [&](bool is_marked) {
    DirectoryChange change{.drain_marks = {{"a", is_marked}},
                           .revocations = {{"account:mallory", is_marked}}};
    change.revision = store.save_change(change);
    return change;
  };
  const DirectoryChange older = save_marks(false);
  view.apply_change(save_marks(true));
  view.apply_change(older);
  EXPECT_EQ(view.get_directory().get_state(), store.load_state());
  store.save_change({.drain_marks = {{"b", true}}});
  ASSERT_TRUE(run_until(loop, [&] { return view.get_directory().has_drain_mark("b"); }));
  view.apply_change(older);
  EXPECT_EQ(view.get_directory().get_state(), store.load_state());
}

TEST_F(EtcdStoreTest, ChangesOfAnOutageRevertWhenEtcdIsBack) {
  store.save_change({.revocations = {{"account:mallory", true}}});
  const DirectoryState expected = store.load_state();
  DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  ASSERT_TRUE(run_until(loop, [&] { return view.has_revocation_list(); }));
  etcd.reset();
  view.apply_change({.drain_marks = {{"a", true}}, .revocations = {{"account:mallory", false}}});
  EXPECT_NE(view.get_directory().get_state(), expected);
  start_etcd("data");
  EXPECT_TRUE(run_until(loop, [&] { return view.get_directory().get_state() == expected; }));
}

// The loop does not run during the restore, so the request precedes the view's first read of the new etcd.
TEST_F(EtcdStoreTest, UnrevokeAppliesAfterARestoreToALowerRevision) {
  for (const char* node : {"a", "b", "c"}) store.save_change({.drain_marks = {{node, true}}});
  store.save_change({.revocations = {{"account:mallory", true}}});
  DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}};
  ASSERT_TRUE(run_until(loop, [&] { return view.has_revocation_list(); }));
  etcd.reset();
  start_etcd("restored");
  DirectoryChange change{.drain_marks = {{"d", true}}, .revocations = {{"account:mallory", false}}};
  change.revision = store.save_change(change);
  view.apply_change(change);
  ASSERT_TRUE(run_until(loop, [&] { return !view.get_directory().has_drain_mark("a"); }));
  EXPECT_EQ(view.get_directory().get_state(), store.load_state());
}

TEST_F(EtcdStoreTest, RevocationsOutlastAChangeOfTheStore) {
  const ClusterConfig file_cluster =
      write_cluster_file(directory.get_path() / "cluster.toml", cluster.nodes, "");
  std::size_t expected_count = 0;
  for (const ClusterConfig& current : {file_cluster, cluster, file_cluster}) {
    DirectoryWatcher view{loop, current, directory.get_path() / "view.toml", {}, &current.nodes.front()};
    EXPECT_EQ(view.get_directory().get_state().revocations.size(), expected_count);
    bool is_saved = false;
    view.apply_change({.revocations = {{make_account_revocation(std::to_string(++expected_count)), true}}},
                      [&](const std::string& error) { is_saved = error.empty(); });
    ASSERT_TRUE(run_until(loop, [&] { return is_saved; }));
  }
}

TEST_F(EtcdStoreTest, ViewFileThatPrecedesTheCacheRevokesNothing) {
  const auto path = directory.write_file("view.toml", "undrained = []\nrevoked = ['account:alice']");
  last_write_time(path, last_write_time(path) - kValidity);
  save_etcd_cache(directory.get_path(), {.members = cluster.nodes});
  const DirectoryWatcher view{loop, cluster, path, {}, &cluster.nodes.front()};
  EXPECT_FALSE(view.get_directory().is_account_revoked("alice"));
}

using EtcdStoreExpectedFailureTest = EtcdStoreTest;

// Release 2aa85e4 kept the cache when it left etcd.
TEST_F(EtcdStoreExpectedFailureTest, ViewFileThatFollowsTheCacheRevokesAfterACopyOfTheDirectory) {
  save_etcd_cache(directory.get_path(), {.members = cluster.nodes});
  const auto path = directory.write_file("view.toml", "undrained = []\nrevoked = ['account:alice']");
  last_write_time(directory.get_path() / "etcd-directory.toml", last_write_time(path) + kValidity);
  const DirectoryWatcher view{loop, cluster, path, {}, &cluster.nodes.front()};
  const bool is_revoked = view.get_directory().is_account_revoked("alice");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_revoked), "is_revoked");
}

}  // namespace
}  // namespace hst
