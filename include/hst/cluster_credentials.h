// The files in a cluster's credentials directory. Every function reads them anew and throws Error on failure.
#pragma once

#include <memory>
#include <vector>

#include "hst/cluster_file.h"
#include "hst/control.h"

namespace hst {

inline constexpr Duration kDefaultCertificateValidity = std::chrono::days{365};

// Whether the authority certificate exists. Without it, the cluster has never run.
bool has_credentials(const ClusterConfig& cluster);
// Creates the files that do not exist yet, and never replaces one.
void create_missing_credentials(const ClusterConfig& cluster,
                                Duration validity = kDefaultCertificateValidity);
// Issues new node, controller, operator and consumer certificates from the same authority. Status secrets
// stay.
void rotate_certificates(const ClusterConfig& cluster, Duration validity = kDefaultCertificateValidity);
// Signs with a key that verifiers already hold, so signers and verifiers may be one rotation apart.
void rotate_token_keys(const ClusterConfig& cluster);

// Also for a controller.
std::shared_ptr<const Credentials> load_node_credentials(const ClusterConfig& cluster, std::string_view name);
std::shared_ptr<const Credentials> load_operator_credentials(const ClusterConfig& cluster);
// The operator's if this process can read them, and otherwise the consumer's.
std::shared_ptr<const Credentials> load_feed_credentials(const ClusterConfig& cluster);
// Anonymous: needs only the authority certificate.
std::shared_ptr<const Credentials> load_terminal_credentials(const ClusterConfig& cluster);
// The files of the etcd that several controllers run. etcd admits every certificate of its authority, so that
// is not the cluster's.
std::filesystem::path get_etcd_authority_path(const ClusterConfig& cluster);
std::filesystem::path get_etcd_identity_path(const ClusterConfig& cluster, std::string_view controller_name);
// An edge's client certificate, with which it logs on for its terminals.
std::shared_ptr<const Credentials> load_edge_credentials(const ClusterConfig& cluster, std::string_view name);
// The certificate that an edge shows its terminals unless it has a certificate_file. Its authority is not the
// cluster's, so that it cannot pass for a node.
std::filesystem::path get_edge_authority_path(const ClusterConfig& cluster);
std::filesystem::path get_edge_server_identity_path(const ClusterConfig& cluster, std::string_view name);
// The first key seals resume tokens. Any of them opens one.
std::vector<Secret> load_resume_keys(const ClusterConfig& cluster);
Secret load_status_secret(const ClusterConfig& cluster, std::string_view name);
// Authenticates the records in the nodes' views. All controllers of a cluster have the same.
Secret load_record_secret(const ClusterConfig& cluster, std::string_view controller_name);
// The first key signs logon tokens. A token is valid under any of them.
std::vector<Secret> load_token_keys(const ClusterConfig& cluster);
// The identity provider's public keys, as PEM.
std::string load_jwt_keys(const ClusterConfig& cluster);
std::string issue_token(const ClusterConfig& cluster, std::string_view account, Duration validity);

}  // namespace hst
