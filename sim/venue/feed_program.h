#pragma once

#include <map>

#include "controller/records.h"
#include "hst/feed_client.h"
#include "sim/venue/venue_history.h"

namespace hst::sim {

// Consumes the feed, and checks that it has each terminal's orders once and in order, between one start and
// one end of its session.
class FeedProgram final : public Program {
 public:
  FeedProgram(Process& process, VenueHistory& venue, EndpointConfig config)
      : process_(process), venue_(venue), endpoint_(std::move(config), process.get_local_time()) {}

  // The consumer starts at the cursor of the previous one, which it replaces.
  void start_consumer();
  void stop_consumer();

  // Empty if each session that has started in the feed has also ended there.
  std::string describe_open_sessions() const;
  bool has_session(ConnectionId connection) const { return sessions_.contains(connection); }

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_event(const Event& event) override;
  void run_due_work() override;
  TimePoint get_next_deadline() const override;
  std::size_t get_session_count() const override { return 0; }

 private:
  struct FedSession {
    std::string account;
    bool has_ended = false;
  };

  void read_records();
  void verify_record(const FeedRecord& record);
  void verify_event(const SessionEvent& event);

  Process& process_;
  VenueHistory& venue_;
  Endpoint endpoint_;
  std::optional<FeedClient> client_;
  FeedCursor cursor_;
  controller::RecordMap records_;  // Those that `client_` has.
  TimePoint read_time_;
  std::map<ConnectionId, StreamOffset> end_offsets_;
  std::map<ConnectionId, FedSession> sessions_;
};

}  // namespace hst::sim
