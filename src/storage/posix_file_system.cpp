#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <utility>

#include "hst/error.h"
#include "hst/log_file_system.h"
#include "storage/thread_worker.h"

namespace hst {
namespace {

using Path = std::filesystem::path;

[[noreturn]] void throw_storage_error(std::string_view action, const Path& path, int error_number = errno) {
  throw Error(ErrorKind::kStorage, fmt::format("delivery log: cannot {} {}: {}", action, path.native(),
                                               std::generic_category().message(error_number)));
}

SystemTime to_system_time(const statx_timestamp& timestamp) {
  return SystemTime{std::chrono::seconds(timestamp.tv_sec) + Duration(timestamp.tv_nsec)};
}

class PosixFile final : public LogFile {
 public:
  PosixFile(Path path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  FileStatus get_status() const override {
    struct statx status{};
    if (::statx(descriptor_, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) {
      throw_storage_error("stat", path_);
    }
    const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
    return {.size = status.stx_size,
            .identity = {status.stx_ino, has_birth_time ? to_system_time(status.stx_btime) : SystemTime{}},
            .change_time = to_system_time(status.stx_ctime),
            .is_last_change_write = to_system_time(status.stx_mtime) == to_system_time(status.stx_ctime)};
  }

  std::size_t read_at(std::uint64_t offset, MutableByteView buffer) const override {
    std::size_t read_size = 0;
    while (read_size < buffer.size()) {
      const ssize_t result =
          TEMP_FAILURE_RETRY(::pread(descriptor_, &buffer[read_size], buffer.size() - read_size,
                                     static_cast<off_t>(offset + read_size)));
      if (result < 0) throw_storage_error("read", path_);
      if (result == 0) break;
      read_size += static_cast<std::size_t>(result);
    }
    return read_size;
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t result = write_prefix(offset, bytes);
      if (result < 0) throw_storage_error("write", path_);
      bytes = bytes.subspan(static_cast<std::size_t>(result));
      offset += static_cast<std::uint64_t>(result);
    }
  }

  void sync_data() override {
    if (::fdatasync(descriptor_) != 0) throw_storage_error("sync", path_);
  }

  void drop_cache() override {
    const int error_number = ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
    if (error_number != 0) throw_storage_error("drop the cache of", path_, error_number);
  }

  // Before Linux 6.1, only a write shows whether the file system and the device accept single blocks.
  void bypass_cache() override {
    struct statfs status{};
    if (::fstatfs(descriptor_, &status) != 0) throw_storage_error("stat", path_);
    file_system_type_ = status.f_type;
    if (::fcntl(descriptor_, F_SETFL, O_DIRECT) != 0) return;
    is_direct_ = true;
    if (write_prefix(0, Bytes(LogFileSystem::kDefaultBlockSize)) > 0) return;
    is_direct_ = false;
    if (::fcntl(descriptor_, F_SETFL, 0) != 0) throw_storage_error("end direct writes to", path_);
  }

  // The open file keeps every component of its path in the kernel's cache, so find_inode() reads no device.
  // On a network file system, that call and each lock would be a request to the server.
  std::optional<DirectDescriptor> find_direct_descriptor() const override {
    if (file_system_type_ == TMPFS_MAGIC) return DirectDescriptor{descriptor_, /*is_in_memory=*/true};
    const bool is_local = file_system_type_ == EXT4_SUPER_MAGIC || file_system_type_ == XFS_SUPER_MAGIC;
    return is_direct_ && is_local ? std::optional(DirectDescriptor{descriptor_}) : std::nullopt;
  }

  // All locks are open file description locks, because unlike flock() a reader can test them without taking
  // them. Publishing the committed size this way dirties no page.
  void lock_suffix(std::uint64_t offset) override {
    if (!std::exchange(has_suffix_lock_, true) && !try_lock(F_WRLCK)) throw_storage_error("lock", path_);
    struct flock lock{.l_type = F_UNLCK, .l_whence = SEEK_SET, .l_len = static_cast<off_t>(offset)};
    if (offset > 0 && ::fcntl(descriptor_, F_OFD_SETLK, &lock) != 0) throw_storage_error("unlock", path_);
  }

  std::optional<std::uint64_t> find_locked_suffix() const override {
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (::fcntl(descriptor_, F_OFD_GETLK, &lock) != 0) throw_storage_error("test the lock on", path_);
    if (lock.l_type == F_UNLCK) return std::nullopt;
    return static_cast<std::uint64_t>(lock.l_start);
  }

  bool try_lock(short type) {
    struct flock lock{.l_type = type, .l_whence = SEEK_SET};
    if (::fcntl(descriptor_, F_OFD_SETLK, &lock) == 0) return true;
    if (errno != EAGAIN && errno != EACCES) throw_storage_error("lock", path_);
    return false;
  }

  void sync_all() {
    if (::fsync(descriptor_) != 0) throw_storage_error("sync", path_);
  }

  int get_descriptor() const { return descriptor_; }
  void keep_open(std::unique_ptr<PosixFile> file) { dependent_file_ = std::move(file); }

 private:
  // Direct writes need aligned memory. Each thread has one buffer, so that the heap does not depend on the
  // number of open files. Its pages stay unused unless a write is that large.
  static ByteView copy_aligned_prefix(ByteView bytes) {
    struct alignas(4096) AlignedBuffer {
      std::array<std::uint8_t, std::size_t{1} << 20> bytes;
    };
    thread_local const auto buffer = std::make_unique_for_overwrite<AlignedBuffer>();
    const std::size_t size = std::min(bytes.size(), buffer->bytes.size());
    std::copy_n(bytes.begin(), size, buffer->bytes.begin());
    return ByteView(buffer->bytes).first(size);
  }

  // Returns the result of one pwrite().
  ssize_t write_prefix(std::uint64_t offset, ByteView bytes) const {
    if (is_direct_) bytes = copy_aligned_prefix(bytes);
    return TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
  }

  Path path_;
  int descriptor_;
  bool is_direct_ = false;             // The descriptor has O_DIRECT.
  std::int64_t file_system_type_ = 0;  // After bypass_cache().
  bool has_suffix_lock_ = false;
  std::unique_ptr<PosixFile> dependent_file_;
};

// With `directory`, only the last component of `path` is resolved.
std::unique_ptr<PosixFile> open_if_exists(const Path& path, int flags, const PosixFile* directory = nullptr) {
  const int descriptor = ::openat(directory ? directory->get_descriptor() : AT_FDCWD,
                                  (directory ? path.filename() : path).c_str(), flags | O_CLOEXEC, 0640);
  if (descriptor >= 0) return std::make_unique<PosixFile>(path, descriptor);
  if (errno != ENOENT) throw_storage_error("open", path);
  return nullptr;
}

std::unique_ptr<PosixFile> open_path(const Path& path, int flags, const PosixFile* directory = nullptr) {
  auto file = open_if_exists(path, flags, directory);
  if (!file) throw_storage_error("open", path, ENOENT);
  return file;
}

bool has_lock(const Path& path) {
  const auto file = open_if_exists(path, O_RDONLY);
  return file && file->find_locked_suffix();
}

std::vector<std::string> list_directory(const Path& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) throw_storage_error("list", path, error.value());
  return names;
}

void sync_directory_at(const Path& path) { open_path(path, O_RDONLY | O_DIRECTORY)->sync_all(); }

dev_t get_device_id(const Path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) throw_storage_error("stat", path);
  return status.st_dev;
}

void create_missing_directories(const Path& path) {
  if (::access(path.c_str(), F_OK) == 0) return;
  const Path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) create_missing_directories(parent);
  if (::mkdir(path.c_str(), 0750) != 0 && errno != EEXIST) throw_storage_error("create", path);
}

// A directory survives a power loss only after its parent is synced, which the creator of an existing one may
// not have done. No node has created a mount point, or an entry of a parent that it may not write.
void create_durable_directories(const Path& path) {
  create_missing_directories(path);
  std::error_code error;
  Path directory = std::filesystem::canonical(path, error);
  if (error) throw_storage_error("resolve", path, error.value());
  while (directory.has_relative_path() &&
         get_device_id(directory) == get_device_id(directory.parent_path())) {
    directory = directory.parent_path();
    if (::access(directory.c_str(), R_OK | W_OK) == 0) sync_directory_at(directory);
  }
}

// With a file's name, it names an empty file which records that archive_file() has archived that one.
constexpr const char* kArchivedPrefix = "archived-";

class PosixFileSystem final : public LogFileSystem {
 public:
  PosixFileSystem(Path path, Path archive_path)
      : path_(std::move(path)), lock_path_(path_ / kLockFileName), archive_path_(std::move(archive_path)) {}

  // The file `lock` alone could be deleted. A directory cannot be opened for writing, so its lock is a shared
  // one that nobody else may hold.
  std::unique_ptr<LogFile> lock_directory() override {
    create_durable_directories(path_);
    auto directory_lock = open_path(path_, O_RDONLY | O_DIRECTORY);
    auto file = open_path(lock_path_, O_RDWR | O_CREAT, directory_lock.get());
    if (!file->try_lock(F_WRLCK) || !directory_lock->try_lock(F_RDLCK) ||
        directory_lock->find_locked_suffix()) {
      throw Error(
          ErrorKind::kStorage,
          fmt::format("delivery log: {} is locked by a running node; stop it or use another directory",
                      path_.native()));
    }
    directory_ = open_path(path_ / ".", O_RDONLY | O_DIRECTORY, directory_lock.get());
    if (!archive_path_.empty()) {
      prepare_archive();
      directory_lock->keep_open(lock_archive());
    }
    file->keep_open(std::move(directory_lock));
    return file;
  }

  bool is_locked() const override { return has_lock(lock_path_) || has_lock(path_); }

  std::string get_path() const override { return path_; }

  std::vector<std::string> list_files() const override { return list_directory(path_); }

  std::vector<std::string> list_archived_files() const override {
    return archive_path_.empty() ? std::vector<std::string>{} : list_directory(archive_path_);
  }

  bool has_archive() const override { return !archive_path_.empty(); }

  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    auto file = open_if_exists(path_ / name, O_RDONLY, directory_.get());
    // After archive_file(), replay needs the archived version, and the log's writer the current one.
    if (!archive_path_.empty() && !(file && directory_)) {
      if (auto archived_file = open_if_exists(archive_path_ / name, O_RDONLY))
        file = std::move(archived_file);
    }
    // The readers choose their own sizes. The kernel's read-ahead of megabytes would delay the commits.
    if (file) ::posix_fadvise(file->get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
    return file;
  }

  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    return open_path(path_ / name, O_RDWR | O_CREAT | O_TRUNC, &get_directory());
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    const int directory = get_directory().get_descriptor();
    if (::renameat(directory, old_name.c_str(), directory, new_name.c_str()) != 0)
      throw_storage_error("rename", path_ / old_name);
  }

  void remove_file(const std::string& name) override {
    if (::unlinkat(get_directory().get_descriptor(), name.c_str(), 0) != 0 && errno != ENOENT)
      throw_storage_error("remove", path_ / name);
  }

  void expire_file(const std::string& name) override {
    if (archive_path_.empty()) return remove_file(name);
    // This remainder would replace the complete version wherever an operator has moved that.
    if (find_inode(kArchivedPrefix + name)) {
      remove_file(name);
      sync_directory();
      return remove_file(kArchivedPrefix + name);
    }
    create_durable_directories(archive_path_);  // An operator may have moved it away with its files.
    // A restored log expires its segments a second time, and must not replace the archived originals.
    Path destination = archive_path_ / name;
    while (::access(destination.c_str(), F_OK) == 0) destination += ".duplicate";
    if (::renameat(get_directory().get_descriptor(), name.c_str(), AT_FDCWD, destination.c_str()) != 0)
      throw_storage_error("archive", path_ / name);
    sync_directory_at(archive_path_);
  }

  // An archived file of that name is an earlier version, which has every entry of this one.
  void archive_file(const std::string& name) override {
    if (archive_path_.empty() || find_inode(kArchivedPrefix + name)) return;
    create_durable_directories(archive_path_);
    const Path destination = archive_path_ / name;
    if (::linkat(get_directory().get_descriptor(), name.c_str(), AT_FDCWD, destination.c_str(), 0) != 0 &&
        errno != EEXIST)
      throw_storage_error("archive", path_ / name);
    sync_directory_at(archive_path_);
    create_file(kArchivedPrefix + name);
    sync_directory();
  }

  void sync_directory() override { get_directory().sync_all(); }

  // It asks for no timestamp: since Linux 6.13 that makes the next write update the inode.
  std::optional<std::uint64_t> find_inode(const std::string& name) const override {
    const std::string path = path_.native() + '/' + name;
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &status) == 0) return status.stx_ino;
    if (errno != ENOENT) throw_storage_error("stat", path);
    return std::nullopt;
  }

  std::uint64_t get_available_size() const override {
    struct statvfs status{};
    const int result =
        directory_ ? ::fstatvfs(directory_->get_descriptor(), &status) : ::statvfs(path_.c_str(), &status);
    if (result != 0) throw_storage_error("stat", path_);
    return std::uint64_t{status.f_bavail} * status.f_frsize;
  }

  std::unique_ptr<LogWorker> create_worker(LogWorker::Step step) override {
    return std::make_unique<storage::ThreadWorker>(std::move(step));
  }

  std::unique_ptr<LogWorker> create_background_worker(LogWorker::Step step) override {
    return std::make_unique<storage::ThreadWorker>(std::move(step), /*is_background=*/true);
  }

  SystemTime get_time() const override { return std::chrono::system_clock::now(); }

  std::uint64_t generate_random() override {
    std::uint64_t value = 0;
    if (::getentropy(&value, sizeof(value)) != 0) throw_storage_error("get entropy for", path_);
    return value;
  }

 private:
  PosixFile& get_directory() const {
    if (!directory_) throw_storage_error("change the unlocked directory", path_, EBADF);
    return *directory_;
  }

  // An unusable archive must fail at start, not at the first expiry.
  void prepare_archive() {
    create_durable_directories(archive_path_);
    const std::string name = "archive-probe";
    create_file(name);
    if (::rename((path_ / name).c_str(), (archive_path_ / name).c_str()) != 0) {
      throw_storage_error("move files to archive_directory", archive_path_);
    }
    ::unlink((archive_path_ / name).c_str());
  }

  // Two logs would archive equal names. has_lock() ignores flock(), so an archive never looks like a live
  // log.
  std::unique_ptr<PosixFile> lock_archive() const {
    auto archive = open_path(archive_path_, O_RDONLY | O_DIRECTORY);
    if (::flock(archive->get_descriptor(), LOCK_EX | LOCK_NB) == 0) return archive;
    if (errno != EWOULDBLOCK) throw_storage_error("lock", archive_path_);
    throw Error(
        ErrorKind::kStorage,
        fmt::format("delivery log: archive_directory {} is in use by a running node; give each node its own",
                    archive_path_.native()));
  }

  Path path_;
  Path lock_path_;
  Path archive_path_;
  // The directory that was locked. All changes go there, and never to one that has replaced it at `path_`.
  std::unique_ptr<PosixFile> directory_;
};

}  // namespace

std::unique_ptr<LogFileSystem> make_posix_file_system(const std::string& path,
                                                      const std::string& archive_path) {
  // Every commit resolves the path, also after the process has changed its working directory.
  std::error_code error;
  Path absolute_path = std::filesystem::absolute(path, error);
  if (error) throw_storage_error("resolve", path, error.value());
  return std::make_unique<PosixFileSystem>(std::move(absolute_path), archive_path);
}

}  // namespace hst
