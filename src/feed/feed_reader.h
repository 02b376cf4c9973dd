// A consumer without I/O: bytes from the nodes go in; requests and ordered records come out.
//
// It fixes its starting point once, in the cursor. After that it passes a record only by delivering it, or by
// a skip that the user has allowed and that the status reports.
#pragma once

#include "feed/finished_logs.h"
#include "feed/log_fetcher.h"
#include "feed/stream_tracker.h"
#include "hst/feed_types.h"

namespace hst::feed {

class FeedReader {
 public:
  // advance_time() must be called at least this often.
  static constexpr Duration kPollInterval = std::chrono::milliseconds{50};

  // Throws Error if `options` are invalid.
  FeedReader(const FeedOptions& options, FeedCallback callback);
  FeedReader(const FeedReader&) = delete;
  FeedReader& operator=(const FeedReader&) = delete;

  // As in FeedClient.
  void set_nodes(const std::set<std::string>& names, TimePoint now);
  void update_logs(const FeedLogUpdate& update);
  void set_controller_reachable(bool is_reachable) { is_controller_reachable_ = is_reachable; }
  // After the connection to a node has ended: starts the stream of the next one.
  void open_channel(const std::string& node_name);
  FrameChannel& get_channel(const std::string& node_name) { return nodes_.get_channel(node_name); }
  // Handles the input of that node's channel. Returns false if it is invalid.
  bool read_replies(const std::string& node_name, TimePoint now);
  // Delivers the records that are ready, and writes requests to the channels. Returns whether the cursor
  // moved.
  bool advance_time(TimePoint now);

  // The default value until the starting point is fixed.
  const FeedCursor& get_cursor() const;
  FeedStatus get_status() const;
  bool is_caught_up() const { return status_.is_caught_up; }
  // The nodes whose channels have been used since the last call.
  std::set<std::string> take_used_channels() { return nodes_.take_used_channels(); }
  // The logs of which it keeps more than the ID.
  std::size_t get_log_count() const { return table_.get_log_count(); }
  std::vector<std::string> list_unreachable_nodes() const { return nodes_.list_unreachable_nodes(); }

 private:
  // A log that has not been delivered to its end.
  struct ActiveLog {
    LogFetcher fetcher;
    LogFetcher scanner;  // Runs ahead of `fetcher` up to `resolution_index`, and keeps no entry.
    LogFetcher prober;   // Reads the entry behind a missing range.
    std::optional<std::uint64_t> probed_index;  // Of the last reply to `prober`.
    bool has_links = true;
    bool was_abandoned = false;  // In the initial cursor, or since then.
    // What it must have fetched or scanned before `resolution_round_` resolves an unknown predecessor.
    std::uint64_t resolution_index = 0;
    // The entries before `link_source_index` were committed before `link_round_`. Links in such entries of
    // any log lead to entries before `link_target_index`.
    std::uint64_t link_source_index = 0;
    std::uint64_t link_target_index = 0;
    std::uint64_t generation = 0;               // The newest when `catch_up_index` was set.
    std::uint64_t catch_up_index = UINT64_MAX;  // The entries saved before the start are before it.
    std::optional<SystemTime> backlog_time;  // Of the last delivered entry, while others are known to follow.
    std::optional<TimePoint> read_time;      // All entries that were committed before it are delivered.
  };
  using Continuity = StreamTracker::Continuity;

  // feed_reader.cpp: replies, requests and delivery.
  ActiveLog& activate_log(Incarnation id);
  // Starts to read a log that has a record, or removes a complete one from the cursor.
  void handle_record(Incarnation id);
  void verify_finished_logs();
  void reset_requests(const std::string& node_name);
  void complete_log(Incarnation id);
  void handle_inventory(const std::string& node_name, const Inventory& inventory);
  void handle_read_reply(const std::string& node_name, ReadReply reply, TimePoint now);
  void request_entries(Incarnation id, ActiveLog& log, TimePoint now);
  void deliver_ready_entries();
  bool try_deliver_entry(Incarnation id, ActiveLog& log);
  void deliver_entry(Incarnation id, ActiveLog& log);
  bool try_complete_log(Incarnation id);
  bool has_reached_end(Incarnation id) const;
  // Whether the cursor has passed entries that the ended log has lost since.
  bool is_beyond_end(Incarnation id) const;
  const Dependency* find_unmet_dependency(const FetchedEntry& entry) const;

  // feed_reader_skips.cpp: the starting point, and all other ways to pass an entry without delivering it.
  void try_fix_start();
  void fix_start();
  // Retention has removed entries, so the starting point needs a complete view and a finished scan.
  bool is_searching_start() const { return !has_start_ && table_.has_expired_entries(); }
  // Adds the missing range at `index` to the cursor, if the consumer may skip it.
  void skip_missing_range(Incarnation id, ActiveLog& log, std::uint64_t index);
  void add_skipped_range(Incarnation id, ActiveLog& log, storage::IndexRange range);
  void apply_skipped_ranges(Incarnation id, ActiveLog& log);
  void skip_empty_range(Incarnation id, ActiveLog& log, const ReadReply& next_entries);
  void skip_empty_suffix(Incarnation id, ActiveLog& log);
  bool try_skip_dependency(const Dependency& dependency, std::uint64_t round);
  void skip_lost_entries();
  void update_abandonment(Incarnation id, ActiveLog& log);
  // Whether no reachable node holds the log, or knows of the entries that the cursor has passed.
  bool is_log_missing(Incarnation id) const;
  // Whether the log has no record, and the cursor shows that nothing of it is unread or was ever read.
  bool is_log_obsolete(Incarnation id) const;
  // Whether nothing waits for the log while it is missing.
  bool may_be_missing(Incarnation id) const;
  // Whether nothing waits for those entries of the log that no reachable node holds.
  bool may_skip(Incarnation id) const;
  // Whether may_skip() holds, and the reachable nodes will provide no entry from `index` on.
  bool may_skip_remainder(Incarnation id, std::uint64_t index) const;

  // feed_reader_scan.cpp: the order of entries that have no link to their predecessors.
  void enable_stream_tracker();
  // Call it for each skip. `is_scanned`: the skipped entries were committed before `link_round_`.
  void mark_skipped_links(bool is_scanned = false);
  void add_scanned_entry(Incarnation id, const SelectedEntry& entry);
  void add_scanned_reply(const std::string& node_name, const ReadReply& reply, TimePoint now);
  void advance_scan();
  void try_start_scan();
  void request_scan(Incarnation id, ActiveLog& log, TimePoint now);
  bool has_reached_index(Incarnation id, std::uint64_t index, std::uint64_t target_index) const;
  std::uint64_t get_scanned_index(Incarnation id, const ActiveLog& log) const;
  // Whether the first entry of `log` has no undelivered predecessor. It requests a scan if that is unknown.
  bool check_stream_order(Incarnation id, const ActiveLog& log);
  bool has_scanned_links() const { return link_round_ > 0 && scanned_round_ >= link_round_; }
  bool are_logs_linked() const;

  // feed_reader_overtakes.cpp: the order of records whose node or disk returns after a skip.
  // Adds `record` to the stream tracker and the cursor. Returns whether a later record has overtaken it.
  bool track_record(const ActiveLog& log, const SelectedRecord& record);
  bool track_event(const SelectedEvent& event);
  bool precedes_overtaking_offset(ConnectionId connection, StreamOffset offset) const;
  // Call it for a skip of records that may return.
  void start_overtaking();
  // Creates cursor_.overtaking_offsets if it is absent.
  std::map<ConnectionId, StreamOffset>& enable_overtaking_offsets();
  void add_overtaking_offset(ConnectionId connection, StreamOffset offset);
  // Whether a log may have committed entries that only unreachable nodes or absent disks hold.
  bool has_missing_logs() const;
  // Whether the consumer may pass records that exist only on unreachable nodes, or on disks that are absent.
  bool may_miss_predecessors() const;
  void update_overtaking_offsets();
  void try_discard_missing_logs();

  // feed_reader_status.cpp: completeness, lag and blockers.
  void update_read_time(Incarnation id, ActiveLog& log) const;
  std::optional<ReadProgress> measure_progress();
  bool knows_all_logs() const { return table_.knows_all_logs() && finished_logs_.is_verified(); }
  void update_catch_up();
  // A suffix for a blocker. Empty if all are reachable.
  std::string describe_members(Incarnation id) const;
  std::optional<std::string> describe_blocker(Incarnation id, const ActiveLog& log) const;
  std::optional<std::string> describe_unavailable_entry(Incarnation id, const ActiveLog& log) const;

  const Subscription subscription_;
  const bool skips_missing_records_;
  const FeedCallback callback_;
  const std::function<void(const SessionEvent&)> event_callback_;
  NodeChannels nodes_;
  bool is_controller_reachable_ = true;
  FeedCursor cursor_;
  bool has_start_;
  FinishedLogs finished_logs_{cursor_};
  LogTable table_{nodes_, finished_logs_};
  std::map<Incarnation, ActiveLog> logs_;
  // Those that have buffered entries or new input. The others need attention only once per poll interval.
  std::map<Incarnation, ActiveLog*> due_logs_;
  TimePoint poll_time_ = TimePoint::min();
  bool had_initial_inventories_ = false;
  bool is_catch_up_check_due_ = false;
  std::optional<StreamTracker> streams_;  // While an active log has no links, or links were skipped.
  // An entry's predecessors were committed before it, so a scan up to the inventories of a later round finds
  // them.
  std::uint64_t requested_round_ = 0;
  std::uint64_t resolution_round_ = 0;  // Of the running scan.
  std::uint64_t scanned_round_ = 0;     // Of the last finished scan.
  std::uint64_t link_round_ = 0;        // It starts after the commit of every skipped link. Zero if unset.
  // Until the start is fixed, by the target of each scanned link: the log and the index of one such link.
  std::map<Incarnation, std::pair<Incarnation, std::uint64_t>> linked_logs_;
  bool is_scan_partial_ = false;    // may_miss_predecessors() has held since the start of the last scan.
  std::uint64_t return_round_ = 1;  // It starts after that has ended.
  std::optional<std::map<Incarnation, std::uint64_t>> return_indexes_;  // The logs' ends after that round.
  std::optional<TimePoint> view_time_;      // The inventories list all logs that had a commit before it.
  std::uint64_t reported_entry_count_ = 0;  // At the last result of advance_time().
  FeedStatus status_;                       // Without its lists.
};

}  // namespace hst::feed
