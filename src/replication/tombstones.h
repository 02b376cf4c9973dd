// What a node remembers of the logs that it no longer holds, so that it can redirect clients and other nodes.
// Without that it would look like a member with an empty disk, and vote in a generation that has ended.
#pragma once

#include <map>
#include <unordered_set>

#include "replication/context.h"

namespace hst::replication {

struct Tombstone {
  static constexpr std::uint8_t kType = 2;
  std::uint64_t sequence_number = 0;
  Incarnation writer;  // The process of this node that has added it.
  Redirect redirect;
  LogGroup group;  // Of `redirect`.
  HST_WIRE_FIELDS(sequence_number, writer, redirect)

  bool is_sealed() const { return redirect.sealed_end_index.has_value(); }
  // Whether this node will never hold that generation.
  bool covers_generation(std::uint64_t number) const {
    return is_sealed() || number <= redirect.generation.number;
  }
};

class Tombstones {
 public:
  // The storage keeps a tombstone as the state of this generation of its log.
  static constexpr std::uint64_t kStorageGeneration = 0;

  explicit Tombstones(Context& context) : context_(context) {}

  // Returns whether `state` is a tombstone.
  bool recover_tombstone(ByteView state);
  // It becomes durable with the next submission.
  void add_tombstone(const Redirect& redirect);

  const Tombstone* find_tombstone(Incarnation log) const;
  // Whether this process has evicted the tombstone of `log`. It may be an original, so it must not rejoin.
  bool is_evicted(Incarnation log) const { return evicted_logs_.contains(log); }
  // Whether an earlier process may have evicted a tombstone of a log of `owner_name` that `original` or a
  // later process had added.
  bool may_have_evicted(const std::string& owner_name, Incarnation original) const;

 private:
  // The logs of `owner_name`, by their tombstones' sequence numbers.
  std::map<std::uint64_t, Incarnation> list_logs(const std::string& owner_name) const;
  const Tombstone& insert_tombstone(Tombstone tombstone);

  Context& context_;
  std::map<Incarnation, Tombstone> tombstones_;
  std::unordered_set<Incarnation> evicted_logs_;
  std::uint64_t next_sequence_number_ = 0;
};

}  // namespace hst::replication
