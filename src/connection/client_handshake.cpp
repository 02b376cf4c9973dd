#include "connection/client_handshake.h"

#include <utility>

#include "connection/failover.h"
#include "loss_recovery/redundancy_budget.h"

namespace hst::core {

ClientHandshake::ClientHandshake(EndpointContext& context, Route route, const SocketAddress& address,
                                 const std::string& server_name, const ConnectionProfile& profile,
                                 const ClientParameters& parameters, Duration timeout,
                                 std::optional<PreSharedKey> key)
    : context_(context),
      profile_(profile),
      address_(address),
      resume_point_(parameters.resume),
      stream_(
          context.config.credentials->create_client_handshake(server_name),
          {.id = {route, context.generate_random<Token>()},
           .is_from_client = true,
           .is_peer_link = profile.is_peer_link},
          [parameters](ByteView) { return encode_parameters(parameters); },
          [key = std::move(key)](ByteView) { return key; }),
      timeout_duration_(timeout) {
  timer_.start();
  timeout_.start(timeout);
}

bool ClientHandshake::handle_packet(const HandshakePacket& packet) {
  if (packet.id.token != stream_.get_identity().id.token || stream_.is_from_other_handshake(packet))
    return false;
  is_deferred_ = false;
  const bool was_complete = is_complete();
  cookie_ = packet.cookie;
  stream_.handle_packet(context_.now, packet);
  timer_.end_backoff(context_.now, get_timeout());
  // A restarted server may have reused the route, and answers each Finished that it cannot verify.
  if (was_complete) return false;
  remaining_flight_count_ = std::max(remaining_flight_count_, profile_.max_answered_flight_count);
  if (!is_complete()) return true;
  timer_.start();
  // The server of a resume is now a possible owner, whose silence the connection detects.
  if (resume_point_) timeout_.stop();
  return true;
}

void ClientHandshake::handle_packet(const RetryPacket& packet) {
  if (packet.id.token != stream_.get_identity().id.token || packet.cookie == cookie_) return;
  cookie_ = packet.cookie;
  timer_.start();
}

bool ClientHandshake::handle_packet(const BusyPacket& packet) {
  if (packet.id.token != stream_.get_identity().id.token || stream_.get_identity().received_size > 0)
    return false;
  // The packet is not authenticated, so its delay is bounded.
  const Duration delay = std::min(packet.retry_delay, context_.config.liveness_timeout / 8);
  timer_.postpone(context_.now + delay);
  // A resume that gave up before its turn would join the end of another member's queue. It may wait in
  // the server's own queue after `delay`.
  if (resume_point_ && !std::exchange(has_waited_for_turn_, true))
    timeout_.start(delay + timeout_duration_ + kFirstResumeHandshakeTimeout);
  is_deferred_ = true;
  return true;
}

bool ClientHandshake::send_due_packets() {
  timeout_.anchor(context_.now);
  const int copy_count = get_copy_count();
  if (!timer_.poll_due(context_.now, {get_timeout()})) return false;
  if (remaining_flight_count_ && --*remaining_flight_count_ == 0) timeout_.start(get_rtt());
  for (int index = 0; index <= copy_count; ++index)
    stream_.send_output(context_, address_, cookie_, SIZE_MAX);
  return true;
}

std::optional<Reason> ClientHandshake::get_failure() const {
  if (const auto* failure = std::get_if<Handshake::Failed>(&stream_.get_progress())) return failure->reason;
  if (resume_point_ && is_complete() && !get_server_parameters().resume)
    return fmt::format("{} has no log group that can commit", to_string(address_));
  if (!timeout_.has_expired(context_.now)) return std::nullopt;
  if (is_deferred_)
    return Reason(ReasonCode::kOverloaded, fmt::format("{} is overloaded", to_string(address_)));
  if (!resume_point_ && !profile_.is_peer_link && cookie_ == MacField{} &&
      stream_.get_identity().received_size == 0)
    return fmt::format("{} sent no packet within liveness_timeout: it is down, or UDP is blocked",
                       to_string(address_));
  return fmt::format(
      "{} did not complete the handshake {}", to_string(address_),
      resume_point_ || profile_.max_answered_flight_count ? "in time" : "within liveness_timeout");
}

ServerParameters ClientHandshake::get_server_parameters() const {
  ServerParameters parameters = decode_parameters<ServerParameters>(stream_.get_result().peer_parameters);
  if (!resume_point_) parameters.resume.reset();
  return parameters;
}

KeyLogRecord ClientHandshake::derive_keys() const {
  const std::optional<ResumeOffer> offer = get_server_parameters().resume;
  if (!offer) return stream_.derive_keys(std::nullopt);
  return stream_.derive_keys(ConnectionEpoch{resume_point_->connection, offer->epoch});
}

// Handoffs wait for a peer link, so its handshake must outlast a burst of losses within prepare_timeout. A
// client cannot tell loss from an overloaded server, and sends no copies.
int ClientHandshake::get_copy_count() const {
  if (!profile_.is_peer_link) return 0;
  const auto count_copies = [this](double loss_rate) {
    return RedundancyBudget({loss_rate, get_timeout().get_initial(), context_.scheduling_delay})
        .get_copy_count();
  };
  if (timer_.get_deadline() != kImmediately) return count_copies(RedundancyBudget::kSuspectedLossRate);
  // The server answers each copy with its whole flight.
  return std::min(count_copies(context_.links.shared_loss.get_rate()), 1);
}

// The server has reported no delay yet. Servers that share cores have similar ones.
RetransmissionTimeout ClientHandshake::get_timeout() const {
  return make_control_timeout(get_rtt(), context_.scheduling_delay);
}

Duration ClientHandshake::get_rtt() const { return stream_.get_rtt().value_or(profile_.initial_rtt); }

}  // namespace hst::core
