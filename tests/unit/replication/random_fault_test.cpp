// Seeded random faults under load. HST_TEST_SEEDS=FIRST:END runs other seeds, and HST_TEST_TRACE=1 prints
// events.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <numeric>

#include "workload.h"

namespace hst::replication_test {
namespace {

enum class Variant { kDefault, kCompacted, kSmallCache };

ClusterOptions make_random_options(std::uint64_t seed, Variant variant) {
  const bool is_compacted = variant == Variant::kCompacted;
  std::mt19937_64 random(seed);
  constexpr std::array<std::size_t, 6> kReplicaCounts{2, 3, 3, 3, 4, 5};
  const std::size_t replica_count = kReplicaCounts[random() % kReplicaCounts.size()];
  return {.node_count = replica_count + random() % 3,
          .replica_count = replica_count,
          .seed = random(),
          .max_extra_delay = std::array<Duration, 3>{0ms, 5ms, 100ms}[random() % 3],
          .answer_retention = 1h,
          .segment_size = is_compacted ? 16U << 10 : 64U << 10,
          .entry_cache_size = variant == Variant::kSmallCache ? std::uint64_t{256} << seed % 5
                                                              : ClusterOptions{}.entry_cache_size};
}

// Any node may pause, crash, lose power or be cut off at any time. Only one may lose or roll back its disk,
// and the controller is on its machine.
class RandomRun {
 public:
  RandomRun(std::uint64_t seed, Variant variant) : cluster_(make_random_options(seed, variant)) {}

  void inject_faults() {
    ASSERT_TRUE(cluster_.run_until([&] { return cluster_.is_fully_replicated(); }));
    for (int step = 0; step < 600 && !testing::Test::HasFailure(); ++step) {
      if (is_drawn(30)) inject_fault(select_node());
      if (is_drawn(8)) heal_node(select_node());
      for (int count = 0; count < 3; ++count) run_client_action();
      if (is_drawn(20)) {
        old_snapshot_ = cluster_.get_disk(kUnreliableNode).take_snapshot();
        control_plane_.take_snapshot();
      }
      const Duration max_delay = is_drawn(500)  ? 60s
                                 : is_drawn(40) ? 3s
                                 : is_drawn(4)  ? 50ms
                                                : Duration{500us};
      cluster_.run_for(max_delay * cluster_.generate_random(100) / 100);
    }
  }

  void check_recovery() {
    std::vector<std::size_t> node_indexes(cluster_.get_node_count());
    std::iota(node_indexes.begin(), node_indexes.end(), 0);
    for (const std::size_t node_index : node_indexes) heal_node(node_index);
    ASSERT_TRUE(cluster_.run_until([&] { return cluster_.is_fully_replicated(); }, 60s))
        << cluster_.describe_statuses();
    // A pending resume may add an ownership during a pass.
    for (std::size_t answered_count = 0; answered_count < workload_.get_histories().size();
         cluster_.run_for(2s)) {
      answered_count = workload_.get_histories().size();
      for (const auto& [ownership, history] : workload_.get_histories()) {
        const DeliveryState state = workload_.repeat_query(ownership).state;
        ASSERT_TRUE(state == DeliveryState::kDelivered || state == DeliveryState::kNothing)
            << fmt::format("log={:x} state={}", ownership.incarnation.get_value(), static_cast<int>(state));
      }
    }
    workload_.check_disks(node_indexes);
  }

  std::size_t count_resumed_ownerships() const {
    return std::ranges::count_if(workload_.get_histories(), [](const auto& entry) {
      return entry.second.predecessor && entry.second.is_activated();
    });
  }

 private:
  static constexpr std::size_t kUnreliableNode = 0;
  enum class Fault {
    kPause,
    kIsolation,
    kCut,
    kCrash,
    kPowerLoss,
    kSlowDisk,
    kFailedDisk,
    kDrain,
    kControllerCrash,
    kControllerCut,
    kOldDisk,
    kEmptyDisk,
    kClone,
    kCount
  };

  bool is_drawn(std::uint64_t mean_interval) { return cluster_.generate_random(mean_interval) == 0; }
  std::size_t select_node() { return cluster_.generate_random(cluster_.get_node_count()); }

  void trace_action(const std::string& text) {
    if (std::getenv("HST_TEST_TRACE") == nullptr) return;
    fmt::print("{} ms: {}\n", (cluster_.get_time() - TimePoint{1h}) / 1ms, text);
  }

  void inject_fault(std::size_t node_index) {
    const auto fault = static_cast<Fault>(cluster_.generate_random(static_cast<int>(Fault::kCount)));
    trace_action(fmt::format("fault {} on node {}", static_cast<int>(fault), node_index));
    switch (fault) {
      case Fault::kPause:
        cluster_.get_process(node_index).is_paused = true;
        return;
      case Fault::kIsolation:
        return cluster_.set_node_isolated(node_index, true);
      case Fault::kCut:
        return cluster_.set_link_cut(node_index, select_node(), true);
      case Fault::kCrash:
        return cluster_.kill_node(node_index);
      case Fault::kPowerLoss:
        return cut_all_power();
      case Fault::kSlowDisk:
        return cluster_.set_sync_delay(node_index, is_drawn(2) ? Duration{1s} : 20ms);
      case Fault::kFailedDisk:
        return cluster_.get_disk(node_index).fail_next_sync();
      case Fault::kDrain:
        return cluster_.set_drain_mark(node_index, true);
      case Fault::kControllerCrash:
        control_plane_.set_delay(is_drawn(2) ? Duration{} : 5ms);
        return control_plane_.kill_controller();
      case Fault::kControllerCut:
        return control_plane_.set_link_cut(TestCluster::get_node_name(node_index), true);
      case Fault::kOldDisk:
        if (is_drawn(2)) control_plane_.damage_store(sim::StoreDamage::kStale);
        return restore_disk(old_snapshot_);
      case Fault::kEmptyDisk:
        if (is_drawn(2)) control_plane_.damage_store(sim::StoreDamage::kErased);
        return restore_disk({});
      case Fault::kClone:
      case Fault::kCount:
        if (original_) return;
        original_ = &cluster_.clone_node(kUnreliableNode);
        original_->is_paused = is_drawn(2);
    }
  }

  void cut_all_power() {
    if (!is_drawn(3)) return;
    for (std::size_t node_index = 0; node_index < cluster_.get_node_count(); ++node_index) {
      cluster_.kill_node(node_index);
      cluster_.get_disk(node_index).lose_power();
    }
  }

  void restore_disk(const sim::MemoryDisk::Snapshot& snapshot) {
    cluster_.kill_node(kUnreliableNode);
    cluster_.get_disk(kUnreliableNode).restore_snapshot(snapshot, sim::MemoryDisk::RestoreMode::kBlockLevel);
    cluster_.restart_node(kUnreliableNode);
  }

  void heal_node(std::size_t node_index) {
    trace_action(fmt::format("heal node {}", node_index));
    if (Process* original = node_index == kUnreliableNode ? std::exchange(original_, nullptr) : nullptr) {
      if (is_drawn(2)) {
        cluster_.return_address(*original);
      } else {
        original->log.reset();
      }
    }
    if (node_index == kUnreliableNode) control_plane_.start_controller();
    control_plane_.set_link_cut(TestCluster::get_node_name(node_index), false);
    Process& process = cluster_.get_process(node_index);
    process.is_paused = false;
    process.disk->clear_faults();
    cluster_.set_node_isolated(node_index, false);
    cluster_.set_sync_delay(node_index, 200us);
    cluster_.set_drain_mark(node_index, false);
    if (!process.log || process.log->get_status().disk_failure) cluster_.restart_node(node_index);
  }

  void run_client_action() {
    Process& process = cluster_.get_process(select_node());
    if (is_drawn(25) && process.is_running() && process.log->can_commit())
      workload_.open_connection(process.node_index);
    const auto& histories = workload_.get_histories();
    if (histories.empty()) return;
    // Recent connections are the likeliest to be open.
    const auto age =
        static_cast<std::ptrdiff_t>(cluster_.generate_random(std::min<std::size_t>(histories.size(), 12)));
    const auto& [ownership, history] = *std::next(histories.rbegin(), age);
    if (history.can_deliver() && !is_drawn(10)) return workload_.deliver_order(ownership);
    if (is_drawn(6) && process.is_running()) {
      workload_.start_resume(process, ownership, /*should_activate=*/!is_drawn(3));
    } else {
      workload_.query_members(ownership, static_cast<QueryKind>(cluster_.generate_random(3)));
    }
  }

  TestCluster cluster_;
  sim::EmbeddedControlPlane& control_plane_ = cluster_.get_control_plane();
  Workload workload_{cluster_};
  sim::MemoryDisk::Snapshot old_snapshot_;
  Process* original_ = nullptr;  // Of the clone.
};

void run_seeds(unsigned long end_seed, Variant variant) {
  unsigned long first_seed = 0;
  if (const char* seeds = std::getenv("HST_TEST_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu:%lu", &first_seed, &end_seed), 2);
  }
  std::size_t resumed_count = 0;
  for (std::uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomRun run(seed, variant);
    run.inject_faults();
    if (!testing::Test::HasFailure()) run.check_recovery();
    resumed_count += run.count_resumed_ownerships();
  }
  EXPECT_GE(resumed_count, (end_seed - first_seed) / 2) << "the workload does not exercise resumes";
}

TEST(RandomFaultTest, KeepsEveryAcknowledgedOrderAndGivesOneAnswer) { run_seeds(100, Variant::kDefault); }

TEST(RandomFaultTest, CompactionLosesNoOrderAndNoResumableState) { run_seeds(25, Variant::kCompacted); }

// A member keeps 1 to 20 entries, and a row takes several parts, so faults meet passes and transfers.
TEST(RandomFaultTest, PassesAndTransfersLoseNoOrderAndNoResumableState) {
  run_seeds(60, Variant::kSmallCache);
}

}  // namespace
}  // namespace hst::replication_test
