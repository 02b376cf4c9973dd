// Everything that a DeliveryLog needs from the operating system, so that a simulator can replace it.
// Every failure throws Error with ErrorKind::kStorage.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "hst/types.h"

namespace hst {

using SystemTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// Survives a rename and a reboot, and differs in every copy of the file.
struct FileIdentity {
  std::uint64_t inode = 0;
  SystemTime birth_time;

  bool operator==(const FileIdentity&) const = default;
};

struct FileStatus {
  std::uint64_t size = 0;
  FileIdentity identity;
  SystemTime change_time;            // ctime, which a program that restores the file cannot set.
  bool is_last_change_write = true;  // mtime equals ctime.
};

// A file that is open with O_DIRECT, or that has no device.
struct DirectDescriptor {
  int value = -1;
  bool is_in_memory = false;  // A write cannot block, and needs no sync.
};

class LogFile {
 public:
  virtual ~LogFile() = default;
  virtual FileStatus get_status() const = 0;
  // Returns less than buffer.size() only at the end of the file.
  virtual std::size_t read_at(std::uint64_t offset, MutableByteView buffer) const = 0;
  // Until sync_data() returns, a power loss keeps any subset of the written 512-byte sectors, and can destroy
  // a block of LogFileSystem::get_block_size() that contains one.
  virtual void write_at(std::uint64_t offset, ByteView bytes) = 0;
  virtual void sync_data() = 0;
  // Makes later reads come from the device: after a failed sync, the cache has bytes that the device lacks.
  virtual void drop_cache() = 0;
  // A hint for an empty file: this object will read nothing and write only whole blocks, the first one
  // included.
  virtual void bypass_cache() {}
  // A CommitWorker may write to the result in place of write_at() and sync_data(). If there is one,
  // lock_suffix() and LogFileSystem::find_inode() must not wait for a device.
  virtual std::optional<DirectDescriptor> find_direct_descriptor() const { return std::nullopt; }

  // Tells readers that the bytes from `offset` on are not committed, until this object is destroyed. `offset`
  // never decreases.
  virtual void lock_suffix(std::uint64_t offset) = 0;
  // The `offset` of the suffix that another object, in any process, has locked.
  virtual std::optional<std::uint64_t> find_locked_suffix() const = 0;
};

// A thread, or a simulator's substitute, that runs one function repeatedly. The destructor stops it.
class LogWorker {
 public:
  // Returns the delay after which it runs again without wake(), or Duration::max(). A step that returns zero
  // has left writes for the next step to sync, so a simulator lets the duration of a sync pass between them.
  using Step = std::function<Duration()>;

  virtual ~LogWorker() = default;
  // Makes a step start after this call has started. Any thread may call it.
  virtual void wake() = 0;
  // Returns when no wake() is outstanding and the last step has returned a positive delay.
  virtual void wait_until_idle() = 0;
  // Waits for a running step. No step starts afterwards, and wake() has no effect.
  virtual void stop_steps() = 0;
};

// A worker whose steps run on an event loop unless they ask for a thread, and that writes
// asynchronously. Only its steps call these functions.
class CommitWorker : public LogWorker {
 public:
  // The loop copies and checksums this much in about 0.1 ms.
  static constexpr std::size_t kMaxWriteSize = std::size_t{256} << 10;

  // Returns whether the running step may block. If not, it must return zero, and the next one may.
  [[nodiscard]] virtual bool request_blocking_step() = 0;
  // Starts a durable write of whole blocks, at most kMaxWriteSize. The step must then return zero, and the
  // next one starts when the write has ended.
  virtual void start_write(DirectDescriptor descriptor, std::uint64_t offset, ByteView bytes) = 0;
  // Of that write: the number of durable bytes, or a negated errno value.
  virtual int get_write_result() const = 0;
};

// One directory of files. Its workers call it concurrently.
class LogFileSystem {
 public:
  static constexpr const char* kLockFileName = "lock";
  static constexpr std::size_t kDefaultBlockSize = 4096;

  virtual ~LogFileSystem() = default;

  // Creates the directory if necessary, and locks it until the result is destroyed. Throws if it is locked.
  // It precedes every change to the directory. Readers open the result as `kLockFileName`.
  virtual std::unique_ptr<LogFile> lock_directory() = 0;
  virtual bool is_locked() const = 0;
  virtual std::string get_path() const = 0;
  // The physical block of the device, which an interrupted write can destroy: a multiple of 512 bytes.
  virtual std::size_t get_block_size() const { return kDefaultBlockSize; }

  virtual std::vector<std::string> list_files() const = 0;
  // Opens for reading and syncing. Returns null if neither the directory nor its archive has the file.
  virtual std::unique_ptr<LogFile> open_file(const std::string& name) = 0;
  // Creates an empty file, in place of any file of that name.
  virtual std::unique_ptr<LogFile> create_file(const std::string& name) = 0;
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  // Succeeds if the file does not exist.
  virtual void remove_file(const std::string& name) = 0;
  // Removes a file that retention no longer needs, or moves it to an archive.
  virtual void expire_file(const std::string& name) { remove_file(name); }
  // If there is an archive, durably adds a file whose replacement lacks expired entries. The file keeps its
  // name.
  virtual void archive_file(const std::string& /*name*/) {}
  virtual std::vector<std::string> list_archived_files() const { return {}; }
  virtual bool has_archive() const { return false; }
  // Makes every earlier creation, rename and removal durable.
  virtual void sync_directory() = 0;
  // The inode that the directory's path and `name` lead to now, also if the directory was replaced.
  virtual std::optional<std::uint64_t> find_inode(const std::string& name) const = 0;
  // The free space, in bytes.
  virtual std::uint64_t get_available_size() const = 0;

  // `step` first runs after LogWorker::wake(), and does not throw.
  virtual std::unique_ptr<LogWorker> create_worker(LogWorker::Step step) = 0;
  // Likewise, for work that yields the CPU and the disk to commits.
  virtual std::unique_ptr<LogWorker> create_background_worker(LogWorker::Step step) {
    return create_worker(std::move(step));
  }
  // The clock of FileStatus::change_time.
  virtual SystemTime get_time() const = 0;
  virtual std::uint64_t generate_random() = 0;
};

// The real directory `path`, which need not exist yet. `archive_path` is
// DeliveryLogConfig::archive_directory.
std::unique_ptr<LogFileSystem> make_posix_file_system(const std::string& path,
                                                      const std::string& archive_path = {});

// Decorates `file_system`: each sync of a file or of the directory first calls `before_sync`, on the thread
// that syncs. It may count the sync, delay it, or fail it by throwing Error. While `is_active` is set and
// returns false, commits may use a CommitWorker's durable writes, which are not intercepted.
std::unique_ptr<LogFileSystem> intercept_syncs(std::unique_ptr<LogFileSystem> file_system,
                                               std::function<void()> before_sync,
                                               std::function<bool()> is_active = {});

}  // namespace hst
