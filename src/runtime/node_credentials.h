#pragma once

#include "hst/authenticator.h"
#include "hst/cluster_file.h"
#include "runtime/jwt_verifier.h"

namespace hst::runtime {

// What SIGHUP reloads.
struct NodeCredentials {
  // Reads the credentials directory. Throws Error.
  NodeCredentials(const ClusterConfig& cluster, const ClusterNode& node);

  std::shared_ptr<const Credentials> tls;
  // An admission node has one of the two.
  std::vector<Secret> token_keys;
  std::optional<JwtVerifier> jwt_verifier;
};

class TokenAuthenticator final : public Authenticator {
 public:
  // `credentials` must outlive this object, and may change between calls.
  explicit TokenAuthenticator(const NodeCredentials& credentials) : credentials_(credentials) {}

  void authenticate_logon(const AuthenticationRequest& request, Callback callback) override;

 private:
  const NodeCredentials& credentials_;
};

}  // namespace hst::runtime
