#include "storage/posix_file_system.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "hst/error.h"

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
      const ssize_t result =
          TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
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

  void sync_all() {
    if (::fsync(descriptor_) != 0) throw_storage_error("sync", path_);
  }

  // An open file description lock, because unlike flock() a reader can test it without taking it.
  bool try_lock() {
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (::fcntl(descriptor_, F_OFD_SETLK, &lock) == 0) return true;
    if (errno != EAGAIN && errno != EACCES) throw_storage_error("lock", path_);
    return false;
  }

  bool is_locked() const {
    struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
    if (::fcntl(descriptor_, F_OFD_GETLK, &lock) != 0) throw_storage_error("test the lock on", path_);
    return lock.l_type != F_UNLCK;
  }

 private:
  Path path_;
  int descriptor_;
};

std::unique_ptr<PosixFile> open_if_exists(const Path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0640);
  if (descriptor >= 0) return std::make_unique<PosixFile>(path, descriptor);
  if (errno != ENOENT) throw_storage_error("open", path);
  return nullptr;
}

std::unique_ptr<PosixFile> open_path(const Path& path, int flags) {
  auto file = open_if_exists(path, flags);
  if (!file) throw_storage_error("open", path, ENOENT);
  return file;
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

// A new directory survives a power loss only after its parent is synced.
void create_durable_directories(const Path& path) {
  if (::access(path.c_str(), F_OK) == 0) return;
  const Path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) create_durable_directories(parent);
  if (::mkdir(path.c_str(), 0750) != 0 && errno != EEXIST) throw_storage_error("create", path);
  sync_directory_at(parent);
}

class PosixFileSystem final : public LogFileSystem {
 public:
  PosixFileSystem(Path path, Path archive_path)
      : path_(std::move(path)), lock_path_(path_ / "lock"), archive_path_(std::move(archive_path)) {}

  std::unique_ptr<LogFile> lock_directory() override {
    create_durable_directories(path_);
    auto file = open_path(lock_path_, O_RDWR | O_CREAT);
    if (!file->try_lock()) {
      throw Error(
          ErrorKind::kStorage,
          fmt::format("delivery log: {} is locked by a running node; stop it or use another directory",
                      path_.native()));
    }
    if (!archive_path_.empty()) prepare_archive();
    return file;
  }

  bool is_locked() const override {
    const auto file = open_if_exists(lock_path_, O_RDONLY);
    return file && file->is_locked();
  }

  std::string get_path() const override { return path_; }

  std::vector<std::string> list_files() const override { return list_directory(path_); }

  std::vector<std::string> list_archived_files() const override {
    return archive_path_.empty() ? std::vector<std::string>{} : list_directory(archive_path_);
  }

  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    return open_if_exists(path_ / name, O_RDONLY);
  }

  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    return open_path(path_ / name, O_RDWR | O_CREAT | O_TRUNC);
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    std::error_code error;
    std::filesystem::rename(path_ / old_name, path_ / new_name, error);
    if (error) throw_storage_error("rename", path_ / old_name, error.value());
  }

  void remove_file(const std::string& name) override {
    std::error_code error;
    std::filesystem::remove(path_ / name, error);
    if (error) throw_storage_error("remove", path_ / name, error.value());
  }

  void expire_file(const std::string& name) override {
    if (archive_path_.empty()) return remove_file(name);
    // A restored log expires its segments a second time, and must not replace the archived originals.
    Path destination = archive_path_ / name;
    while (::access(destination.c_str(), F_OK) == 0) destination += ".duplicate";
    if (::rename((path_ / name).c_str(), destination.c_str()) != 0)
      throw_storage_error("archive", path_ / name);
    sync_directory_at(archive_path_);
  }

  void sync_directory() override { sync_directory_at(path_); }

  // The thread inherits a full signal mask, so that it never takes a signal meant for the application.
  std::future<void> start_task(std::function<void()> task) override {
    sigset_t all_signals;
    sigset_t previous_mask;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    const absl::Cleanup restore_mask = [&] { ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
    return std::async(std::launch::async, std::move(task));
  }

  SystemTime get_time() const override { return std::chrono::system_clock::now(); }

  std::uint64_t generate_random() override {
    std::uint64_t value = 0;
    if (::getentropy(&value, sizeof(value)) != 0) throw_storage_error("get entropy for", path_);
    return value;
  }

 private:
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

  Path path_;
  Path lock_path_;
  Path archive_path_;
};

}  // namespace

std::unique_ptr<LogFileSystem> make_posix_file_system(const std::string& path,
                                                      const std::string& archive_path) {
  return std::make_unique<PosixFileSystem>(path, archive_path);
}

}  // namespace hst
