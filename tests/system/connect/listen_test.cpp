#include <gmock/gmock.h>
#include <poll.h>
#include <sys/fsuid.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "apps/connect/tcp_peer.h"
#include "tests/system/connect/echo_cluster.h"
#include "tests/system/connect/tcp_client.h"

namespace hst {
namespace {

using testing::HasSubstr;

// Requires root. A socket belongs to the file system user of the thread that creates it.
TcpClient connect_as_other_user(const SocketAddress& address) {
  setfsuid(65534);
  TcpClient client(address);
  setfsuid(0);
  return client;
}

struct ListenTest : testing::Test {
  void pause_bridge() {
    bridge.get_process().send_signal(SIGSTOP);
    siginfo_t info{};
    ASSERT_EQ(waitid(P_PID, bridge.get_process().get_pid(), &info, WSTOPPED), 0);
  }

  bool wait_for_error_text(std::string_view text) {
    return wait_until([&] { return bridge.read_errors().find(text) != std::string::npos; });
  }

  // Returns the input, whose echo has reached the bridge but exceeds the buffers of the TCP sockets.
  std::string send_without_reading(TcpClient& client) {
    std::string input = generate_input(12 << 20);
    client.send_text(input);
    EXPECT_TRUE(wait_until([&] { return cluster.read_log("gateway-0").size() == input.size(); }));
    // A second connection shares the path, and needs longer for as many bytes.
    EXPECT_TRUE(TcpClient(address).exchange_text(input) == input);
    return input;
  }

  void expect_refusal(const std::string& reason) {
    EXPECT_TRUE(wait_for_error_text("final_offset="));
    EXPECT_THAT(bridge.read_errors(), testing::AllOf(HasSubstr(reason), HasSubstr("final_offset=0")));
    EXPECT_EQ(cluster.read_log("gateway-0"), "");
  }

  EchoCluster cluster{{"--liveness-timeout", "3s"}};
  RunningProgram bridge{cluster.make_connect_arguments({"--listen", "127.0.0.1:0"})};
  SocketAddress address = wait_for_address(bridge);
};

TEST_F(ListenTest, ConnectionsAreIndependentSurviveAMoveAndEndWithEof) {
  TcpClient first(address);
  TcpClient second(address);
  EXPECT_EQ(first.exchange_text("first"), "first");
  EXPECT_EQ(second.exchange_text("second"), "second");
  cluster.move_account("gateway-1");
  first.finish_sending();
  EXPECT_EQ(first.wait_for_end(), 0);
  const std::string input = generate_input(8 << 20);
  EXPECT_TRUE(second.exchange_text(input) == input);
  EXPECT_TRUE(cluster.read_log("gateway-1") == input);
}

TEST(ListenAddressTest, AddressThatIsNotLoopbackIsRefusedBeforeAnySocketIsOpened) {
  const ProgramResult result =
      run_program({"connect", "--cluster", "absent.toml", "--account", "alice", "--listen", "0.0.0.0:0"});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_THAT(result.errors, HasSubstr("--allow-remote-peers"));
}

TEST_F(ListenTest, OtherUserIsResetUnlessAllowed) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create another user's socket";
  pause_bridge();
  TcpClient client = connect_as_other_user(address);
  client.send_text("order");
  bridge.get_process().send_signal(SIGCONT);
  EXPECT_EQ(client.wait_for_end(), ECONNRESET);
  expect_refusal("it belongs to user 65534");

  for (const char* option : {"--allow-other-users", "--allow-remote-peers"}) {
    RunningProgram shared_bridge{cluster.make_connect_arguments({"--listen", "127.0.0.1:0", option})};
    EXPECT_EQ(connect_as_other_user(wait_for_address(shared_bridge)).exchange_text("order"), "order")
        << option;
  }
}

TEST_F(ListenTest, OtherUserThatClosedBeforeTheAcceptIsRefused) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create another user's socket";
  pause_bridge();
  connect_as_other_user(address).send_text("order");
  bridge.get_process().send_signal(SIGCONT);
  expect_refusal("refused without --allow-other-users");
}

TEST_F(ListenTest, PeerThatClosedBeforeTheAcceptIsServedIfTheKernelKnowsItsUser) {
  pause_bridge();
  const std::string input = generate_input(5000);
  {
    TcpClient client(address);  // Nagle's algorithm holds the later writes back until the FIN.
    for (std::size_t offset = 0; offset < input.size(); offset += 50)
      client.send_text(input.substr(offset, 50));
  }
  bridge.get_process().send_signal(SIGCONT);
  if (!is_closed_socket_user_known()) return expect_refusal("its user is unknown");
  EXPECT_TRUE(wait_until([&] { return cluster.read_log("gateway-0") == input; })) << bridge.read_errors();
}

TEST_F(ListenTest, EveryPeerThatWritesAndClosesIsServed) {
  if (!is_closed_socket_user_known()) GTEST_SKIP() << "the kernel forgets a closed socket's user";
  for (int count = 0; count < 100; ++count) TcpClient(address).send_text("x");
  EXPECT_TRUE(wait_until([&] { return cluster.read_log("gateway-0").size() == 100; }))
      << bridge.read_errors();
}

TEST_F(ListenTest, InputBeforeATcpResetIsDelivered) {
  TcpClient client(address);
  EXPECT_EQ(client.exchange_text("first"), "first");
  pause_bridge();
  const std::string input = generate_input(30'000);
  client.send_text(input);
  client.reset_connection();
  bridge.get_process().send_signal(SIGCONT);
  ASSERT_TRUE(wait_for_error_text("final_offset="));
  EXPECT_THAT(bridge.read_errors(), HasSubstr("final_offset=30005"));
}

TEST_F(ListenTest, UnreadBytesPrecedeTheResetOfAGatewayCrash) {
  TcpClient client(address);
  const std::string input = send_without_reading(client);
  cluster.kill_node("gateway-0");
  ASSERT_TRUE(wait_for_error_text("resolving the final offset"));
  errno = 0;
  const std::string output = client.read_until_end();
  EXPECT_EQ(errno, ECONNRESET);
  EXPECT_TRUE(output == input) << output.size();
}

TEST_F(ListenTest, SendAfterAGatewayCrashLosesNoUnreadByte) {
  TcpClient client(address);
  const std::string input = send_without_reading(client);
  cluster.kill_node("gateway-0");
  ASSERT_TRUE(wait_for_error_text("resolving the final offset"));
  client.send_text(input);
  const std::string output = client.read_until_end();
  EXPECT_TRUE(output == input) << output.size();
}

TEST_F(ListenTest, UnreadBytesPrecedeTheResetOfATermination) {
  TcpClient client(address);
  const std::string input = send_without_reading(client);
  bridge.get_process().send_signal(SIGTERM);
  ASSERT_TRUE(wait_for_error_text("final_offset="));
  const std::string output = client.read_until_end();
  EXPECT_TRUE(output == input) << output.size();
  EXPECT_EQ(bridge.wait_for_result().exit_status, 0);
}

// The kernel discards the send queue of a closed socket after some minutes, but never that of an open one.
TEST_F(ListenTest, SocketStaysOpenAfterANormalEndUntilThePeerHasEveryByte) {
  const auto count_descriptors = [&] {
    const std::filesystem::directory_iterator entries{"/proc/" +
                                                      std::to_string(bridge.get_process().get_pid()) + "/fd"};
    return std::distance(begin(entries), end(entries));
  };
  const auto initial_count = count_descriptors();
  TcpClient client(address);
  const std::string input = generate_input(400 << 10);  // Exceeds the client's receive buffer.
  client.send_text(input);
  client.finish_sending();
  ASSERT_TRUE(wait_for_error_text("TCP connection completed"));
  std::this_thread::sleep_for(std::chrono::milliseconds{200});
  EXPECT_EQ(count_descriptors(), initial_count + 1);
  errno = 0;
  EXPECT_TRUE(client.read_until_end() == input);
  EXPECT_EQ(errno, 0);
  EXPECT_TRUE(wait_until([&] { return count_descriptors() == initial_count; }));
}

TEST_F(ListenTest, PeerThatHalfClosedBeforeTheAcceptIsServed) {
  pause_bridge();
  TcpClient client(address);
  client.finish_sending();
  bridge.get_process().send_signal(SIGCONT);
  EXPECT_EQ(client.wait_for_end(), 0);
}

TEST_F(ListenTest, GatewayCrashBecomesAReset) {
  TcpClient client(address);
  EXPECT_EQ(client.exchange_text("order"), "order");
  cluster.kill_node("gateway-0");
  client.finish_sending();
  EXPECT_EQ(client.wait_for_end(), ECONNRESET);
}

TEST_F(ListenTest, BridgeCrashBecomesAReset) {
  TcpClient client(address);
  EXPECT_EQ(client.exchange_text("order"), "order");
  bridge.get_process().send_signal(SIGKILL);
  EXPECT_EQ(client.wait_for_end(), ECONNRESET);
}

TEST_F(ListenTest, TerminationResetsAndReportsTheOffsets) {
  TcpClient client(address);
  EXPECT_EQ(client.exchange_text("order"), "order");
  bridge.get_process().send_signal(SIGTERM);
  EXPECT_EQ(client.wait_for_end(), ECONNRESET);
  const ProgramResult result = bridge.wait_for_result();
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_THAT(result.errors, HasSubstr("saved_offset=5 sent_offset=5 final_offset=5"));
}

TEST_F(ListenTest, TcpResetAbortsOnlyItsOwnConnection) {
  TcpClient first(address);
  TcpClient second(address);
  EXPECT_EQ(first.exchange_text("order"), "order");
  first.reset_connection();
  EXPECT_TRUE(wait_until([&] { return bridge.read_errors().find("final_offset=5") != std::string::npos; }));
  EXPECT_EQ(second.exchange_text("second"), "second");
}

TEST_F(ListenTest, UnwritableStderrEndsNoOtherConnection) {
  const RunningProgram program{prepend_arguments({"-c", R"(exec "$0" "$@" 2>/dev/full)", HST_PROGRAM_PATH},
                                                 cluster.make_connect_arguments({"--listen", "127.0.0.1:0"})),
                               {},
                               "sh"};
  address = wait_for_address(program);
  TcpClient first(address);
  TcpClient second(address);
  EXPECT_EQ(first.exchange_text("order"), "order");
  first.reset_connection();
  for (int count = 0; count < 20 && !HasFailure(); ++count)
    EXPECT_EQ(second.exchange_text("second"), "second");
}

TEST_F(ListenTest, AddressInUseNamesTheAddress) {
  EXPECT_THAT(run_program(cluster.make_connect_arguments({"--listen", to_string(address)})),
              testing::FieldsAre(1, "", HasSubstr(to_string(address) + ": Address already in use")));
}

TEST(ListenEndTest, OrdersOfAClosedPeerAreSavedAlthoughTheirRepliesExceedEveryBuffer) {
  const LocalCluster cluster({"--gateways", "2"});
  const RunningProgram bridge({"connect", "--cluster", cluster.get_cluster_file(), "--account", "alice",
                               "--listen", "127.0.0.1:0", "--allow-other-users"});
  // Size, version and type, sequence, and one reply of 1 MiB.
  const std::array<std::uint32_t, 6> order{24, 0x0003'0001, 0, 0, 1 << 20, 1};
  std::string orders;
  for (int count = 0; count < 60; ++count) orders.append(reinterpret_cast<const char*>(&order), sizeof order);
  TcpClient(wait_for_address(bridge)).send_text(orders);
  ASSERT_TRUE(wait_until([&] { return bridge.read_errors().find("final_offset=") != std::string::npos; }));
  EXPECT_THAT(bridge.read_errors(), HasSubstr("final_offset=1440\n"));
}

TEST(ListenEndTest, TruncatedOrderOfAResetPeerIsReported) {
  const LocalCluster cluster({"--gateways", "2", "--liveness-timeout", "3s"});
  const RunningProgram bridge({"connect", "--cluster", cluster.get_cluster_file(), "--account", "alice",
                               "--listen", "127.0.0.1:0", "--allow-other-users"});
  TcpClient client(wait_for_address(bridge));
  client.send_text("\x18");
  client.reset_connection();
  ASSERT_TRUE(wait_until([&] { return bridge.read_errors().find("final_offset=") != std::string::npos; }));
  EXPECT_THAT(bridge.read_errors(), HasSubstr("saved_offset=0 sent_offset=1 final_offset=0\n"));
}

TEST(ListenEndTest, InputOfAPeerThatResetsWhileBlockedIsSaved) {
  const EchoCluster cluster;
  const RunningProgram bridge{cluster.make_connect_arguments({"--listen", "127.0.0.1:0"})};
  TcpClient client(wait_for_address(bridge));
  EXPECT_EQ(client.exchange_text("x"), "x");
  const std::string chunk(1 << 16, 'x');
  std::int64_t sent_size = 1;
  for (pollfd request{.fd = client.get_socket().get(), .events = POLLOUT}; poll(&request, 1, 1000) == 1;) {
    const ssize_t size = send(request.fd, chunk.data(), chunk.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    ASSERT_TRUE(size > 0 || errno == EAGAIN);
    sent_size += std::max<ssize_t>(size, 0);
  }
  int unacknowledged_size = 0;
  ASSERT_EQ(ioctl(client.get_socket().get(), TIOCOUTQ, &unacknowledged_size), 0);
  client.reset_connection();
  const std::string key = "final_offset=";
  ASSERT_TRUE(wait_until([&] { return bridge.read_errors().find(key) != std::string::npos; }));
  const std::string errors = bridge.read_errors();
  EXPECT_GE(std::stoll(errors.substr(errors.find(key) + key.size())), sent_size - unacknowledged_size);
}

TEST(ListenEndTest, SecondSignalReportsTheUnresolvedConnections) {
  const EchoCluster cluster({"--replica-count", "1"});
  RunningProgram bridge{cluster.make_connect_arguments({"--listen", "127.0.0.1:0"})};
  TcpClient client(wait_for_address(bridge));
  EXPECT_EQ(client.exchange_text("order"), "order");
  cluster.kill_node("gateway-0");
  bridge.get_process().send_signal(SIGINT);
  bridge.get_process().send_signal(SIGTERM);
  EXPECT_THAT(bridge.wait_for_result().errors,
              HasSubstr("saved_offset=5 sent_offset=5 final_offset=unknown"));
}

TEST_F(ListenTest, UrgentByteStaysInTheStream) {
  TcpClient client(address);
  ASSERT_EQ(send(client.get_socket().get(), "100", 3, MSG_OOB), 3);
  client.send_text("\n");
  client.finish_sending();
  EXPECT_EQ(client.read_until_end(), "100\n");
}

TEST_F(ListenTest, RepliesThatAreLostAfterTheCompletionAreReported) {
  TcpClient client(address);
  client.send_text(generate_input(400 << 10));  // Exceeds the client's receive buffer.
  client.finish_sending();
  ASSERT_TRUE(wait_for_error_text("TCP connection completed"));
  client.reset_connection();
  EXPECT_TRUE(wait_for_error_text("did not receive every reply: saved_offset=409600"));
}

}  // namespace
}  // namespace hst
