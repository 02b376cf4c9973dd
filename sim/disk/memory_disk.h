// A deterministic in-memory directory with a page cache and fault injection, for running the real
// DeliveryLog.
//
// To kill a process, destroy its log: unsynced writes stay in the cache. For a power loss, then call
// lose_power().
#pragma once

#include <map>
#include <optional>
#include <random>

#include "hst/log_file_system.h"
#include "sim/disk/worker_scheduler.h"

namespace hst::sim {

class MemoryDisk final : public LogFileSystem {
 public:
  struct FileImage {
    Bytes bytes;
    FileIdentity identity;
    SystemTime change_time;
  };
  // Data beside the log's files, which snapshots include. No other fault affects it.
  struct Attachment {
    virtual ~Attachment() = default;
    virtual std::shared_ptr<Attachment> copy_attachment() const = 0;
  };
  struct Snapshot : std::map<std::string, FileImage> {
    using map::map;
    std::shared_ptr<const Attachment> attachment;
  };

  enum class RestoreMode : std::uint8_t {
    kCopy,        // Replaces the directory with new files. The log always detects it.
    kInPlace,     // Overwrites existing files. The log detects it if the snapshot is over a second old.
    kBlockLevel,  // Restores metadata too. Only ObservedPositions::last can expose it.
  };
  enum class Corruption : std::uint8_t {
    kFlipBit,
    kZeroSector,
    kRandomizeSector,
    kTruncateFile,
    kRemoveFile
  };

  // `seed` determines the incarnations and every fault, so each disk needs its own. `clock` is virtual time.
  explicit MemoryDisk(std::uint64_t seed, std::function<TimePoint()> clock = [] { return TimePoint{}; });
  MemoryDisk(const MemoryDisk&) = delete;
  MemoryDisk& operator=(const MemoryDisk&) = delete;

  // Lets `operation_count` more modifying calls succeed; a commit is a write and a sync. The next call
  // throws, a write after storing some leading sectors, and so do all later ones until clear_faults().
  void crash_after(std::uint64_t operation_count) { operations_until_crash_ = operation_count; }
  // As on Linux, the sectors that the failed sync did not store stay readable and are never written again.
  void fail_next_sync() { is_sync_failing_ = true; }
  // While the disk is full, a write that extends a file throws.
  void set_full(bool is_full) { is_full_ = is_full; }
  // Cancels the three faults above.
  void clear_faults();
  // Every later read that includes the byte at `offset` of the file `name` throws, as at a bad sector.
  void fail_reads_at(const std::string& name, std::uint64_t offset);

  // The physical block size that later logs are told. The default, one sector, keeps their files small.
  void set_block_size(std::size_t size) { block_size_ = size; }
  // Shifts get_time(), but no timer.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }

  // A log's workers run inside the call that wakes them, and syncs take no time, until this is called. Then
  // they run only in run_due_workers() and in blocking calls. A batch is written when its worker is free, and
  // synced one `sync_delay` later. An empty function restores the default.
  void set_sync_delay(std::function<Duration()> sync_delay) {
    scheduler_.set_sync_delay(std::move(sync_delay));
  }
  // Timers, such as that of idle retention, need these two in either mode.
  TimePoint get_next_deadline() const { return scheduler_.get_next_deadline(); }
  void run_due_workers() { scheduler_.run_due_workers(); }
  // `callback` runs when get_next_deadline() may have become earlier. It must not run the workers.
  void set_wakeup_callback(std::function<void()> callback) {
    scheduler_.set_wakeup_callback(std::move(callback));
  }

  // The remaining faults require that no log is open.
  // Keeps a random subset of the unsynced sectors and directory changes.
  void lose_power();
  // Like lose_power(), but also fills one aligned block of `block_size` bytes that has an unsynced sector
  // with random bytes, as a device does that loses power while it rewrites a physical block.
  void lose_power_within_block(std::size_t block_size);
  // Makes the next lose_power() keep none of the sectors that are unsynced now.
  void discard_unsynced_sectors();
  // Damages a random position of a random non-empty file, if there is one.
  void corrupt_random_file(Corruption corruption);
  void erase_files() { restore_snapshot({}); }
  void restore_snapshot(const Snapshot& snapshot, RestoreMode mode = RestoreMode::kCopy);

  // What a reader would see now. A log may be open.
  Snapshot take_snapshot() const;
  std::shared_ptr<Attachment>& get_attachment() { return attachment_; }

  std::unique_ptr<LogFile> lock_directory() override;
  bool is_locked() const override { return !lock_.expired(); }
  std::string get_path() const override { return "memory"; }
  std::size_t get_block_size() const override { return block_size_; }
  std::vector<std::string> list_files() const override;
  std::unique_ptr<LogFile> open_file(const std::string& name) override;
  std::unique_ptr<LogFile> create_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void sync_directory() override;
  std::optional<std::uint64_t> find_inode(const std::string& name) const override;
  std::uint64_t get_available_size() const override { return is_full_ ? 0 : std::uint64_t{1} << 40; }
  std::unique_ptr<LogWorker> create_worker(LogWorker::Step step) override {
    return scheduler_.create_worker(std::move(step));
  }
  SystemTime get_time() const override { return SystemTime{clock_().time_since_epoch() + clock_offset_}; }
  std::uint64_t generate_random() override { return random_(); }

 private:
  struct Inode;
  class File;
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  std::shared_ptr<Inode> create_inode();
  // Counts one modifying call, or throws if the process has crashed.
  void begin_operation();
  void store_random_sectors(Inode& inode);

  std::mt19937_64 random_;
  std::function<TimePoint()> clock_;
  WorkerScheduler scheduler_{clock_};
  Entries entries_;
  Entries durable_entries_;
  std::shared_ptr<Attachment> attachment_;
  std::weak_ptr<Inode> lock_;
  std::size_t block_size_ = 512;
  Duration clock_offset_{};
  std::uint64_t inode_count_ = 0;
  std::optional<std::uint64_t> operations_until_crash_;
  bool has_crashed_ = false;
  bool is_sync_failing_ = false;
  bool is_full_ = false;
};

}  // namespace hst::sim
