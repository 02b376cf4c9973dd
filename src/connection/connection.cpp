#include "connection/connection.h"

namespace hst::core {
namespace {

// This report still makes a client batch its orders, and extends its failover_timeout to only 0.5 s.
constexpr Duration kMaxEjectedDelay = 200ms;

// A report costs about two repetitions, which a shorter unreported wait does not cause.
constexpr Duration kMaxUnreportedDelay = 10ms;

// The peer has received a reply, and has then had no data to send for kLateAckDelay.
bool is_late_acknowledgement(const PacketHeader& header) {
  return !header.segment && header.acknowledgement && header.acknowledgement->delay >= kLateAckDelay;
}

StreamRole select_stream_role(const ConnectionProfile& profile, Side side) {
  if (profile.is_peer_link) return StreamRole::kPeerLink;
  return side == Side::kClient ? StreamRole::kClient : StreamRole::kServer;
}

}  // namespace

Connection::Connection(EndpointContext& context, ConnectionGroup& group, ConnectionHandle handle, Side side,
                       bool is_recorded)
    : context_(context),
      group_(group),
      handle_(handle),
      acknowledgement_gate_(is_recorded),
      stream_(select_stream_role(group.profile, side),
              {group.profile.send_buffer_size, group.profile.receive_buffer_size, group.budget}),
      side_(side),
      is_recorded_(is_recorded) {
  ++group_.handle_count;
  context.scheduler.set_urgent(get_route(), group.profile.is_urgent);
}

// --- The application's calls ---

Status Connection::check_owner() const {
  if (get_access() == Access::kFrozen) return Status::kFrozen;
  if (has_ended()) return Status::kClosed;
  return get_access() == Access::kNone && side_ == Side::kServer ? Status::kInvalidState : Status::kOk;
}

Status Connection::check_writable() const {
  if (const Status status = check_owner(); status != Status::kOk) return status;
  return close_state_ || stream_.get_send_buffer().is_finished() ? Status::kClosed : Status::kOk;
}

WriteResult Connection::write(ByteView data) {
  if (const Status status = check_writable(); status != Status::kOk) return {status};
  SendBuffer& buffer = stream_.get_send_buffer();
  const std::size_t size = std::min(data.size(), buffer.get_free_size());
  buffer.write(data.first(size));
  if (is_recorded_ && size > 0) record_output(data.first(size));
  return {size < data.size() ? request_writable() : Status::kOk, size};
}

Status Connection::request_writable() {
  const SendBuffer& buffer = stream_.get_send_buffer();
  readiness_.request_writable(buffer.get_saved_offset());
  if (const BufferQuota* quota = buffer.find_limiting_quota()) {
    stop_waiting_for_capacity();
    awaited_capacity_ = buffer.get_free_size() + 1;
    context_.capacity_waiters.add_waiter(*quota, {awaited_capacity_, handle_});
  }
  return Status::kOk;
}

void Connection::handle_capacity_growth() {
  stop_waiting_for_capacity();
  readiness_.handle_capacity_growth();
  notify_application();
}

Status Connection::set_buffer_quota(std::size_t size, Connection* partner) {
  if (std::exchange(has_buffer_quota_, true)) return Status::kInvalidState;
  if (partner != nullptr && partner != this && partner->has_buffer_quota_) {
    if (!partner->buffer_quota_) partner->join_buffer_quota(std::make_shared<BufferQuota>());
    join_buffer_quota(partner->buffer_quota_);
  } else if (size < group_.profile.send_buffer_size + group_.profile.receive_buffer_size +
                        stream_.get_buffered_size()) {
    join_buffer_quota(std::make_shared<BufferQuota>());
  }
  if (buffer_quota_) buffer_quota_->limit = size;
  return Status::kOk;
}

void Connection::join_buffer_quota(std::shared_ptr<BufferQuota> quota) {
  buffer_quota_ = std::move(quota);
  stream_.get_send_buffer().add_quota(*buffer_quota_);
  stream_.get_receive_buffer().add_quota(*buffer_quota_);
}

Status Connection::consume(std::size_t size, ByteView record_payload) {
  if (size > peek().size()) {
    if (close_state_) return Status::kClosed;
    return is_delivering() ? Status::kInvalidArgument : Status::kFrozen;
  }
  if (record_payload.size() > DeliveryRecord::kMaxPayloadSize) return Status::kInvalidArgument;
  ReceiveBuffer& buffer = stream_.get_receive_buffer();
  const OffsetRange range{buffer.get_consumed_offset(), buffer.get_consumed_offset() + size};
  buffer.consume(size);
  if (is_recorded_ && size > 0) record_input(range, record_payload);
  return group_.profile.defers_acknowledgement ? Status::kOk : acknowledge(range.end);
}

Status Connection::acknowledge(StreamOffset offset) {
  if (offset > stream_.get_receive_buffer().get_consumed_offset()) return Status::kInvalidArgument;
  acknowledgement_gate_.handle_acknowledgement(offset);
  apply_acknowledgement_gate();
  return Status::kOk;
}

void Connection::apply_acknowledgement_gate() {
  acknowledgement_gate_.apply(stream_.get_receive_buffer());
  close_if_ack_is_final();
}

bool Connection::is_peer_finished() const {
  const ReceiveBuffer& buffer = stream_.get_receive_buffer();
  return buffer.has_fin_at(buffer.get_consumed_offset() + peek().size());
}

Status Connection::request_end(const EndRequestMessage& request) {
  if (const Status status = check_owner(); status != Status::kOk) return status;
  switch (request.kind) {
    case EndKind::kFinish:
      if (stream_.get_send_buffer().is_finished()) break;
      stream_.get_send_buffer().finish();
      if (is_recorded_) record_output({});
      break;
    case EndKind::kClose:
      if (close_state_) return Status::kClosed;
      close_state_ = std::make_unique<CloseState>(context_, group_.profile, request.reason);
      break;
    case EndKind::kAbort:
      end_connection(CloseCause::kClosedLocally, request.reason);
      break;
  }
  return Status::kOk;
}

void Connection::send_datagram(ByteView message) {
  if (!datagrams_) datagrams_ = std::make_unique<DatagramQueue>();
  datagrams_->push(message);
}

ConnectionInfo Connection::get_info() const {
  const SendBuffer& send_buffer = stream_.get_send_buffer();
  return {
      .id = id_,
      .epoch = channel_ ? channel_->get_epoch() : Epoch{},
      .peer_address = channel_ ? channel_->get_peer_address() : SocketAddress{},
      .smoothed_rtt = stream_.get_rtt(),
      .saved_offset = send_buffer.exclude_fin(send_buffer.get_saved_offset()),
      .sent_offset = send_buffer.exclude_fin(send_buffer.get_sent_offset()),
      .written_offset = send_buffer.get_written_offset(),
      .acknowledged_offset = stream_.get_receive_buffer().get_acknowledged_offset(),
      .consumed_offset = stream_.get_receive_buffer().get_consumed_offset(),
      .loss_rate = stream_.get_loss_estimator().get_measured_rate(),
      .has_peer_received_data = send_buffer.is_first_byte_received(),
      .min_rtt = stream_.get_min_rtt(),
  };
}

// --- Events ---

bool Connection::changes_ownership(const Event::Details& details) const {
  return side_ == Side::kServer && (std::holds_alternative<HandoffActivated>(details) ||
                                    std::holds_alternative<HandoffFinished>(details));
}

void Connection::emit_event(Event::Details details) {
  if (changes_ownership(details)) ++queued_ownership_event_count_;
  group_.events.push_back({handle_, std::move(details)});
}

void Connection::trace_transition(TraceRecord record) {
  if (!context_.config.trace_callback || !group_.profile.is_traced) return;
  record.time = context_.now;
  record.connection = id_;
  context_.config.trace_callback(record);
}

void Connection::notify_application() {
  const StreamOffset readable_end = stream_.get_receive_buffer().get_readable_end();
  if (is_delivering() && readiness_.poll_readable(readable_end)) emit_event(Readable{});
  const StreamOffset saved_offset = stream_.get_send_buffer().get_saved_offset();
  if (is_sending() && queued_ownership_event_count_ == 0 && readiness_.poll_writable(saved_offset))
    emit_event(Writable{});
}

void Connection::restart_delivery() {
  readiness_.rearm_readable(stream_.get_receive_buffer().get_consumed_offset());
  notify_application();
}

void Connection::handle_polled_event(const Event& event) {
  if (changes_ownership(event.details) && --queued_ownership_event_count_ == 0) {
    handle_polled_ownership();
    restart_delivery();
  }
  if (std::holds_alternative<Readable>(event.details)) readiness_.handle_polled_readable();
  if (!std::holds_alternative<Closed>(event.details)) return;
  is_handle_valid_ = false;
  stop_waiting_for_capacity();
  --group_.handle_count;
  stream_.get_send_buffer().discard();
  stream_.get_receive_buffer().discard();
}

// --- Packets ---

void Connection::skip_stream_to(StreamOffset send_offset, StreamOffset receive_offset,
                                StreamOffset receive_limit) {
  stream_.skip_to(send_offset, receive_offset, receive_limit);
  readiness_.rearm_readable(receive_offset);
}

void Connection::start_epoch(const PathEstimate& estimate) {
  const std::size_t ip_and_udp_header_size = channel_->get_peer_address().is_ipv4() ? 28 : 48;
  stream_.start_epoch(
      estimate,
      std::clamp(context_.config.max_mtu - ip_and_udp_header_size, kBaseDatagramSize, kMaxDatagramSize),
      peer_capabilities_);
}

// The peer's timeout has room for jitter, for the delay that this side reports and for a commit.
Duration Connection::get_reply_delay() const {
  const Duration jitter = is_recorded_ ? stream_.get_rtt_jitter() : 0s;
  return std::min(get_queue_delay() + 4 * jitter, kLateAckDelay) / 2 + (is_recorded_ ? kCommitWait : 0s);
}

void Connection::measure_loss(const Channel& channel, const Packet& packet) {
  // A longer gap is an outage or a burst, against which copies do not help.
  constexpr std::uint64_t kMaxLostCount = 2;
  // A drop at this node's own socket is not random loss. The previous packet may have waited behind the
  // report.
  if (context_.socket_overflow_time >= channel.get_last_receive_time() - context_.queue_delay) return;
  LossEstimator& own_loss = stream_.get_loss_estimator();
  const auto is_pooled = [&](PacketNumber number) {
    return shares_loss_estimate() && number.get_value() % own_loss.get_sampling_interval() == 0;
  };
  const auto add_sample = [&](PacketNumber number, bool is_lost) {
    own_loss.add_packet(context_.now, is_lost);
    if (!is_pooled(number)) return;
    group_.shared_loss.add_packet(context_.now, channel.get_last_receive_time(), is_lost);
    if (is_lost && pooled_loss_count_ < UINT8_MAX) ++pooled_loss_count_;
  };
  const PacketNumber number = packet.header.number;
  if (!channel.is_newest(packet)) {
    own_loss.add_reordered_packet();
    if (is_pooled(number)) group_.shared_loss.add_reordered_packet();
    return;
  }
  for (std::uint64_t distance = std::min(channel.get_gap_size(packet), kMaxLostCount); distance > 0;
       --distance)
    add_sample(number - distance, /*is_lost=*/true);
  add_sample(number, /*is_lost=*/false);
  if (shares_loss_estimate()) {
    const float weight = 1 / static_cast<float>(own_loss.get_sampling_interval());
    group_.shared_loss.add_trains(context_.now, stream_.take_train_losses(), weight);
    if (const auto* trains = packet.find_frame<TrainLossFrame>())
      group_.shared_loss.add_trains(context_.now, *trains, weight);
    if (stream_.is_congested() || is_peer_congested_)
      group_.shared_loss.remove_losses(std::exchange(pooled_loss_count_, 0));
    schedule_loss_alerts();
  } else if (&channel == &*channel_) {
    const auto* frame = packet.find_frame<LossRateFrame>();
    own_loss.set_prior(frame == nullptr ? 0 : decode_loss_rate(frame->loss_rate));
  }
}

void Connection::write_loss_reports(Writer& frames) {
  if (should_report_loss_rate())
    frames.write_tagged(LossRateFrame{encode_loss_rate(group_.shared_loss.get_rate())});
  if (!peer_capabilities_.contains(Capability::kCongestionReports)) return;
  if (stream_.is_congested() || is_group_congested()) frames.write_tagged(CongestedFrame{});
  if (shares_loss_estimate()) return;
  const TrainLossFrame trains = stream_.take_train_losses();
  if (trains.first_lost_count + trains.last_lost_count > 0) frames.write_tagged(trains);
}

void Connection::apply_shared_loss_rate() {
  if (shares_loss_estimate()) stream_.get_loss_estimator().set_prior(group_.shared_loss.get_rate());
  stream_.set_congestion_reported(is_peer_congested_ || is_group_congested());
}

// A client with packets enough for its own estimate would ignore the frame.
bool Connection::should_report_loss_rate() const {
  return side_ == Side::kServer && !group_.profile.is_peer_link &&
         peer_capabilities_.contains(Capability::kLossRate) && stream_.get_loss_estimator().needs_prior() &&
         stream_.is_path_lossy();
}

void Connection::schedule_loss_alerts() {
  if (group_.profile.is_peer_link) return;
  const std::optional<Route> route = group_.loss_alerts.poll_route(group_.shared_loss.get_alert_number(),
                                                                   context_.scheduler.get_route_count());
  if (!route || !context_.scheduler.has_timer(*route)) return;  // Every connection has a timer.
  context_.schedule(handle_);                                   // It wakes the driver.
  context_.scheduler.mark_ready(*route);
}

// A saturated node can afford neither the alerts nor the copies that they cause.
bool Connection::poll_loss_alert() {
  const std::uint8_t sweep_number = group_.loss_alerts.get_sweep_number();
  return std::exchange(loss_sweep_number_, sweep_number) != sweep_number && is_sending() &&
         should_report_loss_rate() && stream_.get_copy_count(get_queue_delay()) > 1;
}

// A quiet peer would learn of the queue only from its reply. Its timeout includes twice the last report.
void Connection::handle_queued_segment() {
  if (context_.queue_delay <= 2 * reported_queue_delay_ + kMaxUnreportedDelay || !is_sending() ||
      !peer_capabilities_.contains(Capability::kQueueDelay))
    return;
  request_reply();
  context_.schedule(handle_);
}

void Connection::receive_packet(const Packet& packet) {
  const Duration silence = get_request_age();
  keepalive_.record_packet();
  if (packet.header.has_frames) {
    is_reply_due_ |= packet.find_frame<PingFrame>() != nullptr;
    for (const Frame& frame : packet.frames) {
      const auto* datagram = std::get_if<DatagramFrame>(&frame);
      if (datagram != nullptr && !has_ended())
        context_.link_datagrams.push_back({handle_, datagram->message});
    }
  }
  if (close_state_) close_state_->handle_packet(packet);

  if (get_access() == Access::kNone || has_ended()) {
    if (packet.header.segment) context_.count_drop(DropReason::kStaleEpoch);
    channel_->record_packet(context_.now, packet, /*is_kept=*/!packet.header.segment);
    return;
  }
  is_peer_congested_ = packet.find_frame<CongestedFrame>() != nullptr;
  const Duration earlier_rtt = stream_.get_latest_rtt();
  const StreamOffset earlier_saved_offset = stream_.get_send_buffer().get_saved_offset();
  const bool is_kept =
      stream_.handle_packet(context_.now, packet, channel_->is_in_order(packet), get_reply_delay());
  if (group_.profile.is_peer_link && stream_.get_peer_queue_delay() > 0s)
    context_.peer_overload_time = context_.now;
  // A peer that only repeats its requests may be cut off in one direction, unless it reports a delay.
  if (stream_.get_latest_rtt() != earlier_rtt) {
    failure_detector_.record_answer(context_.now, silence);
  } else if (packet.header.has_frames && packet.find_frame<QueueDelayFrame>() != nullptr) {
    failure_detector_.record_activity(context_.now);
  } else if (!packet.header.has_frames || packet.find_frame<PingFrame>() == nullptr) {
    if (group_.profile.is_peer_link && packet.header.segment) {
      failure_detector_.record_data(context_.now, silence);
    } else {
      failure_detector_.record_activity(context_.now);
    }
  }
  if (stream_.get_latest_rtt() != earlier_rtt ||
      stream_.get_send_buffer().get_saved_offset() != earlier_saved_offset ||
      (!packet.header.segment && packet.find_frame<PingFrame>() == nullptr))
    ++context_.statistics.answers_received;
  if (!is_kept) context_.count_drop(DropReason::kBufferLimit);
  channel_->record_packet(context_.now, packet, is_kept);
  // After a burst with loss, these allocations would keep all pages of the burst resident.
  if (is_late_acknowledgement(packet.header) && stream_.get_buffered_size() == 0) {
    stream_.get_receive_buffer().discard_history();
    channel_->forget_packet_gaps();
  }
  if (is_kept && packet.header.segment) {
    handle_kept_segment(*packet.header.segment, packet.data.size());
    for (const OffsetRange& range : stream_.apply_fec_symbols(packet))
      handle_kept_segment({range.begin}, range.get_size());
  }
  notify_application();
}

std::optional<Transmit> Connection::send_packet(OutgoingPacket& packet, MutableByteView buffer) {
  const TimePoint now = context_.now;
  const bool sends_data = is_sending() || is_flushing();
  stream_deadline_ = sends_data ? stream_.apply_send_deadlines(now, get_queue_delay()) : kNever;
  if (is_sending()) stream_deadline_ = std::min(stream_deadline_, stream_.get_acknowledgement_deadline());
  if (sends_data && stream_.is_loss_probe_due()) {
    write_ping(packet.frames);
    if (readiness_.is_writable_requested() && stream_.get_send_buffer().request_exemption())
      handle_capacity_growth();
  } else if (now >= get_keepalive_deadline()) {
    write_keepalive(packet.frames);
  }
  if (close_state_) {
    // A frozen source does not own FIN, so it must not acknowledge it.
    const ReceiveBuffer& received = stream_.get_receive_buffer();
    close_state_->write_frames(
        stream_.get_repeat_schedule(),
        get_access() == Access::kFrozen ? received.get_acknowledged_offset() : received.get_saved_offset(),
        peer_capabilities_, packet.frames);
  }

  is_reply_due_ |= poll_loss_alert();
  const bool is_due = std::exchange(is_reply_due_, false) || packet.frames.get_size() > 0 ||
                      now >= std::min(stream_deadline_, channel_->get_votes().get_deadline());
  if (is_due) {
    channel_->get_votes().write_frames(now, stream_, packet.frames);
    attach_frames(packet.frames);
    write_loss_reports(packet.frames);
    const Duration delay = reported_queue_delay_ = get_queue_delay();
    if (delay > 0s && peer_capabilities_.contains(Capability::kQueueDelay))
      packet.frames.write_tagged(
          QueueDelayFrame{has_failover_request() ? std::min(delay, kMaxEjectedDelay) : delay});
    if (sends_data) write_stream(packet);
  } else if (datagrams_ && datagrams_->get_size() > 0 && is_sending()) {
    datagrams_->write_frames(packet);
  } else {
    return std::nullopt;
  }
  // A hop that cannot forward an MTU probe drops the whole segmentation-offload send, so it has no flow.
  const std::uint64_t flow = packet.padding_size > 0 ? 0 : handle_.get_value();
  return Transmit{channel_->get_peer_address(), channel_->seal_packet(context_, packet, buffer), flow};
}

void Connection::write_stream(OutgoingPacket& packet) {
  const SendBuffer& buffer = stream_.get_send_buffer();
  const StreamOffset earlier_sent_offset = buffer.exclude_fin(buffer.get_sent_offset());
  if (is_sending()) channel_->add_acknowledgement(context_.now, packet);
  stream_.fill_packet(context_.now, packet);
  if (packet.header.segment && !packet.header.segment->allows_late_ack)
    keepalive_.record_request(context_.now);
  const std::size_t new_size = buffer.exclude_fin(buffer.get_sent_offset()) - earlier_sent_offset;
  context_.statistics.stream_bytes_sent += new_size;
  context_.statistics.stream_bytes_resent += packet.data.size() - new_size;
}

// --- Timers ---

TimePoint Connection::get_liveness_deadline() const {
  if (!channel_ || has_ended()) return kNever;
  return keepalive_.get_liveness_deadline(side_, channel_->get_last_receive_time(),
                                          context_.config.liveness_timeout);
}

// A server has hundreds of idle clients, whose repetitions would add to an overload. At 30% loss, their 53
// attempts within the liveness timeout still all fail less than once in 10^15 times.
Duration Connection::get_min_keepalive_interval() const {
  return group_.profile.repeats_keepalives_early ? 0s : context_.config.liveness_timeout / 64;
}

TimePoint Connection::get_first_keepalive_time() const {
  return channel_->get_last_receive_time() +
         KeepaliveTimer::get_idle_time(side_, context_.config.liveness_timeout);
}

TimePoint Connection::get_keepalive_deadline() const {
  if (has_ended()) return kNever;
  const Duration timeout =
      std::max(get_answer_timeout(), keepalive_.get_request_age(keepalive_.get_last_ping_time()) / 4);
  return keepalive_.get_deadline(
      get_first_keepalive_time(),
      std::clamp(timeout, get_min_keepalive_interval(), context_.config.liveness_timeout / 16));
}

void Connection::write_ping(Writer& frames) {
  frames.write_tagged(PingFrame{});
  keepalive_.record_ping(context_.now);
  keepalive_.record_request(context_.now);
}

// No order waits for a keepalive, so only the third is a request whose missing answer has consequences.
void Connection::write_keepalive(Writer& frames) {
  frames.write_tagged(PingFrame{});
  keepalive_.record_ping(context_.now);
  if (context_.now >= get_first_keepalive_time() + 2 * get_min_keepalive_interval())
    keepalive_.record_request(context_.now);
}

TimePoint Connection::get_deadline() const {
  const TimePoint deadline = close_state_ ? close_state_->get_deadline() : kNever;
  if (!channel_) return deadline;
  return std::min({deadline, stream_deadline_, get_keepalive_deadline(), get_liveness_deadline(),
                   channel_->get_votes().get_deadline()});
}

void Connection::apply_liveness_deadline() {
  if (context_.now >= get_liveness_deadline())
    end_connection(CloseCause::kTimedOut, "no packet arrived within liveness_timeout");
}

// --- Closing ---

CloseCause Connection::get_close_cause(const CloseFrame& frame, CloseCause failure_cause) const {
  if (stream_.is_complete()) return CloseCause::kCompleted;
  return frame.is_deliberate ? CloseCause::kClosedByPeer : failure_cause;
}

Reason Connection::get_close_reason(const Packet& packet) {
  const std::string_view text = packet.find_frame<CloseFrame>()->reason;
  const auto* details = packet.find_frame<ReasonFrame>();
  return details == nullptr ? Reason(text) : Reason(details->code, text, details->retry_delay);
}

void Connection::update_close_state() {
  if (stream_.is_complete() && !defers_close()) end_connection(CloseCause::kCompleted, {});
  if (!close_state_) return;
  if (!has_ended() &&
      (close_state_->has_phase_expired() || (stream_.get_send_buffer().is_saved() && !defers_close()))) {
    end_connection(CloseCause::kClosedLocally, close_state_->get_reason());
  }
  close_state_->apply_timeout();
}

void Connection::end_connection(CloseCause cause, const Reason& reason) {
  if (has_ended()) return;
  if (!close_state_) close_state_ = std::make_unique<CloseState>(context_, group_.profile, reason);
  close_state_->await_last_ack(handle_end(cause), reason);
  trace_transition({.epoch = get_info().epoch,
                    .machine = "connection",
                    .from_state = "open",
                    .to_state = "ended",
                    .trigger = to_string(close_state_->get_cause())});
  close_if_ack_is_final();
}

void Connection::close_if_ack_is_final() {
  if (!has_ended() || is_closed() || !acknowledgement_gate_.is_final(stream_.get_receive_buffer())) return;
  if (!is_close_cause_final()) return;
  close_state_->handle_last_ack(/*can_send=*/channel_.has_value());
  const ConnectionInfo info = get_info();
  const Reason& reason = close_state_->get_reason();
  report_closed({close_state_->get_cause(), reason.text, info.saved_offset, info.sent_offset, reason.code,
                 reason.retry_delay});
}

}  // namespace hst::core
