// Finds the present members of a log for a client that knows only former ones.
#pragma once

#include <set>

#include "log_group/log_registry.h"

namespace hst::replication {

// A node cannot authenticate a query before it has the log's secret. It therefore asks other nodes for all
// their logs, at a fixed rate, so that neither its work nor its memory depends on what queries name.
class LogLocator {
 public:
  LogLocator(GroupContext& context, const LogRegistry& registry) : context_(context), registry_(registry) {}

  // As in ReplicatedStore.
  const LogGroup* find_group(Incarnation log) const;
  const Secret* find_log_secret(Incarnation log) const;
  void locate_log(Incarnation log, std::uint64_t group_version);

  void handle_query(Peer& sender);
  void handle_reply(const LocationReply& reply);
  void handle_reconnection(Peer& peer);
  void run_tick();

 private:
  struct Location {
    LogGroup group;
    Secret log_secret{};
    TimePoint expiry_time;
  };

  void send_query(Peer& peer);

  GroupContext& context_;
  const LogRegistry& registry_;
  std::map<Incarnation, Location> locations_;
  std::set<const Peer*> connecting_peers_;  // Each gets its query once it is connected.
  std::size_t next_node_index_ = 0;
  TimePoint next_query_time_ = TimePoint::min();
  TimePoint search_end_time_ = TimePoint::min();
};

}  // namespace hst::replication
