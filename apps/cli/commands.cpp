#include "apps/cli/commands.h"

#include "apps/cluster/init_command.h"
#include "apps/cluster/token_command.h"
#include "apps/cluster/up_command.h"
#include "apps/connect/connect_command.h"
#include "apps/ctl/ctl_command.h"
#include "apps/log/log_command.h"
#include "apps/venue/application.h"
#include "edge_runtime/edge_command.h"
#include "loadtest/proxy/proxy_command.h"
#include "loadtest/report/report.h"
#include "loadtest/runner/run_command.h"
#include "loadtest/scenario_node/scenario_node_command.h"
#include "loadtest/terminals/terminals_command.h"
#include "runtime/controller_command.h"
#include "runtime/node_command.h"

namespace hst {

std::vector<Command> make_commands() {
  std::vector<Command> commands;
  commands.push_back(runner::make_run_command());
  commands.push_back(make_up_command());
  commands.push_back(make_connect_command());
  commands.push_back(make_init_command());
  commands.push_back(make_token_command());
  commands.push_back(make_controller_command());
  commands.push_back(make_node_command("node", venue::make_venue_application));
  commands.push_back(edge::make_edge_command());
  commands.push_back(scenario_node::make_scenario_node_command());
  commands.push_back(make_ctl_command());
  commands.push_back(make_proxy_command());
  commands.push_back(terminals::make_terminals_command());
  commands.push_back(report::make_report_command());
  commands.push_back(make_log_command());
  return commands;
}

}  // namespace hst
