#include "storage/segment_writer.h"

#include <algorithm>
#include <utility>

#include "hst/error.h"

namespace hst::storage {
namespace {

// A new log uses little disk and starts quickly; a busy one reaches the full segment size in a few rotations.
constexpr std::uint64_t kFirstSegmentSize = 64 << 10;
constexpr std::uint64_t kGrowthFactor = 4;
// Prewriting syncs after each chunk, so that a commit never queues behind more than this at the device.
constexpr std::uint64_t kPrewriteChunkSize = 256 << 10;
// The buffer must not keep the capacity of its largest batch forever.
constexpr std::uint64_t kBatchesPerShrink = 256;
// A segment gets its real name only when it is whole and durable.
constexpr const char* kTemporaryName = "preparing";

}  // namespace

SegmentWriter::SegmentWriter(LogFileSystem& file_system, Incarnation incarnation, std::uint64_t first_number,
                             std::uint64_t max_segment_size)
    : file_system_(file_system),
      incarnation_(incarnation),
      max_segment_size_(round_up_to_sector(max_segment_size)),
      active_(create_segment(first_number, get_first_segment_size(max_segment_size))) {}

std::uint64_t SegmentWriter::get_first_segment_size(std::uint64_t max_segment_size) {
  return std::min(kFirstSegmentSize, round_up_to_sector(max_segment_size));
}

std::optional<SegmentSummary> SegmentWriter::commit_batch(BatchKind kind, BatchBuffer& batch) {
  // The kSegmentEnd batch and the header copy must still fit after `batch`.
  const std::uint64_t required_size = batch.get_padded_size() + 2 * kSectorSize;
  std::optional<SegmentSummary> finished_segment;
  if (write_offset_ + required_size > active_.header.size) {
    finished_segment = rotate_segment(kSectorSize + required_size);
  }
  write_batch(kind, batch);
  if (++position_ % kBatchesPerShrink == 0) batch.shrink_to_fit();
  return finished_segment;
}

void SegmentWriter::write_batch(BatchKind kind, BatchBuffer& batch) {
  const ByteView sectors =
      batch.encode_batch({.position = position_, .time = file_system_.get_time(), .kind = kind},
                         active_.header.salt, write_offset_);
  active_.file->write_at(write_offset_, sectors);
  active_.file->sync_data();
  write_offset_ += sectors.size();
  batch.clear();
}

SegmentSummary SegmentWriter::rotate_segment(std::uint64_t min_size) {
  spare_task_.get();
  if (spare_.header.size < min_size) spare_ = create_segment(active_.header.number + 1, min_size);

  BatchBuffer marker;
  write_batch(BatchKind::kSegmentEnd, marker);
  const SegmentSummary finished_segment{active_.header.number, active_.header.size, incarnation_, position_,
                                        file_system_.get_time()};
  active_ = std::exchange(spare_, {});
  write_offset_ = kSectorSize;
  return finished_segment;
}

void SegmentWriter::start_preparing_spare(std::shared_future<void> removal_task) {
  const std::uint64_t number = active_.header.number + 1;
  const std::uint64_t size = std::min(active_.header.size * kGrowthFactor, max_segment_size_);
  spare_task_ = file_system_.start_task([this, number, size, removal_task = std::move(removal_task)] {
    if (removal_task.valid()) removal_task.wait();
    try {
      spare_ = create_segment(number, size);
    } catch (const Error&) {
      // A full disk may have space again at rotation, which retries and then reports the error.
      file_system_.remove_file(kTemporaryName);
    }
  });
}

SegmentWriter::SegmentFile SegmentWriter::create_segment(std::uint64_t number, std::uint64_t size) const {
  auto file = file_system_.create_file(kTemporaryName);
  const SegmentHeader header{.number = number,
                             .size = size,
                             .incarnation = incarnation_,
                             .salt = file_system_.generate_random(),
                             .identity = file->get_status().identity};
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < size; offset += chunk.size()) {
    chunk.resize(std::min(kPrewriteChunkSize, size - offset));
    encode_new_segment(header, offset, chunk);
    file->write_at(offset, chunk);
    file->sync_data();
  }
  file_system_.rename_file(kTemporaryName, get_segment_name(number));
  file_system_.sync_directory();
  return {header, std::move(file)};
}

}  // namespace hst::storage
