// The same operations with 100 and with 100,000 overrides and revocations.
#include "sim/controller/control_plane.h"
#include "tests/unit/replication/test_cluster.h"
#include "tests/unit/server/server_fixture.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSmallEntryCount = 100;
constexpr std::size_t kLargeEntryCount = 100'000;

// The basic blocks of all processes, by operation.
class BlockCounts {
 public:
  void measure_operation(const std::string& name, const std::function<void()>& operation) {
    const std::uint64_t first_count = replication_test::executed_block_count;
    operation();
    counts_[name] = replication_test::executed_block_count - first_count;
  }

  // The depth of a search tree grows from 7 to 17.
  void expect_same_cost(const BlockCounts& small) const {
    for (const auto& [name, count] : counts_) {
      EXPECT_GT(count, 0) << name;
      EXPECT_LE(count, 2 * small.counts_.at(name)) << name;
    }
  }

 private:
  std::map<std::string, std::uint64_t> counts_;
};

DirectoryChange make_entries(std::size_t count, const std::string& gateway) {
  DirectoryChange change;
  for (std::size_t index = 0; index < count / 2; ++index) {
    change.overrides["moved-" + std::to_string(index)] = gateway;
    change.revocations[make_account_revocation("revoked-" + std::to_string(index))] = true;
  }
  return change;
}

class DirectoryVenue : public server::ServerFixture {
 public:
  BlockCounts measure_operations(std::size_t entry_count) {
    directory_.apply_change(make_entries(entry_count, "gateway-1"));
    start_cluster(3);
    const std::string account = choose_account(0);
    server::TestTerminal* terminal = nullptr;
    BlockCounts counts;
    counts.measure_operation("logon", [&] { terminal = &log_on(account); });
    counts.measure_operation("order", [&] {
      terminal->write_text("add a\nget\n");
      expect_output(*terminal, "a\n");
    });
    counts.measure_operation("idle", [&] { run_for(1min); });
    counts.measure_operation("override", [&] { apply_change({.overrides = {{account, "gateway-2"}}}, 2); });
    counts.measure_operation("drain", [&] { apply_change({.drain_marks = {{"gateway-2", true}}}, 0); });
    counts.measure_operation("revocation", [&] {
      apply_change({.revocations = {{make_account_revocation(account), true}}}, 1);
      EXPECT_TRUE(terminal->closed);
    });
    return counts;
  }

 private:
  void TestBody() override {}

  // Then only the gateway `index` may have the connection.
  void apply_change(const DirectoryChange& change, std::size_t index) {
    for (server::TestNode& node : nodes_) node.server->apply_directory_change(change);
    run_for(10s);
    for (const std::size_t other : {(index + 1) % 3, (index + 2) % 3})
      EXPECT_EQ(get_gateway(other).server->get_connection_count(), 0);
  }
};

BlockCounts measure_control_plane(std::size_t entry_count) {
  sim::Simulation simulation{1};
  sim::ControlPlane plane{simulation, {.node_count = 2, .domain_count = 2}};
  const auto apply_change = [&](const DirectoryChange& change) {
    const auto result =
        plane.run_command({.request = controller::ChangeDirectory{change}, .needs_every_node = true}, 10min);
    EXPECT_THAT(result, testing::AllOf(testing::Field(&controller::CommandResult::error, ""),
                                       testing::Field(&controller::CommandResult::unconfirmed_nodes,
                                                      testing::IsEmpty())));
  };
  simulation.run_for(5s);
  apply_change(make_entries(entry_count, "server0"));
  simulation.run_for(1min);
  BlockCounts counts;
  counts.measure_operation("override", [&] { apply_change({.overrides = {{"alice", "server1"}}}); });
  counts.measure_operation(
      "revocation", [&] { apply_change({.revocations = {{make_account_revocation("alice"), true}}}); });
  counts.measure_operation("drain mark", [&] { apply_change({.drain_marks = {{"server1", true}}}); });
  counts.measure_operation("idle", [&] { simulation.run_for(1min); });
  return counts;
}

TEST(DirectorySizeTest, LogonsOrdersAndChangesCostANodeTheSame) {
  const BlockCounts expected = DirectoryVenue{}.measure_operations(kSmallEntryCount);
  DirectoryVenue{}.measure_operations(kLargeEntryCount).expect_same_cost(expected);
}

TEST(DirectorySizeTest, ChangeCostsTheControllerAndItsClientsTheSame) {
  measure_control_plane(kLargeEntryCount).expect_same_cost(measure_control_plane(kSmallEntryCount));
}

}  // namespace
}  // namespace hst
