#pragma once

#include <atomic>
#include <mutex>

#include "storage/format.h"

namespace hst::storage {

struct SegmentFile {
  SegmentHeader header;
  std::string name;
  std::unique_ptr<LogFile> file;
};

// Prewrites the next segment, the spare, so that a commit's sync has no file metadata to store. Only one
// worker calls accept_request() and run_step(); the other functions are thread-safe.
class SegmentPreparer {
 public:
  // The first segment is requested from the start.
  SegmentPreparer(LogFileSystem& file_system, Incarnation incarnation, std::uint64_t first_number,
                  std::uint64_t max_segment_size);

  std::uint64_t get_first_segment_size() const;

  // Requests the successor of the segment that was taken last.
  void request_spare();
  bool is_spare_awaited() const { return is_awaited_; }
  std::uint64_t get_spare_size();
  // How much of the active segment is used, from 0 to 1. The spare stays ahead of it.
  void set_used_fraction(double fraction) { used_fraction_.store(fraction, std::memory_order_relaxed); }
  // If the result is empty, the worker must be woken, and the caller awaits the spare.
  std::optional<SegmentFile> take_spare(std::uint64_t min_size);

  // A request takes effect only here, so that the worker can free disk space for it before run_step().
  void accept_request();
  enum class StepResult : std::uint8_t { kIdle, kSyncNeeded, kAhead, kWaitEnded };
  // Throws only if an awaited spare cannot be written: a full disk may have space again until then.
  StepResult run_step();

 private:
  enum class State : std::uint8_t { kRequested, kWriting, kReady, kFailed, kTaken };
  struct Job {
    SegmentFile segment;
    bool is_last_attempt = false;
    std::uint64_t written_size = 0;
    std::uint64_t synced_size = 0;
  };

  // How much of the spare should be written by now.
  std::uint64_t get_target_size(const Job& job) const;
  StepResult advance_job(Job& job);
  StepResult finish_job(State result);

  LogFileSystem& file_system_;
  const std::uint64_t max_segment_size_;
  std::optional<Job> job_;  // The worker's own.
  std::atomic<double> used_fraction_ = 0;

  std::mutex mutex_;
  State state_ = State::kRequested;
  SegmentHeader request_;
  std::atomic<bool> is_awaited_ = false;  // Changed only under `mutex_`.
  SegmentFile spare_;
};

}  // namespace hst::storage
