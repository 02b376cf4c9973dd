#include "apps/node/node_command.h"

#include <iostream>

#include "apps/node/node.h"
#include "support/logging.h"

namespace hst {
namespace {

struct NodeArguments {
  std::filesystem::path cluster_file;
  node::NodeOptions options;
};

int run_node(const NodeArguments& arguments) {
  const ClusterConfig cluster = load_cluster_file(arguments.cluster_file);
  set_log_source(arguments.options.name);
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit then gives an error message, as a full disk does.
  node::Node node(cluster, arguments.options);
  std::cout << "ready" << std::endl;
  node.run_until_stopped();
  return kExitSuccess;
}

}  // namespace

Command make_node_command() {
  const auto arguments = std::make_shared<NodeArguments>();
  node::NodeOptions& options = arguments->options;
  return {
      .name = "scenario-node",
      .summary = "Run one admission node or gateway",
      .details =
          "Prints \"ready\" when it serves. SIGTERM moves the connections to other gateways and then exits,\n"
          "with status 1 if it had to close any. SIGINT exits at once.\n"
          "SIGHUP reloads the certificates and token keys.\n\n"
          "Example:\n  hst node --cluster cluster.toml --name gateway-0",
      .options = {{"--cluster", &arguments->cluster_file, "Cluster file", Presence::kRequired},
                  {"--name", &options.name, "Name of this node in the cluster file", Presence::kRequired},
                  {"--log-archive-directory", &options.log_archive_directory,
                   "Move expired log segments here instead of deleting them"},
                  {"--results-file", &options.results_file,
                   "Append each handoff's result and the counters as JSON lines"},
                  {"--trace-file", &options.trace_file,
                   "Append each connection's state transitions as JSON lines"},
                  {"--key-log-file", &options.key_log_file,
                   "Append the secrets that decrypt this node's traffic"}},
      .run = [arguments] { return run_node(*arguments); }};
}

}  // namespace hst
