#include "hst/cluster_file.h"

#include <gmock/gmock.h>

#include "support/port_reservation.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

using testing::HasSubstr;

const std::string kOneGateway =
    "[[nodes]]\nname = 'gateway-0'\nrole = 'gateway'\naddress = '127.0.0.1:7000'\n";

TEST(ClusterFileTest, DefaultsFollowTheAddressAndTheFileLocation) {
  const TemporaryDirectory directory;
  const ClusterConfig cluster = load_cluster_file(directory.write_file("cluster.toml", kOneGateway));
  ClusterNode expected = make_cluster_node(NodeRole::kGateway, 0, parse_address("127.0.0.1:7000"));
  expected.log_directory = directory.get_path() / "logs/gateway-0";
  EXPECT_EQ(cluster.get_node("gateway-0"), expected);
  EXPECT_EQ(cluster.credentials_directory, directory.get_path() / "credentials");
  EXPECT_TRUE(cluster.settings.is_log_enabled);
  EXPECT_EQ(cluster.settings.log_retention, Duration::max());
  EXPECT_EQ(cluster.settings.log_retention_size, UINT64_MAX);
  EXPECT_THAT(get_error_message([&] { cluster.get_node("gatway-0"); }),
              HasSubstr(R"(did you mean "gateway-0")"));
}

TEST(ClusterFileTest, RoundTripKeepsEveryField) {
  const TemporaryDirectory directory;
  const ClusterNode node{.name = "east.1",
                         .weight = 2.5,
                         .listen_address = parse_address("[::]:1"),
                         .public_address = parse_address("127.0.0.2:2"),
                         .peer_address = parse_address("127.0.0.3:3"),
                         .control_address = parse_address("[::1]:1"),
                         .metrics_address = parse_address("127.0.0.1:4"),
                         .log_directory = directory.get_path() / "a \"log\""};
  write_cluster_file(directory.get_path() / "cluster.toml", {node},
                     "application = 'echo'\nsend_buffer_size = '8MiB'");
  const ClusterConfig cluster = load_cluster_file(directory.get_path() / "cluster.toml");
  EXPECT_EQ(cluster.nodes, std::vector{node});
  EXPECT_EQ(cluster.settings.application, ApplicationKind::kEcho);
  EXPECT_EQ(cluster.settings.endpoint.send_buffer_size, 8 << 20);
}

TEST(ClusterFileTest, NamedValuesIgnoreLetterCase) {
  const NodeSettings settings = read_node_settings(
      TomlValue::parse_text("application = 'ECHO'\nkey_exchange_group = 'p-256'", "cluster.toml"));
  EXPECT_EQ(settings.application, ApplicationKind::kEcho);
  EXPECT_EQ(settings.key_exchange_group, "P-256");
}

TEST(ClusterFileTest, RejectsInvalidFiles) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"wieght = 2", R"(cluster.toml:5: nodes[0].wieght: unknown key; did you mean "weight"?)"},
      {"weight = 0", "nodes[0].weight: must be at least"},
      {"public_address = '0.0.0.0:1'", "nodes[0].public_address: a wildcard"},
      {"peer_address = '127.0.0.1:0'", "nodes[0].peer_address: the port must not be 0"},
      {"peer_address = '127.0.0.1'", "cluster.toml:5: nodes[0].peer_address: "},
      {"[node]\nliveness_timeout = '0s'", "cluster.toml:6: node.liveness_timeout: must be at least"},
      {"[node]\nkey_exchange_group = 'X0'", "cluster.toml:6: node.key_exchange_group: expected a TLS group"},
      {"[node]\nmax_message_size = '32MiB'", "node.max_message_size: must be at most receive_buffer_size"},
      {"[etcd]\nendpoints = ['127.0.0.1:2379']", "etcd.endpoints[0]: expected a URL"},
      {"[etcd]\nendpoints = ['http://127.0.0.1:2379']\nauthority_file = 'ca.pem'", "require an https:// URL"},
      {"[[nodes]]\nname = '../a'", "nodes[1].name: expected a letter or digit"},
      {"[[nodes]]\nname = 'gateway-0'\nrole = 'gateway'\naddress = '127.0.0.1:1'", "duplicate node name"},
      {"[[nodes]]\nname = 'a'\nrole = 'admission'\naddress = '127.0.0.1:7000'",
       "already an address of gateway-0"},
  };
  const TemporaryDirectory directory;
  for (const auto& [addition, expected_message] : test_cases) {
    const auto path = directory.write_file("cluster.toml", kOneGateway + addition);
    EXPECT_THAT(get_error_message([&] { load_cluster_file(path); }), HasSubstr(expected_message));
  }
}

TEST(PortReservationTest, ConcurrentReservationsNeverShareAPort) {
  // Without the locks, 100 random blocks would collide with a probability of 99.9%.
  std::vector<PortReservation> reservations(100);
  std::set<SocketAddress> addresses;
  for (PortReservation& reservation : reservations) addresses.insert(reservation.reserve_address());
  for (int index = 0; index < 100; ++index) addresses.insert(reservations[0].reserve_address());
  EXPECT_EQ(addresses.size(), 200);
}

}  // namespace
}  // namespace hst
