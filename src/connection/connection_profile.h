#pragma once

#include "base/vector_queue.h"
#include "connection/loss_alert_sweep.h"
#include "hst/events.h"
#include "loss_recovery/shared_loss.h"
#include "stream/offset_buffer.h"

namespace hst::core {

// What differs between the application's connections and those that carry peer links.
struct ConnectionProfile {
  std::size_t send_buffer_size;
  std::size_t receive_buffer_size;
  Duration initial_rtt;  // Assumed until the server answers.
  // A server that restarts during a handshake ignores the rest of it. If set, the handshake fails this many
  // transmissions after the server's latest answer, so that its opener can start another.
  std::optional<int> max_answered_flight_count;
  bool is_peer_link;
  bool defers_acknowledgement;
  bool repeats_keepalives_early;  // So that a few lost packets do not look like a long silence.
  bool resolves_final_offset;
  bool is_traced;
  bool is_urgent;  // See Scheduler::set_urgent().
};

// The connections that share a profile, a memory limit and the reader of their events.
struct ConnectionGroup {
  const ConnectionProfile profile;
  std::uint64_t& handle_count;
  BufferBudget budget;
  VectorQueue<Event> events;
  SharedLoss shared_loss;
  LossAlertSweep loss_alerts;
};

}  // namespace hst::core
