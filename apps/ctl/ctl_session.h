#pragma once

#include "apps/ctl/ctl_output.h"
#include "apps/ctl/rollout.h"

namespace hst {

struct CtlOptions {
  std::filesystem::path cluster_path;
  bool is_json = false;
  Duration reply_timeout = kDefaultReplyTimeout;

  std::vector<std::string> node_ranges;
  std::string account;
  std::string node;
  std::string request_text;
  std::filesystem::path certificate_path;
  MovePolicy policy;  // Its targets may be ranges.
  std::optional<Duration> drain_timeout;
  bool is_dry_run = false;
  bool keeps_logs = false;
  bool is_by_load = false;
  double load_tolerance = 0.1;
  bool should_clear_all = false;
  bool trusts_views = false;
  std::string account_prefix;
  std::string lost_domain;
  RolloutOptions rollout;  // Without its nodes and policy, which are above.
};

// One invocation of `hst ctl`. Each public method is a subcommand: it blocks, prints the result and returns
// the exit status.
class CtlSession : private BlockingClient {
 public:
  explicit CtlSession(CtlOptions options);

  int show_status();
  int list_sessions();
  int locate_account();
  int drain_nodes();
  int undrain_nodes();
  int eject_gateway();
  int move_account();
  int rebalance_connections();
  int clear_overrides();
  int disconnect_account();
  int add_revocation() { return set_revocation(true); }
  int remove_revocation() { return set_revocation(false); }
  int publish_members();
  int rebuild_store();
  int call_application();
  int recover_logs();
  int roll_out_restarts();

 private:
  int set_revocation(bool is_revoked);
  void mark_certificate_users(const PeerIdentity& identity, const DirectoryResult& result);
  const std::string& get_account() const;
  void show_progress(const OperationResult& result);
  // Succeeds if no connection is unmoved or lost, and none of `required_nodes` failed.
  int finish_moves(const OperationResult& result, const NodeNames& required_nodes,
                   const std::vector<AccountMove>& plan = {});
  int finish_command(std::string_view problem = {});

  CtlOptions options_;
  OutputFormat format_;
  TimePoint next_progress_time_;
};

}  // namespace hst
