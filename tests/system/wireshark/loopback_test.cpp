#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <list>

#include "hst/cluster_credentials.h"
#include "support/port_reservation.h"
#include "tests/support/program.h"
#include "tests/support/test_cluster.h"
#include "tests/system/wireshark/tshark.h"

namespace hst {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

// Echoes stdin twice, with a move in between, and then sends the end marker to a port of the capture filter.
constexpr const char* kClientScript = R"(
  set -eo pipefail
  hst=$0 cluster=$1 marker_port=$2
  cd "${cluster%/*}"
  "$hst" ctl --cluster "$cluster" move alice gateway-0
  {
    tee input
    until [[ -s output ]]; do ((SECONDS < 50)); sleep 0.01; done
    "$hst" ctl --cluster "$cluster" move alice gateway-1 >&2
    cat input
  } | "$hst" connect --cluster "$cluster" --account alice >output
  echo "end of capture" >"/dev/udp/127.0.0.1/$marker_port")";

TEST(LoopbackCaptureTest, DecryptsBothStreamsAcrossHandoffs) {
  const TemporaryDirectory directory;
  PortReservation ports;
  const ClusterConfig cluster =
      initialize_test_cluster(directory.get_path() / "cluster.toml",
                              {make_cluster_node(NodeRole::kGateway, 0, ports.reserve_address()),
                               make_cluster_node(NodeRole::kGateway, 1, ports.reserve_address()),
                               make_cluster_node(NodeRole::kAdmission, 0, ports.reserve_address())},
                              R"(application = "echo")", ports.reserve_address());
  const RunningProgram controller{make_controller_arguments(cluster)};
  const std::string marker_port = std::to_string(ports.reserve_address().port);
  std::string port_filter = "port " + marker_port;
  for (const ClusterNode& node : cluster.nodes)
    port_filter += fmt::format(" or port {}", node.listen_address.port);

  const Capture capture;
  RunningProgram dumpcap{{"dumpcap", "-q", "-i", "lo", "-B", "64", "-f",
                          "udp and host 127.0.0.1 and (" + port_filter + ")", "-w", capture.get_path()},
                         "",
                         "env"};
  ASSERT_TRUE(wait_until(
      [&] { return std::filesystem::exists(capture.get_path()) || dumpcap.get_process().poll_exit(); }));
  if (dumpcap.get_process().poll_exit()) {
    ASSERT_THAT(dumpcap.read_errors(), testing::ContainsRegex("[Pp]ermission"));
    GTEST_SKIP() << "capturing requires CAP_NET_RAW";
  }

  std::list<RunningProgram> nodes;
  for (const ClusterNode& node : cluster.nodes) {
    nodes.emplace_back(std::vector<std::string>{"node", "--cluster", cluster.path, "--name", node.name,
                                                "--key-log-file", capture.get_key_log_path()});
    ASSERT_TRUE(wait_until([&] { return !nodes.back().read_output().empty(); }))
        << nodes.back().read_errors();
  }
  std::string input;
  for (int index = 0; index < 20'000; ++index) input += fmt::format("{}\n", index);
  const ProgramResult result =
      RunningProgram{{"-c", kClientScript, HST_PROGRAM_PATH, cluster.path, marker_port}, input, "bash"}
          .wait_for_result();
  ASSERT_EQ(result.exit_status, 0) << result.errors;
  ASSERT_TRUE(
      wait_until([&] { return read_file(capture.get_path()).find("end of capture") != std::string::npos; }));
  dumpcap.get_process().send_signal(SIGINT);
  ASSERT_EQ(dumpcap.wait_for_result().exit_status, 0);

  std::vector<std::string> options;
  for (const ClusterNode& node : cluster.nodes)
    options.push_back(fmt::format("-dudp.port=={},hst", node.listen_address.port));
  const std::vector<DissectedPacket> packets = capture.dissect_packets(options);
  EXPECT_THAT(collect_values(packets, "hst.malformed"), IsEmpty());
  EXPECT_THAT(collect_values(packets, "hst.undecrypted"), IsEmpty());
  for (const char* sender : {"client", "server"})
    EXPECT_TRUE(reassemble_stream(packets, sender).ends_with(input + input)) << sender;
  for (const char* name : {"hst.handshake", "hst.welcome", "hst.peer.offer", "hst.peer.accept", "hst.probe",
                           "hst.ready", "hst.peer.state", "hst.peer.vote", "hst.close"})
    EXPECT_THAT(collect_values(packets, name), Not(IsEmpty())) << name;
  EXPECT_THAT(collect_values(packets, "hst.prepare.target_port"),
              Contains(std::to_string(cluster.get_node("gateway-1").public_address.port)));
  EXPECT_THAT(collect_values(packets, "hst.vote.epoch"), Contains("3"));
}

}  // namespace
}  // namespace hst
