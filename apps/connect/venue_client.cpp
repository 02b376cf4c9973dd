#include "apps/connect/venue_client.h"

#include <algorithm>
#include <random>

#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr std::chrono::seconds kFlushTimeout{1};

EndpointConfig create_endpoint_config(const ClusterConfig& cluster) {
  EndpointConfig config = cluster.settings.endpoint;
  config.credentials = load_terminal_credentials(cluster);
  config.send_buffer_size = std::max(config.send_buffer_size, kMaxLogonRequestSize);
  return config;
}

void log_socket_warning(std::string_view text) { log_warning("socket warning", {{"details", text}}); }

}  // namespace

VenueClient::VenueClient(EventLoop& loop, const ClusterConfig& cluster, LogonOptions logon_options,
                         TokenSource get_token)
    : loop_(loop),
      admission_nodes_(logon_options.servers.empty() ? cluster.get_nodes(NodeRole::kAdmission)
                                                     : std::vector<ClusterNode>{}),
      logon_options_(std::move(logon_options)),
      liveness_timeout_(cluster.settings.endpoint.liveness_timeout),
      get_token_(std::move(get_token)),
      endpoint_(create_endpoint_config(cluster), read_clock()),
      driver_(loop, client_,
              {.buffer_size = cluster.settings.socket_buffer_size, .warning_callback = log_socket_warning}) {
  if (admission_nodes_.empty() && logon_options_.servers.empty())
    throw_invalid_input("{} lists no admission node", cluster.path.string());
  addresses_.update_nodes(admission_nodes_);
  get_token_();  // Reports an invalid account or an unreadable file before the first connection.
}

std::vector<ServerAddress> VenueClient::list_servers() {
  if (admission_nodes_.empty()) return logon_options_.servers;
  addresses_.update_nodes(admission_nodes_);
  std::ranges::shuffle(admission_nodes_, std::random_device{});
  return list_public_addresses(admission_nodes_);
}

Connector VenueClient::start_logon(Connector::EventHandler handler) {
  logon_options_.servers = list_servers();
  if (logon_options_.servers.empty())
    throw Error(ErrorKind::kSystem, "cannot resolve the host name of any admission node");
  logon_options_.first_server_index = 0;
  logon_options_.token = get_token_();
  return {client_, logon_options_, read_clock(), std::move(handler)};
}

void VenueClient::flush_packets() {
  const TimePoint deadline = read_clock() + kFlushTimeout;
  while (!endpoint_.is_quiescent() && read_clock() < deadline) loop_.run_once(deadline);
}

}  // namespace hst
