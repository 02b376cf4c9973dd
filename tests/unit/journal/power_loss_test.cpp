// A crash at each write and sync of a random workload keeps a prefix of the submissions.
#include <random>

#include "tests/unit/journal/journal_harness.h"

namespace hst::storage::journal {
namespace {

struct ExpectedGeneration {
  std::string state;
  std::uint64_t begin_index = 0;
  std::uint64_t commit_index = 0;
  std::vector<std::string> entries;

  std::uint64_t get_end_index() const { return begin_index + entries.size(); }
  bool operator==(const ExpectedGeneration&) const = default;
};
using ExpectedTable = std::map<GenerationId, ExpectedGeneration>;

ExpectedTable convert_generations(const RecoveredJournal& recovered) {
  ExpectedTable table;
  for (const RecoveredGeneration& generation : recovered.generations) {
    ExpectedGeneration& converted = table[generation.id] = {std::string(to_text(generation.state)),
                                                            generation.begin_index, generation.commit_index};
    for (const Entry& entry : generation.entries) converted.entries.emplace_back(to_text(entry.data));
  }
  return table;
}

class RandomWorkload : public JournalHarness {
 public:
  RandomWorkload(std::uint64_t seed, std::uint64_t disk_seed) : JournalHarness(disk_seed), random_(seed) {}

  // Returns the tables that recovery may find: the last durable one, and the one that was being written.
  std::vector<ExpectedTable> run_process(int batch_count) try {
    restart_journal();
    table_ = convert_generations(recovered);
    for (int index = 0; index < batch_count; ++index) {
      const ExpectedTable durable_table = table_;
      for (std::uint64_t count = 1 + random_() % 3; count > 0; --count) append_change();
      journal->flush_items();
      if (journal->has_failed()) return {durable_table, table_};
    }
    has_finished = true;
    return {table_};
  } catch (const Error&) {
    return {table_};
  }

  void adopt_recovered_table() { table_ = convert_generations(recovered); }

  bool has_finished = false;

 private:
  void append_change() {
    const GenerationId id{Incarnation{1 + random_() % 3}, 1};
    if (!table_.contains(id)) journal->append_item(OpenItem{id, 0});
    ExpectedGeneration& generation = table_[id];
    const auto pick_index = [&](std::uint64_t begin, std::uint64_t end) {
      return begin + random_() % (end - begin + 1);
    };
    const std::uint64_t choice = random_() % 20;
    if (choice < 10) {
      const std::uint64_t end_index = generation.get_end_index();
      const std::uint64_t index = choice < 2 ? pick_index(generation.commit_index, end_index) : end_index;
      generation.entries.resize(index - generation.begin_index);
      const std::size_t size = random_() % (choice == 9 ? 6000 : 600);
      generation.entries.push_back(std::to_string(random_()) + std::string(size, 'x'));
      journal->append_item(EntryItem{id, index, {.data = to_bytes(generation.entries.back())}});
    } else if (choice < 14) {
      generation.commit_index = pick_index(generation.commit_index, generation.get_end_index());
      journal->append_item(CommitItem{id, generation.commit_index});
    } else if (choice < 17) {
      const auto count = static_cast<std::ptrdiff_t>(generation.commit_index - generation.begin_index);
      generation.entries.erase(generation.entries.begin(), generation.entries.begin() + count);
      generation.begin_index = generation.commit_index;
      journal->append_item(OpenItem{id, generation.begin_index});
    } else if (choice < 19) {
      generation.state = std::to_string(random_());
      journal->append_item(StateItem{id, to_bytes(generation.state)});
    } else {
      table_.erase(id);
      journal->append_item(ReleaseItem{id});
    }
  }

  std::mt19937_64 random_;
  ExpectedTable table_;
};

TEST(JournalPowerLossTest, CrashAtEachOperationKeepsPrefixWithoutDamage) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (std::uint64_t operation_count = 0;; ++operation_count) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " operation_count=" << operation_count);
      RandomWorkload workload(seed, /*disk_seed=*/1000 * seed + operation_count);
      workload.disk.set_block_size(seed % 2 == 0 ? 512 : 1024);
      // The later processes crash too: during their start, and among their first batches.
      for (const std::uint64_t count : {operation_count, operation_count % 13, operation_count % 37}) {
        workload.disk.crash_after(count);
        const std::vector<ExpectedTable> expected_tables = workload.run_process(/*batch_count=*/100);
        workload.journal.reset();
        workload.disk.clear_faults();
        if (count % 3 != 0) workload.disk.lose_power();
        workload.recovered = recover_journal(workload.disk);
        ASSERT_THAT(workload.recovered.list_warnings(), IsEmpty());
        ASSERT_THAT(expected_tables, testing::Contains(convert_generations(workload.recovered)));
        workload.adopt_recovered_table();
      }
      if (workload.has_finished) break;
    }
  }
}

TEST(JournalPowerLossTest, DestroyedBlockLosesNoEarlierBatch) {
  for (std::uint64_t operation_count = 10; operation_count < 150; ++operation_count) {
    SCOPED_TRACE(testing::Message() << "operation_count=" << operation_count);
    RandomWorkload workload(/*seed=*/1, /*disk_seed=*/operation_count);
    workload.disk.set_block_size(4096);
    workload.disk.crash_after(operation_count);
    const std::vector<ExpectedTable> expected_tables = workload.run_process(/*batch_count=*/100);
    workload.journal.reset();
    workload.disk.clear_faults();
    workload.disk.lose_power_within_block(4096);
    ASSERT_THAT(expected_tables, testing::Contains(convert_generations(recover_journal(workload.disk))));
  }
}

}  // namespace
}  // namespace hst::storage::journal
