// The checks of ConnectionHistory that concern commits, fences and resumes.
#include "sim/simulator/connection_history.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

std::uint64_t ConnectionHistory::record_batch(std::optional<std::uint64_t> state_digest) {
  has_unrecorded_state_ |= !state_digest;
  const StreamHistory& outgoing = get_stream(Side::kServer);
  return snapshots_.append_snapshot({get_stream(Side::kClient).consumed_offset, outgoing.written_offset,
                                     outgoing.is_finished, state_digest});
}

void ConnectionHistory::record_commit(std::uint64_t sequence_number) {
  const SessionSnapshot& snapshot = snapshots_.commit_snapshot(sequence_number);
  get_mutable_stream(Side::kServer).released_offset = snapshot.written_offset;
  get_mutable_stream(Side::kClient).committed_offset = snapshot.consumed_offset;
  update_acknowledged_offset(Side::kClient);
}

void ConnectionHistory::record_fence(Epoch epoch, const DeliveryAnswer& fence) {
  const bool has_activated = fence.state == DeliveryState::kDelivered;
  const auto ownership = std::ranges::find(ownerships_, epoch, &Ownership::epoch);
  if (ownership == ownerships_.end()) {
    SIM_REQUIRE(!has_activated, "P3: connection {}: the superseded epoch {} committed its activation", index_,
                epoch.get_value());
    return;
  }
  // The log forgets an ownership whose successor has confirmed its activation.
  if (!has_activated && epoch != ownerships_.back().epoch) return;
  const std::uint64_t end_offset = has_activated ? fence.end_offset.get_value() : ownership->begin_offset;
  if (!is_superseded(epoch) && epoch == ownerships_.back().epoch) apply_replicated_fence(epoch, end_offset);
  SIM_REQUIRE(end_offset == ownership->end_offset,
              "P6: connection {}: a fence ends epoch {} at {}, expected {}", index_, epoch.get_value(),
              end_offset, ownership->end_offset);
}

// A party may learn the outcome after a later owner has started further batches.
void ConnectionHistory::verify_state_is_committed(Epoch attempt_epoch) const {
  if (attempts_.back().epoch != attempt_epoch || ownerships_.back().state != Ownership::State::kFrozen)
    return;
  SIM_REQUIRE(!snapshots_.has_uncommitted_snapshot(),
              "durability: connection {}: a handoff committed before the source's last batch", index_);
}

// The owner may have consumed more, and may not know of the fence yet.
void ConnectionHistory::apply_replicated_fence(Epoch epoch, std::uint64_t final_offset) {
  StreamHistory& stream = get_mutable_stream(Side::kClient);
  SIM_REQUIRE(snapshots_.has_consumed_offset(final_offset),
              "final offset: connection {}: final_offset={} is not the end of a batch in [{}, {}]", index_,
              final_offset, stream.committed_offset, stream.consumed_offset);
  snapshots_.apply_fence(final_offset);
  stream.consumed_offset = stream.committed_offset = stream.confirmed_offset = final_offset;
  update_acknowledged_offset(Side::kClient);
  ownerships_.back().end_offset = final_offset;
  if (find_active_owner()) ownerships_.back().state = Ownership::State::kEnded;
  superseded_epoch_ = std::max(epoch, ownerships_.back().epoch);
}

void ConnectionHistory::verify_log_payload(const DeliveryRecord& record) const {
  const std::uint64_t offset = record.begin_offset.get_value();
  SIM_REQUIRE(
      to_text(record.payload) == to_text(generate_stream_bytes(Side::kClient, offset, record.payload.size())),
      "P2: connection {}: the log's payload at offset {} differs from the stream", index_, offset);
}

void ConnectionHistory::record_resume_start() {
  resolution_.reset();
  get_mutable_stream(Side::kClient).closed.reset();
}

void ConnectionHistory::record_resume_activation(const Ownership& owner, const ConnectionInfo& info,
                                                 std::uint64_t state_digest) {
  SIM_REQUIRE(!ownerships_.empty() && is_superseded(ownerships_.back().epoch) && !resolution_,
              "P3: connection {}: the resume of epoch {} activated beside another owner, or unrequested",
              index_, info.epoch.get_value());
  const SessionSnapshot* snapshot =
      snapshots_.find_snapshot({.consumed_offset = info.consumed_offset.get_value(),
                                .written_offset = info.written_offset.get_value(),
                                .state_digest = state_digest});
  SIM_REQUIRE(snapshot,
              "P6: connection {}: epoch {} resumed with consumed_offset={}, written_offset={} and a state "
              "that match no batch at the final offset {}",
              index_, info.epoch.get_value(), info.consumed_offset.get_value(),
              info.written_offset.get_value(), get_stream(Side::kClient).consumed_offset);
  StreamHistory& outgoing = get_mutable_stream(Side::kServer);
  outgoing.written_offset = outgoing.released_offset = snapshot->written_offset;
  outgoing.is_finished = snapshot->is_finished;
  outgoing.is_aborted = false;
  outgoing.close_time = kNever;
  outgoing.closed.reset();
  ++resume_count_;
  add_ownership(owner, info);
}

void ConnectionHistory::verify_resume_was_impossible() const {
  const bool is_ended = is_ended_by(Side::kClient) || is_ended_by(Side::kServer) ||
                        std::ranges::all_of(streams_, &StreamHistory::is_complete);
  // A client can connect anew if the log lacks even the first activation.
  const bool has_effects =
      get_stream(Side::kClient).committed_offset + get_stream(Side::kServer).consumed_offset > 0;
  SIM_REQUIRE(
      is_ended || has_unrecorded_state_ || !has_effects || has_client_crashed_ || may_lack_final_offset_,
      "availability: connection {}: nothing justifies that it could not be resumed after {} ({})", index_,
      to_string(get_stream(Side::kClient).closed->cause), get_stream(Side::kClient).closed->reason);
}

}  // namespace hst::sim
