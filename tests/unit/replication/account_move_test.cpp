// An account's move between two logs, without a Server.
#include <gtest/gtest-spi.h>

#include "group_fixture.h"
#include "hst/account_store.h"

namespace hst::replication_test {
namespace {

// Node 0 owns the account at first. Each owner releases it to any claimant.
class AccountMoveFixture {
 public:
  static constexpr const char* kAccount = "alice";

  explicit AccountMoveFixture(const ClusterOptions& options) : group(options) {
    cluster.commit_callback = [this](Process& process) { serve_process(process); };
    get_store(0).start_bootstrap();
    cluster.run_for(1s);
    EXPECT_TRUE(claim_account(0, 10s));
  }

  AccountStore& get_store(std::size_t node_index) { return cluster.get_log(node_index).get_account_store(); }

  bool claim_account(std::size_t node_index, Duration timeout) {
    acquired.reset();
    get_store(node_index).claim_account(kAccount, {.hints = {"0"}, .failover_timeout = 3s});
    return cluster.run_until([&] { return acquired.has_value(); }, timeout);
  }

  void record_state(std::size_t node_index, ByteView state) {
    get_store(node_index).record_state(acquired.value().epoch, {/*is_checkpoint=*/true, 1, state});
    cluster.poll_process(cluster.get_process(node_index));
  }

  // Its log group has no node of node 0's.
  std::size_t find_distant_node() {
    for (std::size_t index = 1;; ++index) {
      if (std::ranges::find_first_of(group.members, cluster.list_members(index)) == group.members.end())
        return index;
    }
  }

  GroupFixture group;
  TestCluster& cluster = group.cluster;
  std::optional<AccountAcquired> acquired;
  std::set<std::string> acquired_states;
  bool is_account_idle = false;

 private:
  void serve_process(Process& process) {
    AccountStore& store = process.log->get_account_store();
    while (const std::optional<AccountEvent> event = store.poll_event()) {
      if (event->account != kAccount) continue;
      if (const auto* details = std::get_if<AccountAcquired>(&event->details)) {
        acquired = *details;
        acquired_states.emplace(to_text(details->checkpoint));
      }
      if (const auto* request = std::get_if<AccountRequested>(&event->details))
        store.release_account(kAccount, request->claimant, is_account_idle);
    }
    if (process.log->take_own_record_size() > 0) process.log->submit_batch();
  }
};

TEST(AccountMoveTest, SlowLinkCarriesALargeStateOnce) {
  constexpr std::size_t kStateSize = std::size_t{1} << 20;
  AccountMoveFixture fixture({.node_count = 6, .byte_duration = 1us});
  TestCluster& cluster = fixture.cluster;
  fixture.record_state(0, Bytes(kStateSize));
  cluster.run_for(10s);
  const std::size_t initial_size = cluster.get_process(0).sent_size;
  ASSERT_TRUE(fixture.claim_account(fixture.find_distant_node(), 10s));
  EXPECT_EQ(fixture.acquired->checkpoint.size(), kStateSize);
  EXPECT_LT(cluster.get_process(0).sent_size - initial_size, 2 * kStateSize);
}

TEST(AccountMoveTest, ClaimOfASilentOwnersAccountTakesOneCommit) {
  constexpr Duration kSyncDelay = 50ms;
  for (const std::size_t slot : {1, 2}) {
    AccountMoveFixture fixture({});
    TestCluster& cluster = fixture.cluster;
    cluster.kill_node(0);
    cluster.run_for(5s);
    for (const std::size_t index : {1, 2}) cluster.set_sync_delay(index, kSyncDelay);
    EXPECT_TRUE(fixture.claim_account(fixture.group.members[slot], kSyncDelay * 3 / 2));
  }
}

// Node 0 owns `account_count` further accounts, and a distant node has just claimed all of them.
class ManyAccountsFixture : public AccountMoveFixture {
 public:
  ManyAccountsFixture(std::size_t account_count, std::size_t state_size, Duration byte_duration)
      : AccountMoveFixture({.node_count = 6, .byte_duration = byte_duration}), account_count_(account_count) {
    cluster.commit_callback = [this, state_size](Process& process) { serve_accounts(process, state_size); };
    claim_accounts(0);
    EXPECT_TRUE(wait_for_accounts());
    cluster.run_for(10s);
    initial_size_ = cluster.get_process(0).sent_size;
    claim_accounts(find_distant_node());
  }

  bool wait_for_accounts() {
    return cluster.run_until([this] { return acquired_count_ == account_count_; }, 20s);
  }
  std::size_t get_sent_size() { return cluster.get_process(0).sent_size - initial_size_; }

 private:
  void claim_accounts(std::size_t node_index) {
    acquired_count_ = 0;
    for (std::size_t index = 0; index < account_count_; ++index)
      get_store(node_index).claim_account(std::to_string(index), {.hints = {"0"}, .failover_timeout = 3s});
  }

  void serve_accounts(Process& process, std::size_t state_size) {
    AccountStore& store = process.log->get_account_store();
    while (const std::optional<AccountEvent> event = store.poll_event()) {
      if (const auto* request = std::get_if<AccountRequested>(&event->details))
        store.release_account(event->account, request->claimant, is_account_idle);
      const auto* details = std::get_if<AccountAcquired>(&event->details);
      if (details == nullptr) continue;
      ++acquired_count_;
      if (process.node_index == 0)
        store.record_state(details->epoch, {/*is_checkpoint=*/true, 1, Bytes(state_size)});
    }
    if (process.log->take_own_record_size() > 0) process.log->submit_batch();
  }

  const std::size_t account_count_;
  std::size_t acquired_count_ = 0;
  std::size_t initial_size_ = 0;
};

TEST(AccountMoveTest, SlowLinkCarriesManySmallStatesOnce) {
  constexpr std::size_t kAccountCount = 100;
  constexpr std::size_t kStateSize = std::size_t{16} << 10;
  ManyAccountsFixture fixture(kAccountCount, kStateSize, 1us);
  ASSERT_TRUE(fixture.wait_for_accounts());
  EXPECT_LT(fixture.get_sent_size(), 2 * kAccountCount * kStateSize);
}

// The link transfers 0.5 MB in the first 50 ms.
TEST(AccountMoveTest, GrantsWaitForASlowLinkOutsideItsBacklog) {
  ManyAccountsFixture fixture(/*account_count=*/100, /*state_size=*/48 << 10, 100ns);
  fixture.cluster.run_for(50ms);
  EXPECT_GT(fixture.get_sent_size(), 1U << 20);
  EXPECT_LT(fixture.get_sent_size(), 3U << 20);
  EXPECT_TRUE(fixture.wait_for_accounts());
}

TEST(AccountMoveTest, OldDiskWithAccountsIsRepairedAfterManyRestarts) {
  AccountMoveFixture fixture({.answer_retention = 1s});
  TestCluster& cluster = fixture.cluster;
  fixture.record_state(0, to_bytes("older"));
  cluster.run_for(1s);
  const sim::MemoryDisk::Snapshot snapshot = cluster.get_disk(0).take_snapshot();
  fixture.record_state(0, to_bytes("newer"));
  cluster.run_for(1s);
  for (int count = 0; count < 20; ++count) {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) cluster.restart_node(index);
    cluster.run_for(3s);
  }
  fixture.acquired_states.clear();
  cluster.kill_node(0);
  cluster.get_disk(0).restore_snapshot(snapshot, sim::MemoryDisk::RestoreMode::kBlockLevel);
  cluster.restart_node(0);
  cluster.run_for(5s);
  for (const std::size_t index : {1, 2}) fixture.claim_account(index, 5s);
  EXPECT_EQ(fixture.acquired_states, std::set<std::string>{"newer"});
  EXPECT_TRUE(fixture.group.wait_for_full_replication(30s)) << cluster.describe_statuses();
}

// The old disks have half of the voters of a sealed log with the account. Only records show that it has
// left.
TEST(AccountMoveTest, OldDisksOnOneOfTwoMachinesBringBackNoOlderState) {
  constexpr std::size_t kNodesPerMachine = 4;
  AccountMoveFixture fixture(
      {.node_count = 8, .answer_retention = 1s, .segment_size = 64 << 10, .failure_domains = "aaaabbbb"});
  TestCluster& cluster = fixture.cluster;
  const auto restart_all_nodes = [&] {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) cluster.restart_node(index);
    cluster.run_for(2s);
  };
  fixture.record_state(0, to_bytes("older"));
  cluster.run_for(1s);
  restart_all_nodes();
  std::vector<sim::MemoryDisk::Snapshot> snapshots;
  for (std::size_t index = 0; index < kNodesPerMachine; ++index)
    snapshots.push_back(cluster.get_disk(index).take_snapshot());
  ASSERT_TRUE(fixture.claim_account(kNodesPerMachine, 10s));
  fixture.record_state(kNodesPerMachine, to_bytes("newer"));
  cluster.run_for(5s);
  for (int count = 0; count < 18; ++count) restart_all_nodes();
  ASSERT_TRUE(fixture.group.wait_for_full_replication(30s)) << cluster.describe_statuses();

  fixture.acquired_states.clear();
  for (std::size_t index = 0; index < kNodesPerMachine; ++index)
    fixture.group.restart_with_old_disk(index, snapshots[index]);
  cluster.run_for(5s);
  for (const std::size_t index : {std::size_t{0}, kNodesPerMachine}) fixture.claim_account(index, 5s);
  EXPECT_EQ(fixture.acquired_states, std::set<std::string>{"newer"});
}

TEST(AccountMoveTest, TwoLostDisksJustAfterAMoveBringBackNoOlderState) {
  AccountMoveFixture fixture({.node_count = 6, .answer_retention = 10s});
  TestCluster& cluster = fixture.cluster;
  fixture.record_state(0, to_bytes("older"));
  const std::size_t target_index = fixture.find_distant_node();
  const std::vector<std::size_t> members = cluster.list_members(target_index);
  // The surviving member misses the activation, and the source's log misses the retirement.
  cluster.set_node_isolated(members[2], true);
  ASSERT_TRUE(fixture.claim_account(target_index, 1s));
  for (const std::size_t index : fixture.group.members) cluster.set_link_cut(index, target_index, true);
  fixture.record_state(target_index, to_bytes("newer"));
  cluster.run_for(100ms);
  for (const std::size_t index : {members[0], members[1]}) {
    cluster.fail_links(index);
    fixture.group.restart_with_empty_disk(index);
  }
  for (const std::size_t index : members) cluster.set_node_isolated(index, false);
  EXPECT_FALSE(fixture.claim_account(0, 60s)) << to_text(fixture.acquired->checkpoint);
  EXPECT_FALSE(cluster.get_log(0).get_status().account_blockers.empty());
}

// A distant node has just acquired the account. As behind a backlog, its members lack the activation.
class UncommittedActivationFixture : public AccountMoveFixture {
 public:
  explicit UncommittedActivationFixture(bool is_idle = false) : AccountMoveFixture({.node_count = 6}) {
    is_account_idle = is_idle;
    record_state(0, to_bytes("state"));
    set_member_links_cut(true);
    EXPECT_TRUE(claim_account(target_index, 1s));
    target_epoch = acquired.value().epoch;
  }

  void set_member_links_cut(bool is_cut) {
    for (const std::size_t slot : {1, 2}) cluster.set_link_cut(target_index, target_members_[slot], is_cut);
  }

  void expect_ownership_after_pause() {
    const std::uint64_t position = get_store(target_index).find_end_position(target_epoch).value();
    cluster.get_process(target_index).is_paused = true;
    cluster.run_for(seal_timeout * 2 / 3);
    set_member_links_cut(false);
    cluster.get_process(target_index).is_paused = false;
    cluster.run_for(2s);
    EXPECT_EQ(acquired.value().epoch, target_epoch);
    EXPECT_EQ(get_store(target_index).find_outcome(target_epoch, position), ChangeOutcome::kCommitted);
  }

  const Duration seal_timeout = ReplicatedLogConfig{}.seal_timeout;
  const std::size_t target_index = find_distant_node();
  Epoch target_epoch;

 private:
  const std::vector<std::size_t> target_members_ = cluster.list_members(target_index);
};

TEST(AccountMoveTest, PausedTargetKeepsAnAccountWhoseActivationIsUncommitted) {
  UncommittedActivationFixture fixture;
  fixture.expect_ownership_after_pause();
}

TEST(AccountMoveTest, PausedTargetKeepsAnAccountWhoseSourceHasStopped) {
  UncommittedActivationFixture fixture;
  ASSERT_TRUE(fixture.group.stop_node(0, 5s));
  fixture.expect_ownership_after_pause();
}

TEST(AccountMoveTest, SourceAdoptsTheAccountOfADeadTargetAfterTheSeal) {
  UncommittedActivationFixture fixture;
  fixture.cluster.kill_node(fixture.target_index);
  fixture.cluster.run_for(fixture.seal_timeout + 3s);
  EXPECT_GT(fixture.acquired.value().epoch, fixture.target_epoch);
  EXPECT_EQ(to_text(fixture.acquired.value().checkpoint), "state");
}

// A session can arrive at the target after the release.
TEST(ExpectedFailureTest, PausedTargetKeepsAnIdleAccountWhoseActivationIsUncommitted) {
  UncommittedActivationFixture fixture(/*is_idle=*/true);
  fixture.cluster.get_process(fixture.target_index).is_paused = true;
  fixture.cluster.run_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fixture.acquired.value().epoch, fixture.target_epoch), "target_epoch");
}

TEST(AccountMoveTest, SessionGetsTheAccountOfADeadTargetBeforeTheSeal) {
  UncommittedActivationFixture fixture;
  fixture.cluster.kill_node(fixture.target_index);
  ASSERT_TRUE(fixture.claim_account(0, 3s));
  EXPECT_EQ(to_text(fixture.acquired.value().checkpoint), "state");
}

}  // namespace
}  // namespace hst::replication_test
