#include "tests/unit/server/server_fixture.h"

#include "support/logging.h"

namespace hst::server {
namespace {

constexpr Duration kOneWayDelay = 1ms;

SocketAddress make_address(std::size_t port) { return parse_address("127.0.0.1:" + std::to_string(port)); }

}  // namespace

void TestTerminal::write_text(std::string_view text) {
  ASSERT_EQ(endpoint->write(handle, to_bytes(text)).size, text.size());
}

void TestTerminal::handle_events() {
  if (!is_logged_on) {
    const auto parsed = parse_logon_reply(endpoint->peek(handle));
    const auto* reply = std::get_if<LogonReply>(&parsed.message);
    is_logged_on = reply != nullptr && reply->is_accepted();
    if (reply != nullptr) endpoint->consume(handle, parsed.size);
  }
  if (const ByteView input = endpoint->peek(handle); is_logged_on && is_reading && !input.empty()) {
    output += to_text(input);
    endpoint->consume(handle, input.size());
  }
  while (const std::optional<Event> event = endpoint->poll_event()) {
    if (const auto* end = std::get_if<Closed>(&event->details)) closed = *end;
    if (const auto* resolved = std::get_if<FinalOffsetResolved>(&event->details))
      resume_state = resolved->resume_state;
  }
}

ServerFixture::ServerFixture()
    : make_application_([](ApplicationProbe& probe) { return std::make_unique<LineApplication>(probe); }),
      authenticate_([](const AuthenticationRequest& request, const Callback& callback) {
        callback(Authenticated{request.token});
      }) {
  set_log_level(LogLevel::kError);
  terminal_config_.credentials = create_tls_credentials({authority_.certificate_pem});
}

void ServerFixture::create_cluster(std::size_t gateway_count) {
  for (std::size_t index = 0; index <= gateway_count; ++index) {
    const SocketAddress address = make_address(1000 + index);
    directory_.members.push_back({.name = index == 0 ? "admission-0" : "gateway-" + std::to_string(index - 1),
                                  .role = index == 0 ? NodeRole::kAdmission : NodeRole::kGateway,
                                  .public_address = address,
                                  .peer_address = address});
    nodes_.emplace_back().member = directory_.members.back();
  }
}

void ServerFixture::start_cluster(std::size_t gateway_count) {
  create_cluster(gateway_count);
  for (TestNode& node : nodes_) start_node(node);
}

void ServerFixture::start_node(TestNode& node) {
  node.server.reset();
  node.application = make_application_(node.probe);
  ServerConfig config{.name = node.member.name,
                      .directory = directory_,
                      .settings = settings_,
                      .endpoint = server_endpoint_config_,
                      .authenticator = this,
                      .clock = [this] { return now_; },
                      .handler_clock = [this, &node] { return now_ + node.probe.handler_time; }};
  config.endpoint.credentials = create_credentials({PeerRole::kServer, node.member.name});
  config.endpoint.status_secret = Secret{static_cast<std::uint8_t>(node.member.peer_address.port)};
  if (is_replicated_) {
    node.log.reset();
    if (!node.disk)
      node.disk = std::make_unique<sim::MemoryDisk>(node.member.peer_address.port, config.clock);
    ReplicatedLogConfig log_config{node.member.name, list_log_nodes(directory_)};
    control_plane_.set_nodes(log_config.nodes);
    node.embedded_node = &control_plane_.start_node(log_config, *node.disk);
    node.log = std::make_unique<ReplicatedLog>(*node.disk, std::move(log_config));
    node.embedded_node->check_log(*node.log);
    config.replicated_log = node.log.get();
  }
  node.server = std::make_unique<Server>(std::move(config), *node.application);
}

void ServerFixture::stop_transmission(TestNode& node) {
  node.is_cut_off = true;
  std::erase_if(sent_datagrams_,
                [&](const Datagram& datagram) { return datagram.source == node.member.peer_address; });
}

void ServerFixture::publish_directory() {
  if (is_replicated_) control_plane_.set_nodes(list_log_nodes(directory_));
  for (const TestNode& node : nodes_) {
    if (node.server) node.server->set_directory(directory_);
  }
}

std::string ServerFixture::choose_account(std::size_t gateway_index) {
  const Directory directory{{.members = directory_.members}};
  while (true) {
    std::string account = "account-" + std::to_string(next_account_index_++);
    if (directory.find_gateway(account)->name == get_gateway(gateway_index).member.name) return account;
  }
}

TestTerminal& ServerFixture::start_logon(const LogonRequest& request) {
  Bytes message;
  append_logon_request(message, request);
  TestTerminal& terminal = connect_terminal(get_admission(), terminal_config_);
  terminal.write_text(to_text(message));
  return terminal;
}

TestTerminal& ServerFixture::log_on(const std::string& account, const LogonParameters& parameters) {
  if (!account.starts_with("account-")) {
    directory_.overrides[account] = "gateway-0";
    publish_directory();
  }
  TestTerminal& terminal = start_logon({account, parameters});
  run_until([&] { return terminal.is_logged_on; });
  return terminal;
}

void ServerFixture::expect_output(TestTerminal& terminal, std::string_view expected_output) {
  run_until([&] { return terminal.output.size() >= expected_output.size() || terminal.closed; });
  run_for(100ms);
  EXPECT_EQ(std::exchange(terminal.output, {}), expected_output);
}

MoveProgress ServerFixture::run_move(TestNode& node, const MovePolicy& policy) {
  std::vector<SessionId> ids;
  for (const Session* session : node.server->get_sessions()) ids.push_back(session->get_id());
  MoveProgress progress;
  node.server->move_sessions(ids, policy, [&](const MoveProgress& result) { progress = result; });
  run_until([&] { return progress.is_finished; });
  return progress;
}

MoveProgress ServerFixture::run_control_request(const TestNode& node, const ControlRequest::Body& request) {
  return std::get<MoveProgress>(send_request(node, request));
}

ControlReply::Body ServerFixture::send_request(const TestNode& node, const ControlRequest::Body& request) {
  return wait_for_reply(start_request(node, request));
}

TestTerminal& ServerFixture::start_request(const TestNode& node, const ControlRequest::Body& request) {
  TestTerminal& client = connect_terminal(
      node, {.credentials = create_credentials({PeerRole::kClient, std::string{kOperatorName}})});
  client.is_logged_on = true;
  client.write_text(encode_control_request({1, request}) + '\n');
  return client;
}

ControlReply::Body ServerFixture::wait_for_reply(TestTerminal& client) {
  while (true) {
    run_until([&] { return client.output.find('\n') != std::string::npos; });
    const std::size_t size = client.output.find('\n');
    ControlReply::Body reply = decode_control_reply(client.output.substr(0, size)).body;
    if (const auto* progress = std::get_if<MoveProgress>(&reply);
        progress == nullptr || progress->is_finished)
      return reply;
    client.output.erase(0, size + 1);
  }
}

void ServerFixture::run_until(const std::function<bool()>& condition, int line) {
  for (const TimePoint limit = now_ + 2min; !condition(); run_step(limit)) {
    if (now_ >= limit) throw std::runtime_error("timeout in line " + std::to_string(line));
  }
}

void ServerFixture::run_for(Duration duration) {
  for (const TimePoint limit = now_ + duration; now_ < limit;) run_step(limit);
}

std::shared_ptr<const Credentials> ServerFixture::create_credentials(const PeerIdentity& identity) const {
  const CertifiedKey key = issue_certificate(authority_, identity, 1h);
  return create_tls_credentials({authority_.certificate_pem, key.certificate_pem, key.private_key_pem});
}

TestTerminal& ServerFixture::connect_terminal(const TestNode& node, const EndpointConfig& config) {
  TestTerminal& terminal = terminals_.emplace_back();
  terminal.address = make_address(2000 + terminals_.size());
  terminal.endpoint = std::make_unique<Endpoint>(config, now_);
  terminal.handle = terminal.endpoint->connect(node.member.public_address, {}, connect_options_);
  return terminal;
}

void ServerFixture::run_step(TimePoint limit) {
  TimePoint deadline = std::min(sent_datagrams_.empty() ? limit : now_, control_plane_.get_next_deadline());
  for (const TestNode& node : nodes_) {
    if (!node.is_running()) continue;
    if (node.disk) deadline = std::min(deadline, node.disk->get_next_deadline());
    deadline = std::min(
        {deadline, node.server->get_next_deadline(), node.server->get_endpoint().get_next_deadline()});
  }
  for (const TestTerminal& terminal : terminals_)
    deadline = std::min(deadline, terminal.endpoint->get_next_deadline());
  now_ = std::max(deadline, now_ + kOneWayDelay);

  control_plane_.run_due_work();
  arriving_datagrams_ = std::exchange(sent_datagrams_, {});
  for (const TestNode& node : nodes_) {
    if (!node.is_running()) continue;
    if (node.disk) node.disk->run_due_workers();
    Endpoint& endpoint = node.server->get_endpoint();
    drive_endpoint(endpoint, node.member.peer_address, node.is_cut_off, [&] {
      while (const std::optional<Event> event = endpoint.poll_event()) node.server->handle_event(*event);
      node.server->run_due_work();
    });
    if (node.log) node.embedded_node->check_log(*node.log);
    if (!node.only_reachable_address) continue;
    std::erase_if(sent_datagrams_, [&](const Datagram& datagram) {
      return datagram.source == node.member.peer_address &&
             datagram.destination != node.only_reachable_address;
    });
  }
  for (TestTerminal& terminal : terminals_) {
    drive_endpoint(*terminal.endpoint, terminal.address, terminal.is_cut_off,
                   [&] { terminal.handle_events(); });
    if (terminal.unreachable_addresses.empty()) continue;
    std::erase_if(sent_datagrams_, [&](const Datagram& datagram) {
      return datagram.source == terminal.address &&
             std::ranges::count(terminal.unreachable_addresses, datagram.destination) > 0;
    });
  }
}

void ServerFixture::drive_endpoint(Endpoint& endpoint, const SocketAddress& address, bool is_cut_off,
                                   const std::function<void()>& handle_events) {
  endpoint.advance_time(now_);
  for (const Datagram& datagram : arriving_datagrams_) {
    if (datagram.destination == address && !is_cut_off)
      endpoint.handle_datagram(datagram.source, datagram.bytes);
  }
  handle_events();
  std::array<std::uint8_t, kMaxDatagramSize> buffer{};
  while (const std::optional<Transmit> transmit = endpoint.poll_transmit(buffer)) {
    if (is_cut_off || transmit->size > path_mtu_) continue;
    sent_datagrams_.push_back(
        {address, transmit->destination, {buffer.data(), buffer.data() + transmit->size}});
  }
}

}  // namespace hst::server
