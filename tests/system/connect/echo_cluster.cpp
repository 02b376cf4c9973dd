#include "tests/system/connect/echo_cluster.h"

#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <random>

#include "support/files.h"

namespace hst {

EchoCluster::EchoCluster(std::vector<std::string> options)
    : LocalCluster(prepend_arguments({"--application", "echo", "--gateways", "2"}, std::move(options))) {
  move_account("gateway-0");
}

std::vector<std::string> EchoCluster::make_connect_arguments(std::vector<std::string> options) const {
  return prepend_arguments({"connect", "--cluster", get_cluster_file(), "--account", "alice"},
                           std::move(options));
}

ProgramResult EchoCluster::run_script(const std::string& script, std::string_view input) const {
  const TemporaryDirectory directory;
  const ProcessOptions options{
      .arguments = prepend_arguments({"bash", "-o", "pipefail", "-c", script, "bash", HST_PROGRAM_PATH},
                                     make_connect_arguments()),
      .input_path = directory.write_file("input", input),
      .output_path = directory.get_path() / "output",
      .error_path = directory.get_path() / "errors"};
  const int exit_status = ChildProcess(options).wait_for_exit(kTestTimeout).value_or(-1);
  return {exit_status, read_file(options.output_path), read_file(options.error_path)};
}

void EchoCluster::move_account(const std::string& node) const {
  const ProgramResult result = run_command({"ctl", "move", "alice", node});
  EXPECT_EQ(result.exit_status, 0) << result.errors;
}

int EchoCluster::get_pid(const std::string& node) const {
  const auto nodes = nlohmann::json::parse(run_command({"ctl", "--json", "status"}).output).at("nodes");
  const auto entry =
      std::find_if(nodes.begin(), nodes.end(), [&](const auto& status) { return status.at("name") == node; });
  return entry != nodes.end() ? entry->at("pid").get<int>() : 0;
}

void EchoCluster::kill_node(const std::string& node) const {
  const int pid = get_pid(node);
  ASSERT_GT(pid, 1);
  ASSERT_EQ(kill(pid, SIGKILL), 0);
  ASSERT_TRUE(wait_until([&] { return kill(pid, 0) != 0; }));
}

void EchoCluster::destroy_node(const std::string& node) const {
  kill_node(node);
  EXPECT_GT(remove_all(get_directory() / "logs" / node), 0);
}

std::string EchoCluster::read_log(const std::string& node) const {
  const ProgramResult result = run_command({"log", "--name", node, "--account", "alice", "--raw"});
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  return result.output;
}

std::string generate_input(std::size_t size) {
  std::string input(size, 0);
  std::ranges::generate(input, std::mt19937{size});
  return input;
}

}  // namespace hst
