// The input is the items of batches whose checksums have passed. Its first bytes select where they are split,
// and a sector that is then corrupted.
#include "sim/disk/memory_disk.h"
#include "storage/journal/journal.h"
#include "tests/fuzz/round_trip.h"

namespace hst::storage::journal {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const ByteView items(data + 2, size - 2);
  core::check_round_trip(items, core::transcode_tagged_message<Item>);
  const DeliveryLogConfig config{.segment_size = 4096};
  sim::MemoryDisk disk(data[0]);
  {
    Journal journal(disk, config, recover_journal(disk));
    std::size_t item_count = 0;
    visit_items(items, [&](const Item& item) {
      std::visit([&](const auto& details) { journal.append_item(details); }, item);
      if ((data[1] >> (item_count++ % 8) & 1) != 0) journal.flush_items();
    });
    journal.flush_items();
  }
  if (data[0] % 2 != 0) disk.corrupt_random_file(static_cast<sim::MemoryDisk::Corruption>(data[0] / 2 % 5));

  // The second recovery reads the table that the first has written.
  const auto count_entries = [&] {
    const RecoveredJournal recovered = recover_journal(disk);
    const Journal journal(disk, config, recovered);
    std::size_t count = 0;
    for (const RecoveredGeneration& generation : recovered.generations) count += generation.entries.size();
    return count;
  };
  const std::size_t expected_count = count_entries();
  const std::size_t actual_count = count_entries();
  HST_CHECK(actual_count == expected_count, "a restart recovered {} entries, expected {}", actual_count,
            expected_count);
  return 0;
}

}  // namespace hst::storage::journal
