#include <gtest/gtest.h>

#include <set>

#include "hst/endpoint.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

struct LinkKeyTest : testing::Test {
  struct Node {
    Node(LinkKeyTest& test, const std::string& name)
        : credentials(test.create_credentials(name)),
          endpoint(
              {.credentials = credentials,
               .peer_key_filter = [this](const std::string& key) { return !revoked_keys.contains(key); }},
              test.now),
          party(credentials->get_identity(), endpoint.set_link_key_issuer(test.issuer)) {}

    void add_key(const LinkKeyParty& peer) {
      ASSERT_EQ(endpoint.add_link_keys(party.get_subject(), std::array{peer.issue_key(party)}), Status::kOk);
    }

    std::shared_ptr<const Credentials> credentials;
    std::set<std::string> revoked_keys;
    Endpoint endpoint;
    LinkKeyParty party;
  };

  std::shared_ptr<const Credentials> create_credentials(const std::string& name) const {
    const CertifiedKey key = issue_certificate(authority, {PeerRole::kServer, name}, 1h);
    return create_tls_credentials({authority.certificate_pem, key.certificate_pem, key.private_key_pem});
  }

  void exchange_datagrams(Node& sender, Node& receiver) {
    Bytes buffer(kMaxDatagramSize);
    for (const TimePoint end_time = now + 100ms; now < end_time; now += 1ms) {
      for (const auto& [from, to] : {std::pair{&sender, &receiver}, {&receiver, &sender}}) {
        from->endpoint.advance_time(now);
        while (const std::optional<Transmit> transmit = from->endpoint.poll_transmit(buffer))
          to->endpoint.handle_datagram(target.peer_address, ByteView{buffer}.first(transmit->size));
      }
    }
  }

  // Returns whether the link to `target` is open, when `receiver` gets its datagrams.
  bool open_link(Node& sender, Node& receiver) {
    sender.endpoint.open_peer_link(target);
    exchange_datagrams(sender, receiver);
    return sender.endpoint.get_peer_link_state(target) == PeerLinkState::kOpen;
  }
  static bool has_accepted_key(const Node& node) {
    return node.endpoint.get_statistics().pre_shared_keys_accepted > 0;
  }
  static std::string get_fingerprint(const Node& node) {
    return node.credentials->get_identity().key_fingerprint;
  }

  void SetUp() override { opener.add_key(acceptor.party); }

  const CertifiedKey authority = create_authority("authority", 1h);
  const PeerIdentity issuer = create_credentials("controller")->get_identity();
  const HandoffTarget target{"acceptor", parse_address("192.0.2.1:7000")};
  TimePoint now;
  Node opener{*this, "opener"};
  Node acceptor{*this, "acceptor"};
  Node thief{*this, "thief"};
};

TEST_F(LinkKeyTest, FirstContactUsesNoCertificate) {
  EXPECT_TRUE(open_link(opener, acceptor));
  EXPECT_TRUE(has_accepted_key(acceptor));
}

TEST_F(LinkKeyTest, StaleKeyFallsBackToCertificates) {
  acceptor.endpoint.set_link_key_issuer(issuer);
  EXPECT_TRUE(open_link(opener, acceptor));
  EXPECT_FALSE(has_accepted_key(acceptor));
}

TEST_F(LinkKeyTest, NewCertificateIsNotAffectedByTheRevocationOfTheOldOne) {
  opener.endpoint.set_credentials(create_credentials("opener"));
  opener.endpoint.set_link_key_issuer(issuer);
  opener.add_key(acceptor.party);
  acceptor.revoked_keys.insert(get_fingerprint(opener));
  EXPECT_TRUE(open_link(opener, acceptor));
}

TEST_F(LinkKeyTest, RevokedOpenerIsRejected) {
  acceptor.revoked_keys.insert(get_fingerprint(opener));
  EXPECT_FALSE(open_link(opener, acceptor));
}

TEST_F(LinkKeyTest, RevokedAcceptorIsRejected) {
  opener.revoked_keys.insert(get_fingerprint(acceptor));
  EXPECT_FALSE(open_link(opener, acceptor));
}

TEST_F(LinkKeyTest, KeyOfAnExpiredOpenerIsNotAccepted) {
  PeerIdentity identity = opener.credentials->get_identity();
  identity.expiry -= 30min;
  opener.party = LinkKeyParty(identity, {});
  opener.add_key(acceptor.party);
  acceptor.endpoint.close_expired_links(identity.expiry);
  EXPECT_TRUE(open_link(opener, acceptor));
  EXPECT_FALSE(has_accepted_key(acceptor));
}

TEST_F(LinkKeyTest, RevocationOfTheIssuerEndsItsLinksAndKeys) {
  ASSERT_TRUE(open_link(opener, acceptor));
  acceptor.revoked_keys.insert(issuer.key_fingerprint);
  acceptor.endpoint.apply_peer_filter();
  exchange_datagrams(opener, acceptor);
  EXPECT_EQ(opener.endpoint.get_peer_link_state(target), PeerLinkState::kClosed);
  EXPECT_TRUE(open_link(opener, acceptor));
  EXPECT_EQ(acceptor.endpoint.get_statistics().pre_shared_keys_accepted, 1);
}

TEST_F(LinkKeyTest, NodeCannotAnswerForAnother) { EXPECT_FALSE(open_link(opener, thief)); }

TEST_F(LinkKeyTest, NodeCannotUseItsKeyUnderAnotherName) {
  PeerIdentity forged_identity = thief.credentials->get_identity();
  forged_identity.name = "opener";
  ASSERT_EQ(thief.endpoint.add_link_keys(LinkKeyParty(forged_identity, {}).get_subject(),
                                         std::array{acceptor.party.issue_key(thief.party)}),
            Status::kOk);
  EXPECT_TRUE(open_link(thief, acceptor));
  EXPECT_FALSE(has_accepted_key(acceptor));
}

TEST_F(LinkKeyTest, MalformedKeysAreRefused) {
  EXPECT_EQ(opener.endpoint.add_link_keys(to_bytes("subject"), {}), Status::kInvalidArgument);
  EXPECT_EQ(opener.endpoint.add_link_keys(opener.party.get_subject(), std::array{Bytes(3)}),
            Status::kInvalidArgument);
}

}  // namespace
}  // namespace hst
