#include "consensus/leader.h"

namespace hst::replication {
namespace {

// Nothing is sent to a member with this backlog, the default of EndpointConfig::max_uncommitted_bytes. It
// later gets what it has missed, or a state transfer.
constexpr std::size_t kMaxMemberBacklogSize = std::size_t{16} << 20;
// From 200 batches per second on, the commit index needs no message of its own. Only a feed that reads from
// a follower sees this delay.
constexpr Duration kCommitIndexDelay = 5ms;
// A member on standby can receive this much within a link's initial congestion window, when a commit is late.
constexpr std::size_t kMaxWithheldSize = std::size_t{64} << 10;

}  // namespace

Leader::Leader(ConsensusContext& context, Group& group, const VoterProgress& voters)
    : context_(context),
      group_(group),
      replica_(group.get_replica()),
      term_(replica_.get_state().accepted_term),
      barrier_index_(replica_.get_end_index()),
      awaited_index_(barrier_index_) {
  for (std::size_t slot = 0; slot < kMaxMemberCount; ++slot) {
    streams_[slot].sent = voters[slot].value_or(replica_.get_progress());
  }
}

bool Leader::is_term_established() const {
  Supporters supporters{};
  for (std::size_t slot = 0; slot < kMaxMemberCount; ++slot) {
    if (streams_[slot].synced_index > 0) supporters[slot] = streams_[slot].incarnation;
  }
  return replica_.is_established() && group_.is_quorum(supporters);
}

void Leader::append_entry(std::uint8_t kind, std::uint64_t position, SharedBytes data) {
  replica_.append_entry({term_, position, kind, std::move(data), context_.file_system.get_time()});
}

void Leader::append_records(std::uint64_t position, SharedBytes records) {
  append_entry(kRecordsEntryKind, position, std::move(records));
  fast_quorum_.handle_append(replica_.get_end_index(), context_.schedule.get_time());
}

void Leader::append_command(const Command& command) {
  const auto* fence = std::get_if<FenceCommand>(&command);
  if (fence && !uncommitted_fences_.insert(fence->ownership).second) return;
  append_entry(kCommandEntryKind, replica_.get_last_entry().position, share_bytes(encode_command(command)));
  awaited_index_ = replica_.get_end_index();
  if (find_next_members(command) || std::holds_alternative<SealCommand>(command)) {
    barrier_index_ = awaited_index_;
  }
}

void Leader::handle_acknowledgement(std::size_t slot, const Acknowledgement& acknowledgement) {
  if (acknowledgement.term != term_) return;
  streams_[slot].incarnation = group_.get_member(slot).get_incarnation();
  streams_[slot].synced_index = acknowledgement.end_index;
}

void Leader::handle_gap_report(std::size_t slot, const GapReport& report) {
  // Each Append in flight causes a report, and only the first one counts.
  if (report.term != term_ || report.stream_id != streams_[slot].id) return;
  restart_stream(slot);
  streams_[slot].sent = report.progress;
}

void Leader::restart_stream(std::size_t slot) {
  Stream& stream = streams_[slot];
  ++stream.id;
  stream.is_probe_due = true;
  stream.synced_index = 0;
}

void Leader::run_update(const SyncedState& synced) {
  const std::size_t local_slot = *group_.get_local_slot();
  streams_[local_slot].incarnation = context_.incarnation;
  streams_[local_slot].synced_index = synced.accepted_term == term_ ? synced.end_index : 0;
  advance_commit_index();
  replica_.set_replicated_index(
      std::ranges::min(std::span{streams_}.first(group_.get_member_count()), {}, &Stream::synced_index)
          .synced_index);

  for (std::size_t slot = 0; slot < group_.get_member_count(); ++slot) {
    Stream& stream = streams_[slot];
    Peer& peer = group_.get_member(slot);
    if (!context_.peers.is_connected(peer) || !is_append_due(slot) ||
        context_.peers.get_backlog_size(peer) >= kMaxMemberBacklogSize) {
      continue;
    }
    if (replica_.is_state_needed(stream.sent)) {
      group_.request_state(slot);
    } else {
      send_append(slot, replica_.make_append(stream.sent, stream.id));
    }
  }
}

// The new stream makes the gap reports obsolete that are still on their way.
void Leader::finish_transfer(std::size_t slot) {
  restart_stream(slot);
  send_append(slot, replica_.make_transfer_end(streams_[slot].id));
}

void Leader::send_append(std::size_t slot, Append append) {
  append.unsynced_count =
      append.commit_index - std::min(append.commit_index, replica_.get_replicated_index());
  context_.peers.send_message(group_.get_member(slot), append);
  Stream& stream = streams_[slot];
  stream.sent = replica_.get_progress();
  if (replica_.get_commit_index() < replica_.get_end_index()) stream.send_time = context_.schedule.get_time();
  stream.is_probe_due = false;
  stream.commit_deadline = kNever;
}

void Leader::advance_commit_index() {
  const bool could_append = can_append();
  for (const Stream& candidate : streams_) {
    if (candidate.synced_index <= replica_.get_commit_index()) continue;
    Supporters supporters{};
    for (std::size_t slot = 0; slot < kMaxMemberCount; ++slot) {
      const Stream& stream = streams_[slot];
      if (stream.synced_index >= candidate.synced_index) supporters[slot] = stream.incarnation;
    }
    if (!group_.is_quorum(supporters)) continue;
    replica_.advance_commit_index(candidate.synced_index);
    fast_quorum_.handle_commit(candidate.synced_index, supporters, context_.schedule.get_time());
  }
  if (!could_append && can_append()) context_.schedule.request_update();
}

bool Leader::is_append_due(std::size_t slot) {
  Stream& stream = streams_[slot];
  if (stream.is_probe_due || stream.sent.end_index < awaited_index_) return true;
  const bool lacks_entries = stream.sent.end_index < replica_.get_end_index();
  if (lacks_entries &&
      (replica_.get_size_from(stream.sent.end_index) >= kMaxWithheldSize ||
       context_.schedule.poll_deadline(fast_quorum_.get_send_time(slot, stream.send_time)))) {
    return true;
  }
  if (stream.sent.commit_index >= replica_.get_commit_index()) return false;
  if (stream.sent.commit_index < awaited_index_) return true;
  const Duration delay = kCommitIndexDelay + (lacks_entries ? FastQuorum::kRaceInterval : 0s);
  stream.commit_deadline = std::min(stream.commit_deadline, context_.schedule.get_time() + delay);
  return context_.schedule.poll_deadline(stream.commit_deadline);
}

}  // namespace hst::replication
