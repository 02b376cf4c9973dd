#include <gmock/gmock.h>

#include "hst/cluster_file.h"
#include "tests/support/program.h"

namespace hst {
namespace {

using testing::HasSubstr;

TEST(CommandLineTest, PrintsVersionAndHelpToStdout) {
  EXPECT_THAT(run_program({"--version"}).output, testing::MatchesRegex("hst [0-9.]+\n"));
  const ProgramResult help = run_program({"ctl", "drain", "--help"});
  EXPECT_EQ(help.exit_status, 0);
  EXPECT_THAT(help.output, testing::ContainsRegex("--timeout DURATION.*30s"));
}

TEST(CommandLineTest, InvalidInputGivesStatusTwoAndTheCause) {
  const TemporaryDirectory temporary_directory;
  const std::string directory = temporary_directory.get_path();
  const std::string cluster = "--cluster=" + directory + "/cluster.toml";
  ASSERT_EQ(run_program({"init", "--directory", directory}).exit_status, 0);
  const std::pair<std::vector<std::string>, const char*> test_cases[] = {
      {{}, "Usage"},
      {{"launch"}, R"(unexpected argument "launch")"},
      {{"up", "--directroy", directory}, R"(did you mean "--directory"?)"},
      {{"up"}, "--directory is required"},
      {{"up", "--directory", directory, "--loss", "30"}, "--loss must be a fraction"},
      {{"up", "--directory", directory, "--rtt", "30"}, "--rtt: expected a duration"},
      {{"up", "--directory", directory, "--gateways", "-1"}, "--gateways: expected a non-negative integer"},
      {{"up", "--directory", directory, "--gateways", "7"}, "--gateways differs from the existing"},
      {{"ctl", "status", cluster + ".absent"}, "No such file"},
      {{"ctl", cluster}, "rebalance"},
      {{"ctl", cluster, "drain", "gateway-0", "--rate", "-1"}, "rate must be"},
  };
  for (const auto& [arguments, expected_message] : test_cases) {
    const ProgramResult result = run_program(arguments);
    EXPECT_EQ(result.exit_status, 2) << expected_message;
    EXPECT_THAT(result.errors, HasSubstr(expected_message));
    EXPECT_EQ(result.output, "");
  }
}

TEST(CommandLineTest, InitAssignsNodesToHostsInTurn) {
  const TemporaryDirectory directory;
  ASSERT_EQ(run_program({"init", "--directory", directory.get_path(), "--hosts", "127.0.0.[2-3],::1"}).errors,
            "");
  std::vector<std::string> addresses;
  for (const ClusterNode& node : load_cluster_file(directory.get_path() / "cluster.toml").nodes) {
    addresses.push_back(to_string(node.public_address));
  }
  EXPECT_THAT(addresses,
              testing::ElementsAre("127.0.0.2:7000", "127.0.0.3:7000", "[::1]:7000", "127.0.0.2:7001"));
}

TEST(CommandLineTest, InitAssignsDistinctMetricsAddressesToLoopbackHosts) {
  const TemporaryDirectory directory;
  ASSERT_EQ(run_program({"init", "--directory", directory.get_path(), "--hosts", "127.0.0.[2-3],::1"}).errors,
            "");
  std::vector<std::string> addresses;
  for (const ClusterNode& node : load_cluster_file(directory.get_path() / "cluster.toml").nodes) {
    addresses.push_back(to_string(node.metrics_address.value_or(SocketAddress{})));
  }
  EXPECT_THAT(addresses,
              testing::ElementsAre("127.0.0.2:7000", "127.0.0.3:7000", "127.0.0.1:7000", "127.0.0.2:7001"));
}

}  // namespace
}  // namespace hst
