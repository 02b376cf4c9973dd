// The input is the body of a version 2 batch whose checksum has passed. The log is then replayed and
// recovered.
#include "sim/disk/memory_disk.h"
#include "storage/group_storage.h"
#include "tests/fuzz/round_trip.h"

namespace hst::storage {
namespace {

class EmptyCache final : public EntryCache {
 public:
  IndexRange get_committed_range(Incarnation) const override { return {}; }
  EntryView get_entry(Incarnation, std::uint64_t) const override { return {}; }
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  core::check_round_trip({data, size}, core::transcode_tagged_message<Item>);
  const DeliveryLogConfig config{.segment_size = 4096};
  const EmptyCache cache;
  sim::MemoryDisk disk(1);
  BatchBuffer batch;
  batch.append_bytes({data, size});
  PhysicalLog(disk, config, &cache).submit_batch(BatchKind::kItems, batch, Urgency::kNormal);

  replay_cluster_logs({&disk}, [](const ReplayedRecord& record) {
    HST_CHECK(record.begin_offset <= record.end_offset, "replay returned begin_offset={} after end_offset={}",
              record.begin_offset.get_value(), record.end_offset.get_value());
  });
  // The second recovery reads the checkpoint that the first has written.
  const auto count_open_generations = [&] {
    return GroupStorage(disk, config, "node", cache).take_recovered_generations().size();
  };
  const std::size_t expected_count = count_open_generations();
  const std::size_t actual_count = count_open_generations();
  HST_CHECK(actual_count == expected_count, "a restart recovered {} generations, expected {}", actual_count,
            expected_count);
  return 0;
}

}  // namespace hst::storage
