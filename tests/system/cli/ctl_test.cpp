#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "support/files.h"
#include "tests/support/program.h"

namespace hst {
namespace {

using Json = nlohmann::json;

// A local echo cluster with one open connection, of the account "alice", on gateway-0.
class CtlTest : public testing::Test {
 protected:
  void SetUp() override {
    run_ctl({"move", "alice", "gateway-0"});
    const auto input_path = cluster.get_directory() / "input";
    ASSERT_EQ(mkfifo(input_path.c_str(), 0600), 0);
    input = open_descriptor(input_path, O_RDWR);
    client.emplace(ProcessOptions{.arguments = {HST_PROGRAM_PATH, "connect", "--cluster",
                                                cluster.get_cluster_file(), "--account", "alice"},
                                  .input_path = input_path,
                                  .output_path = cluster.get_directory() / "output"});
    ASSERT_TRUE(exchange_byte());
  }

  bool exchange_byte() {
    sent_bytes += static_cast<char>('a' + sent_bytes.size());
    return write(input.get(), &sent_bytes.back(), 1) == 1 &&
           wait_until([&] { return read_file(cluster.get_directory() / "output") == sent_bytes; });
  }

  Json run_ctl(std::vector<std::string> arguments, int expected_exit_status = 0) const {
    arguments.insert(arguments.begin(), {"ctl", "--json"});
    const ProgramResult result = cluster.run_command(arguments);
    EXPECT_EQ(result.exit_status, expected_exit_status)
        << testing::PrintToString(arguments) << result.output << result.errors;
    return result.output.empty() ? Json() : Json::parse(result.output);
  }

  Json get_gateway_status(int index) const { return run_ctl({"status"})["nodes"][1 + index]; }
  Json locate_connection() const { return run_ctl({"locate", "alice"})["connections"][0]["node"]; }

  LocalCluster cluster{std::vector<std::string>{"--application", "echo"}};
  OwnedDescriptor input;
  std::optional<ChildProcess> client;
  std::string sent_bytes;
};

TEST_F(CtlTest, NodeThatTheDirectoryLacksIsInvalidInput) {
  EXPECT_THAT(cluster.run_command({"ctl", "drain", "gateway-[2-3]"}),
              testing::FieldsAre(2, "", testing::HasSubstr(R"(unknown node "gateway-3")")));
  EXPECT_THAT(cluster.run_command({"ctl", "move", "alice", "admission-0"}),
              testing::FieldsAre(2, "", testing::HasSubstr("does not have the role gateway")));
}

TEST_F(CtlTest, MoveDrainAndUndrainKeepTheStream) {
  EXPECT_EQ(run_ctl({"move", "alice", "gateway-0"})["moved_count"], 0);
  EXPECT_EQ(run_ctl({"move", "alice", "gateway-1"})["moved_count"], 1);
  EXPECT_EQ(get_gateway_status(1)["connection_count"], 1);

  run_ctl({"drain", "gateway-[0-1]", "--rate", "100"});
  EXPECT_EQ(get_gateway_status(1)["state"], "drained");
  EXPECT_EQ(locate_connection(), "gateway-2");
  run_ctl({"move", "alice", "gateway-0"}, 1);
  EXPECT_TRUE(exchange_byte());

  run_ctl({"undrain", "gateway-0", "gateway-1"});
  EXPECT_EQ(get_gateway_status(1)["state"], "serving");
  EXPECT_EQ(locate_connection(), "gateway-1");
  EXPECT_TRUE(exchange_byte());
}

TEST_F(CtlTest, RebalanceFollowsTheHashOnceTheOverrideIsCleared) {
  run_ctl({"clear-override", "alice"});
  const Json placement = run_ctl({"locate", "alice"})["placement"];
  run_ctl({"move", "alice", placement == "gateway-0" ? "gateway-1" : "gateway-0"});
  EXPECT_EQ(run_ctl({"rebalance", "--by-load"})["selected_count"], 0);
  run_ctl({"clear-override", "--all"});
  EXPECT_EQ(run_ctl({"rebalance", "--dry-run"})["selected_count"], 1);
  EXPECT_NE(locate_connection(), placement);
  EXPECT_EQ(run_ctl({"rebalance"})["moved_count"], 1);
  EXPECT_EQ(locate_connection(), placement);
}

TEST_F(CtlTest, DrainTimeoutNamesTheUnmovedConnection) {
  run_ctl({"drain", "gateway-[1-2]"});
  Json unmoved = run_ctl({"drain", "gateway-0", "--keep-logs", "--timeout", "300ms"}, 1)["unmoved"][0];
  EXPECT_EQ(unmoved["account"], "alice");
  EXPECT_NE(unmoved["reason"], "");
  EXPECT_EQ(get_gateway_status(0)["state"], "draining");
  EXPECT_TRUE(exchange_byte());
}

TEST_F(CtlTest, KilledNodeIsUnreachableUntilRestarted) {
  const int pid = get_gateway_status(1)["pid"];
  ASSERT_GT(pid, 1);
  kill(pid, SIGKILL);
  EXPECT_EQ(get_gateway_status(1)["state"], "unreachable");

  const RunningProgram node{{"node", "--cluster", cluster.get_cluster_file(), "--name", "gateway-1"}};
  ASSERT_TRUE(wait_until([&] { return node.read_output() == "ready\n"; })) << node.read_errors();
  EXPECT_EQ(run_ctl({"move", "alice", "gateway-1"})["moved_count"], 1);
  EXPECT_TRUE(exchange_byte());
}

TEST(UpTest, EchoesThroughTheProxyAndLeavesNoProcess) {
  LocalCluster cluster{{"--application", "echo", "--loss", "0.2", "--rtt", "5ms"}};
  EXPECT_EQ(run_program({"up", "--directory", cluster.get_directory()}).exit_status, 1);
  EXPECT_EQ(cluster.run_command({"connect", "--account", "alice"}, "text").output, "text");

  const Json status = Json::parse(cluster.run_command({"ctl", "status", "--json"}).output);
  cluster.get_program().get_process().send_signal(SIGINT);
  EXPECT_EQ(cluster.get_program().wait_for_result().exit_status, 0);
  for (const Json& node : status.at("nodes"))
    EXPECT_FALSE(std::filesystem::exists("/proc/" + node.at("pid").dump()));
}

}  // namespace
}  // namespace hst
