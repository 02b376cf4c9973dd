#pragma once

#include "apps/connect/venue_client.h"

namespace hst {

// Opens one connection, to whichever admission node answers first. It tries a further node whenever an
// attempt fails or is slow. Destruction releases the connection.
class AdmissionConnector {
 public:
  // `handler` receives the events of the first attempt that connects, or else of the last one that fails.
  AdmissionConnector(VenueClient& client, UdpDriver::EventHandler handler);
  ~AdmissionConnector();
  AdmissionConnector(const AdmissionConnector&) = delete;
  AdmissionConnector& operator=(const AdmissionConnector&) = delete;

 private:
  void start_attempt();
  void release_other_attempts(ConnectionHandle kept_handle);
  void handle_event(Event& event);

  VenueClient& client_;
  UdpDriver::EventHandler handler_;
  std::vector<ClusterNode> untried_nodes_;
  std::vector<ConnectionHandle> attempts_;
  TimerId attempt_timer_;
};

}  // namespace hst
