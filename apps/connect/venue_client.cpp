#include "apps/connect/venue_client.h"

#include <algorithm>
#include <random>

#include "apps/venue/messages.h"
#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr std::chrono::seconds kFlushTimeout{1};

EndpointConfig create_endpoint_config(const ClusterConfig& cluster) {
  EndpointConfig config = cluster.settings.endpoint;
  config.credentials = load_terminal_credentials(cluster);
  config.send_buffer_size = std::max<std::size_t>(config.send_buffer_size, kMaxLogonRequestSize);
  return config;
}

void log_socket_warning(std::string_view text) { log_warning("socket warning", {{"details", text}}); }

}  // namespace

VenueClient::VenueClient(EventLoop& loop, const ClusterConfig& cluster, TokenSource get_token)
    : loop_(loop),
      cluster_(cluster),
      get_token_(std::move(get_token)),
      endpoint_(create_endpoint_config(cluster), read_clock()),
      driver_(loop, endpoint_,
              {.buffer_size = cluster.settings.socket_buffer_size, .warning_callback = log_socket_warning},
              [this](Event& event) { dispatch_event(event); }) {
  if (list_admission_nodes().empty())
    throw_invalid_input("{} lists no admission node", cluster.path.string());
  create_logon_request();  // Reports an invalid account or an unreadable file before the first connection.
}

std::vector<ClusterNode> VenueClient::list_admission_nodes() const {
  std::vector<ClusterNode> nodes = cluster_.get_nodes(NodeRole::kAdmission);
  std::ranges::shuffle(nodes, std::random_device{});
  return nodes;
}

Bytes VenueClient::create_logon_request() const {
  const std::string token = get_token_();
  Bytes request;
  venue::append_message(request, venue::LogonRequest{.token = token});
  return request;
}

void VenueClient::set_event_handler(ConnectionHandle handle, UdpDriver::EventHandler handler) {
  handlers_[handle] = std::move(handler);
}

void VenueClient::release_connection(ConnectionHandle handle) {
  handlers_.erase(handle);
  endpoint_.abort(handle, "the client no longer needs the connection");
}

void VenueClient::flush_packets() {
  const TimePoint deadline = read_clock() + kFlushTimeout;
  while (!endpoint_.is_quiescent() && read_clock() < deadline) loop_.run_once(deadline);
}

void VenueClient::dispatch_event(Event& event) {
  const auto entry = handlers_.find(event.handle);
  if (entry == handlers_.end()) return;
  const UdpDriver::EventHandler handler = entry->second;  // The handler may replace or remove itself.
  handler(event);
}

}  // namespace hst
