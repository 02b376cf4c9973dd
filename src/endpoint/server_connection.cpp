#include "endpoint/server_connection.h"

#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

// Shorter than the default keepalive interval, so that every keepalive reply reports the position.
constexpr Duration kPositionReportInterval = 4s;
// A commit that takes longer than a lost packet's recovery between servers is reported to the clients.
constexpr Duration kMinReportedStall = 20ms;

}  // namespace

ServerConnection::ServerConnection(EndpointContext& context, ConnectionHandle handle,
                                   const AcceptedHandshake& handshake)
    : Connection(context, handle, Side::kServer, handshake.is_peer_link, handshake.is_recorded),
      resume_secret_hash_(handshake.parameters.properties.resume_secret_hash),
      last_epoch_(handshake.keys.epoch) {
  id_ = handshake.keys.connection;
  peer_capabilities_ = handshake.parameters.properties.capabilities;
  channel_.emplace(context, Side::kServer, handshake.keys, handshake.client_address);
  if (const std::optional<ResumeOffer>& offer = handshake.resume_offer) {
    const ResumePoint& point = *handshake.parameters.resume;
    stream_.skip_to(point.consumed_offset, point.final_offset, offer->receive_limit);
    resume_ = std::make_unique<ResumeAcceptor>(context, handle, point, offer->epoch);
    first_group_version_ = offer->group.version;
    is_announced_ = false;
    access_ = Access::kFrozen;
  } else {
    if (const LogGroup* group = context.find_local_group()) first_group_version_ = group->version;
    activate({}, {.state_version = context.config.state_version});
    welcome_timer_.start();
    emit_event(Accepted{handshake.peer});
  }
  start_epoch({.rtt = handshake.rtt});
}

ServerConnection::ServerConnection(EndpointContext& context, ConnectionHandle handle,
                                   const ConnectionEpoch& attempt, const OfferMessage& offer,
                                   std::unique_ptr<PeerPort> port)
    : Connection(context, handle, Side::kServer, /*is_peer_link=*/false,
                 /*is_recorded=*/context.config.delivery_store != nullptr),
      target_(std::make_unique<TargetHandoff>(*this, std::move(port), attempt.epoch, offer.state_version)),
      resume_secret_hash_(offer.client.resume_secret_hash),
      last_epoch_(attempt.epoch) {
  id_ = attempt.connection;
  peer_capabilities_ = offer.client.capabilities;
  const Secret secret =
      derive_next_secret(offer.secret, attempt.epoch, context.get_incarnation(is_recorded()));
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
  if (const auto* proof = packet.find_frame<ResumeFrame>(); proof != nullptr && resume_)
    resume_->handle_proof(*proof);
  if (target_) target_->handle_client_frames(packet);
  if (source_) source_->handle_client_frames(packet);
  channel_->get_verdicts().handle_packet(packet);
  reconcile_handoffs();
  if (const auto* close = packet.find_frame<CloseFrame>()) {
    stream_.get_send_buffer().mark_saved(close->saved_offset);
    end_connection(get_close_cause(*close, CloseCause::kFenced), get_close_reason(packet));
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
  }
  reconcile_handoffs();
  if (target_) target_->apply_timeout(context_.now);
  update_closure();

  OutgoingPacket packet = channel_->start_packet(context_, stream_);
  if (probe_timestamp_) packet.frames.write_tagged(ProbeAckFrame{*std::exchange(probe_timestamp_, {})});
  if (candidate_path_ && std::exchange(candidate_path_->is_challenge_due, false)) {
    packet.frames.write_tagged(PathChallengeFrame{candidate_path_->token});
    return Transmit{candidate_path_->address, channel_->seal_packet(context_, packet, buffer)};
  }
  if (is_activation_committed()) {
    if (welcome_timer_.poll_due(context_.now, stream_.get_rtt())) packet.frames.write_tagged(PingFrame{});
    if (source_) source_->write_frames(context_.now, packet.frames);
  }
  return send_packet(packet, buffer);
}

void ServerConnection::attach_frames(Writer& frames) {
  if (welcome_timer_.is_running() && is_activation_committed())
    frames.write_tagged(WelcomeFrame{make_ticket()});
  if (is_recorded()) attach_log_frames(frames);
}

void ServerConnection::attach_log_frames(Writer& frames) {
  // The group could overflow a packet that has other large frames.
  const bool is_report_due = context_.now - position_report_time_ >= kPositionReportInterval &&
                             frames.get_size() < kBaseDatagramSize / 10;
  if (is_report_due) {
    position_report_time_ = context_.now;
    frames.write_tagged(StorePositionFrame{context_.recorder.get_committed_position()});
  }
  if (context_.recorder.get_replicated_store() == nullptr) return;
  if (const TimePoint start_time = context_.recorder.get_wait_start_time();
      start_time <= context_.now - kMinReportedStall) {
    frames.write_tagged(StallFrame{context_.now - start_time});
  }
  if (!is_report_due && !welcome_timer_.is_running()) return;
  const LogGroup& group = *context_.find_local_group();
  if (welcome_timer_.is_running() || group.version != first_group_version_)
    frames.write_tagged(LogGroupFrame{channel_->get_epoch(), group});
}

TimePoint ServerConnection::get_deadline() const {
  const TimePoint deadline = std::min({Connection::get_deadline(), target_ ? target_->get_deadline() : kNever,
                                       resume_ ? resume_->get_deadline() : kNever});
  if (!is_activation_committed()) return deadline;
  return std::min({deadline, welcome_timer_.get_deadline(), source_ ? source_->get_deadline() : kNever});
}

// --- Durability ---

void ServerConnection::activate(const LogPosition& predecessor, const HandoffActivated& state) {
  access_ = Access::kFull;
  if (!is_recorded()) return;
  SendBuffer& output = stream_.get_send_buffer();
  output.set_release_limit(output.get_end_offset());
  if (context_.recorder.get_replicated_store() == nullptr) return;
  const ActivationRecord activation{stream_.get_receive_buffer().get_consumed_offset(), predecessor,
                                    resume_secret_hash_};
  ownership_recorder_ =
      std::make_unique<OwnershipRecorder>(context_.recorder, get_ownership(), stream_, activation, state);
  if (!is_resumable() || channel_->get_epoch() == Epoch{1}) return;
  // Until the activation is committed, a resume starts from the predecessor's state.
  hold_output();
  activation_batch_ = last_batch_;
}

void ServerConnection::record_input(OffsetRange range, ByteView payload) {
  context_.recorder.append_record({id_, channel_->get_epoch(), range.begin, range.end, payload});
  hold_output();
}

void ServerConnection::record_output(ByteView data) {
  if (ownership_recorder_) ownership_recorder_->record_output(data);
  hold_output();
}

void ServerConnection::hold_output() {
  last_batch_ = context_.recorder.hold_output({handle_, stream_.get_receive_buffer().get_consumed_offset(),
                                               stream_.get_send_buffer().get_end_offset()});
}

void ServerConnection::release_output(const Recorder::HeldOutput& output) {
  if (!acknowledgement_gate_.is_fenced()) stream_.get_send_buffer().set_release_limit(output.send_end_offset);
  acknowledgement_gate_.handle_commit(output.consumed_offset);
  apply_acknowledgement_gate();
  if (target_) reconcile_handoffs();
  notify_application();
}

std::optional<LogPosition> ServerConnection::find_committed_position() const {
  if (!context_.recorder.is_committed(last_batch_)) return std::nullopt;
  return is_recorded() ? LogPosition{context_.get_incarnation(/*is_recorded=*/true),
                                     context_.recorder.get_committed_position()}
                       : LogPosition{};
}

Status ServerConnection::record_checkpoint(ByteView application_state) {
  if (const Status status = check_owner(); status != Status::kOk || !is_resumable()) return status;
  if (application_state.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  ownership_recorder_->record_checkpoint(context_.config.state_version, application_state);
  return Status::kOk;
}

Status ServerConnection::record_change(ByteView change) {
  if (const Status status = check_owner(); status != Status::kOk || !is_resumable()) return status;
  if (change.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  if (!ownership_recorder_->accepts_change(context_.config.state_version)) return Status::kInvalidState;
  ownership_recorder_->record_change(context_.config.state_version, change);
  return Status::kOk;
}

DeliveryAnswer ServerConnection::handle_client_fence() {
  end_connection(CloseCause::kFenced, "the client gave up and asked for the final offset");
  if (!is_closed()) return DeliveryAnswer{DeliveryState::kPending};
  if (access_ == Access::kNone) return DeliveryAnswer{DeliveryState::kNothing};
  return DeliveryAnswer{DeliveryState::kDelivered, stream_.get_receive_buffer().get_acknowledged_offset()};
}

void ServerConnection::handle_log_fence(const DeliveryAnswer& answer) {
  ownership_recorder_.reset();
  acknowledgement_gate_.handle_fence(answer.end_offset);
  apply_acknowledgement_gate();
  end_connection(CloseCause::kFenced, "the log group has fenced the connection");
}

// --- Ending ---

CloseCause ServerConnection::handle_end(CloseCause cause) {
  if (target_) target_->handle_connection_end();
  if (access_ == Access::kNone || (resume_ && is_announced_)) {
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
  resume_.reset();
  deferred_end_.reset();
  welcome_timer_.stop();
  channel_->get_verdicts().entry.stop_repeating();
  channel_->get_verdicts().exit.stop_repeating();
  return cause;
}

void ServerConnection::report_closed(Closed closed) {
  if (ownership_recorder_) ownership_recorder_->record_end(closed.cause);
  if (access_ == Access::kFrozen) closed.sent_offset = stream_.get_send_buffer().get_written_offset();
  if (!is_announced_) return handle_polled_event({handle_, std::move(closed)});
  emit_event(std::move(closed));
}

Status ServerConnection::request_end(const EndRequestMessage& request) {
  const bool is_outcome_awaited =
      source_ && source_->is_frozen() &&
      (source_->get_state() != SourceHandoff::kReleased || has_queued_ownership_event());
  if (!is_outcome_awaited) return Connection::request_end(request);
  if (deferred_end_ && deferred_end_->kind >= request.kind) return Status::kOk;
  deferred_end_ = std::make_unique<EndRequestMessage>(request);
  source_->forward_end_request(request);
  return Status::kOk;
}

// --- Handoff ---

void ServerConnection::reconcile_handoffs() {
  if (resume_) reconcile_resume();
  if (target_) reconcile_target();
  if (source_) reconcile_source();
  if (deferred_end_ && access_ >= Access::kSendOnly)
    Connection::request_end(*std::exchange(deferred_end_, {}));
}

void ServerConnection::reconcile_resume() {
  if (resume_->poll_grant()) {
    is_announced_ = true;
    emit_event(HandoffOffered{.state_version = resume_->get_grant()->state_version, .is_resume = true});
  } else if (const ResumeAcceptor::Refusal* refusal = resume_->get_refusal()) {
    // A client does not resume after a deliberate close.
    end_connection(refusal->is_permanent ? CloseCause::kClosedLocally : CloseCause::kNeverActivated,
                   Reason(refusal->reason));
  }
}

void ServerConnection::reconcile_target() {
  if (target_->get_path_token()) validate_path(*target_->get_path_token());
  if (target_->has_failed())
    return end_connection(CloseCause::kNeverActivated, Reason(target_->get_reason()));
  if (target_->get_state() != TargetHandoff::kActive) return;
  if (access_ == Access::kNone) {
    start_epoch(target_->get_path_estimate());
    HandoffActivated state = target_->take_activation();
    activate(target_->get_source_position(), state);
    emit_event(std::move(state));
  }
  if (is_activation_committed()) std::exchange(target_, {})->confirm_activation();
}

void ServerConnection::reconcile_source() {
  if (source_->is_frozen()) {
    access_ = Access::kFrozen;
  } else {
    access_ = source_->stops_delivery() ? Access::kSendOnly : Access::kFull;
  }
  if (source_->has_aborted()) return source_.reset();
  // Until the application has seen the outcome, it may still end the connection through this source.
  if (const auto cause = source_->get_settled_cause(); cause && !has_queued_ownership_event())
    end_connection(*cause, {});
}

Status ServerConnection::finish_handoff_call(bool has_applied) {
  reconcile_handoffs();
  return has_applied ? Status::kOk : Status::kInvalidState;
}

Status ServerConnection::check_handoff_start() const {
  if (closure_) return Status::kClosed;
  const bool is_exempt = context_.config.delivery_store != nullptr && !is_recorded();
  return source_ || access_ != Access::kFull || is_exempt ? Status::kInvalidState : Status::kOk;
}

void ServerConnection::start_handoff(std::unique_ptr<PeerPort> port, const SocketAddress& target_address) {
  last_epoch_ = get_next_attempt().epoch;
  const OfferMessage offer{
      .secret = channel_->derive_offer_secret(last_epoch_),
      .client_route = channel_->get_peer_route(),
      .client_rtt = stream_.get_rtt(),
      .buffered_size = stream_.get_buffered_size(),
      .client = {peer_capabilities_, resume_secret_hash_},
      .application_protocol = context_.config.application_protocol,
      .state_version = context_.config.state_version,
  };
  source_ = std::make_unique<SourceHandoff>(*this, std::move(port), last_epoch_, target_address, offer);
}

Status ServerConnection::freeze(Epoch epoch, ByteView application_state) {
  if (application_state.size() > context_.config.max_application_state_size) return Status::kInvalidArgument;
  const bool has_applied = source_ && epoch == last_epoch_ && !closure_ &&
                           acknowledgement_gate_.has_application_acknowledged(stream_.get_receive_buffer()) &&
                           source_->freeze(application_state);
  if (has_applied && is_recorded()) {
    record_checkpoint(application_state);
    hold_output();
  }
  return finish_handoff_call(has_applied);
}

Status ServerConnection::cancel_handoff() { return finish_handoff_call(source_ && source_->cancel()); }

Status ServerConnection::accept_handoff() {
  if (resume_) {
    if (std::optional<HandoffActivated> state = resume_->accept(stream_.get_send_buffer())) {
      activate(std::exchange(resume_, {})->get_grant()->predecessor, *state);
      welcome_timer_.start();
      emit_event(std::move(*state));
    }
    return finish_handoff_call(true);
  }
  const LogGroup* group = context_.find_local_group();
  const AcceptMessage message{get_route(), make_ticket(), group == nullptr ? LogGroup{} : *group};
  const bool has_applied = target_ && target_->accept(message);
  if (has_applied) first_group_version_ = message.target_group.version;
  return finish_handoff_call(has_applied);
}

Status ServerConnection::refuse_handoff(const Reason& reason) {
  if (resume_) resume_->refuse(reason);
  return finish_handoff_call(resume_ || (target_ && target_->refuse(reason)));
}

OwnerTicket ServerConnection::make_ticket() const {
  OwnerTicket ticket = context_.make_ticket(get_ownership(), is_recorded());
  ticket.store_position = first_store_position_;
  return ticket;
}

void ServerConnection::handle_source_message(const PeerMessage::Body& body) {
  if (const auto* request = std::get_if<EndRequestMessage>(&body)) {
    if (request_end(*request) == Status::kInvalidState)
      deferred_end_ = std::make_unique<EndRequestMessage>(*request);
  } else if (target_) {
    target_->handle_source_message(body);
  }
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

void ServerConnection::handle_link_failure(Epoch attempt_epoch, const Reason& reason) {
  if (attempt_epoch != channel_->get_epoch()) {
    source_->handle_link_failure(reason);
  } else {
    target_->handle_link_failure();
  }
  reconcile_handoffs();
}

}  // namespace hst::core
