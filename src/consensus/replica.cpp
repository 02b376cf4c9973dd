#include "consensus/replica.h"

#include <algorithm>

namespace hst::replication {

OwnedSuffix copy_suffix(const LogSuffix& suffix) {
  OwnedSuffix copy{suffix.term, suffix.first_index, {}};
  copy.entries.reserve(suffix.entries.size());
  for (const auto& [term, position, kind, data, time] : suffix.entries) {
    copy.entries.push_back({term, position, kind, share_bytes({data.begin(), data.end()}), time});
  }
  return copy;
}

Replica::Replica(ReplicaState state, std::vector<Entry> entries)
    : state_(std::move(state)), commit_index_(get_begin_index()), unsaved_{true, get_begin_index()} {
  HST_CHECK(!entries.empty(), "generation={} has no snapshot", state_.generation.number);
  for (Entry& entry : entries) append_entry(std::move(entry));
}

Progress Replica::get_progress() const {
  return {state_.generation.number, state_.accepted_term, get_end_index(), commit_index_};
}

std::uint64_t Replica::get_size_from(std::uint64_t index) const {
  const std::uint64_t skipped_count =
      std::clamp(index, get_begin_index(), get_end_index()) - get_begin_index();
  return entries_.back().cumulative_size -
         (skipped_count == 0 ? 0 : entries_[skipped_count - 1].cumulative_size);
}

LogSuffix Replica::make_suffix(const Progress& receiver) const {
  LogSuffix suffix{state_.accepted_term, get_begin_index(), {}};
  if (receiver.generation == state_.generation.number) {
    const bool is_prefix = receiver.accepted_term == state_.accepted_term;
    suffix.first_index = std::clamp(is_prefix ? receiver.end_index : receiver.commit_index,
                                    get_begin_index() + 1, get_end_index());
  }
  suffix.entries.reserve(get_end_index() - suffix.first_index);
  for (std::uint64_t index = suffix.first_index; index < get_end_index(); ++index) {
    suffix.entries.push_back(to_storage_entry(get_entry(index)));
  }
  return suffix;
}

Append Replica::make_append(const Progress& receiver, std::uint64_t stream_id) const {
  Append append{get_header(),          stream_id,     std::nullopt,
                make_suffix(receiver), commit_index_, state_.integrity};
  if (append.suffix.first_index == get_begin_index()) append.generation = state_.generation;
  return append;
}

Generation Replica::make_ended_generation() const {
  Generation generation = state_.generation;
  std::vector<CommitHistory::Run> runs;
  for (std::uint64_t index = get_begin_index(); index < commit_index_; ++index) {
    const Term term = get_entry(index).term;
    if (runs.empty() || runs.back().term != term) runs.push_back({generation.number, term, 0});
    runs.back().end_index = index + 1;
  }
  generation.history.add_generation(runs);
  return generation;
}

void Replica::promise_term(Term term) {
  if (term <= state_.promised_term) return;
  state_.promised_term = term;
  unsaved_.has_state = true;
}

bool Replica::can_accept_suffix(const OwnedSuffix& suffix) const {
  if (suffix.term == state_.accepted_term) return suffix.first_index <= get_end_index();
  return suffix.first_index <= get_decided_index() &&
         get_decided_index() <= suffix.first_index + suffix.entries.size();
}

void Replica::accept_suffix(OwnedSuffix suffix) {
  const bool is_new_term = suffix.term != state_.accepted_term;
  if (is_new_term) {
    // An index and a term identify an entry, so those that both copies have need no second write.
    const std::uint64_t common_end_index =
        std::min(get_end_index(), suffix.first_index + suffix.entries.size());
    std::uint64_t index = get_decided_index();
    while (index < common_end_index &&
           get_entry(index).term == suffix.entries[index - suffix.first_index].term)
      ++index;
    entries_.resize(index - get_begin_index());
    mark_unsaved_from(get_end_index());
  }
  for (std::size_t offset = get_end_index() - suffix.first_index; offset < suffix.entries.size(); ++offset) {
    append_entry(std::move(suffix.entries[offset]));
  }
  if (is_new_term) accept_term(suffix.term);
}

void Replica::accept_term(Term term) {
  state_.accepted_term = term;
  state_.accepted_end_index = get_end_index();
  unsaved_.has_state = true;
}

void Replica::append_entry(Entry entry) {
  // The SizedEntry, the shared pointer's control block and two allocator headers.
  constexpr std::uint64_t kEntryOverhead = 128;
  const std::uint64_t previous_size = entries_.empty() ? 0 : entries_.back().cumulative_size;
  const std::uint64_t size = kEntryOverhead + entry.data->size();
  entries_.push_back({std::move(entry), previous_size + size});
  while (!retired_entries_.empty() && retired_entries_.front().cumulative_size <= previous_size + size)
    retired_entries_.pop_front();
}

void Replica::free_retired_entries() {
  constexpr std::ptrdiff_t kMaxCount = 1024;
  retired_entries_.erase(retired_entries_.begin(),
                         retired_entries_.begin() + std::min(kMaxCount, std::ssize(retired_entries_)));
}

void Replica::discard_uncommitted_entries() {
  entries_.resize(std::max(get_decided_index(), state_.accepted_end_index) - get_begin_index());
  mark_unsaved_from(get_end_index());
}

void Replica::mark_undecided_entries_unconfirmed(Term term) {
  std::uint64_t index = get_decided_index();
  // The seal that directly follows a snapshot may be the only evidence of an earlier one.
  if (index == get_begin_index() + 1 && index < get_end_index() && get_entry(index).term == kFirstTerm &&
      get_entry(index).kind == kCommandEntryKind) {
    const std::optional<Command> command = decode_command(*get_entry(index).data);
    if (command && std::holds_alternative<SealCommand>(*command)) ++index;
  }
  std::vector<Entry> suffix;
  for (std::uint64_t next = index; next < get_end_index(); ++next) suffix.push_back(get_entry(next));
  entries_.resize(index - get_begin_index());
  mark_unsaved_from(index);
  for (Entry& entry : suffix) {
    entry.term = term | storage::kUnconfirmedTermBit;
    if (entry.kind != kCommandEntryKind) append_entry(std::move(entry));
  }
}

void Replica::advance_commit_index(std::uint64_t index) {
  commit_index_ = std::clamp(index, commit_index_, get_end_index());
}

void Replica::advance_commit_index(const CommitHistory& history) {
  while (commit_index_ < get_end_index() &&
         history.is_committed(state_.generation.number, get_entry(commit_index_).term, commit_index_)) {
    ++commit_index_;
  }
}

void Replica::set_integrity(CopyIntegrity integrity) {
  if (std::exchange(state_.integrity, integrity) != integrity) unsaved_.has_state = true;
}

}  // namespace hst::replication
