#include "hst/cluster_controller.h"

#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "cluster/directory_watcher.h"
#include "controller/controller.h"
#include "hst/cluster_credentials.h"
#include "metadata/memory_database.h"
#include "metadata/threaded_store.h"
#include "server/line_channel.h"
#include "support/port_reservation.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

using testing::ElementsAre;
using testing::Key;

// A Controller on a real socket, with its store in memory.
class LocalController {
 public:
  LocalController(EventLoop& loop, const ClusterConfig& cluster)
      : store_(create_database(), [&loop](std::function<void()> task) { loop.post(std::move(task)); }),
        controller_({.initial_nodes = cluster.nodes,
                     .endpoint = {.credentials = load_node_credentials(cluster, "controller-0")},
                     .clock = read_clock},
                    store_),
        driver_(loop, controller_.get_endpoint(), {.bind_address = cluster.controllers[0].listen_address},
                [this](const Event& event) { controller_.handle_event(event); }) {
    loop.set_batch_callback([this] { controller_.run_due_work(); });
  }

 private:
  static std::unique_ptr<MetadataDatabase> create_database() {
    auto database = std::make_unique<MemoryDatabase>();
    controller::create_store(*database);
    return database;
  }

  ThreadedStore store_;
  controller::Controller controller_;
  UdpDriver driver_;
};

// Implements the control protocol on a real socket and records the requests.
class FakeNode {
 public:
  FakeNode(EventLoop& loop, const ClusterConfig& cluster, const ClusterNode& node)
      : watcher(loop, cluster,
                {.credentials = load_node_credentials(cluster, node.name),
                 .node = &node,
                 .change_callback = [this](const DirectoryChange&) { return has_sessions; }}),
        endpoint_({.credentials = load_node_credentials(cluster, node.name),
                   .defer_acknowledgement = true,
                   .send_buffer_size = 65536,
                   .receive_buffer_size = 65536},
                  read_clock()),
        driver_(loop, endpoint_, {.bind_address = node.listen_address},
                [this](const Event& event) { handle_event(event); }) {}

  const DirectoryState& get_directory() const { return watcher.get_directory().get_state(); }

  std::uint64_t connection_count = 10;
  bool is_status_ignored = false;
  bool has_sessions = false;
  DirectoryWatcher watcher;
  std::optional<MovePolicy> policy;
  std::optional<DirectoryState> directory_at_drain;
  std::function<void()> finish_drain;

 private:
  void handle_event(const Event& event) {
    LineChannel& channel = channels_.try_emplace(event.handle, endpoint_, event.handle).first->second;
    channel.flush_output();
    while (const auto line = channel.read_line()) handle_request(decode_control_request(*line), channel);
  }

  void handle_request(const ControlRequest& request, LineChannel& channel) {
    const auto send_reply = [&channel, id = request.id](const ControlReply::Body& body) {
      channel.write_line(encode_control_reply({id, body}));
    };
    const MoveProgress finished{
        .is_finished = true, .selected_count = connection_count, .moved_count = connection_count};
    std::visit(Overloaded{[&](const StatusRequest&) {
                            if (!is_status_ignored)
                              send_reply(NodeStatus{.connection_count = connection_count});
                          },
                          [&](const MoveRequest& move) {
                            policy = move.policy;
                            send_reply(finished);
                          },
                          [&](const DrainRequest& drain) {
                            policy = drain.policy;
                            directory_at_drain = get_directory();
                            finish_drain = [=] { send_reply(finished); };
                            send_reply(MoveProgress{});
                          },
                          [&](const RebalanceRequest& rebalance) {
                            policy = rebalance.policy;
                            send_reply(finished);
                          },
                          [&](const LocateRequest& locate) { send_reply(RequestFailed{locate.account}); },
                          [&](const auto&) { send_reply(Acknowledged{}); }},
               request.body);
  }

  Endpoint endpoint_;
  UdpDriver driver_;
  std::map<ConnectionHandle, LineChannel> channels_;
};

// gateway-0 to gateway-2 run; gateway-3 is unreachable.
class ClusterControllerTest : public testing::Test {
 protected:
  ClusterControllerTest() {
    std::vector<ClusterNode> members;
    for (int index = 0; index < 4; ++index)
      members.push_back(make_cluster_node(NodeRole::kGateway, index, ports.reserve_address()));
    cluster = write_cluster_file(directory.get_path() / "cluster.toml", members, "", "credentials",
                                 {make_cluster_controller(0, ports.reserve_address())});
    create_missing_credentials(cluster);
    for (int index = 0; index < 3; ++index) nodes.emplace_back(loop, cluster, cluster.nodes[index]);
    local_controller.emplace(loop, cluster);
    controller.emplace(loop, cluster);
    EXPECT_TRUE(run_until(loop, [&] {
      return std::ranges::all_of(nodes, [](const FakeNode& node) { return node.watcher.is_fresh(); });
    }));
  }

  bool wait_for_result() {
    return run_until(loop, [&] { return result.has_value(); });
  }

  TemporaryDirectory directory;
  PortReservation ports;
  ClusterConfig cluster;
  EventLoop loop;
  std::optional<LocalController> local_controller;
  std::deque<FakeNode> nodes;
  std::optional<ClusterController> controller;
  std::optional<OperationResult> result;
  ClusterController::Callback store_result = [this](const OperationResult& value) { result = value; };
};

TEST_F(ClusterControllerTest, DrainDividesTheRateAndUpdatesEveryNode) {
  nodes[1].connection_count = 30;
  controller->drain_nodes({"gateway-0", "gateway-1"}, {.rate = 100}, store_result);
  ASSERT_TRUE(run_until(loop, [&] { return nodes[2].get_directory().drain_marks.size() == 2; }));
  EXPECT_EQ(nodes[0].policy.value().rate, 25);
  EXPECT_EQ(nodes[1].policy.value().rate, 75);
  EXPECT_TRUE(nodes[0].directory_at_drain->drain_marks.empty());
  EXPECT_FALSE(result);

  nodes[0].finish_drain();
  nodes[1].finish_drain();
  ASSERT_TRUE(wait_for_result());
  EXPECT_EQ(result->sum_progress().moved_count, 40);
  EXPECT_TRUE(result->failures.empty());
}

TEST_F(ClusterControllerTest, UndrainTargetsOnlyTheNodesThatReplied) {
  controller->undrain_nodes({"gateway-0", "gateway-3"}, {}, store_result);
  ASSERT_TRUE(wait_for_result());
  EXPECT_THAT(nodes[1].policy.value().targets, ElementsAre("gateway-0"));
  EXPECT_THAT(result->failures, ElementsAre(Key("gateway-3")));
}

TEST_F(ClusterControllerTest, ReplyTimeoutDoesNotFailAnotherRequest) {
  nodes[0].is_status_ignored = true;
  controller->drain_nodes({"gateway-0"}, {}, store_result);
  controller->send_request({"gateway-0"}, StatusRequest{}, [&](const OperationResult& status) {
    EXPECT_THAT(status.failures, ElementsAre(Key("gateway-0")));
    nodes[0].finish_drain();
  });
  ASSERT_TRUE(wait_for_result());
  EXPECT_EQ(result->sum_progress().moved_count, 10);
}

TEST_F(ClusterControllerTest, StallOfTheControllerDoesNotMakeANodeUnreachable) {
  controller->send_request({"gateway-0"}, StatusRequest{}, store_result);
  std::this_thread::sleep_for(kDefaultReplyTimeout);
  ASSERT_TRUE(wait_for_result());
  EXPECT_THAT(result->replies, ElementsAre(Key("gateway-0")));
}

TEST_F(ClusterControllerTest, DisconnectFailsRequestsInProgressButNotLaterOnes) {
  controller->drain_nodes({"gateway-0"}, {}, store_result);
  ASSERT_TRUE(run_until(loop, [&] { return nodes[0].policy.has_value(); }));
  controller->disconnect_node("gateway-0");
  std::optional<OperationResult> status;
  controller->send_request({"gateway-0"}, StatusRequest{},
                           [&](const OperationResult& value) { status = value; });
  ASSERT_TRUE(run_until(loop, [&] { return result && status; }));
  EXPECT_THAT(result->failures, ElementsAre(Key("gateway-0")));
  EXPECT_THAT(status->replies, ElementsAre(Key("gateway-0")));
}

TEST_F(ClusterControllerTest, RestrictedControllerSavesMarksOfOtherMachines) {
  controller->restrict_to_nodes({"gateway-2"});
  controller->drain_nodes({"gateway-0"}, {.rate = 100}, store_result);
  ASSERT_TRUE(wait_for_result());
  EXPECT_FALSE(nodes[0].policy);
  EXPECT_THAT(nodes[2].get_directory().drain_marks, ElementsAre("gateway-0"));
}

TEST_F(ClusterControllerTest, MoveContactsOnlyTheGatewaysThatMayHaveTheAccount) {
  nodes[2].has_sessions = true;
  controller->move_account("alice", "gateway-0", std::chrono::seconds{1}, store_result);
  ASSERT_TRUE(wait_for_result());
  EXPECT_THAT(result->replies, ElementsAre(Key("gateway-2")));
  EXPECT_THAT(result->failures, ElementsAre(Key("gateway-3")));
  EXPECT_FALSE(nodes[1].policy);
  EXPECT_EQ(nodes[1].get_directory().overrides.at("alice"), "gateway-0");
}

TEST_F(ClusterControllerTest, DrainFailsWithoutAnActiveController) {
  loop.set_batch_callback({});
  local_controller.reset();
  controller->drain_nodes({"gateway-0"}, {}, store_result);
  ASSERT_TRUE(wait_for_result());
  EXPECT_THAT(result->directory_error, testing::HasSubstr("no controller is active"));
  EXPECT_TRUE(nodes[0].get_directory().drain_marks.empty());
}

TEST_F(ClusterControllerTest, MessagesMayExceedTheStreamBuffers) {
  const std::string text(1 << 20, 'x');
  controller->send_request({"gateway-0"}, LocateRequest{text}, store_result);
  ASSERT_TRUE(wait_for_result());
  EXPECT_TRUE(result->failures.at("gateway-0") == text);
}

}  // namespace
}  // namespace hst
