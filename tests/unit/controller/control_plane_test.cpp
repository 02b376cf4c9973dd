#include "sim/controller/control_plane.h"

#include <gmock/gmock.h>

#include "controller/log_records.h"

namespace hst::sim {
namespace {

using controller::Command;
using controller::CommandResult;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Command make_revocation(const std::string& account) {
  return {.request = controller::ChangeDirectory{{.revocations = {{make_account_revocation(account), true}}}},
          .needs_every_node = true};
}

LogRecord make_log_record(std::uint64_t log, std::uint64_t generation,
                          const std::vector<std::size_t>& nodes) {
  LogRecord record{.log = Incarnation{log}, .rank = {generation}, .log_secret = {1}};
  for (const std::size_t node : nodes) record.members.push_back({"server" + std::to_string(node)});
  return record;
}

class ControlPlaneTest : public testing::Test {
 protected:
  void start_cluster(const ControlPlane::Config& config = {}) {
    plane_.emplace(simulation_, config);
    wait_for_convergence();
  }

  void wait_for_convergence() {
    for (int count = 0; count < 300 && !plane_->have_nodes_converged(); ++count) simulation_.run_for(100ms);
    ASSERT_TRUE(plane_->have_nodes_converged());
  }

  Host& get_node(std::size_t index) { return *plane_->get_nodes()[index]; }
  Host& get_controller() { return *plane_->get_controllers()[0]; }
  bool is_serving(std::size_t node) const { return plane_->find_directory(node) != nullptr; }
  bool is_revoked(std::size_t node, const std::string& account) const {
    return is_serving(node) &&
           plane_->find_directory(node)->revocations.contains(make_account_revocation(account));
  }
  LogRecordStore& get_log_records(std::size_t node) {
    return get_node(node).get_program<ClientProgram>().get_log_records();
  }
  std::uint64_t get_recorded_generation(std::size_t node, std::uint64_t log) {
    const LogRecord* record = get_log_records(node).find_log(Incarnation{log});
    return record == nullptr ? 0 : record->rank.generation;
  }
  void submit_log(std::size_t node, const LogRecord& record) {
    get_node(node).schedule_task({}, [&] { get_log_records(node).submit_log(record); });
    simulation_.run_for(100ms);
  }
  void write_view_records(std::size_t node, const MetadataChanges& changes) {
    const MetadataHead head = plane_->get_disk(node).read_head().head;
    plane_->get_disk(node).commit_changes({head, head.make_next_version(), changes});
  }
  void stop_servers() {
    for (Host* host : simulation_.get_servers()) host->kill_process();
  }
  void add_overrides(std::size_t count) {
    DirectoryChange change;
    for (std::size_t index = 0; index < count; ++index) change.overrides[std::to_string(index)] = "server0";
    ASSERT_THAT(plane_->run_command({.request = controller::ChangeDirectory{change}}, 20s).unconfirmed_nodes,
                IsEmpty());
  }

  Simulation simulation_{1};
  std::optional<ControlPlane> plane_;
};

TEST_F(ControlPlaneTest, NodeServesOnlyAfterAFreshRead) {
  start_cluster();
  get_node(0).kill_process();
  EXPECT_THAT(plane_->run_command(make_revocation("mallory")).unconfirmed_nodes, ElementsAre("server0"));
  get_controller().kill_process();
  get_node(0).start_process();
  simulation_.run_for(60s);
  EXPECT_FALSE(is_serving(0));
  EXPECT_TRUE(is_serving(1));
  get_controller().start_process();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(0); }, 3s));
  EXPECT_TRUE(is_revoked(0, "mallory"));
}

class LinkKeyIssuerTest : public ControlPlaneTest {
 protected:
  void request_keys(std::size_t node) {
    get_node(node).schedule_task({}, [this, node] {
      ClientProgram& program = get_node(node).get_program<ClientProgram>();
      program.get_client().request_link_keys(program.get_endpoint());
    });
  }
  // Returns whether the handshake has used a pre-shared key. These programs then close the link.
  bool open_link(std::size_t opener, std::size_t acceptor) {
    const EndpointStatistics& statistics = get_node(acceptor).get_endpoint().get_statistics();
    const EndpointStatistics earlier = statistics;
    get_node(opener).schedule_task(
        {}, [&] { get_node(opener).get_endpoint().open_peer_link(get_node(acceptor).get_target()); });
    simulation_.run_for(1s);
    EXPECT_GT(statistics.handshakes_completed, earlier.handshakes_completed);
    return statistics.pre_shared_keys_accepted > earlier.pre_shared_keys_accepted;
  }
};

TEST_F(LinkKeyIssuerTest, KeysOfAllPagesOutlastTheController) {
  constexpr std::size_t kNodeCount = 300;
  start_cluster({.node_count = kNodeCount});
  for (std::size_t node = 0; node < kNodeCount; ++node) request_keys(node);
  simulation_.run_for(2s);
  get_controller().kill_process();
  simulation_.run_for(10s);
  EXPECT_TRUE(open_link(0, kNodeCount - 1));
  EXPECT_TRUE(open_link(kNodeCount - 1, 1));
}

TEST_F(LinkKeyIssuerTest, RestartedNodeUsesCertificatesUntilItHasNewKeys) {
  start_cluster();
  for (const std::size_t node : {0, 1, 2}) request_keys(node);
  simulation_.run_for(1s);
  get_node(0).crash_process(10ms);
  simulation_.run_for(1s);
  EXPECT_FALSE(open_link(1, 0));
  request_keys(0);
  simulation_.run_for(1s);
  EXPECT_TRUE(open_link(2, 0));
  EXPECT_TRUE(open_link(0, 1));
}

TEST_F(LinkKeyIssuerTest, NodeWhoseLinkHasEndedGetsNoFurtherKeys) {
  constexpr std::size_t kEndedNodeCount = 20;
  start_cluster({.node_count = kEndedNodeCount + 2});
  for (std::size_t node = 0; node < kEndedNodeCount; ++node) request_keys(node);
  simulation_.run_for(1s);
  for (std::size_t node = 0; node < kEndedNodeCount; ++node) get_node(node).kill_process();
  simulation_.run_for(60s);
  for (const std::size_t node : {kEndedNodeCount, kEndedNodeCount + 1}) request_keys(node);
  simulation_.run_for(1s);
  EXPECT_TRUE(open_link(kEndedNodeCount, kEndedNodeCount + 1));
}

TEST_F(ControlPlaneTest, CommandSucceedsRightAfterACrashOfTheController) {
  start_cluster();
  get_controller().crash_process(10ms);
  const CommandResult result = plane_->run_command(make_revocation("mallory"));
  EXPECT_EQ(result.error, "");
  EXPECT_THAT(result.unconfirmed_nodes, IsEmpty());
}

TEST_F(ControlPlaneTest, MachineWithAnOldStoreWaitsForASecondFailureDomain) {
  start_cluster();
  const MemoryDatabase old_store = plane_->get_store();
  const MemoryDatabase old_disk = plane_->get_disk(0);
  EXPECT_THAT(plane_->run_command(make_revocation("mallory")).unconfirmed_nodes, IsEmpty());
  stop_servers();
  plane_->get_store() = old_store;
  plane_->get_disk(0) = old_disk;
  get_controller().start_process();
  get_node(0).start_process();
  simulation_.run_for(60s);
  EXPECT_FALSE(is_serving(0));
  EXPECT_THAT(plane_->run_command(make_revocation("eve")).error, HasSubstr("start server1, server2"));
  get_node(1).start_process();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(0); }, 3s));
  EXPECT_TRUE(is_revoked(0, "mallory"));
  EXPECT_FALSE(is_revoked(0, "eve"));
}

TEST_F(ControlPlaneTest, LostStoreIsRebuiltFromOneNodeOnceTheOthersAreDeclaredLost) {
  start_cluster();
  add_overrides(3 * controller::kMaxPageRecordCount);
  const DirectoryState expected = *plane_->find_directory(2);
  stop_servers();
  plane_->get_store() = {};
  get_controller().start_process();
  get_node(2).start_process();
  simulation_.run_for(10s);
  EXPECT_FALSE(is_serving(2));
  const auto rebuild_store = [&](std::vector<std::string> lost_nodes, const Secret& secret) {
    return plane_->run_command({.request = controller::RebuildStore{std::move(lost_nodes), {secret}}}).error;
  };
  const Secret secret = get_controller().get_credentials()->derive_status_secret();
  EXPECT_THAT(rebuild_store({"server0", "server1"}, Secret{}), HasSubstr("status-secret"));
  EXPECT_THAT(rebuild_store({"server0"}, secret), HasSubstr("server1"));
  EXPECT_EQ(rebuild_store({"server0", "server1"}, secret), "");
  plane_->get_disk(0) = {};
  get_node(0).start_process();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(0); }, 3s));
  EXPECT_TRUE(*plane_->find_directory(0) == expected);
}

TEST_F(ControlPlaneTest, ForgedViewChangesNoRecordAndEndsNoTerm) {
  start_cluster();
  plane_->run_command(make_revocation("mallory"));
  const MemoryDatabase disk = plane_->get_disk(0);
  const controller::View expected = plane_->read_store();
  const controller::Version later_version{expected.version.term_id, expected.version.number + 9};
  for (const controller::Version version : {controller::Version{7, 1000}, later_version}) {
    get_node(0).kill_process();
    plane_->get_disk(0) = disk;
    const std::string deletion = controller::encode_record({.origin = version});
    write_view_records(0, {{"version", deletion}, {"revocations/account:mallory", deletion}});
    get_node(0).start_process();
    simulation_.run_for(10s);
    EXPECT_FALSE(is_serving(0));
    EXPECT_THAT(get_node(0).get_program<ClientProgram>().get_client().describe_delay(),
                HasSubstr("record-secret"));
    EXPECT_EQ(plane_->read_store().records, expected.records);
  }
  EXPECT_THAT(plane_->run_command(make_revocation("eve")).unconfirmed_nodes, ElementsAre("server0"));
}

TEST_F(ControlPlaneTest, RebuildTakesNoRecordThatANodeHasChanged) {
  start_cluster();
  plane_->run_command(make_revocation("mallory"));
  stop_servers();
  plane_->get_store() = {};
  const std::string key = "revocations/account:mallory";
  controller::Record record = controller::decode_record(plane_->get_disk(0).get_records().at(key));
  record.value.clear();
  write_view_records(0, {{key, controller::encode_record(record)}});
  for (Host* host : {&get_controller(), &get_node(0), &get_node(1)}) host->start_process();
  simulation_.run_for(10s);
  EXPECT_FALSE(is_serving(1)) << "the rejected view has counted as a witness";
  get_node(2).start_process();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(1); }, 3s));
  EXPECT_TRUE(is_revoked(1, "mallory"));
  EXPECT_FALSE(is_serving(0));
}

TEST_F(ControlPlaneTest, OnlyAListedNodeChangesTheRecordOfALog) {
  start_cluster();
  LogRecord record = make_log_record(1, 1, {0, 1});
  record.start_time = 1;
  submit_log(0, record);
  submit_log(2, make_log_record(1, 2, {2}));
  simulation_.run_for(3s);
  EXPECT_EQ(get_recorded_generation(0, 1), 1);
  submit_log(1, make_log_record(1, 3, {0, 1}));
  EXPECT_EQ(get_recorded_generation(0, 1), 3);
}

TEST_F(ControlPlaneTest, EmptyDisksDoNotMakeANewClusterWhileANodeIsAbsent) {
  start_cluster();
  plane_->run_command(make_revocation("mallory"));
  stop_servers();
  plane_->get_store() = plane_->get_disk(0) = plane_->get_disk(1) = {};
  for (Host* host : {&get_controller(), &get_node(0), &get_node(1)}) host->start_process();
  simulation_.run_for(60s);
  EXPECT_FALSE(is_serving(0));
  get_node(2).start_process();
  wait_for_convergence();
  EXPECT_TRUE(is_revoked(0, "mallory"));
}

TEST_F(ControlPlaneTest, LogRecordReachesOnlyTheNodesThatItHasEverListed) {
  start_cluster({.node_count = 5});
  submit_log(0, make_log_record(7, 1, {0, 1, 2}));
  submit_log(0, make_log_record(7, 2, {0, 1, 3}));
  submit_log(1, make_log_record(7, 1, {0, 1, 2}));  // It is outdated.
  get_node(2).kill_process();
  plane_->get_disk(2) = {};
  get_node(2).start_process();
  wait_for_convergence();
  for (const std::size_t node : {0, 1, 2, 3}) EXPECT_EQ(get_recorded_generation(node, 7), 2) << node;
  EXPECT_EQ(get_recorded_generation(4, 7), 0);

  get_node(4).schedule_task({}, [&] { get_log_records(4).look_up_log(Incarnation{7}); });
  simulation_.run_for(100ms);
  const LogRecord* answer = get_log_records(4).find_looked_up_log(Incarnation{7});
  ASSERT_NE(answer, nullptr);
  EXPECT_EQ(answer->log_secret, Secret{1});
  const controller::View& tool_view = plane_->get_operator().get_program<ClientProgram>().get_tool_records();
  const LogRecord tool_record =
      controller::decode_log(tool_view.get_value(controller::make_log_key(Incarnation{7})));
  EXPECT_EQ(tool_record.members, answer->members);
  EXPECT_EQ(tool_record.log_secret, Secret{});
}

TEST_F(ControlPlaneTest, FirstReadHasOnlyTheIdsOfTheLogsThatACursorHasPassed) {
  start_cluster({.operator_cursor = {.finished_serial = 3, .listed_logs = {2}}});
  const auto record_log = [&](std::uint64_t log, LogState state) {
    LogRecord record = make_log_record(log, 1, {0});
    record.state = state;
    submit_log(0, record);
  };
  for (const std::uint64_t log : {1, 2, 3, 4})
    record_log(log, log == 3 ? LogState::kOpen : LogState::kFinished);
  Host& tool = plane_->get_operator();
  tool.crash_process(10ms);
  simulation_.run_for(2s);
  ClientProgram& program = tool.get_program<ClientProgram>();
  const auto get_value = [&](std::uint64_t log) {
    return program.get_tool_records().get_value(controller::make_log_key(Incarnation{log}));
  };
  EXPECT_THAT(program.get_client().take_passed_logs(), ElementsAre(1));
  for (const std::uint64_t log : {1, 2, 3, 4}) EXPECT_EQ(get_value(log).empty(), log == 1) << log;

  record_log(3, LogState::kFinished);
  EXPECT_EQ(controller::decode_log_state(get_value(3)), LogState::kFinished);
  EXPECT_EQ(program.get_client().get_view().get_value(controller::make_log_key(Incarnation{3})), "");
}

TEST_F(ControlPlaneTest, RebuildMergesThePrivateRecordsOfEachNode) {
  start_cluster({.node_count = 4, .domain_count = 4});
  const MemoryDatabase old_store = plane_->get_store();
  submit_log(0, make_log_record(7, 1, {0, 1}));
  submit_log(2, make_log_record(8, 1, {2, 3}));
  get_controller().kill_process();
  plane_->get_store() = old_store;
  get_controller().start_process();
  simulation_.run_for(10s);
  for (const std::uint64_t log : {7, 8})
    EXPECT_NE(plane_->read_store().get_value(controller::make_log_key(Incarnation{log})), "") << log;
}

TEST_F(ControlPlaneTest, TermIsVerifiedOnlyIfAllSuspectNodesShareAFailureDomain) {
  start_cluster({.node_count = 4, .domain_count = 4});
  const auto is_verified = [&] {
    simulation_.run_for(10s);
    const controller::Controller& controller =
        get_controller().get_program<ControllerProgram>().get_controller();
    EXPECT_TRUE(controller.is_active());
    return controller.is_verified();
  };
  get_node(3).kill_process();
  get_controller().crash_process(10ms);
  EXPECT_TRUE(is_verified());

  get_controller().crash_process(100ms);
  get_node(2).crash_process(10ms);  // Its disk may be as old as the store.
  EXPECT_FALSE(is_verified());
  bool has_read = false;
  plane_->get_operator().schedule_task({}, [&] {
    plane_->get_operator().get_program<ClientProgram>().get_client().request_verified_read(
        [&] { has_read = true; });
  });
  EXPECT_FALSE(is_verified());
  EXPECT_FALSE(has_read);
  get_node(3).start_process();
  EXPECT_TRUE(is_verified());
  EXPECT_TRUE(has_read);
}

TEST_F(ControlPlaneTest, DrainMarkThatARebuildHasRestoredExcusesNoNode) {
  start_cluster({.node_count = 5, .domain_count = 5});
  const MemoryDatabase backup = plane_->get_store();
  plane_->run_command(
      {.request = controller::ChangeDirectory{{.drain_marks = {{"server3", true}, {"server4", true}}}}});
  const auto is_verified_after_restart = [&] {
    get_controller().crash_process(10ms);
    simulation_.run_for(10s);
    return get_controller().get_program<ControllerProgram>().get_controller().is_verified();
  };
  get_node(3).kill_process();
  get_node(4).kill_process();
  EXPECT_TRUE(is_verified_after_restart());

  // Only those two nodes would know of a log that they shared after the backup.
  get_controller().kill_process();
  plane_->get_store() = backup;
  get_controller().start_process();
  EXPECT_FALSE(is_verified_after_restart());
  EXPECT_FALSE(is_verified_after_restart());
  for (const std::size_t node : {3, 4}) get_node(node).start_process();
  EXPECT_TRUE(is_verified_after_restart());
  get_node(3).kill_process();
  get_node(4).kill_process();
  EXPECT_TRUE(is_verified_after_restart());
}

TEST_F(ControlPlaneTest, ViewOfAnotherClusterIsRejected) {
  Simulation other_simulation{2};
  ControlPlane other_plane{other_simulation, {}};
  other_plane.run_command(make_revocation("alice"));
  start_cluster();
  get_node(0).kill_process();
  plane_->get_disk(0) = other_plane.get_disk(0);
  get_node(0).start_process();
  simulation_.run_for(5s);
  EXPECT_FALSE(is_serving(0));
  EXPECT_THAT(get_node(0).get_program<ClientProgram>().get_client().describe_delay(),
              HasSubstr("another cluster"));
  EXPECT_FALSE(is_revoked(1, "alice"));
}

TEST_F(ControlPlaneTest, StandbyTakesOverWithinThreeSecondsAndTheDeposedControllerYields) {
  start_cluster({.controller_count = 3});
  Host& deposed = *plane_->find_active_controller();
  deposed.pause_process(4s);
  const CommandResult result = plane_->run_command(make_revocation("mallory"), 3s);
  EXPECT_EQ(result.error, "");
  EXPECT_THAT(result.unconfirmed_nodes, IsEmpty());
  simulation_.run_for(10s);
  EXPECT_FALSE(deposed.get_program<ControllerProgram>().get_controller().is_active());
  EXPECT_TRUE(plane_->have_nodes_converged());
}

TEST_F(ControlPlaneTest, ToolGetsNoFreshReadFromAControllerThatIsDeposedWithoutKnowingIt) {
  start_cluster();
  const MetadataHead head = plane_->get_store().read_head().head;
  const std::string record =
      controller::encode_record({"revoked", {head.term_id, head.version + 1}, head.version + 1});
  plane_->get_store().commit_changes(
      {head, head.make_next_version(), {{"revocations/account:mallory", record}}});
  Host& tool = plane_->get_operator();
  tool.kill_process();
  tool.start_process();
  ASSERT_TRUE(simulation_.run_until([&] { return tool.get_program<ClientProgram>().is_serving(); }, 3s));
  EXPECT_THAT(tool.get_program<ClientProgram>().get_directory().revocations, ElementsAre("account:mallory"));
}

TEST_F(ControlPlaneTest, ControllerThatReachesOnlyItsStoreIsReplaced) {
  start_cluster({.controller_count = 3});
  const HostIndex isolated = plane_->find_active_controller()->get_index();
  simulation_.get_network().cut_link(isolated, kAnyHost, 1h);
  simulation_.get_network().cut_link(kAnyHost, isolated, 1h);
  const CommandResult result = plane_->run_command(make_revocation("mallory"), 10s);
  EXPECT_EQ(result.error, "");
  EXPECT_THAT(result.unconfirmed_nodes, IsEmpty());
}

TEST_F(ControlPlaneTest, ControllersWithoutNodesStartNoTerms) {
  start_cluster({.controller_count = 3});
  for (Host* node : plane_->get_nodes()) node->kill_process();
  const std::uint64_t term = plane_->get_store().read_head().head.term;
  simulation_.run_for(10min);
  EXPECT_LE(plane_->get_store().read_head().head.term, term + 1);
}

TEST_F(ControlPlaneTest, ControllersDoNotKeepDeposingEachOtherOnASlowStore) {
  start_cluster({.controller_count = 3});
  add_overrides(100'000);
  stop_servers();
  plane_->set_store_delay(200ms);  // The load of 11 pages then outlasts the first takeover timeout.
  for (Host* host : simulation_.get_servers()) host->start_process();
  EXPECT_TRUE(simulation_.run_until([&] { return is_serving(0); }, 60s));
}

TEST_F(ControlPlaneTest, NodeWithAFailedDiskAppliesARevocationButDoesNotConfirmIt) {
  start_cluster();
  SimulatedStore& disk = get_node(1).get_program<ClientProgram>().get_disk();
  disk.set_fault(StoreFault::kLoseRequests);
  EXPECT_THAT(plane_->run_command(make_revocation("mallory")).unconfirmed_nodes, ElementsAre("server1"));
  EXPECT_TRUE(is_revoked(1, "mallory"));
  disk.set_fault(StoreFault::kNone);
  EXPECT_THAT(plane_->run_command(make_revocation("mallory")).unconfirmed_nodes, IsEmpty());
}

TEST_F(ControlPlaneTest, CostOfAChangeOrARestartDoesNotDependOnTheDirectory) {
  start_cluster();
  const auto count_records = [&] {
    return get_node(0).get_program<ClientProgram>().get_applied_record_count();
  };
  for (const std::size_t override_count : {100, 100'000}) {
    add_overrides(override_count);
    const std::size_t initial_count = count_records();
    plane_->run_command(make_revocation("mallory"));
    EXPECT_EQ(count_records() - initial_count, 1);
    get_node(1).crash_process(1ms);
    get_controller().crash_process(1ms);
    simulation_.run_for(5s);
    EXPECT_EQ(count_records() - initial_count, 2);  // The record of the ended term.
    EXPECT_EQ(get_node(1).get_program<ClientProgram>().get_applied_record_count(), 2);
  }
  const std::size_t initial_count = count_records();
  get_controller().kill_process();
  plane_->get_store() = {};
  get_controller().start_process();
  EXPECT_THAT(plane_->run_command(make_revocation("eve"), 20s).unconfirmed_nodes, IsEmpty());
  EXPECT_LT(count_records() - initial_count, 10);
}

}  // namespace
}  // namespace hst::sim
