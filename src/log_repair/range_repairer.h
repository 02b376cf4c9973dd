// Keeps `replica_count` copies of the closed ranges that this node holds: docs/internals/delivery-log.md,
// "Repair".
#pragma once

#include <set>

#include "log_repair/history_exchange.h"
#include "log_repair/range_copier.h"
#include "log_repair/repair_planner.h"

namespace hst::storage {

// It works in rounds: it asks the other holders what they have, plans the copies that are this node's task,
// and sends them until the next round replaces the plan.
class RangeRepairer {
 public:
  RangeRepairer(GroupStorage& storage, RepairHost& host, const RepairConfig& config, TimePoint now);

  void handle_message(const std::string& node_name, ByteView message, TimePoint now);
  // Also call it after the storage's progress callback. It is cheap while nothing is due.
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;
  // Call it when RepairHost::get_membership() has a new result, or messages to a node may have been lost.
  // Frequent rounds follow for some seconds.
  void handle_cluster_change(TimePoint now);
  // It suffices for the drain or the reconnection of a node that is no member of this node's groups, unless
  // is_holder(). No copy depends on such a node.
  void handle_partner_change(TimePoint now) { history_exchange_.handle_cluster_change(now); }
  // Whether the rounds ask that node, as a holder or as a candidate for a copy.
  bool is_holder(const std::string& node_name) const { return peers_.contains(node_name); }
  // Call it periodically. Starts a round if RepairHost::get_process() has a new result for a holder.
  void check_holder_processes(TimePoint now);

  // The logs of which this node holds a closed range with fewer reachable, serving holders or failure domains
  // than the cluster allows. For a draining node: those of which its own copy has not been replaced yet.
  std::vector<Incarnation> list_under_replicated_logs() const;
  // For a draining node: whether that list is empty. Until a round has found every log replaced, it takes
  // constant time, so it can be polled.
  bool are_copies_replaced() const { return !has_unreplaced_log_ && list_under_replicated_logs().empty(); }
  // For each holder's process whose copies that function counts, one of the logs that it has confirmed.
  std::map<std::pair<std::string, Incarnation>, Incarnation> list_confirmations() const;
  // Whether a partner has not told this disk yet about the logs of its predecessor.
  bool is_new_disk() const { return history_exchange_.is_new_disk(); }
  // How many copies of this node's closed entries the serving holders lack.
  std::uint64_t count_missing_copies() const;

 private:
  struct Peer {
    Incarnation process;                     // The sender of `logs`.
    bool is_process_lost = false;            // check_holder_processes() has reported that.
    std::optional<TimePoint> silence_start;  // Of the first request since its last reply.
    std::size_t pending_reply_count = 0;     // In the current round.
    std::map<Incarnation, LogDescription> reply;
    std::map<Incarnation, EntryAges> ages;       // From the AgeTrailers of the current round.
    std::map<Incarnation, LogDescription> logs;  // Its last complete reply.
    std::map<Incarnation, std::uint64_t>
        examined_indexes;  // The end of this node's closed ranges at that time.
  };
  struct LogState {
    std::vector<std::string>
        candidate_names;  // The nodes that were selected as new holders; the last is current.
    bool is_under_replicated = false;
    bool is_drained = false;                 // It has enough copies without this node.
    IndexSet examined_indexes;               // To which the two flags apply.
    std::uint64_t spreading_copy_count = 0;  // As in RepairPlan.
    std::vector<std::pair<std::string, Incarnation>> confirming_processes;  // Whose copies the flags count.
  };

  void answer_request(const std::string& node_name, const InventoryRequest& request);
  void handle_reply(const std::string& node_name, const InventoryReply& reply, const AgeTrailer& trailer);
  void learn_facts(const std::string& node_name, const LogDescription& own, const LogDescription& other);
  void detect_lost_copy(const std::string& node_name, const LogDescription& log, TimePoint now);

  bool has_stale_confirmation(const LogState& state) const;
  bool is_leaving() const;
  std::vector<LogDescription> list_inventory_logs() const;
  std::vector<std::string> list_peer_names(const LogDescription& log);
  bool has_cluster_changed_recently() const;
  void schedule_round(TimePoint time);
  void start_round(TimePoint now);
  void finish_round(TimePoint now);
  std::vector<Holder> list_holders(const LogDescription& log, TimePoint now);
  void plan_log(const LogDescription& log, TimePoint now, std::deque<CopyTask>& tasks);
  std::optional<std::string> select_holder(NodeNames holder_names, NodeNames excluded_names) const;
  void select_candidate(LogState& state, const std::vector<std::string>& holder_names,
                        std::vector<std::string> excluded_names);

  GroupStorage& storage_;
  RepairHost& host_;
  const RepairConfig config_;
  CopySender sender_;
  CopyReceiver receiver_;
  HistoryExchange history_exchange_;
  std::map<std::string, Peer> peers_;
  std::map<Incarnation, LogState> log_states_;

  std::uint64_t round_;
  std::optional<std::vector<LogDescription>> round_logs_;  // Set during a round: as they were at its start.
  std::size_t pending_reply_count_ = 0;
  bool is_round_restarted_ = false;
  bool has_unreplaced_log_ = false;      // According to the last complete round.
  bool needs_next_round_ = false;        // Something has changed since the start of the round.
  std::set<Incarnation> outdated_logs_;  // Have a holder that the round has not asked.
  std::uint64_t closing_count_ = 0;
  std::uint64_t discard_count_ = 0;
  TimePoint cluster_change_time_;
  TimePoint round_start_;
  TimePoint deadline_;  // To finish the current round, or to start the next.
};

}  // namespace hst::storage
