#include "apps/ctl/ctl_command.h"

#include "apps/ctl/ctl_session.h"

namespace hst {
namespace {

std::function<int()> bind_method(const std::shared_ptr<CtlOptions>& options, int (CtlSession::*method)()) {
  return [options, method] { return (CtlSession{*options}.*method)(); };
}

// The commands for added, removed and lost nodes.
std::vector<Command> make_membership_commands(const std::shared_ptr<CtlOptions>& options) {
  return {
      {.name = "recover",
       .summary = "Seal the logs whose groups have lost their quorum, for one node or a lost failure domain",
       .details = "Use it only if the unreachable members are lost for good and no reachable one runs on an "
                  "old disk.\n"
                  "Otherwise a final offset can be too low, and an order can be placed twice.",
       .options = {{"NODE", &options->node, "The logs' owner"},
                   {"--lost-domain", &options->lost_domain,
                    "Instead: remove this failure domain's nodes, and recover every log that needs them"},
                   {"--timeout", &options->policy.timeout, "How long to wait for the seals"}},
       .run = bind_method(options, &CtlSession::recover_logs)},
      {.name = "publish",
       .summary = "Make the cluster file's nodes the members of the cluster",
       .details = "A node that the file omits is removed. It must be drained, or be named in --lost.",
       .options = {{"--lost", &options->node_ranges, "Nodes to remove although they are not drained"}},
       .run = bind_method(options, &CtlSession::publish_members)},
      {.name = "rebuild",
       .summary = "Let a controller that waits for absent nodes do without them",
       .details =
           "A controller that starts compares its store with the nodes' copies. Changes that only the\n"
           "lost nodes have are missing until one of them returns.\n"
           "With --trust-views, a stolen key of a waiting node can write any record.",
       .options = {{"--lost", &options->node_ranges, "Nodes that will not answer"},
                   {"--trust-views", &options->trusts_views,
                    "Accept the waiting nodes' copies, whose record-secret is lost"}},
       .run = bind_method(options, &CtlSession::rebuild_store)},
  };
}

Command make_rollout_command(const std::shared_ptr<CtlOptions>& options) {
  return {
      .name = "rollout",
      .summary = "Restart the nodes with your command, one failure domain at a time",
      .details =
          "Each step drains its nodes, runs the command once for each, undrains them, and waits until every "
          "log has\n"
          "all its copies. The first error ends it. The command runs in sh, with HST_NODE, HST_HOST "
          "and\nHST_FAILURE_DOMAIN in its environment.\n\n"
          "Example:\n  hst ctl --cluster cluster.toml rollout --command 'ssh \"$HST_HOST\" systemctl restart "
          "\"hst-node@$HST_NODE\"'",
      .options = {{"--command", &options->rollout.command, "Shell command that restarts one node"},
                  {"--nodes", &options->node_ranges, "Nodes to restart (default: all)"},
                  {"--max-nodes", &options->rollout.max_node_count,
                   "Most nodes in one step (default: a whole failure domain)"},
                  {"--rate", &options->policy.rate, "Connections to move per second; 0 is the default pace"},
                  {"--timeout", &options->rollout.timeout,
                   "Limit for the commands of a step, and for each wait"},
                  {"--dry-run", &options->is_dry_run, "Show the steps, and change nothing"}},
      .run = bind_method(options, &CtlSession::roll_out_restarts)};
}

std::vector<Command> make_subcommands(const std::shared_ptr<CtlOptions>& options) {
  const CommandOption nodes{"NODE", &options->node_ranges, "Node names or ranges such as 'gateway-[0-29]'",
                            Presence::kRequired};
  const CommandOption account{"ACCOUNT", &options->account, "Account name", Presence::kRequired};
  const CommandOption rate{"--rate", &options->policy.rate,
                           "Connections to move per second, in total; 0 is the default pace"};
  const CommandOption duration{"--duration", &options->policy.duration,
                               "Without --rate, spread the moves over this time"};
  const CommandOption timeout{"--timeout", &options->policy.timeout,
                              "How long to retry after the last move is due"};
  const std::vector<CommandOption> revocation{
      {"ACCOUNT", &options->account, "Account name"},
      {"--certificate", &options->certificate_path, "A node's, operator's or terminal's PEM certificate"}};
  std::vector<Command> commands{
      {.name = "status",
       .summary = "Show each node's state, load, order latency, version and log group",
       .run = bind_method(options, &CtlSession::show_status)},
      {.name = "sessions",
       .summary = "List the connections of nodes",
       .options = {{"--node", &options->node_ranges, nodes.help, Presence::kRequired},
                   {"--account-prefix", &options->account_prefix, "Only the accounts that start with it"}},
       .run = bind_method(options, &CtlSession::list_sessions)},
      {.name = "locate",
       .summary = "Show an account's placement, connections and recent handoffs",
       .options = {account},
       .run = bind_method(options, &CtlSession::locate_account)},
      {.name = "drain",
       .summary = "Move every connection off nodes, so that they can exit",
       .details =
           "After the timeout it lists the remaining connections with the reasons and exits with status 1.\n"
           "The nodes refuse connections until \"undrain\", also after a restart.",
       .options = {nodes,
                   {"--targets", &options->policy.targets, "Gateways to move to (default: all)"},
                   {"--keep-logs", &options->keeps_logs,
                    "The nodes will return with their disks, so copy no history"},
                   rate,
                   duration,
                   {"--timeout", &options->drain_timeout,
                    "How long to retry after the last move is due (default: 30s, and until no timed-out "
                    "session can resume)"}},
       .run = bind_method(options, &CtlSession::drain_nodes)},
      {.name = "undrain",
       .summary = "Return nodes to service and move their accounts back",
       .options = {nodes, rate, duration, timeout},
       .run = bind_method(options, &CtlSession::undrain_nodes)},
      {.name = "eject",
       .summary = "Drain a gateway that is too slow to hand off, and let its terminals fail over",
       .details =
           "It does not wait for the connections. The gateway returns after 2 minutes, or with \"undrain\".",
       .options = {{"NODE", &options->node, "Gateway name", Presence::kRequired}},
       .run = bind_method(options, &CtlSession::eject_gateway)},
      {.name = "move",
       .summary = "Move an account to a gateway",
       .details = "Sets an override, so that later logons and rebalances also use that gateway.",
       .options = {account, {"NODE", &options->node, "Target gateway", Presence::kRequired}, timeout},
       .run = bind_method(options, &CtlSession::move_account)},
      {.name = "rebalance",
       .summary = "Move every connection to its account's placement",
       .options = {{"--by-load", &options->is_by_load,
                    "First set overrides that level the measured order rates"},
                   {"--tolerance", &options->load_tolerance,
                    "With --by-load, the allowed fraction above the mean"},
                   {"--dry-run", &options->is_dry_run, "Show what would move, and change nothing"},
                   rate,
                   duration,
                   timeout},
       .run = bind_method(options, &CtlSession::rebalance_connections)},
      {.name = "clear-override",
       .summary = "Return accounts to placement by hash",
       .details = "Existing connections follow after convergence_delay.",
       .options = {{"ACCOUNT", &options->account, "Account name"},
                   {"--all", &options->should_clear_all, "Clear every override"}},
       .run = bind_method(options, &CtlSession::clear_overrides)},
      {.name = "disconnect",
       .summary = "End an account's connections",
       .options = {account},
       .run = bind_method(options, &CtlSession::disconnect_account)},
      {.name = "revoke",
       .summary = "End and reject the connections of an account or a certificate",
       .options = revocation,
       .run = bind_method(options, &CtlSession::add_revocation)},
      {.name = "unrevoke",
       .summary = "Admit a revoked account or certificate again",
       .options = revocation,
       .run = bind_method(options, &CtlSession::remove_revocation)},
      {.name = "call",
       .summary = "Send a request to the application of your own node program",
       .options = {{"NODE", &options->node, "Node name or range", Presence::kRequired},
                   {"REQUEST", &options->request_text, "Text for Application::handle_command()",
                    Presence::kRequired}},
       .run = bind_method(options, &CtlSession::call_application)},
  };
  commands.push_back(make_rollout_command(options));
  std::ranges::move(make_membership_commands(options), std::back_inserter(commands));
  return commands;
}

}  // namespace

Command make_ctl_command() {
  const auto options = std::make_shared<CtlOptions>();
  return {
      .name = "ctl",
      .summary = "Inspect a cluster and move its connections",
      .details =
          "Needs the operator certificate. Each command waits for completion.\n\n"
          "Example:\n  hst ctl --cluster venue/cluster.toml drain 'gateway-[0-1]' --rate 2000",
      .options = {{"--cluster", &options->cluster_path, "Cluster file", Presence::kRequired},
                  {"--json", &options->is_json, "Print the result as JSON"},
                  {"--reply-timeout", &options->reply_timeout, "Silence after which a node is unreachable"}},
      .subcommands = make_subcommands(options)};
}

}  // namespace hst
