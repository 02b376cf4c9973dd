#pragma once

#include "base/failure_detector.h"
#include "connection/acknowledgement_gate.h"
#include "connection/channel.h"
#include "connection/close_state.h"
#include "connection/datagram_queue.h"
#include "connection/keepalive_timer.h"
#include "connection/readiness_tracker.h"
#include "handoff/handoff_host.h"

namespace hst::core {

// What a client and a server connection have in common: a Stream that runs over the current epoch's Channel,
// the application's calls on that stream, keepalives and closing.
class Connection : public HandoffHost {
 public:
  // --- Called by the endpoint, which schedules the connection afterwards ---

  virtual void handle_datagram(const SocketAddress& source, ByteView datagram) = 0;
  void apply_liveness_deadline();
  virtual std::optional<Transmit> poll_transmit(MutableByteView buffer) = 0;
  // Valid after poll_transmit has returned nothing.
  virtual TimePoint get_deadline() const;
  virtual bool is_finished() const {
    return !is_handle_valid_ && close_state_->get_phase() == CloseState::Phase::kExpired;
  }
  void handle_polled_event(const Event& event);
  // Delivery was stopped, so an earlier Readable may have found nothing to read.
  void restart_delivery();
  void handle_capacity_growth();
  // A segment waits in the ingress queue. Schedules QUEUE_DELAY if the peer would otherwise keep repeating
  // it.
  void handle_queued_segment();
  // A dormant connection sends no keepalive and outlasts the liveness timeout, unless it waits for an answer.
  void set_dormant(bool is_dormant) { keepalive_.set_dormant(is_dormant); }

  ConnectionHandle get_handle() const final { return handle_; }
  bool is_handle_valid() const { return is_handle_valid_; }
  // The time since the oldest unanswered request.
  Duration get_request_age() const { return keepalive_.get_request_age(context_.now); }
  // As in FailureDetector.
  Duration get_silence(Duration request_age) const {
    const Duration queue_delay = 2 * stream_.get_peer_queue_delay() + get_queue_delay();
    // The request may be on another link. One that only receives still has the RTT of its handshake.
    const Duration timeout = keepalive_.get_request_time() == kNever ? queue_delay : get_answer_timeout();
    return failure_detector_.get_silence(context_.now, request_age, timeout, queue_delay);
  }
  Side get_side() const { return side_; }
  bool is_in_group(const ConnectionGroup& group) const { return &group_ == &group; }
  bool is_established() const { return get_access() != Access::kNone; }
  virtual bool is_handoff_source() const { return false; }
  bool is_recorded() const { return is_recorded_; }
  Capabilities get_peer_capabilities() const { return peer_capabilities_; }

  // --- The application's calls; see Endpoint ---

  WriteResult write(ByteView data);
  std::size_t get_send_capacity() const {
    return check_writable() == Status::kOk ? stream_.get_send_buffer().get_free_size() : 0;
  }
  Status request_writable();
  Status set_buffer_quota(std::size_t size, Connection* partner);
  void set_input_delay(Duration delay) { input_delay_ = delay; }
  ByteView peek() const { return is_delivering() ? stream_.get_receive_buffer().peek() : ByteView{}; }
  Status consume(std::size_t size, ByteView record_payload);
  Status acknowledge(StreamOffset offset);
  bool is_peer_finished() const;
  virtual Status request_end(const EndRequestMessage& request);
  Status abort(const Reason& reason) { return request_end({EndKind::kAbort, reason}); }
  ConnectionInfo get_info() const;
  // The peer passes `message` to EndpointContext::link_datagrams, unless it is lost.
  void send_datagram(ByteView message);

  const EndpointConfig& get_config() const final { return context_.config; }
  Duration get_endpoint_queue_delay() const final { return context_.queue_delay; }
  Stream& get_stream() final { return stream_; }
  EpochVotes& get_votes() final { return channel_->get_votes(); }
  bool can_commit() const final { return context_.recorder.can_commit(); }
  std::optional<LastBatch> find_last_batch() const override { return LastBatch{}; }
  void emit_event(Event::Details details) final;
  void trace_transition(TraceRecord record) final;

 protected:
  void request_reply() { is_reply_due_ = true; }
  virtual bool has_failover_request() const { return false; }
  // How much of the stream this side may use, as far as the handshake and handoffs are concerned.
  enum class Access : std::uint8_t {
    kNone,      // Not yet connected, or not yet the owner.
    kFrozen,    // Keeps what arrives, but delivers and acknowledges nothing. See is_flushing().
    kSendOnly,  // Delivery has stopped.
    kFull,
  };

  Connection(EndpointContext& context, ConnectionGroup& group, ConnectionHandle handle, Side side,
             bool is_recorded = false);

  virtual Access get_access() const = 0;
  // Whether this side is frozen, but may send the committed bytes that it has written.
  virtual bool is_flushing() const { return false; }
  // Ends the side's handoffs and returns the cause to report.
  virtual CloseCause handle_end(CloseCause cause) = 0;
  // Requires has_ended().
  virtual bool is_close_cause_final() const { return true; }
  virtual void report_closed(Closed closed) = 0;
  // The application has polled every event that changes the ownership.
  virtual void handle_polled_ownership() {}
  // Whether a completed or flushed connection must stay open, because a handoff is undecided.
  virtual bool defers_close() const = 0;
  // Adds the frames that are piggybacked on a packet of the current channel, but do not cause one.
  virtual void attach_frames(Writer& /*frames*/) {}
  // The stream has kept `size` bytes that arrived or were recovered.
  virtual void handle_kept_segment(const Segment& /*segment*/, std::size_t /*size*/) {}
  // On a recorded connection: the application has consumed `range`, or has written `data` or FIN.
  virtual void record_input(OffsetRange /*range*/, ByteView /*payload*/) {}
  virtual void record_output(ByteView /*data*/) {}

  void start_epoch(const PathEstimate& estimate);
  // For a resume. See Stream::skip_to().
  void skip_stream_to(StreamOffset send_offset, StreamOffset receive_offset, StreamOffset receive_limit);
  // Call it for each new packet, before its channel records it.
  void measure_loss(const Channel& channel, const Packet& packet);
  void apply_shared_loss_rate();
  // The last step for each new packet of the current channel.
  void receive_packet(const Packet& packet);
  CloseCause get_close_cause(const CloseFrame& frame, CloseCause failure_cause) const;
  // Requires that `packet` has a CloseFrame.
  static Reason get_close_reason(const Packet& packet);
  // Ends a completed or flushed connection, and applies the timeouts of closing.
  void update_close_state();
  // Completes a packet of the current channel. Returns nothing if there is nothing to send.
  std::optional<Transmit> send_packet(OutgoingPacket& packet, MutableByteView buffer);
  void notify_application();
  // Stops delivery and sending permanently. Only the first call has an effect.
  void end_connection(CloseCause cause, const Reason& reason);
  void apply_acknowledgement_gate();
  Status check_owner() const;

  bool is_activation_committed() const { return context_.recorder.is_committed(activation_batch_); }
  bool has_queued_ownership_event() const { return queued_ownership_event_count_ > 0; }
  bool has_ended() const {
    return close_state_ && close_state_->get_phase() >= CloseState::Phase::kAwaitingLastAck;
  }
  bool is_closed() const { return close_state_ && close_state_->get_phase() >= CloseState::Phase::kClosing; }
  TimePoint get_liveness_deadline() const;
  // How long an answer usually takes at most, including the queues at both ends.
  Duration get_answer_timeout() const { return stream_.get_timeout().get_initial() + get_queue_delay(); }
  void write_ping(Writer& frames);
  Route get_route() const { return get_index(handle_); }

  EndpointContext& context_;
  ConnectionGroup& group_;
  const ConnectionHandle handle_;
  ConnectionId id_;
  std::unique_ptr<CloseState> close_state_;
  Capabilities peer_capabilities_;
  BatchNumber activation_batch_;  // The stream sends nothing before it is committed.
  AcknowledgementGate acknowledgement_gate_;
  KeepaliveTimer keepalive_;
  std::optional<Channel> channel_;  // Empty until a client's TLS handshake is complete.
  // Null while the connection is alone in a quota that it cannot reach. It outlives the stream.
  std::shared_ptr<BufferQuota> buffer_quota_;
  Stream stream_;

 private:
  // The application sees no byte before the event that tells it that it is the owner.
  bool is_delivering() const {
    return get_access() == Access::kFull && !close_state_ && !has_queued_ownership_event() &&
           !(is_recorded_ && context_.recorder.is_stalled());
  }
  bool changes_ownership(const Event::Details& details) const;
  bool is_sending() const {
    return get_access() >= Access::kSendOnly && !has_ended() && is_activation_committed();
  }
  // A link's packets bypass the ingress queue.
  Duration get_queue_delay() const {
    return (group_.profile.is_peer_link ? context_.scheduling_delay : context_.queue_delay) + input_delay_ +
           (is_recorded_ ? context_.recorder.get_backlog_delay(context_.now) : 0s);
  }
  // A client's connections may lead anywhere, so it takes the prior from its server.
  bool shares_loss_estimate() const { return side_ == Side::kServer || group_.profile.is_peer_link; }
  bool is_group_congested() const { return group_.shared_loss.is_congested(context_.now); }
  bool should_report_loss_rate() const;
  void write_loss_reports(Writer& frames);
  void schedule_loss_alerts();
  // Whether a packet is due only for its LOSS_RATE.
  bool poll_loss_alert();
  // How much longer than kAckDelay an acknowledgement waits for the reply that can carry it.
  Duration get_reply_delay() const;
  Status check_writable() const;
  void join_buffer_quota(std::shared_ptr<BufferQuota> quota);
  Duration get_min_keepalive_interval() const;
  TimePoint get_first_keepalive_time() const;
  TimePoint get_keepalive_deadline() const;
  void write_keepalive(Writer& frames);
  void write_stream(OutgoingPacket& packet);
  void close_if_ack_is_final();
  void stop_waiting_for_capacity() { context_.capacity_waiters.remove_waiter({awaited_capacity_, handle_}); }

  const Side side_;
  const bool is_recorded_;
  bool has_buffer_quota_ = false;
  bool is_handle_valid_ = true;
  bool is_reply_due_ = false;
  bool is_peer_congested_ = false;
  std::uint8_t pooled_loss_count_ = 0;
  std::uint8_t loss_sweep_number_ = group_.loss_alerts.get_sweep_number();
  std::uint32_t queued_ownership_event_count_ = 0;
  std::uint32_t awaited_capacity_ = 0;  // The key in EndpointContext::capacity_waiters.
  ReadinessTracker readiness_;
  FailureDetector failure_detector_;
  Duration input_delay_{};
  Duration reported_queue_delay_{};  // In the last packet.
  TimePoint stream_deadline_ = kNever;
  std::unique_ptr<DatagramQueue> datagrams_;
};

}  // namespace hst::core
