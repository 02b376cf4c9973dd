#include "apps/cluster/init_command.h"

#include "apps/cluster/cluster_options.h"
#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/node_range.h"
#include "support/port_reservation.h"

namespace hst {
namespace {

constexpr std::uint64_t kDefaultBasePort = 7000;
constexpr std::uint64_t kMaxPort = 65'535;

struct InitOptions {
  ClusterOptions cluster;
  std::vector<std::string> hosts;
  std::optional<std::uint64_t> base_port;
  Duration certificate_validity = kDefaultCertificateValidity;
  bool should_rotate_certificates = false;
  bool should_rotate_token_key = false;
};

// Assigns nodes to the hosts in turn, with consecutive ports on each host.
std::string get_node_address(const std::vector<std::string>& hosts, std::uint64_t base_port,
                             std::size_t node_index) {
  const std::string& host = hosts[node_index % hosts.size()];
  const std::uint64_t port = base_port + node_index / hosts.size();
  if (port == 0 || port > kMaxPort) {
    throw_invalid_input("--base-port {} gives port {}, which is not from 1 to {}", base_port, port, kMaxPort);
  }
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

int run_init(const InitOptions& options) {
  std::vector<std::string> hosts = expand_node_ranges(options.hosts);
  if (hosts.empty() && options.base_port) hosts = {"127.0.0.1"};
  if (options.certificate_validity == Duration::zero())
    throw_invalid_input("--certificate-validity must be positive");
  const std::string path = options.cluster.get_cluster_path();
  if (std::filesystem::exists(path)) {
    if (!hosts.empty())
      throw_invalid_input("--hosts and --base-port cannot change the existing {}; edit that file", path);
  } else if (options.should_rotate_certificates || options.should_rotate_token_key) {
    throw_invalid_input("cannot rotate credentials: {} does not exist", path);
  }

  PortReservation ports;
  std::size_t node_count = 0;
  const auto make_node = [&](NodeRole role, std::size_t index) {
    if (hosts.empty()) return make_node_with_metrics(role, index, ports.reserve_address());
    const std::string address =
        get_node_address(hosts, options.base_port.value_or(kDefaultBasePort), node_count++);
    const std::vector<SocketAddress> addresses = resolve_addresses(address);
    ClusterNode node = make_node_with_metrics(role, index, addresses.front());
    if (!has_host_name(address)) return node;
    for (const auto kind :
         {AddressKind::kControl, AddressKind::kListen, AddressKind::kPublic, AddressKind::kPeer})
      node.set_named_address(kind, {address, addresses});
    return node;
  };
  const ClusterConfig cluster = options.cluster.load_or_create_cluster(make_node, ports);
  initialize_cluster(cluster, options.certificate_validity);
  if (options.should_rotate_certificates) rotate_certificates(cluster, options.certificate_validity);
  if (options.should_rotate_token_key) rotate_token_keys(cluster);
  fmt::print("cluster file: {} ({} nodes)\ncredentials:  {}\n", cluster.path.string(), cluster.nodes.size(),
             cluster.credentials_directory.string());
  return kExitSuccess;
}

}  // namespace

Command make_init_command() {
  const auto options = std::make_shared<InitOptions>();
  return {
      .name = "init",
      .summary = "Create a cluster file and credentials, or rotate credentials",
      .details =
          "Existing files are kept: after adding a node to cluster.toml, run it again to issue the node's\n"
          "credentials, and then \"hst ctl publish\". A cluster file without a controller gains one.\n"
          "A new file with three or more --hosts gets three, whose hosts need the program etcd.\n"
          "After a rotation, copy the credentials to the hosts and send each node SIGHUP.\n\n"
          "Example:\n  hst init --directory venue --hosts '192.0.2.[1-4]' --admissions 2 --gateways 14",
      .options = options->cluster.bind_options(
          {{"--hosts", &options->hosts, "Host names or addresses, as a list or range (default: loopback)"},
           {"--base-port", &options->base_port,
            "First port on each host (default 7000; without --hosts, free ports)"},
           {"--certificate-validity", &options->certificate_validity, "Validity of new certificates"},
           {"--rotate-certificates", &options->should_rotate_certificates,
            "Replace the node and operator certificates"},
           {"--rotate-token-key", &options->should_rotate_token_key,
            "Use the next keys for logon and resume tokens"}}),
      .run = [options] { return run_init(*options); }};
}

}  // namespace hst
