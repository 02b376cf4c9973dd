// One node's copy, in memory, of the open generation of one log.
#pragma once

#include <deque>

#include "consensus/messages.h"

namespace hst::replication {

// What a replica saves besides its entries.
struct ReplicaState {
  static constexpr std::uint8_t kType = 1;
  Generation generation;
  Term promised_term = kFirstTerm;  // It accepts no earlier term.
  // Its entries are a prefix of that leader's, and include all that the leader had when it was elected. Zero
  // if damage to the disk has removed some of those.
  Term accepted_term = kFirstTerm;
  std::uint64_t accepted_end_index = 0;  // Its end when it accepted that term.
  CopyIntegrity integrity = CopyIntegrity::kIntact;
  HST_WIRE_FIELDS(generation, promised_term, accepted_term, accepted_end_index, integrity)
};

// The entries [first_index, first_index + entries.size()) of the leader of `term`.
struct OwnedSuffix {
  Term term = 0;
  std::uint64_t first_index = 0;
  std::vector<Entry> entries;
};
OwnedSuffix copy_suffix(const LogSuffix& suffix);
// Requires that `suffix` reaches `end_index`.
std::vector<Entry> copy_entries_before(const LogSuffix& suffix, std::uint64_t end_index);

// The memory that an entry with `data_size` bytes occupies in a Replica.
constexpr std::uint64_t get_entry_size(std::uint64_t data_size) {
  // The SizedEntry, the shared pointer's control block and two allocator headers.
  constexpr std::uint64_t kEntryOverhead = 128;
  return kEntryOverhead + data_size;
}

// It has the generation's last entries, of which the first is always decided. The table stands for the
// others.
class Replica {
 public:
  // What has changed since the last mark_saved().
  struct UnsavedChanges {
    bool has_state = true;
    std::uint64_t first_index = 0;
  };

  // `entries` starts at `first_index`, with a decided one.
  Replica(ReplicaState state, std::uint64_t first_index, std::vector<Entry> entries);

  const ReplicaState& get_state() const { return state_; }
  const Generation& get_generation() const { return state_.generation; }
  GroupHeader get_header() const { return {state_.generation.log, state_.generation.number}; }
  Term get_promised_term() const { return state_.promised_term; }
  Progress get_progress() const;
  std::uint64_t get_begin_index() const { return state_.generation.begin_index; }
  // The entries before it have been released.
  std::uint64_t get_first_index() const { return first_index_; }
  std::uint64_t get_end_index() const { return first_index_ + entries_.size(); }
  // A quorum has synced the entries before it.
  std::uint64_t get_commit_index() const { return commit_index_; }
  // No leader can replace the entries before it.
  std::uint64_t get_decided_index() const { return std::max(commit_index_, get_begin_index() + 1); }
  // Whether a quorum has synced the table and the first entry, so that the previous generation's members are
  // not needed.
  bool is_established() const { return commit_index_ > get_begin_index(); }
  const Entry& get_entry(std::uint64_t index) const { return entries_[index - first_index_].entry; }
  const Entry& get_last_entry() const { return entries_.back().entry; }
  // The memory that the entries from `index` on occupy, in bytes. `index` may be out of range.
  std::uint64_t get_size_from(std::uint64_t index) const;
  // The same for all entries that this replica has had, released or not.
  std::uint64_t get_total_size() const { return entries_.back().cumulative_size; }

  // Whether a node with `receiver` lacks this generation, or released entries.
  bool is_state_needed(const Progress& receiver) const;
  // The entries that a node with `receiver` lacks or may have from another term. The views are valid until
  // the next change. Both require !is_state_needed(receiver).
  LogSuffix make_suffix(const Progress& receiver) const;
  Append make_append(const Progress& receiver, std::uint64_t stream_id) const;
  // With the generation and all entries, for the end of a state transfer.
  Append make_transfer_end(std::uint64_t stream_id) const;
  // Every member has synced the entries before it, as far as the leader has said. No safety depends on it.
  std::uint64_t get_replicated_index() const { return replicated_index_; }
  void set_replicated_index(std::uint64_t index) { replicated_index_ = index; }

  void promise_term(Term term);
  // Whether entries are missing or doubtful before `first_index`, for a suffix of the leader of `term`.
  bool has_gap_before(Term term, std::uint64_t first_index) const;
  // Whether accept_suffix() would leave no gap, and remove no decided entry.
  bool can_accept_suffix(const OwnedSuffix& suffix) const;
  // Requires can_accept_suffix(suffix). A suffix of another term replaces all undecided entries.
  void accept_suffix(OwnedSuffix suffix);
  // Makes the current entries those of the leader of `term`.
  void accept_term(Term term);
  void append_entry(Entry entry);
  // Only for the leader of the accepted term, which alone knows what is committed, when it stops leading. It
  // keeps the entries with which it was elected.
  void discard_uncommitted_entries();
  // It discards the commands among them, so later records move to lower indexes. Call accept_term(term) next.
  void mark_undecided_entries_unconfirmed(Term term);
  // Replaces all entries, after a state transfer. Accept the rest of its suffix next.
  void skip_entries(std::uint64_t first_index, std::vector<Entry> committed_entries);
  // Releases a bounded number of entries before `end_index`, which is decided, and keeps `kept_size` bytes.
  void release_entries(std::uint64_t end_index, std::uint64_t kept_size);
  // Takes the entries of `predecessor`, which can then only be destroyed, and frees them as this replica
  // grows. Freeing a whole generation at once would stop every member for milliseconds.
  void retire_entries(Replica& predecessor) { retired_entries_ = std::move(predecessor.entries_); }
  // Frees a bounded number of them, so that a log that has stopped growing does not keep them.
  void free_retired_entries();
  // Ignores the part of `index` that exceeds the end.
  void advance_commit_index(std::uint64_t index);
  void advance_commit_index(const CommitHistory& history, std::uint64_t max_index = UINT64_MAX);
  void set_integrity(CopyIntegrity integrity);

  const UnsavedChanges& get_unsaved_changes() const { return unsaved_; }
  void mark_saved() { unsaved_ = {false, get_end_index()}; }
  void mark_unsaved_from(std::uint64_t index) { unsaved_ = {true, std::min(unsaved_.first_index, index)}; }

 private:
  struct SizedEntry {
    Entry entry;
    std::uint64_t cumulative_size = 0;  // Of this entry and all earlier ones.
  };

  std::uint64_t get_required_index(const Progress& receiver) const;
  LogSuffix make_suffix_from(std::uint64_t first_index) const;

  ReplicaState state_;
  std::uint64_t first_index_;
  std::uint64_t released_size_ = 0;
  std::uint64_t replicated_index_ = 0;
  std::deque<SizedEntry> entries_;
  std::deque<SizedEntry> retired_entries_;
  std::uint64_t commit_index_;
  UnsavedChanges unsaved_;
};

}  // namespace hst::replication
