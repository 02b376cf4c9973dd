#include "stream/segment_sender.h"

namespace hst::core {
namespace {

// After a handoff, this many of the latest bytes are resent without waiting a round trip for a range report.
// The commit may have overtaken them.
constexpr std::size_t kMaxBlindResendSize = 10 * kBaseDatagramSize;
// Unsent data of this size is a backlog, which justifies an MTU probe.
constexpr std::size_t kBacklogSize = 16 * kBaseDatagramSize;
// A third of a second of the busiest order stream. A smaller backlog is a burst and not a bulk transfer.
constexpr std::size_t kMinCompetingBacklogSize = 256 << 10;
// With fewer packets in a round trip, the symbols of later packets would come too late.
constexpr std::size_t kMinFecPacketCount = 4;
constexpr int kBlackHoleTimeoutCount = 3;
// A host does not report a shorter wait. It equals DelaySignal::kMinDelay.
constexpr Duration kMinQueueDelay = 6ms;
// The receiver's kAckDelay and the timers' granularity.
constexpr Duration kEarlyProbeMargin = kAckDelay + 1ms;
// The most that redundancy lets a lost packet wait for its replacement.
constexpr Duration kMaxRedundancyInterval = 4ms;

TrafficKind classify_traffic(StreamRole role, const SendBuffer& buffer) {
  if (role == StreamRole::kPeerLink) return TrafficKind::kInternal;
  return buffer.get_unsent_range().get_size() >= kMinCompetingBacklogSize ? TrafficKind::kBulk
                                                                          : TrafficKind::kInteractive;
}

// From the first byte that may be missing to the last one sent.
OffsetRange get_unreceived_span(const SendBuffer& buffer) {
  const OffsetRangeSet& ranges = buffer.get_unreceived_ranges();
  return {ranges.empty() ? buffer.get_sent_offset() : ranges.front().begin, buffer.get_sent_offset()};
}

}  // namespace

SegmentSender::SegmentSender(StreamRole role, const PathEstimate& estimate, std::size_t datagram_size_limit,
                             Capabilities peer_capabilities, SendBuffer& buffer)
    : recovery_(estimate),
      role_(role),
      can_send_fec_(peer_capabilities.contains(Capability::kFec)),
      mtu_(datagram_size_limit) {
  OffsetRange resent{buffer.get_saved_offset(), buffer.get_sent_offset()};
  // The older half of a round trip's bytes has reached the peer, and symbols repair its losses.
  const bool is_coded = can_send_fec_ && get_budget(0s).allows_fec() &&
                        resent.get_size() > kMinFecPacketCount * kBaseDatagramSize;
  const std::size_t resent_size = std::min(resent.get_size() / (is_coded ? 2 : 1), kMaxBlindResendSize);
  if (resent.get_size() > resent_size) {
    unreported_ranges_ = std::make_unique<OffsetRangeSet>(buffer.get_unreceived_ranges());
    due_probe_count_ = 1;
    resent.begin += resent.get_size() - resent_size;
  }
  buffer.forget_receipts();
  buffer.mark_lost(resent);
}

// --- Feedback ---

void SegmentSender::handle_feedback(TimePoint now, const Packet& packet, SendBuffer& buffer) {
  const auto* queue = packet.find_frame<QueueDelayFrame>();
  // The delay in PREPARE is the target's, which orders do not meet yet.
  if (packet.find_frame<PrepareFrame>() == nullptr)
    peer_queue_delay_ = queue == nullptr ? 0s : std::min<Duration>(queue->delay, 1s);
  recovery_.set_peer_overloaded(peer_queue_delay_ > 0s);
  bool has_progress = false;
  if (const auto& acknowledgement = packet.header.acknowledgement) {
    has_progress |= buffer.mark_saved(acknowledgement->saved_offset);
    const bool has_new_sack = recovery_.handle_sack(now, *acknowledgement, packet.find_frame<SackFrame>(),
                                                    get_host_delay(), buffer.get_sent_ranges());
    if (has_new_sack && !is_ack_late_) answer_delay_.add_sample(acknowledgement->delay);
    has_progress |= has_new_sack;
  }
  if (const auto* window = packet.find_frame<WindowFrame>())
    has_progress |= buffer.raise_limit(window->limit);
  if (const auto* report = packet.find_frame<RangeReportFrame>()) apply_range_report(*report, buffer);
  if (const auto* mtu_ack = packet.find_frame<MtuAckFrame>()) mtu_.handle_ack(*mtu_ack);

  if (buffer.get_unreceived_ranges().empty()) {
    copies_ = {};
    fec_encoder_ = {};
  } else if (is_ack_late_ && copies_.is_empty() && packet.find_frame<PingFrame>() != nullptr) {
    // The client repeats its loss probe until the ACK in the reply arrives, so this side needs no probe of
    // its own, unless the window is full or a lower MTU may have caused the loss.
    const OffsetRange reply = get_unreceived_span(buffer);
    if (reply.get_size() <= kBaseDatagramSize / 2 && recovery_.get_send_time() <= now) {
      buffer.mark_lost(reply);
    } else {
      due_probe_count_ = 1;
    }
  }
  if (!has_progress) return;
  if (peer_queue_delay_ == 0s || buffer.get_saved_offset() == buffer.get_sent_offset())
    batch_time_ = kImmediately;
  timeout_count_ = 0;
  // Under heavy loss, progress on earlier bytes is no reason to wait longer for the later ones.
  const bool keeps_deadline =
      !buffer.get_unreceived_ranges().empty() && peer_queue_delay_ == 0s && is_loss_heavy();
  const TimePoint max_deadline = keeps_deadline ? probe_deadline_ : kNever;
  silence_start_time_ = probe_deadline_ = kNever;
  if (buffer.is_awaiting_peer()) restart_probe_timer(now);
  probe_deadline_ = std::min(probe_deadline_, max_deadline);
}

void SegmentSender::apply_range_report(const RangeReportFrame& report, SendBuffer& buffer) {
  if (!unreported_ranges_) return;
  StreamOffset cursor = report.contiguous_offset;
  buffer.mark_received({{}, cursor});
  for (const RangeStep& step : report.steps) {
    const StreamOffset begin = cursor + step.gap;
    cursor = begin + step.length;
    buffer.mark_received({begin, cursor});
  }
  for (const OffsetRange& range : *unreported_ranges_) buffer.mark_lost(range);
  unreported_ranges_.reset();
}

// --- Timeout ---

RetransmissionTimeout SegmentSender::get_timeout() const {
  // A longer handshake has usually waited for others. An idle link keeps that RTT until its first handoff.
  constexpr Duration kMaxUnsampledLinkRtt = 100ms;
  RttEstimator rtt = recovery_.get_rtt();
  if (role_ == StreamRole::kPeerLink && !rtt.has_sample())
    rtt = RttEstimator(std::min(rtt.get_smoothed(), kMaxUnsampledLinkRtt));
  const Duration answer_delay = role_ == StreamRole::kPeerLink ? kAckDelay : answer_delay_.get_estimate();
  return {.rtt = rtt.get_current(),
          .rtt_deviation = rtt.get_deviation(),
          .answer_delay = is_ack_late_ ? kLateAckDelay : answer_delay,
          .queue_delay = peer_queue_delay_};
}

void SegmentSender::restart_probe_timer(TimePoint now) {
  silence_start_time_ = std::min(silence_start_time_, now);
  const Duration silence = now - silence_start_time_;
  Duration interval = get_timeout().get_interval(silence);
  // The deviation of a link's RTT is the hosts' wait for their cores, and many times the RTT. Under heavy
  // loss a missing answer is more often lost than late, and a whole batch waits for it.
  if (role_ == StreamRole::kPeerLink && is_loss_heavy()) {
    const Duration standing_rtt = recovery_.get_base_rtt() + recovery_.get_rtt_excess();
    interval = std::min(interval, std::max(standing_rtt + kEarlyProbeMargin, silence / 2));
  }
  probe_deadline_ = now + interval;
}

// A client that has received a reply reports by itself when it has saved it. An edge does so only after its
// terminal, up to 1 s later. A probe could only recover the loss of that ACK, for which no byte waits.
bool SegmentSender::is_reply_held(TimePoint now, const SendBuffer& buffer) const {
  constexpr Duration kMaxHoldTime = 2s;
  return is_ack_late_ && buffer.get_unreceived_ranges().empty() &&
         buffer.get_sent_offset() == buffer.get_end_offset() && now - silence_start_time_ < kMaxHoldTime;
}

// One timer recovers a lost last packet, a lost ACK and a lost window update.
void SegmentSender::handle_timeout(TimePoint now, SendBuffer& buffer) {
  if (now >= recovery_.get_loss_deadline()) recovery_.detect_losses(now, buffer.get_sent_ranges());
  if (!buffer.is_awaiting_peer()) {
    silence_start_time_ = probe_deadline_ = kNever;
  } else if (now >= probe_deadline_ && is_reply_held(now, buffer)) {
    restart_probe_timer(now);
  } else if (now >= probe_deadline_) {
    const Duration queue_delay = local_queue_delay_ + estimate_peer_delay(now);
    due_probe_count_ = 1 + get_budget(queue_delay, /*has_timed_out=*/timeout_count_ == 0).get_copy_count();
    // The count also grows while the peer holds bytes that it does not consume, so it may be at its limit
    // already. The early probes of heavy loss do not count.
    if (!is_loss_heavy() || now - silence_start_time_ >= get_timeout().get_initial())
      timeout_count_ = std::min(timeout_count_ + 1, kBlackHoleTimeoutCount);
    if (timeout_count_ == kBlackHoleTimeoutCount && recovery_.get_bytes_in_flight() > 0)
      mtu_.handle_black_hole();
    restart_probe_timer(now);
  } else if (probe_deadline_ == kNever) {
    restart_probe_timer(now);
  }
}

Duration SegmentSender::get_host_delay() const {
  // An unreported wait can be many times the RTT between two servers.
  const Duration unreported_delay = role_ == StreamRole::kPeerLink ? kMinQueueDelay : 0s;
  return std::max(local_queue_delay_, unreported_delay) + std::max(peer_queue_delay_, unreported_delay);
}

// A peer that is paused, or too busy to read its socket, cannot report its delay. A sender whose new data
// keeps postponing its timeout does not slow down, so that the log's members see that the owner still
// commits.
Duration SegmentSender::estimate_peer_delay(TimePoint now) const {
  const Duration silence = now - std::min(now, silence_start_time_);
  if (timeout_count_ == 0 || !get_timeout().is_backing_off(silence)) return peer_queue_delay_;
  return std::max(peer_queue_delay_, RetransmissionTimeout::get_backoff(silence));
}

// --- Redundancy ---

RedundancyBudget SegmentSender::get_budget(Duration queue_delay, bool has_timed_out) const {
  if (!recovery_.allows_redundancy()) return RedundancyBudget({});
  const bool is_link = role_ == StreamRole::kPeerLink;
  // The hosts report their recent peaks. A link has RTT samples enough to measure the standing queue instead.
  const Duration host_delay = local_queue_delay_ + peer_queue_delay_;
  if (is_link) queue_delay -= std::min(queue_delay, host_delay);
  // Hosts that report no queue may still wait for their cores. A retransmission waits too, and fewer copies
  // would not shorten that, so it counts as distance (journal/handoff-delay-causes.md).
  const Duration reported_delay = is_link ? queue_delay : std::max(queue_delay, host_delay);
  const Duration jitter =
      std::clamp<Duration>(2 * kMinQueueDelay - reported_delay, 0s, recovery_.get_rtt_excess());
  const bool suspects_loss = has_timed_out && reported_delay + recovery_.get_rtt_excess() < kAckDelay;
  const double min_loss_rate = suspects_loss ? RedundancyBudget::kSuspectedLossRate : 0;
  return RedundancyBudget(
      {.loss_rate = std::max(recovery_.get_loss_estimator().get_rate(), min_loss_rate),
       .base_rtt = recovery_.get_base_rtt() + jitter,
       .queue_delay = std::max(queue_delay, recovery_.get_rtt_excess() - jitter),
       .message_rate = is_link ? RedundancyBudget::kBusyMessageRate : message_rate_.get_rate(),
       .carries_batches = is_link});
}

// Redundancy inside other packets forms no trains, so a few of them get a copy of the same size.
void SegmentSender::schedule_congestion_probe(TimePoint now, std::size_t size, const SendBuffer& buffer) {
  constexpr int kMinProbeDistance = 4;
  constexpr Duration kMinProbeInterval = 20ms;
  enlarged_packet_count_ = std::min(enlarged_packet_count_ + 1, kMinProbeDistance);
  if (enlarged_packet_count_ < kMinProbeDistance || now < congestion_probe_time_) return;
  enlarged_packet_count_ = 0;
  congestion_probe_time_ = now + kMinProbeInterval;
  const OffsetRange span = get_unreceived_span(buffer);
  const std::size_t copy_size = std::min<std::size_t>(size, span.get_size());
  copies_.add_range({StreamOffset{span.end.get_value() - copy_size}, span.end}, 1, now, 0s);
}

// An interval below the timers' granularity would not separate the copies from a burst of losses.
Duration SegmentSender::get_copy_interval() const {
  constexpr double kMaxLoneMessageRate = 8;
  const Duration interval = recovery_.get_rtt().get_minimum() / 16;
  // No later message repeats a lone one, so its own copies must outlast the burst.
  if (message_rate_.get_rate() < kMaxLoneMessageRate && role_ != StreamRole::kPeerLink && is_loss_heavy())
    return 2 * std::clamp<Duration>(interval, 1ms, kMaxRedundancyInterval);
  return interval < 1ms ? 0s : std::min(interval, kMaxRedundancyInterval);
}

bool SegmentSender::should_send_fec(const RedundancyBudget& budget, const SendBuffer& buffer) const {
  // Symbols would only lengthen a backlog, and they do not cover FIN.
  if (buffer.get_unsent_range().get_size() >= kBacklogSize || buffer.is_finished()) return false;
  // They wait for later packets, which on a short path is no faster than a retransmission.
  const RttEstimator& rtt = recovery_.get_rtt();
  return recovery_.get_message_packet_count() >= kMinFecPacketCount && can_send_fec_ &&
         (role_ == StreamRole::kPeerLink ? rtt.get_smoothed() : rtt.get_minimum()) > kAckDelay &&
         budget.allows_fec();
}

// The time in which the stream fills a datagram, so that the overhead is the same at any rate.
Duration SegmentSender::get_fec_interval(const SendBuffer& buffer) const {
  // In an epoch's first round trip, the previous epoch's packets are in flight too.
  const std::size_t unsaved_size =
      unreported_ranges_ ? buffer.get_sent_offset() - buffer.get_saved_offset() : 0;
  const std::size_t flight_size =
      std::max({recovery_.get_bytes_in_flight(), unsaved_size, kMinFecPacketCount * kBaseDatagramSize});
  const Duration interval = recovery_.get_rtt().get_smoothed() * kBaseDatagramSize / flight_size;
  return get_budget(0s).is_path_lossy() ? std::min(interval, kMaxRedundancyInterval) : interval;
}

void SegmentSender::write_fec_symbols(TimePoint now, OutgoingPacket& packet, OffsetRange range,
                                      const RedundancyBudget& budget, const SendBuffer& buffer) {
  const std::size_t window_size =
      std::min<std::size_t>(get_unreceived_span(buffer).get_size(), fec_window_limit_);
  if (window_size > 0) {
    const OffsetRange window{StreamOffset{range.begin.get_value() - window_size}, range.begin};
    copies_.remove_from(window.begin);
    fec_encoder_.write_frame(
        now, packet, window.end, buffer.get_view(window),
        kBaseDatagramSize - std::min(kBaseDatagramSize, packet.get_size() + range.get_size()));
  }
  if (!range.is_empty())
    fec_encoder_.handle_new_data(now, std::min(range.get_size(), kBaseDatagramSize), budget,
                                 get_fec_interval(buffer));
}

// A retransmission means that the symbols have failed. If the window has more gaps than the decoder can
// solve, that would never end, so the window starts again from its latest half.
void SegmentSender::update_fec_window_limit(OffsetRange range, const SendBuffer& buffer) {
  const StreamOffset sent_offset = buffer.get_sent_offset();
  const bool was_covered =
      fec_window_limit_ == kMaxFecWindow || sent_offset - range.begin <= fec_window_limit_;
  if (was_covered && !unreported_ranges_ && !is_copying_ && !buffer.get_lost_ranges().empty())
    fec_window_limit_ = kMaxFecWindow / 2;
  fec_window_limit_ =
      std::min(fec_window_limit_ + (std::max(range.end, sent_offset) - sent_offset), kMaxFecWindow);
}

// --- Sending ---

TimePoint SegmentSender::get_send_time(const SendBuffer& buffer) const {
  if (is_loss_probe_due()) return kImmediately;
  const TimePoint window_time = recovery_.get_send_time();
  const std::size_t unsent_size = buffer.get_unsent_range().get_size();
  if (!buffer.get_lost_ranges().empty() || unsent_size >= mtu_.get_datagram_size()) return window_time;
  const TimePoint batch_time =
      std::max(batch_time_, unsent_size > 0 ? kImmediately : fec_encoder_.get_due_time());
  return std::max(window_time, std::min(batch_time, copies_.get_due_time()));
}

void SegmentSender::fill_packet(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer) {
  if (unreported_ranges_) packet.frames.write_tagged(RangeQueryFrame{});
  if (!is_loss_probe_due() && now < recovery_.get_send_time()) return;
  if (recovery_.poll_black_hole()) mtu_.handle_black_hole();
  if (!is_loss_probe_due() && buffer.get_unsent_range().get_size() >= kBacklogSize && mtu_.is_probe_due(now))
    return mtu_.write_probe(packet, now + get_timeout().get_initial());

  if (buffer.get_lost_ranges().empty()) {
    is_copying_ = now >= copies_.get_due_time() && buffer.get_unsent_range().is_empty();
    if (is_copying_) buffer.mark_lost(copies_.take_copy(now, get_copy_interval()));
  }
  write_segment(now, packet, is_reply, buffer);
  if (buffer.get_lost_ranges().empty()) is_copying_ = false;
  if (is_loss_probe_due()) --due_probe_count_;
}

OffsetRange SegmentSender::select_range(std::size_t max_size, bool attaches_copies,
                                        const SendBuffer& buffer) const {
  const OffsetRange unsent = buffer.get_unsent_range();
  const OffsetRangeSet& overdue =
      is_loss_probe_due() ? buffer.get_unreceived_ranges() : buffer.get_lost_ranges();
  const OffsetRange required = overdue.empty() ? unsent : overdue.front();
  // A packet that leaves anyway is a free copy of the unreceived bytes that fit. A reply needs that copy in
  // every packet, because a client that has the ACK sends no loss probe.
  const bool takes_copy =
      required.is_empty() ? is_ack_late_ || (attaches_copies && is_loss_heavy()) : attaches_copies;
  for (const StreamOffset begin :
       {takes_copy ? get_unreceived_span(buffer).begin : required.begin, required.begin}) {
    if (unsent.end - begin <= max_size) return {begin, unsent.end};
  }
  return {required.begin, std::min(required.end, required.begin + max_size)};
}

void SegmentSender::write_segment(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer) {
  const Duration peer_delay = estimate_peer_delay(now);
  const RedundancyBudget budget = get_budget(local_queue_delay_ + peer_delay);
  const bool is_coded = should_send_fec(budget, buffer);
  recovery_.set_fec_active(is_coded);
  if (!is_coded) fec_encoder_ = {};
  Segment& segment = packet.header.segment.emplace();
  const OffsetRange range = select_range(mtu_.get_datagram_size() - packet.get_size(),
                                         !is_coded && budget.needs_attached_copies(), buffer);
  if (range.is_empty() && now < fec_encoder_.get_due_time()) return packet.header.segment.reset();

  const bool has_new_data = range.end > buffer.get_sent_offset();
  const bool is_enlarged = has_new_data && (is_coded || range.begin < buffer.get_sent_offset());
  if (has_new_data) message_rate_.add_message(now);
  const bool is_message =
      has_new_data || (!is_copying_ && !is_loss_probe_due() && !buffer.get_lost_ranges().empty());
  if (is_coded && range.begin == buffer.get_sent_offset()) {
    write_fec_symbols(now, packet, range, budget, buffer);
  } else if (is_message) {
    copies_.add_range(range, budget.get_copy_count(), now, get_copy_interval());
  }

  // The client's loss probe reveals a lost reply, so the next order may carry the acknowledgement. Symbols
  // need it sooner, because it ends their window.
  const bool allows_late_ack = role_ == StreamRole::kServer && (has_new_data ? is_reply : is_ack_late_) &&
                               !is_loss_probe_due() && !(is_coded && budget.is_path_lossy()) &&
                               !buffer.is_finished() && buffer.get_free_size() >= kBacklogSize;
  is_ack_late_ = allows_late_ack && (is_ack_late_ || buffer.get_unreceived_ranges().empty());
  segment = {range.begin, range.end > buffer.get_written_offset(), allows_late_ack};
  packet.data = buffer.get_view(range);

  update_fec_window_limit(range, buffer);
  buffer.mark_sent(range);
  // A saturated host pays for packets, and hardly for their bytes.
  if (is_enlarged && copies_.is_empty() && budget.is_loss_heavy() && local_queue_delay_ + peer_delay == 0s)
    schedule_congestion_probe(now, packet.frames.get_size() + range.get_size(), buffer);
  recovery_.handle_sent(now,
                        {.number = packet.header.number,
                         .range = range,
                         .datagram_size = packet.get_size(),
                         .size_class = mtu_.classify_size(packet.get_size()),
                         .is_message = is_message,
                         .is_copy = is_copying_ && !has_new_data},
                        classify_traffic(role_, buffer));
  // Data that waits for one queue delay at most doubles its latency, and saves the peer a packet per message.
  if (buffer.get_unsent_range().is_empty())
    batch_time_ = peer_delay > 0s ? now + std::min(peer_delay, kLateAckDelay) : kImmediately;
  if (is_message || is_loss_probe_due()) restart_probe_timer(now);
}

}  // namespace hst::core
