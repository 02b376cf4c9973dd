#include "storage/segment_preparer.h"

#include <algorithm>
#include <utility>

#include "hst/error.h"

namespace hst::storage {
namespace {

// A new log uses little disk and starts quickly; a busy one reaches the full segment size in a few rotations.
constexpr std::uint64_t kFirstSegmentSize = 64 << 10;
constexpr std::uint64_t kGrowthFactor = 4;
// Prewriting syncs after each chunk, so that a commit never queues behind more than this at the device. Only
// a spare that is falling behind, because syncs are slow, writes more per sync.
constexpr std::uint64_t kPrewriteChunkSize = 256 << 10;
// The spare is complete when the active segment is half used.
constexpr double kPrewriteLead = 2;
// A segment gets its real name only when it is whole and durable.
constexpr const char* kTemporaryName = "preparing";

}  // namespace

SegmentPreparer::SegmentPreparer(LogFileSystem& file_system, Incarnation incarnation,
                                 std::uint64_t first_number, std::uint64_t max_segment_size)
    : file_system_(file_system),
      max_segment_size_(round_up(max_segment_size, file_system.get_block_size())),
      request_{.number = first_number,
               .size = get_first_segment_size(),
               .incarnation = incarnation,
               .block_size = file_system.get_block_size()} {}

std::uint64_t SegmentPreparer::get_first_segment_size() const {
  return std::min(kFirstSegmentSize, max_segment_size_);
}

void SegmentPreparer::request_spare() {
  const std::lock_guard lock(mutex_);
  ++request_.number;
  request_.size = std::min(request_.size * kGrowthFactor, max_segment_size_);
  state_ = State::kRequested;
}

std::uint64_t SegmentPreparer::get_spare_size() {
  const std::lock_guard lock(mutex_);
  return request_.size;
}

std::optional<SegmentFile> SegmentPreparer::take_spare(std::uint64_t min_size) {
  const std::lock_guard lock(mutex_);
  if (state_ == State::kFailed || request_.size < min_size) {
    request_.size = std::max(request_.size, min_size);
    state_ = State::kRequested;
  }
  is_awaited_ = state_ != State::kReady;
  if (is_awaited_) return std::nullopt;
  state_ = State::kTaken;
  return std::exchange(spare_, {});
}

void SegmentPreparer::accept_request() {
  const std::lock_guard lock(mutex_);
  if (state_ != State::kRequested) return;
  state_ = State::kWriting;
  job_ = Job{.segment = {request_, get_segment_name(request_.number)}, .is_last_attempt = is_awaited_};
}

SegmentPreparer::StepResult SegmentPreparer::run_step() {
  if (!job_) return StepResult::kIdle;
  try {
    return advance_job(*job_);
  } catch (const Error&) {
    file_system_.remove_file(kTemporaryName);
    job_->segment.file.reset();
    if (job_->is_last_attempt) throw;
    return finish_job(State::kFailed);
  }
}

std::uint64_t SegmentPreparer::get_target_size(const Job& job) const {
  const double fraction = is_awaited_ ? 1 : std::min(kPrewriteLead * used_fraction_, 1.0);
  return static_cast<std::uint64_t>(fraction * static_cast<double>(job.segment.header.size));
}

SegmentPreparer::StepResult SegmentPreparer::advance_job(Job& job) {
  auto& [header, name, file] = job.segment;
  if (!file) {
    file = file_system_.create_file(kTemporaryName);
    file->bypass_cache();
    header.salt = file_system_.generate_random();
    header.identity = file->get_status().identity;
  } else if (std::exchange(job.synced_size, job.written_size) < job.written_size) {
    file->sync_data();
    if (job.written_size < header.size && job.written_size >= get_target_size(job)) return StepResult::kAhead;
  }
  if (job.written_size == header.size) {
    file->lock_suffix(header.get_first_batch_offset());
    file_system_.rename_file(kTemporaryName, name);
    file_system_.sync_directory();
    return finish_job(State::kReady);
  }
  const std::uint64_t target_size = get_target_size(job);
  Bytes chunk;
  do {
    chunk.resize(std::min(kPrewriteChunkSize, header.size - job.written_size));
    encode_new_segment(header, job.written_size, chunk);
    file->write_at(job.written_size, chunk);
    job.written_size += chunk.size();
  } while (job.written_size < target_size);
  return StepResult::kSyncNeeded;
}

SegmentPreparer::StepResult SegmentPreparer::finish_job(State result) {
  SegmentFile segment = std::move(job_->segment);
  job_.reset();
  const std::lock_guard lock(mutex_);
  if (state_ != State::kWriting) return StepResult::kIdle;  // A larger spare was requested meanwhile.
  state_ = result;
  std::swap(spare_, segment);
  return is_awaited_ ? StepResult::kWaitEnded : StepResult::kIdle;
}

}  // namespace hst::storage
