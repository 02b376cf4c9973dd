#include "hst/cluster_credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>

#include "hst/token.h"
#include "support/errors.h"
#include "support/files.h"

namespace hst {
namespace {

using Path = std::filesystem::path;

constexpr std::chrono::days kAuthorityValidity{20 * 365};
constexpr const char* kAuthorityCertificateFile = "authority.pem";
constexpr const char* kAuthorityKeyFile = "authority.key";
constexpr const char* kTokenKeysFile = "token-keys";
constexpr const char* kRecordSecretExtension = ".record-secret";
constexpr const char* kResumeKeysFile = "edges/resume-keys";
constexpr const char* kRenewalHint =
    R"( ("hst init --rotate-certificates" renews certificates; for your own authority, see docs/operations/access.md))";

// A certificate and its key share one file, so that a rotation replaces both atomically.
Path get_identity_path(const ClusterConfig& cluster, const PeerIdentity& identity) {
  const bool has_edge_name = !identity.alternative_names.empty();
  const char* directory = has_edge_name ? "edges/clients" : identity.role == PeerRole::kServer ? "nodes" : "";
  return cluster.credentials_directory / directory / (identity.name + ".pem");
}

Path get_status_secret_path(const ClusterConfig& cluster, std::string_view name) {
  return cluster.credentials_directory / "nodes" / fmt::format("{}.status-secret", name);
}

Path get_record_secret_path(const ClusterConfig& cluster, std::string_view name) {
  return cluster.credentials_directory / "nodes" / std::string{name}.append(kRecordSecretExtension);
}

PeerIdentity get_operator_identity() { return {PeerRole::kClient, std::string{kOperatorName}}; }
PeerIdentity get_consumer_identity() { return {PeerRole::kClient, std::string{kConsumerName}}; }
PeerIdentity get_edge_identity(std::string_view name) {
  return {PeerRole::kClient, std::string{name}, {std::string{kEdgeName}}};
}

std::vector<std::string> list_server_names(const ClusterConfig& cluster) {
  std::vector<std::string> names;
  for (const std::vector<ClusterNode>* servers : {&cluster.nodes, &cluster.controllers}) {
    for (const ClusterNode& server : *servers) names.push_back(server.name);
  }
  return names;
}

std::vector<PeerIdentity> list_identities(const ClusterConfig& cluster) {
  std::vector<PeerIdentity> identities{get_operator_identity()};
  // A cluster works without these, so a machine that cannot issue them does not fail.
  if (exists(cluster.credentials_directory / kAuthorityKeyFile)) {
    identities.push_back(get_consumer_identity());
    for (const ClusterEdge& edge : cluster.edges) identities.push_back(get_edge_identity(edge.name));
  }
  for (const std::string& name : list_server_names(cluster)) identities.push_back({PeerRole::kServer, name});
  return identities;
}

std::string read_credential_file(const Path& path) {
  if (!std::filesystem::exists(path)) {
    throw_invalid_input(
        "{} does not exist; run \"hst init\" where the cluster's credentials are created, and copy it here",
        path.string());
  }
  return read_file(path, std::size_t{1} << 20);
}

Secret generate_secret() {
  Secret secret;
  fill_random(secret);
  return secret;
}

void write_secrets(const Path& path, const std::vector<Secret>& secrets) {
  std::string text;
  for (const Secret& secret : secrets) text += absl::BytesToHexString(std::string{to_text(secret)}) + '\n';
  write_file_atomically(path, text, kSecretFileMode);
}

std::vector<Secret> read_secrets(const Path& path) {
  const std::vector<std::string> lines =
      absl::StrSplit(read_credential_file(path), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty{});
  const auto is_valid = [](const std::string& line) {
    return line.size() == 2 * sizeof(Secret) && std::ranges::all_of(line, absl::ascii_isxdigit);
  };
  if (lines.empty() || !std::ranges::all_of(lines, is_valid)) {
    throw_invalid_input("{}: expected lines of {} hexadecimal digits", path.string(), 2 * sizeof(Secret));
  }
  std::vector<Secret> secrets;
  for (const std::string& line : lines)
    std::ranges::copy(absl::HexStringToBytes(line), secrets.emplace_back().begin());
  return secrets;
}

// A new controller gets the secret of any other, also of one that has left the cluster file.
void create_missing_record_secrets(const ClusterConfig& cluster) {
  std::vector<Secret> secrets{generate_secret()};
  for (const Path& path : std::filesystem::directory_iterator(cluster.credentials_directory / "nodes")) {
    if (path.extension() == kRecordSecretExtension) secrets = read_secrets(path);
  }
  for (const ClusterNode& controller : cluster.controllers) {
    if (const Path path = get_record_secret_path(cluster, controller.name); !exists(path))
      write_secrets(path, secrets);
  }
}

void create_missing_authority(const Path& directory, const std::string& name) {
  if (std::filesystem::create_directories(directory)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  }
  if (exists(directory / kAuthorityCertificateFile) || exists(directory / kAuthorityKeyFile)) return;
  const CertifiedKey authority = create_authority(name, kAuthorityValidity);
  write_file_atomically(directory / kAuthorityKeyFile, authority.private_key_pem, kSecretFileMode);
  write_file_atomically(directory / kAuthorityCertificateFile, authority.certificate_pem);
}

struct IdentityFile {
  PeerIdentity identity;
  Path path;
  Path authority_directory;
};

// Without its port, and without the brackets of an IPv6 address.
std::string get_host(const std::string& address) {
  const std::size_t bracket_size = address.starts_with('[') ? 1 : 0;
  return address.substr(bracket_size, address.rfind(':') - 2 * bracket_size);
}

std::vector<IdentityFile> list_identity_files(const ClusterConfig& cluster) {
  std::vector<IdentityFile> files;
  for (const PeerIdentity& identity : list_identities(cluster))
    files.push_back({identity, get_identity_path(cluster, identity), cluster.credentials_directory});
  const Path edge_directory = get_edge_authority_path(cluster).parent_path();
  for (const ClusterEdge& edge : cluster.edges) {
    if (!edge.certificate_file.empty() || !exists(edge_directory / kAuthorityKeyFile)) continue;
    PeerIdentity identity{PeerRole::kServer, edge.name, {get_host(edge.address)}};
    if (!has_host_name(edge.address) && parse_address(edge.address).is_loopback())
      identity.alternative_names.emplace_back("localhost");
    files.push_back({identity, get_edge_server_identity_path(cluster, edge.name), edge_directory});
  }
  if (!cluster.runs_etcd_members()) return files;
  for (const ClusterNode& controller : cluster.controllers) {
    files.push_back(
        {{PeerRole::kServer, controller.name, {get_host(controller.format_address(AddressKind::kControl))}},
         get_etcd_identity_path(cluster, controller.name),
         get_etcd_authority_path(cluster).parent_path()});
  }
  return files;
}

std::vector<Path> list_token_key_files(const ClusterConfig& cluster) {
  std::vector<Path> paths{cluster.credentials_directory / kTokenKeysFile};
  if (!cluster.edges.empty()) paths.push_back(cluster.credentials_directory / kResumeKeysFile);
  return paths;
}

void write_identity(const IdentityFile& file, Duration validity) {
  const Path authority_key_path = file.authority_directory / kAuthorityKeyFile;
  if (!exists(authority_key_path)) {
    throw_invalid_input(
        "cannot issue {} without {}; run this command on the machine that has that key, or get the "
        "certificate from your own authority",
        file.path.string(), authority_key_path.string());
  }
  const CertifiedKey authority{read_credential_file(file.authority_directory / kAuthorityCertificateFile),
                               read_file(authority_key_path)};
  const CertifiedKey key =
      issue_certificate(authority, file.identity, std::chrono::ceil<std::chrono::seconds>(validity));
  write_file_atomically(file.path, key.certificate_pem + key.private_key_pem, kSecretFileMode);
}

std::shared_ptr<const Credentials> load_credentials(const ClusterConfig& cluster,
                                                    const PeerIdentity& identity) {
  Path path = cluster.credentials_directory / kAuthorityCertificateFile;
  TlsConfig config{.authority_pem = read_credential_file(path),
                   .key_exchange_group = cluster.settings.key_exchange_group};
  if (identity.role != PeerRole::kAnonymous) {
    load_credentials(cluster,
                     {.role = PeerRole::kAnonymous});  // Reports an invalid authority by its own path.
    path = get_identity_path(cluster, identity);
    config.certificate_pem = config.private_key_pem = read_credential_file(path);
  }
  try {
    return create_tls_credentials(config);
  } catch (const Error& error) {
    const bool is_renewable =
        error.get_kind() == ErrorKind::kCredentials && identity.role != PeerRole::kAnonymous;
    throw Error(error.get_kind(),
                fmt::format("{}: {}{}", path.string(), error.what(), is_renewable ? kRenewalHint : ""));
  }
}

}  // namespace

bool has_credentials(const ClusterConfig& cluster) {
  // The authority may be about to be replaced.
  return exists(cluster.credentials_directory / kAuthorityCertificateFile) ||
         exists(cluster.credentials_directory / "nodes");
}

void create_missing_credentials(const ClusterConfig& cluster, Duration validity) {
  create_missing_authority(cluster.credentials_directory, "HST cluster authority");
  if (cluster.runs_etcd_members())
    create_missing_authority(get_etcd_authority_path(cluster).parent_path(), "HST etcd authority");
  if (!cluster.edges.empty() && exists(cluster.credentials_directory / kAuthorityKeyFile))
    create_missing_authority(get_edge_authority_path(cluster).parent_path(), "HST edge authority");
  for (const IdentityFile& file : list_identity_files(cluster)) {
    if (!exists(file.path)) write_identity(file, validity);
  }
  for (const std::string& name : list_server_names(cluster)) {
    const Path path = get_status_secret_path(cluster, name);
    if (!exists(path)) write_secrets(path, {generate_secret()});
  }
  if (!cluster.controllers.empty()) create_missing_record_secrets(cluster);
  for (const Path& path : list_token_key_files(cluster)) {
    if (!exists(path)) write_secrets(path, {generate_secret(), generate_secret()});
  }
}

void rotate_certificates(const ClusterConfig& cluster, Duration validity) {
  for (const IdentityFile& file : list_identity_files(cluster)) write_identity(file, validity);
}

// The file lists the current, the next and the previous key.
void rotate_token_keys(const ClusterConfig& cluster) {
  for (const Path& path : list_token_key_files(cluster)) {
    const std::vector<Secret> keys = read_secrets(path);
    write_secrets(path, {keys.size() > 1 ? keys[1] : generate_secret(), generate_secret(), keys[0]});
  }
}

std::shared_ptr<const Credentials> load_node_credentials(const ClusterConfig& cluster,
                                                         std::string_view name) {
  const PeerIdentity expected{PeerRole::kServer, std::string{name}};
  auto credentials = load_credentials(cluster, expected);
  if (const PeerIdentity identity = credentials->get_identity();
      identity.role != expected.role || !identity.has_name(name)) {
    throw Error(ErrorKind::kCredentials, fmt::format("{}: the certificate must have the extended key usage "
                                                     "serverAuth, and {:?} as its common name or an "
                                                     "alternative name",
                                                     get_identity_path(cluster, expected).string(), name));
  }
  // A peer attributes a link to the first member that the certificate names.
  const std::vector<std::string> server_names = list_server_names(cluster);
  for (const std::string& other_name : credentials->get_identity().get_names()) {
    if (other_name == name || std::ranges::count(server_names, other_name) == 0) continue;
    throw Error(ErrorKind::kCredentials,
                fmt::format("{}: the certificate of {:?} also names the node {:?}; issue one for each node",
                            get_identity_path(cluster, expected).string(), name, other_name));
  }
  return credentials;
}

std::shared_ptr<const Credentials> load_operator_credentials(const ClusterConfig& cluster) {
  auto credentials = load_credentials(cluster, get_operator_identity());
  if (const PeerIdentity identity = credentials->get_identity();
      !is_operator(identity, cluster.settings.server)) {
    throw_invalid_input("{}: {:?} is not an operator; {}",
                        get_identity_path(cluster, get_operator_identity()).string(), identity.name,
                        identity.role == PeerRole::kServer
                            ? "use a certificate without the extended key usage serverAuth"
                            : "add that name to [node] operators, and restart the nodes");
  }
  return credentials;
}

std::shared_ptr<const Credentials> load_feed_credentials(const ClusterConfig& cluster) {
  const bool has_operator_file =
      ::access(get_identity_path(cluster, get_operator_identity()).c_str(), R_OK) == 0;
  const PeerIdentity file_identity = has_operator_file ? get_operator_identity() : get_consumer_identity();
  auto credentials = load_credentials(cluster, file_identity);
  if (const PeerIdentity identity = credentials->get_identity();
      !may_read_feed(identity, cluster.settings.server)) {
    throw_invalid_input(
        "{}: {:?} is not an operator or a consumer; use a certificate without the extended key "
        "usage serverAuth, add its name to [node] consumers, and restart the nodes",
        get_identity_path(cluster, file_identity).string(), identity.name);
  }
  return credentials;
}

std::shared_ptr<const Credentials> load_terminal_credentials(const ClusterConfig& cluster) {
  return load_credentials(cluster, {});
}

Path get_etcd_authority_path(const ClusterConfig& cluster) {
  return cluster.credentials_directory / "etcd" / kAuthorityCertificateFile;
}

Path get_etcd_identity_path(const ClusterConfig& cluster, std::string_view controller_name) {
  return cluster.credentials_directory / "etcd" / "members" / fmt::format("{}.pem", controller_name);
}

std::shared_ptr<const Credentials> load_edge_credentials(const ClusterConfig& cluster,
                                                         std::string_view name) {
  auto credentials = load_credentials(cluster, get_edge_identity(name));
  if (!is_edge(credentials->get_identity(), cluster.settings.server)) {
    throw_invalid_input(
        "{}: the certificate is not an edge's; use one without the extended key usage serverAuth, add its "
        "name "
        "to [node] edges, and restart the admission nodes",
        get_identity_path(cluster, get_edge_identity(name)).string());
  }
  return credentials;
}

Path get_edge_authority_path(const ClusterConfig& cluster) {
  return cluster.credentials_directory / "edges" / kAuthorityCertificateFile;
}

Path get_edge_server_identity_path(const ClusterConfig& cluster, std::string_view name) {
  return cluster.credentials_directory / "edges" / "servers" / fmt::format("{}.pem", name);
}

std::vector<Secret> load_resume_keys(const ClusterConfig& cluster) {
  return read_secrets(cluster.credentials_directory / kResumeKeysFile);
}

Secret load_status_secret(const ClusterConfig& cluster, std::string_view name) {
  return read_secrets(get_status_secret_path(cluster, name)).front();
}

Secret load_record_secret(const ClusterConfig& cluster, std::string_view controller_name) {
  return read_secrets(get_record_secret_path(cluster, controller_name)).front();
}

std::vector<Secret> load_token_keys(const ClusterConfig& cluster) {
  return read_secrets(cluster.credentials_directory / kTokenKeysFile);
}

std::string load_jwt_keys(const ClusterConfig& cluster) {
  return read_file(cluster.credentials_directory / "jwt-keys.pem");
}

std::string issue_token(const ClusterConfig& cluster, std::string_view account, Duration validity) {
  if (cluster.settings.jwt)
    throw_invalid_input("{} sets [node.jwt]; use a token from the identity provider", cluster.path.string());
  return sign_token(load_token_keys(cluster).front(), account, std::chrono::system_clock::now() + validity);
}

}  // namespace hst
