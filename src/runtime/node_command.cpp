#include "runtime/node_command.h"

#include <malloc.h>

#include <iostream>

#include "runtime/node_process.h"
#include "runtime/service_manager.h"
#include "support/command_line.h"
#include "support/logging.h"

namespace hst {
namespace {

int run_node(const runtime::NodeOptions& options, const ApplicationFactory& factory) {
  set_log_source(options.name);
  const BackgroundLogging background_logging;
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit then gives an error message, as a full disk does.
  const auto signals = std::make_shared<SignalPipe>(std::vector{SIGINT, SIGTERM, SIGHUP});
  runtime::NodeConfiguration configuration{options};
  const auto report_readiness = [is_reported = std::make_shared<bool>()] {
    if (std::exchange(*is_reported, true)) return;
    runtime::notify_readiness();
    std::cout << "ready" << std::endl;
  };
  for (;;) {
    runtime::NodeProcess node{options, configuration, signals};
    if (!node.start_server(factory, report_readiness)) return kExitSuccess;
    report_readiness();
    if (node.run_until_stopped()) return kExitSuccess;
  }
}

// `command_line` is what a user types before the options.
Command make_server_command(const std::string& name, const std::string& command_line,
                            const ApplicationFactory& factory) {
  const auto options = std::make_shared<runtime::NodeOptions>();
  return {
      .name = name,
      .summary = "Run one admission node or gateway",
      .details =
          "It serves once the controller has answered. It then prints \"ready\", or after waiting for 1 s.\n"
          "SIGTERM moves the connections to other gateways and then exits,\n"
          "with status 1 if it had to close any, or if a log still needs this drained node.\n"
          "SIGINT closes the connections and exits.\n"
          "SIGHUP reloads the certificates and token keys.\n\n"
          "Example:\n  " +
          command_line + " --cluster cluster.toml --name gateway-0",
      .options = {{"--cluster", &options->cluster_file, "Cluster file", Presence::kRequired},
                  {"--name", &options->name, "Name of this node in the cluster file", Presence::kRequired},
                  {"--log-archive-directory", &options->log_archive_directory,
                   "Move expired log segments here instead of deleting them"},
                  {"--trace-file", &options->trace_file,
                   "Append each connection's state transitions as JSON lines"},
                  {"--key-log-file", &options->key_log_file,
                   "Append the secrets that decrypt this node's traffic"}},
      .run = [options, factory] { return run_node(*options, factory); }};
}

}  // namespace

Command make_node_command(const std::string& name, const ApplicationFactory& factory) {
  Command command = make_server_command(name, "hst " + name, factory);
  command.run = [run = std::move(command.run)] {
    // malloc_trim() shrinks only the main arena, so with one arena per thread each worker would keep its
    // peak memory. run_server() leaves this setting to its program, which may have threads of its own.
    mallopt(M_ARENA_MAX, 1);
    // Otherwise glibc raises the threshold up to 32 MiB, and a growing stream buffer leaves its earlier
    // copies in the heap. The trim threshold is twice as large, as in glibc's own adjustment.
    constexpr int kMmapThreshold = 4 << 20;
    mallopt(M_MMAP_THRESHOLD, kMmapThreshold);
    mallopt(M_TRIM_THRESHOLD, 2 * kMmapThreshold);
    return run();
  };
  return command;
}

int run_server(int argument_count, const char* const* arguments, const ApplicationFactory& factory) {
  const std::string name = std::filesystem::path{arguments[0]}.filename();
  return run_command_line(make_server_command(name, name, factory), argument_count, arguments);
}

}  // namespace hst
