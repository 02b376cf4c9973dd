#include "crypto/handshake.h"

#include <gmock/gmock.h>

#include <thread>

#include "crypto/certificate.h"
#include "crypto/tls_handshake.h"
#include "hst/error.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Exchange {
  Handshake::Progress client;
  Handshake::Progress server;
  std::vector<std::size_t> flight_sizes;
};

// Delivers each flight in chunks of `chunk_size` until neither side has output.
Exchange run_exchange(Handshake& client, Handshake& server, std::size_t chunk_size = 4096) {
  Exchange exchange;
  Bytes flight;
  exchange.client = client.advance({}, flight);
  for (bool is_to_server = true; !flight.empty(); is_to_server = !is_to_server) {
    exchange.flight_sizes.push_back(flight.size());
    Handshake::Progress& progress = is_to_server ? exchange.server : exchange.client;
    Bytes response;
    for (ByteView input = flight;
         !input.empty() && std::holds_alternative<Handshake::Incomplete>(progress);) {
      const ByteView chunk = input.first(std::min(chunk_size, input.size()));
      progress = (is_to_server ? server : client).advance(chunk, response);
      input = input.subspan(chunk.size());
    }
    flight = std::move(response);
  }
  return exchange;
}

Exchange run_exchange(const TlsConfig& client, const TlsConfig& server, const std::string& server_name = "",
                      std::size_t chunk_size = 4096) {
  // The handshakes outlive their credentials, as they do after Endpoint::set_credentials.
  const auto client_handshake = create_tls_credentials(client)->create_client_handshake(server_name);
  const auto server_handshake = create_tls_credentials(server)->create_server_handshake();
  return run_exchange(*client_handshake, *server_handshake, chunk_size);
}

const Handshake::Complete& get_result(const Handshake::Progress& progress) {
  return std::get<Handshake::Complete>(progress);
}
std::string get_failure(const Handshake::Progress& progress) {
  return std::get<Handshake::Failed>(progress).reason;
}

// Loads a certificate that create_tls_credentials would refuse.
OpenSslPointer<SSL_CTX> create_unchecked_context(const TlsConfig& config) {
  auto context = create_tls_context("X25519");
  X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()),
                      sk_X509_value(parse_certificates(config.authority_pem, "authority").get(), 0));
  SSL_CTX_use_cert_and_key(context.get(),
                           sk_X509_value(parse_certificates(config.certificate_pem, "certificate").get(), 0),
                           parse_private_key(config.private_key_pem, "key").get(), nullptr, 1);
  return context;
}

TlsConfig create_config(const CertifiedKey& authority, const PeerIdentity& identity,
                        std::chrono::seconds validity = 1h) {
  const CertifiedKey issued = issue_certificate(authority, identity, validity);
  return {authority.certificate_pem, issued.certificate_pem, issued.private_key_pem};
}

struct HandshakeTest : testing::Test {
  CertifiedKey authority = create_authority("authority", 1h);
  TlsConfig anonymous{.authority_pem = authority.certificate_pem};
  TlsConfig client = create_config(authority, {PeerRole::kClient, "operator"});
  TlsConfig server = create_config(authority, {PeerRole::kServer, "gateway-0"});
  TlsConfig expired = create_config(authority, {PeerRole::kServer, "gateway-0"}, -1min);
  TlsConfig roleless{authority.certificate_pem, authority.certificate_pem, authority.private_key_pem};
  TlsConfig foreign = create_config(create_authority("authority", 1h), {PeerRole::kServer, "gateway-0"});
};

TEST_F(HandshakeTest, BothSidesLearnTheSecretAndThePeerIdentity) {
  const std::pair<TlsConfig, PeerIdentity> test_cases[] = {{anonymous, {PeerRole::kAnonymous, ""}},
                                                           {client, {PeerRole::kClient, "operator"}},
                                                           {server, {PeerRole::kServer, "gateway-0"}}};
  for (const auto& [config, expected] : test_cases) {
    for (const std::size_t chunk_size : {1, 4096}) {
      SCOPED_TRACE(expected.name);
      const Exchange exchange = run_exchange(config, server, "gateway-0", chunk_size);
      EXPECT_EQ(get_result(exchange.client).secret, get_result(exchange.server).secret);
      EXPECT_THAT(get_result(exchange.client).peer,
                  testing::FieldsAre(PeerRole::kServer, "gateway-0", testing::IsEmpty(), testing::_,
                                     testing::SizeIs(1), create_tls_credentials(server)->get_expiry()));
      EXPECT_THAT(get_result(exchange.server).peer,
                  testing::FieldsAre(expected.role, expected.name, testing::IsEmpty(), testing::_, testing::_,
                                     testing::_));
      EXPECT_THAT(create_tls_credentials(config)->get_identity(),
                  testing::FieldsAre(expected.role, expected.name, testing::IsEmpty(), testing::_, testing::_,
                                     testing::_));
    }
  }
}

// The client offers `client_secret` for the server "member", which finds `server_secret`.
Exchange run_key_exchange(const TlsConfig& client, const TlsConfig& server, const Secret& client_secret,
                          const std::optional<Secret>& server_secret) {
  const auto client_handshake = create_tls_credentials(client)->create_client_handshake("");
  const auto server_handshake = create_tls_credentials(server)->create_server_handshake();
  client_handshake->set_key_source(
      [&](ByteView) { return PreSharedKey{{7}, client_secret, {PeerRole::kServer, "member"}}; });
  server_handshake->set_key_source([&](ByteView label) {
    EXPECT_THAT(label, testing::ElementsAre(7));
    return server_secret ? std::optional(PreSharedKey{.secret = *server_secret}) : std::nullopt;
  });
  return run_exchange(*client_handshake, *server_handshake);
}

TEST_F(HandshakeTest, PreSharedKeyReplacesTheCertificateAndTheKeyExchange) {
  const Exchange exchange = run_key_exchange(anonymous, server, Secret{1}, Secret{1});
  EXPECT_TRUE(get_result(exchange.server).has_used_pre_shared_key);
  EXPECT_EQ(get_result(exchange.client).peer.name, "member");
  EXPECT_EQ(get_result(exchange.client).secret, get_result(exchange.server).secret);
  EXPECT_NE(get_result(exchange.client).secret,
            get_result(run_key_exchange(anonymous, server, Secret{1}, Secret{1}).client).secret);
  // A key share would add 40 bytes.
  EXPECT_EQ(exchange.flight_sizes.at(1), 147);
}

TEST_F(HandshakeTest, ServerWithoutThePreSharedKeyPresentsItsCertificate) {
  const Exchange exchange = run_key_exchange(anonymous, server, Secret{1}, std::nullopt);
  EXPECT_FALSE(get_result(exchange.client).has_used_pre_shared_key);
  EXPECT_EQ(get_result(exchange.client).peer.name, "gateway-0");
  EXPECT_EQ(exchange.flight_sizes.size(), 3);
  EXPECT_THAT(get_failure(run_key_exchange(anonymous, foreign, Secret{1}, std::nullopt).client),
              HasSubstr("certificate was rejected"));
}

TEST_F(HandshakeTest, DifferentPreSharedKeysFail) {
  EXPECT_THAT(get_failure(run_key_exchange(anonymous, server, Secret{1}, Secret{2}).server),
              HasSubstr("binder"));
}

TEST_F(HandshakeTest, ClientWithRevokedKeysOffersNoKeyForAnUnknownCertificate) {
  const auto revoked_keys = std::make_shared<std::set<std::string>>(
      std::set{read_certificate_identity(server.certificate_pem).key_fingerprint});
  const auto context = create_unchecked_context(client);
  const auto client_handshake = create_tls_client_handshake(*context, "", revoked_keys);
  const auto server_handshake = create_tls_credentials(server)->create_server_handshake();
  for (Handshake* handshake : {client_handshake.get(), server_handshake.get()})
    handshake->set_key_source(
        [](ByteView) { return PreSharedKey{{7}, Secret{1}, {PeerRole::kServer, "gateway-0"}}; });
  EXPECT_THAT(get_failure(run_exchange(*client_handshake, *server_handshake).client), HasSubstr("revoked"));
}

TEST_F(HandshakeTest, EachHandshakeHasItsOwnSecret) {
  EXPECT_NE(get_result(run_exchange(anonymous, server).client).secret,
            get_result(run_exchange(anonymous, server).client).secret);
}

TEST_F(HandshakeTest, ThreeFlightsFitOneDatagramEachWithTheLongestNames) {
  const std::string name(64, 'n');
  const TlsConfig config =
      create_config(create_authority(std::string(64, 'a'), 1h), {PeerRole::kServer, name});
  EXPECT_THAT(run_exchange(config, config, name).flight_sizes,
              testing::ElementsAre(testing::Lt(200), testing::Lt(1100), testing::Lt(1100)));
}

TEST_F(HandshakeTest, ClientRejectsTheWrongServer) {
  struct TestCase {
    const char* name;
    TlsConfig server;
    const char* server_name;
    const char* expected_reason;
  };
  const TestCase test_cases[] = {
      {"client certificate", client, "", "purpose"},
      {"client certificate with the expected name", client, "operator", "purpose"},
      {"authority certificate", roleless, "", "certificate was rejected"},
      {"other name", server, "gateway-1", "\"gateway-0\", expected \"gateway-1\""},
      {"other authority", foreign, "gateway-0", "issuer"},
      {"expired certificate", expired, "gateway-0", "expired"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const Exchange exchange =
        run_exchange(*create_tls_credentials(anonymous)->create_client_handshake(test_case.server_name),
                     *create_tls_server_handshake(*create_unchecked_context(test_case.server)));
    EXPECT_THAT(get_failure(exchange.client), HasSubstr(test_case.expected_reason));
    EXPECT_THAT(get_failure(exchange.server), HasSubstr("TLS handshake failed"));
  }
}

TEST_F(HandshakeTest, ServerRejectsAnInvalidClientCertificate) {
  foreign.authority_pem = authority.certificate_pem;
  for (const TlsConfig& config : {expired, foreign, roleless}) {
    const Exchange exchange =
        run_exchange(*create_tls_client_handshake(*create_unchecked_context(config), ""),
                     *create_tls_credentials(server)->create_server_handshake());
    EXPECT_THAT(get_failure(exchange.server), HasSubstr("the client's certificate was rejected"));
  }
}

TEST_F(HandshakeTest, TwoAuthoritiesWithOneNameAreTrustedDuringARotation) {
  server.authority_pem = foreign.authority_pem += authority.certificate_pem;
  EXPECT_EQ(get_result(run_exchange(server, foreign).server).peer.role, PeerRole::kServer);
  EXPECT_EQ(get_result(run_exchange(foreign, server).server).peer.role, PeerRole::kServer);
}

TEST_F(HandshakeTest, MalformedInputFailsOnlyItsOwnHandshake) {
  const auto credentials = create_tls_credentials(server);
  Bytes output;
  EXPECT_THAT(get_failure(credentials->create_server_handshake()->advance(Bytes(100, 7), output)),
              HasSubstr("TLS"));
  const Exchange exchange =
      run_exchange(*credentials->create_client_handshake(""), *credentials->create_server_handshake());
  EXPECT_EQ(get_result(exchange.client).secret, get_result(exchange.server).secret);
}

TEST_F(HandshakeTest, PartiesThatPreferDifferentKeyExchangeGroupsConnect) {
  const char* groups[] = {"X25519", "prime256v1", "P-384", "X25519:P-256", "ffdhe2048", "secp256k1"};
  for (const char* client_group : groups) {
    for (const char* server_group : groups) {
      SCOPED_TRACE(std::string{client_group} + " to " + server_group);
      anonymous.key_exchange_group = client_group;
      server.key_exchange_group = server_group;
      const Exchange exchange = run_exchange(anonymous, server);
      EXPECT_EQ(get_result(exchange.client).secret, get_result(exchange.server).secret);
    }
  }
}

TEST_F(HandshakeTest, ThreadsShareCredentials) {
  const auto credentials = create_tls_credentials(server);
  const auto run_handshakes = [&] {
    for (int index = 0; index < 20; ++index) {
      const Exchange exchange =
          run_exchange(*credentials->create_client_handshake(""), *credentials->create_server_handshake());
      EXPECT_EQ(get_result(exchange.client).secret, get_result(exchange.server).secret);
    }
  };
  const std::jthread thread(run_handshakes);
  run_handshakes();
}

TEST_F(HandshakeTest, InvalidConfigNamesTheCause) {
  const std::string& trusted = authority.certificate_pem;
  const std::pair<TlsConfig, const char*> test_cases[] = {
      {{}, "authority_pem"},
      {{trusted + trusted.substr(0, 200)}, "authority_pem"},
      {{trusted, "text", server.private_key_pem}, "certificate_pem"},
      {{trusted, server.certificate_pem, ""}, "private_key_pem"},
      {{trusted, server.certificate_pem, client.private_key_pem}, "mismatch"},
      {{trusted, foreign.certificate_pem, foreign.private_key_pem}, "issuer"},
      {{trusted, "", "", "X0"}, "key_exchange_group=\"X0\""},
      {expired, "expired"},
      {roleless, "extended key usage"},
  };
  for (const auto& test_case : test_cases) {
    EXPECT_THAT([&] { create_tls_credentials(test_case.first); },
                ThrowsMessage<Error>(HasSubstr(test_case.second)));
  }
}

TEST_F(HandshakeTest, IssuingRequiresARoleAndAValidName) {
  EXPECT_THROW(issue_certificate(authority, {PeerRole::kAnonymous, "name"}, 1h), Error);
  EXPECT_THROW(issue_certificate(authority, {PeerRole::kClient, ""}, 1h), Error);
  EXPECT_THROW(issue_certificate(authority, {PeerRole::kClient, std::string(65, 'n')}, 1h), Error);
  EXPECT_THROW(
      issue_certificate({authority.certificate_pem, server.private_key_pem}, {PeerRole::kClient, "name"}, 1h),
      Error);
}

TEST_F(HandshakeTest, StatusSecretDependsOnTheKeyAndNotOnItsTextEncoding) {
  const Secret expected = create_tls_credentials(server)->derive_status_secret();
  for (std::string* pem : {&server.authority_pem, &server.certificate_pem, &server.private_key_pem}) {
    std::string windows_text = "\xef\xbb\xbf";
    for (const char character : *pem) windows_text += character == '\n' ? "\r\n" : std::string(1, character);
    *pem = windows_text + "\r\n";
  }
  EXPECT_EQ(create_tls_credentials(server)->derive_status_secret(), expected);
  EXPECT_NE(create_tls_credentials(client)->derive_status_secret(), expected);
}

}  // namespace
}  // namespace hst
