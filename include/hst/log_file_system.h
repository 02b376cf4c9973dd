// Everything that a DeliveryLog needs from the operating system, so that a simulator can replace it.
// Every failure throws Error with ErrorKind::kStorage.
#pragma once

#include <future>
#include <memory>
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

class LogFile {
 public:
  virtual ~LogFile() = default;
  virtual FileStatus get_status() const = 0;
  // Returns less than buffer.size() only at the end of the file.
  virtual std::size_t read_at(std::uint64_t offset, MutableByteView buffer) const = 0;
  // Until sync_data() returns, a power loss keeps any subset of the written 512-byte sectors.
  virtual void write_at(std::uint64_t offset, ByteView bytes) = 0;
  virtual void sync_data() = 0;
  // Makes later reads come from the device: after a failed sync, the cache has bytes that the device lacks.
  virtual void drop_cache() = 0;
};

// One directory of files.
class LogFileSystem {
 public:
  virtual ~LogFileSystem() = default;

  // Creates the directory if necessary, and locks it until the result is destroyed. Throws if it is locked.
  virtual std::unique_ptr<LogFile> lock_directory() = 0;
  virtual bool is_locked() const = 0;
  virtual std::string get_path() const = 0;

  virtual std::vector<std::string> list_files() const = 0;
  // Opens for reading and syncing. Returns null if the file does not exist.
  virtual std::unique_ptr<LogFile> open_file(const std::string& name) = 0;
  // Creates an empty file, in place of any file of that name.
  virtual std::unique_ptr<LogFile> create_file(const std::string& name) = 0;
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  // Succeeds if the file does not exist.
  virtual void remove_file(const std::string& name) = 0;
  // Removes a file that retention no longer needs, or moves it to an archive.
  virtual void expire_file(const std::string& name) { remove_file(name); }
  virtual std::vector<std::string> list_archived_files() const { return {}; }
  // Makes every earlier creation, rename and removal durable.
  virtual void sync_directory() = 0;

  // Runs `task`, which calls this object, on another thread or before returning.
  virtual std::future<void> start_task(std::function<void()> task) = 0;
  // The clock of FileStatus::change_time.
  virtual SystemTime get_time() const = 0;
  virtual std::uint64_t generate_random() = 0;
};

}  // namespace hst
