// A consumer without I/O: bytes from the nodes go in; requests and ordered records come out.
#pragma once

#include "feed/log_fetcher.h"
#include "feed/stream_tracker.h"
#include "hst/feed_types.h"

namespace hst::feed {

class FeedReader {
 public:
  // advance_time() must be called at least this often.
  static constexpr Duration kPollInterval = std::chrono::milliseconds{50};

  // Throws Error if `options` are invalid.
  FeedReader(const FeedOptions& options, std::size_t replica_count, FeedCallback callback);

  void set_nodes(const std::vector<FeedNode>& nodes, TimePoint now) { cluster_.set_nodes(nodes, now); }
  // After the connection to a node has ended: starts the stream of the next one.
  void open_channel(const std::string& node_name);
  FrameChannel& get_channel(const std::string& node_name) { return cluster_.get_channel(node_name); }
  // Handles the input of that node's channel. Returns false if it is invalid.
  bool read_replies(const std::string& node_name, TimePoint now);
  // Delivers the records that are ready, and writes requests to the channels. Returns whether the cursor
  // moved.
  bool advance_time(TimePoint now);

  const FeedCursor& get_cursor() const { return cursor_; }
  FeedStatus get_status() const;
  bool is_caught_up() const { return status_.is_caught_up; }
  // The nodes whose channels have been used since the last call.
  std::set<std::string> take_used_channels() { return cluster_.take_used_channels(); }
  std::vector<std::string> list_unreachable_nodes() const { return cluster_.list_unreachable_nodes(); }

 private:
  // A log that has not been delivered to its end.
  struct ActiveLog {
    LogFetcher fetcher;
    LogFetcher scanner;  // Runs ahead of a full `fetcher` up to `resolution_index`, and keeps no entry.
    bool is_replicated = true;
    // What it must have fetched or scanned before `resolution_round_` resolves an unknown predecessor.
    std::uint64_t resolution_index = 0;
    std::uint64_t generation = 0;               // The newest when `catch_up_index` was set.
    std::uint64_t catch_up_index = UINT64_MAX;  // The entries saved before the start are before it.
    std::uint64_t backlog_end_index = 0;        // The committed index when the log was first seen.
    std::optional<SystemTime> backlog_time;  // Of the last delivered entry, while others are known to follow.
  };
  using Continuity = StreamTracker::Continuity;

  ActiveLog& activate_log(Incarnation id);
  void handle_inventory(const std::string& node_name, const Inventory& inventory);
  void handle_read_reply(const std::string& node_name, ReadReply reply);

  // These three return whether they made progress.
  bool deliver_ready_entries();
  bool skip_unknown_log(Incarnation id, const FetchedEntry& dependent_entry);
  bool resolve_unknown_predecessor();
  void request_entries(Incarnation id, ActiveLog& log, TimePoint now);
  bool try_deliver_entry(Incarnation id, ActiveLog& log);
  void deliver_in_time_order();
  bool is_backlog_pending(Incarnation id, const ActiveLog& log) const;
  bool has_reached_end(Incarnation id) const;
  void deliver_entry(Incarnation id, ActiveLog& log);
  void skip_missing_range(Incarnation id, ActiveLog& log);
  // Nothing waits for the log any more, also after a restart from the cursor. It is still read if it
  // reappears.
  void abandon_log(Incarnation id);
  bool is_abandoned(Incarnation id) const {
    return cursor_.positions.at(id).committed_position == UINT64_MAX;
  }

  const Dependency* find_unmet_dependency(const FetchedEntry& entry) const;
  bool awaits_other_entries(const FetchedEntry& entry) const;
  Continuity get_continuity(const ActiveLog& log) const;
  bool is_selected(const SelectedRecord& record) const;
  bool may_skip(bool is_expired) const;
  bool has_fetched_round(std::uint64_t round);

  std::optional<InventoryRequest::Extension> measure_progress();
  void update_catch_up();
  std::optional<std::string> describe_blocker(Incarnation id, const ActiveLog& log) const;

  const Subscription subscription_;
  const bool skips_missing_records_;
  const bool has_initial_cursor_;
  const FeedCallback callback_;
  const std::function<void(const SessionEvent&)> event_callback_;
  ClusterView cluster_;
  FeedCursor cursor_;
  std::map<Incarnation, ActiveLog> logs_;
  // Those that have buffered entries or new input. The others need attention only once per poll interval.
  std::map<Incarnation, ActiveLog*> due_logs_;
  TimePoint poll_time_ = TimePoint::min();
  bool had_initial_inventories_ = false;
  bool is_catch_up_check_due_ = false;
  std::optional<StreamTracker> streams_;  // While an active log is not replicated, or may_skip() holds.
  std::uint64_t resolution_round_ = 0;
  FeedStatus status_;  // Without its lists.
};

}  // namespace hst::feed
