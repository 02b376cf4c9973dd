#include "metadata/etcd_supervisor.h"

#include <gmock/gmock.h>

#include "metadata/etcd_connection.h"
#include "tests/support/etcd_members.h"
#include "tests/unit/metadata/commits.h"

namespace hst {
namespace {

class EtcdSupervisorTest : public testing::Test {
 protected:
  static constexpr std::size_t kMemberCount = 3;
  static constexpr std::chrono::hours kValidity{1};

  EtcdSupervisorTest() {
    const CertifiedKey authority = create_authority("etcd", kValidity);
    std::vector<EtcdMember> members;
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      const std::string name = fmt::format("member-{}", index);
      const CertifiedKey key =
          issue_certificate(authority, {PeerRole::kServer, name, {"127.0.0.1"}}, kValidity);
      const EtcdSupervisorConfig& config = configs[index] = {
          .name = name,
          .client_listen_address = ports.reserve_address(),
          .peer_listen_address = ports.reserve_address(),
          .data_directory = directory.get_path() / name,
          .authority_file = directory.write_file("authority.pem", authority.certificate_pem),
          .identity_file = directory.write_file(name + ".pem", key.certificate_pem + key.private_key_pem)};
      members.push_back({name, "https://" + to_string(config.client_listen_address),
                         "https://" + to_string(config.peer_listen_address)});
    }
    for (EtcdSupervisorConfig& config : configs) config.members = members;
  }

  void start_member(std::size_t index) { supervisors.at(index).emplace(configs.at(index)); }

  EtcdConfig make_config_for_one_member(std::size_t index) const {
    EtcdConfig config = make_etcd_client_config(configs.at(index));
    config.endpoints.resize(1);
    return config;
  }

  // Each commit compares the head of the last one.
  void commit_through_member(std::size_t index) {
    const auto database = open_etcd_database(make_config_for_one_member(index));
    const MetadataCommit commit = head ? make_commit(*head, {}) : make_creation();
    ASSERT_EQ(commit_until_known(*database, commit).status, StoreStatus::kOk);
    head = commit.new_head;
  }

  void start_cluster() {
    for (std::size_t index = 0; index < kMemberCount; ++index) start_member(index);
    for (std::size_t index = 0; index < kMemberCount; ++index) commit_through_member(index);
  }

  std::string query_member_id(std::size_t index) const {
    return EtcdConnection{make_config_for_one_member(index)}.post_request(
        "/v3/maintenance/status", nlohmann::json::object())["header"]["member_id"];
  }

  TemporaryDirectory directory;
  PortReservation ports;
  std::array<EtcdSupervisorConfig, kMemberCount> configs;
  std::array<std::optional<EtcdSupervisor>, kMemberCount> supervisors;
  std::optional<MetadataHead> head;
};

TEST_F(EtcdSupervisorTest, LateMemberJoinsAndRestartedMemberKeepsItsId) {
  start_member(0);
  start_member(1);
  commit_through_member(0);
  start_member(2);
  commit_through_member(2);
  const std::string id = query_member_id(0);
  start_member(0);
  commit_through_member(0);
  EXPECT_EQ(query_member_id(0), id);
}

TEST_F(EtcdSupervisorTest, MemberWithEmptyDiskReturnsUnderAnotherId) {
  start_cluster();
  const std::string id = query_member_id(0);
  supervisors[0].reset();
  remove_all(configs[0].data_directory);
  start_member(0);
  commit_through_member(0);
  EXPECT_NE(query_member_id(0), id);
  supervisors[1].reset();
  commit_through_member(0);
}

TEST_F(EtcdSupervisorTest, MemberWithOldDiskVotesAgain) {
  start_cluster();
  const std::filesystem::path backup_directory = directory.get_path() / "backup";
  supervisors[0].reset();
  copy(configs[0].data_directory, backup_directory, std::filesystem::copy_options::recursive);
  start_member(0);
  commit_through_member(0);
  supervisors[0].reset();
  remove_all(configs[0].data_directory);
  rename(backup_directory, configs[0].data_directory);
  start_member(0);
  commit_through_member(0);
  supervisors[1].reset();
  commit_through_member(0);
}

TEST_F(EtcdSupervisorTest, MemberWithTheDiskOfAnEarlierClusterJoinsThePresentOne) {
  start_cluster();
  // The earlier cluster has the longer log.
  for (int count = 0; count < 20; ++count) commit_through_member(1);
  const std::filesystem::path backup_directory = directory.get_path() / "backup";
  for (auto& supervisor : supervisors) supervisor.reset();
  rename(configs[1].data_directory, backup_directory);
  for (const EtcdSupervisorConfig& config : configs) remove_all(config.data_directory);
  head.reset();
  start_cluster();
  for (auto& supervisor : supervisors) supervisor.reset();
  remove_all(configs[1].data_directory);
  rename(backup_directory, configs[1].data_directory);
  start_cluster();
}

TEST_F(EtcdSupervisorTest, FirstMemberThatStartsEmptyAndAloneJoinsTheOthersLater) {
  start_cluster();
  for (auto& supervisor : supervisors) supervisor.reset();
  remove_all(configs[0].data_directory);
  start_member(0);
  ASSERT_TRUE(wait_until([&] { return exists(configs[0].data_directory / "member" / "wal"); }));
  start_member(1);
  start_member(2);
  commit_through_member(0);
}

TEST_F(EtcdSupervisorTest, ClientOfAnotherAuthorityIsRejected) {
  start_cluster();
  const CertifiedKey key =
      issue_certificate(create_authority("cluster", kValidity), {PeerRole::kServer, "gateway-0"}, kValidity);
  EtcdConfig config = make_config_for_one_member(0);
  config.certificate_file = config.key_file =
      directory.write_file("gateway-0.pem", key.certificate_pem + key.private_key_pem);
  EXPECT_EQ(open_etcd_database(config)->read_head().status, StoreStatus::kFailed);
}

}  // namespace
}  // namespace hst
