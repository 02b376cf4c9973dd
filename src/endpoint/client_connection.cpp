#include "endpoint/client_connection.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

// After this much silence, the owner may have restarted.
constexpr Duration kStatusQuerySilence = 100ms;
// After a deliberate close, delays the fence so that CLOSE, which carries the reason, arrives first.
constexpr Duration kFenceDelay = 1s;

}  // namespace

ClientConnection::ClientConnection(EndpointContext& context, ConnectionHandle handle,
                                   const SocketAddress& address, const std::string& server_name,
                                   bool is_peer_link)
    : Connection(context, handle, Side::kClient, is_peer_link),
      handshake_(
          std::make_unique<ClientHandshake>(context, get_route(), address, server_name, is_peer_link)) {}

// --- Incoming packets ---

void ClientConnection::handle_cleartext_packet(const HandshakePacket& packet) {
  if (!handshake_) return context_.count_drop(DropReason::kDuplicate);
  keepalive_.reset_silence();
  handshake_->handle_packet(packet);
  if (channel_ || !handshake_->is_complete()) return;
  const KeyLogRecord keys = handshake_->derive_keys();
  id_ = keys.connection;
  channel_.emplace(context_, Side::kClient, keys, handshake_->get_address());
}

void ClientConnection::handle_cleartext_packet(const RetryPacket& packet) {
  if (handshake_) handshake_->handle_packet(packet);
}

void ClientConnection::handle_cleartext_packet(const StatusReplyPacket& packet) {
  if (resolver_) return resolver_->handle_reply(packet);
  if (has_consented() && candidate_->owner.is_own_reply(packet)) {
    candidate_->has_ended = true;
    return end_if_no_owner_is_left();
  }
  if (!owner_ || !owner_->is_own_reply(packet)) return context_.count_drop(DropReason::kAuthenticationFailed);
  if (!owner_end_)
    owner_end_ = std::make_unique<Closed>(
        Closed{CloseCause::kOwnerLost, "the server has restarted or dropped the connection"});
  end_if_no_owner_is_left();
}

void ClientConnection::handle_datagram(const SocketAddress& /*source*/, ByteView datagram) {
  if (channel_ && try_handle_datagram(*channel_, datagram)) return;
  if (candidate_ && try_handle_datagram(candidate_->channel, datagram)) return;
  for (const Channel& channel : retired_channels_.get_channels()) {
    if (try_handle_datagram(channel, datagram)) return;
  }
  context_.count_drop(DropReason::kAuthenticationFailed);
}

bool ClientConnection::try_handle_datagram(const Channel& channel, ByteView datagram) {
  const std::optional<Packet> packet = channel.open_packet(context_, datagram, stream_);
  if (!packet) return false;
  if (channel.is_duplicate(*packet)) {
    context_.count_drop(DropReason::kDuplicate);
  } else {
    handle_packet(channel.get_epoch(), *packet);
  }
  return true;
}

void ClientConnection::handle_packet(Epoch epoch, const Packet& packet) {
  // A verdict may change the role of the packet's channel, so it goes first.
  if (packet.header.has_frames) apply_handoff_frames(epoch, packet);
  if (epoch == channel_->get_epoch()) {
    handle_owner_packet(packet);
  } else {
    handle_non_owner_packet(epoch, packet);
  }
}

void ClientConnection::apply_handoff_frames(Epoch epoch, const Packet& packet) {
  const bool had_consented = has_consented();
  if (epoch == channel_->get_epoch()) {
    for (const Frame& frame : packet.frames) {
      if (const auto* verdict = std::get_if<VerdictFrame>(&frame)) handle_owner_verdict(*verdict);
    }
  } else if (candidate_ && epoch == candidate_->handoff.get_epoch()) {
    candidate_->handoff.handle_target_frames(context_.now, packet);
    reconcile_candidate();
  }
  // READY answers the challenge that comes with the first PROBE_ACK.
  const auto* challenge = packet.find_frame<PathChallengeFrame>();
  if (challenge != nullptr && (had_consented || !has_consented()))
    get_channel(epoch).set_path_response(challenge->token);
}

void ClientConnection::handle_owner_packet(const Packet& packet) {
  if (packet.header.has_frames) {
    channel_->get_verdicts().handle_packet(packet);
    if (const auto* welcome = packet.find_frame<WelcomeFrame>()) handle_welcome(*welcome);
    if (const auto* report = packet.find_frame<StorePositionFrame>())
      handle_store_position(*report, packet.header);
    if (const auto* prepare = packet.find_frame<PrepareFrame>()) handle_prepare(*prepare);
    if (const auto* close = packet.find_frame<CloseFrame>()) handle_owner_close(*close);
    // The address has changed, so an earlier owner that lacks its confirmation can no longer ask for it.
    if (packet.find_frame<PathChallengeFrame>() != nullptr) retired_channels_.repeat_verdicts();
  }
  receive_packet(packet);
}

void ClientConnection::handle_non_owner_packet(Epoch epoch, const Packet& packet) {
  Channel& channel = get_channel(epoch);
  channel.get_verdicts().handle_packet(packet);
  channel.record_packet(context_.now, packet, /*is_kept=*/!packet.header.segment);
  const auto* verdict = packet.find_frame<VerdictFrame>();
  const bool is_overruled = verdict != nullptr && verdict->verdict == Verdict::kAbortVote;
  if (packet.header.acknowledgement || is_overruled) context_.count_drop(DropReason::kStaleEpoch);
  if (candidate_ && &channel == &candidate_->channel && packet.find_frame<CloseFrame>()) {
    candidate_->has_ended = true;
    end_if_no_owner_is_left();
  }
}

Channel& ClientConnection::get_channel(Epoch epoch) {
  if (candidate_ && epoch == candidate_->channel.get_epoch()) return candidate_->channel;
  if (Channel* retired = retired_channels_.find_channel(epoch)) return *retired;
  HST_CHECK(epoch == channel_->get_epoch(), "no channel has epoch={}", epoch.get_value());
  return *channel_;
}

void ClientConnection::handle_welcome(const WelcomeFrame& welcome) {
  if (!handshake_) return;
  start_epoch({.rtt = handshake_->get_rtt()});
  handshake_.reset();
  owner_.emplace(context_, get_route(), id_, channel_->get_epoch(), channel_->get_peer_address(),
                 welcome.ticket);
  ++context_.statistics.handshakes_completed;
  emit_event(Connected{});
  access_ = Access::kFull;
}

void ClientConnection::handle_store_position(const StorePositionFrame& frame, const PacketHeader& header) {
  if (!owner_) return;
  const StreamOffset sent_offset = get_info().sent_offset;
  const bool is_checkpoint = header.acknowledgement && header.acknowledgement->saved_offset >= sent_offset;
  owner_->record_store_position(frame.position, is_checkpoint);
  if (is_checkpoint) checkpoint_offset_ = sent_offset;
}

// --- Handoff ---

void ClientConnection::handle_prepare(const PrepareFrame& prepare) {
  if (!owner_ || has_ended() || prepare.epoch <= get_last_epoch()) return;
  abort_candidate();
  if (has_ended()) return;
  const Secret secret = derive_next_secret(channel_->derive_offer_secret(prepare.epoch), prepare.epoch,
                                           prepare.target_ticket.incarnation);
  candidate_ = std::make_unique<Candidate>(Candidate{
      .handoff = {*this, prepare, context_.now},
      .channel = {context_,
                  Side::kClient,
                  {id_, prepare.epoch, get_route(), prepare.target_route, secret},
                  prepare.target_address},
      .owner = {context_, get_route(), id_, prepare.epoch, prepare.target_address, prepare.target_ticket},
  });
}

void ClientConnection::handle_owner_verdict(const VerdictFrame& verdict) {
  if (verdict.epoch > get_last_epoch() && verdict.verdict == Verdict::kAborted) {
    // The attempt's PREPARE has not arrived.
    abort_candidate();
    channel_->get_verdicts().exit.announce_verdict(verdict.epoch, Verdict::kAborted);
  } else if (candidate_) {
    candidate_->handoff.handle_verdict(verdict);
    reconcile_candidate();
  }
}

Epoch ClientConnection::get_last_epoch() const {
  return candidate_ ? candidate_->handoff.get_epoch()
                    : std::max(channel_->get_epoch(), channel_->get_verdicts().exit.get_epoch());
}

void ClientConnection::abort_candidate() {
  if (candidate_)
    handle_owner_verdict({.epoch = candidate_->handoff.get_epoch(), .verdict = Verdict::kAborted});
}

void ClientConnection::reconcile_candidate() {
  const bool has_committed = candidate_->handoff.get_state() == ClientHandoff::kCommitted;
  if (!has_committed && candidate_->handoff.get_state() != ClientHandoff::kAborted) return;
  const std::unique_ptr<Candidate> candidate = std::move(candidate_);
  const Verdict outcome = has_committed ? Verdict::kCommitted : Verdict::kAborted;
  channel_->get_verdicts().exit.announce_verdict(candidate->handoff.get_epoch(), outcome);
  candidate->channel.get_verdicts().entry.announce_verdict(candidate->handoff.get_epoch(), outcome);
  if (has_committed) {
    std::swap(*channel_, candidate->channel);
    owner_ = candidate->owner;
    owner_end_.reset();
    keepalive_.reset_silence();
    checkpoint_offset_ = get_info().saved_offset;
    start_epoch(stream_.estimate_path(candidate->handoff.get_target_rtt()));
    notify_application();
  }
  retired_channels_.add_channel(std::move(candidate->channel),
                                context_.now + context_.config.liveness_timeout);
  end_if_no_owner_is_left();
}

// --- Ending ---

void ClientConnection::handle_owner_close(const CloseFrame& close) {
  SendBuffer& buffer = stream_.get_send_buffer();
  buffer.mark_saved(close.saved_offset);
  owner_end_ = std::make_unique<Closed>(
      Closed{get_close_cause(close, CloseCause::kOwnerLost), std::string(close.reason)});
  // CLOSE carries the owner's last ACK, so the owner needs no status query.
  owner_.reset();
  if (resolver_)
    resolver_->handle_answer(channel_->get_epoch(),
                             {DeliveryState::kDelivered, buffer.exclude_fin(close.saved_offset)});
  end_if_no_owner_is_left();
}

void ClientConnection::end_if_no_owner_is_left() {
  if (owner_end_ && (!has_consented() || candidate_->has_ended))
    end_connection(owner_end_->cause, owner_end_->reason);
}

CloseCause ClientConnection::handle_end(CloseCause cause) {
  if (handshake_ && cause == CloseCause::kTimedOut) cause = CloseCause::kHandshakeFailed;
  if (cause == CloseCause::kHandshakeFailed) ++context_.statistics.handshakes_failed;
  if (cause != CloseCause::kCompleted && !is_peer_link()) {
    const ConnectionInfo info = get_info();
    resolver_ = std::make_unique<FinalOffsetResolver>(
        context_, OffsetRange{info.saved_offset, info.sent_offset},
        cause == CloseCause::kClosedLocally && !has_consented() ? kFenceDelay : 0s);
    if (owner_)
      resolver_->add_owner(*owner_,
                           info.saved_offset > checkpoint_offset_ ? info.saved_offset : StreamOffset{});
    if (has_consented()) resolver_->add_owner(candidate_->owner, {});
  }
  if (candidate_) candidate_->handoff.handle_connection_end();
  candidate_.reset();
  handshake_.reset();
  return cause;
}

bool ClientConnection::is_finished() const {
  return Connection::is_finished() && !resolver_ && retired_channels_.is_confirmed();
}

// --- Outgoing packets ---

std::optional<Transmit> ClientConnection::poll_transmit(MutableByteView buffer) {
  update_timers();
  if (!channel_) return std::nullopt;
  OutgoingPacket packet = channel_->start_packet(context_, stream_);
  if (candidate_) candidate_->handoff.write_source_frames(context_.now, packet.frames);
  const TimePoint earlier_ping_time = keepalive_.get_last_ping_time();
  const std::optional<Transmit> transmit = send_packet(packet, buffer);
  if (!transmit) return poll_non_owner_channels(buffer);
  if (keepalive_.get_last_ping_time() == earlier_ping_time) return transmit;
  if (owner_end_ && has_consented()) {
    candidate_->owner.send_query(context_, /*is_fence=*/false);
  } else if (owner_ && get_silence() >= kStatusQuerySilence) {
    owner_->send_query(context_, /*is_fence=*/false);
  }
  return transmit;
}

void ClientConnection::update_timers() {
  if (handshake_) {
    keepalive_.record_request(context_.now);
    const std::optional<std::string> failure = handshake_->get_failure();
    if (failure) {
      end_connection(CloseCause::kHandshakeFailed, *failure);
    } else {
      handshake_->send_due_packets();
    }
  }
  update_closure();
  if (resolver_ && is_closed()) {
    if (const auto result = resolver_->poll_result()) {
      emit_event(*result);
      resolver_.reset();
    }
  }
  retired_channels_.remove_expired(context_.now);
}

std::optional<Transmit> ClientConnection::poll_non_owner_channels(MutableByteView buffer) {
  if (const auto transmit = retired_channels_.poll_transmit(context_, stream_, buffer)) return transmit;
  if (!candidate_) return std::nullopt;
  OutgoingPacket packet = candidate_->channel.start_packet(context_, stream_);
  candidate_->handoff.write_target_frames(context_.now, /*is_source_lost=*/owner_end_ != nullptr,
                                          packet.frames);
  return candidate_->channel.send_control_packet(context_, stream_, packet, buffer);
}

TimePoint ClientConnection::get_deadline() const {
  TimePoint deadline = std::min(Connection::get_deadline(), retired_channels_.get_deadline());
  if (handshake_) deadline = std::min(deadline, handshake_->get_deadline());
  if (candidate_) deadline = std::min(deadline, candidate_->handoff.get_deadline());
  if (resolver_ && is_closed()) deadline = std::min(deadline, resolver_->get_deadline());
  return deadline;
}

}  // namespace hst::core
