#pragma once

#include <gmock/gmock.h>

#include <list>

#include "hst/control.h"
#include "hst/logon.h"
#include "sim/simulator/embedded_control_plane.h"
#include "tests/unit/server/line_application.h"

namespace hst::server {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

struct TestNode {
  Session& get_session(std::string_view account) const { return *server->find_sessions(account).at(0); }
  bool is_running() const { return server && !is_paused && (!log || embedded_node->is_fresh()); }

  ClusterNode member;
  ApplicationProbe probe;
  bool is_cut_off = false;
  bool is_paused = false;
  std::optional<SocketAddress> only_reachable_address;  // This node's datagrams to any other are lost.
  std::unique_ptr<sim::MemoryDisk> disk;
  std::unique_ptr<ReplicatedLog> log;
  sim::EmbeddedNode* embedded_node = nullptr;  // It ends with `log`.
  std::unique_ptr<Application> application;
  std::unique_ptr<Server> server;
};

struct TestTerminal {
  void write_text(std::string_view text);
  void handle_events();

  SocketAddress address;
  std::unique_ptr<Endpoint> endpoint;
  ConnectionHandle handle;
  bool is_cut_off = false;
  std::vector<SocketAddress> unreachable_addresses;  // This terminal's datagrams to them are lost.
  bool is_reading = true;
  bool is_logged_on = false;
  std::string output;  // After the logon reply.
  std::optional<Closed> closed;
  std::shared_ptr<const ResumeState> resume_state;
};

// Servers and terminals on a network without loss, in virtual time. A token is its account's name.
class ServerFixture : public testing::Test, private Authenticator {
 protected:
  ServerFixture();

  // Adds the members "admission-0" and "gateway-0" to "gateway-N".
  void create_cluster(std::size_t gateway_count);
  void start_cluster(std::size_t gateway_count);
  // Replaces a running server, as a crash and restart do.
  void start_node(TestNode& node);
  TestNode& get_admission() { return nodes_.front(); }
  TestNode& get_gateway(std::size_t index) { return *std::next(nodes_.begin(), index + 1); }
  // Cuts the node off, and drops the datagrams that it has just sent.
  void stop_transmission(TestNode& node);
  // Gives `directory_` to each running node.
  void publish_directory();
  // Each call returns another account whose placement is that gateway.
  std::string choose_account(std::size_t gateway_index);

  std::shared_ptr<const Credentials> create_credentials(const PeerIdentity& identity) const;
  TestTerminal& start_logon(const LogonRequest& request);
  // Sets an override, so that the account logs on at gateway-0 unless choose_account() returned it.
  TestTerminal& log_on(const std::string& account,
                       const LogonParameters& parameters = kDefaultLogonParameters);
  // Expects the output since the last call.
  void expect_output(TestTerminal& terminal, std::string_view expected_output);
  // Moves all sessions of `node`.
  MoveProgress run_move(TestNode& node, const MovePolicy& policy = {});
  // Returns the operator's connection.
  TestTerminal& start_request(const TestNode& node, const ControlRequest::Body& request);
  // All three return the last reply.
  ControlReply::Body wait_for_reply(TestTerminal& client);
  ControlReply::Body send_request(const TestNode& node, const ControlRequest::Body& request);
  MoveProgress run_control_request(const TestNode& node, const ControlRequest::Body& request);

  // Throws after two minutes of virtual time.
  void run_until(const std::function<bool()>& condition, int line = __builtin_LINE());
  void run_for(Duration duration);

  TimePoint now_{1h};
  bool is_replicated_ = false;               // Otherwise the nodes have no log.
  std::size_t path_mtu_ = kMaxDatagramSize;  // Larger datagrams are lost.
  DirectoryState directory_;
  ServerSettings settings_;
  EndpointConfig server_endpoint_config_;
  EndpointConfig terminal_config_;
  ConnectOptions connect_options_;
  std::function<std::unique_ptr<Application>(ApplicationProbe&)> make_application_;
  std::function<void(const AuthenticationRequest&, Authenticator::Callback)> authenticate_;
  sim::EmbeddedControlPlane control_plane_{[this] { return now_; }};  // For replicated logs.
  std::list<TestNode> nodes_;
  std::list<TestTerminal> terminals_;

 private:
  struct Datagram {
    SocketAddress source;
    SocketAddress destination;
    Bytes bytes;
  };

  void authenticate_logon(const AuthenticationRequest& request, Callback callback) override {
    authenticate_(request, std::move(callback));
  }
  TestTerminal& connect_terminal(const TestNode& node, const EndpointConfig& config);
  // Advances to the next deadline, but not beyond `limit`.
  void run_step(TimePoint limit);
  void drive_endpoint(Endpoint& endpoint, const SocketAddress& address, bool is_cut_off,
                      const std::function<void()>& handle_events);

  CertifiedKey authority_ = create_authority("test", 1h);
  std::vector<Datagram> arriving_datagrams_;
  std::vector<Datagram> sent_datagrams_;
  int next_account_index_ = 0;
};

}  // namespace hst::server
