// Makes a node's chunks agree with the records of their spans: docs/internals/spans.md.
#pragma once

#include <set>

#include "log_repair/chunk_fetcher.h"
#include "log_repair/chunk_sender.h"

namespace hst::storage {

// The node's log groups and disk, as a ChunkKeeper sees them.
class ChunkHost : public TransferNetwork {
 public:
  struct OpenGeneration {
    std::uint64_t begin_index = 0;
    std::uint64_t applied_end_index = 0;  // The ChunkStore has been given no later entry.
  };

  // Empty unless this node is a member of that log, and has not applied its seal.
  virtual std::optional<OpenGeneration> find_open_generation(Incarnation log) const = 0;
  // The last members that this node knows of, the owner first. It may be empty.
  virtual std::vector<std::string> list_log_members(Incarnation log) const = 0;
  virtual std::uint64_t get_journal_size() const = 0;
  virtual bool is_disk_failed() const = 0;

 protected:
  ~ChunkHost() = default;
};

struct ChunkKeeperConfig {
  std::string node_name;
  Incarnation own_log;
  std::size_t replica_count = 3;
  Duration repair_delay = std::chrono::minutes{10};
  Duration retention_age = Duration::max();
  std::uint64_t retention_size = UINT64_MAX;
};

// It reports the chunks that have no record and the entries that it lacks, fetches those, and unlinks what
// the records have released. Its work follows the logs that change.
class ChunkKeeper {
 public:
  // The references must outlive the keeper, which becomes the listener of `store`.
  ChunkKeeper(ChunkKeeperConfig config, LogFileSystem& file_system, ChunkStore& store,
              SpanRecordStore& records, ChunkHost& host);
  ChunkKeeper(const ChunkKeeper&) = delete;
  ChunkKeeper& operator=(const ChunkKeeper&) = delete;

  // Call it before the store gets an entry of that generation. The owner is the first member.
  void set_members(GenerationId generation, std::vector<std::string> member_names);
  void handle_message(const std::string& node_name, ByteView message, TimePoint now);
  void handle_reconnection(const std::string& node_name) { fetcher_.handle_reconnection(node_name); }
  // Also call it after the store's progress callback, and when the records have an update. It is cheap while
  // nothing is due. `is_tick` must be true several times per second.
  void advance_time(TimePoint now, bool is_tick);
  TimePoint get_next_deadline() const;

  // For a draining node: whether the records of a verified term cover all its closed entries, and name it as
  // the holder of none.
  bool are_copies_replaced() const;
  // How many entries that still waits for.
  std::uint64_t count_unreplaced_entries() const;
  std::uint64_t get_sent_size() const { return sender_.get_sent_size(); }
  // Those of the controller's status, and those of which this node lacks entries or has unrecorded closed
  // ones.
  std::set<Incarnation> list_under_replicated_logs() const;

 private:
  // What the next report says about a log.
  struct LogReport {
    IndexSet missing_indexes;
    IndexSet awaited_indexes;  // Those of them that this node should fetch or write.
    IndexSet unwritten_indexes;
    std::vector<UnrecordedSpan> unrecorded_spans;
    std::uint64_t unrecorded_floor = 0;
  };
  // A log that this process has written chunks of, and may still.
  struct WrittenLog {
    std::map<std::uint64_t, std::vector<std::string>> member_names;  // By generation.
    std::uint64_t open_size = 0;  // Of the chunks that await their span's end.
    std::uint64_t fetch_end_index =
        0;  // The earlier missing entries are overdue, even if they are unwritten.
    std::uint64_t next_fetch_end_index = 0;
    TimePoint next_fetch_time;
    // These tell whether a tick must examine the log.
    std::optional<std::uint64_t> begin_index;
    std::uint64_t write_index = 0;
    std::optional<SystemTime> oldest_open_time;
  };

  void apply_update(const SpanUpdate& update);
  void mark_written_logs();
  void examine_log(Incarnation log, TimePoint now);
  void remove_released_chunks(Incarnation log, const HeldSpans& spans);
  std::vector<UnrecordedSpan> list_unrecorded_spans(Incarnation log, const HeldSpans& spans);
  // This node has written all earlier entries of the log that it ever will.
  std::uint64_t get_write_index(Incarnation log) const;
  bool has_unwritten_closed_entries(Incarnation log) const;
  bool is_span_overdue(SystemTime oldest_time) const;
  HolderReport make_report() const;
  void submit_report_if_changed(TimePoint now);

  const ChunkKeeperConfig config_;
  LogFileSystem& file_system_;
  ChunkStore& store_;
  SpanRecordStore& records_;
  ChunkHost& host_;
  ChunkSender sender_{store_, host_};
  ChunkFetcher fetcher_{store_, host_, config_.own_log.get_value()};

  std::map<Incarnation, HeldSpans> spans_;
  std::set<Incarnation> holder_logs_;  // Those with fetched_indexes.
  std::map<Incarnation, WrittenLog> written_logs_;
  std::map<Incarnation, LogReport> log_reports_;  // Omits the empty ones.
  std::set<Incarnation> marked_logs_;             // To be examined.
  std::set<Incarnation> unsaved_logs_;            // Their last changes are not on the disk.
  std::vector<ChunkEvent> events_;
  bool has_view_ = false;
  bool is_view_saved_ = true;
  bool is_report_due_ = false;
  HolderReport last_report_;
  TimePoint last_report_time_;
};

}  // namespace hst::storage
