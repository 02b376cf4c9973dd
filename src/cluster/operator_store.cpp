#include "cluster/operator_store.h"

#include <fmt/core.h>

#include <utility>

#include "cluster/control_client.h"
#include "cluster/directory_reports.h"
#include "hst/error.h"
#include "support/logging.h"

namespace hst {
namespace {

struct RevocationReports : DirectoryReports {
  std::string last_failure;
};

RevocationReports query_key_revocations(const ClusterConfig& cluster, Duration reply_timeout) {
  RevocationReports reports;
  EventLoop loop;
  ControlClient client{loop, cluster, reply_timeout};
  for (const ClusterNode& node : cluster.nodes) {
    const auto add_reply = [&reports, name = node.name](const ControlReply::Body& reply) {
      if (const auto* status = std::get_if<NodeStatus>(&reply)) {
        reports.add_report(name, *status);
      } else if (const auto* failure = std::get_if<RequestFailed>(&reply)) {
        reports.last_failure = name + ": " + failure->reason;
      }
    };
    client.send_request(node, StatusRequest{.lists_key_revocations = true}, add_reply);
  }
  while (client.has_pending_requests()) loop.run_once(kNever);
  for (const ClusterNode& node : cluster.nodes) client.disconnect_node(node.name);
  loop.run_once(read_clock());
  return reports;
}

}  // namespace

DirectoryState OperatorStore::filter_addresses(DirectoryState state) {
  if (cluster_.etcd) address_filter_.filter_members(state.members);
  return state;
}

DirectoryState OperatorStore::load_state() try {
  return filter_addresses(store_->load_state());
} catch (const Error& error) {
  if (error.get_kind() == ErrorKind::kInvalidArgument) throw;
  const RevocationReports reports = query_key_revocations(cluster_, reply_timeout_);
  if (2 * reports.count_reports() <= cluster_.nodes.size()) {
    throw Error(
        ErrorKind::kSystem,
        fmt::format(
            "cannot get the revocation list from the directory ({}) or from a majority of the nodes ({})",
            error.what(), reports.last_failure));
  }
  log_warning("directory is unavailable; using the cluster file and the nodes' revocation lists",
              {{"error", error.what()}});
  DirectoryState state{.members = cluster_.nodes};
  for (const std::string& entry : reports.select_key_revocations()) state.revocations.insert(entry);
  return state;
}

void OperatorStore::watch_state(const std::stop_token& stop, const StateCallback& callback) {
  constexpr Duration kRetryDelay = std::chrono::seconds{1};
  bool has_failed = false;
  do {
    try {
      callback(load_state());
      return store_->watch_state(stop,
                                 [&](DirectoryState state) { callback(filter_addresses(std::move(state))); });
    } catch (const std::exception& error) {
      if (!std::exchange(has_failed, true))
        log_warning("waiting for the directory", {{"error", error.what()}});
    }
  } while (!wait_for_stop(stop, kRetryDelay));
}

}  // namespace hst
