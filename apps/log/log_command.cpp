#include "apps/log/log_command.h"

#include <algorithm>
#include <csignal>

#include "apps/log/feed_printer.h"
#include "hst/cluster_file.h"
#include "hst/controller_store.h"
#include "hst/delivery_log.h"
#include "hst/log_payload.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

struct LogArguments : FeedArguments {
  std::string name;
  bool is_raw = false;
  bool is_hex = false;
};

// A damaged view must not keep the intact records from the operator.
std::vector<Incarnation> list_expected_logs(const ClusterNode& node) try {
  return list_retained_own_logs(node);
} catch (const Error& error) {
  log_warning("cannot tell which logs the node has written", {{"error", error.what()}});
  return {};
}

int print_node_log(const ClusterNode& node, std::string_view account, RecordPrinter& printer) {
  const std::vector<Incarnation> expected_logs = list_expected_logs(node);
  ReplaySummary summary = replay_delivery_log(node.log_directory, [&](const ReplayedRecord& record) {
    if (!record.node_name.empty() && record.node_name != node.name) {
      throw Error(ErrorKind::kStorage, fmt::format("log_directory={} has the log of {}, not of {}",
                                                   node.log_directory.string(), record.node_name, node.name));
    }
    const LogPayload payload = parse_log_payload(record.payload).value_or(LogPayload{});
    if (!account.empty() && payload.account != account) return;
    printer.print_record({payload.account, payload.stream_bytes, record.connection, record.epoch,
                          record.begin_offset, record.end_offset, record.incarnation, record.commit_time,
                          payload.message});
    if (printer.get_output().is_full()) printer.get_output().write_buffer();
  });
  printer.get_output().write_buffer();
  if (!summary.has_own_log)
    summary.uncertain_ends.push_back(
        fmt::format("log_directory={} has no log of {}", node.log_directory.string(), node.name));
  std::ranges::sort(summary.logs);
  for (const Incarnation log : expected_logs) {
    if (!std::ranges::binary_search(summary.logs, log))
      summary.uncertain_ends.push_back(fmt::format(
          "log {:016x} is not on this disk; omit --name to read it from other nodes", log.get_value()));
  }
  if (summary.is_prefix_removed) log_warning("retention has removed the oldest records");
  for (const std::string& detail : summary.warnings)
    log_warning("later records can exist", {{"detail", detail}});
  for (const std::string& detail : summary.uncertain_ends)
    log_error("the log may be incomplete", {{"detail", detail}});
  for (const std::string& detail : summary.damage) log_error("the log is damaged", {{"detail", detail}});
  return summary.damage.empty() && summary.uncertain_ends.empty() ? kExitSuccess : kExitFailure;
}

RecordFormat select_format(const LogArguments& arguments) {
  if (arguments.is_raw && arguments.is_hex) throw_invalid_input("--raw and --hex exclude each other");
  if (arguments.is_raw && arguments.prints_events)
    throw_invalid_input("--raw and --events exclude each other");
  if (arguments.is_raw) return RecordFormat::kData;
  return arguments.is_hex ? RecordFormat::kLineWithData : RecordFormat::kLine;
}

int print_log(const LogArguments& arguments) {
  std::signal(SIGXFSZ, SIG_IGN);  // A write beyond RLIMIT_FSIZE then fails like any other.
  const ClusterConfig cluster = load_cluster_file(arguments.cluster_file);
  RecordPrinter printer(cluster.settings.application, select_format(arguments));
  if (arguments.name.empty()) return print_feed(arguments, printer);
  if (arguments.is_following || !arguments.cursor_file.empty() || arguments.skips_missing_records ||
      arguments.prints_events || !arguments.consumer_name.empty())
    throw_invalid_input(
        "--follow, --events, --cursor-file, --consumer and --skip-missing read the cluster's feed; omit "
        "--name");
  return print_node_log(cluster.get_node(arguments.name), arguments.account, printer);
}

}  // namespace

Command make_log_command() {
  const auto arguments = std::make_shared<LogArguments>();
  return {
      .name = "log",
      .summary = "Read the cluster's feed, or one node's delivery log",
      .details =
          "Prints one line for each committed byte range. Without --name it reads the running cluster,\n"
          "dead nodes' records included, and each connection's records are in offset order. With --name it\n"
          "reads that node's own records from its log_directory; the node may be running. If records may be\n"
          "missing, it prints the others and exits with status 1.\n\n"
          "Examples:\n  hst log --cluster cluster.toml --follow --cursor-file cursor\n"
          "  hst log --cluster cluster.toml --name gateway-0 --account alice",
      .options =
          {{"--cluster", &arguments->cluster_file, "Cluster file", Presence::kRequired},
           {"--name", &arguments->name, "Read this node's log instead of the feed"},
           {"--account", &arguments->account, "Only the records of this account"},
           {"--raw", &arguments->is_raw, "Write only the payload bytes"},
           {"--hex", &arguments->is_hex, "End each line with the payload bytes in hexadecimal"},
           {"--events", &arguments->prints_events, "Also print each session's start and end"},
           {"--follow", &arguments->is_following, "Keep printing new records until a signal"},
           {"--cursor-file", &arguments->cursor_file, "Continue from this file's cursor, and update it"},
           {"--consumer", &arguments->consumer_name,
            "Name in status and metrics; by default the cursor file's"},
           {"--skip-missing", &arguments->skips_missing_records, "Skip records that no reachable node holds"},
           {"--timeout", &arguments->timeout, "Without --follow, fail after this long without progress"}},
      .run = [arguments] { return print_log(*arguments); }};
}

}  // namespace hst
