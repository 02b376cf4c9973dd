// A new disk cannot tell whether it replaces one that held logs: docs/internals/delivery-log.md, "New disks".
#pragma once

#include <set>

#include "log_repair/repair_protocol.h"
#include "storage/group_storage.h"

namespace hst::storage {

// Asks each partner, once for each disk and its settings, for the logs that name this node as a holder.
class HistoryExchange {
 public:
  HistoryExchange(GroupStorage& storage, RepairHost& host, TimePoint now)
      : storage_(storage), host_(host), history_(storage.get_catalog().get_peer_history()), deadline_(now) {}

  // It defers the answer while a log has too few holders, and the requester may become one.
  void answer_request(const std::string& node_name);
  // Call it after logs may have got further holders.
  void answer_deferred_requests();
  void handle_reply(const std::string& node_name, const HistoryReply& reply);
  // The partners may have changed, or a request may have been lost.
  void handle_cluster_change(TimePoint now) { deadline_ = now; }
  void advance_time(TimePoint now);
  bool is_new_disk() const { return history_.is_new_disk; }
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  bool needs_holder(const LogDescription& log, const std::string& node_name) const;
  // `history_` without the confirmations that a change of the settings has outdated.
  PeerHistory make_current_history() const;
  void save_history(PeerHistory history);

  GroupStorage& storage_;
  RepairHost& host_;
  PeerHistory history_;  // It includes the changes that are not durable yet.
  // By the name of each partner that has not answered: the receiver and the time of the last request.
  std::map<std::string, std::pair<Incarnation, TimePoint>> requests_;
  std::set<std::string> deferred_names_;  // The nodes whose requests this one has not answered.
  TimePoint deadline_;
};

}  // namespace hst::storage
