#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "support/files.h"
#include "tests/connect/echo_cluster.h"

namespace hst {
namespace {

using testing::HasSubstr;

class TcpClient {
 public:
  explicit TcpClient(const SocketAddress& address) : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const timeval timeout{.tv_sec = kTestTimeout / std::chrono::seconds{1}};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(socket_.get(), SOL_SOCKET, option, &timeout, sizeof timeout);
    sockaddr_storage storage;
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<sockaddr*>(&storage), to_sockaddr(address, storage)),
              0);
  }

  // Sends `text` and returns as many bytes of the response.
  std::string exchange_text(std::string_view text) {
    const auto sender =
        std::async(std::launch::async, send, socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    std::string response(text.size(), 0);
    EXPECT_EQ(recv(socket_.get(), response.data(), response.size(), MSG_WAITALL), std::ssize(text));
    return response;
  }
  void send_text(std::string_view text) { send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL); }
  void finish_sending() { shutdown(socket_.get(), SHUT_WR); }
  void reset_connection() {
    const linger option{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
    socket_ = OwnedDescriptor{};
  }
  // Returns zero for an EOF, and otherwise errno.
  int wait_for_end() {
    char byte = 0;
    const ssize_t size = recv(socket_.get(), &byte, 1, 0);
    EXPECT_LE(size, 0);
    return size == 0 ? 0 : errno;
  }

 private:
  OwnedDescriptor socket_;
};

SocketAddress wait_for_address(const RunningProgram& bridge) {
  EXPECT_TRUE(wait_until([&] { return bridge.read_output().ends_with('\n'); })) << bridge.read_errors();
  const std::string output = bridge.read_output();
  const std::string line = output.substr(0, output.find('\n'));
  return parse_address(line.substr(line.rfind(' ') + 1));
}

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

  void expect_refusal(const std::string& reason) {
    EXPECT_TRUE(wait_until([&] { return bridge.read_errors().find("final_offset=") != std::string::npos; }));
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

TEST_F(ListenTest, PeerThatClosedBeforeTheAcceptIsRefused) {
  pause_bridge();
  TcpClient(address).send_text("order");
  bridge.get_process().send_signal(SIGCONT);
  expect_refusal("its user is unknown");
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

}  // namespace
}  // namespace hst
