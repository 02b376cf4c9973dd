// A node's chunks: those on its disk, and the open one of each log, which is in memory.
#pragma once

#include <deque>
#include <future>

#include "hst/delivery_log.h"
#include "storage/chunks/chunk_boundary.h"
#include "storage/chunks/chunk_catalog.h"
#include "storage/chunks/chunk_file_worker.h"
#include "storage/chunks/chunk_writer.h"

namespace hst::storage {

// The owner appends a MarkCommand when the open chunk has this size, or a record of this age.
struct ChunkLimits {
  std::uint64_t size = std::uint64_t{4} << 20;
  Duration age = std::chrono::seconds{60};
};
// Retention removes whole chunks, so one must be a small part of what it keeps.
ChunkLimits select_chunk_limits(const DeliveryLogConfig& config);

// One thread calls it. Only the constructor, flush_changes() and the destructor wait for the disk, and only
// the constructor throws. Two background workers do the file work: one changes the directory, one reads.
class ChunkStore {
 public:
  // The caller has locked the directory. `progress_callback` runs on any thread when poll_results() has
  // work, or a read has finished.
  ChunkStore(LogFileSystem& file_system, ChunkLimits limits, std::function<void()> progress_callback);

  // Updates the catalog and the required indexes, and calls the listener. It is cheap without results.
  void poll_results();
  void set_listener(std::function<void(const ChunkEvent&)> listener) { listener_ = std::move(listener); }
  // Set for good once the chunks that wait for the disk exceed 1 GiB. Until then, failed writes are repeated.
  const std::optional<std::string>& get_failure() const { return failure_; }
  // Waits until the workers have finished all requests or one has failed, and polls the results.
  void flush_changes();

  // --- Writing ---

  // Adds a committed entry, up to and including the log's first seal. It ignores an entry that it has. After
  // a start, pass every entry from the last required index on. If entries are skipped, the open chunk ends
  // before them, so its bounds differ from those of other holders.
  void append_entry(GenerationId generation, const std::string& owner_name, std::uint64_t index,
                    const EntryView& entry);
  // Ends the open chunk, because this node has left the log's group before a boundary.
  void close_log(Incarnation log);
  // The first appended entry that no synced chunk has, or UINT64_MAX. The journal must keep the entries from
  // there on, and those that were not appended yet.
  std::uint64_t get_required_index(Incarnation log) const;
  // For the log's owner: whether it must append a MarkCommand now, which would get `next_index`.
  bool poll_mark(Incarnation id, std::uint64_t next_index);
  // Makes a mark due if the open chunk has an entry before `end_index`.
  void request_mark(Incarnation log, std::uint64_t end_index);

  // --- Files ---

  // The synced chunks that have failed no check.
  const ChunkCatalog& get_catalog() const { return files_.intact; }
  const ChunkCatalog& get_damaged_catalog() const { return files_.damaged; }
  // Up to `max_size` bytes of the chunk's file, unverified. Empty if they are unreadable.
  std::future<Bytes> start_file_read(const ChunkInfo& chunk, std::uint64_t offset, std::size_t max_size);
  // Verifies that `file` is `chunk`, and stores it. kAdded or kRejected follows. It replaces a damaged copy.
  void install_chunk(const ChunkInfo& chunk, Bytes file);
  // Reads the whole file soon, as after a peer has rejected it. kDamaged follows if it fails.
  void verify_chunk(const ChunkInfo& chunk);
  // For a copy that other nodes hold. It leaves the catalogs at once, and the archive does not get it.
  void remove_chunk(const ChunkInfo& chunk);
  // Expires the log's chunks that end at or before `index`, also later ones: they leave the catalogs at once,
  // and move to the archive if there is one. A floor is durable, and never decreases.
  void set_floor(Incarnation log, std::uint64_t index);
  std::uint64_t get_floor(Incarnation log) const;
  const std::map<Incarnation, std::uint64_t>& get_floors() const { return files_.floors; }

  // --- Reading ---

  // The entries in memory and in chunks, except those of damaged blocks that a read has found.
  IndexSet get_indexes(Incarnation log) const;
  // Of the log's first entry here, or zero.
  std::uint64_t get_first_generation(Incarnation log) const;
  // The logs whose get_indexes() has changed, other than by an append to an open chunk, since the call that
  // left `version`. With zero, the result has all logs. Its cost follows its size.
  std::vector<Incarnation> list_changed_logs(std::uint64_t& version) const;
  // The newest max_time of the chunks that this process has expired, or zero.
  SystemTime get_expired_time() const { return expired_time_; }
  // Reads about kChunkReadSize of the entries from `index` on, and returns convert(entries). Entries from a
  // file are converted on the worker, and are empty if the first is unreadable. Empty if `index` is not held.
  template <typename Convert>
  auto start_read(Incarnation log, std::uint64_t index, Convert convert)
      -> std::optional<std::future<std::invoke_result_t<Convert, ChunkEntries>>> {
    if (!get_indexes(log).contains(index)) return std::nullopt;
    using Task = std::packaged_task<std::invoke_result_t<Convert, ChunkEntries>(ChunkEntries)>;
    const auto task = std::make_shared<Task>(std::move(convert));
    auto result = task->get_future();
    request_entries(log, index, [task](ChunkEntries entries) { (*task)(std::move(entries)); });
    return result;
  }

 private:
  // A log that has an open chunk, or chunks that wait for the disk.
  struct OpenLog {
    std::uint64_t next_index = 0;
    std::shared_ptr<ChunkWriter> open_chunk;
    std::optional<SystemTime> first_record_time;  // When `open_chunk` got it, by this node's clock.
    std::uint64_t mark_end_index = 0;             // Follows the last mark of poll_mark().
    std::uint64_t requested_end_index = 0;        // Of request_mark().
    std::deque<std::shared_ptr<const ChunkWriter>> unwritten_chunks;
  };

  void append_to_open_chunk(OpenLog& log, const EntryView& entry);
  void submit_open_chunk(OpenLog& log);
  void handle_added_chunk(const ChunkInfo& chunk);
  // Returns whether the chunk was intact until now.
  bool handle_damaged_chunk(const ChunkEvent& event);
  void expire_chunks(Incarnation log);
  void post_event(const ChunkEvent& event);
  void mark_changed(Incarnation log);
  void request_entries(Incarnation log, std::uint64_t index, std::function<void(ChunkEntries)> callback);
  void submit_read(std::function<void()> read);
  std::vector<const ChunkWriter*> list_memory_chunks(Incarnation log) const;
  // These run on the read worker.
  Duration run_reads();
  ChunkEntries read_file_entries(const ChunkInfo& chunk, std::uint64_t index);
  void check_file(const ChunkInfo& chunk);

  LogFileSystem& file_system_;
  const ChunkLimits limits_;
  const std::function<void()> progress_callback_;
  std::function<void(const ChunkEvent&)> listener_;
  ChunkFiles files_;
  std::map<Incarnation, OpenLog> open_logs_;
  std::map<Incarnation, IndexSet> unreadable_indexes_;  // In files_.damaged.
  // The last change of each log, in both directions.
  std::map<std::uint64_t, Incarnation> changed_logs_;
  std::map<Incarnation, std::uint64_t> change_versions_;
  SystemTime expired_time_;
  std::uint64_t unwritten_size_ = 0;
  std::optional<std::string> failure_;
  Mailbox<ChunkEvent> events_;
  Mailbox<std::function<void()>> reads_;
  // Last, so that they stop first.
  ChunkFileWorker file_worker_;
  const std::unique_ptr<LogWorker> read_worker_;
};

template <typename Result>
bool is_ready(const std::future<Result>& result) {
  return result.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace hst::storage
