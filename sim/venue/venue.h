#pragma once

#include "sim/venue/feed_program.h"
#include "sim/venue/operator_program.h"
#include "sim/venue/server_program.h"
#include "sim/venue/terminal_program.h"

namespace hst::sim {

// A cluster of real Servers with a shared directory, an operator, and hosts for terminals.
class Venue {
 public:
  // The first `history.admission_node_count` nodes are admission nodes. Requires a simulation without hosts.
  Venue(Simulation& simulation, VenueHistory& history, std::vector<HostConfig> nodes);
  Venue(const Venue&) = delete;
  Venue& operator=(const Venue&) = delete;
  // Ends all processes, which refer to the history.
  ~Venue();

  const DirectoryState& get_directory() const { return directory_; }
  Host& add_terminal_host(HostConfig config, const LinkConditions& access_link);
  // Sets `terminal.index`.
  void start_terminal(Host& host, TerminalHistory terminal);
  void send_request(const Host& node, ControlRequest::Body request);
  void wait_for_replies();
  // Each node learns the new directory after a random delay, as from the controller.
  void set_directory(DirectoryState directory);
  void change_directory(const DirectoryChange& change);
  void write_fills(Host& node);
  void shed_load(Host& node, const ShedLoad& request);
  // Acts like SIGTERM, and starts the node again when it has exited.
  void restart_node(Host& node);
  void wait_for_restarts();
  // Restarts a running consumer at its cursor.
  void start_feed();
  void stop_feed();
  const FeedProgram& get_feed() const { return feed_->get_program<FeedProgram>(); }
  // Empty if each session of a connected terminal that passes `filter` is on its account's gateway.
  std::string describe_misplaced_sessions(const std::function<bool(const SessionHistory&)>& filter) const;

 private:
  void list_members();
  std::unique_ptr<Program> start_server(Process& process, EndpointConfig endpoint);

  Simulation& simulation_;
  Random& random_ = simulation_.get_scheduler().get_random();
  VenueHistory& history_;
  DirectoryState directory_;
  Host* operator_ = nullptr;
  Host* feed_ = nullptr;
};

}  // namespace hst::sim
