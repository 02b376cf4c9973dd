#include "consensus/replica.h"

#include <algorithm>

namespace hst::replication {
namespace {

constexpr std::uint32_t kMaxFreedEntryCount = 1024;

}  // namespace

std::vector<Entry> copy_entries_before(const LogSuffix& suffix, std::uint64_t end_index) {
  std::vector<Entry> entries;
  entries.reserve(end_index - suffix.first_index);
  for (const auto& [term, position, kind, data, time] :
       std::span(suffix.entries).first(end_index - suffix.first_index))
    entries.push_back({term, position, kind, share_bytes({data.begin(), data.end()}), time});
  return entries;
}

OwnedSuffix copy_suffix(const LogSuffix& suffix) {
  const std::uint64_t end_index = suffix.first_index + suffix.entries.size();
  return {suffix.term, suffix.first_index, copy_entries_before(suffix, end_index)};
}

Replica::Replica(ReplicaState state, std::uint64_t first_index, std::vector<Entry> entries)
    : state_(std::move(state)),
      first_index_(first_index),
      commit_index_(first_index == get_begin_index() ? first_index : first_index + 1),
      unsaved_{true, first_index} {
  HST_CHECK(!entries.empty() && first_index >= get_begin_index(),
            "generation={} with begin_index={} has entry_count={} from first_index={}",
            state_.generation.number, get_begin_index(), entries.size(), first_index);
  for (Entry& entry : entries) append_entry(std::move(entry));
}

Progress Replica::get_progress() const {
  return {state_.generation.number, state_.accepted_term, get_end_index(), commit_index_};
}

std::uint64_t Replica::get_size_from(std::uint64_t index) const {
  const std::uint64_t skipped_count = std::clamp(index, first_index_, get_end_index()) - first_index_;
  return get_total_size() -
         (skipped_count == 0 ? released_size_ : entries_[skipped_count - 1].cumulative_size);
}

std::uint64_t Replica::get_required_index(const Progress& receiver) const {
  const bool is_prefix = receiver.accepted_term == state_.accepted_term;
  return std::clamp(is_prefix ? receiver.end_index : receiver.commit_index, get_begin_index() + 1,
                    get_end_index());
}

bool Replica::is_state_needed(const Progress& receiver) const {
  return receiver.generation != state_.generation.number || get_required_index(receiver) < first_index_;
}

LogSuffix Replica::make_suffix_from(std::uint64_t first_index) const {
  HST_CHECK(first_index >= first_index_, "index={} precedes first_index={}", first_index, first_index_);
  LogSuffix suffix{state_.accepted_term, first_index, {}};
  suffix.entries.reserve(get_end_index() - first_index);
  for (std::uint64_t index = first_index; index < get_end_index(); ++index) {
    suffix.entries.push_back(to_storage_entry(get_entry(index)));
  }
  return suffix;
}

LogSuffix Replica::make_suffix(const Progress& receiver) const {
  return make_suffix_from(get_required_index(receiver));
}

Append Replica::make_append(const Progress& receiver, std::uint64_t stream_id) const {
  return {get_header(), stream_id, std::nullopt, make_suffix(receiver), commit_index_, state_.integrity};
}

Append Replica::make_transfer_end(std::uint64_t stream_id) const {
  return {get_header(),  stream_id,       state_.generation, make_suffix_from(first_index_),
          commit_index_, state_.integrity};
}

void Replica::promise_term(Term term) {
  if (term <= state_.promised_term) return;
  state_.promised_term = term;
  unsaved_.has_state = true;
}

bool Replica::has_gap_before(Term term, std::uint64_t first_index) const {
  return first_index > (term == state_.accepted_term ? get_end_index() : get_decided_index());
}

bool Replica::can_accept_suffix(const OwnedSuffix& suffix) const {
  return !has_gap_before(suffix.term, suffix.first_index) &&
         (suffix.term == state_.accepted_term ||
          get_decided_index() <= suffix.first_index + suffix.entries.size());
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
    entries_.resize(index - first_index_);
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
  const std::uint64_t previous_size = entries_.empty() ? 0 : entries_.back().cumulative_size;
  const std::uint64_t size = get_entry_size(entry.data->size());
  entries_.push_back({std::move(entry), previous_size + size});
  while (!retired_entries_.empty() && retired_entries_.front().cumulative_size <= previous_size + size)
    retired_entries_.pop_front();
}

void Replica::skip_entries(std::uint64_t first_index, std::vector<Entry> committed_entries) {
  released_size_ = 0;
  retired_entries_ = std::exchange(entries_, {});
  first_index_ = first_index;
  for (Entry& entry : committed_entries) append_entry(std::move(entry));
  commit_index_ = get_end_index();
  state_.accepted_end_index = std::min(state_.accepted_end_index, get_end_index());
  mark_unsaved_from(first_index);
}

void Replica::release_entries(std::uint64_t end_index, std::uint64_t kept_size) {
  end_index = std::min(end_index, first_index_ + kMaxFreedEntryCount);
  for (; first_index_ < end_index && get_size_from(first_index_ + 1) >= kept_size; ++first_index_) {
    released_size_ = entries_.front().cumulative_size;
    entries_.pop_front();
  }
}

void Replica::free_retired_entries() {
  retired_entries_.erase(
      retired_entries_.begin(),
      retired_entries_.begin() + std::min<std::ptrdiff_t>(kMaxFreedEntryCount, std::ssize(retired_entries_)));
}

void Replica::discard_uncommitted_entries() {
  entries_.resize(std::max(get_decided_index(), state_.accepted_end_index) - first_index_);
  mark_unsaved_from(get_end_index());
}

void Replica::mark_undecided_entries_unconfirmed(Term term) {
  std::uint64_t index = get_decided_index();
  // The seal that directly follows the first entry may be the only evidence of an earlier one.
  if (index == get_begin_index() + 1 && index < get_end_index() && get_entry(index).term == kFirstTerm &&
      get_entry(index).kind == kCommandEntryKind) {
    const std::optional<Command> command = decode_command(*get_entry(index).data);
    if (command && std::holds_alternative<SealCommand>(*command)) ++index;
  }
  std::vector<Entry> suffix;
  for (std::uint64_t next = index; next < get_end_index(); ++next) suffix.push_back(get_entry(next));
  entries_.resize(index - first_index_);
  mark_unsaved_from(index);
  for (Entry& entry : suffix) {
    entry.term = term | storage::kUnconfirmedTermBit;
    if (entry.kind != kCommandEntryKind) append_entry(std::move(entry));
  }
}

void Replica::advance_commit_index(std::uint64_t index) {
  commit_index_ = std::clamp(index, commit_index_, get_end_index());
}

void Replica::advance_commit_index(const CommitHistory& history, std::uint64_t max_index) {
  while (commit_index_ < std::min(get_end_index(), max_index) &&
         history.is_committed(state_.generation.number, get_entry(commit_index_).term, commit_index_)) {
    ++commit_index_;
  }
}

void Replica::set_integrity(CopyIntegrity integrity) {
  if (std::exchange(state_.integrity, integrity) != integrity) unsaved_.has_state = true;
}

}  // namespace hst::replication
