#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class EdgeLogonTest : public ServerFixture {
 protected:
  EdgeLogonTest() {
    authenticate_ = [this](const AuthenticationRequest& request, const auto& callback) {
      requests_.push_back(request);
      callback(Authenticated{request.token});
    };
    start_cluster(1);
  }

  void use_certificate(const std::string& name) {
    terminal_config_.credentials = create_credentials({PeerRole::kClient, name});
  }

  const SocketAddress client_address_ = parse_address("192.0.2.7:4321");
  std::vector<AuthenticationRequest> requests_;
};

TEST_F(EdgeLogonTest, OnlyAnEdgesCertificateMayAssertAnAddressOrAnAccount) {
  for (const bool has_certificate : {false, true}) {
    if (has_certificate) use_certificate("trader");
    for (const auto kind :
         {EdgeLogon::Kind::kToken, EdgeLogon::Kind::kVerification, EdgeLogon::Kind::kAccount}) {
      TestTerminal& terminal = start_logon({.token = "alice", .edge = EdgeLogon{kind, client_address_}});
      run_until([&] { return terminal.closed.has_value(); });
      EXPECT_EQ(terminal.closed->reason_code, ReasonCode::kWrongRole);
    }
  }
  EXPECT_TRUE(requests_.empty());
}

TEST_F(EdgeLogonTest, TheAuthenticatorSeesTheTerminalInsteadOfTheEdge) {
  use_certificate("edge");
  start_logon({.token = "alice", .edge = EdgeLogon{.client_address = client_address_}});
  run_until([&] { return !get_gateway(0).server->find_sessions("alice").empty(); });
  ASSERT_EQ(requests_.size(), 1);
  EXPECT_EQ(requests_[0].client_address, client_address_);
  EXPECT_EQ(requests_[0].client_identity.role, PeerRole::kAnonymous);
}

TEST_F(EdgeLogonTest, AVerificationStartsNoSessionAndAllowsAnother) {
  use_certificate("edge");
  const EdgeLogon verification{EdgeLogon::Kind::kVerification, client_address_};
  TestTerminal& terminal = start_logon({.token = "alice", .edge = verification});
  run_until([&] { return terminal.is_logged_on; });
  Bytes request;
  append_logon_request(request, {.token = "bob", .edge = verification});
  terminal.write_text(to_text(request));
  Bytes expected_reply;
  append_logon_reply(expected_reply, {.account_digest = compute_account_digest("bob")});
  expect_output(terminal, to_text(expected_reply));
  EXPECT_TRUE(get_gateway(0).server->get_sessions().empty());
}

}  // namespace
}  // namespace hst::server
