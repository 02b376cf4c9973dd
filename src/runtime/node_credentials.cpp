#include "runtime/node_credentials.h"

#include "hst/cluster_credentials.h"
#include "hst/token.h"

namespace hst::runtime {

NodeCredentials::NodeCredentials(const ClusterConfig& cluster, const ClusterNode& node)
    : tls(load_node_credentials(cluster, node.name)) {
  if (node.role != NodeRole::kAdmission) return;
  if (cluster.settings.jwt) {
    jwt_verifier.emplace(*cluster.settings.jwt, load_jwt_keys(cluster));
  } else {
    token_keys = load_token_keys(cluster);
  }
}

void TokenAuthenticator::authenticate_logon(const AuthenticationRequest& request, Callback callback) {
  const auto now = std::chrono::system_clock::now();
  if (credentials_.jwt_verifier) return callback(credentials_.jwt_verifier->verify_token(request.token, now));
  auto account = verify_token(credentials_.token_keys, request.token, now);
  if (const auto* error = std::get_if<TokenError>(&account))
    return callback(Reason{ReasonCode::kUnauthorized, to_string(*error)});
  callback(Authenticated{std::get<std::string>(std::move(account))});
}

}  // namespace hst::runtime
