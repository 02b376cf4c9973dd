#include "log_group/log_locator.h"

namespace hst::replication {
namespace {

// Each may need a handshake. At this rate, a search of 640 nodes takes about 10 s.
constexpr std::size_t kLocationQueriesPerTick = 16;
// Longer than the interval at which a client repeats its query.
constexpr Duration kLocationSearchDuration = 2s;
constexpr Duration kLocationLifetime = 1min;

}  // namespace

const LogGroup* LogLocator::find_group(Incarnation log) const {
  const LogGroup* group = registry_.find_group(log);
  const auto location = locations_.find(log);
  if (location == locations_.end() || registry_.find_log(log)) return group;
  return group && group->version >= location->second.group.version ? group : &location->second.group;
}

const Secret* LogLocator::find_log_secret(Incarnation log) const {
  const auto location = locations_.find(log);
  return location == locations_.end() ? registry_.find_log_secret(log) : &location->second.log_secret;
}

void LogLocator::locate_log(Incarnation log, std::uint64_t group_version) {
  const LogGroup* group = find_group(log);
  if (registry_.find_log(log) || (group && group->version > group_version)) return;
  search_end_time_ = context_.schedule.get_time() + kLocationSearchDuration;
}

void LogLocator::handle_query(Peer& sender) {
  for (const auto& [id, log] : registry_.get_logs())
    context_.peers.send_message(sender, LocationReply{log.get_generation()});
}

void LogLocator::handle_reply(const LocationReply& reply) {
  const Generation& generation = reply.generation;
  Location& location = locations_[generation.log];
  if (generation.group_version < location.group.version) return;
  location = {generation.to_log_group(), generation.log_secret,
              context_.schedule.get_time() + kLocationLifetime};
}

void LogLocator::handle_reconnection(Peer& peer) {
  if (connecting_peers_.erase(&peer) > 0) send_query(peer);
}

void LogLocator::run_tick() {
  const TimePoint now = context_.schedule.get_time();
  std::erase_if(locations_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  if (now >= search_end_time_ || now < next_query_time_) return;
  next_query_time_ = now + Schedule::kTickInterval;
  const std::vector<LogNode>& nodes = context_.config.nodes;
  for (std::size_t count = 0; count < std::min(nodes.size(), kLocationQueriesPerTick); ++count) {
    const std::string& name = nodes[next_node_index_++ % nodes.size()].name;
    if (name != context_.config.node_name) send_query(context_.peers.get_peer(name));
  }
}

void LogLocator::send_query(Peer& peer) {
  if (!context_.peers.is_connected(peer)) {
    connecting_peers_.insert(&peer);
    context_.peers.monitor_peer(peer);
  } else {
    context_.peers.send_message(peer, LocationQuery{});
  }
}

}  // namespace hst::replication
