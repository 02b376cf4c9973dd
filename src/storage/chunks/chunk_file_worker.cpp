#include "storage/chunks/chunk_file_worker.h"

#include "hst/error.h"

namespace hst::storage {
namespace {

// A commit's write waits behind at most this much.
constexpr std::size_t kChunkSyncSize = std::size_t{512} << 10;
constexpr Duration kChunkRetryInterval = std::chrono::seconds{1};

}  // namespace

ChunkFileWorker::ChunkFileWorker(LogFileSystem& file_system, ChunkFiles files,
                                 std::function<void(const ChunkEvent&)> event_callback)
    : file_system_(file_system),
      event_callback_(std::move(event_callback)),
      files_(std::move(files)),
      scrubber_(file_system, files_.intact,
                [this](const ChunkInfo& chunk) { event_callback_({ChunkEvent::Kind::kDamaged, chunk}); }),
      worker_(file_system.create_background_worker([this] { return run_step(); })) {
  worker_->wake();
}

void ChunkFileWorker::submit_request(Request request) {
  new_requests_.add_value(std::move(request));
  worker_->wake();
}

Duration ChunkFileWorker::run_step() {
  for (Request& request : new_requests_.take_values()) requests_.push_back(std::move(request));
  if (requests_.empty()) return scrubber_.run_step();
  try {
    if (advance_request(requests_.front())) requests_.pop_front();
    failure_count_ = 0;
    return Duration::zero();
  } catch (const Error&) {
    // After a failed sync, only a new file shows what the device has.
    partial_file_.reset();
    // It must not block the others: on a full disk, the removals make room.
    std::ranges::rotate(requests_, requests_.begin() + 1);
    if (++failure_count_ >= requests_.size()) {
      failure_count_ = 0;
      return kChunkRetryInterval;
    }
    return Duration::zero();
  }
}

bool ChunkFileWorker::advance_request(const Request& request) {
  const ChunkInfo& chunk = request.chunk;
  switch (request.action) {
    case Action::kNone:
      break;
    case Action::kWrite:
    case Action::kInstall:
      return advance_write(request);
    case Action::kMarkDamaged:
      if (files_.intact.contains(chunk) && file_system_.find_inode(format_chunk_name(chunk))) {
        file_system_.rename_file(format_chunk_name(chunk), format_damaged_chunk_name(chunk));
        files_.damaged.add_chunk(chunk);
      }
      if (files_.intact.remove_chunk(chunk)) event_callback_({ChunkEvent::Kind::kDamaged, chunk});
      break;
    case Action::kRemove:
    case Action::kExpire:
      remove_files(chunk, request.action == Action::kExpire);
      break;
    case Action::kSaveFloor:
      save_floor({chunk.log, chunk.range.end});
      break;
  }
  return true;
}

bool ChunkFileWorker::advance_write(const Request& request) {
  const ChunkInfo& chunk = request.chunk;
  if (!partial_file_) {
    if (!request.writer) {
      const std::optional<ChunkReader> reader = ChunkReader::open_bytes(request.file);
      if (!reader || reader->get_info() != chunk || !reader->is_intact()) {
        event_callback_({ChunkEvent::Kind::kRejected, chunk});
        return true;
      }
    }
    partial_file_.emplace(
        file_system_, chunk,
        request.writer ? request.writer->list_file_parts() : std::vector{ByteView(request.file)});
  }
  if (!partial_file_->write_parts(kChunkSyncSize)) return false;
  partial_file_.reset();
  file_system_.sync_directory();
  files_.intact.add_chunk(chunk);
  if (files_.damaged.contains(chunk)) file_system_.remove_file(format_damaged_chunk_name(chunk));
  files_.damaged.remove_chunk(chunk);
  // A removal that has failed before must not undo this request.
  for (Request& other : requests_) {
    if (other.action == Action::kRemove && other.chunk == chunk) other.action = Action::kNone;
  }
  event_callback_({ChunkEvent::Kind::kAdded, chunk});
  return true;
}

void ChunkFileWorker::remove_files(const ChunkInfo& chunk, bool is_expired) {
  for (const std::string& name : {format_chunk_name(chunk), format_damaged_chunk_name(chunk)}) {
    if (!file_system_.find_inode(name)) continue;
    is_expired ? file_system_.expire_file(name) : file_system_.remove_file(name);
  }
  files_.intact.remove_chunk(chunk);
  files_.damaged.remove_chunk(chunk);
  event_callback_({ChunkEvent::Kind::kRemoved, chunk});
}

void ChunkFileWorker::save_floor(const LogFloor& floor) {
  std::uint64_t& saved_index = files_.floors[floor.log];
  if (floor.index <= saved_index) return;
  const std::string saved_name = format_floor_name({floor.log, saved_index});
  if (file_system_.find_inode(saved_name)) {
    file_system_.rename_file(saved_name, format_floor_name(floor));
  } else {
    file_system_.create_file(format_floor_name(floor));
  }
  file_system_.sync_directory();
  saved_index = floor.index;
}

}  // namespace hst::storage
