#include "sim/simulator/connection_history.h"

#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

std::string describe_index(const ConnectionHistory* history) {
  return history ? fmt::to_string(history->get_index()) : "?";
}

const Ownership* ConnectionHistory::find_active_owner() const {
  const bool is_active = !ownerships_.empty() && ownerships_.back().state == Ownership::State::kActive;
  return is_active ? &ownerships_.back() : nullptr;
}

Bytes ConnectionHistory::generate_stream_bytes(Side writer, std::uint64_t offset, std::size_t size) const {
  return generate_payload(index_ << 32 | static_cast<std::uint64_t>(writer), offset, size);
}

Bytes ConnectionHistory::generate_application_state(Epoch attempt_epoch, std::size_t size) const {
  return generate_payload(index_ << 32 | attempt_epoch.get_value(), 0, size);
}

bool ConnectionHistory::has_store(Side side) const {
  return side == Side::kServer && ownerships_.back().store != StoreKind::kNone;
}

void ConnectionHistory::record_write(Side writer, std::size_t size) {
  StreamHistory& stream = get_mutable_stream(writer);
  stream.written_offset += size;
  if (!has_store(writer)) stream.released_offset = stream.written_offset;
}

void ConnectionHistory::record_delivery(Side reader, const ConnectionInfo& info, ByteView bytes) {
  verify_offsets(reader, info);
  StreamHistory& stream = get_mutable_stream(get_peer(reader));
  const std::uint64_t end_offset = stream.consumed_offset + bytes.size();
  SIM_REQUIRE(end_offset <= stream.written_offset &&
                  to_text(bytes) ==
                      to_text(generate_stream_bytes(get_peer(reader), stream.consumed_offset, bytes.size())),
              "P1: connection {}: the {} read bytes [{}, {}) that differ from those written", index_,
              to_string(reader), stream.consumed_offset, end_offset);
  SIM_REQUIRE(end_offset <= stream.released_offset,
              "durability: connection {}: the {} read up to {}, but the bytes from {} on depend on "
              "uncommitted records",
              index_, to_string(reader), end_offset, stream.released_offset);
  SIM_REQUIRE(!stream.closed || end_offset <= stream.closed->sent_offset.get_value(),
              "P2: connection {}: the {} read up to {}, beyond the sent_offset of the peer's Closed event",
              index_, to_string(reader), end_offset);
  stream.consumed_offset = end_offset;
  if (!has_store(reader)) stream.committed_offset = end_offset;
  if (reader == Side::kClient) return;
  ownerships_.back().end_offset = end_offset;
  verify_final_offset();
}

void ConnectionHistory::record_acknowledgement(Side reader, std::uint64_t offset) {
  StreamHistory& stream = get_mutable_stream(get_peer(reader));
  stream.confirmed_offset = std::max(stream.confirmed_offset, offset);
  update_acknowledged_offset(get_peer(reader));
}

void ConnectionHistory::update_acknowledged_offset(Side writer) {
  StreamHistory& stream = get_mutable_stream(writer);
  stream.acknowledged_offset = std::min(stream.committed_offset, stream.confirmed_offset);
}

void ConnectionHistory::record_finish_received(Side reader, std::size_t unread_size) {
  StreamHistory& stream = get_mutable_stream(get_peer(reader));
  // `unread_size` is also 0 while delivery is stopped.
  SIM_REQUIRE((stream.is_finished || stream.is_finish_requested) &&
                  (unread_size == 0 || stream.consumed_offset + unread_size == stream.written_offset),
              "P1: connection {}: the {} saw the stream end at {}, but written_offset={} and is_finished={}",
              index_, to_string(reader), stream.consumed_offset + unread_size, stream.written_offset,
              stream.is_finished);
  stream.is_finish_received = true;
}

void ConnectionHistory::verify_offsets(Side side, const ConnectionInfo& info) const {
  const StreamHistory& outgoing = get_stream(side);
  const StreamHistory& incoming = get_stream(get_peer(side));
  SIM_REQUIRE(side == Side::kClient || (find_active_owner() && ownerships_.back().epoch == info.epoch),
              "P3: connection {}: the server of epoch {} acts as the owner, but is not", index_,
              info.epoch.get_value());
  SIM_REQUIRE(info.written_offset.get_value() == outgoing.written_offset &&
                  info.consumed_offset.get_value() == incoming.consumed_offset,
              "P1: connection {}: the {} has written_offset={} and consumed_offset={}, expected {} and {}",
              index_, to_string(side), info.written_offset.get_value(), info.consumed_offset.get_value(),
              outgoing.written_offset, incoming.consumed_offset);
  SIM_REQUIRE(info.saved_offset.get_value() <= outgoing.acknowledged_offset,
              "P2: connection {}: the {} has saved_offset={}, but its peer has acknowledged only {}", index_,
              to_string(side), info.saved_offset.get_value(), outgoing.acknowledged_offset);
  SIM_REQUIRE(
      outgoing.consumed_offset <= info.sent_offset.get_value() && info.sent_offset <= info.written_offset,
      "P2: connection {}: the {} has sent_offset={}, outside [{}, {}]", index_, to_string(side),
      info.sent_offset.get_value(), outgoing.consumed_offset, outgoing.written_offset);
  SIM_REQUIRE(info.sent_offset.get_value() <= outgoing.released_offset &&
                  info.acknowledged_offset.get_value() <= incoming.acknowledged_offset,
              "durability: connection {}: the {} has sent_offset={} and acknowledged_offset={}, but its "
              "commits allow only {} and {}",
              index_, to_string(side), info.sent_offset.get_value(), info.acknowledged_offset.get_value(),
              outgoing.released_offset, incoming.acknowledged_offset);
}

void ConnectionHistory::record_closed(Side side, const Closed& closed) {
  StreamHistory& outgoing = get_mutable_stream(side);
  SIM_REQUIRE(closed.saved_offset.get_value() <= outgoing.acknowledged_offset &&
                  outgoing.consumed_offset <= closed.sent_offset.get_value(),
              "P2: connection {}: the {} closed with saved_offset={} and sent_offset={}, but its peer "
              "acknowledged {} and consumed {}",
              index_, to_string(side), closed.saved_offset.get_value(), closed.sent_offset.get_value(),
              outgoing.acknowledged_offset, outgoing.consumed_offset);
  verify_close_cause(side, closed);
  outgoing.closed = closed;
  if (side == Side::kServer) ownerships_.back().state = Ownership::State::kEnded;
}

bool ConnectionHistory::is_ended_by(Side side) const {
  return get_stream(side).is_aborted || get_stream(side).close_time != kNever;
}

void ConnectionHistory::verify_close_cause(Side side, const Closed& closed) const {
  bool is_justified = may_fail_;
  if (closed.cause == CloseCause::kCompleted) {
    is_justified = std::ranges::all_of(streams_, &StreamHistory::is_complete) &&
                   closed.saved_offset.get_value() == get_stream(side).written_offset;
  } else if (closed.cause == CloseCause::kClosedLocally) {
    is_justified = is_ended_by(side);
  } else if (closed.cause == CloseCause::kClosedByPeer && closed.reason_code == make_close_reason().code) {
    is_justified = is_ended_by(get_peer(side)) && closed.reason == make_close_reason().text;
  } else if (closed.cause == CloseCause::kFenced) {
    // A client that closes also asks for the final offset, and that query may overtake its CLOSE.
    is_justified = may_client_leave();
  }
  SIM_REQUIRE(is_justified, "availability: connection {}: nothing justifies that the {} closed with {} ({})",
              index_, to_string(side), to_string(closed.cause), closed.reason);
}

void ConnectionHistory::record_resolution(const FinalOffsetResolved& resolution) {
  SIM_REQUIRE(
      resolution.final_offset || may_lack_final_offset_ || (may_client_leave() && has_server_without_log_),
      "final offset: connection {}: it is unknown, although every owner could answer", index_);
  resolution_ = resolution;
  if (resolution.final_offset && !ownerships_.empty() && ownerships_.back().store == StoreKind::kReplicated)
    apply_replicated_fence(client_epoch_, resolution.final_offset->get_value());
  verify_final_offset();
}

void ConnectionHistory::verify_final_offset() const {
  if (!resolution_ || !resolution_->final_offset) return;
  const std::uint64_t final_offset = resolution_->final_offset->get_value();
  const std::uint64_t saved_offset = get_stream(Side::kClient).closed->saved_offset.get_value();
  const std::uint64_t delivered_offset = ownerships_.empty() ? 0 : ownerships_.back().end_offset;
  SIM_REQUIRE(
      final_offset >= saved_offset &&
          (final_offset == delivered_offset || std::ranges::count(rolled_back_offsets_, final_offset) > 0),
      "final offset: connection {}: final_offset={}, but the servers have {} bytes and saved_offset={}",
      index_, final_offset, delivered_offset, saved_offset);
}

void ConnectionHistory::record_accept(const Ownership& owner, const ConnectionInfo& info) {
  SIM_REQUIRE(ownerships_.empty() && owner.host == first_server_, "P3: connection {}: it was accepted twice",
              index_);
  add_ownership(owner, info);
}

void ConnectionHistory::add_ownership(Ownership owner, const ConnectionInfo& info) {
  owner.epoch = info.epoch;
  owner.begin_offset = owner.end_offset = get_stream(Side::kClient).consumed_offset;
  ownerships_.push_back(owner);
  verify_offsets(Side::kServer, info);
}

void ConnectionHistory::record_freeze(Epoch attempt_epoch, std::size_t state_size, TimePoint now) {
  const StreamHistory& stream = get_stream(Side::kClient);
  SIM_REQUIRE(
      !attempts_.empty() && attempts_.back().epoch == attempt_epoch && attempts_.back().freeze_time == kNever,
      "P4: connection {}: freeze() succeeded for epoch {}, which awaits none", index_,
      attempt_epoch.get_value());
  SIM_REQUIRE(stream.confirmed_offset == stream.consumed_offset,
              "P2: connection {}: freeze() succeeded with acknowledged_offset={} and consumed_offset={}",
              index_, stream.confirmed_offset, stream.consumed_offset);
  ownerships_.back().state = Ownership::State::kFrozen;
  attempts_.back().freeze_time = now;
  attempts_.back().state_size = state_size;
  attempts_.back().written_offset = get_stream(Side::kServer).written_offset;
}

HandoffAttempt& ConnectionHistory::get_attempt(Epoch epoch) {
  // After a resume, an attempt may have the epoch of an earlier one of which the client never learned.
  const auto attempt = std::ranges::find(attempts_.rbegin(), attempts_.rend(), epoch, &HandoffAttempt::epoch);
  SIM_REQUIRE(attempt != attempts_.rend(), "P4: connection {}: no attempt has epoch {}", index_,
              epoch.get_value());
  return *attempt;
}

void ConnectionHistory::record_decision(Epoch epoch, bool is_committed, std::string_view party) {
  HandoffAttempt& attempt = get_attempt(epoch);
  SIM_REQUIRE(
      attempt.is_committed.value_or(is_committed) == is_committed,
      "P4: connection {}: the {} reports is_committed={} for epoch {}, but another party the opposite",
      index_, party, is_committed, epoch.get_value());
  SIM_REQUIRE(!is_committed || attempt.freeze_time != kNever,
              "P3: connection {}: the {} committed epoch {} before the source froze", index_, party,
              epoch.get_value());
  attempt.is_committed = is_committed;
}

void ConnectionHistory::record_activation(const Ownership& owner, const ConnectionInfo& info, ByteView state,
                                          TimePoint now) {
  record_decision(info.epoch, true, "target");
  HandoffAttempt& attempt = get_attempt(info.epoch);
  SIM_REQUIRE(attempt.target == owner.host && attempt.activation_time == kNever &&
                  ownerships_.back().state == Ownership::State::kFrozen,
              "P3: connection {}: epoch {} activated beside another owner", index_, info.epoch.get_value());
  SIM_REQUIRE(
      to_text(state) == to_text(generate_application_state(info.epoch, attempt.state_size)),
      "P4: connection {}: epoch {} received {} bytes of application state that differ from the {} frozen",
      index_, info.epoch.get_value(), state.size(), attempt.state_size);
  attempt.activation_time = now;
  verify_state_is_committed(info.epoch);
  add_ownership(owner, info);
}

void ConnectionHistory::record_outcome(Side side, const HandoffFinished& finished) {
  if (side == Side::kServer) get_attempt(finished.epoch).source_outcome = finished.outcome;
  if (finished.outcome == HandoffOutcome::kUnknown) return;
  const bool is_committed = finished.outcome == HandoffOutcome::kCommitted;
  record_decision(finished.epoch, is_committed, to_string(side));
  if (is_committed) verify_state_is_committed(finished.epoch);
  if (side == Side::kServer && !is_committed) ownerships_.back().state = Ownership::State::kActive;
}

void ConnectionHistory::record_frozen_source_closed(Epoch attempt_epoch, const Closed& closed,
                                                    TimePoint now) {
  HandoffAttempt& attempt = get_attempt(attempt_epoch);
  const std::uint64_t read_offset =
      std::min(attempt.written_offset, get_stream(Side::kServer).consumed_offset);
  SIM_REQUIRE(
      read_offset <= closed.sent_offset.get_value(),
      "events: connection {}: a source closed with sent_offset={}, but the client read its bytes up to {}",
      index_, closed.sent_offset.get_value(), read_offset);
  const CloseCause cause = closed.cause;
  // A target of a resumable connection may close before its activation is committed, and then never confirms.
  const bool has_target_closed =
      workload_.failover_timeout && (get_stream(Side::kServer).closed || is_ended_by(Side::kServer));
  // A source whose last reply was lost cannot reach a client that has since ended or changed its address.
  // A target may crash before it confirms, even after it has handed the connection on.
  const bool may_lack_confirmation = may_client_leave() || get_stream(Side::kClient).closed ||
                                     has_target_closed || attempt.has_client_rebound ||
                                     attempt.has_target_crashed;
  const bool is_justified = attempt.source_outcome == HandoffOutcome::kCommitted
                                ? cause == CloseCause::kHandedOff ||
                                      (cause == CloseCause::kHandedOffUnconfirmed && may_lack_confirmation)
                                : cause == CloseCause::kOutcomeUnknown && may_client_leave();
  SIM_REQUIRE(is_justified,
              "P4: connection {}: nothing justifies that the frozen source of epoch {} closed with {}",
              index_, attempt_epoch.get_value(), to_string(cause));
  if (cause == CloseCause::kHandedOff) attempt.confirmation_time = now;
}

bool ConnectionHistory::has_involved(HostIndex server) const {
  return server == first_server_ || std::ranges::count(attempts_, server, &HandoffAttempt::target) > 0;
}

// The crash of a former owner, or of a target that cannot have voted to commit, justifies no failure.
void ConnectionHistory::record_crash(HostIndex host, bool may_continue) {
  const bool is_owner = host == (ownerships_.empty() ? first_server_ : ownerships_.back().host);
  const bool may_have_voted = !ownerships_.empty() && ownerships_.back().state == Ownership::State::kFrozen &&
                              host == attempts_.back().target;
  has_client_crashed_ |= host == client_;
  for (HandoffAttempt& attempt : attempts_) {
    attempt.has_target_crashed |= attempt.target == host;
    has_source_crashed_ |= attempt.source == host;
  }
  may_fail_ |= host == client_ || is_owner || may_have_voted;
  if (is_owner && !may_continue && find_active_owner()) ownerships_.back().state = Ownership::State::kEnded;
}

void ConnectionHistory::record_disk_damage(HostIndex host) { may_lack_final_offset_ |= has_involved(host); }

// A server learns a new address only from authenticated packets, which a client sends between the handshake
// and its close.
void ConnectionHistory::record_rebinding(HostIndex client) {
  if (client != client_) return;
  may_fail_ |= ownerships_.empty() || get_stream(Side::kClient).closed;
  for (HandoffAttempt& attempt : attempts_) attempt.has_client_rebound = attempt.freeze_time != kNever;
}

void ConnectionHistory::record_recovered_log(Epoch epoch, std::uint64_t end_offset, bool is_damaged) {
  Ownership& ownership = *std::ranges::find(ownerships_, epoch, &Ownership::epoch);
  end_offset = std::max(end_offset, ownership.begin_offset);
  if (is_damaged) {
    rolled_back_offsets_.push_back(end_offset);
    return;
  }
  const std::uint64_t committed_offset =
      std::min(ownership.end_offset, get_stream(Side::kClient).committed_offset);
  SIM_REQUIRE(committed_offset <= end_offset && end_offset <= ownership.end_offset,
              "P2: connection {}: the recovered log of epoch {} ends at {}, outside [{}, {}]", index_,
              epoch.get_value(), end_offset, committed_offset, ownership.end_offset);
  ownership.end_offset = end_offset;
  verify_final_offset();
}

void ConnectionHistory::verify_termination() const {
  const std::optional<Closed>& closed = get_stream(Side::kClient).closed;
  SIM_REQUIRE(has_client_crashed_ || (closed && (closed->cause == CloseCause::kCompleted || resolution_)),
              "events: connection {}: the client has neither completed nor resolved its final offset",
              index_);
  if (workload_.failover_timeout && resolution_) verify_resume_was_impossible();
  if (may_client_leave()) return;
  SIM_REQUIRE(get_stream(Side::kServer).closed ||
                  (is_ended_by(Side::kServer) && is_superseded(ownerships_.back().epoch)),
              "P4: connection {}: it was lost between two owners", index_);
}

}  // namespace hst::sim
