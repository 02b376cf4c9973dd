#pragma once

#include <gmock/gmock.h>

#include <list>

#include "hst/cluster_controller.h"
#include "hst/cluster_credentials.h"
#include "loadtest/scenario_node/commands.h"
#include "support/port_reservation.h"
#include "tests/support/program.h"
#include "tests/system/node/terminal.h"

namespace hst::node {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Runs `hst node` processes and a controller on loopback, with terminals and an operator in the test's own
// process.
class NodeFixture : public testing::Test {
 protected:
  void create_cluster(std::size_t gateway_count, std::string_view settings_toml = {},
                      std::size_t admission_count = 1);
  void start_cluster(std::size_t gateway_count, std::string_view settings_toml = {},
                     std::size_t admission_count = 1);
  void start_node(const std::string& name);
  // Replaces a running one. create_cluster() calls it.
  void start_controller();
  // Writes cluster_.nodes. The controller records them only if no node has run yet.
  void rewrite_cluster_file(std::string_view settings_toml = {});
  // Another cluster file with the same credentials and controller.
  ClusterConfig write_other_cluster_file(const std::string& file_name, const std::vector<ClusterNode>& nodes,
                                         std::string_view settings_toml = {}) const;
  // Returns when the running nodes have applied `change`.
  void change_directory(const DirectoryChange& change);
  void wait_for_log_groups();
  // Returns the exit status. The terminals run meanwhile.
  int stop_node(const std::string& name, int signal);
  int wait_for_exit(const std::string& name);
  std::filesystem::path get_path(const std::string& file_name) const {
    return directory_.get_path() / file_name;
  }

  std::string create_token(std::string_view account) const;
  Terminal& connect_terminal(const std::string& node_name, std::string_view account = {});
  // Writes a logon request, with a valid token unless `request` has one.
  Terminal& start_logon(const std::string& account, venue::LogonRequest request = {},
                        const std::string& node_name = "admission-0");
  // Also waits until the admission node's handoff is committed.
  Terminal& log_on(const std::string& account, const venue::LogonRequest& request = {},
                   const std::string& node_name = "admission-0");
  // Throws after kTestTimeout.
  void run_loop_until(const std::function<bool()>& condition, int line = __builtin_LINE());
  std::string wait_for_close_reason(const Terminal& terminal);
  void wait_for_log_text(const std::string& name, std::string_view text);
  // Sends one order and waits for every reply. Throws if the connection closes.
  void exchange_order(Terminal& terminal);

  // Returns the last reply.
  ControlReply::Body send_request(const std::string& name, const ControlRequest::Body& request);
  NodeStatus get_status(const std::string& name) {
    return std::get<NodeStatus>(send_request(name, StatusRequest{}));
  }
  MoveProgress run_move(const std::string& name, const ControlRequest::Body& request) {
    return std::get<MoveProgress>(send_request(name, request));
  }
  // Requires uses_scenario_nodes_.
  std::string send_command(const std::string& name, const scenario_node::NodeCommand& command) {
    return std::get<ApplicationReply>(send_request(name, ApplicationRequest{encode_command(command)})).text;
  }
  struct Page {
    int status = 0;  // Zero without a response.
    std::string body;
  };
  Page fetch_page(const std::string& name, const char* path) const;
  // `series` is a metric name with its labels.
  double read_metric(const std::string& name, const std::string& series) const;
  // Runs `hst ARGUMENTS --cluster FILE`. The terminals run meanwhile.
  ProgramResult run_command(std::vector<std::string> arguments, std::string_view input = {});
  // Each call returns another account whose placement is `gateway_name`.
  std::string choose_account(const std::string& gateway_name);
  std::string read_log(const std::string& name, std::vector<std::string> options = {}) const;

  TemporaryDirectory directory_;
  PortReservation ports_;
  ClusterConfig cluster_;
  bool uses_scenario_nodes_ = false;  // The load test's nodes, which can inject faults and write results.
  std::vector<std::string> extra_node_arguments_;
  std::map<std::string, RunningProgram> nodes_;
  std::optional<RunningProgram> controller_process_;
  EventLoop loop_;
  EndpointConfig terminal_config_;
  ConnectOptions connect_options_;
  std::list<Terminal> terminals_;
  std::optional<ClusterController> controller_;
  int next_account_index_ = 0;
};

}  // namespace hst::node
