#include "endpoint/server_connection.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

// Shorter than the default keepalive interval, so that every keepalive reply reports the position.
constexpr Duration kPositionReportInterval = 4s;

}  // namespace

ServerConnection::ServerConnection(EndpointContext& context, ConnectionHandle handle,
                                   const KeyLogRecord& keys, const SocketAddress& client_address,
                                   Duration rtt, bool is_peer_link)
    : Connection(context, handle, Side::kServer, is_peer_link),
      position_report_time_(context.now),
      last_epoch_(keys.epoch) {
  id_ = keys.connection;
  channel_.emplace(context, Side::kServer, keys, client_address);
  start_epoch({.rtt = rtt});
  access_ = Access::kFull;
  welcome_timer_.start();
}

ServerConnection::ServerConnection(EndpointContext& context, ConnectionHandle handle,
                                   const ConnectionEpoch& attempt, const OfferMessage& offer,
                                   std::unique_ptr<PeerPort> port)
    : Connection(context, handle, Side::kServer, /*is_peer_link=*/false),
      target_(std::make_unique<TargetHandoff>(*this, std::move(port), attempt.epoch)),
      position_report_time_(context.now),
      last_epoch_(attempt.epoch) {
  id_ = attempt.connection;
  const Secret secret = derive_next_secret(offer.secret, attempt.epoch, context.incarnation);
  channel_.emplace(context, Side::kServer,
                   KeyLogRecord{id_, attempt.epoch, offer.client_route, get_route(), secret},
                   SocketAddress{});
  start_epoch({.rtt = offer.client_rtt});
}

// --- Packets ---

void ServerConnection::handle_datagram(const SocketAddress& source, ByteView datagram) {
  const std::optional<Packet> packet = channel_->open_packet(context_, datagram, stream_);
  if (!packet) return context_.count_drop(DropReason::kAuthenticationFailed);
  if (channel_->is_duplicate(*packet)) return context_.count_drop(DropReason::kDuplicate);

  if (source != channel_->get_peer_address() && channel_->is_newest(*packet)) challenge_address(source);
  // A client acknowledges only after it has been welcomed.
  if (packet->header.acknowledgement) welcome_timer_.stop();
  if (packet->header.has_frames) handle_frames(*packet);
  const bool has_kept_segment = receive_packet(*packet);
  if (!source_) return;
  if (has_kept_segment) source_->handle_client_segment(*packet->header.segment, packet->data.size());
  reconcile_handoffs();
}

void ServerConnection::handle_frames(const Packet& packet) {
  if (const auto* response = packet.find_frame<PathResponseFrame>()) validate_path(response->token);
  if (const auto* probe = packet.find_frame<ProbeFrame>()) probe_timestamp_ = probe->timestamp;
  if (target_) target_->handle_client_frames(packet);
  if (source_) source_->handle_client_frames(packet);
  channel_->get_verdicts().handle_packet(packet);
  reconcile_handoffs();
  if (const auto* close = packet.find_frame<CloseFrame>()) {
    stream_.get_send_buffer().mark_saved(close->saved_offset);
    end_connection(get_close_cause(*close, CloseCause::kFenced), close->reason);
  }
}

void ServerConnection::challenge_address(const SocketAddress& address) {
  if (!candidate_path_ || candidate_path_->address != address) {
    candidate_path_ =
        std::make_unique<CandidatePath>(CandidatePath{address, context_.generate_random<Token>()});
  }
  candidate_path_->is_challenge_due = true;
}

void ServerConnection::validate_path(const Token& token) {
  if (!candidate_path_ || candidate_path_->token != token) return;
  channel_->set_peer_address(candidate_path_->address);
  candidate_path_.reset();
}

std::optional<Transmit> ServerConnection::poll_transmit(MutableByteView buffer) {
  if (source_) {
    if (closure_) source_->cancel();
    source_->advance_attempt(context_.now);
    reconcile_handoffs();
  }
  if (target_) target_->apply_timeout(context_.now);
  update_closure();

  OutgoingPacket packet = channel_->start_packet(context_, stream_);
  if (probe_timestamp_) packet.frames.write_tagged(ProbeAckFrame{*std::exchange(probe_timestamp_, {})});
  if (candidate_path_ && std::exchange(candidate_path_->is_challenge_due, false)) {
    packet.frames.write_tagged(PathChallengeFrame{candidate_path_->token});
    return Transmit{candidate_path_->address, channel_->seal_packet(context_, packet, buffer)};
  }
  if (welcome_timer_.poll_due(context_.now, stream_.get_rtt())) packet.frames.write_tagged(PingFrame{});
  if (source_) source_->write_frames(context_.now, packet.frames);
  return send_packet(packet, buffer);
}

void ServerConnection::attach_frames(Writer& frames) {
  if (welcome_timer_.is_running()) frames.write_tagged(WelcomeFrame{make_ticket()});
  if (context_.now - position_report_time_ >= kPositionReportInterval &&
      context_.config.delivery_store != nullptr) {
    position_report_time_ = context_.now;
    frames.write_tagged(StorePositionFrame{context_.get_store_position()});
  }
}

TimePoint ServerConnection::get_deadline() const {
  return std::min({Connection::get_deadline(), welcome_timer_.get_deadline(),
                   source_ ? source_->get_deadline() : kNever, target_ ? target_->get_deadline() : kNever});
}

// --- Ending ---

CloseCause ServerConnection::handle_end(CloseCause cause) {
  if (target_) {
    target_->handle_connection_end();
    cause = CloseCause::kNeverActivated;
  } else if (source_) {
    source_->handle_connection_end();
    if (source_->has_aborted()) access_ = Access::kSendOnly;
    if (source_->get_state() == SourceHandoff::kUnknown) cause = CloseCause::kOutcomeUnknown;
    if (source_->get_state() == SourceHandoff::kReleased)
      cause = source_->get_settled_cause().value_or(CloseCause::kHandedOffUnconfirmed);
  }
  target_.reset();
  source_.reset();
  welcome_timer_.stop();
  channel_->get_verdicts().entry.stop_repeating();
  channel_->get_verdicts().exit.stop_repeating();
  return cause;
}

DeliveryAnswer ServerConnection::handle_fence() {
  end_connection(CloseCause::kFenced, "the client gave up and asked for the final offset");
  if (!is_closed()) return DeliveryAnswer{DeliveryState::kPending};
  if (access_ == Access::kNone) return DeliveryAnswer{DeliveryState::kNothing};
  return DeliveryAnswer{DeliveryState::kDelivered, stream_.get_receive_buffer().get_acknowledged_offset()};
}

OwnerTicket ServerConnection::make_ticket() const {
  const OwnershipId ownership{id_, channel_->get_epoch(), context_.incarnation};
  return {context_.incarnation, derive_status_key(*context_.status_secret, ownership), first_store_position_};
}

// --- Handoff ---

void ServerConnection::reconcile_handoffs() {
  if (target_) {
    if (target_->get_path_token()) validate_path(*target_->get_path_token());
    if (target_->has_failed())
      return end_connection(CloseCause::kNeverActivated, std::string(target_->get_reason()));
    if (target_->get_state() != TargetHandoff::kActive) return;
    start_epoch(target_->get_path_estimate());
    target_.reset();
    access_ = Access::kFull;
  } else if (source_) {
    if (source_->is_frozen()) {
      access_ = Access::kFrozen;
    } else {
      access_ = source_->stops_delivery() ? Access::kSendOnly : Access::kFull;
    }
    if (const auto cause = source_->get_settled_cause()) return end_connection(*cause, {});
    if (source_->has_aborted()) source_.reset();
  }
}

Status ServerConnection::finish_handoff_call(bool has_applied) {
  reconcile_handoffs();
  return has_applied ? Status::kOk : Status::kInvalidState;
}

Status ServerConnection::check_handoff_start() const {
  if (closure_) return Status::kClosed;
  return source_ || target_ ? Status::kInvalidState : Status::kOk;
}

void ServerConnection::start_handoff(std::unique_ptr<PeerPort> port, const SocketAddress& target_address) {
  last_epoch_ = get_next_attempt().epoch;
  const OfferMessage offer{
      .secret = channel_->derive_offer_secret(last_epoch_),
      .client_route = channel_->get_peer_route(),
      .client_rtt = stream_.get_rtt(),
      .buffered_size = stream_.get_buffered_size(),
  };
  source_ = std::make_unique<SourceHandoff>(*this, std::move(port), last_epoch_, target_address, offer);
}

Status ServerConnection::freeze(ByteView application_state) {
  if (application_state.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  return finish_handoff_call(source_ && !closure_ && stream_.get_receive_buffer().is_settled() &&
                             source_->freeze(application_state));
}

Status ServerConnection::cancel_handoff() { return finish_handoff_call(source_ && source_->cancel()); }

Status ServerConnection::accept_handoff() {
  return finish_handoff_call(target_ && target_->accept({get_route(), make_ticket()}));
}

Status ServerConnection::refuse_handoff(std::string_view reason) {
  return finish_handoff_call(target_ && target_->refuse(reason));
}

void ServerConnection::handle_source_message(const PeerMessage::Body& body) {
  if (target_) target_->handle_source_message(body);
  reconcile_handoffs();
}

void ServerConnection::handle_forwarded_chunk(const ChunkMessage& chunk) {
  if (has_ended() || !stream_.get_receive_buffer().import_chunk(chunk)) return;
  if (source_) source_->handle_client_segment({chunk.offset, chunk.has_fin}, chunk.data.size());
  notify_application();
}

void ServerConnection::handle_target_message(const PeerMessage::Body& body) {
  source_->handle_target_message(body);
  reconcile_handoffs();
}

void ServerConnection::handle_link_failure() {
  if (source_) {
    source_->handle_link_failure();
  } else {
    target_->handle_link_failure();
  }
  reconcile_handoffs();
}

}  // namespace hst::core
