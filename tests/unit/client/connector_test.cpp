// A Connector against scripted admission nodes, in virtual time.
#include <gmock/gmock.h>

#include <deque>

#include "hst/client.h"
#include "hst/replicated_log.h"
#include "sim/simulator/embedded_control_plane.h"
#include "tests/support/assertions.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

struct ScriptedServer {
  SocketAddress address;
  std::unique_ptr<Endpoint> endpoint;
  bool is_reachable = true;
  bool is_busy = false;
  std::deque<Reason> refusals;    // Each aborts one new connection.
  std::deque<Reason> rejections;  // Each answers one logon request.
  std::string reply_override;
  std::vector<Duration> accept_times;
  std::size_t request_count = 0;
  ConnectionHandle session;
  std::string close_reason;  // Of `session`.
};

class ConnectorTest : public testing::Test {
 protected:
  explicit ConnectorTest(EndpointConfig config = {}) : endpoint(add_credentials(std::move(config)), now) {}

  EndpointConfig add_credentials(EndpointConfig config) const {
    config.credentials = create_tls_credentials({authority.certificate_pem});
    return config;
  }

  void add_servers(std::size_t count) {
    const CertifiedKey key = issue_certificate(authority, {PeerRole::kServer, "server"}, 1h);
    const auto credentials =
        create_tls_credentials({authority.certificate_pem, key.certificate_pem, key.private_key_pem});
    const EndpointConfig config{
        .credentials = credentials, .delivery_store = log.get(), .status_secret = Secret{1}};
    for (std::size_t index = 0; index < count; ++index) {
      servers.push_back({parse_address("192.0.2.1:" + std::to_string(7000 + index)),
                         std::make_unique<Endpoint>(config, now)});
      options.servers.push_back({"server", servers.back().address});
    }
  }

  void start_logon() {
    connector.emplace(client, options, now, [this](const ConnectorEvent& event) { events.push_back(event); });
  }

  // Skips earlier events of other types.
  template <typename Details>
  Details wait_for_event() {
    for (const TimePoint deadline = now + 200s; now < deadline; run_for(1ms)) {
      for (; !events.empty(); events.pop_front()) {
        if (!std::holds_alternative<Details>(events.front())) continue;
        const Details details = std::get<Details>(events.front());
        events.pop_front();
        return details;
      }
    }
    throw std::runtime_error("the event did not occur");
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      control_plane.run_due_work();
      endpoint.advance_time(now);
      client.advance_time(now);
      while (auto event = is_polling_events ? endpoint.poll_event() : std::nullopt)
        EXPECT_TRUE(client.handle_event(*event));
      send_datagrams(endpoint, client_address);
      for (ScriptedServer& server : servers) {
        server.endpoint->advance_time(now);
        while (const auto event = server.endpoint->poll_event()) handle_server_event(server, *event);
        send_datagrams(*server.endpoint, server.address);
      }
    }
  }

  void send_datagrams(Endpoint& sender, const SocketAddress& source) {
    std::array<std::uint8_t, kMaxDatagramSize> buffer;
    while (const auto transmit = sender.poll_transmit(buffer)) {
      const auto server = std::ranges::find(servers, transmit->destination, &ScriptedServer::address);
      if (server != servers.end() && !server->is_reachable) continue;
      const ByteView datagram = ByteView{buffer}.first(transmit->size);
      if (server != servers.end() && server->is_busy) {
        server->endpoint->set_busy(true);
        server->endpoint->queue_datagram(source, datagram, now);
      } else {
        (server != servers.end() ? *server->endpoint : endpoint).handle_datagram(source, datagram);
      }
    }
  }

  void handle_server_event(ScriptedServer& server, const Event& event) {
    if (const auto* closed = std::get_if<Closed>(&event.details); closed && event.handle == server.session)
      server.close_reason = closed->reason;
    if (std::holds_alternative<HandoffOffered>(event.details)) {
      server.session = event.handle;
      server.endpoint->accept_handoff(event.handle);
    }
    if (std::holds_alternative<Accepted>(event.details)) {
      server.accept_times.push_back(now - kStartTime);
      if (server.refusals.empty()) return;
      server.endpoint->abort(event.handle, server.refusals.front());
      return server.refusals.pop_front();
    }
    const std::size_t request_size = parse_logon_request(server.endpoint->peek(event.handle)).size;
    if (request_size == 0) return;
    server.endpoint->consume(event.handle, request_size);
    ++server.request_count;
    server.session = event.handle;
    Bytes reply(server.reply_override.begin(), server.reply_override.end());
    if (reply.empty()) append_logon_reply(reply, {server.rejections.empty() ? "" : "rejected"});
    EXPECT_EQ(server.endpoint->write(event.handle, reply).size, reply.size());
    if (server.rejections.empty()) return;
    server.endpoint->close(event.handle, server.rejections.front());
    server.rejections.pop_front();
  }

  std::vector<std::size_t> list_request_counts() const {
    std::vector<std::size_t> counts(servers.size());
    std::ranges::transform(servers, counts.begin(), &ScriptedServer::request_count);
    return counts;
  }

  static constexpr TimePoint kStartTime{1h};
  TimePoint now = kStartTime;
  const CertifiedKey authority = create_authority("test", 1h);
  const SocketAddress client_address = parse_address("192.0.2.2:1000");
  Endpoint endpoint;
  Client client{endpoint};
  bool is_polling_events = true;
  sim::MemoryDisk disk{1};
  sim::EmbeddedControlPlane control_plane{[this] { return now; }};
  std::unique_ptr<ReplicatedLog> log;  // If set, of the only server.
  std::vector<ScriptedServer> servers;
  LogonOptions options{.first_server_index = 0, .token = "token"};
  std::optional<Connector> connector;
  std::deque<ConnectorEvent> events;
};

TEST_F(ConnectorTest, ClientsOfABusyServerSpreadOverTheOthersBeforeTheAttemptInterval) {
  add_servers(8);
  servers[0].is_busy = true;
  options.first_server_index = 0;
  options.attempt_interval = 5s;
  for (int index = 0; index < 20; ++index) {
    options.token = "token-" + std::to_string(index);
    const TimePoint start_time = now;
    start_logon();
    wait_for_event<Connected>();
    EXPECT_LT(now - start_time, 600ms);
  }
  EXPECT_GE(std::ranges::count_if(servers, [](const auto& server) { return server.request_count > 0; }), 4);
}

TEST_F(ConnectorTest, DeadServersCostOneIntervalEachAndLeaveNothingBehind) {
  add_servers(7);
  for (std::size_t index = 0; index < 6; ++index) servers[index].is_reachable = false;
  start_logon();
  EXPECT_EQ(connector->write(to_bytes("early")).size, 0);
  run_for(2900ms);
  EXPECT_EQ(endpoint.get_statistics().connection_count, 4);
  wait_for_event<Connected>();
  wait_for_event<Writable>();
  EXPECT_LT(now - kStartTime, 3100ms);
  EXPECT_EQ(endpoint.get_statistics().connection_count, 1);
  EXPECT_EQ(client.get_next_deadline(), kNever);
  static_assert(sizeof(Connector) <= 128);
}

TEST_F(ConnectorTest, TransientReasonsSelectTheNextServer) {
  add_servers(4);
  servers[0].refusals = {{ReasonCode::kDraining, "any text"}};
  servers[1].refusals = {"a server without reason codes"};
  servers[2].rejections = {{ReasonCode::kNoTarget, "any text"}};
  start_logon();
  wait_for_event<Connected>();
  EXPECT_LT(now - kStartTime, options.attempt_interval);
  EXPECT_THAT(list_request_counts(), ElementsAre(0, 0, 1, 1));
}

TEST_F(ConnectorTest, FinalRejectionsTryNoOtherServer) {
  add_servers(2);
  options.initial_offset = StreamOffset{70};
  for (const ReasonCode code :
       {ReasonCode::kUnauthorized, ReasonCode::kUnspecified, ReasonCode::kFirstApplicationCode}) {
    servers[0].rejections = {{code, "the node is draining"}};
    start_logon();
    EXPECT_EQ(wait_for_event<LogonRejected>().reason, "rejected");
    EXPECT_EQ(wait_for_event<Closed>().reason_code, code);
    EXPECT_EQ(wait_for_event<FinalOffsetResolved>().final_offset, StreamOffset{70});
    EXPECT_EQ(connector->resume(), Status::kInvalidState);
  }
  EXPECT_THAT(list_request_counts(), ElementsAre(3, 0));
}

TEST_F(ConnectorTest, ServerIsRetriedAfterItsRetryDelayUntilTheRetryTimeout) {
  add_servers(1);
  servers[0].refusals.assign(100, {ReasonCode::kOverloaded, "", 7s});
  start_logon();
  const Closed closed = wait_for_event<Closed>();
  EXPECT_EQ(closed.reason_code, ReasonCode::kOverloaded);
  EXPECT_EQ(closed.retry_delay, 7s);
  ASSERT_EQ(servers[0].accept_times.size(), 5);
  EXPECT_GE(servers[0].accept_times[4], 28s);
}

TEST_F(ConnectorTest, ServerThatRefusesAndThenRestartsInsideAHandshakeIsRetried) {
  for (Duration stop_delay = 498ms; stop_delay < 506ms; stop_delay += 1ms) {
    servers.clear();
    options.servers.clear();
    add_servers(2);
    options.servers.pop_back();
    servers[0].refusals.assign(10, {ReasonCode::kShuttingDown, "", 500ms});
    start_logon();
    while (!servers[0].refusals.empty()) run_for(1ms);
    run_for(stop_delay);
    if (servers[0].accept_times.size() > 10) break;
    std::swap(servers[0].endpoint, servers[1].endpoint);
    servers.pop_back();
    const TimePoint restart_time = now;
    wait_for_event<Connected>();
    EXPECT_LT(now - restart_time, 4100ms);
  }
}

TEST_F(ConnectorTest, UnreachableClusterFailsWithinTheRetryAndLivenessTimeouts) {
  add_servers(2);
  servers[0].is_reachable = servers[1].is_reachable = false;
  start_logon();
  const Closed closed = wait_for_event<Closed>();
  EXPECT_EQ(closed.cause, CloseCause::kHandshakeFailed);
  EXPECT_THAT(closed.reason, testing::HasSubstr("UDP is blocked"));
  EXPECT_LT(now - kStartTime, options.retry_timeout + EndpointConfig{}.liveness_timeout);
  run_for(10ms);
  EXPECT_TRUE(endpoint.is_quiescent());
}

TEST_F(ConnectorTest, PipelinedBytesAreNeverSentToASecondServer) {
  add_servers(2);
  servers[0].rejections = {{ReasonCode::kNoTarget, ""}};
  options.is_pipelined = true;
  start_logon();
  wait_for_event<LogonSent>();
  EXPECT_EQ(connector->write(to_bytes("order")).size, 5);
  EXPECT_EQ(wait_for_event<Closed>().sent_offset, StreamOffset{5});
  EXPECT_EQ(wait_for_event<FinalOffsetResolved>().final_offset, StreamOffset{0});
  EXPECT_EQ(connector->get_logged_offsets().final_offset,
            StreamOffset{kLogonHeaderSize + options.token.size()});
  EXPECT_THAT(list_request_counts(), ElementsAre(1, 0));
}

TEST_F(ConnectorTest, CloseOfAPipelinedLogonEndsPromptlyAfterEitherReply) {
  add_servers(1);
  servers[0].rejections = {{ReasonCode::kUnauthorized, ""}};
  options.is_pipelined = true;
  for (const CloseCause expected_cause : {CloseCause::kClosedByPeer, CloseCause::kClosedLocally}) {
    start_logon();
    wait_for_event<LogonSent>();
    if (!servers[0].rejections.empty()) {
      EXPECT_EQ(connector->write(to_bytes("order")).size, 5);
    }
    const TimePoint close_time = now;
    EXPECT_EQ(connector->close(), Status::kOk);
    EXPECT_EQ(wait_for_event<Closed>().cause, expected_cause);
    EXPECT_LT(now - close_time, 1s);
    EXPECT_EQ(to_text(connector->peek()), "");
  }
}

TEST_F(ConnectorTest, CloseOfAPipelinedLogonDoesNotNeedAReply) {
  add_servers(1);
  servers[0].reply_override = " ";  // An incomplete reply.
  options.is_pipelined = true;
  start_logon();
  wait_for_event<LogonSent>();
  EXPECT_EQ(connector->close("done"), Status::kOk);
  EXPECT_EQ(wait_for_event<Closed>().reason, "done");
}

TEST_F(ConnectorTest, UnreadBytesOutliveAFailureAndOffsetsExcludeTheLogon) {
  add_servers(1);
  options.initial_offset = StreamOffset{100};
  start_logon();
  wait_for_event<Connected>();
  Endpoint& server = *servers[0].endpoint;
  EXPECT_EQ(connector->write(to_bytes("order")).size, 5);
  EXPECT_EQ(server.write(servers[0].session, to_bytes("reply")).size, 5);
  run_for(10ms);
  EXPECT_EQ(connector->consume(1), Status::kOk);
  EXPECT_EQ(connector->get_info().value().consumed_offset, StreamOffset{1});
  server.consume(servers[0].session, 3);
  server.abort(servers[0].session);
  EXPECT_EQ(wait_for_event<FinalOffsetResolved>().final_offset, StreamOffset{103});
  EXPECT_EQ(connector->consume(5), Status::kInvalidArgument);
  EXPECT_EQ(connector->consume(1), Status::kOk);
  EXPECT_EQ(to_text(connector->peek()), "ply");
  EXPECT_FALSE(connector->is_peer_finished());
}

TEST_F(ConnectorTest, InvalidLogonReplyIsAProtocolViolation) {
  add_servers(2);
  servers[0].reply_override.assign(kLogonHeaderSize, 'x');
  start_logon();
  EXPECT_EQ(wait_for_event<Closed>().reason_code, ReasonCode::kProtocolViolation);
  EXPECT_TRUE(connector->peek().empty());
}

TEST_F(ConnectorTest, AbortOrDestructionAtAnyPointOfALogonReleasesEverything) {
  add_servers(2);
  for (int step = 0; step < 4 * 16; ++step) {
    SCOPED_TRACE(step);
    servers[0].refusals = {{ReasonCode::kDraining, ""}};
    options.is_pipelined = step % 2 == 1;
    start_logon();
    run_for(step / 4 * 1ms);
    if (step % 4 < 2) {
      connector->abort();
      wait_for_event<Closed>();
      EXPECT_EQ(wait_for_event<FinalOffsetResolved>().final_offset, StreamOffset{0});
    }
    connector.reset();
    events.clear();
    run_for(4s);
    EXPECT_TRUE(events.empty());
    EXPECT_TRUE(endpoint.is_quiescent());
    EXPECT_EQ(client.get_next_deadline(), kNever);
  }
}

TEST_F(ConnectorTest, InvalidOptionsAreNamed) {
  EXPECT_THAT(get_error_message([&] { start_logon(); }), HasSubstr("servers"));
  add_servers(1);
  options.token.resize(kMaxLogonRequestSize);
  EXPECT_THAT(get_error_message([&] { start_logon(); }), HasSubstr("token has 4096 bytes"));
}

class ResumingConnectorTest : public ConnectorTest {
 protected:
  explicit ResumingConnectorTest(EndpointConfig config = {}) : ConnectorTest(std::move(config)) {
    const SocketAddress address = parse_address("192.0.2.1:7000");
    ReplicatedLogConfig log_config{.node_name = "server", .nodes = {{"server", address, address}}};
    control_plane.start_node(log_config, disk);
    log = std::make_unique<ReplicatedLog>(disk, std::move(log_config));
    add_servers(1);
    options.failover_timeout = 1s;
    run_for(1s);
  }

  void send_output(const std::string& text) {
    EXPECT_EQ(servers[0].endpoint->write(servers[0].session, to_bytes(text)).size, text.size());
    servers[0].endpoint->record_change(servers[0].session, {});
    run_for(100ms);
  }

  void log_on_and_receive(const std::string& text) {
    start_logon();
    wait_for_event<Connected>();
    send_output(text);
  }

  void time_out_connection() {
    servers[0].is_reachable = false;
    run_for(2 * EndpointConfig{}.liveness_timeout +
            1s);  // The server's packets arrive until its own timeout.
    servers[0].is_reachable = is_polling_events = true;
    wait_for_event<FinalOffsetResolved>();
  }
};

TEST_F(ResumingConnectorTest, DoesNotRepeatALogonReplyThatWasReadAfterTheFailure) {
  for (const std::string early_output : {"", "early"}) {
    SCOPED_TRACE(early_output);
    start_logon();
    for (servers[0].request_count = 0; servers[0].request_count == 0;) run_for(1ms);
    is_polling_events = false;
    send_output(early_output);
    time_out_connection();
    ASSERT_EQ(connector->resume(), Status::kOk);
    wait_for_event<Resumed>();
    send_output("late");
    EXPECT_EQ(to_text(connector->peek()), early_output + "late");
  }
}

TEST_F(ResumingConnectorTest, ResumeIsRefusedAfterTheResumeTimeout) {
  log_on_and_receive("");
  time_out_connection();
  EXPECT_LE(client.get_next_deadline(), now + 30s);
  run_for(29s);
  EXPECT_TRUE(connector->can_resume());
  run_for(2s);
  EXPECT_FALSE(connector->can_resume());
  EXPECT_EQ(connector->resume(), Status::kInvalidState);
}

TEST_F(ConnectorTest, RejectionIsReportedAlthoughAnotherServerFailsLater) {
  add_servers(2);
  servers[0].rejections = {{ReasonCode::kNoTarget, ""}};
  servers[1].is_reachable = false;
  start_logon();
  EXPECT_EQ(wait_for_event<LogonRejected>().reason, "rejected");
  EXPECT_EQ(wait_for_event<Closed>().reason_code, ReasonCode::kNoTarget);
  EXPECT_EQ(connector->get_server_index(), 0);
}

struct ShortTimeoutConnectorTest : ResumingConnectorTest {
  ShortTimeoutConnectorTest() : ResumingConnectorTest({.final_offset_timeout = 1s}) {}
};

TEST_F(ShortTimeoutConnectorTest, FinalOffsetOfAnAbortIsQueriedBeforeTheTimeout) {
  log_on_and_receive("");
  connector->abort();
  EXPECT_EQ(wait_for_event<FinalOffsetResolved>().final_offset, StreamOffset{0});
}

struct SmallBufferConnectorTest : ConnectorTest {
  SmallBufferConnectorTest() : ConnectorTest({.receive_buffer_size = 7}) {}
};

TEST_F(SmallBufferConnectorTest, LogonReplyMayExceedTheReceiveBuffer) {
  add_servers(2);
  servers[0].rejections = {{ReasonCode::kUnauthorized, ""}, {ReasonCode::kNoTarget, ""}};
  start_logon();
  EXPECT_EQ(wait_for_event<LogonRejected>().reason, "rejected");
  start_logon();
  wait_for_event<Connected>();
  EXPECT_EQ(servers[1].endpoint->write(servers[1].session, to_bytes("reply")).size, 5);
  run_for(1s);
  EXPECT_EQ(to_text(connector->peek()), "reply");
}

struct DeferringConnectorTest : ResumingConnectorTest {
  DeferringConnectorTest() : ResumingConnectorTest({.defer_acknowledgement = true}) {}

  // The number of bytes after the logon reply that the server regards as saved.
  std::size_t measure_saved_size() {
    run_for(1s);
    return servers[0].endpoint->get_info(servers[0].session).value().saved_offset -
           StreamOffset{kLogonHeaderSize};
  }
};

TEST_F(DeferringConnectorTest, RejectedLogonEnds) {
  servers[0].rejections = {{ReasonCode::kUnauthorized, ""}};
  start_logon();
  EXPECT_EQ(wait_for_event<Closed>().reason_code, ReasonCode::kUnauthorized);
}

TEST_F(DeferringConnectorTest, LogonReplyThatWasReadAfterTheFailureIsAcknowledged) {
  start_logon();
  while (servers[0].request_count == 0) run_for(1ms);
  is_polling_events = false;
  send_output("");
  time_out_connection();
  ASSERT_EQ(connector->resume(), Status::kOk);
  wait_for_event<Resumed>();
  run_for(1s);
  connector->abort("done");
  EXPECT_EQ(wait_for_event<Closed>().reason, "done");
}

TEST_F(DeferringConnectorTest, AcknowledgementsExcludeTheLogonReplyAndSurviveAResume) {
  log_on_and_receive("abcdef");
  EXPECT_EQ(connector->consume(2), Status::kOk);
  EXPECT_EQ(measure_saved_size(), 0);
  EXPECT_EQ(connector->acknowledge(StreamOffset{3}), Status::kInvalidArgument);
  EXPECT_EQ(connector->acknowledge(StreamOffset{2}), Status::kOk);
  EXPECT_EQ(measure_saved_size(), 2);
  time_out_connection();
  EXPECT_EQ(connector->consume(3), Status::kOk);
  EXPECT_EQ(connector->acknowledge(StreamOffset{4}), Status::kOk);
  ASSERT_EQ(connector->resume(), Status::kOk);
  EXPECT_EQ(connector->get_info().value().consumed_offset, StreamOffset{5});
  wait_for_event<Resumed>();
  EXPECT_EQ(measure_saved_size(), 4);
  EXPECT_EQ(connector->acknowledge(StreamOffset{5}), Status::kOk);
  EXPECT_EQ(measure_saved_size(), 5);
  EXPECT_EQ(to_text(connector->peek()), "f");
}

struct LimitedMemoryConnectorTest : ResumingConnectorTest {
  LimitedMemoryConnectorTest() : ResumingConnectorTest({.max_buffered_bytes = 256 << 10}) {}
};

TEST_F(LimitedMemoryConnectorTest, ConsumingRetainedInputReleasesItsDuplicates) {
  const std::string backlog(200 << 10, 'x');
  log_on_and_receive(backlog);
  run_for(1s);
  time_out_connection();
  // Its unread input exceeds max_buffered_bytes, so the resumed connection's buffer cannot hold the backlog.
  const Connector paused_connector(client, options, now, [](const ConnectorEvent&) {});
  run_for(1s);
  send_output(std::string(1 << 20, 'y'));
  run_for(1s);
  ASSERT_EQ(connector->resume(), Status::kOk);
  wait_for_event<Resumed>();
  send_output("late");
  run_for(1s);
  EXPECT_EQ(connector->consume(backlog.size()), Status::kOk);
  run_for(5s);
  EXPECT_EQ(to_text(connector->peek()), "late");
}

TEST_F(ResumingConnectorTest, CloseDuringAnOutageReachesTheNewOwner) {
  for (const bool precedes_resume : {true, false}) {
    log_on_and_receive("");
    time_out_connection();
    if (precedes_resume) connector->close("logoff");
    ASSERT_EQ(connector->resume(), Status::kOk);
    if (!precedes_resume) connector->close("logoff");
    EXPECT_EQ(connector->write(to_bytes("late")).status, Status::kClosed);
    EXPECT_EQ(wait_for_event<Closed>().cause, CloseCause::kClosedLocally);
    wait_for_event<FinalOffsetResolved>();
    run_for(1s);
    EXPECT_EQ(servers[0].close_reason, "logoff");
  }
}

TEST_F(ConnectorTest, EventsBehindAThrowingHandlerRequestAWakeup) {
  add_servers(1);
  bool is_wakeup_requested = false;
  client.set_wakeup_callback([&] { is_wakeup_requested = true; });
  connector.emplace(client, options, now, [&](const ConnectorEvent&) {
    is_wakeup_requested = false;
    throw std::runtime_error("the handler failed");
  });
  EXPECT_THROW(run_for(1s), std::runtime_error);
  EXPECT_TRUE(is_wakeup_requested);
  client.set_wakeup_callback({});
}

}  // namespace
}  // namespace hst
