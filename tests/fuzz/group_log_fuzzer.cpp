// The input is the body of a segment's batch whose checksums have passed. The directory is then replayed,
// converted, and replayed again.
#include "sim/disk/memory_disk.h"
#include "storage/group_storage.h"
#include "storage/migration/segment_history.h"
#include "tests/fuzz/round_trip.h"

namespace hst::storage::segments {
namespace {

void write_segment(LogFileSystem& file_system, ByteView items) {
  const std::uint64_t batch_size = round_up(sizeof(BatchHeader) + items.size(), kSectorSize);
  const SegmentHeader segment{
      .number = 1, .size = batch_size + kSegmentOverhead, .incarnation = Incarnation{1}};
  BatchHeader batch{.body_checksum = compute_checksum(items),
                    .body_size = static_cast<std::uint32_t>(items.size()),
                    .kind = BatchKind::kItems};
  batch.checksum =
      compute_checksum(view_value(batch).subspan(sizeof batch.checksum), segment.salt + kSectorSize);
  const auto file = file_system.create_file(get_segment_name(segment.number));
  for (const std::uint64_t offset : {std::uint64_t{0}, segment.size - kSectorSize})
    file->write_at(offset, encode_segment_header(segment));
  file->write_at(kSectorSize, view_value(batch));
  file->write_at(kSectorSize + sizeof batch, items);
}

void replay_logs(LogFileSystem& file_system) {
  replay_cluster_logs({&file_system}, [](const ReplayedRecord& record) {
    HST_CHECK(record.begin_offset <= record.end_offset, "replay returned begin_offset={} after end_offset={}",
              record.begin_offset.get_value(), record.end_offset.get_value());
  });
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  core::check_round_trip({data, size}, core::transcode_tagged_message<Item>);
  sim::MemoryDisk disk(1);
  write_segment(disk, {data, size});
  replay_logs(disk);
  const auto count_open_generations = [&] {
    return GroupStorage(disk, {.segment_size = 4096}, "node").take_recovered_generations().size();
  };
  count_open_generations();
  const std::size_t expected_count = count_open_generations();
  const std::size_t actual_count = count_open_generations();
  HST_CHECK(actual_count == expected_count, "a restart recovered {} generations, expected {}", actual_count,
            expected_count);
  replay_logs(disk);
  return 0;
}

}  // namespace hst::storage::segments
