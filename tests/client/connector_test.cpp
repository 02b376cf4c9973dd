// A Connector against scripted admission nodes, in virtual time.
#include <gmock/gmock.h>

#include <deque>

#include "hst/client.h"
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
  std::deque<Reason> refusals;    // Each aborts one new connection.
  std::deque<Reason> rejections;  // Each answers one logon request.
  std::string reply_override;
  std::vector<Duration> accept_times;
  std::size_t request_count = 0;
  ConnectionHandle session;
};

class ConnectorTest : public testing::Test {
 protected:
  void add_servers(std::size_t count) {
    const CertifiedKey key = issue_certificate(authority, {PeerRole::kServer, "server"}, 1h);
    const auto credentials =
        create_tls_credentials({authority.certificate_pem, key.certificate_pem, key.private_key_pem});
    for (std::size_t index = 0; index < count; ++index) {
      servers.push_back({parse_address("192.0.2.1:" + std::to_string(7000 + index)),
                         std::make_unique<Endpoint>(EndpointConfig{.credentials = credentials}, now)});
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
      endpoint.advance_time(now);
      client.advance_time(now);
      while (auto event = endpoint.poll_event()) EXPECT_TRUE(client.handle_event(*event));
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
      (server != servers.end() ? *server->endpoint : endpoint)
          .handle_datagram(source, ByteView{buffer}.first(transmit->size));
    }
  }

  void handle_server_event(ScriptedServer& server, const Event& event) {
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
  Endpoint endpoint{{.credentials = create_tls_credentials({authority.certificate_pem})}, now};
  Client client{endpoint};
  std::vector<ScriptedServer> servers;
  LogonOptions options{.first_server_index = 0, .token = "token"};
  std::optional<Connector> connector;
  std::deque<ConnectorEvent> events;
};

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

TEST_F(ConnectorTest, UnreachableClusterFailsWithinTheRetryAndLivenessTimeouts) {
  add_servers(2);
  servers[0].is_reachable = servers[1].is_reachable = false;
  start_logon();
  EXPECT_EQ(wait_for_event<Closed>().cause, CloseCause::kHandshakeFailed);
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

}  // namespace
}  // namespace hst
