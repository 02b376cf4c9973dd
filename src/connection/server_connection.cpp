#include "connection/server_connection.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

constexpr const char* kLogFenceReason = "the log group has fenced the connection";

}  // namespace

ServerConnection::ServerConnection(EndpointContext& context, ConnectionHandle handle,
                                   const AcceptedHandshake& handshake)
    : Connection(context, handshake.group, handle, Side::kServer, handshake.is_recorded),
      log_reporter_(context,
                    handshake.resume_offer ? &handshake.resume_offer->group : context.find_local_group()),
      resume_secret_hash_(handshake.parameters.properties.resume_secret_hash),
      last_epoch_(handshake.keys.epoch) {
  id_ = handshake.keys.connection;
  peer_capabilities_ = handshake.parameters.properties.capabilities;
  channel_.emplace(context, Side::kServer, handshake.keys, handshake.client_address);
  if (const std::optional<ResumeOffer>& offer = handshake.resume_offer) {
    const ResumePoint& point = *handshake.parameters.resume;
    skip_stream_to(point.consumed_offset, point.saved_offset, point.saved_offset);
    state_ = std::make_unique<ResumeAcceptor>(context, handle, point, *offer);
  } else {
    if (!group_.profile.is_peer_link)
      stream_.get_receive_buffer().limit_capacity(context.config.max_accepted_receive_buffer_size);
    activate({}, {.state_version = context.config.state_version});
    welcome_timer_.start();
    emit_event(Accepted{handshake.peer});
  }
  start_epoch({.rtt = handshake.rtt});
}

ServerConnection::ServerConnection(EndpointContext& context, ConnectionHandle handle,
                                   const ConnectionEpoch& attempt, const OfferMessage& offer,
                                   std::unique_ptr<PeerSender> peer)
    : Connection(context, context.application, handle, Side::kServer,
                 /*is_recorded=*/context.config.delivery_store != nullptr),
      state_(std::make_unique<TargetHandoff>(*this, std::move(peer), context.handoff_credit, attempt.epoch,
                                             offer)),
      log_reporter_(context, context.find_local_group()),
      resume_secret_hash_(offer.client.resume_secret_hash),
      last_epoch_(attempt.epoch),
      may_receive_end_request_(true) {
  id_ = attempt.connection;
  peer_capabilities_ = offer.client.capabilities;
  const Secret secret =
      derive_next_secret(offer.secret, attempt.epoch, context.get_incarnation(is_recorded()));
  channel_.emplace(context, Side::kServer,
                   KeyLogRecord{id_, attempt.epoch, offer.client_route, get_route(), secret},
                   SocketAddress{});
  start_epoch({.rtt = offer.client_rtt});
}

// --- State ---

Connection::Access ServerConnection::get_access() const {
  return std::visit(Overloaded{[](const Owning&) { return Access::kFull; },
                               [](const Resuming& acceptor) {
                                 return acceptor->has_proof() ? Access::kFrozen : Access::kNone;
                               },
                               [](const Arriving&) { return Access::kNone; },
                               [](const Leaving& source) {
                                 if (source->is_frozen()) return Access::kFrozen;
                                 return source->stops_delivery() ? Access::kSendOnly : Access::kFull;
                               },
                               [](const Ended& ended) { return ended.last_access; }},
                    state_);
}

bool ServerConnection::is_flushing() const {
  const auto* source = std::get_if<Leaving>(&state_);
  return source != nullptr && (*source)->is_flushing() && is_activation_committed();
}

template <typename Alternative>
Status ServerConnection::apply_input(const auto& input) {
  auto* machine = find_machine<Alternative>();
  if (machine == nullptr) return Status::kInvalidState;
  bool has_applied = true;
  if constexpr (std::is_void_v<decltype(input(*machine))>) {
    input(*machine);
  } else {
    has_applied = input(*machine);
  }
  advance_state(*machine);
  if (deferred_end_ && std::holds_alternative<Owning>(state_)) {
    if (std::exchange(has_deferred_finish_, false)) apply_frozen_end_request({EndKind::kFinish});
    apply_frozen_end_request(*std::exchange(deferred_end_, {}));
  }
  return has_applied ? Status::kOk : Status::kInvalidState;
}

void ServerConnection::advance_state(ResumeAcceptor& acceptor) {
  if (const ResumeAcceptor::Refusal* refusal = acceptor.get_refusal()) {
    // A client does not resume after a deliberate close.
    end_connection(refusal->is_permanent ? CloseCause::kClosedLocally : CloseCause::kNeverActivated,
                   Reason(refusal->reason));
  } else if (std::optional<ResumeAcceptor::Activation> activation = acceptor.take_activation()) {
    if (activation->state.application_state.empty())
      stream_.get_receive_buffer().limit_capacity(context_.config.max_accepted_receive_buffer_size);
    activate(activation->predecessor, activation->state, activation->has_session_ended);
    welcome_timer_.start();
    emit_event(std::move(activation->state));
  }
}

void ServerConnection::advance_state(TargetHandoff& target) {
  if (target.get_path_token()) path_validator_.handle_response(*target.get_path_token(), *channel_);
  if (target.has_failed()) return end_connection(CloseCause::kNeverActivated, Reason(target.get_reason()));
  if (target.get_state() != TargetHandoff::kActive) return;
  start_epoch(target.get_path_estimate());
  HandoffActivated state = target.take_activation();
  unconfirmed_source_ = target.take_source();
  activate(LogPosition(target.get_source_position()), state);
  emit_event(std::move(state));
  confirm_activation();
}

void ServerConnection::advance_state(SourceHandoff& source) {
  if (source.has_aborted()) {
    if (ownership_recorder_) ownership_recorder_->record_handoff_abort();
    state_ = Owning{};
  } else if (const auto cause = source.get_release_cause(); cause && !has_queued_ownership_event()) {
    // Until the application has seen the outcome, it may still end the connection through this source.
    end_connection(*cause, {});
  }
}

void ServerConnection::activate(const LogPosition& predecessor, const HandoffActivated& state,
                                bool has_session_ended) {
  state_ = Owning{};
  if (!is_recorded()) return;
  SendBuffer& output = stream_.get_send_buffer();
  output.set_release_limit(output.get_end_offset());
  if (context_.recorder.get_replicated_store() == nullptr) return;
  const ActivationRecord activation{stream_.get_receive_buffer().get_consumed_offset(), predecessor,
                                    resume_secret_hash_.get_value()};
  ownership_recorder_ =
      std::make_unique<OwnershipRecorder>(context_.recorder, get_ownership(), stream_, activation, state,
                                          peer_capabilities_.contains(Capability::kTakeover));
  if (channel_->get_epoch() == Epoch{1}) return;
  if (const auto& read_account = context_.config.account_reader) {
    if (const std::string account = read_account(state.application_state); !account.empty())
      ownership_recorder_->record_session(SessionRecord::Kind::kUpdate, has_session_ended ? "" : account);
  }
  if (!is_resumable()) {
    if (ownership_recorder_->has_open_session())
      confirmation_batch_ = context_.recorder.hold_output(get_held_output());
    return;
  }
  // Until the activation is committed, a resume starts from the predecessor's state.
  hold_output();
  activation_batch_ = last_batch_;
}

void ServerConnection::confirm_activation() {
  if (unconfirmed_source_ && is_activation_committed() && context_.recorder.is_committed(confirmation_batch_))
    std::exchange(unconfirmed_source_, {})->send_vote(Vote::kCommitted);
}

CloseCause ServerConnection::handle_end(CloseCause cause) {
  const ResumeAcceptor* acceptor = find_machine<Resuming>();
  const bool is_announced = acceptor == nullptr || acceptor->is_announced();
  if (acceptor != nullptr && is_announced) cause = CloseCause::kNeverActivated;
  std::unique_ptr<PeerSender> successor;
  if (TargetHandoff* target = find_machine<Arriving>()) {
    target->handle_connection_end();
    cause = CloseCause::kNeverActivated;
  } else if (SourceHandoff* source = find_machine<Leaving>()) {
    source->handle_connection_end();
    if (cause == CloseCause::kClosedByPeer && ownership_recorder_) ownership_recorder_->record_client_close();
    if (source->get_state() == SourceHandoff::kUnknown) cause = CloseCause::kOutcomeUnknown;
    if (source->get_state() == SourceHandoff::kReleased) {
      cause = source->get_release_cause().value_or(CloseCause::kHandedOffUnconfirmed);
      successor = source->take_target();
    }
  }
  state_ = Ended{get_access(), is_announced, std::move(successor)};
  if (cause == CloseCause::kTimedOut && ownership_recorder_) {
    // The silence may be this server's own pause or partition. If the client has given up, the log has a
    // fence or a seal before this record.
    std::exchange(ownership_recorder_, {})->record_end(cause);
    hold_output();
    std::get<Ended>(state_).end_batch = last_batch_;
  }
  if (unconfirmed_source_)
    std::exchange(unconfirmed_source_, {})->send_message(LinkKind::kControl, ForgottenMessage{});
  welcome_timer_.stop();
  channel_->get_votes().entry.stop_repeating();
  channel_->get_votes().exit.stop_repeating();
  return cause;
}

bool ServerConnection::is_close_cause_final() const {
  return acknowledgement_gate_.is_fenced() ||
         context_.recorder.is_committed(std::get<Ended>(state_).end_batch);
}

void ServerConnection::report_closed(Closed closed) {
  if (ownership_recorder_) ownership_recorder_->record_end(closed.cause, closed.reason_code);
  if (may_receive_end_request_ && std::get<Ended>(state_).successor) close_state_->extend_lingering();
  if (get_access() == Access::kFrozen) closed.sent_offset = stream_.get_send_buffer().get_written_offset();
  if (!std::get<Ended>(state_).is_announced) return handle_polled_event({handle_, std::move(closed)});
  emit_event(std::move(closed));
}

Status ServerConnection::apply_end_request(const EndRequestMessage& request, bool is_deferred) {
  SourceHandoff* source = find_machine<Leaving>();
  const bool is_outcome_awaited =
      source != nullptr && source->is_frozen() &&
      (source->get_state() != SourceHandoff::kReleased || has_queued_ownership_event());
  if (!is_outcome_awaited) {
    is_deferred |= has_queued_ownership_event();
    const auto& handler = context_.config.deferred_close_handler;
    if (is_deferred && request.kind == EndKind::kClose && check_owner() == Status::kOk && !close_state_ &&
        handler && handler(handle_, request.reason))
      return Status::kOk;
    // An application that does not know that it is the owner would not record its state after this FIN.
    const bool keeps_state = is_deferred && ownership_recorder_ && ownership_recorder_->is_state_current();
    const Status status = Connection::request_end(request);
    if (keeps_state && !ownership_recorder_->is_state_current())
      ownership_recorder_->record_unchanged_state();
    return status;
  }
  if (!deferred_end_ || deferred_end_->kind < request.kind) {
    defer_end_request(request);
    source->send_to_target(request);
  }
  // The target can become the owner without the request, so kOk would promise too much.
  return Status::kFrozen;
}

void ServerConnection::defer_end_request(const EndRequestMessage& request) {
  has_deferred_finish_ |= deferred_end_ && deferred_end_->kind == EndKind::kFinish;
  deferred_end_ = std::make_unique<EndRequestMessage>(request);
}

void ServerConnection::apply_frozen_end_request(const EndRequestMessage& request) {
  if (!try_send_to_successor(request)) apply_end_request(request, /*is_deferred=*/true);
}

bool ServerConnection::try_send_to_successor(const PeerMessage::Body& body) {
  if (const auto* ended = std::get_if<Ended>(&state_); ended != nullptr && ended->successor) {
    ended->successor->send_message(LinkKind::kControl, body);
    return true;
  }
  SourceHandoff* source = find_machine<Leaving>();
  if (source == nullptr || source->get_state() != SourceHandoff::kReleased) return false;
  source->send_to_target(body);
  return true;
}

void ServerConnection::finish_end_requests() {
  if (!may_receive_end_request_ && !has_queued_ownership_event()) try_send_to_successor(ForgottenMessage{});
}

// --- Packets ---

void ServerConnection::handle_datagram(const SocketAddress& address, ByteView datagram) {
  const std::optional<Packet> packet = channel_->open_packet(context_, datagram, stream_);
  if (!packet) return context_.count_drop(DropReason::kAuthenticationFailed);
  if (channel_->is_duplicate(*packet)) return context_.count_drop(DropReason::kDuplicate);

  measure_loss(*channel_, *packet);
  if (address != channel_->get_peer_address() && channel_->is_newest(*packet))
    path_validator_.handle_new_address(context_, address);
  // A client acknowledges only after it has been welcomed. A resuming one stops sending its proof then.
  if (packet->header.acknowledgement && packet->find_frame<ResumeFrame>() == nullptr) welcome_timer_.stop();
  if (SourceHandoff* source = find_machine<Leaving>()) source->record_client_packet();
  if (packet->header.has_frames) handle_frames(*packet);
  receive_packet(*packet);
  if (ownership_recorder_ && std::holds_alternative<Owning>(state_))
    ownership_recorder_->record_saved_output();
}

void ServerConnection::handle_kept_segment(const Segment& segment, std::size_t size) {
  apply_input<Leaving>([&](SourceHandoff& source) { source.handle_client_segment(segment, size); });
}

void ServerConnection::handle_frames(const Packet& packet) {
  if (const auto* response = packet.find_frame<PathResponseFrame>())
    path_validator_.handle_response(response->token, *channel_);
  if (const auto* resume = packet.find_frame<ResumeFrame>()) handle_resume_frame(*resume);
  if (const auto* probe = packet.find_frame<ProbeFrame>()) {
    probe_timestamp_ = probe->timestamp;
    probe_replies_.add_request();
  }
  const auto handle_client_frames = [&](auto& machine) { machine.handle_client_frames(packet); };
  apply_input<Arriving>(handle_client_frames);
  apply_input<Leaving>(handle_client_frames);
  channel_->get_votes().handle_packet(packet);
  if (const auto* close = packet.find_frame<CloseFrame>()) {
    stream_.get_send_buffer().mark_saved(close->saved_offset);
    const CloseCause cause = get_close_cause(*close, CloseCause::kFenced);
    const Reason reason = get_close_reason(packet);
    // The fence that a client requests after its close can overtake the CLOSE, even in this endpoint's queue.
    if (cause == CloseCause::kClosedByPeer && acknowledgement_gate_.is_fenced() &&
        close_state_->get_cause() == CloseCause::kFenced)
      context_.use_replicated_store().handle_fenced_close(
          {id_, channel_->get_epoch(), context_.get_incarnation(/*is_recorded=*/true)}, reason.code);
    end_connection(cause, reason);
  }
}

void ServerConnection::handle_resume_frame(const ResumeFrame& frame) {
  apply_input<Resuming>([&](ResumeAcceptor& acceptor) {
    if (const std::optional<OffsetRange> window = acceptor.handle_resume_frame(frame))
      skip_stream_to(stream_.get_send_buffer().get_written_offset(), window->begin, window->end);
  });
}

std::optional<Transmit> ServerConnection::poll_transmit(MutableByteView buffer) {
  apply_shared_loss_rate();
  apply_input<Resuming>([&](ResumeAcceptor& acceptor) {
    if (std::optional<HandoffOffered> offer = acceptor.poll_grant()) emit_event(std::move(*offer));
  });
  apply_input<Arriving>([&](TargetHandoff& target) { target.apply_timeout(context_.now); });
  apply_input<Leaving>([&](SourceHandoff& source) {
    if (close_state_) source.cancel();
    source.advance_attempt(context_.now);
  });
  update_close_state();

  OutgoingPacket packet = channel_->start_packet(context_, stream_);
  if (probe_replies_.poll_due()) packet.frames.write_tagged(ProbeAckFrame{probe_timestamp_});
  if (const std::optional<SocketAddress> address = path_validator_.write_challenge(packet.frames))
    return Transmit{*address, channel_->seal_packet(context_, packet, buffer), handle_.get_value()};
  if (is_activation_committed()) {
    // A peer link's client gives up after max_answered_flight_count, which one burst of losses can outlast.
    const int copy_count = group_.profile.is_peer_link ? 1 : 0;
    if (welcome_timer_.is_running() &&
        welcome_timer_.poll_due(context_.now,
                                {.timeout = make_control_timeout(stream_.get_rtt(), context_.queue_delay),
                                 .later_copy_count = copy_count,
                                 .backoff_copy_count = copy_count}))
      packet.frames.write_tagged(PingFrame{});
    if (SourceHandoff* source = find_machine<Leaving>()) source->write_frames(context_.now, packet.frames);
  }
  return send_packet(packet, buffer);
}

void ServerConnection::attach_frames(Writer& frames) {
  const bool has_welcome = welcome_timer_.is_running() && is_activation_committed();
  if (has_welcome) frames.write_tagged(WelcomeFrame{make_ticket()});
  if (is_recorded())
    log_reporter_.attach_frames(context_, channel_->get_epoch(), peer_capabilities_,
                                channel_->get_peer_address(), has_welcome, frames);
  if (ownership_recorder_ && is_resumable() && peer_capabilities_.contains(Capability::kResumeKeys))
    log_reporter_.attach_resume_keys(context_, get_ownership(), has_welcome, frames);
}

OwnerTicket ServerConnection::make_ticket() const {
  OwnerTicket ticket = context_.get_ticket_issuer(is_recorded()).make_ticket(get_ownership());
  ticket.store_position = log_reporter_.get_first_position();
  return ticket;
}

TimePoint ServerConnection::get_deadline() const {
  if (!is_activation_committed()) return Connection::get_deadline();
  const TimePoint machine_deadline =
      std::visit(Overloaded{[](const Owning&) { return kNever; }, [](const Ended&) { return kNever; },
                            [](const auto& machine) { return machine->get_deadline(); }},
                 state_);
  return std::min({Connection::get_deadline(), welcome_timer_.get_deadline(), machine_deadline});
}

// --- Durability ---

void ServerConnection::record_input(OffsetRange range, ByteView payload) {
  context_.recorder.append_record({id_, channel_->get_epoch(), range.begin, range.end, payload});
  if (ownership_recorder_) ownership_recorder_->handle_input();
  hold_output();
}

void ServerConnection::record_output(ByteView data) {
  if (ownership_recorder_) ownership_recorder_->record_output(data);
  context_.reserve_output_copies();
  hold_output();
}

void ServerConnection::hold_output() {
  // A cutover waits for the source's last batch and the target's first.
  if (last_batch_ == BatchNumber{} || get_access() != Access::kFull) context_.recorder.expedite_batch();
  last_batch_ = context_.recorder.hold_output(get_held_output());
}

Recorder::HeldOutput ServerConnection::get_held_output() const {
  return {handle_, stream_.get_receive_buffer().get_consumed_offset(),
          stream_.get_send_buffer().get_end_offset()};
}

void ServerConnection::release_output(const Recorder::HeldOutput& output) {
  stream_.get_send_buffer().set_release_limit(output.send_end_offset);
  acknowledgement_gate_.handle_commit(output.consumed_offset);
  apply_acknowledgement_gate();
  stream_.end_reply_delay(channel_->get_last_segment_time());
  confirm_activation();
  notify_application();
}

std::optional<LastBatch> ServerConnection::find_last_batch() const {
  if (!is_recorded()) return LastBatch{};
  const std::optional<std::uint64_t> position = context_.recorder.find_position(last_batch_);
  if (!position) return std::nullopt;
  return LastBatch{{context_.get_incarnation(/*is_recorded=*/true), *position},
                   context_.recorder.is_committed(last_batch_)};
}

Status ServerConnection::start_session(std::string_view account) {
  if (const Status status = check_owner(); status != Status::kOk || !ownership_recorder_) return status;
  if (account.empty() || !context_.config.account_reader) return Status::kInvalidArgument;
  if (ownership_recorder_->has_open_session()) return Status::kInvalidState;
  ownership_recorder_->record_session(SessionRecord::Kind::kStart, std::string(account));
  return Status::kOk;
}

Status ServerConnection::record_session_end(CloseCause cause, ReasonCode reason_code) {
  if (const Status status = check_owner(); status != Status::kOk || !ownership_recorder_) return status;
  ownership_recorder_->record_session_end(cause, reason_code);
  return Status::kOk;
}

Status ServerConnection::end_session() {
  if (!close_state_) return Status::kInvalidState;
  if (close_state_->get_cause() != CloseCause::kClosedLocally) return Status::kClosed;
  if (ownership_recorder_ && !is_closed()) {
    std::exchange(ownership_recorder_, {})
        ->record_end(CloseCause::kClosedLocally, close_state_->get_reason().code);
  }
  return Status::kOk;
}

Status ServerConnection::record_checkpoint(ByteView application_state) {
  if (const Status status = check_owner(); status != Status::kOk || !is_resumable()) return status;
  if (application_state.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  ownership_recorder_->record_checkpoint(context_.config.state_version, application_state);
  return Status::kOk;
}

Status ServerConnection::record_change(ByteView change) {
  const Status status = check_owner();
  return status == Status::kOk ? append_change(change) : status;
}

Status ServerConnection::record_frozen_change(ByteView change) {
  return has_ended() ? Status::kClosed : append_change(change);
}

Status ServerConnection::append_change(ByteView change) {
  if (!is_resumable()) return Status::kOk;
  if (change.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  if (!ownership_recorder_->accepts_change(context_.config.state_version)) return Status::kInvalidState;
  ownership_recorder_->record_change(context_.config.state_version, change);
  return Status::kOk;
}

DeliveryAnswer ServerConnection::handle_client_fence() {
  end_connection(CloseCause::kFenced, "the client gave up and asked for the final offset");
  if (!is_closed()) return DeliveryAnswer{DeliveryState::kPending};
  if (get_access() == Access::kNone) return DeliveryAnswer{DeliveryState::kNothing};
  return DeliveryAnswer{DeliveryState::kDelivered, stream_.get_receive_buffer().get_acknowledged_offset()};
}

void ServerConnection::handle_log_fence(const DeliveryAnswer& answer) {
  // The fence voids this record, but the store takes the cause of the session's end from it.
  if (ownership_recorder_ && has_ended() && !is_closed() &&
      close_state_->get_cause() == CloseCause::kClosedByPeer)
    ownership_recorder_->record_end(CloseCause::kClosedByPeer, close_state_->get_reason().code);
  ownership_recorder_.reset();
  acknowledgement_gate_.handle_fence(answer.end_offset);
  if (has_ended() && !is_closed() && close_state_->get_cause() == CloseCause::kTimedOut)
    close_state_->await_last_ack(CloseCause::kFenced, kLogFenceReason);
  apply_acknowledgement_gate();
  end_connection(CloseCause::kFenced, kLogFenceReason);
}

// --- Handoff ---

Status ServerConnection::check_handoff_start() const {
  // The target of an ended session would end it again.
  if (close_state_ || (ownership_recorder_ && ownership_recorder_->has_ended_session()))
    return Status::kClosed;
  const bool is_exempt = context_.config.delivery_store != nullptr && !is_recorded();
  return std::holds_alternative<Owning>(state_) && !is_exempt ? Status::kOk : Status::kInvalidState;
}

void ServerConnection::start_handoff(std::unique_ptr<PeerSender> peer, const HandoffTarget& target) {
  // After such a pause, one order shortly before the freeze does not predict another.
  constexpr Duration kMinIdleTime = 100ms;
  was_idle_before_attempt_ = channel_->get_last_segment_time() < context_.now - kMinIdleTime;
  last_epoch_ = get_next_attempt().epoch;
  const OfferMessage offer{
      .secret = channel_->derive_offer_secret(last_epoch_),
      .client_route = channel_->get_peer_route(),
      .client_rtt = stream_.get_rtt(),
      .buffered_size = stream_.get_buffered_size(),
      .client = {peer_capabilities_, resume_secret_hash_.get_value()},
      .application_protocol = context_.config.application_protocol,
      .state_version = context_.config.state_version,
      .max_commit_lag = clamp_to_wire_range(target.max_commit_lag),
  };
  state_ = std::make_unique<SourceHandoff>(*this, std::move(peer), last_epoch_, target.public_address,
                                           channel_->get_peer_address(), offer);
}

// An early vote costs a message, and keeps the target from aborting until the source's log has committed.
bool ServerConnection::should_request_early_vote() const {
  // With longer pauses between orders, fewer than one in ten cutovers of about 1 ms delays any.
  constexpr Duration kMaxPause = 10ms;
  const bool is_busy =
      (!was_idle_before_attempt_ && context_.now - channel_->get_last_segment_time() <= kMaxPause) ||
      stream_.get_message_packet_count() > 1;
  return is_busy && !context_.recorder.is_commit_overdue(context_.now);
}

Status ServerConnection::freeze(Epoch epoch, ByteView application_state) {
  if (application_state.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  const Status status = apply_input<Leaving>([&](SourceHandoff& source) {
    return epoch == last_epoch_ && !close_state_ &&
           acknowledgement_gate_.has_application_acknowledged(stream_.get_receive_buffer()) &&
           source.freeze(application_state, should_request_early_vote());
  });
  if (status != Status::kOk || !is_recorded()) return status;
  if (ownership_recorder_)
    ownership_recorder_->record_checkpoint(context_.config.state_version, application_state);
  hold_output();
  return status;
}

Status ServerConnection::cancel_handoff() {
  return apply_input<Leaving>(std::mem_fn(&SourceHandoff::cancel));
}

Status ServerConnection::waive_client_confirmation() {
  return apply_input<Leaving>(std::mem_fn(&SourceHandoff::waive_client_confirmation));
}

Status ServerConnection::request_failover(Duration stall_duration) {
  if (!is_resumable() || !is_established() || has_ended()) return Status::kInvalidState;
  log_reporter_.request_failover(context_.now, stall_duration);
  request_reply();
  return Status::kOk;
}

Status ServerConnection::accept_handoff() {
  if (std::holds_alternative<Resuming>(state_))
    return apply_input<Resuming>(
        [&](ResumeAcceptor& acceptor) { acceptor.accept(stream_.get_send_buffer()); });
  return apply_input<Arriving>([&](TargetHandoff& target) {
    const LogGroup* group = context_.find_local_group();
    return target.accept({get_route(), make_ticket(), group == nullptr ? LogGroup{} : *group,
                          stream_.get_handoff_queue_delay()});
  });
}

Status ServerConnection::refuse_handoff(const Reason& reason) {
  const auto refuse = [&](auto& machine) { return machine.refuse(reason); };
  return std::holds_alternative<Resuming>(state_) ? apply_input<Resuming>(refuse)
                                                  : apply_input<Arriving>(refuse);
}

void ServerConnection::handle_source_message(const PeerMessage::Body& body) {
  const auto* request = std::get_if<EndRequestMessage>(&body);
  if (std::holds_alternative<ForgottenMessage>(body)) {
    may_receive_end_request_ = false;
    finish_end_requests();
  } else if (request == nullptr) {
    apply_input<Arriving>([&](TargetHandoff& target) { target.handle_source_message(body); });
  } else if (std::holds_alternative<Arriving>(state_)) {
    defer_end_request(*request);
  } else {
    apply_frozen_end_request(*request);
  }
}

void ServerConnection::handle_forwarded_chunk(const ChunkMessage& chunk) {
  if (has_ended() || !stream_.get_receive_buffer().import_chunk(chunk)) return;
  handle_kept_segment({chunk.offset, chunk.has_fin}, chunk.data.size());
  notify_application();
}

void ServerConnection::handle_target_message(const PeerMessage::Body& body) {
  const auto* accept = std::get_if<AcceptMessage>(&body);
  if (accept != nullptr && ownership_recorder_ && find_machine<Leaving>() != nullptr)
    ownership_recorder_->record_handoff_target(last_epoch_, *accept);
  apply_input<Leaving>([&](SourceHandoff& source) { source.handle_target_message(body); });
}

void ServerConnection::handle_link_failure(Epoch attempt_epoch, const Reason& reason) {
  if (attempt_epoch == channel_->get_epoch()) {
    apply_input<Arriving>(std::mem_fn(&TargetHandoff::handle_link_failure));
  } else {
    apply_input<Leaving>([&](SourceHandoff& source) { source.handle_link_failure(reason); });
  }
}

}  // namespace hst::core
