// A session ends exactly once, however long its log group has to wait for the answer that decides it.
#include <map>

#include "connection/ownership_recorder.h"
#include "group_fixture.h"
#include "ownership/ownership_table.h"
#include "tests/support/session_ends.h"

namespace hst::replication_test {
namespace {

constexpr ConnectionId kSessionConnection{1000};
constexpr Epoch kTargetEpoch{2};

// Node 0 has a session whose handoff `target` has accepted. Their groups have no node in common.
struct HandoffFixture : GroupFixture {
  explicit HandoffFixture(bool target_records_sessions = true)
      : GroupFixture({.node_count = 6, .answer_retention = 10s, .resume_timeout = 2s}) {
    cluster.commit_callback = [](Process& process) {
      if (process.log->take_own_record_size() > 0) process.log->submit_batch();
    };
    while (std::ranges::any_of(cluster.list_members(target), [&](auto index) { return is_member(index); }))
      ++target;
    target_members = cluster.list_members(target);
    const Process& process = cluster.get_process(target);
    // Only stored records have this flag.
    const std::uint64_t flag = target_records_sessions ? 0 : core::Successor::kRemovesRowBit;
    const core::AcceptMessage accept{.target_ticket = {.incarnation = process.incarnation,
                                                       .store_position = process.committed_position | flag},
                                     .target_group = *process.log->find_group(process.incarnation)};
    source.record_session(SessionRecord::Kind::kStart, "alice");
    source.record_handoff_target(kTargetEpoch, accept);
    commit_batch(0);
  }

  void commit_batch(std::size_t node_index) {
    cluster.get_log(node_index).submit_batch();
    cluster.run_for(100ms);
  }
  void record_at_target(const OwnershipRecord::Details& details) {
    cluster.get_log(target).append_ownership_record({kSessionConnection, kTargetEpoch, details});
    commit_batch(target);
  }
  // With kHandedOffUnconfirmed the source keeps running, and with kOwnerLost it restarts.
  void end_source(CloseCause cause) {
    if (cause == CloseCause::kOwnerLost) return cluster.restart_node(0);
    source.record_end(cause);
    commit_batch(0);
  }
  void set_groups_separated(bool is_separated) {
    for (const std::size_t first : members) {
      for (const std::size_t second : target_members) cluster.set_link_cut(first, second, is_separated);
    }
  }
  // The reason code of each end.
  std::vector<ReasonCode> list_session_ends() {
    std::map<std::pair<Incarnation, std::uint64_t>, ReasonCode> ends;
    for (std::size_t node_index = 0; node_index < cluster.get_node_count(); ++node_index) {
      if (!cluster.get_process(node_index).log) continue;
      visit_session_ends(
          cluster.get_log(node_index).get_source(), [&](const auto& is_done) { cluster.run_until(is_done); },
          [&](Incarnation log, std::uint64_t index, const SessionRecord& end) {
            ends[{log, index}] = end.reason_code;
          });
    }
    std::vector<ReasonCode> codes;
    for (const auto& [index, code] : ends) codes.push_back(code);
    return codes;
  }

  std::size_t target = 1;
  std::vector<std::size_t> target_members;
  core::Recorder recorder{{.delivery_store = &cluster.get_log(0)}};
  core::BufferBudget budget{{1 << 20}};
  core::Stream stream{core::StreamRole::kServer, {1, 1, budget}};
  core::OwnershipRecorder source{recorder, {kSessionConnection, Epoch{1}}, stream, {},
                                 {},       /*allows_takeover=*/false};
};

// The parameters are the cause at the source, and whether the target was activated.
class SessionCloserTest : public testing::TestWithParam<std::tuple<CloseCause, bool>> {
 protected:
  const CloseCause cause = std::get<0>(GetParam());
  const bool is_activated = std::get<1>(GetParam());
};

TEST_P(SessionCloserTest, SettlesASessionAfterTheTargetsRowsHaveExpired) {
  HandoffFixture group;
  if (is_activated) group.record_at_target(ActivationRecord{});
  group.set_groups_separated(true);
  group.end_source(cause);
  group.cluster.restart_node(group.target);
  group.cluster.run_for(40s);
  group.set_groups_separated(false);
  group.cluster.run_for(40s);
  EXPECT_EQ(group.list_session_ends().size(), is_activated ? 0U : 1U);
  EXPECT_EQ(group.holds_table(group.members[1]), cause != CloseCause::kOwnerLost);
}

TEST_P(SessionCloserTest, SettlesASessionAfterTheRemovalOfTheTargetsWholeGroup) {
  HandoffFixture group;
  TestCluster& cluster = group.cluster;
  if (is_activated) group.record_at_target(ActivationRecord{});
  group.set_groups_separated(true);
  group.end_source(cause);
  cluster.restart_node(group.target);
  cluster.run_for(20s);
  cluster.drops_session_queries = true;
  group.set_groups_separated(false);
  for (const std::size_t index : group.target_members) {
    cluster.set_drain_mark(index, true);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(index).is_drained(); }, 1min));
    ASSERT_TRUE(group.stop_node(index, 10s));
    cluster.remove_from_directory(index);
  }
  cluster.drops_session_queries = false;
  cluster.run_for(40s);
  EXPECT_EQ(group.list_session_ends().size(), is_activated ? 0U : 1U);
}

// Release e07677a removes the row of an ownership that it hands off.
TEST_P(SessionCloserTest, EndsASessionOnlyIfATargetWithoutSessionRecordsWasNeverActivated) {
  HandoffFixture group(/*target_records_sessions=*/false);
  if (is_activated) {
    group.record_at_target(ActivationRecord{});
    group.record_at_target(EndRecord{EndRecord::Retention::kNothing});
  }
  group.end_source(cause);
  group.cluster.restart_node(group.target);
  group.cluster.run_for(8s);
  EXPECT_EQ(group.list_session_ends().size(), is_activated ? 0U : 1U);
}

INSTANTIATE_TEST_SUITE_P(Sources, SessionCloserTest,
                         testing::Combine(testing::Values(CloseCause::kOwnerLost,
                                                          CloseCause::kHandedOffUnconfirmed),
                                          testing::Bool()));

TEST(SessionReasonTest, EndKeepsTheCodeOfAClientThatClosedDuringAHandoff) {
  HandoffFixture group;
  group.source.record_client_close();
  group.source.record_end(CloseCause::kOutcomeUnknown, ReasonCode::kShuttingDown);
  group.commit_batch(0);
  group.cluster.run_for(3s);
  EXPECT_EQ(group.list_session_ends(), std::vector{ReasonCode::kShuttingDown});
}

TEST(SessionReasonTest, EndKeepsTheCodeOfAClientThatFencedItsPausedOwnerAfterItsClose) {
  HandoffFixture group;
  group.source.record_handoff_abort();
  group.commit_batch(0);
  group.cluster.get_process(0).is_paused = true;
  const OwnershipId ownership{kSessionConnection, Epoch{1}, group.ownership.incarnation};
  const auto query_member = [&](std::size_t slot) {
    return group.cluster.get_log(group.members[slot]).answer_query(ownership, {}, QueryKind::kFence, {});
  };
  for (const std::size_t slot : {1, 2}) query_member(slot);
  group.cluster.run_for(1500ms);
  ASSERT_NE(query_member(1).state, DeliveryState::kPending);
  group.source.record_end(CloseCause::kClosedByPeer, ReasonCode::kShuttingDown);
  group.cluster.get_process(0).is_paused = false;
  group.commit_batch(0);
  group.cluster.run_for(1500ms);
  EXPECT_EQ(group.list_session_ends(), std::vector{ReasonCode::kShuttingDown});
}

TEST(ClientCloseTest, EndKeepsTheCodeOfAClientThatFencedItsTargetBeforeTheActivation) {
  HandoffFixture group;
  group.end_source(CloseCause::kHandedOffUnconfirmed);
  const OwnershipId ownership{kSessionConnection, kTargetEpoch,
                              group.cluster.get_process(group.target).incarnation};
  // As for the client's CLOSE_QUERY.
  for (const std::size_t index : group.target_members) {
    group.cluster.get_log(index).handle_fenced_close(ownership, ReasonCode::kShuttingDown);
    group.cluster.get_log(index).answer_query(ownership, {}, QueryKind::kFence, {});
  }
  group.cluster.run_for(100ms);
  group.record_at_target(ActivationRecord{});
  group.record_at_target(SessionRecord{
      SessionRecord::Kind::kEnd, "alice", {}, CloseCause::kClosedByPeer, ReasonCode::kShuttingDown});
  group.cluster.run_for(5s);
  const std::vector<ReasonCode> codes = group.list_session_ends();
  ASSERT_EQ(codes.size(), 1U);
  EXPECT_EQ(codes.front(), ReasonCode::kShuttingDown);
}

TEST(OverdueSessionTest, SealedLogWithoutAQuorumIsListedUntilAForcedRecoveryEndsTheSession) {
  HandoffFixture group;
  TestCluster& cluster = group.cluster;
  group.end_source(CloseCause::kOwnerLost);
  cluster.run_for(1s);
  cluster.kill_node(group.members[1]);
  for (const std::size_t index : {group.members[0], group.members[2]}) cluster.restart_node(index);
  cluster.run_for(30s);
  EXPECT_EQ(std::ranges::count(cluster.get_log(0).get_status().orphaned_logs, group.ownership.incarnation,
                               &OrphanedLogStatus::log),
            1);
  for (const std::size_t index : {group.members[0], group.members[2]})
    cluster.get_log(index).force_recovery("0");
  cluster.run_for(10s);
  EXPECT_EQ(group.list_session_ends().size(), 1U);
  EXPECT_FALSE(group.holds_table(0));
}

}  // namespace
}  // namespace hst::replication_test
