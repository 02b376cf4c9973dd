#pragma once

#include "base/vector_queue.h"
#include "connection/load_policy.h"
#include "hst/events.h"
#include "recovery/recovery_profile.h"
#include "stream/offset_buffer.h"

namespace hst::core {

// What differs between the application's connections and those that carry peer links.
struct ConnectionProfile {
  std::size_t send_buffer_size;
  std::size_t receive_buffer_size;
  const RecoveryProfile& client_recovery;
  const RecoveryProfile& server_recovery;
  Duration initial_rtt;  // Assumed until the server answers.
  Duration max_handshake_interval;
  // A server that restarts during a handshake ignores the rest of it. If set, the handshake fails this many
  // transmissions after the server's first answer, so that its opener can start another.
  std::optional<int> max_answered_flight_count;
  bool handshake_link_flag;  // HandshakePacket::is_peer_link.
  bool defers_acknowledgement;
  bool repeats_keepalives_early;  // So that a few lost packets do not look like a long silence.
  bool resolves_final_offset;
  bool is_traced;
  bool is_urgent;  // See Scheduler::set_urgent().
};

// The connections that share a profile, a load policy, a memory limit and the reader of their events.
struct ConnectionGroup {
  const ConnectionProfile profile;
  const std::unique_ptr<LoadPolicy> load_policy;
  std::uint64_t& handle_count;
  BufferBudget budget;
  VectorQueue<Event> events;
};

}  // namespace hst::core
