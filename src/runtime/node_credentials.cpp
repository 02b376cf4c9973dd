#include "runtime/node_credentials.h"

#include "hst/cluster_credentials.h"
#include "hst/token.h"

namespace hst::runtime {

NodeCredentials::NodeCredentials(const ClusterConfig& cluster, const ClusterNode& node)
    : token_keys(node.role == NodeRole::kAdmission ? load_token_keys(cluster) : std::vector<Secret>{}),
      tls(load_node_credentials(cluster, node.name)),
      certificate_expiry(load_certificate_expiry(cluster, node.name)) {}

void TokenAuthenticator::authenticate_logon(const AuthenticationRequest& request, Callback callback) {
  auto account = verify_token(credentials_.token_keys, request.token, std::chrono::system_clock::now());
  if (const auto* error = std::get_if<TokenError>(&account))
    return callback(Reason{ReasonCode::kUnauthorized, to_string(*error)});
  callback(Authenticated{std::get<std::string>(std::move(account))});
}

}  // namespace hst::runtime
