#include "sim/simulator/chunk_checks.h"

#include "sim/simulator/violation.h"
#include "storage/chunks/chunk_reader.h"

namespace hst::sim {
namespace {

class ChunkChecker {
 public:
  explicit ChunkChecker(Simulation& simulation) : simulation_(simulation) {}

  void verify_chunk(const storage::ChunkReader& reader) {
    const storage::ChunkInfo& chunk = reader.get_info();
    const auto [first, is_new] = chunks_.try_emplace({chunk.log, chunk.range.begin, chunk.range.end}, chunk);
    SIM_REQUIRE(first->second == chunk, "chunks: {} and {} differ", format_chunk_name(first->second),
                format_chunk_name(chunk));
    for (std::uint64_t index = chunk.range.begin; is_new && index < chunk.range.end;) {
      const storage::ChunkEntries entries = reader.read_entries(index);
      entries.visit_entries([&](std::uint64_t entry_index, const storage::EntryView& entry) {
        verify_entry(chunk.log, entry_index, entry);
        return true;
      });
      index = entries.is_empty() ? reader.find_block_end(index) : entries.range.end;
    }
  }

 private:
  void verify_entry(Incarnation log, std::uint64_t index, const storage::EntryView& entry) {
    const storage::Entry copy = copy_entry(entry);
    const storage::Entry& first = entries_.try_emplace({log, index}, copy).first->second;
    SIM_REQUIRE(first.get_fields() == copy.get_fields(), "chunks: two of log {:x} differ at entry {}",
                log.get_value(), index);
    visit_entry_records(entry, [&](std::uint64_t, const storage::Record& record) {
      if (const auto* delivery = std::get_if<DeliveryRecord>(&record))
        simulation_.find_history(delivery->connection)->verify_log_payload(*delivery);
    });
  }

  Simulation& simulation_;
  std::map<std::tuple<Incarnation, std::uint64_t, std::uint64_t>, storage::ChunkInfo> chunks_;
  std::map<std::pair<Incarnation, std::uint64_t>, storage::Entry> entries_;
};

}  // namespace

void verify_chunks(Simulation& simulation, const std::vector<LogFileSystem*>& disks) {
  ChunkChecker checker(simulation);
  for (LogFileSystem* disk : disks) {
    for (const std::string& name : disk->list_files()) {
      if (!storage::parse_chunk_name(name)) continue;
      if (const auto reader = storage::ChunkReader::open_file(*disk, name)) checker.verify_chunk(*reader);
    }
  }
}

}  // namespace hst::sim
