#include "storage/journal/file_pool.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"

namespace hst::storage::journal {
namespace {

// A new journal uses little disk and starts quickly; a busy one reaches the full size in a few uses.
constexpr std::uint64_t kFirstFileSize = 64 << 10;
constexpr std::uint64_t kFileGrowthFactor = 4;
// Filling syncs after each part, so that a commit never queues behind more than this at the device. Only a
// file that is falling behind, because syncs are slow, writes more per sync.
constexpr std::uint64_t kFillPartSize = 256 << 10;
// A new file is complete when the active one is half used.
constexpr double kFillLead = 2;
// The end of a pass frees many files at once, which the next pass needs again. So a free file stays for this
// many uses of each file.
constexpr std::uint64_t kMaxFreeCycleCount = 4;
constexpr Duration kFillRetryDelay = std::chrono::seconds{10};
// A file gets its real name only when it is whole and durable.
constexpr const char* kUnfilledFileName = "partial-journal";

}  // namespace

FilePool::FilePool(LogFileSystem& file_system, Incarnation incarnation, const RecoveredJournal& recovered,
                   std::uint64_t max_file_size)
    : file_system_(file_system),
      incarnation_(incarnation),
      block_size_(file_system.get_block_size()),
      max_file_size_(round_up(max_file_size, block_size_)),
      spare_size_(std::min(kFirstFileSize, max_file_size_)) {
  const std::set<std::uint64_t> uses = recovered.table.list_needed_uses();
  for (const RecoveredJournal::File& file : recovered.files) {
    files_.push_back({.header = {.number = file.number, .size = file.size},
                      .name = format_file_name(file.number),
                      .use = file.use,
                      .is_needed = file.is_evidence || uses.contains(file.use) || !recovered.damage.empty()});
    total_size_ += file.size;
    next_number_ = file.number + 1;
  }
  remove_surplus_files();
}

const PooledFile* FilePool::take_file(std::uint64_t use, std::uint64_t min_size) {
  const std::lock_guard lock(mutex_);
  PooledFile* file = find_free_file(min_size);
  awaited_size_ = file == nullptr ? min_size : 0;
  if (file == nullptr) return nullptr;
  file->use = active_use_ = use;
  file->is_needed = true;
  spare_size_ = std::clamp(file->header.size * kFileGrowthFactor, spare_size_, max_file_size_);
  return file;
}

void FilePool::set_needed_uses(const std::set<std::uint64_t>& uses) {
  const std::lock_guard lock(mutex_);
  for (PooledFile& file : files_) {
    if (std::exchange(file.is_needed, uses.contains(file.use))) file.last_needed_use = active_use_;
  }
  if (PooledFile* spare = find_free_file(spare_size_)) spare->last_needed_use = active_use_;
}

std::map<std::uint64_t, std::uint64_t> FilePool::list_use_sizes() const {
  const std::lock_guard lock(mutex_);
  std::map<std::uint64_t, std::uint64_t> sizes;
  for (const PooledFile& file : files_) sizes[file.use] = file.header.size;
  return sizes;
}

std::uint64_t FilePool::get_next_file_size() const {
  const std::lock_guard lock(mutex_);
  return std::max<std::uint64_t>(spare_size_, awaited_size_);
}

// Among those of the best size, the one that was used last, so that surplus files stay unused.
PooledFile* FilePool::find_free_file(std::uint64_t min_size) {
  PooledFile* best = nullptr;
  const auto get_rank = [&](const PooledFile& file) {
    return std::pair(file.header.size > max_file_size_ ? 0 : file.header.size, file.use);
  };
  for (PooledFile& file : files_) {
    if (file.is_needed || !file.file || file.header.size < min_size) continue;
    if (best == nullptr || get_rank(file) > get_rank(*best)) best = &file;
  }
  return best;
}

bool FilePool::is_surplus(const PooledFile& file) {
  if (file.is_needed) return false;
  if (!file.file || (file.header.size > max_file_size_ && awaited_size_ == 0)) return true;
  const PooledFile* spare = find_free_file(std::max<std::uint64_t>(spare_size_, awaited_size_));
  return spare != nullptr && spare != &file &&
         (file.header.size != spare_size_ ||
          active_use_ - file.last_needed_use > kMaxFreeCycleCount * files_.size());
}

void FilePool::remove_surplus_files() {
  std::list<PooledFile> surplus_files;
  {
    const std::lock_guard lock(mutex_);
    for (auto next = files_.begin(); next != files_.end();) {
      const auto file = next++;
      if (is_surplus(*file)) surplus_files.splice(surplus_files.end(), files_, file);
    }
  }
  for (const PooledFile& file : surplus_files) {
    file_system_.remove_file(file.name);
    total_size_ -= file.header.size;
  }
}

FilePool::StepResult FilePool::run_step() {
  // Only this worker adds or removes files.
  for (const PooledFile& file : files_) {
    if (file.file) verify_file_name(file_system_, file.name, file.header.identity.inode);
  }
  remove_surplus_files();
  update_job();
  if (!job_) return StepResult::kIdle;
  try {
    return advance_job(*job_);
  } catch (const Error&) {
    const bool is_last_attempt = job_->is_last_attempt;
    job_.reset();
    file_system_.remove_file(kUnfilledFileName);
    if (is_last_attempt) throw;
    failure_time_ = file_system_.get_time();
    return awaited_size_ > 0 ? StepResult::kSyncNeeded : StepResult::kIdle;
  }
}

void FilePool::update_job() {
  if (job_ && job_->file.header.size >= awaited_size_) return;
  job_.reset();
  const SystemTime now = file_system_.get_time();
  const std::lock_guard lock(mutex_);
  const bool is_awaited = awaited_size_ > 0;
  // After a failure, the smallest file that lets the commit continue has the best chance.
  const bool has_failed = failure_time_ <= now && now - kFillRetryDelay < failure_time_;
  const std::uint64_t size = std::max<std::uint64_t>(
      awaited_size_, has_failed ? std::min(kFirstFileSize, max_file_size_) : spare_size_);
  if (is_awaited ? find_free_file(awaited_size_) != nullptr
                 : active_use_ == 0 || has_failed || find_free_file(size) != nullptr)
    return;
  const FileHeader header{
      .number = next_number_++, .size = size, .incarnation = incarnation_, .block_size = block_size_};
  job_ = Job{.file = {header, format_file_name(header.number)}, .is_last_attempt = is_awaited && has_failed};
}

FilePool::StepResult FilePool::advance_job(Job& job) {
  FileHeader& header = job.file.header;
  std::unique_ptr<LogFile>& file = job.file.file;
  const double fraction = awaited_size_ > 0 ? 1 : std::min(kFillLead * used_fraction_, 1.0);
  const auto target_size = static_cast<std::uint64_t>(fraction * static_cast<double>(header.size));
  if (!file) {
    file = file_system_.create_file(kUnfilledFileName);
    file->bypass_cache();
    header.salt = file_system_.generate_random();
    header.identity = file->get_status().identity;
  } else if (std::exchange(job.synced_size, job.written_size) < job.written_size) {
    file->sync_data();
    if (job.written_size < header.size && job.written_size >= target_size) return StepResult::kAhead;
  }
  if (job.written_size == header.size) return finish_job();
  Bytes part;
  do {
    part.resize(std::min(kFillPartSize, header.size - job.written_size));
    encode_new_file(header, job.written_size, part);
    file->write_at(job.written_size, part);
    job.written_size += part.size();
  } while (job.written_size < target_size);
  return StepResult::kSyncNeeded;
}

FilePool::StepResult FilePool::finish_job() {
  job_->file.file->lock_suffix(0);  // For recover_journal() and read_journal().
  file_system_.rename_file(kUnfilledFileName, job_->file.name);
  file_system_.sync_directory();
  total_size_ += job_->file.header.size;
  const std::lock_guard lock(mutex_);
  files_.emplace_back(std::move(job_->file)).last_needed_use = active_use_;
  job_.reset();
  return awaited_size_ > 0 ? StepResult::kWaitEnded : StepResult::kIdle;
}

void verify_file_name(const LogFileSystem& file_system, const std::string& name, std::uint64_t inode) {
  if (file_system.find_inode(name) == inode) return;
  throw Error(ErrorKind::kStorage,
              fmt::format("delivery log: {}/{} was removed, moved or replaced while in use",
                          file_system.get_path(), name));
}

}  // namespace hst::storage::journal
