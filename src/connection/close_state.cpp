#include "connection/close_state.h"

namespace hst::core {
namespace {

// Long enough for a repeated message to get through 30% loss at the longest round-trip times.
constexpr Duration kCloseTimeout = 3s;

}  // namespace

CloseState::CloseState(EndpointContext& context, const ConnectionProfile& profile, const Reason& reason)
    : context_(context), resolves_final_offset_(profile.resolves_final_offset), reason_(reason) {
  timeout_.start(context_.config.liveness_timeout);
}

void CloseState::await_last_ack(CloseCause cause, const Reason& reason) {
  cause_ = cause;
  reason_ = {reason.code, std::string_view(reason.text).substr(0, kMaxReasonSize),
             clamp_to_wire_range(reason.retry_delay)};
  enter_phase(Phase::kAwaitingLastAck);
}

void CloseState::handle_last_ack(bool can_send) {
  enter_phase(can_send && is_deliberate() && !has_peer_closed_ ? Phase::kClosing : Phase::kLingering);
}

void CloseState::handle_packet(const Packet& packet) {
  const auto* close = packet.find_frame<CloseFrame>();
  if (close == nullptr) {
    is_reply_due_ |= !is_peer_informed();
    return;
  }
  has_peer_closed_ = true;
  close_timer_.stop();
  is_reply_due_ |= close->requests_reply;
  if (phase_ == Phase::kClosing) enter_phase(Phase::kLingering);
}

void CloseState::apply_timeout() {
  if (phase_ == Phase::kLingering && has_phase_expired()) enter_phase(Phase::kExpired);
  if (phase_ == Phase::kClosing && has_phase_expired()) enter_phase(Phase::kLingering);
  timeout_.anchor(context_.now);
}

void CloseState::write_frames(const RepeatSchedule& schedule, StreamOffset saved_offset,
                              Capabilities peer_capabilities, Writer& frames) {
  if (phase_ < Phase::kClosing) return;
  if (close_timer_.poll_due(context_.now, schedule) || is_reply_due_)
    write_close_frames(saved_offset, /*requests_reply=*/close_timer_.is_running(), peer_capabilities, frames);
  is_reply_due_ = false;
}

void CloseState::write_close_frames(StreamOffset saved_offset, bool requests_reply,
                                    Capabilities peer_capabilities, Writer& frames) const {
  frames.write_tagged(CloseFrame{saved_offset, is_deliberate(), requests_reply, reason_.text});
  const bool has_details = reason_.code != ReasonCode::kUnspecified || reason_.retry_delay > 0s;
  if (has_details && peer_capabilities.contains(Capability::kReasonCodes))
    frames.write_tagged(ReasonFrame{reason_.code, reason_.retry_delay});
}

void CloseState::enter_phase(Phase phase) {
  if (phase_ == Phase::kClosing) --context_.closing_count;
  phase_ = phase;
  // CLOSE is repeated while the record lingers, because the peer cannot ask for it if this side's address has
  // changed.
  if (phase != Phase::kLingering) close_timer_.stop();
  timeout_.stop();
  if (phase == Phase::kLingering) {
    // A peer that is paused or cut off must still learn the last ACK and the reason when it returns.
    // Without a store, nothing else can answer its final-offset query.
    const EndpointConfig& config = context_.config;
    const Duration query_time =
        resolves_final_offset_ && config.delivery_store == nullptr ? config.final_offset_timeout : 0s;
    timeout_.start(is_peer_informed() ? kCloseTimeout : config.liveness_timeout + query_time);
  } else if (phase == Phase::kClosing) {
    timeout_.start(kCloseTimeout);
    ++context_.closing_count;
    close_timer_.start();
  }
}

}  // namespace hst::core
