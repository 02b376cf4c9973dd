// Decides that the cluster has never had a registry of accounts (docs/internals/account-protocol.md,
// "Bootstrap").
#pragma once

#include <map>

#include "accounts/account_context.h"

namespace hst::replication {

// Only the node whose name sorts first asks, in rounds. Two consecutive rounds in which the same processes of
// all nodes have seen no account show an instant at which no disk had one.
class AccountBootstrap {
 public:
  explicit AccountBootstrap(AccountContext& context) : context_(context) {}

  void start_rounds();
  void handle_query(const std::string& sender_name, const BootstrapQuery& query);
  void handle_reply(const std::string& sender_name, const BootstrapReply& reply);
  void handle_node_change();
  // Returns true at most once, and the caller must then create the registry at once.
  bool poll_decision();
  // A sentence for the operator, if this node has waited long for another's answer.
  std::optional<std::string> describe_blocker() const;

 private:
  struct Answer {
    Incarnation process;
    BootstrapReply reply;
  };

  bool is_first_node() const;
  // Empty unless the answers to this round allow the creation.
  std::map<std::string, Incarnation> list_consenting_processes() const;
  void send_queries();

  AccountContext& context_;
  bool is_started_ = false;
  std::uint64_t round_ = 1;
  std::map<std::string, Answer> answers_;
  std::map<std::string, Incarnation> previous_processes_;
  TimePoint start_time_;
  TimePoint query_time_;
  TimePoint report_time_;
  std::vector<std::string> awaited_names_;  // At the last report.
};

}  // namespace hst::replication
