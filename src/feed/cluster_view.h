#pragma once

#include <map>
#include <set>

#include "base/failure_detector.h"
#include "feed/feed_protocol.h"
#include "feed/frame_channel.h"
#include "feed/group_topology.h"

namespace hst::feed {

// What the connected nodes hold of one log.
struct LogView {
  std::map<std::string, storage::LogDescription> holders;

  // The largest value that any holder reports.
  std::uint64_t find_maximum(const auto& projection) const {
    std::uint64_t maximum = 0;
    for (const auto& [name, log] : holders)
      maximum = std::max<std::uint64_t>(maximum, std::invoke(projection, log));
    return maximum;
  }
  std::uint64_t get_end_index() const { return find_maximum(&storage::LogDescription::end_index); }
  std::uint64_t get_expired_index() const { return find_maximum(&storage::LogDescription::expired_index); }
  std::uint64_t get_generation() const {
    return find_maximum([](const auto& log) { return log.member.generation; });
  }
  // Whether the log has a seal without a loss at `position`.
  bool ends_at_position(std::uint64_t position) const {
    return std::ranges::any_of(holders,
                               [&](const auto& holder) { return holder.second.end_position == position; });
  }
  // Empty if the log is not replicated.
  std::string_view get_owner_name() const;
  // The entries before it are known to be committed, whether or not they are held.
  std::uint64_t get_committed_index() const;
  std::vector<std::string> list_holders(std::uint64_t index) const;
  // The end of the committed entries from `index` on that no node holds: `index` if there are none.
  std::uint64_t find_gap_end(std::uint64_t index) const;
  // The ranges from `index` on that retention has removed, and that no node holds.
  std::vector<storage::IndexRange> list_expired_ranges(std::uint64_t index) const;
};

// A consumer has read all entries that were committed before both times.
struct ReadProgress {
  TimePoint read_time;                         // By its own clock.
  SystemTime unread_time = SystemTime::max();  // By the clock of an entry's writer.
};

inline std::uint64_t hash_node_name(std::string_view name) {
  return storage::compute_checksum(to_bytes(name));
}

// A consumer's connections to the nodes, and their inventories.
class ClusterView {
 public:
  ClusterView(Subscription subscription, std::size_t replica_count)
      : subscription_(std::move(subscription)), replica_count_(replica_count) {}

  void set_nodes(const std::vector<FeedNode>& nodes, TimePoint now);
  // Starts a new connection's stream, and forgets what the node has reported.
  void open_channel(const std::string& name);
  FrameChannel& get_channel(const std::string& name) {
    return nodes_.at(*used_channels_.insert(name).first).channel;
  }
  std::set<std::string> take_used_channels() { return std::exchange(used_channels_, {}); }
  void handle_inventory(const std::string& name, const Inventory& inventory);
  void record_reply(const std::string& name, TimePoint now);
  void advance_time(TimePoint now);
  bool is_round_due() const;
  // Later rounds tell it to the nodes.
  void set_progress(std::optional<ReadProgress> progress) { progress_ = progress; }

  // A round asks every node for its inventory, which then covers all that was committed before the round.
  std::uint64_t get_next_round() const { return round_ + 1; }
  // Has no effect if `round` has started.
  void start_round(std::uint64_t round);
  bool is_round_complete(std::uint64_t round, bool ignores_unreachable_nodes) const;
  // The start of the last round that all reachable nodes have answered.
  std::optional<TimePoint> find_answered_round_time() const;
  // Whether an incomplete message of that node has grown within the last `interval`.
  bool is_receiving(const std::string& name, Duration interval) const;

  const LogView& get_log(Incarnation log) const;
  // The reachable node that writes `log`, or null.
  const std::string* find_writer(Incarnation log) const;
  bool has_writer_answered(Incarnation log, std::uint64_t round) const {
    const std::string* name = find_writer(log);
    return name != nullptr && nodes_.at(*name).answered_round >= round;
  }
  // The end of the entries that may have been acknowledged, if covers_log() holds.
  std::uint64_t get_saved_index(Incarnation log) const;
  bool has_expired_entries() const { return has_expired_entries_; }

  // Whether every node has sent an inventory or is unreachable.
  bool has_initial_inventories() const;
  // Likewise, but false if the consumer is cut off from all nodes.
  bool has_current_inventories() const;
  std::vector<std::string> list_unreachable_nodes() const;
  // Whether the name of a node has that hash.
  bool has_member(std::uint64_t name_hash) const;
  // Whether that node is reachable, and has sent an inventory.
  bool has_inventory(std::uint64_t name_hash) const;
  // The connected nodes that do not serve session events.
  std::vector<std::string> list_older_nodes() const;
  // Whether the reachable nodes know of every committed entry of `log`.
  bool covers_log(Incarnation log) const;
  // The unreachable nodes that may hold a log of which no reachable node knows.
  std::vector<std::string> list_required_nodes() const;
  // The members that a node lists, but set_nodes() did not.
  std::set<std::string> list_unknown_members() const;
  // Whether every log is known to a reachable node. Requires has_initial_inventories().
  bool knows_all_logs() const { return list_unknown_members().empty() && list_required_nodes().empty(); }

 private:
  struct Node {
    FrameChannel channel;
    std::uint64_t answered_round = 0;
    core::FailureDetector detector;
    std::set<Incarnation> logs;
    bool has_drain_mark = false;  // Of a drain that copies its logs.
    std::vector<std::string> draining_peers;
    bool has_extension = false;             // Its inventories have one, unlike those of older nodes.
    std::set<std::string> confirmed_names;  // As in storage::PeerHistory.
    // A lower bound of its wall clock minus the consumer's monotonic clock. An older node reports none.
    std::optional<Duration> clock_offset;
    std::set<std::string> unknown_members;
    std::shared_ptr<const std::vector<std::string>> member_names;
    TimePoint reply_time;
  };

  void advance_clock(TimePoint now);
  bool is_unreachable(const Node& node) const;
  bool is_cut_off() const;
  void handle_node_report(Node& node, const NodeReport& report);
  void update_unknown_members(Node& node) const;
  std::set<std::string> list_drained_nodes() const;
  void forget_inventory(const std::string& name);
  void forget_log(const std::string& name, Incarnation log);

  const Subscription subscription_;
  const std::size_t replica_count_;
  GroupTopology topology_;
  GroupTopology unmarked_topology_;  // As before any drain mark.
  std::map<std::string, Node> nodes_;
  std::set<std::string> unanswered_names_;  // Since their connection began, or the consumer's outage ended.
  std::set<std::string> used_channels_;
  std::map<Incarnation, LogView> logs_;
  std::map<Incarnation, std::string> writer_names_;
  bool has_expired_entries_ = false;
  std::optional<ReadProgress> progress_;
  std::uint64_t round_ = 1;
  TimePoint now_;
  TimePoint running_time_;  // It omits the time for which the consumer was blocked.
  TimePoint round_start_;
  std::map<std::uint64_t, TimePoint> round_start_times_;               // Of the recent rounds.
  std::shared_ptr<const std::vector<std::string>> last_member_names_;  // Nodes with equal lists share one.
};

}  // namespace hst::feed
