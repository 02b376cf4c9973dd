// Random changes and crashes, compared with a model of what each submission leaves.
#include <random>

#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

// Each byte of `text` stands for one entry.
struct LogModel {
  std::uint64_t generation = 0;  // Zero before the first.
  std::uint64_t begin_index = 0;
  std::uint64_t commit_index = 0;
  std::string text;
  std::string state;

  bool operator==(const LogModel&) const = default;
};
using NodeModel = std::array<LogModel, 3>;

class GroupHistory : public GroupHarness {
 public:
  explicit GroupHistory(std::uint64_t seed) : GroupHarness("a", seed), random_(seed) {
    config.segment_size = std::uint64_t{4096} << random_() % 3;
    disk.set_sync_delay([this] { return std::chrono::microseconds(1 + random_() % 3000); });
  }

  void run_until_crash() {
    disk.crash_after(random_() % 150);
    try {
      restart_storage();
      while (!group->get_failure()) submit_random_changes();
      while (submissions_.size() > 1 && submissions_[1].first <= group->get_durable_position())
        submissions_.pop_front();
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("crashed"));
    }
    group.reset();
    disk.clear_faults();
    if (random_() % 2 == 0) disk.lose_power();
  }

  void check_recovery() {
    restart_storage();
    model_ = {};
    for (const storage::RecoveredGeneration& generation : group->take_recovered_generations()) {
      const Incarnation id = generation.id.log;
      LogModel& recovered = model_.at(id.get_value() - 1) = {
          generation.id.number, generation.begin_index, generation.commit_index,
          read_text(id).substr(0, generation.begin_index) + get_text(generation.entries),
          std::string(to_text(generation.state))};
      append_chunk_entries(generation.id, recovered);
    }
    ASSERT_THAT(submissions_, testing::Contains(testing::Pair(testing::_, model_)));
    submissions_ = {{0, model_}};
    const ReplayedText replayed = replay_text(disk);
    ASSERT_EQ(replayed.text, model_[0].text.substr(0, model_[0].commit_index));
    ASSERT_THAT(replayed.damage, testing::IsEmpty());
  }

 private:
  static std::string get_owner_name(Incarnation id) {
    return std::string(1, static_cast<char>('a' + id.get_value() - 1));
  }

  void append_chunk_entries(storage::GenerationId id, const LogModel& model) {
    for (std::uint64_t index = model.begin_index; index < model.commit_index; ++index) {
      group->get_chunks().append_entry(id, get_owner_name(id.log), index,
                                       view_entry(make_entry(model.text.substr(index, 1))));
    }
  }

  // Like a member, it releases only what a synced chunk has.
  bool store_committed_entries(storage::GenerationId id, const LogModel& model) {
    group->flush_changes();
    if (group->get_failure()) return false;
    append_chunk_entries(id, model);
    group->get_chunks().close_log(id.log);
    group->flush_changes();
    return group->get_chunks().get_required_index(id.log) == UINT64_MAX;
  }

  void submit_random_changes() {
    const std::size_t log_index = random_() % model_.size();
    LogModel& model = model_[log_index];
    storage::GenerationId id{Incarnation{log_index + 1}, model.generation};
    const bool may_release =
        model.generation == 0 || (random_() % 5 == 0 && store_committed_entries(id, model));
    model.state = std::to_string(random_());
    group->save_state(id, to_bytes(model.state));
    if (may_release && model.generation > 0 && random_() % 2 == 0) {
      group->release_entries(id, model.begin_index = model.commit_index);
    } else if (may_release) {
      group->release_generation(id);
      id.number = ++model.generation;
      model.text.resize(model.begin_index = model.commit_index);
      group->open_generation(id, model.begin_index, {get_owner_name(id.log)});
      group->save_state(id, to_bytes(model.state));
    }
    if (random_() % 4 == 0) model.text.resize(draw_uncommitted_index(model));
    for (std::uint64_t count = 1 + random_() % 30; count > 0; --count) {
      const std::string text(1, static_cast<char>('a' + random_() % 26));
      group->append_entry(id, model.text.size(), view_entry(make_entry(text)));
      model.text += text;
    }
    if (random_() % 2 == 0) group->mark_committed(id, model.commit_index = draw_uncommitted_index(model));
    submissions_.emplace_back(group->submit_changes(), model_);
    advance_time(std::chrono::microseconds(random_() % 2000));
  }

  std::uint64_t draw_uncommitted_index(const LogModel& model) {
    return model.commit_index + random_() % (model.text.size() - model.commit_index + 1);
  }

  std::mt19937_64 random_;
  NodeModel model_;
  // The last durable submission and the later ones, with their positions.
  std::deque<std::pair<std::uint64_t, NodeModel>> submissions_{{0, model_}};
};

TEST(GroupPropertyTest, CrashKeepsPrefixOfSubmissionsWithAllDurableOnes) {
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GroupHistory history(seed);
    for (int crash_count = 0; crash_count < 6 && !HasFailure(); ++crash_count) {
      history.run_until_crash();
      history.check_recovery();
    }
  }
}

}  // namespace
}  // namespace hst
