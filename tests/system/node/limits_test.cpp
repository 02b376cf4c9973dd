#include <sys/resource.h>

#include <fstream>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

class LimitsTest : public NodeFixture {
 protected:
  // The node's allocations fail once it has grown by `growth_size` bytes.
  void limit_memory(const std::string& name, rlim_t growth_size) {
    const int pid = nodes_.at(name).get_process().get_pid();
    const std::string status = read_file("/proc/" + std::to_string(pid) + "/status");
    constexpr std::string_view kField = "VmData:";
    const rlim_t size = std::stoull(status.substr(status.find(kField) + kField.size())) * 1024 + growth_size;
    const rlimit limit{size, size};
    ASSERT_EQ(prlimit(pid, RLIMIT_DATA, &limit, nullptr), 0);
  }
};

TEST_F(LimitsTest, FullNodeRefusesTerminalsButServesItsConnectionsAndTheOperator) {
  start_cluster(2, "max_connections = 3");
  for (int index = 0; index < 4; ++index) {
    log_on(choose_account("gateway-0"));
    run_loop_until([&] { return read_metric("admission-0", "hst_pending_handoff_requests") == 0; });
  }
  EXPECT_EQ(get_status("gateway-0").connection_count, 3);
  EXPECT_EQ(get_status("gateway-1").connection_count, 1);
  for (Terminal& terminal : terminals_) exchange_order(terminal);

  for (int index = 0; index < 3; ++index) {
    const Terminal& terminal = connect_terminal("admission-0");
    run_loop_until([&] { return terminal.get_info().id != ConnectionId{}; });
  }
  EXPECT_EQ(wait_for_close_reason(start_logon("alice")), "the node has reached max_connections");
  EXPECT_EQ(get_status("admission-0").state, NodeState::kServing);
}

TEST_F(LimitsTest, UnfinishedHandshakesDoNotHarmAConnection) {
  start_cluster(1, "max_pending_handshakes = 16");
  Terminal& terminal = log_on("alice");
  limit_memory("gateway-0", 128 << 20);
  // These clients trust another authority, so they abandon each handshake after the server's certificate.
  Endpoint clients({.credentials = create_tls_credentials({create_authority("other", 1h).certificate_pem})},
                   read_clock());
  const UdpDriver driver(loop_, clients, {parse_address("127.0.0.1:0")}, [](Event&) {});
  for (int index = 0; index < 160; ++index) clients.connect(cluster_.get_node("gateway-0").public_address);
  run_loop_until([&] {
    return read_metric("gateway-0", R"(hst_dropped_datagrams_total{reason="handshake_limit"})") > 0;
  });
  EXPECT_GT(read_metric("gateway-0", "hst_retry_cookies_total"), 0);
  exchange_order(terminal);
}

TEST_F(LimitsTest, TerminalsThatDoNotReadCannotExhaustTheMemory) {
  start_cluster(1, "max_buffered_bytes = '8MiB'");
  Terminal& terminal = log_on("alice");
  limit_memory("gateway-0", 128 << 20);
  terminal_config_.receive_buffer_size = 64 << 10;
  // Their send buffers alone may hold 40 x 16 MiB.
  for (int index = 0; index < 40; ++index) {
    Terminal& stalled_terminal = log_on("stalled");
    stalled_terminal.set_reading(false);
    stalled_terminal.send_order({.reply_size = venue::kMaxMessageSize, .reply_count = 1000});
    stalled_terminal.send_order({.size = venue::kMaxMessageSize});
    run_loop_until([&] { return stalled_terminal.get_unread_size() > 0; });
  }
  for (int index = 0; index < 100; ++index) exchange_order(terminal);
  EXPECT_THAT(read_metric("gateway-0", "hst_buffered_bytes"),
              testing::AllOf(testing::Ge(8 << 20), testing::Le(16 << 20)));
}

class FullBudgetTest : public NodeFixture {
 protected:
  static constexpr venue::Order kLargeOrder{.size = venue::kMaxMessageSize, .reply_size = 100};

  void SetUp() override {
    // A non-reading terminal's replies exceed send_buffer_size, so they block despite its exemption.
    start_limited_cluster("send_buffer_size = '512KiB'");
  }

  void start_limited_cluster(const std::string& settings) {
    terminal_config_.liveness_timeout = 3s;
    start_cluster(1, "max_buffered_bytes = '256KiB'\nliveness_timeout = '3s'\n" + settings);
  }

  void wait_for_exemption() {
    run_loop_until([&] { return read_metric("gateway-0", "hst_buffered_bytes") >= kLargeOrder.size - 1; });
  }

  Terminal& start_non_reading_terminal() {
    Terminal& terminal = log_on("non-reading");
    terminal.set_reading(false);
    terminal.send_order({.reply_size = 1000, .reply_count = 1000});
    terminal.send_order(kLargeOrder);
    return terminal;
  }

  void expect_abort_for_blocked_order(Terminal& stalled_terminal) {
    wait_for_exemption();
    Terminal& terminal = log_on("alice");
    const TimePoint start_time = read_clock();
    terminal.send_order(kLargeOrder);
    exchange_order(terminal);
    EXPECT_GE(read_clock() - start_time, terminal_config_.liveness_timeout);
    stalled_terminal.set_reading(true);
    EXPECT_THAT(wait_for_close_reason(stalled_terminal), HasSubstr("max_buffered_bytes"));
  }
};

TEST_F(FullBudgetTest, TerminalThatStallsInsideAnOrderDoesNotBlockOtherOrders) {
  Terminal& stalled_terminal = log_on("stalled");
  stalled_terminal.write_bytes(
      ByteView{stalled_terminal.prepare_order(kLargeOrder)}.first(kLargeOrder.size - 1));
  expect_abort_for_blocked_order(stalled_terminal);
}

TEST_F(FullBudgetTest, TerminalThatDoesNotReadDoesNotBlockOtherOrders) {
  expect_abort_for_blocked_order(start_non_reading_terminal());
}

TEST_F(FullBudgetTest, StalledTerminalsThatBlockNoOrderStayConnected) {
  start_non_reading_terminal();
  wait_for_exemption();
  start_non_reading_terminal();
  EXPECT_FALSE(run_until(loop_, [&] { return terminals_.front().closed || terminals_.back().closed; }, 4s));
  for (Terminal& terminal : terminals_) terminal.set_reading(true);
  for (Terminal& terminal : terminals_) exchange_order(terminal);
}

class DefaultSendBufferBudgetTest : public FullBudgetTest {
 protected:
  void SetUp() override { start_limited_cluster(""); }
};

// Its replies fit its exempt send buffer, so its own large order completes and needs no abort.
TEST_F(DefaultSendBufferBudgetTest, TerminalThatDoesNotReadDoesNotBlockOtherOrders) {
  Terminal& stalled_terminal = start_non_reading_terminal();
  run_loop_until([&] { return read_metric("gateway-0", "hst_buffered_bytes") >= 900'000; });
  Terminal& terminal = log_on("alice");
  terminal.send_order(kLargeOrder);
  ASSERT_NO_THROW(exchange_order(terminal));
  stalled_terminal.set_reading(true);
  EXPECT_NO_THROW(exchange_order(stalled_terminal));
}

TEST_F(LimitsTest, GatewayDrainsBeforeItsDiskIsFull) {
  create_cluster(2);
  const std::filesystem::path log_directory = cluster_.get_node("gateway-0").log_directory;
  create_directories(log_directory);
  const auto start_with_small_disk = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"unshare", "--map-root-user", "--mount", "sh", "-c",
                      R"(mount -t tmpfs -o size=20m log "$0" && exec "$@")", log_directory});
    return ChildProcess({.arguments = arguments, .output_path = get_path("output")});
  };
  if (start_with_small_disk({"true"}).wait_for_exit(kTestTimeout) != 0)
    GTEST_SKIP() << "mount namespaces are not permitted";
  const ChildProcess gateway =
      start_with_small_disk({HST_PROGRAM_PATH, "node", "--cluster", cluster_.path, "--name", "gateway-0"});
  run_loop_until([&] { return read_file(get_path("output")) == "ready\n"; });
  for (const char* name : {"gateway-1", "admission-0"}) start_node(name);
  run_loop_until([&] { return fetch_page("gateway-0", "/readyz").status == 200; });
  Terminal& terminal = log_on(choose_account("gateway-0"));
  exchange_order(terminal);
  EXPECT_EQ(get_status("gateway-0").connection_count, 1);

  const std::filesystem::path disk =
      "/proc/" + std::to_string(gateway.get_pid()) + "/root" + log_directory.string();
  // The node may allocate a segment meanwhile, so one measurement of the free space does not suffice.
  std::ofstream other_file(disk / "other-file");
  while (other_file && space(disk).available > (512 << 10))
    other_file << std::string(4096, 'x') << std::flush;
  ASSERT_LE(space(disk).available, 512U << 10);
  run_loop_until([&] { return fetch_page("gateway-0", "/readyz").body == "drained\n"; });
  exchange_order(terminal);
}

// The parameter is replica_count.
class StateLimitTest : public NodeFixture, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, StateLimitTest, testing::Values(1, 3));

TEST_P(StateLimitTest, OversizedApplicationStateAbortsOnlyItsHandoff) {
  // The test takes the address of admission-0, so only gateways hold the logs.
  create_cluster(GetParam(),
                 "max_application_state_size = '3KiB'\nmax_queued_output_size = '1KiB'\nreplica_count = " +
                     std::to_string(GetParam()));
  for (int index = 0; index < GetParam(); ++index) start_node("gateway-" + std::to_string(index));
  wait_for_log_groups();
  Endpoint source({.credentials = load_node_credentials(cluster_, "admission-0"),
                   .application_protocol = "orders",
                   .state_version = 1},
                  read_clock());
  const HandoffTarget target = cluster_.get_node("gateway-0").to_handoff_target();
  std::size_t state_size = 4097;
  std::vector<HandoffOutcome> outcomes;
  ConnectionHandle terminal_handle;
  const auto handle_event = [&](const Event& event) {
    // Other nodes may connect to this address too.
    const auto* accepted = std::get_if<Accepted>(&event.details);
    if (accepted != nullptr && accepted->peer.role != PeerRole::kServer) terminal_handle = event.handle;
    if (event.handle != terminal_handle) return;
    std::visit(
        Overloaded{[&](const Accepted&) { source.start_handoff(event.handle, target); },
                   [&](const FreezeRequested& request) {
                     source.freeze(event.handle, request.epoch, Bytes(state_size));
                   },
                   [&](const HandoffFinished& finished) { outcomes.push_back(finished.outcome); },
                   [&](const Readable&) { source.start_handoff(event.handle, target); }, [](const auto&) {}},
        event.details);
  };
  const UdpDriver driver(loop_, source, {cluster_.get_node("admission-0").listen_address}, handle_event);
  Terminal& terminal = connect_terminal("admission-0");
  run_loop_until([&] { return !outcomes.empty(); });

  --state_size;
  terminal.write_bytes(Bytes(1));
  run_loop_until([&] { return outcomes.size() == 2; });
  EXPECT_THAT(outcomes, testing::ElementsAre(HandoffOutcome::kAborted, HandoffOutcome::kRefused));
  EXPECT_FALSE(terminal.closed);
}

}  // namespace
}  // namespace hst::node
