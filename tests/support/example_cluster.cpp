#include "tests/support/example_cluster.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "support/files.h"
#include "tests/support/test_cluster.h"

namespace hst {
namespace {

constexpr std::size_t kMaxPrintedErrorSize = 8192;

[[noreturn]] void throw_failure(const std::string& message) { throw Error(ErrorKind::kSystem, message); }

std::string replace_addresses(std::string text, PortReservation& ports) {
  for (std::size_t index = 0; (index = text.find("127.0.0.1:", index)) != std::string::npos; ++index)
    text.replace(index, text.find('"', index) - index, to_string(ports.reserve_address()));
  return text;
}

std::string run_checked_program(const std::vector<std::string>& arguments, std::string_view input = {}) {
  const ProgramResult result = run_program(arguments, input);
  if (result.exit_status != 0)
    throw_failure(fmt::format("hst {} returned {}: {}{}", fmt::join(arguments, " "), result.exit_status,
                              result.output, result.errors));
  return result.output;
}

}  // namespace

ExampleCluster::ExampleCluster(const std::filesystem::path& example_directory,
                               const std::filesystem::path& node_program)
    : node_program_(directory_.get_path() / node_program.filename()) {
  create_symlink(node_program, node_program_);
  const std::string text = replace_addresses(read_file(example_directory / "cluster.toml"), ports_);
  config_ = load_cluster_file(directory_.write_file("cluster.toml", text));
  run_checked_program({"init", "--directory", directory_.get_path()});
}

ExampleCluster::~ExampleCluster() {
  if (!testing::Test::HasFailure()) return;
  while (!processes_.empty()) kill_process(std::string{processes_.begin()->first});
  for (const auto& [name, text] : errors_)
    fmt::print("--- stderr of {}\n{}", name,
               text.substr(text.size() - std::min(text.size(), kMaxPrintedErrorSize)));
}

void ExampleCluster::replace_setting(const std::string& old_text, const std::string& new_text) {
  std::string text = read_file(config_.path);
  if (absl::StrReplaceAll({{old_text, new_text}}, &text) != 1)
    throw_failure("expected one occurrence in the cluster file: " + old_text);
  config_ = load_cluster_file(directory_.write_file("cluster.toml", text));
}

std::string ExampleCluster::run_command(std::vector<std::string> arguments, std::string_view input) const {
  arguments.insert(arguments.begin() + 1, {"--cluster", config_.path});
  return run_checked_program(arguments, input);
}

void ExampleCluster::start_process(const std::string& name, const std::vector<std::string>& arguments,
                                   const std::string& executable, std::string_view input) {
  processes_.try_emplace(name, arguments, input, executable);
  wait_for_output(name);
}

void ExampleCluster::wait_for_output(const std::string& name) {
  RunningProgram& program = get_process(name);
  const auto has_output = [&] { return !program.read_output().empty(); };
  if (!wait_until([&] { return has_output() || program.get_process().poll_exit(); }) || !has_output())
    throw_failure(name + " printed nothing");
}

void ExampleCluster::kill_process(const std::string& name) {
  errors_[name] += get_process(name).read_errors();
  processes_.erase(name);
}

void ExampleCluster::start_cluster(double loss) {
  start_process("proxy", {"proxy", "--cluster", config_.path, "--loss", fmt::to_string(loss)});
  start_process("controller", make_controller_arguments(config_));
  start_nodes(config_.nodes);
}

void ExampleCluster::start_nodes(const std::vector<ClusterNode>& nodes) {
  for (const ClusterNode& node : nodes) {
    const std::vector<std::string> arguments{"--cluster", config_.path, "--name", node.name};
    processes_.try_emplace(node.name, arguments, "", node_program_);
  }
  for (const ClusterNode& node : nodes) wait_for_output(node.name);
}

void ExampleCluster::restart_node(const std::string& name) {
  get_process(name).get_process().send_signal(SIGTERM);
  if (const int exit_status = get_process(name).wait_for_result().exit_status; exit_status != 0)
    throw_failure(fmt::format("{} returned {} after SIGTERM", name, exit_status));
  kill_process(name);
  start_nodes({config_.get_node(name)});
}

void ExampleCluster::destroy_node(const std::string& name) {
  kill_process(name);
  if (remove_all(config_.get_node(name).log_directory) == 0) throw_failure(name + " has no log directory");
}

void ExampleCluster::wait_for_replication() const {
  ProgramResult status;
  const auto is_replicated = [&] {
    status = run_program({"ctl", "--cluster", config_.path, "status", "--json"});
    return status.exit_status == 0 && nlohmann::json::parse(status.output).at("under_replicated_count") == 0;
  };
  if (!wait_until(is_replicated))
    throw_failure("a log stays under-replicated: " + status.output + status.errors);
}

std::string ExampleCluster::find_owner(const std::string& account) const {
  nlohmann::json connections;
  const auto has_one_connection = [&] {
    connections = nlohmann::json::parse(run_command({"ctl", "locate", account, "--json"})).at("connections");
    return connections.size() == 1;
  };
  if (!wait_until(has_one_connection)) throw_failure(account + " has the connections " + connections.dump());
  return connections[0].at("node");
}

std::size_t get_kill_count() {
  const char* text = std::getenv("HST_KILL_COUNT");
  return text ? std::stoul(text) : 3;
}

std::size_t count_occurrences(std::string_view text, std::string_view part) {
  std::size_t count = 0;
  for (std::size_t index = 0; (index = text.find(part, index)) != std::string_view::npos; ++index) ++count;
  return count;
}

}  // namespace hst
