// A part of a log that has fixed members, and the rules that follow from the members alone.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "consensus/commit_history.h"
#include "hst/replicated_store.h"

namespace hst::replication {

inline constexpr std::size_t kMaxMemberCount = LogGroup::kMaxMemberCount;
// A slot is an index into Generation::members.
inline constexpr std::size_t kOwnerSlot = 0;

// Each term belongs to one slot, so that simultaneous candidates do not split the votes.
constexpr std::size_t get_term_slot(Term term) { return (term - kFirstTerm) % kMaxMemberCount; }
// The first term of `slot` after `term`.
constexpr Term get_next_term(Term term, std::size_t slot) {
  return term + 1 + (slot + kMaxMemberCount - get_term_slot(term + 1)) % kMaxMemberCount;
}

struct Member {
  std::string name;
  SocketAddress public_address;
  // The one process of that node whose memory can be trusted, whatever has happened to its disk. Zero if the
  // owner has not heard from the node.
  Incarnation original;
  bool is_voter = true;  // A silent owner loses its vote. It keeps its slot, so that it can lead again.
  HST_WIRE_FIELDS(name, public_address, original, is_voter)

  bool is_in_quorums() const { return is_voter && original != Incarnation{}; }
  bool operator==(const Member&) const = default;
};

// For each slot, the process that has voted or acknowledged; zero if none has.
using Supporters = std::array<Incarnation, kMaxMemberCount>;

std::size_t count_voters(const std::vector<Member>& members);
// A quorum is a majority of the voters that either consists of originals, or includes every voter that has an
// original (docs/internals/replication.md, "Quorums").
bool is_quorum(const std::vector<Member>& members, const Supporters& supporters);
// Whether there are 1 to kMaxMemberCount members, with distinct names.
bool are_members_valid(const std::vector<Member>& members);

struct Generation {
  Incarnation log;
  std::uint64_t number = 0;       // The first is 1.
  std::uint64_t begin_index = 0;  // Of its first entry, which has kBeginEntryKind.
  std::uint64_t group_version = 0;
  Secret log_secret{};
  std::vector<Member> members;
  CommitHistory history;  // Of the earlier generations.
  HST_WIRE_FIELDS(log, number, begin_index, group_version, log_secret, members, history)

  bool is_valid() const { return number > 0 && are_members_valid(members); }
  const std::string& get_owner_name() const { return members[kOwnerSlot].name; }
  std::optional<std::size_t> find_slot(std::string_view name) const;
  std::vector<std::string> list_member_names() const;
  LogGroup to_log_group() const;
  Generation make_successor(std::vector<Member> next_members, std::uint64_t next_begin_index) const;
};

}  // namespace hst::replication
