// The logs that this node holds. It creates and releases them as their records say, and routes their
// messages.
#pragma once

#include <map>

#include "log_group/held_log.h"
#include "log_group/missing_logs.h"
#include "storage/log_source.h"

namespace hst::replication {

class LogRegistry {
 public:
  explicit LogRegistry(GroupContext& context) : context_(context) {}

  void recover_logs();
  // It precedes all other work of an update.
  void apply_record_changes();

  HeldLog* find_log(Incarnation log);
  const HeldLog* find_log(Incarnation log) const;
  storage::OpenCopies list_open_copies() const;
  std::map<Incarnation, HeldLog>& get_logs() { return logs_; }
  const std::map<Incarnation, HeldLog>& get_logs() const { return logs_; }

  // As in ReplicatedLog.
  std::uint64_t get_newest_generation(Incarnation log) const;
  // Whether the record proves that the log was complete, and had no account row left.
  bool has_expired_without_loss(Incarnation log) const;
  // How many logs need this node by their records, except those that are lost.
  std::size_t count_duties() const {
    const std::size_t count = context_.records.get_store().count_duties();
    return count - std::min(count, missing_logs_.count_lost_duties());
  }
  // Whether this node knows that the log is finished.
  bool is_finished(Incarnation log) const;
  // Returns the nodes to ask about `reference`, and gives it the newest members that this node knows. If none
  // of them can answer, a later call has those of the controller. This node answers for a finished log.
  std::vector<std::string> locate_members(Successor& reference);
  // As in ReplicatedStore.
  void locate_log(Incarnation log);
  const LogGroup* find_group(Incarnation log) const;
  const Secret* find_log_secret(Incarnation log) const;
  DeliveryAnswer answer_query(const OwnershipId& ownership, DeliveryStore::ObservedPositions positions,
                              QueryKind query, Duration failover_timeout);
  // Whether a kUnknown from answer_query() can mean that the row has expired, which a HistoryScanner
  // resolves.
  bool may_have_expired_rows(Incarnation log) const;

  void handle_group_message(Peer& sender, const GroupHeader& header, const Message& message);
  void handle_state_part(const Peer& sender, const StatePart& part) {
    state_receiver_.handle_part(sender, part);
  }
  void handle_seal_query(Peer& sender, const SealQuery& query);
  void handle_seal_reply(const Peer& sender, const SealReply& reply);
  void handle_redirect(const Redirect& redirect);
  void handle_proposal_query(Peer& sender, const ProposalQuery& query);
  void handle_proposal_confirmation(const Peer& sender, const ProposalConfirmation& confirmation);
  void handle_reconnection(const Peer& peer);
  void run_update(bool is_tick);

  // Whether that node is a member of a log that this one holds.
  bool has_member(const std::string& name) const {
    return std::ranges::any_of(
        logs_, [&](const auto& entry) { return entry.second.get_generation().find_slot(name).has_value(); });
  }
  // The account rows for which a command has committed since the last call.
  std::vector<OwnershipId> take_account_notices() { return std::exchange(context_.account_notices, {}); }
  bool has_held_account_rows() const { return context_.has_held_account_rows; }

 private:
  // Null if this node is no member of the generation of `append`.
  HeldLog* install_transfer(const Append& append, OwnershipTable table);
  void report_unknown_log(Peer& sender, const GroupHeader& header, const Message& message);
  void report_missing_generation(Peer& sender, const GroupHeader& header, const Message& message);
  void apply_record(const LogRecord& record);
  void create_first_generation(const LogRecord& record);
  void update_disk_epoch();
  void update_disk_witness();

  GroupContext& context_;
  std::map<Incarnation, HeldLog> logs_;
  StateReceiver state_receiver_{context_.schedule, context_.table_disposer};
  MissingLogs missing_logs_{context_};
  bool is_own_log_finished_ = false;  // According to a Redirect.
  bool has_applied_records_ = false;
};

}  // namespace hst::replication
