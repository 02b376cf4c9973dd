#include <gmock/gmock.h>
#include <poll.h>

#include <atomic>
#include <deque>
#include <fstream>
#include <random>
#include <thread>

#include "hst/event_loop.h"
#include "tests/support/assertions.h"
#include "tests/support/network_namespace.h"
#include "tests/unit/io/send_faults.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

const SocketAddress kLoopback = parse_address("127.0.0.1:0");

// Collects what its connections receive.
struct Peer {
  Peer(EventLoop& loop, const EndpointConfig& config, const SocketConfig& socket_config = {kLoopback})
      : endpoint(config, read_clock()),
        driver(std::in_place, loop, endpoint, socket_config, [this](Event& event) { handle_event(event); }) {}

  void handle_event(Event& event) {
    handle = event.handle;
    if (const auto* closed = std::get_if<Closed>(&event.details)) close_cause = closed->cause;
    if (std::holds_alternative<Readable>(event.details)) {
      const ByteView unread = endpoint.peek(handle);
      received += to_text(unread);
      endpoint.consume(handle, unread.size());
    }
    if (std::holds_alternative<HandoffOffered>(event.details)) endpoint.accept_handoff(handle);
    if (event_callback) event_callback();
  }
  void connect_to(const Peer& server) { handle = endpoint.connect(server.driver->get_local_address()); }
  std::size_t write_text(std::string_view text) { return endpoint.write(handle, to_bytes(text)).size; }

  Endpoint endpoint;
  std::optional<UdpDriver> driver;
  ConnectionHandle handle;
  std::string received;
  std::optional<CloseCause> close_cause;
  std::function<void()> event_callback;
};

struct UdpDriverTest : testing::Test {
  // Returns whether `receiver` received `text` from `sender`.
  bool transfer_text(Peer& sender, const Peer& receiver, std::string_view text) {
    sender.write_text(text);
    return run_until(loop, [&] { return receiver.received.ends_with(text); });
  }

  EventLoop loop;
  CertifiedKey authority = create_authority("authority", 1h);
  CertifiedKey server_key = issue_certificate(authority, {PeerRole::kServer, "server"}, 1h);
  // No keepalive is due during a test, so a missed wakeup fails it.
  EndpointConfig client_config{.credentials = create_tls_credentials({authority.certificate_pem}),
                               .liveness_timeout = 1h};
  EndpointConfig server_config{
      .credentials = create_tls_credentials(
          {authority.certificate_pem, server_key.certificate_pem, server_key.private_key_pem}),
      .liveness_timeout = 1h};
};

TEST_F(UdpDriverTest, CarriesBulkDataThroughSmallSocketBuffers) {
  std::string expected(4 << 20, 0);
  std::ranges::generate(expected, std::mt19937{});
  Peer server(loop, server_config, {kLoopback, 64 << 10});
  Peer client(loop, client_config, {});
  client.connect_to(server);
  ASSERT_TRUE(transfer_text(client, server, expected));
  EXPECT_EQ(server.received.size(), expected.size());
}

TEST_F(UdpDriverTest, ServesMoreDriversThanOneIterationPolls) {
  Peer server(loop, server_config);
  std::deque<Peer> clients;
  for (int index = 0; index < 400; ++index) {
    clients.emplace_back(loop, client_config).connect_to(server);
    clients.back().write_text("x");
  }
  EXPECT_TRUE(run_until(loop, [&] { return server.received.size() == clients.size(); }));
}

TEST_F(UdpDriverTest, BatchCallbackRunsBetweenEveryHandlerAndTheNextSend) {
  Peer server(loop, server_config);
  Peer client(loop, client_config);
  bool is_committed = true;
  server.event_callback = [&] { is_committed = false; };
  loop.set_batch_callback([&] {
    is_committed = true;
    if (!server.received.empty()) server.endpoint.abort(server.handle);
  });
  const SendFaults observer([&](const msghdr&) {
    EXPECT_TRUE(is_committed);
    return 0;
  });
  client.connect_to(server);
  ASSERT_TRUE(transfer_text(client, server, "order"));
  loop.run_once(TimePoint::min());
  EXPECT_EQ(server.close_cause, CloseCause::kClosedLocally);
}

struct ManualStore final : DeliveryStore {
  Incarnation get_incarnation() const override { return Incarnation{1}; }
  void append_record(const DeliveryRecord&) override {}
  std::uint64_t submit_batch() override { return ++submitted_position; }
  std::uint64_t poll_committed_position() override { return committed_position; }
  void set_commit_callback(std::function<void()> callback) override { commit_callback = std::move(callback); }
  DeliveryAnswer find_delivery(const OwnershipId&, ObservedPositions) override { return {}; }

  std::uint64_t submitted_position = 0;
  std::atomic<std::uint64_t> committed_position = 0;
  std::function<void()> commit_callback;
};

TEST_F(UdpDriverTest, CommitOnAnotherThreadReleasesTheReplyInTheNextIteration) {
  ManualStore store;
  EndpointConfig config = server_config;
  config.delivery_store = &store;
  config.status_secret = Secret{1};
  Peer server(loop, config);
  Peer client(loop, client_config);
  client.connect_to(server);
  ASSERT_TRUE(transfer_text(client, server, "order"));
  server.write_text("reply");
  ASSERT_TRUE(transfer_text(client, server, "second order"));
  EXPECT_EQ(server.endpoint.get_info(server.handle)->sent_offset, StreamOffset{0});

  std::thread([&] {
    store.committed_position = store.submitted_position;
    store.commit_callback();
  }).join();
  loop.run_once(TimePoint::min());
  EXPECT_EQ(server.endpoint.get_info(server.handle)->sent_offset, StreamOffset{5});
}

TEST_F(UdpDriverTest, OrdersDoNotWakeALoopWithALinkSocketBeforeTheirBatchIsDue) {
  ManualStore store;
  EndpointConfig config = server_config;
  config.delivery_store = &store;
  config.status_secret = Secret{1};
  config.commit_interval = EndpointConfig::kMaxCommitInterval;
  EventLoop server_loop;
  Peer server(server_loop, config, {.bind_address = kLoopback, .has_link_socket = true});
  Peer client(loop, client_config);
  client.connect_to(server);
  std::size_t order_count = 0;
  const auto send_order = [&] {
    order_count += client.write_text("x");
    loop.run_once(TimePoint::min());
  };
  std::uint64_t position = 0;
  const auto is_submitted = [&] {
    loop.run_once(TimePoint::min());
    return std::exchange(position, store.submitted_position) < store.submitted_position;
  };
  send_order();
  // A busy machine can miss a pause.
  for (int observed_count = 0; observed_count < 5 && order_count < 5000;) {
    ASSERT_TRUE(run_until(server_loop, is_submitted));
    send_order();
    pollfd descriptor{server_loop.get_descriptor(), POLLIN};
    const bool is_woken = poll(&descriptor, 1, 0) > 0;
    if (read_clock() >= server.endpoint.get_input_pause_end_time()) continue;
    EXPECT_FALSE(is_woken);
    EXPECT_LE(server_loop.get_next_deadline(), server.endpoint.get_input_pause_end_time());
    ++observed_count;
  }
  EXPECT_LT(order_count, 5000);
}

TEST_F(UdpDriverTest, FullSendBufferDoesNotStopReceiving) {
  Peer server(loop, server_config);
  Peer client(loop, client_config);
  client.connect_to(server);
  ASSERT_TRUE(transfer_text(client, server, "first"));
  const std::string bulk_text(1 << 20, 'x');
  {
    const SendFaults faults([&](const msghdr& message) {
      return from_sockaddr(*static_cast<sockaddr*>(message.msg_name)) == server.driver->get_local_address()
                 ? EAGAIN
                 : 0;
    });
    client.write_text(bulk_text);
    loop.run_once(TimePoint::min());
    ASSERT_TRUE(transfer_text(server, client, "report"));
    EXPECT_EQ(server.received, "first");
  }
  EXPECT_TRUE(run_until(loop, [&] { return server.received == "first" + bulk_text; }));
}

struct UnresolvedHostTest : UdpDriverTest {
  static constexpr int kSkipStatus = 77;

  // Runs in a child process, and returns its exit status.
  int serve_client_beside_unresolved_hosts() {
    constexpr std::size_t kDebianMaxBufferSize = 212'992;
    if (!enter_network_namespace()) return kSkipStatus;
    const OwnedDescriptor device = create_network_device(DeviceKind::kTap, "subnet", "192.0.2.1");
    // ARP does not time out during the test, so a blocked socket stays blocked.
    std::ofstream("/proc/sys/net/ipv4/neigh/subnet/retrans_time_ms") << kTestTimeout / 1ms;
    Peer server(loop, server_config, {parse_address("192.0.2.1:0"), kDebianMaxBufferSize});
    for (int index = 0; index < 4000; ++index)
      server.endpoint.connect(parse_address("192.0.2." + std::to_string(2 + index % 100) + ":7000"));
    Peer client(loop, client_config, {});
    client.connect_to(server);
    return transfer_text(client, server, "order") && transfer_text(server, client, "reply") ? 0 : 1;
  }
};

TEST_F(UnresolvedHostTest, DatagramsThatWaitForArpDoNotBlockOtherClients) {
  int exit_status = -1;
  const auto is_expected_exit = [&](int status) {
    exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
    return exit_status == 0 || exit_status == kSkipStatus;
  };
  EXPECT_EXIT(std::_Exit(serve_client_beside_unresolved_hosts()), is_expected_exit, "");
  if (exit_status == kSkipStatus) GTEST_SKIP() << "network namespaces are not permitted";
}

TEST_F(UdpDriverTest, ExpiredLivenessDeadlineAppliesBeforeQueuedDatagrams) {
  server_config.liveness_timeout = 1s;
  EventLoop server_loop;
  Peer server(server_loop, server_config);
  Peer client(loop, client_config);
  loop.set_batch_callback([&] { server_loop.run_once(TimePoint::min()); });
  client.connect_to(server);
  ASSERT_TRUE(transfer_text(client, server, "first"));

  loop.set_batch_callback({});
  client.write_text("stale");
  loop.run_once(TimePoint::min());
  std::this_thread::sleep_for(server_config.liveness_timeout + 200ms);
  server_loop.run_once(TimePoint::min());
  EXPECT_EQ(server.close_cause, CloseCause::kTimedOut);
  EXPECT_EQ(server.received, "first");
}

TEST_F(UdpDriverTest, ConnectionSurvivesARebindAndAFailedRebind) {
  Peer server(loop, server_config);
  Peer client(loop, client_config);
  client.connect_to(server);
  ASSERT_TRUE(transfer_text(client, server, "first"));
  EXPECT_THROW(client.driver->rebind(server.driver->get_local_address()), Error);
  ASSERT_TRUE(transfer_text(client, server, "second"));

  const SocketAddress old_address = client.driver->get_local_address();
  client.driver->rebind(kLoopback);
  EXPECT_NE(client.driver->get_local_address(), old_address);
  EXPECT_TRUE(transfer_text(client, server, "third"));
  EXPECT_TRUE(transfer_text(server, client, "reply"));
}

TEST_F(UdpDriverTest, HandlerDestroysItsOwnDriver) {
  Peer server(loop, server_config);
  Peer client(loop, client_config);
  server.event_callback = [&] { server.driver.reset(); };
  client.connect_to(server);
  client.write_text("unread");
  ASSERT_TRUE(run_until(loop, [&] { return !server.driver; }));
  EXPECT_EQ(server.endpoint.abort(server.handle), Status::kOk);
  loop.run_once(TimePoint::min());
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(server.close_cause, std::nullopt);
}

TEST_F(UdpDriverTest, SmallerSocketBufferGivesOneWarningWithBothSizes) {
  std::vector<std::string> warnings;
  Peer client(loop, client_config,
              {kLoopback, 2'000'000'000, [&](auto text) { warnings.emplace_back(text); }});
  client.driver->rebind(kLoopback);
  EXPECT_THAT(warnings, testing::ElementsAre(
                            testing::ContainsRegex("2000000000 bytes, but the kernel granted [0-9]+")));
}

}  // namespace
}  // namespace hst
