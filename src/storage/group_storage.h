// The physical log of a node with replication: the entries and votes of all its groups share each sync.
#pragma once

#include <optional>
#include <string>

#include "hst/delivery_log.h"
#include "storage/chunks/chunk_store.h"
#include "storage/physical_log.h"

namespace hst::storage {

// Not thread-safe. Only the constructor, flush_changes() and the destructor wait for the disk, and only the
// constructor throws. A crash, and the destructor too, keeps a prefix of the submissions, each whole.
class GroupStorage {
 public:
  // Locks and recovers the directory, and makes a new incarnation durable. `file_system` and `cache` must
  // outlive this object. Only calls of get_source()'s result use `cache`.
  GroupStorage(LogFileSystem& file_system, const DeliveryLogConfig& config, std::string node_name,
               const EntryCache& cache);

  Incarnation get_incarnation() const { return log_.get_incarnation(); }
  // For BasicEntry::time.
  SystemTime get_time() const { return file_system_.get_time(); }
  // In ascending order of `id`. They remain open.
  std::vector<RecoveredGeneration> take_recovered_generations() { return std::exchange(generations_, {}); }
  // The parts of each log's last complete pass. A pass with an unreadable part is absent.
  std::map<Incarnation, std::vector<Bytes>> take_recovered_passes() {
    return std::exchange(recovered_passes_, {});
  }
  const std::vector<std::string>& get_recovery_warnings() const { return log_.get_recovery_warnings(); }
  // As of the start of this process, which is its last.
  const DiskHistory& get_disk_history() const { return log_.get_disk_history(); }
  // For an earlier incarnation that wrote this directory without replication. kUnknown for any other.
  DeliveryAnswer find_unreplicated_delivery(const OwnershipId& ownership,
                                            DeliveryStore::ObservedPositions positions);

  // Precedes the other calls for `id`. The owner's node is the first of `member_names`.
  void open_generation(GenerationId id, std::uint64_t begin_index,
                       const std::vector<std::string>& member_names);
  // Replaces the generation's opaque state: members, term, vote. Each segment repeats it, so it is small.
  void save_state(GenerationId id, ByteView state);
  // Discards the generation's entries from `index` on, and appends a copy of `entry`. It leaves no gap.
  void append_entry(GenerationId id, std::uint64_t index, const EntryView& entry);
  // Recovery returns `id` from `end_index` on. Requires a mark_committed() for the entries before it.
  void release_entries(GenerationId id, std::uint64_t end_index);

  // A pass is a sequence of opaque parts. This discards an incomplete pass of `log`.
  void begin_pass(Incarnation log);
  void append_pass_part(Incarnation log, ByteView part);
  // The pass replaces the previous one of `log`.
  void end_pass(Incarnation log);
  void release_passes(Incarnation log);

  // Starts to sync the changes so far, and returns the durable position from which on they are durable.
  std::uint64_t submit_changes();

  // The next four need no submit_changes(). They share the next sync, or get their own after a short delay.
  // The entries of `id` before `end_index` are committed, and the generation is known to be part of its log.
  void mark_committed(GenerationId id, std::uint64_t end_index);
  // The log's last entry, before `end_index`, is committed.
  void mark_sealed(Incarnation log, std::uint64_t end_index);
  // That entry has `position`, and records no loss.
  void save_end_position(Incarnation log, std::uint64_t position);
  // Recovery no longer returns `id`. Its committed entries stay, for the feed and for repair.
  void release_generation(GenerationId id);

  // For repair. What another holder knows of a log; like mark_committed(), it needs no submit_changes().
  void add_log_facts(Incarnation log, const std::vector<std::string>& holder_names, std::uint64_t end_index,
                     std::uint64_t expired_index = 0);
  // Like mark_committed(), it needs no submit_changes(). The catalog has it once it is durable.
  void save_peer_history(const PeerHistory& history);
  // For repair. A committed entry, after add_log_facts() for its log.
  void append_copy(GenerationId id, std::uint64_t index, const EntryView& entry);
  // For repair. Whether a log was sealed or got other members since the previous call.
  bool take_group_change() { return std::exchange(has_group_changed_, false); }
  // For repair. Whether the log exceeds retention_size.
  bool has_excess_segments() const { return log_.has_excess_segments(); }
  // For a drain. Whether the entries of a released generation are not among the closed ranges yet.
  bool has_pending_release() const {
    return !log_.has_failed() && get_durable_position() < release_position_;
  }
  const Catalog& get_catalog() { return log_.get_catalog(); }
  // For repair. The first entry of `log` that was stored here within retention_age, or UINT64_MAX.
  std::uint64_t find_recent_index(Incarnation log, bool includes_copies) {
    return get_catalog().find_first_index_after(log, log_.get_last_aged_number(), includes_copies);
  }
  // For repair. The entries of `log` before it exceed retention_age even if this node's clock has stepped
  // once.
  std::uint64_t find_proven_old_end_index(Incarnation log) {
    return get_catalog().find_first_index_after(log, log_.get_last_twice_aged_number(),
                                                /*includes_copies=*/true);
  }
  // For repair. Lets the entries of `log` before `index` expire for their age.
  void set_consent_index(Incarnation log, std::uint64_t index) {
    log_.get_catalog().set_consent_index(log, index);
  }
  // For repair. See Catalog::confirm_age().
  void confirm_age(Incarnation log, std::uint64_t index) { log_.get_catalog().confirm_age(log, index); }
  // For repair. See ExpiryMark::due_time.
  SystemTime get_expiry_time() const { return log_.get_expiry_time(); }
  const std::string& get_node_name() const { return node_name_; }

  // Never decreases, and stops at a failure.
  std::uint64_t get_durable_position() const { return log_.get_durable_position(); }
  // Set for good once a write or a sync has failed, or the unsynced changes have exceeded their bound. Later
  // changes are discarded. It is cheap while there is no failure.
  std::optional<std::string> get_failure() const;
  // An open generation that keeps retention from removing a segment. The caller appends all its entries
  // again, from its `begin_index` on and in one submission, or releases it. If is_pass(), the caller writes
  // a new pass. It is cheap while there is none.
  std::optional<GenerationId> poll_rewrite_request();
  // Called on any thread when one of the three functions above, or a read, has a new result. An empty
  // `callback` ends the calls: none is running when this returns.
  void set_progress_callback(std::function<void()> callback);

  // For a clean stop: waits until all changes are durable, or have failed.
  void flush_changes();

  LogStatistics get_statistics() const { return log_.get_statistics(); }
  std::optional<RunningCommit> find_running_commit() const { return log_.find_running_commit(); }
  // The durations of the syncs since the previous call.
  std::vector<Duration> take_sync_durations() { return log_.take_sync_durations(); }
  // The catalog of the committed ranges that this node holds, and asynchronous reads of them.
  LogSource& get_source() { return log_.get_source(); }
  // The history of the logs. Its results cause the progress callback too.
  ChunkStore& get_chunks() { return chunks_; }

 private:
  struct Passes {
    std::optional<GenerationId> complete;
    std::optional<GenerationId> running;
    std::uint64_t part_count = 0;  // Of `running`.
  };

  void recover_pass(RecoveredGeneration pass);
  void release_pass(std::optional<GenerationId>& pass);
  LogItem publish_log_facts(Incarnation log, const std::vector<std::string>& holder_names,
                            std::uint64_t end_index, std::uint64_t expired_index);
  void append_lazy_item(const auto& item);
  std::uint64_t submit_open_batch(Urgency urgency);

  LogFileSystem& file_system_;
  const std::string node_name_;
  PhysicalLog log_;
  ChunkStore chunks_;
  std::vector<RecoveredGeneration> generations_;
  std::map<Incarnation, std::vector<Bytes>> recovered_passes_;
  std::map<Incarnation, Passes> passes_;
  std::uint64_t next_pass_number_ = GenerationId::kFirstPassNumber;
  BatchBuffer open_batch_;
  std::uint64_t submitted_position_;
  std::uint64_t release_position_ = 0;  // Of the last release. UINT64_MAX until that is submitted.
  std::vector<GenerationId> rewrite_requests_;
  std::map<GenerationId, std::vector<std::string>>
      member_names_;  // Of the generations opened and not released.
  bool has_group_changed_ = false;
};

}  // namespace hst::storage
