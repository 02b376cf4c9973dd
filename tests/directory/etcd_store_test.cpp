#include "apps/directory/etcd_store.h"

#include <gmock/gmock.h>

#include "apps/cluster/port_reservation.h"
#include "apps/common/child_process.h"
#include "apps/directory/directory.h"
#include "tests/directory/gateways.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

using testing::HasSubstr;

constexpr std::chrono::hours kValidity{1};

// Runs a real etcd that requires client certificates.
class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override { start_etcd("data"); }

  void start_etcd(const std::string& data_name) {
    const std::string server_file = write_identity({PeerRole::kServer, "127.0.0.1"});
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

  TemporaryDirectory directory;
  PortReservation ports;
  std::string url = "https://" + to_string(ports.reserve_address());
  std::string peer_url = "http://" + to_string(ports.reserve_address());
  CertifiedKey authority = create_authority("authority", kValidity);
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
  const Directory view{loop, cluster, {}};
  DirectoryState expected{.members = make_gateways(1000)};
  store.save_members(expected.members);
  DirectoryChange additions{.drain_marks = {{"gateway-1", true}}};
  for (int index = 0; index < 300; ++index)
    additions.overrides["desk/" + std::to_string(index)] = "gateway-0";
  const DirectoryChange removals{.drain_marks = {{"gateway-1", false}}, .overrides = {{"desk/7", ""}}};
  for (const DirectoryChange& change : {DirectoryChange{}, additions, removals}) {
    store.save_change(change);
    expected.apply_change(change);
    ASSERT_TRUE(run_until(loop, [&] { return view.get_placement().get_state() == expected; }));
  }
  EXPECT_EQ(store.load_state(), expected);
}

TEST_F(EtcdStoreTest, ViewRecoversAfterOutageAndAfterDataLoss) {
  etcd.reset();
  const Directory view{loop, cluster, {}};
  EXPECT_NE(view.get_placement().find_gateway("alice"), nullptr);
  for (const auto& [data_name, node] :
       {std::pair{"data", "a"}, std::pair{"data", "b"}, std::pair{"empty", "c"}}) {
    EXPECT_THAT(get_error_message([&] { store.load_state(); }), HasSubstr(url));
    start_etcd(data_name);
    store.save_change({.drain_marks = {{node, true}}});
    const DirectoryState expected = store.load_state();
    ASSERT_TRUE(run_until(loop, [&] { return view.get_placement().get_state() == expected; })) << node;
    etcd.reset();
  }
  EXPECT_THAT(view.get_placement().get_state().drain_marks, testing::ElementsAre("c"));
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
    ChildProcess compaction{{.arguments = {"curl", "-fsS", "--noproxy", "*", "--cacert",
                                           config.authority_file, "--cert", client_file, "--data",
                                           R"({"revision": 4, "physical": true})", url + "/v3/kv/compaction"},
                             .output_path = "/dev/null"}};
    EXPECT_EQ(compaction.wait_for_exit(kTestTimeout), 0);
  });
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("compact_revision"));
  EXPECT_THAT(mark_counts, testing::ElementsAre(0, 3));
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
              testing::ContainsRegex("[Vv]erification"));
}

}  // namespace
}  // namespace hst
