// Pre-shared keys for peer links, with which a first contact needs no public-key operation
// (docs/internals/wire-format.md, "Pre-shared keys").
#pragma once

#include <array>

#include "hst/credentials.h"

namespace hst {

// Lets its holder issue keys that the endpoint which created it accepts.
struct IssuerSecret {
  std::array<std::uint8_t, 8> id{};
  Secret secret{};
};

// What an issuer knows about one endpoint.
class LinkKeyParty {
 public:
  // `identity` is that of the verified certificate with which the endpoint has presented `secret`.
  LinkKeyParty(const PeerIdentity& identity, const IssuerSecret& secret);

  // For Endpoint::add_link_keys() of this party: how the other parties will see it.
  const Bytes& get_subject() const { return subject_; }
  // For Endpoint::add_link_keys() of `opener`: the key of its links to this party.
  Bytes issue_key(const LinkKeyParty& opener) const;

 private:
  Bytes subject_;
  IssuerSecret secret_;
};

}  // namespace hst
