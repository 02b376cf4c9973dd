#include <fstream>
#include <map>
#include <random>

#include "hst/cluster_credentials.h"
#include "tests/support/program.h"
#include "tests/support/test_cluster.h"
#include "tests/system/xdp/veth_test.h"

namespace hst {
namespace {

// What the UDP sockets in the calling thread's network namespace have received.
std::uint64_t read_kernel_datagram_count() {
  std::ifstream file("/proc/thread-self/net/snmp");
  std::string word;
  for (int match_count = 0; match_count < 2 && file >> word;) match_count += word == "Udp:" ? 1 : 0;
  file >> word;
  return std::stoull(word);
}

// The gateway is alone on the server's side.
struct XdpNodeTest : VethTest {
  void write_cluster(SocketType socket_type) {
    std::vector nodes{
        make_cluster_node(NodeRole::kGateway, 0, VethPair::make_address(Side::kServer, 7000)),
        make_cluster_node(NodeRole::kAdmission, 0, VethPair::make_address(Side::kClient, 7000))};
    nodes.front().socket_type = socket_type;
    const ClusterConfig cluster =
        initialize_test_cluster(cluster_file, nodes, "application = 'echo'\nlog_segment_size = '1MiB'\n",
                                VethPair::make_address(Side::kClient, 7001));
    veth_pair->enter_side(Side::kClient);
    processes.try_emplace("controller", make_controller_arguments(cluster));
  }

  void start_node(const std::string& name, Side side) {
    veth_pair->enter_side(side);
    processes.erase(name);
    const RunningProgram& node =
        processes
            .try_emplace(name, std::vector<std::string>{"node", "--cluster", cluster_file, "--name", name})
            .first->second;
    ASSERT_TRUE(wait_until([&] { return node.read_output().starts_with("ready"); })) << node.read_errors();
  }

  void expect_echo() {
    std::string input(300'000, 0);
    std::ranges::generate(input, std::mt19937{});
    veth_pair->enter_side(Side::kClient);
    const ProgramResult result =
        run_program({"connect", "--cluster", cluster_file, "--account", "alice"}, input);
    EXPECT_EQ(result.exit_status, 0) << result.errors;
    EXPECT_TRUE(result.output == input);
    veth_pair->enter_side(Side::kServer);
  }

  TemporaryDirectory directory;
  std::string cluster_file = directory.get_path() / "cluster.toml";
  std::map<std::string, RunningProgram> processes;
};

TEST_F(XdpNodeTest, GatewayBypassesTheKernelAlsoAfterACrash) {
  write_cluster(SocketType::kXdp);
  start_node("admission-0", Side::kClient);
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_node("gateway-0", Side::kServer);
    expect_echo();
    // Datagrams can reach the kernel's socket while the node starts.
    const std::uint64_t initial_count = read_kernel_datagram_count();
    expect_echo();
    EXPECT_EQ(read_kernel_datagram_count(), initial_count);
  }
}

TEST_F(XdpNodeTest, DefaultGatewayUsesTheKernel) {
  write_cluster(SocketType::kUdp);
  start_node("admission-0", Side::kClient);
  start_node("gateway-0", Side::kServer);
  expect_echo();
  EXPECT_GT(read_kernel_datagram_count(), 0);
}

}  // namespace
}  // namespace hst
