#include "hst/cluster_credentials.h"

#include <gmock/gmock.h>

#include "support/files.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

using testing::Contains;
using testing::HasSubstr;

class ClusterCredentialsTest : public testing::Test {
 protected:
  ClusterCredentialsTest() { create_missing_credentials(cluster); }

  // The files that `operation` creates or changes.
  std::set<std::string> list_changed_files(const std::function<void()>& operation) const {
    auto old_contents = read_contents();
    operation();
    std::set<std::string> names;
    for (const auto& [path, content] : read_contents()) {
      if (old_contents[path] != content) names.insert(path.filename());
    }
    return names;
  }

  std::map<std::filesystem::path, std::string> read_contents() const {
    std::map<std::filesystem::path, std::string> contents;
    for (const auto& entry : std::filesystem::recursive_directory_iterator{cluster.credentials_directory}) {
      if (entry.is_regular_file()) contents[entry] = read_file(entry);
    }
    return contents;
  }

  TemporaryDirectory directory;
  ClusterConfig cluster =
      write_cluster_file(directory.get_path() / "cluster.toml",
                         {make_cluster_node(NodeRole::kGateway, 0, parse_address("127.0.0.1:1"))}, "");
};

TEST_F(ClusterCredentialsTest, OnlyTheAuthorityCertificateIsPublic) {
  ASSERT_EQ(read_contents().size(), 7);
  for (const auto& [path, content] : read_contents()) {
    EXPECT_EQ(static_cast<unsigned>(status(path).permissions()),
              path.filename() == "authority.pem" ? 0644 : 0600)
        << path;
  }
}

TEST_F(ClusterCredentialsTest, EachPartyHasItsRole) {
  EXPECT_EQ(load_node_credentials(cluster, "gateway-0")->get_identity().role, PeerRole::kServer);
  EXPECT_EQ(load_operator_credentials(cluster)->get_identity().role, PeerRole::kClient);
  EXPECT_EQ(load_terminal_credentials(cluster)->get_identity().role, PeerRole::kAnonymous);
}

TEST_F(ClusterCredentialsTest, AddingANodeCreatesOnlyItsFiles) {
  cluster.nodes.push_back({.name = "new"});
  EXPECT_THAT(get_error_message([&] { load_node_credentials(cluster, "new"); }), HasSubstr("hst init"));
  EXPECT_THAT(list_changed_files([&] { create_missing_credentials(cluster); }),
              testing::ElementsAre("new.pem", "new.status-secret"));
}

TEST_F(ClusterCredentialsTest, RotationRenewsExpiredCertificatesAndKeepsOtherFiles) {
  rotate_certificates(cluster, -std::chrono::hours{1});
  EXPECT_THAT(get_error_message([&] { load_operator_credentials(cluster); }),
              AllOf(HasSubstr("operator.pem"), HasSubstr("expired"), HasSubstr("--rotate-certificates")));
  EXPECT_THAT(list_changed_files([&] { rotate_certificates(cluster); }),
              testing::ElementsAre("consumer.pem", "gateway-0.pem", "operator.pem"));
  EXPECT_EQ(load_operator_credentials(cluster)->get_identity().name, kOperatorName);
}

TEST_F(ClusterCredentialsTest, IssuingWithoutTheAuthorityKeyNamesTheCertificateAndTheFix) {
  std::filesystem::remove(cluster.credentials_directory / "authority.key");
  cluster.nodes.push_back({.name = "new"});
  EXPECT_THAT(get_error_message([&] { create_missing_credentials(cluster); }),
              AllOf(HasSubstr("new.pem"), HasSubstr("authority.key"), HasSubstr("your own authority")));
}

TEST_F(ClusterCredentialsTest, TokenKeysOneRotationApartAcceptEachOther) {
  const std::vector<Secret> old_keys = load_token_keys(cluster);
  rotate_token_keys(cluster);
  const std::vector<Secret> new_keys = load_token_keys(cluster);
  EXPECT_NE(new_keys[0], old_keys[0]);
  EXPECT_THAT(old_keys, Contains(new_keys[0]));
  EXPECT_THAT(new_keys, Contains(old_keys[0]));
  rotate_token_keys(cluster);
  EXPECT_THAT(load_token_keys(cluster), testing::Not(Contains(old_keys[0])));
}

TEST_F(ClusterCredentialsTest, RejectsTruncatedSecret) {
  directory.write_file("credentials/token-keys", "0123");
  EXPECT_THAT(get_error_message([&] { load_token_keys(cluster); }), HasSubstr("64 hexadecimal digits"));
}

}  // namespace
}  // namespace hst
