// When handoffs start, and what peer links cost.
#include "server/handoff_scheduler.h"
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class PacingTest : public ServerFixture {
 protected:
  static const EndpointStatistics& get_statistics(const TestNode& node) {
    return node.server->get_endpoint().get_statistics();
  }

  void log_on_to_first_gateway(std::size_t terminal_count) {
    while (terminals_.size() < terminal_count) start_logon({choose_account(0), kDefaultLogonParameters});
    run_until([&] { return std::ranges::all_of(terminals_, &TestTerminal::is_logged_on); });
  }

  // Those of the first gateway.
  std::ptrdiff_t count_open_links() {
    return std::ranges::count(nodes_, PeerLinkState::kOpen, [&](const TestNode& node) {
      return get_gateway(0).server->get_endpoint().get_peer_link_state(node.member.to_handoff_target());
    });
  }

  // The mean over all nodes.
  double count_idle_datagrams(Duration duration) {
    double count = 0;
    for (const TestNode& node : nodes_) count -= static_cast<double>(get_statistics(node).datagrams_sent);
    run_for(duration);
    for (const TestNode& node : nodes_) count += static_cast<double>(get_statistics(node).datagrams_sent);
    return count / static_cast<double>(nodes_.size());
  }

  // Too many for a node to open its links in advance.
  static constexpr std::size_t kGatewayCount = 40;
};

TEST_F(PacingTest, SuspendedClientsDoNotDelayLiveOnes) {
  start_cluster(2);
  log_on_to_first_gateway(400);
  int index = 0;
  for (TestTerminal& terminal : terminals_) terminal.is_cut_off = index++ % 16 != 0;
  get_gateway(0).server->start_drain({.rate = 1e6});
  run_for(150ms);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 25);
}

TEST_F(PacingTest, DueMovesStartInBoundedBatchesWithoutAPause) {
  constexpr std::size_t kBatchSize = HandoffScheduler::kMaxStartsPerIteration;
  start_cluster(2);
  log_on_to_first_gateway(3 * kBatchSize);
  Server& source = *get_gateway(0).server;
  source.start_drain({.rate = 1e6});
  now_ += 10ms;  // Every move is due.
  for (int iteration = 0; iteration < 2; ++iteration) {
    const std::size_t earlier_count = source.get_pending_move_count();
    EXPECT_LE(source.get_next_deadline(), now_);
    source.run_due_work();
    EXPECT_EQ(source.get_pending_move_count(), earlier_count + kBatchSize);
  }
  run_until([&] { return get_gateway(1).server->get_connection_count() == 3 * kBatchSize; });
}

TEST_F(PacingTest, BusiestAccountsMoveFirst) {
  start_cluster(2);
  log_on_to_first_gateway(40);
  const std::array busy_terminals{&log_on("busiest"), &log_on("busy")};
  busy_terminals[0]->write_text("a\nb\nc\n");
  busy_terminals[1]->write_text("a\n");
  run_for(100ms);
  get_gateway(0).server->start_drain({.rate = 2});
  for (const char* account : {"busiest", "busy"}) {
    run_for(400ms);
    EXPECT_EQ(get_gateway(1).server->find_sessions(account).size(), 1) << account;
  }
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 2);
}

TEST_F(PacingTest, SmallDrainEndsWithinAFractionOfASecond) {
  start_cluster(2);
  log_on_to_first_gateway(40);
  get_gateway(0).server->start_drain();
  run_for(250ms);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 40);
}

TEST_F(PacingTest, LargeDrainMovesEvenlyForThreeSeconds) {
  start_cluster(2);
  log_on_to_first_gateway(900);
  get_gateway(0).server->start_drain();
  for (const int expected_count : {300, 600, 900}) {
    run_for(1s);
    EXPECT_NEAR(get_gateway(1).server->get_connection_count(), expected_count, 15);
  }
}

TEST_F(PacingTest, DrainWaitsForDelayedClientsAndDoesNotCatchUp) {
  start_cluster(2);
  log_on_to_first_gateway(900);
  for (TestTerminal& terminal : terminals_) terminal.is_cut_off = true;
  get_gateway(0).server->start_drain();
  run_for(500ms);
  EXPECT_LT(get_gateway(0).server->get_pending_move_count(), 100);
  for (TestTerminal& terminal : terminals_) terminal.is_cut_off = false;
  run_for(1500ms);
  EXPECT_LT(get_gateway(1).server->get_connection_count(), 560);
}

TEST_F(PacingTest, DrainStartsItsLastMoveWithinFiveSecondsDespiteSilentClients) {
  start_cluster(2);
  log_on_to_first_gateway(900);
  int index = 0;
  for (TestTerminal& terminal : terminals_) terminal.is_cut_off = index++ % 2 == 0;
  get_gateway(0).server->start_drain();
  run_for(5100ms);
  EXPECT_EQ(get_gateway(1).server->get_connection_count(), 450);
}

class LaggingTargetTest : public PacingTest {
 protected:
  // Drains the first gateway while the nodes with these indexes have waited 400 ms for a commit.
  void drain_during_lag(std::initializer_list<std::size_t> lagging_indexes) {
    is_replicated_ = true;
    start_cluster(3);
    log_on_to_first_gateway(20);
    std::vector<TestTerminal*> traders;
    for (const std::size_t index : lagging_indexes) traders.push_back(&log_on(choose_account(index)));
    run_for(1s);
    for (TestNode& node : nodes_) node.disk->set_sync_delay([] { return 700ms; });
    for (TestTerminal* trader : traders) trader->write_text("add a\n");
    run_for(400ms);
    get_gateway(0).server->start_drain();
  }
};

TEST_F(LaggingTargetTest, DrainAvoidsIt) {
  drain_during_lag({1});
  run_for(200ms);
  for (TestNode& node : nodes_) node.disk->set_sync_delay([] { return 1ms; });
  run_for(2s);
  EXPECT_EQ(get_gateway(2).probe.activations.size(), 20);
}

TEST_F(LaggingTargetTest, DrainEndsIfAllTargetsLag) {
  drain_during_lag({1, 2});
  run_for(30s);
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 0);
}

TEST_F(PacingTest, TargetWhoseCommitsAlwaysTakeLongAcceptsItsShare) {
  is_replicated_ = true;
  start_cluster(3);
  for (TestNode& node : nodes_) node.disk->set_sync_delay([] { return 400ms; });
  log_on_to_first_gateway(20);
  TestTerminal& trader = log_on(choose_account(1));
  run_for(5s);
  trader.write_text("add a\n");
  run_for(310ms);
  run_move(get_gateway(0), {.duration = 10ms});
  EXPECT_GT(get_gateway(1).server->get_connection_count(), 5);
}

TEST_F(PacingTest, OfferOutlastsPrepareTimeoutWhileItsQueueAdvances) {
  server_endpoint_config_.prepare_timeout = 10ms;
  start_cluster(2);
  run_for(1s);
  log_on_to_first_gateway(600);
  for (const TestTerminal& terminal : terminals_)
    ASSERT_EQ(terminal.endpoint->get_info(terminal.handle)->epoch, Epoch{2});
}

TEST_F(PacingTest, IdleLinksSendNothing) {
  start_cluster(kGatewayCount);
  log_on("alice");
  run_for(5s);
  const std::uint64_t datagram_count = get_statistics(get_admission()).datagrams_sent;
  run_for(5min);
  EXPECT_EQ(get_statistics(get_admission()).datagrams_sent, datagram_count);
  EXPECT_EQ(get_statistics(get_admission()).peer_link_count, 1);
  EXPECT_EQ(get_statistics(get_gateway(1)).datagrams_sent, 0);
}

TEST_F(PacingTest, IdleReplicationDoesNotGrowWithTheCluster) {
  is_replicated_ = true;
  std::vector<double> counts;
  for (const std::size_t gateway_count : {std::size_t{7}, 2 * kGatewayCount}) {
    nodes_.clear();
    directory_ = {};
    start_cluster(gateway_count);
    // The first process of each disk keeps links to all its partners for a minute.
    run_for(70s);
    counts.push_back(count_idle_datagrams(20s));
  }
  EXPECT_GT(counts[0], 0);
  EXPECT_LT(counts[1], 1.2 * counts[0]);
}

TEST_F(PacingTest, LogonReachesItsGatewayOverALinkFromBeforeARestart) {
  start_cluster(2);
  log_on(choose_account(0));
  run_for(1s);
  start_node(get_gateway(0));
  run_for(1min);
  log_on(choose_account(0));
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 1);
}

TEST_F(PacingTest, DrainToNewPeersLimitsItsHandshakesAndAvoidsDeadOnes) {
  start_cluster(kGatewayCount);
  for (int index = 0; index < 100; ++index) log_on(choose_account(0));
  for (std::size_t index = 1; index < kGatewayCount; ++index) get_gateway(index).is_cut_off = true;
  const std::uint64_t link_count = get_statistics(get_gateway(0)).peer_link_count;
  get_gateway(0).server->start_drain();
  run_for(300ms);
  EXPECT_EQ(get_statistics(get_gateway(0)).peer_link_count, link_count + 2);

  for (std::size_t index = 1; index < kGatewayCount; index += 2) get_gateway(index).is_cut_off = false;
  run_for(4s);
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 0);
  EXPECT_TRUE(std::ranges::none_of(terminals_,
                                   [](const TestTerminal& terminal) { return terminal.closed.has_value(); }));
}

TEST_F(PacingTest, LinksOpenShortlyBeforeTheirScheduledMoves) {
  start_cluster(kGatewayCount);
  log_on_to_first_gateway(20);
  get_gateway(0).server->start_drain({.rate = 10});
  run_for(250ms);
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 20 - 3);
  // Two moves may have the same target.
  EXPECT_GT(count_open_links(), 3);
  EXPECT_LE(count_open_links(), 6);
}

}  // namespace
}  // namespace hst::server
