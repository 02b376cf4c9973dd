// All logs that this node holds or has held: it creates and retires them, and routes their messages.
#pragma once

#include <map>

#include "log_group/held_log.h"
#include "log_group/tombstone_sender.h"
#include "log_group/tombstones.h"

namespace hst::replication {

class LogRegistry {
 public:
  explicit LogRegistry(GroupContext& context) : context_(context), tombstones_(context) {}

  void recover_logs();
  // Starts this incarnation's log.
  HeldLog& create_own_log(Generation first_generation);

  HeldLog* find_log(Incarnation log);
  const HeldLog* find_log(Incarnation log) const;
  std::map<Incarnation, HeldLog>& get_logs() { return logs_; }
  const std::map<Incarnation, HeldLog>& get_logs() const { return logs_; }

  // As in ReplicatedLog.
  std::uint64_t get_newest_generation(Incarnation log) const;
  // Whether a tombstone proves that the log was complete, and had no account row left.
  bool has_expired_without_loss(Incarnation log) const;
  // As in ReplicatedStore.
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
  void handle_redirect(const Peer& sender, const Redirect& redirect);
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
  void report_missing_generation(Peer& sender, const GroupHeader& header, const Message& message);
  void retire_log(HeldLog& log, const Redirect& redirect);
  void update_disk_witness();

  GroupContext& context_;
  std::map<Incarnation, HeldLog> logs_;
  StateReceiver state_receiver_{context_.schedule, context_.table_disposer};
  Tombstones tombstones_;  // A held log may have an obsolete one, from a generation that it had left.
  TombstoneSender tombstone_sender_{context_, logs_, tombstones_};
};

}  // namespace hst::replication
