#pragma once

#include "connection/endpoint_context.h"

namespace hst::core {

// Tells one client what it needs to know about its owner's log: the position, the group and a stall.
class LogReporter {
 public:
  // The client gets `ticket_group`, which may be null, or a later one together with its ticket.
  LogReporter(const EndpointContext& context, const LogGroup* ticket_group)
      : report_time_(context.now),
        first_position_(context.recorder.get_committed_position()),
        first_group_version_(ticket_group == nullptr ? 0 : ticket_group->version) {}

  // Every record of the ownership follows it.
  std::uint64_t get_first_position() const { return first_position_; }
  // See Endpoint.
  void request_failover(TimePoint now, Duration stall_duration);
  bool has_failover_request(TimePoint now) const;
  // Adds to a packet that is sent for another reason. `has_welcome` says that it carries the ticket.
  void attach_frames(const EndpointContext& context, Epoch epoch, Capabilities client_capabilities,
                     const SocketAddress& client_address, bool has_welcome, Writer& frames);
  // Likewise, after attach_frames(), for a resumable ownership. Nothing confirms the keys: the first packets
  // and each report repeat them, and a client that lacks them uses certificates.
  void attach_resume_keys(const EndpointContext& context, const ConnectionEpoch& ownership, bool has_welcome,
                          Writer& frames);

 private:
  TimePoint report_time_;
  TimePoint stall_start_time_ = TimePoint::min();  // Of the last request_failover().
  const std::uint64_t first_position_;
  const std::uint64_t first_group_version_;
  std::uint8_t key_packet_count_ = 3;  // How many more packets carry the keys.
};

}  // namespace hst::core
