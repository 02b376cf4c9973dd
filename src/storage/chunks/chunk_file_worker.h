#pragma once

#include <deque>

#include "storage/chunks/chunk_catalog.h"
#include "storage/chunks/chunk_scrubber.h"
#include "storage/chunks/chunk_writer.h"
#include "storage/chunks/partial_chunk_file.h"
#include "storage/mailbox.h"

namespace hst::storage {

struct ChunkEvent {
  enum class Kind : std::uint8_t {
    kAdded,     // Written or installed, and synced.
    kRejected,  // The file that was passed to install_chunk() is not that chunk.
    kDamaged,   // It has failed a check, or its file is missing.
    kRemoved,   // Its file has gone, as requested.
  };
  Kind kind = Kind::kAdded;
  ChunkInfo chunk;
  IndexRange unreadable_range;  // For kDamaged, if a read of those entries has failed.
};

// Makes all changes to the chunks of a directory, in the order of the requests, and scrubs between them.
class ChunkFileWorker {
 public:
  enum class Action : std::uint8_t { kNone, kWrite, kInstall, kMarkDamaged, kRemove, kExpire, kSaveFloor };
  struct Request {
    Action action = Action::kWrite;
    ChunkInfo chunk;                            // For kSaveFloor, range.end is the floor of `log`.
    std::shared_ptr<const ChunkWriter> writer;  // For kWrite.
    Bytes file;                                 // For kInstall.
  };

  // `files` are those of the directory. `event_callback` runs on the worker.
  ChunkFileWorker(LogFileSystem& file_system, ChunkFiles files,
                  std::function<void(const ChunkEvent&)> event_callback);

  void submit_request(Request request);
  void wait_until_idle() { worker_->wait_until_idle(); }

 private:
  Duration run_step();
  // Returns whether `request` has finished.
  bool advance_request(const Request& request);
  bool advance_write(const Request& request);
  void remove_files(const ChunkInfo& chunk, bool is_expired);
  void save_floor(const LogFloor& floor);

  LogFileSystem& file_system_;
  const std::function<void(const ChunkEvent&)> event_callback_;
  Mailbox<Request> new_requests_;
  // The worker's own.
  ChunkFiles files_;
  std::deque<Request> requests_;
  std::optional<PartialChunkFile> partial_file_;  // Of the first request.
  std::size_t failure_count_ = 0;                 // Since the last success or pause.
  ChunkScrubber scrubber_;
  const std::unique_ptr<LogWorker> worker_;  // Last, so that it stops first.
};

}  // namespace hst::storage
