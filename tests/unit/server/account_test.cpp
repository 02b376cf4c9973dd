#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

TEST_F(AccountTest, SessionsShareTheStateAndItOutlivesThem) {
  TestTerminal& first = log_on(account_);
  TestTerminal& second = log_on(account_);
  place_order(first, 1);
  place_order(second, 2);
  place_order(log_on(choose_account(0)), 1);
  log_off(first);
  log_off(second);
  run_for(10s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-0"));
  EXPECT_TRUE(std::get<AccountLocation>(send_request(get_gateway(0), LocateRequest{account_})).owns_state);
  EXPECT_FALSE(std::get<AccountLocation>(send_request(get_gateway(1), LocateRequest{account_})).owns_state);
  expect_next_total(3);
}

TEST_F(AccountTest, DrainedNodeHasNoAccountAndCanLoseItsDisk) {
  expect_next_total(1);
  directory_.drain_marks.insert("gateway-0");
  publish_directory();
  EXPECT_TRUE(run_control_request(get_gateway(0), DrainRequest{}).is_finished);
  EXPECT_EQ(get_gateway(0).server->get_state(), NodeState::kDrained);
  ASSERT_THAT(list_owners(), ElementsAre(testing::Ne("gateway-0")));
  stop_node(get_gateway(0));
  expect_next_total(2);
}

TEST_F(AccountTest, PausedTerminalDoesNotHoldTheOthersAndFollows) {
  TestTerminal& moving = log_on(account_);
  TestTerminal& paused = log_on(account_);
  paused.is_cut_off = true;
  get_gateway(0).server->start_drain();
  run_for(200ms);
  ASSERT_EQ(get_gateway(0).server->get_connection_count(), 1);
  place_order(moving, 1);
  paused.is_cut_off = false;
  place_order(paused, 2);
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 0);
}

TEST_F(AccountTest, MoveOfOneSessionTakesTheAccountAndTheOtherSessions) {
  TestTerminal& first = log_on(account_);
  TestTerminal& second = log_on(account_);
  place_order(first, 1);
  get_gateway(0).server->move_sessions({get_gateway(0).get_session(account_).get_id()},
                                       {.targets = {"gateway-2"}});
  run_for(10s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-2"));
  EXPECT_EQ(get_gateway(2).server->get_connection_count(), 2);
  place_order(second, 2);
  place_order(log_on(account_), 3);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-2"));
}

TEST_F(AccountTest, TerminalsResumeWithOneState) {
  std::vector<TestTerminal*> terminals;
  for (int index = 1; index <= 6; ++index) place_order(*terminals.emplace_back(&log_on(account_)), index);
  stop_node(get_gateway(0));
  for (TestTerminal* terminal : terminals) terminal->write_text("order\n");
  for (TestTerminal* terminal : terminals) resume_terminal(*terminal);
  run_for(1s);
  std::set<std::string> outputs;
  for (const TestTerminal* terminal : terminals) outputs.insert(terminal->output);
  EXPECT_EQ(outputs, (std::set<std::string>{"7\n", "8\n", "9\n", "10\n", "11\n", "12\n"}));
}

TEST_F(AccountTest, IsolatedOwnersTurnsAreVoidForAllSessions) {
  TestTerminal& resuming = log_on(account_);
  connect_options_.failover_timeout = 20s;
  TestTerminal& waiting = log_on(account_);
  place_order(resuming, 1);
  // The owner handles the order, and cannot commit it.
  waiting.write_text("order\n");
  run_until(
      [&] { return static_cast<CreditAccount*>(get_gateway(0).server->find_account(account_))->spent == 2; });
  stop_transmission(get_gateway(0));
  resuming.write_text("order\n");
  resume_terminal(resuming);
  expect_output(resuming, "2\n");
  get_gateway(0).is_cut_off = false;
  resume_terminal(waiting);
  expect_output(waiting, "3\n");
}

TEST_F(AccountTest, GatewaysWithDifferentDirectoriesDoNotExchangePartitionsInALoop) {
  expect_next_total(1);
  const std::uint64_t initial_position = get_gateway(0).log->poll_committed_position();
  for (const std::size_t index : {0, 1}) {
    DirectoryState state = directory_;
    std::ranges::find(state.members, get_gateway(1 - index).member.name, &ClusterNode::name)->weight = 100;
    get_gateway(index).server->set_directory(state);
  }
  run_for(500ms);
  // One move of all 64 partitions takes a few batches.
  EXPECT_LT(get_gateway(0).log->poll_committed_position() - initial_position, 10);
  expect_next_total(2);
}

TEST_F(AccountTest, SessionWithAVoidTurnDoesNotGetItsAccountBack) {
  TestNode& owner = get_gateway(1);
  account_ = choose_account(1);
  TestTerminal& resuming = log_on(account_);
  connect_options_.failover_timeout = 20s;
  TestTerminal& waiting = log_on(account_);
  place_order(resuming, 1);
  const Server& server = *owner.server;
  // The owner hears every node, but reaches only one outside its log group, and so cannot commit.
  const std::vector<LogMemberStatus> members = owner.log->get_status().members;
  TestNode& outsider = *std::ranges::find_if(nodes_, [&](const TestNode& node) {
    return std::ranges::count(members, node.member.name, &LogMemberStatus::name) == 0;
  });
  ASSERT_EQ(outsider.member.role, NodeRole::kGateway);
  owner.only_reachable_address = outsider.member.peer_address;
  waiting.write_text("order\n");
  run_until([&] { return static_cast<CreditAccount*>(server.find_account(account_))->spent == 2; });
  resuming.write_text("order\n");
  resume_terminal(resuming);
  expect_output(resuming, "2\n");
  for (TestNode& node : nodes_) {
    if (&node != &owner && &node != &outsider) run_move(node, {.targets = {outsider.member.name}});
  }
  log_off(resuming);
  run_for(5s);
  EXPECT_EQ(server.get_connection_count(), 1);
  EXPECT_THAT(list_owners(), testing::IsEmpty());

  owner.only_reachable_address.reset();
  resume_terminal(waiting);
  // The owner selects its members again, so the first choice may have left the group.
  run_until([&] { return !waiting.output.empty() || waiting.closed; });
  if (waiting.closed && waiting.closed->reason_code == ReasonCode::kWrongRole) resume_terminal(waiting);
  expect_output(waiting, "3\n");
}

TEST_F(AccountTest, IdleAccountOutlivesItsOwnersSealedLog) {
  expect_next_total(1);
  stop_node(get_gateway(0));
  erase_disk(get_gateway(0));
  run_for(7min);
  EXPECT_THAT(list_owners(), testing::SizeIs(1));
  start_node(get_gateway(0));
  run_for(5s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-0"));
  expect_next_total(2);
}

TEST_F(AccountTest, LogonTakesAnIdleAccountFromAFailedOwner) {
  expect_next_total(1);
  stop_node(get_gateway(0));
  const TimePoint failure_time = now_;
  expect_next_total(2);
  EXPECT_LT(now_ - failure_time, 4s);
}

// The admission node's name sorts first, so it would be the one to create a second registry.
TEST_F(AccountTest, PowerLossWithAnEmptyFirstNodeCreatesNoSecondChain) {
  expect_next_total(1);
  for (int total = 2; total <= 4; ++total) {
    for (TestNode& node : nodes_) stop_node(node);
    erase_disk(get_admission());
    now_ += 1h;
    for (TestNode& node : nodes_) start_node(node);
    run_for(1s);
    expect_next_total(total);
    run_for(15s);
  }
}

TEST_F(AccountTest, SealedLogsKeepTheirAccountsUntilTheyAreAdopted) {
  expect_next_total(1);
  for (TestNode& node : nodes_) node.server->close_connections();
  run_until([&] {
    return std::ranges::all_of(
        nodes_, [](const TestNode& node) { return node.server->get_shutdown_result().has_value(); });
  });
  for (TestNode& node : nodes_) node.log->flush_changes();
  for (TestNode& node : nodes_) stop_node(node);
  now_ += 24h;
  for (TestNode& node : nodes_) start_node(node);
  run_for(1s);
  expect_next_total(2);
}

TEST_F(AccountTest, AccountOutlivesAMoveToATargetThatNeverActivatesIt) {
  expect_next_total(1);
  directory_.overrides[account_] = "gateway-1";
  publish_directory();
  run_until([&] { return list_owners().empty(); });
  stop_node(get_gateway(1));
  erase_disk(get_gateway(1));
  run_for(10s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-0"));
  expect_next_total(2);
}

TEST_F(AccountTest, TwoEmptyDisksBlockTheAccountInsteadOfResettingIt) {
  expect_next_total(1);
  const std::vector<LogMemberStatus> members = get_gateway(0).log->get_status().members;
  for (TestNode& node : nodes_) {
    if (node.member.name != members[0].name && node.member.name != members[1].name) continue;
    stop_node(node);
    erase_disk(node);
    now_ += 1us;
    start_node(node);
  }
  // The log of a node that had both as its members is sealed, and its process starts again.
  for (TestNode& node : nodes_) {
    stop_node(node);
    start_node(node);
  }
  run_for(5s);
  TestTerminal& terminal = start_logon({account_, kDefaultLogonParameters});
  terminal.write_text("order\n");
  run_for(20s);
  EXPECT_EQ(terminal.output, "");
  EXPECT_THAT(list_owners(), testing::IsEmpty());
}

TEST_F(AccountTest, ExceptionDiscardsTheTurnsChanges) {
  TestTerminal& failing = log_on(account_);
  TestTerminal& other = log_on(account_);
  place_order(failing, 1);
  failing.write_text("order\nthrow\n");
  run_until([&] { return failing.closed.has_value(); });
  EXPECT_EQ(failing.output, "");
  EXPECT_EQ(failing.closed->sent_offset - failing.closed->saved_offset, 12);
  place_order(other, 2);
}

TEST_F(AccountTest, StateThatCannotBeRestoredIsKept) {
  expect_next_total(1);
  for (TestNode& node : nodes_) node.probe.undecodable_account = account_;
  run_control_request(get_gateway(0), DrainRequest{});
  TestTerminal& terminal = start_logon({account_, kDefaultLogonParameters});
  run_until([&] { return terminal.closed.has_value(); });
  EXPECT_EQ(terminal.closed->reason_code, ReasonCode::kInvalidState);
  get_gateway(0).probe.undecodable_account.clear();
  get_gateway(0).server->end_drain();
  run_for(5s);
  expect_next_total(2);
}

TEST_F(AccountTest, EndedSessionHasAFinalOffsetAndCannotContinue) {
  TestTerminal& earlier = log_on(account_);
  place_order(earlier, 1);
  place_order(earlier, 2);
  earlier.is_cut_off = true;
  earlier.write_text("order\n");
  stop_node(get_gateway(0));
  TestTerminal& restarted = log_on(account_);
  restarted.write_text("end others\n");
  expect_output(restarted, "final 12\n");
  earlier.is_cut_off = false;
  resume_terminal(earlier);
  run_until([&] { return earlier.closed.has_value(); });
  EXPECT_EQ(earlier.closed->reason, "the account has ended this session");
  place_order(restarted, 3);
}

TEST_F(AccountTest, ChangeOutsideAHandlerIsSavedWithoutASession) {
  expect_next_total(1);
  static_cast<CreditAccount*>(get_gateway(0).server->find_account(account_))->spent = 40;
  run_for(100ms);
  stop_node(get_gateway(0));
  expect_next_total(41);
}

class AccountDeploymentTest : public AccountTest {
 protected:
  // The nodes start again on empty disks, so the cluster has no registry.
  AccountDeploymentTest() {
    for (TestNode& node : nodes_) {
      stop_node(node);
      erase_disk(node);
      now_ += 1us;
    }
  }
};

TEST_F(AccountDeploymentTest, FirstLogonWaitsUntilEveryNodeHasAnswered) {
  for (TestNode* node : {&get_admission(), &get_gateway(0), &get_gateway(1)}) start_node(*node);
  run_for(5s);
  TestTerminal& terminal = start_logon({account_, kDefaultLogonParameters});
  run_for(5s);
  EXPECT_FALSE(terminal.is_logged_on);
  start_node(get_gateway(2));
  place_order(terminal, 1);
}

TEST_F(AccountDeploymentTest, NodesWithoutAccountsCreateTheRegistryAndKeepAdoptedState) {
  start_node(get_gateway(0));
  const auto make_credit_application = std::exchange(make_application_, [](ApplicationProbe& probe) {
    probe.protocol.name = "credit";
    return std::make_unique<LineApplication>(probe);
  });
  for (TestNode* node : {&get_admission(), &get_gateway(1), &get_gateway(2)}) start_node(*node);
  run_for(2s);
  expect_next_total(1);
  stop_node(get_gateway(0));
  erase_disk(get_gateway(0));
  run_for(7min);
  make_application_ = make_credit_application;
  start_node(get_gateway(0));
  run_for(2s);
  expect_next_total(2);
}

TEST_F(AccountTest, ApplicationWithAccountsNeedsAReplicatedLog) {
  is_replicated_ = false;
  EXPECT_THAT([&] { start_node(get_gateway(0)); },
              testing::ThrowsMessage<Error>(HasSubstr("replicated log")));
}

}  // namespace
}  // namespace hst::server
