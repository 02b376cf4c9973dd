#include "tests/system/node/node_fixture.h"

#include <httplib.h>

#include "support/files.h"
#include "tests/support/test_cluster.h"

namespace hst::node {

void NodeFixture::create_cluster(std::size_t gateway_count, std::string_view settings_toml,
                                 std::size_t admission_count) {
  std::vector<ClusterNode> nodes;
  for (const auto& [role, count] :
       {std::pair{NodeRole::kGateway, gateway_count}, {NodeRole::kAdmission, admission_count}}) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes.push_back(make_cluster_node(role, index, ports_.reserve_address()));
      nodes.back().metrics_address = nodes.back().listen_address;
    }
  }
  cluster_ =
      initialize_test_cluster(get_path("cluster.toml"), nodes, settings_toml, ports_.reserve_address());
  start_controller();
  terminal_config_.credentials = load_terminal_credentials(cluster_);
  controller_.emplace(loop_, cluster_, kTestTimeout);
}

void NodeFixture::start_cluster(std::size_t gateway_count, std::string_view settings_toml,
                                std::size_t admission_count) {
  create_cluster(gateway_count, settings_toml, admission_count);
  for (const ClusterNode& node : cluster_.nodes) start_node(node.name);
  wait_for_log_groups();
}

void NodeFixture::start_controller() {
  controller_process_.emplace(make_controller_arguments(cluster_));
  run_loop_until([&] { return controller_process_->read_output() == "ready\n"; });
}

void NodeFixture::rewrite_cluster_file(std::string_view settings_toml) {
  cluster_ = write_other_cluster_file("cluster.toml", cluster_.nodes, settings_toml);
  start_controller();
}

ClusterConfig NodeFixture::write_other_cluster_file(const std::string& file_name,
                                                    const std::vector<ClusterNode>& nodes,
                                                    std::string_view settings_toml) const {
  return write_cluster_file(get_path(file_name), nodes, settings_toml, cluster_.credentials_directory,
                            cluster_.controllers);
}

void NodeFixture::change_directory(const DirectoryChange& change) {
  std::optional<std::string> error;
  controller_->update_directory(change, [&](const DirectoryResult& result) { error = result.error; });
  run_loop_until([&] { return error.has_value(); });
  if (!error->empty()) throw std::runtime_error("cannot change the directory: " + *error);
}

void NodeFixture::wait_for_log_groups() {
  const auto has_log_group = [this](const auto& node) {
    const ReplicationStatus status = get_status(node.first).replication;
    const auto is_joining = [this](const LogMemberStatus& member) {
      return member.state != LogMemberState::kCurrent && nodes_.contains(member.name);
    };
    return status.log == Incarnation{} ||
           (status.can_commit && std::ranges::none_of(status.members, is_joining));
  };
  if (!wait_until([&] { return std::ranges::all_of(nodes_, has_log_group); }))
    throw std::runtime_error("a log group is incomplete");
}

void NodeFixture::start_node(const std::string& name) {
  std::vector<std::string> arguments{uses_scenario_nodes_ ? "scenario-node" : "node", "--cluster",
                                     cluster_.path, "--name", name};
  if (uses_scenario_nodes_) arguments.insert(arguments.end(), {"--results-file", get_path(name + ".jsonl")});
  arguments.insert(arguments.end(), extra_node_arguments_.begin(), extra_node_arguments_.end());
  nodes_.erase(name);
  RunningProgram& program = nodes_.try_emplace(name, arguments).first->second;
  run_loop_until([&] { return program.read_output() == "ready\n" || program.get_process().poll_exit(); });
  if (program.get_process().poll_exit()) throw std::runtime_error(program.read_errors());
}

int NodeFixture::stop_node(const std::string& name, int signal) {
  nodes_.at(name).get_process().send_signal(signal);
  return wait_for_exit(name);
}

int NodeFixture::wait_for_exit(const std::string& name) {
  ChildProcess& process = nodes_.at(name).get_process();
  run_loop_until([&] { return process.poll_exit().has_value(); });
  controller_->disconnect_node(name);
  return *process.poll_exit();
}

std::string NodeFixture::create_token(std::string_view account) const {
  return issue_token(cluster_, account, 1h);
}

Terminal& NodeFixture::connect_terminal(const std::string& node_name, std::string_view account) {
  return terminals_.emplace_back(loop_, terminal_config_, cluster_.get_node(node_name).public_address,
                                 account, connect_options_);
}

Terminal& NodeFixture::start_logon(const std::string& account, venue::LogonRequest request,
                                   const std::string& node_name) {
  const std::string token = create_token(account);
  if (request.token.empty()) request.token = token;
  Bytes message;
  append_message(message, request);
  Terminal& terminal = connect_terminal(node_name, account);
  terminal.write_bytes(message);
  return terminal;
}

Terminal& NodeFixture::log_on(const std::string& account, const venue::LogonRequest& request,
                              const std::string& node_name) {
  Terminal& terminal = start_logon(account, request, node_name);
  run_loop_until([&] { return terminal.is_logged_on || terminal.closed; });
  if (terminal.closed) throw std::runtime_error("logon failed: " + terminal.closed->reason);
  return terminal;
}

void NodeFixture::run_loop_until(const std::function<bool()>& condition, int line) {
  if (run_until(loop_, condition)) return;
  std::string message = "timeout in line " + std::to_string(line) + "\n";
  for (const auto& [name, program] : nodes_) message += program.read_errors();
  if (controller_process_) message += controller_process_->read_errors();
  throw std::runtime_error(message);
}

std::string NodeFixture::wait_for_close_reason(const Terminal& terminal) {
  run_loop_until([&] { return terminal.closed.has_value(); });
  return terminal.closed->reason;
}

void NodeFixture::wait_for_log_text(const std::string& name, std::string_view text) {
  run_loop_until([&] { return nodes_.at(name).read_errors().find(text) != std::string::npos; });
}

void NodeFixture::exchange_order(Terminal& terminal) {
  terminal.send_order();
  run_loop_until([&] { return terminal.has_all_replies() || terminal.closed; });
  if (terminal.closed) throw std::runtime_error("connection closed: " + terminal.closed->reason);
}

ControlReply::Body NodeFixture::send_request(const std::string& name, const ControlRequest::Body& request) {
  std::optional<OperationResult> result;
  controller_->send_request({name}, request,
                            [&](const OperationResult& last_result) { result = last_result; });
  run_loop_until([&] { return result.has_value(); });
  if (!result->failures.empty())
    throw std::runtime_error("control request failed: " + result->failures.at(name));
  return result->replies.at(name);
}

NodeFixture::Page NodeFixture::fetch_page(const std::string& name, const char* path) const {
  const httplib::Result result =
      httplib::Client(to_string(cluster_.get_node(name).metrics_address.value())).Get(path);
  return result ? Page{result->status, result->body} : Page{};
}

double NodeFixture::read_metric(const std::string& name, const std::string& series) const {
  const std::string metrics = fetch_page(name, "/metrics").body;
  const std::string prefix = '\n' + series + ' ';
  const std::size_t offset = metrics.find(prefix);
  if (offset == std::string::npos) throw std::runtime_error("missing series " + series);
  return std::stod(metrics.substr(offset + prefix.size()));
}

ProgramResult NodeFixture::run_command(std::vector<std::string> arguments, std::string_view input) {
  arguments.insert(arguments.end(), {"--cluster", cluster_.path});
  RunningProgram program(arguments, input);
  run_loop_until([&] { return program.get_process().poll_exit().has_value(); });
  return program.wait_for_result();
}

std::string NodeFixture::choose_account(const std::string& gateway_name) {
  while (true) {
    std::string account = "account-" + std::to_string(next_account_index_++);
    if (controller_->get_directory().find_gateway(account)->name == gateway_name) return account;
  }
}

std::string NodeFixture::read_log(const std::string& name, std::vector<std::string> options) const {
  options.insert(options.begin(), {"log", "--cluster", cluster_.path, "--name", name});
  const ProgramResult result = run_program(options);
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  return result.output;
}

}  // namespace hst::node
