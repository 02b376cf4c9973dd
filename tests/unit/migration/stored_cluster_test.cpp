#include "tests/unit/migration/stored_cluster.h"

#include <gmock/gmock.h>

#include "hst/delivery_log.h"
#include "hst/log_file_system.h"
#include "metadata/etcd_connection.h"
#include "migration/directory_import.h"
#include "tests/support/etcd_members.h"

namespace hst {
namespace {

using testing::Key;
using testing::Pair;

auto match_stored_entries() {
  return testing::ElementsAre(Key("drained/gateway-2"), Key("drained/gateway-3"),
                              Key("drained/keep-logs:gateway-2"), Pair("overrides/alice", "gateway-1"),
                              Key("revoked/account:mallory"), Key(testing::StartsWith("revoked/key:")));
}

struct StoredClusterTest : testing::Test {
  void load_fixture(const std::string& file_name, const std::string& subdirectory = ".") {
    unpack_fixture(file_name, directory);
    cluster = load_cluster_file(directory.get_path() / subdirectory / "cluster.toml");
  }
  EntryValues import_values() const {
    std::vector<ImportedEntries> views;
    for (const ClusterNode& node : cluster.nodes) views.push_back(import_node_view(cluster, node));
    return merge_values(import_directory_store(cluster), views);
  }

  TemporaryDirectory directory;
  ClusterConfig cluster;
};

TEST_F(StoredClusterTest, ImportsEachReleasedFormat) {
  const EntryValues first_values{{"drained/gateway-2", "true"}, {"overrides/alice", "gateway-1"}};
  load_fixture("9cff477_stopped.tar.gz", "released_cluster");
  EXPECT_EQ(import_values(), first_values);
  for (const auto& [file_name, subdirectory] : {std::pair{"e07677a_crashed.tar.gz", "replicated_cluster"},
                                                std::pair{"2aa85e4_crashed.tar.gz", "."}}) {
    load_fixture(file_name, subdirectory);
    EXPECT_THAT(import_values(),
                testing::IsSupersetOf({Key("drained/gateway-2"), Key("revoked/account:mallory")}));
  }
  load_fixture("2217f52b_crashed.tar.xz");
  EXPECT_THAT(import_values(), match_stored_entries());
}

TEST_F(StoredClusterTest, EachNodeHasTheDirectoryWithoutTheOperatorsFile) {
  load_fixture("2217f52b_stopped.tar.xz");
  remove(cluster.directory_file);
  for (const ClusterNode& node : cluster.nodes)
    EXPECT_THAT(list_values(import_node_view(cluster, node)), match_stored_entries()) << node.name;
}

TEST_F(StoredClusterTest, OperatorsFileHasTheDirectoryWithoutAnyNode) {
  load_fixture("2217f52b_stopped.tar.xz");
  EXPECT_THAT(merge_values(import_directory_store(cluster), {}), match_stored_entries());
}

TEST_F(StoredClusterTest, DamagedViewIsSkippedButDamagedDirectoryFileIsAnError) {
  load_fixture("2217f52b_stopped.tar.xz");
  directory.write_file("logs/admission-0/directory-view.toml", "[");
  EXPECT_THAT(import_values(), match_stored_entries());
  directory.write_file("directory.toml", "revoked = ['mallory']");
  EXPECT_THAT(get_error_message([&] { import_values(); }), testing::HasSubstr("directory.toml:1"));
}

TEST_F(StoredClusterTest, EtcdDecidesExceptForRevocationsThatNodesHaveKept) {
  load_fixture("2217f52b_etcd.tar.xz");
  EtcdMembers etcd;
  cluster.etcd = etcd.config;
  EXPECT_THAT(get_error_message([&] { import_values(); }), testing::HasSubstr(etcd.config.endpoints[0]));
  etcd.start_members();
  etcd.wait_until_ready();
  EXPECT_THAT(import_values(), match_stored_entries()) << "etcd has lost its data";

  EtcdConnection connection{etcd.config};
  for (const auto& entry : nlohmann::json::parse(read_file(directory.get_path() / "etcd_keys.json")))
    connection.post_request("/v3/kv/put", entry);
  EXPECT_THAT(import_directory_store(cluster).published_nodes,
              testing::Optional(testing::HasSubstr("gateway-3")));
  connection.post_request("/v3/kv/deleterange", make_etcd_range("/hst/revoked/"));
  EXPECT_THAT(import_values(), match_stored_entries());
  connection.post_request("/v3/kv/deleterange", make_etcd_range("/hst/overrides/"));
  EXPECT_FALSE(import_values().contains("overrides/alice"));
}

TEST_F(StoredClusterTest, CopiesOfEtcdSufficeAfterLeavingIt) {
  load_fixture("2217f52b_etcd.tar.xz");
  cluster.etcd.reset();
  EXPECT_THAT(import_values(), match_stored_entries());
}

TEST_F(StoredClusterTest, FilesCountWhenTheUpgradeAdoptsEtcd) {
  load_fixture("2217f52b_stopped.tar.xz");
  EtcdMembers etcd;
  etcd.start_members();
  etcd.wait_until_ready();
  cluster.etcd = etcd.config;
  EXPECT_THAT(import_values(), match_stored_entries());
}

TEST_F(StoredClusterTest, ArchivesAndLogsHaveEveryOrder) {
  load_fixture("2217f52b_archive.tar.xz");
  std::vector<std::unique_ptr<LogFileSystem>> file_systems;
  std::vector<LogFileSystem*> pointers;
  for (const ClusterNode& node : cluster.nodes) {
    file_systems.push_back(
        make_posix_file_system(node.log_directory, directory.get_path() / "archive" / node.name));
    pointers.push_back(file_systems.back().get());
  }
  std::ptrdiff_t order_count = 0;
  const ReplaySummary summary = replay_cluster_logs(pointers, [&](const ReplayedRecord& record) {
    order_count += std::ranges::count(record.payload, '\n');
  });
  EXPECT_THAT(summary.damage, testing::IsEmpty());
  EXPECT_EQ(order_count, 6000 + 20 + 30 + 40);
}

}  // namespace
}  // namespace hst
