// What a consumer knows of the logs. The controller's records say which exist, where they end and what has
// expired. The nodes' inventories say only who can serve which entries now.
#pragma once

#include "feed/finished_logs.h"
#include "feed/node_channels.h"
#include "hst/feed_client.h"

namespace hst::feed {

struct LogEnd {
  std::uint64_t index = 0;                // Follows the seal.
  std::optional<std::uint64_t> position;  // Of the seal.
  bool may_lack_entries = false;
};

struct LogView {
  // From the records.
  bool has_record = false;
  bool is_finished = false;
  std::uint64_t serial = 0;
  std::uint64_t recorded_generation = 0;
  std::vector<std::string> member_names;  // With the proposed ones.
  std::uint64_t floor_index = 0;
  std::uint64_t expired_index =
      0;                      // Entries before it that no node holds have expired. At least floor_index.
  std::optional<LogEnd> end;  // Also set by reading the seal.
  // From the inventories.
  std::map<std::string, LogDescription> holders;
  bool has_links = true;

  std::uint64_t get_end_index() const { return end ? end->index : 0; }
  // The newest one that a record or a member reports.
  std::uint64_t get_generation() const;
  // Whether a node has the unsealed log's state, and not only chunks.
  bool has_open_copy() const;
  // The entries before it are known to be committed, whether or not they are held.
  std::uint64_t get_committed_index() const;
  std::vector<std::string> list_holders(std::uint64_t index) const;
  // The end of the committed entries from `index` on that no node holds: `index` if there are none.
  std::uint64_t find_gap_end(std::uint64_t index) const;
  // The end of the entries from `index` on that are known to have no records, if `position` precedes them. In
  // an open log, it includes only entries that no node holds.
  std::uint64_t find_empty_range_end(std::uint64_t index, std::uint64_t position) const;
  // From `index` on.
  std::vector<storage::IndexRange> list_expired_ranges(std::uint64_t index) const;
};

class LogTable {
 public:
  // Both must outlive the table. It keeps nothing of a log that `finished_logs` has passed.
  LogTable(const NodeChannels& nodes, const FinishedLogs& finished_logs)
      : nodes_(nodes), finished_logs_(finished_logs) {}

  void apply_update(const FeedLogUpdate& update);
  void set_end(Incarnation log, const LogEnd& end) { logs_[log].end = end; }
  void handle_inventory(const std::string& name, const Inventory& inventory);
  // Forgets what that node has reported.
  void forget_node(const std::string& name);
  // For a log that has just been passed.
  void forget_log(Incarnation log);
  std::size_t get_log_count() const { return logs_.size(); }

  const LogView& get_log(Incarnation log) const;
  // The reachable node that writes `log`, or null.
  const std::string* find_writer(Incarnation log) const;
  // Whether the reachable nodes know of every committed entry of `log`.
  bool covers_log(Incarnation log) const;
  // The end of the entries that may have been acknowledged, if covers_log() holds.
  std::uint64_t get_saved_index(Incarnation log) const;
  bool has_expired_entries() const { return has_expired_entries_; }

  bool is_verified() const { return is_verified_; }
  // Whether the records list every log that had a commit before the last round.
  bool knows_all_logs() const { return is_verified_ && unrecorded_logs_.empty(); }
  // Why not.
  std::vector<std::string> describe_unknown_logs() const;

 private:
  void update_unrecorded_logs(Incarnation log);

  const NodeChannels& nodes_;
  const FinishedLogs& finished_logs_;
  std::map<Incarnation, LogView> logs_;
  std::map<std::string, std::set<Incarnation>> reported_logs_;  // By node.
  std::map<Incarnation, std::string> writer_names_;
  std::set<Incarnation> unrecorded_logs_;  // A node holds committed entries of them.
  bool is_verified_ = false;
  bool has_expired_entries_ = false;
};

}  // namespace hst::feed
