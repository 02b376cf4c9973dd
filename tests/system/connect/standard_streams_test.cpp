#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <future>

#include "hst/cluster_credentials.h"
#include "support/files.h"
#include "tests/support/duplicate_signal.h"
#include "tests/system/connect/piped_client.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

struct Offsets {
  std::size_t saved = 0;
  std::size_t sent = 0;
  std::string final;
};

// Reads the end of the last line of stderr.
Offsets parse_offsets(const ProgramResult& result) {
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.errors, testing::ContainsRegex(
                                 "saved_offset=[0-9]+ sent_offset=[0-9]+ final_offset=([0-9]+|unknown)\n$"));
  const auto get_field = [&](const std::string& name) {
    const std::size_t index = result.errors.rfind(name) + name.size();
    return result.errors.substr(index, result.errors.find_first_of(" \n", index) - index);
  };
  return {std::stoul(get_field("saved_offset=")), std::stoul(get_field("sent_offset=")),
          get_field("final_offset=")};
}

TEST(ConnectTest, LogonAddressAcceptsANodeThatTheClusterFileDoesNotList) {
  const EchoCluster cluster;
  const SocketAddress address =
      load_cluster_file(cluster.get_cluster_file()).get_nodes(NodeRole::kAdmission).front().public_address;
  const std::filesystem::path client_file = cluster.get_directory() / "client.toml";
  std::ofstream(client_file) << absl::StrReplaceAll(read_file(cluster.get_cluster_file()),
                                                    {{"admission-0", "admission-other"}});
  const ProgramResult result = run_program(
      {"connect", "--cluster", client_file, "--account", "alice", "--logon-address", to_string(address)},
      "order");
  EXPECT_EQ(result.output, "order") << result.errors;
}

TEST(ConnectTest, EchoesAFileAPipeAndEmptyInput) {
  const EchoCluster cluster;
  const std::string input = generate_input(3 << 20);
  for (const char* script : {R"("$@")", R"(cat | "$@" | cat)"}) {
    const ProgramResult result = cluster.run_script(script, input);
    EXPECT_EQ(result.exit_status, 0) << result.errors;
    EXPECT_TRUE(result.output == input) << script;
  }
  EXPECT_THAT(cluster.run_script(R"("$@" </dev/null)"), testing::FieldsAre(0, "", testing::_));
}

TEST(ConnectTest, EchoesAtThirtyPercentLoss) {
  const EchoCluster cluster({"--loss", "0.3", "--rtt", "10ms"});
  const std::string input = generate_input(1 << 20);
  const ProgramResult result = run_program(cluster.make_connect_arguments(), input);
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_TRUE(result.output == input);
}

TEST(ConnectTest, LargeInputReturnsIdenticalAcrossRepeatedMoves) {
  constexpr std::size_t kChunkSize = 5'000'000;
  constexpr std::size_t kMoveCount = 20;
  const EchoCluster cluster;
  const std::string input = generate_input(kMoveCount * kChunkSize);
  PipedClient client(cluster);
  for (std::size_t index = 0; index < kMoveCount; ++index) {
    const auto writer = std::async(std::launch::async, [&] {
      client.write_input(std::string_view{input}.substr(index * kChunkSize, kChunkSize));
    });
    ASSERT_TRUE(client.wait_for_output(1));
    cluster.move_account(index % 2 == 0 ? "gateway-1" : "gateway-0");
  }
  client.finish_input();
  const ProgramResult result = client.wait_for_result();
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_TRUE(result.output == input);
  const std::size_t second_log_size = cluster.read_log("gateway-1").size();
  EXPECT_GT(second_log_size, 0);
  EXPECT_EQ(cluster.read_log("gateway-0").size() + second_log_size, input.size());
}

TEST(ConnectTest, StdoutMayBlockForLongerThanTheLivenessTimeout) {
  const EchoCluster cluster({"--liveness-timeout", "2s"});
  const std::string input = generate_input(40 << 20);
  const ProgramResult result = cluster.run_script(R"("$@" | { sleep 4; cat; })", input);
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_TRUE(result.output == input);
}

TEST(ConnectTest, FinalOffsetEqualsTheLogOfARestartedGateway) {
  const EchoCluster cluster({"--liveness-timeout", "3s"});
  const std::string input = generate_input(15 << 20);
  PipedClient client(cluster);
  const auto writer = std::async(std::launch::async, [&] {
    constexpr std::size_t kChunkSize = 16 << 10;
    for (std::size_t offset = 0; offset < input.size(); offset += kChunkSize) {
      if (!client.try_write_input(std::string_view{input}.substr(offset, kChunkSize))) return;
      std::this_thread::sleep_for(1ms);
    }
  });
  ASSERT_TRUE(client.wait_for_output(1));
  cluster.kill_node("gateway-0");
  const RunningProgram gateway({"node", "--cluster", cluster.get_cluster_file(), "--name", "gateway-0"});

  const ProgramResult result = client.wait_for_result();
  const Offsets offsets = parse_offsets(result);
  const std::string log = cluster.read_log("gateway-0");
  EXPECT_EQ(offsets.final, std::to_string(log.size()));
  EXPECT_LE(offsets.saved, log.size());
  EXPECT_GE(offsets.sent, log.size());
  EXPECT_TRUE(input.starts_with(log));
  EXPECT_TRUE(log.starts_with(result.output));
}

TEST(ConnectTest, FinalOffsetIsUnknownWhileTheGatewayIsDown) {
  const EchoCluster cluster({"--liveness-timeout", "2s", "--replica-count", "1"});
  PipedClient client(cluster, {"--final-offset-timeout", "100ms"});
  client.write_input("saved");
  ASSERT_TRUE(client.wait_for_output(5));
  cluster.kill_node("gateway-0");
  client.write_input("in doubt");
  EXPECT_THAT(parse_offsets(client.wait_for_result()), testing::FieldsAre(5, 13, "unknown"));
}

TEST(ConnectTest, InterruptReportsTheFinalOffset) {
  const EchoCluster cluster;
  PipedClient client(cluster);
  client.write_input("order");
  ASSERT_TRUE(client.wait_for_output(5));
  client.send_signal(SIGINT);
  EXPECT_THAT(parse_offsets(client.wait_for_result()), testing::FieldsAre(5, 5, "5"));
}

TEST(ConnectTest, ResendingFromEachFinalOffsetDeliversTheInputExactlyOnce) {
  const EchoCluster cluster;
  const std::string input = generate_input(4000);
  std::string final_offset = "0";
  for (const std::size_t end_offset : {1000, 2500}) {
    PipedClient client(cluster, {"--input-offset", final_offset});
    client.write_input(input.substr(0, end_offset));
    ASSERT_TRUE(client.wait_for_output(end_offset - std::stoul(final_offset)));
    client.send_signal(SIGINT);
    final_offset = parse_offsets(client.wait_for_result()).final;
    EXPECT_EQ(final_offset, std::to_string(end_offset));
  }
  EXPECT_EQ(run_program(cluster.make_connect_arguments({"--input-offset", final_offset}), input).exit_status,
            0);
  for (const char* invalid_offset : {"", "unknown", "-1"}) {
    EXPECT_EQ(
        run_program(cluster.make_connect_arguments({"--input-offset", invalid_offset}), input).exit_status,
        2);
  }
  const ProgramResult result = run_program(cluster.make_connect_arguments({"--input-offset", "4001"}), input);
  EXPECT_THAT(result.errors, HasSubstr("stdin ends 1 bytes before --input-offset"));
  EXPECT_EQ(parse_offsets(result).final, "4001");
  EXPECT_TRUE(cluster.read_log("gateway-0") == input);
}

TEST(ConnectTest, RepeatedHangupReportsTheFinalOffset) {
  const EchoCluster cluster;
  const auto previous_handler = std::signal(SIGHUP, SIG_DFL);  // The tests may run under nohup.
  PipedClient client(cluster);
  std::signal(SIGHUP, previous_handler);
  client.write_input("order");
  ASSERT_TRUE(client.wait_for_output(5));
  for (int signal_count = 0; signal_count < 1000; ++signal_count) {
    client.send_signal(SIGHUP);
    std::this_thread::sleep_for(50us);
  }
  EXPECT_THAT(parse_offsets(client.wait_for_result()), testing::FieldsAre(5, 5, "5"));
}

TEST(ConnectTest, IgnoredHangupKeepsTheConnection) {
  const EchoCluster cluster;
  const auto previous_handler = std::signal(SIGHUP, SIG_IGN);
  PipedClient client(cluster);
  std::signal(SIGHUP, previous_handler);
  client.write_input("first");
  ASSERT_TRUE(client.wait_for_output(5));
  client.send_signal(SIGHUP);
  client.write_input("second");
  client.finish_input();
  EXPECT_THAT(client.wait_for_result(), testing::FieldsAre(0, "firstsecond", testing::_));
}

TEST(ConnectTest, SignalsDuringTheExitDoNotReplaceTheExitStatus) {
  const EchoCluster cluster;
  PipedClient client(cluster);
  client.write_input("order");
  ASSERT_TRUE(client.wait_for_output(5));
  client.finish_input();
  for (int signal_count = 0; signal_count < 1000; ++signal_count) {
    std::this_thread::sleep_for(50us);
    client.send_signal(SIGINT);
  }
  if (const ProgramResult result = client.wait_for_result(); result.exit_status != 0) {
    EXPECT_EQ(parse_offsets(result).saved, 5);
  }
}

TEST(ConnectTest, SuspensionBeyondTheLivenessTimeoutFailsWithOffsets) {
  const EchoCluster cluster({"--liveness-timeout", "2s"});
  PipedClient client(cluster);
  client.write_input("order");
  ASSERT_TRUE(client.wait_for_output(5));
  client.send_signal(SIGSTOP);
  std::this_thread::sleep_for(2500ms);
  client.send_signal(SIGCONT);
  EXPECT_THAT(parse_offsets(client.wait_for_result()), testing::FieldsAre(5, 5, "5"));
}

TEST(ConnectTest, StreamErrorIsAFailure) {
  const EchoCluster cluster;
  const std::pair<const char*, const char*> test_cases[] = {
      {R"("$@" </)", "cannot read stdin: Is a directory"},
      {R"(echo order | "$@" >/dev/full)", "cannot write to stdout: No space left on device"},
      {R"("$@" </dev/zero | head -c 1)", "cannot write to stdout: Broken pipe"},
  };
  for (const auto& [script, expected_error] : test_cases) {
    const ProgramResult result = cluster.run_script(script);
    EXPECT_THAT(result.errors, HasSubstr(expected_error));
    EXPECT_NE(parse_offsets(result).final, "unknown");
  }
}

TEST(ConnectTest, RejectedLogonNamesTheReasonAndDeliversNothing) {
  const EchoCluster cluster;
  // The nodes accept the keys that they loaded, which cover one rotation.
  for (int index = 0; index < 2; ++index) rotate_token_keys(load_cluster_file(cluster.get_cluster_file()));
  const ProgramResult result = run_program(cluster.make_connect_arguments(), "order");
  EXPECT_THAT(result.errors, HasSubstr("the logon was rejected"));
  EXPECT_EQ(parse_offsets(result).final, "0");
  EXPECT_EQ(cluster.read_log("gateway-0"), "");
}

TEST(ConnectTest, LogsOnWhileOtherAdmissionNodesAreDownOrDrained) {
  const EchoCluster cluster({"--admissions", "3"});
  ASSERT_EQ(cluster.run_command({"ctl", "drain", "admission-1"}).exit_status, 0);
  cluster.kill_node("admission-0");
  // Each run chooses its first node at random.
  const ProgramResult result =
      cluster.run_script(R"(for index in {1..12}; do echo -n x | "$@" & done; wait)");
  EXPECT_EQ(result.output, std::string(12, 'x')) << result.errors;
}

TEST(ConnectTest, InvalidArgumentsExitWithStatusTwo) {
  const EchoCluster cluster;
  EXPECT_THAT(cluster.run_command({"connect", "--account", std::string(65, 'a')}),
              testing::FieldsAre(2, "", HasSubstr("account")));
  EXPECT_THAT(run_program(cluster.make_connect_arguments({"--listen", "9878"})),
              testing::FieldsAre(2, "", HasSubstr("HOST:PORT")));
}

TEST(ConnectTest, SignalsThatEndTheWaitForTheFinalOffsetReportTheFailure) {
  const EchoCluster cluster({"--liveness-timeout", "3s", "--replica-count", "1"});
  PipedClient client(cluster);
  client.write_input("saved");
  ASSERT_TRUE(client.wait_for_output(5));
  cluster.kill_node("gateway-0");
  client.write_input("in doubt");
  ASSERT_TRUE(client.wait_for_error_text("resolving the final offset"));
  client.send_signal(SIGINT);
  client.send_signal(SIGTERM);
  const ProgramResult result = client.wait_for_result();
  EXPECT_THAT(result.errors, HasSubstr("the connection failed (timed_out)"));
  EXPECT_EQ(parse_offsets(result).final, "unknown");
}

TEST(ConnectTest, DuplicateSignalDoesNotEndTheWaitForTheFinalOffset) {
  const EchoCluster cluster({"--replica-count", "1"});
  PipedClient client(cluster);
  client.write_input("saved");
  ASSERT_TRUE(client.wait_for_output(5));
  const int gateway_pid = cluster.get_pid("gateway-0");
  ASSERT_GT(gateway_pid, 1);
  ASSERT_EQ(kill(gateway_pid, SIGSTOP), 0);
  client.write_input("in doubt");
  std::this_thread::sleep_for(200ms);
  send_duplicate_signal(client.get_process(), SIGTERM);
  std::this_thread::sleep_for(200ms);
  ASSERT_EQ(kill(gateway_pid, SIGCONT), 0);
  EXPECT_THAT(parse_offsets(client.wait_for_result()).final, testing::AnyOf("5", "13"));
}

TEST(ConnectTest, OffsetsAreTheLastLineAfterTheExitOfAReaderThatIsFarBehind) {
  const EchoCluster cluster;
  // A second connection needs longer for as many bytes, so the first one's echo has arrived when it ends.
  const ProgramResult result =
      cluster.run_script(R"("$@" </dev/zero | { head -c 1; head -c 16M /dev/zero | "$@" &>/dev/null; })");
  EXPECT_THAT(result.errors, HasSubstr("cannot write to stdout"));
  EXPECT_NE(parse_offsets(result).final, "unknown");
}

TEST(ConnectTest, FileSizeLimitIsAFailureWithOffsets) {
  const EchoCluster cluster;
  const ProgramResult result = cluster.run_script(R"(ulimit -f 64; "$@")", generate_input(1 << 20));
  EXPECT_THAT(result.errors, HasSubstr("cannot write to stdout: File too large"));
  EXPECT_NE(parse_offsets(result).final, "unknown");
}

}  // namespace
}  // namespace hst
