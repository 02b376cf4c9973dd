#include <csignal>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

class CommandsTest : public NodeFixture {
 protected:
  // Returns stderr.
  std::string run_failing_command(const std::vector<std::string>& arguments, int expected_exit_status) {
    const ProgramResult result = run_command(arguments);
    EXPECT_EQ(result.exit_status, expected_exit_status) << result.errors;
    EXPECT_EQ(result.output, "");
    return result.errors;
  }

  const std::vector<std::string> gateway_arguments_{"node", "--name", "gateway-0"};
};

TEST_F(CommandsTest, TerminalWithATokenNeedsNoSigningKey) {
  start_cluster(1, "application = 'echo'");
  const std::string token_path = get_path("alice.token");
  ASSERT_EQ(run_command({"token", "--account", "alice", "--output-file", token_path}).exit_status, 0);
  EXPECT_EQ(std::filesystem::status(token_path).permissions(), std::filesystem::perms{kSecretFileMode});
  std::string token = run_command({"token", "--account", "alice"}).output;
  token.insert(token.size() - 1, "\r");
  const std::string edited_path = directory_.write_file("edited.token", "\xEF\xBB\xBF\r\n" + token + "\r\n");
  remove(get_path("credentials/token-keys"));

  for (const std::string& path : {token_path, edited_path})
    EXPECT_EQ(run_command({"connect", "--token-file", path}, "text").output, "text");
  EXPECT_EQ(read_log("gateway-0", {"--raw", "--account", "alice"}), "texttext");
  EXPECT_THAT(run_failing_command({"connect", "--account", "carol"}, 2),
              HasSubstr("token-keys does not exist"));
  EXPECT_THAT(run_failing_command({"connect"}, 2), HasSubstr("--account and --token-file"));
}

TEST_F(CommandsTest, UnknownNodeAndMisspelledSettingAreInvalidInput) {
  create_cluster(1, "logon_timeout = '5s'");
  for (const char* command : {"node", "log"})
    EXPECT_THAT(run_failing_command({command, "--name", "gatway-0"}, 2),
                HasSubstr(R"(did you mean "gateway-0")"));

  std::string text = read_file(cluster_.path);
  write_file_atomically(cluster_.path, text.replace(text.find("logon_"), 6, "login_"));
  EXPECT_THAT(run_failing_command(gateway_arguments_, 2),
              testing::ContainsRegex("cluster.toml:[0-9]+.*login_timeout.*did you mean .logon_timeout"));
}

TEST_F(CommandsTest, PortInUseNamesTheAddressAndTheFix) {
  create_cluster(1);
  const SocketAddress address = cluster_.get_node("gateway-0").listen_address;
  Endpoint endpoint(terminal_config_, read_clock());
  const UdpDriver driver(loop_, endpoint, {address}, [](Event&) {});
  EXPECT_THAT(run_failing_command(gateway_arguments_, 1),
              AllOf(HasSubstr(to_string(address)), HasSubstr("use another port")));
}

TEST_F(CommandsTest, UnusableLogDirectoryIsNamed) {
  create_cluster(1);
  controller_process_.reset();
  remove_all(get_path("logs"));
  directory_.write_file("logs", "");
  EXPECT_THAT(run_failing_command(gateway_arguments_, 1),
              AllOf(HasSubstr(get_path("logs").string()), HasSubstr("Not a directory")));
}

TEST_F(CommandsTest, ExpiredCertificateNamesTheCommandThatRenewsIt) {
  create_cluster(1);
  rotate_certificates(cluster_, -1s);
  EXPECT_THAT(run_failing_command(gateway_arguments_, 1),
              testing::ContainsRegex("gateway-0.pem.*expired.*hst init --rotate-certificates"));
  ASSERT_EQ(run_program({"init", "--directory", directory_.get_path(), "--rotate-certificates"}).exit_status,
            0);
  start_node("gateway-0");
  EXPECT_EQ(stop_node("gateway-0", SIGTERM), 0);
}

TEST(InitTest, NamedOptionValuesIgnoreCase) {
  const TemporaryDirectory directory;
  // The second run compares the option with the existing cluster file.
  for (const char* application : {"ECHO", "Echo"}) {
    ASSERT_EQ(run_program({"--log-level", "DEBUG", "init", "--directory", directory.get_path(),
                           "--application", application})
                  .exit_status,
              0);
  }
  EXPECT_EQ(load_cluster_file(directory.get_path() / "cluster.toml").settings.application,
            ApplicationKind::kEcho);
}

TEST(InitTest, MetricsListenOnLoopbackWhateverTheHost) {
  const TemporaryDirectory directory;
  ASSERT_EQ(run_program({"init", "--directory", directory.get_path(), "--hosts", "192.0.2.1"}).exit_status,
            0);
  const ClusterConfig cluster = load_cluster_file(directory.get_path() / "cluster.toml");
  EXPECT_EQ(cluster.get_node("gateway-0").metrics_address, parse_address("127.0.0.1:7001"));
}

TEST(HelpTest, EveryCommandHasAnExample) {
  for (const std::string command : {"run", "up", "connect", "init", "token", "node", "controller", "ctl",
                                    "proxy", "terminals", "report", "log"}) {
    const ProgramResult result = run_program({command, "--help"});
    EXPECT_EQ(result.exit_status, 0);
    EXPECT_THAT(result.output, testing::ContainsRegex("Example.*hst " + command));
  }
}

}  // namespace
}  // namespace hst::node
