#pragma once

#include <memory>

#include "stream/stream.h"

namespace hst::core {

struct EndpointContext;

// How the connections of one ConnectionGroup measure overload and adapt their timers to it. Their
// RecoveryProfile has the rules that need no shared state.
class LoadPolicy {
 public:
  struct SentPacket {
    bool has_segment;
    bool is_probe;
  };

  virtual ~LoadPolicy() = default;

  // How long the group's packets wait at this endpoint.
  virtual Duration get_queue_delay() const = 0;
  // For the timers of keepalives, liveness queries and WELCOME.
  virtual Duration get_expected_rtt(const Stream& stream) const = 0;
  // RepeatSchedule::max_doubled_interval for WELCOME.
  virtual Duration get_max_doubled_interval() const { return 0s; }
  // Adds the measurements of the group's other connections to the start of an epoch.
  virtual void complete_estimate(PathEstimate& /*estimate*/) const {}

  // `answer_time` runs from the oldest unanswered packet.
  virtual void handle_rtt_sample(Route /*route*/, const Stream& /*stream*/, Duration /*answer_time*/) {}
  // Whether a probe of the connection is unanswered.
  virtual void set_peer_late(Route /*route*/, bool /*is_late*/) {}
  // May postpone the next probe of `stream`.
  virtual void handle_sent_packet(Route /*route*/, Stream& /*stream*/, SentPacket /*packet*/) {}
};

// For the application's connections, each of which has a path of its own.
std::unique_ptr<LoadPolicy> make_application_load_policy(const EndpointContext& context);
// For peer links, which share their measurements through EndpointContext::link_load.
std::unique_ptr<LoadPolicy> make_link_load_policy(EndpointContext& context);

}  // namespace hst::core
