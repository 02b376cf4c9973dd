#include "connection/client_connection.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

// After a deliberate close, delays the fence so that CLOSE, which carries the reason, arrives first.
constexpr Duration kFenceDelay = 1s;
// A server needs longer than this to restart, so an earlier status query would learn nothing.
constexpr Duration kMinRestartTime = 100ms;

}  // namespace

ClientConnection::ClientConnection(EndpointContext& context, ConnectionHandle handle, ConnectionGroup& group,
                                   const SocketAddress& address, const std::string& server_name,
                                   const ConnectOptions& options)
    : Connection(context, group, handle, Side::kClient),
      lookup_addresses_{address},
      failover_(options.failover_timeout
                    ? std::make_unique<Failover>(context, *options.failover_timeout, options.allows_takeover)
                    : nullptr),
      handshake_(std::make_unique<ClientHandshake>(
          context, get_route(), address, server_name, group_.profile,
          failover_ ? failover_->make_parameters() : ClientParameters{{kLocalCapabilities}},
          context.config.liveness_timeout,
          group.profile.is_peer_link ? context.key_ring.find_link_key(server_name) : std::nullopt)) {
  std::ranges::remove_copy(options.lookup_addresses, std::back_inserter(lookup_addresses_), address);
}

ClientConnection::ClientConnection(EndpointContext& context, ConnectionHandle handle,
                                   const ResumeState& state, std::unique_ptr<ClientHandshake> early_handshake)
    : Connection(context, context.application, handle, Side::kClient),
      lookup_addresses_(state.lookup_addresses),
      failover_(std::make_unique<Failover>(context, get_route(), state)),
      handshake_(std::move(early_handshake)),
      checkpoint_offset_(state.point.saved_offset) {
  if (!handshake_) {
    const LogMember member = failover_->select_member();
    std::optional<PreSharedKey> key = state.predecessor.find_resume_key(member.name);
    if (!key) key = context.shared_resume_keys.find_key(member.name, context.now);
    handshake_ = std::make_unique<ClientHandshake>(context, get_route(), member.public_address, member.name,
                                                   group_.profile, failover_->make_parameters(),
                                                   failover_->get_handshake_timeout(), std::move(key));
  }
  id_ = state.point.connection;
  skip_stream_to(state.point.saved_offset, state.point.consumed_offset, state.point.consumed_offset);
  stream_.get_send_buffer().write(state.unsaved_bytes);
  if (state.is_finished) stream_.get_send_buffer().finish();
  open_channel_if_complete();
}

ClientConnection::ClientConnection(EndpointContext& context, ConnectionHandle handle, ConnectionGroup& group,
                                   const TakeoverTicketFields& ticket, const TakeoverOptions& options)
    : Connection(context, group, handle, Side::kClient),
      takeover_(std::make_unique<TakeoverResolver>(context, get_route(), ticket, options)) {
  id_ = ticket.ownership.connection;
}

// --- Incoming packets ---

void ClientConnection::handle_cleartext_packet(const HandshakePacket& packet) {
  if (!handshake_) return context_.count_drop(DropReason::kDuplicate);
  if (handshake_->handle_packet(packet)) keepalive_.record_packet();
  open_channel_if_complete();
}

void ClientConnection::open_channel_if_complete() {
  if (channel_ || !handshake_->is_complete() || handshake_->get_failure()) return;
  const KeyLogRecord keys = handshake_->derive_keys();
  id_ = keys.connection;
  channel_.emplace(context_, Side::kClient, keys, handshake_->get_address());
  const ServerParameters parameters = handshake_->get_server_parameters();
  peer_capabilities_ = parameters.capabilities;
  if (parameters.resume) start_resumed_epoch(*parameters.resume);
}

// The client has the ticket already, so its bytes need not wait for WELCOME.
void ClientConnection::start_resumed_epoch(const ResumeOffer& offer) {
  owner_.emplace(context_, get_route(), ConnectionEpoch{id_, offer.epoch}, channel_->get_peer_address(),
                 offer.ticket);
  owner_->update_group(offer.group);
  stream_.get_send_buffer().raise_limit(get_info().saved_offset + offer.window_size);
  start_epoch({.rtt = handshake_->get_rtt()});
  is_established_ = true;
}

void ClientConnection::handle_cleartext_packet(const RetryPacket& packet) {
  if (handshake_) handshake_->handle_packet(packet);
}

void ClientConnection::handle_cleartext_packet(const BusyPacket& packet) {
  // A busy server is not a silent one.
  if (handshake_ && handshake_->handle_packet(packet)) keepalive_.record_packet();
}

bool ClientConnection::handle_query_reply(const auto& reply) {
  if (resolver_) {
    resolver_->handle_reply(reply);
    return false;
  }
  if (has_consented() && candidate_->owner.handle_reply(reply)) {
    candidate_->has_ended |= candidate_->owner.has_ended();
  } else if (!owner_ || !owner_->handle_reply(reply)) {
    context_.count_drop(DropReason::kAuthenticationFailed);
    return false;
  } else if (owner_->has_ended() && !owner_end_) {
    owner_end_ = std::make_unique<OwnerEnd>(OwnerEnd{
        CloseCause::kOwnerLost, "the server has failed, restarted or dropped the connection", context_.now});
  }
  end_if_no_owner_is_left();
  return true;
}

void ClientConnection::handle_cleartext_packet(const StatusReplyPacket& packet) {
  handle_query_reply(packet);
}

void ClientConnection::handle_cleartext_packet(const TakeoverReplyPacket& packet) {
  if (takeover_) takeover_->handle_reply(packet);
}

void ClientConnection::handle_cleartext_packet(const GroupReplyPacket& packet) {
  if (takeover_) return takeover_->handle_reply(packet);
  if (!resolver_ && failover_ && failover_->handle_reply(packet)) return;
  if (handle_query_reply(packet) && failover_ && packet.state == DeliveryState::kPending)
    failover_->handle_pending_reply(packet);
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
    measure_loss(channel, *packet);
    handle_packet(channel.get_epoch(), *packet);
  }
  return true;
}

void ClientConnection::handle_packet(Epoch epoch, const Packet& packet) {
  // A vote may change the role of the packet's channel, so it goes first.
  if (packet.header.has_frames) apply_handoff_frames(epoch, packet);
  if (epoch == channel_->get_epoch()) {
    handle_owner_packet(packet);
  } else {
    handle_non_owner_packet(epoch, packet);
  }
}

void ClientConnection::apply_handoff_frames(Epoch epoch, const Packet& packet) {
  bool is_challenge_answered = false;
  if (epoch == channel_->get_epoch()) {
    for (const Frame& frame : packet.frames) {
      if (const auto* vote = std::get_if<VoteFrame>(&frame)) handle_owner_vote(*vote);
    }
  } else if (candidate_ && epoch == candidate_->handoff.get_epoch()) {
    candidate_->handoff.handle_target_frames(context_.now, packet);
    is_challenge_answered = candidate_->handoff.is_answered_by_consent(packet);
    reconcile_candidate();
  }
  const auto* challenge = packet.find_frame<PathChallengeFrame>();
  if (challenge != nullptr && !is_challenge_answered) get_channel(epoch).set_path_response(challenge->token);
}

void ClientConnection::handle_owner_packet(const Packet& packet) {
  if (failover_ && packet.header.acknowledgement && !has_ended()) failover_->handle_committed_activation();
  if (failover_ && packet.header.segment) failover_->handle_owner_data();
  if (channel_->is_newest(packet)) {
    const auto* stall = packet.find_frame<StallFrame>();
    stall_start_time_ = stall == nullptr ? kNever : context_.now - stall->duration;
  }
  if (packet.header.has_frames) {
    channel_->get_votes().handle_packet(packet);
    if (const auto* welcome = packet.find_frame<WelcomeFrame>()) handle_welcome(*welcome);
    if (const auto* report = packet.find_frame<StorePositionFrame>())
      handle_store_position(*report, packet.header);
    if (const auto* prepare = packet.find_frame<PrepareFrame>())
      handle_prepare(*prepare, packet.find_frame<QueueDelayFrame>());
    for (const Frame& frame : packet.frames) {
      if (const auto* group = std::get_if<LogGroupFrame>(&frame)) handle_log_group(*group);
      if (const auto* keys = std::get_if<ResumeKeysFrame>(&frame); keys != nullptr && owner_)
        handle_resume_keys(*keys);
    }
    if (const auto* close = packet.find_frame<CloseFrame>())
      handle_owner_close(*close, get_close_reason(packet));
    // The address has changed, so an earlier owner that lacks its confirmation can no longer ask for it.
    if (packet.find_frame<PathChallengeFrame>() != nullptr) retired_channels_.repeat_votes();
  }
  receive_packet(packet);
  if (stall_start_time_ <= context_.now - context_.config.liveness_timeout) {
    end_connection(CloseCause::kTimedOut,
                   {ReasonCode::kStorageUnavailable, "the server committed nothing within liveness_timeout"});
  }
  // A client that awaits no packet would not learn that a short stall has ended.
  if (failover_ && stall_start_time_ > context_.now - failover_->get_timeout() &&
      stream_.get_send_buffer().get_unsaved_range().get_size() == 0) {
    stall_start_time_ = kNever;
  }
}

void ClientConnection::handle_non_owner_packet(Epoch epoch, const Packet& packet) {
  Channel& channel = get_channel(epoch);
  channel.get_votes().handle_packet(packet);
  channel.record_packet(context_.now, packet, /*is_kept=*/!packet.header.segment);
  const auto* vote = packet.find_frame<VoteFrame>();
  const bool is_overruled = vote != nullptr && vote->vote == Vote::kAbortVote;
  if (packet.header.acknowledgement || is_overruled) context_.count_drop(DropReason::kStaleEpoch);
  if (packet.find_frame<CloseFrame>()) retired_channels_.handle_close(epoch);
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

Connected ClientConnection::get_handshake_result() const { return {handshake_->get_peer()}; }

void ClientConnection::handle_welcome(const WelcomeFrame& welcome) {
  if (!handshake_) return;
  if (!is_established_) {
    start_epoch({.rtt = handshake_->get_rtt()});
    owner_.emplace(context_, get_route(), ConnectionEpoch{id_, channel_->get_epoch()},
                   channel_->get_peer_address(), welcome.ticket);
  }
  Connected connected = get_handshake_result();
  handshake_.reset();
  ++context_.statistics.handshakes_completed;
  emit_event(std::move(connected));
  is_established_ = true;
}

void ClientConnection::handle_store_position(const StorePositionFrame& frame, const PacketHeader& header) {
  if (!owner_) return;
  const StreamOffset sent_offset = get_info().sent_offset;
  const bool is_checkpoint = header.acknowledgement && header.acknowledgement->saved_offset >= sent_offset;
  owner_->record_store_position(frame.position, is_checkpoint);
  if (is_checkpoint) checkpoint_offset_ = sent_offset;
}

void ClientConnection::handle_resume_keys(const ResumeKeysFrame& frame) {
  owner_->set_resume_keys(frame);
  if (failover_ && failover_->allows_takeover())
    context_.shared_resume_keys.add_keys(frame, owner_->get_group(), {id_, owner_->get_epoch()},
                                         context_.now);
}

void ClientConnection::handle_log_group(const LogGroupFrame& frame) {
  if (owner_ && owner_->get_epoch() == frame.epoch) owner_->update_group(frame.group);
  if (candidate_ && candidate_->owner.get_epoch() == frame.epoch) candidate_->owner.update_group(frame.group);
}

// --- Handoff ---

void ClientConnection::handle_prepare(const PrepareFrame& prepare, const QueueDelayFrame* queue) {
  if (candidate_ && prepare.epoch == candidate_->handoff.get_epoch())
    candidate_->handoff.handle_repeated_prepare(context_.now);
  if (!owner_ || has_ended() || prepare.epoch <= get_last_epoch()) return;
  abort_candidate();
  if (has_ended()) return;
  stream_.set_handoff_queue_delay(queue == nullptr ? 0s : queue->delay);
  const Secret secret = derive_next_secret(channel_->derive_offer_secret(prepare.epoch), prepare.epoch,
                                           prepare.target_ticket.incarnation);
  candidate_ = std::make_unique<Candidate>(Candidate{
      .handoff = {*this, prepare, context_.now},
      .channel = {context_,
                  Side::kClient,
                  {id_, prepare.epoch, get_route(), prepare.target_route, secret},
                  prepare.target_address},
      .owner = {context_, get_route(), {id_, prepare.epoch}, prepare.target_address, prepare.target_ticket},
  });
}

void ClientConnection::handle_owner_vote(const VoteFrame& vote) {
  if (vote.epoch > get_last_epoch() && vote.vote == Vote::kAborted) {
    // The attempt's PREPARE has not arrived.
    abort_candidate();
    channel_->get_votes().exit.announce_vote(vote.epoch, Vote::kAborted);
  } else if (candidate_) {
    candidate_->handoff.handle_vote(vote);
    reconcile_candidate();
  }
}

Epoch ClientConnection::get_last_epoch() const {
  return candidate_ ? candidate_->handoff.get_epoch()
                    : std::max(channel_->get_epoch(), channel_->get_votes().exit.get_epoch());
}

void ClientConnection::abort_candidate() {
  if (candidate_) handle_owner_vote({.epoch = candidate_->handoff.get_epoch(), .vote = Vote::kAborted});
}

void ClientConnection::reconcile_candidate() {
  const bool has_committed = candidate_->handoff.get_state() == ClientHandoff::kCommitted;
  if (!has_committed && candidate_->handoff.get_state() != ClientHandoff::kAborted) return;
  const std::unique_ptr<Candidate> candidate = std::move(candidate_);
  const Vote outcome = has_committed ? Vote::kCommitted : Vote::kAborted;
  channel_->get_votes().exit.announce_vote(candidate->handoff.get_epoch(), outcome);
  VoteExchange& target_votes = candidate->channel.get_votes().entry;
  if (candidate->handoff.is_outcome_from_server()) {
    target_votes.relay_outcome(candidate->handoff.get_epoch(), outcome);
  } else {
    target_votes.announce_vote(candidate->handoff.get_epoch(), outcome);
  }
  if (has_committed) {
    std::swap(*channel_, candidate->channel);
    if (failover_ && owner_) failover_->set_former_owner(*owner_);
    stall_start_time_ = kNever;
    owner_ = candidate->owner;
    owner_end_.reset();
    keepalive_.record_packet();
    checkpoint_offset_ = get_info().saved_offset;
    start_epoch(stream_.estimate_path(candidate->handoff.get_target_rtt()));
    notify_application();
  }
  retired_channels_.add_channel(std::move(candidate->channel),
                                context_.now + context_.config.liveness_timeout);
  end_if_no_owner_is_left();
}

// --- Ending ---

void ClientConnection::handle_owner_close(const CloseFrame& close, const Reason& reason) {
  SendBuffer& buffer = stream_.get_send_buffer();
  buffer.mark_saved(close.saved_offset);
  if (handshake_) refused_handshake_result_ = std::make_shared<Connected>(get_handshake_result());
  const CloseCause cause = get_close_cause(close, CloseCause::kOwnerLost);
  owner_end_ =
      std::make_unique<OwnerEnd>(OwnerEnd{cause, reason, owner_end_ ? owner_end_->time : context_.now});
  // CLOSE carries the owner's last ACK. Only a resume needs more: whether the log has its activation.
  const bool has_failed = cause == CloseCause::kOwnerLost || (resolver_ && cause == CloseCause::kCompleted);
  if (!failover_ || !has_failed) {
    owner_.reset();
    if (resolver_) resolver_->handle_last_ack(channel_->get_epoch(), buffer.exclude_fin(close.saved_offset));
  }
  end_if_no_owner_is_left();
}

void ClientConnection::end_if_no_owner_is_left() {
  if (owner_end_ && (!has_consented() || candidate_->has_ended))
    end_connection(owner_end_->cause, owner_end_->reason);
}

CloseCause ClientConnection::handle_end(CloseCause cause) {
  if (handshake_ && cause == CloseCause::kTimedOut) cause = CloseCause::kHandshakeFailed;
  if (cause == CloseCause::kHandshakeFailed) ++context_.statistics.handshakes_failed;
  if (cause != CloseCause::kCompleted && group_.profile.resolves_final_offset && !takeover_) {
    const ConnectionInfo info = get_info();
    const bool is_failure = cause != CloseCause::kClosedLocally && cause != CloseCause::kClosedByPeer;
    resolver_ = std::make_unique<FinalOffsetResolver>(
        context_, OffsetRange{info.saved_offset, info.sent_offset},
        cause == CloseCause::kClosedLocally ? kFenceDelay : 0s, lookup_addresses_);
    if (failover_ && is_failure) {
      failover_->save_stream(get_resume_point(), stream_.get_send_buffer());
      if (failover_->get_former_owner()) resolver_->add_owner(*failover_->get_former_owner());
      // The resolver has its answer already, but the next attempt needs the log's current members.
      if (failover_->is_resuming()) failover_->get_former_owner()->query_group(context_, QueryKind::kProbe);
    }
    if (owner_)
      resolver_->add_owner(*owner_,
                           info.saved_offset > checkpoint_offset_ ? info.saved_offset : StreamOffset{});
    if (has_consented()) resolver_->add_owner(candidate_->owner, {});
  }
  const bool must_inform_target = cause == CloseCause::kClosedLocally && has_consented();
  if (candidate_) candidate_->handoff.handle_connection_end();
  if (must_inform_target)
    retired_channels_.add_closing_channel(std::move(candidate_->channel), context_.now + kFenceDelay);
  candidate_.reset();
  handshake_.reset();
  return cause;
}

Status ClientConnection::detach() {
  if (has_ended()) return Status::kClosed;
  end_connection(CloseCause::kFenced, "the client has detached");
  return Status::kOk;
}

void ClientConnection::advance_takeover() {
  // After an abort, the final offset is unknown.
  std::optional<TakeoverResolver::Result> result =
      has_ended() ? TakeoverResolver::Result{} : takeover_->poll_result();
  if (!result) return;
  end_connection(result->cause, result->reason);
  emit_event(std::move(result->resolved));
  takeover_.reset();
}

void ClientConnection::report_closed(Closed closed) {
  const ByteView unread_bytes = stream_.get_receive_buffer().peek();
  closed.unread_bytes.assign(unread_bytes.begin(), unread_bytes.end());
  closed.handshake_result = std::move(refused_handshake_result_);
  emit_event(std::move(closed));
}

bool ClientConnection::is_finished() const {
  return Connection::is_finished() && !resolver_ && !takeover_ && retired_channels_.is_confirmed();
}

// --- Outgoing packets ---

std::optional<Transmit> ClientConnection::poll_transmit(MutableByteView buffer) {
  apply_shared_loss_rate();
  update_timers();
  // The server drops a protected packet that arrives ahead of the last handshake flight.
  is_behind_flight_ = channel_ && handshake_ && !context_.cleartext_datagrams.empty();
  if (!channel_ || is_behind_flight_ || context_.now < get_batch_time()) return std::nullopt;
  OutgoingPacket packet = channel_->start_packet(context_, stream_);
  if (candidate_) candidate_->handoff.write_source_frames(context_.now, packet.frames);
  const bool is_query_due = context_.now >= get_status_query_time();
  if (is_query_due) {
    last_query_time_ = context_.now;
    (owner_end_ && has_consented() ? candidate_->owner : *owner_).send_liveness_query(context_);
  }
  // An owner that still has the connection answers only the ping.
  if (is_query_due || context_.now >= get_input_ping_time()) {
    write_ping(packet.frames);
  }
  const std::optional<Transmit> transmit = send_packet(packet, buffer);
  if (is_awaiting_activation()) failover_->record_poll(transmit.has_value(), stream_.get_rtt());
  if (transmit) return transmit;
  std::optional<Transmit> control = poll_non_owner_channels(buffer);
  if (control) control->flow = handle_.get_value();
  return control;
}

TimePoint ClientConnection::get_status_query_time() const {
  const bool is_source_lost = owner_end_ && has_consented();
  const TimePoint request_time = is_source_lost ? owner_end_->time : keepalive_.get_request_time();
  if (has_ended() || request_time == kNever || (!owner_ && !is_source_lost)) return kNever;
  if (failover_ && failover_->get_suspicion().defers_owner_query(std::max(last_query_time_, request_time)))
    return kNever;
  if (last_query_time_ >= request_time) {
    return last_query_time_ +
           std::max(get_answer_timeout(), std::min<Duration>((last_query_time_ - request_time) / 4, 500ms));
  }
  // The server of a resume denies the ownership until the last handshake flight has reached it.
  const bool may_lack_flight = is_awaiting_activation() && failover_->is_resuming();
  return request_time + get_answer_timeout() +
         (may_lack_flight ? failover_->get_handshake_timeout() : kMinRestartTime);
}

TimePoint ClientConnection::get_input_ping_time() const {
  // Without unsaved bytes, no retransmission carries the RESUME frame.
  if (is_awaiting_activation() && !has_ended() && failover_->is_resuming() &&
      stream_.get_send_buffer().get_unsaved_range().is_empty()) {
    const TimePoint last_time = keepalive_.get_last_ping_time();
    if (last_time == kImmediately) return kImmediately;
    return last_time + std::max(get_answer_timeout(), keepalive_.get_request_age(last_time) / 2);
  }
  if (!failover_ || has_ended() || handshake_ || keepalive_.get_request_time() != kNever) return kNever;
  return failover_->get_ping_time(keepalive_.get_last_ping_time());
}

void ClientConnection::update_timers() {
  if (handshake_) {
    const std::optional<Reason> failure = handshake_->get_failure();
    if (failure) {
      end_connection(CloseCause::kHandshakeFailed, *failure);
    } else if (handshake_->send_due_packets()) {
      keepalive_.record_request(context_.now);
      if (failover_) failover_->send_lookup(lookup_addresses_);
    }
  }
  if (takeover_) advance_takeover();
  update_close_state();
  if (failover_) monitor_owner();
  if (resolver_ && is_closed()) {
    const bool has_closed = close_state_->get_cause() == CloseCause::kClosedLocally;
    if (const auto result = resolver_->poll_result(has_closed ? std::optional{close_state_->get_reason().code}
                                                              : std::nullopt))
      report_final_offset(*result);
  }
  retired_channels_.remove_expired(context_.now);
}

void ClientConnection::monitor_owner() {
  if (owner_end_ && has_consented())
    return failover_->monitor_owner(&candidate_->owner, owner_end_->time, stream_);
  failover_->monitor_owner(owner_ && !has_ended() ? &*owner_ : nullptr,
                           std::min(keepalive_.get_request_time(), stall_start_time_), stream_);
  if (failover_->get_suspicion().is_confirmed()) failover_->prepare_resume(*owner_, get_resume_point());
}

ResumePoint ClientConnection::get_resume_point() const {
  return {id_, channel_ ? get_last_epoch() : Epoch{}, stream_.get_send_buffer().get_unsaved_range().begin,
          stream_.get_receive_buffer().get_consumed_offset()};
}

void ClientConnection::report_final_offset(FinalOffsetResolved result) {
  const PossibleOwner* predecessor = resolver_->find_last_active_owner();
  if (failover_ && result.final_offset && predecessor != nullptr)
    result.resume_state = failover_->make_resume_state(*predecessor, *result.final_offset, lookup_addresses_);
  emit_event(std::move(result));
  resolver_.reset();
  failover_.reset();
}

void ClientConnection::attach_frames(Writer& frames) {
  if (failover_ && !has_ended()) failover_->write_frames(frames);
}

std::optional<Transmit> ClientConnection::poll_non_owner_channels(MutableByteView buffer) {
  if (const auto transmit =
          retired_channels_.poll_transmit(context_, stream_, close_state_.get(), peer_capabilities_, buffer))
    return transmit;
  if (!candidate_) return std::nullopt;
  OutgoingPacket packet = candidate_->channel.start_packet(context_, stream_);
  candidate_->handoff.write_target_frames(context_.now, /*is_source_lost=*/owner_end_ != nullptr,
                                          packet.frames);
  return candidate_->channel.send_control_packet(context_, stream_, packet, buffer);
}

TimePoint ClientConnection::get_deadline() const {
  if (is_behind_flight_) return kImmediately;
  TimePoint deadline =
      std::min(std::max(Connection::get_deadline(), get_batch_time()), retired_channels_.get_deadline());
  if (handshake_) deadline = std::min(deadline, handshake_->get_deadline());
  if (failover_) deadline = std::min(deadline, failover_->get_suspicion().get_deadline());
  deadline = std::min(deadline,
                      std::max(std::min(get_status_query_time(), get_input_ping_time()), get_batch_time()));
  if (candidate_) deadline = std::min(deadline, candidate_->handoff.get_deadline());
  if (takeover_) deadline = std::min(deadline, takeover_->get_deadline());
  if (resolver_ && is_closed()) deadline = std::min(deadline, resolver_->get_deadline());
  return deadline;
}

}  // namespace hst::core
