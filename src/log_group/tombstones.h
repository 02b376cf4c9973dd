// What a node remembers of the logs that it no longer holds, so that it can redirect clients and other nodes.
// Without that it would look like a member with an empty disk, and vote in a generation that has ended.
#pragma once

#include <map>
#include <set>

#include "log_group/group_context.h"

namespace hst::replication {

struct Tombstone {
  static constexpr std::uint8_t kType = 2;
  // Only releases that evicted tombstones have set these two: the order of eviction, and the process of this
  // node that has added the tombstone.
  std::uint64_t sequence_number = 0;
  Incarnation writer;
  Redirect redirect;
  LogGroup group;  // Of `redirect`.
  HST_WIRE_FIELDS(sequence_number, writer, redirect)

  bool is_sealed() const { return redirect.sealed_end_index.has_value(); }
  // Whether `node_name` will never hold generation `number`.
  bool covers_generation(std::uint64_t number, std::string_view node_name) const {
    return is_sealed() || number < redirect.generation.number ||
           (number == redirect.generation.number && !redirect.generation.find_slot(node_name));
  }
};

// None is ever removed, because a disk of any age can return.
class Tombstones {
 public:
  // The storage keeps a tombstone as the state of this generation of its log.
  static constexpr std::uint64_t kStorageGeneration = 0;

  explicit Tombstones(GroupContext& context) : context_(context) {}

  // Returns whether `state` is a tombstone.
  bool recover_tombstone(ByteView state);
  // It becomes durable with the next submission.
  void add_tombstone(const Redirect& redirect);

  const Tombstone* find_tombstone(Incarnation log) const;
  // Stores the `redirect` of a log that this node does not hold, unless its tombstone is as recent.
  void merge_tombstone(const std::string& sender_name, const Redirect& redirect);
  // Whether an earlier release may have evicted a tombstone of a log of `owner_name` that `original` or a
  // later process had added.
  bool may_have_evicted(const std::string& owner_name, Incarnation original) const;

 private:
  const Tombstone& insert_tombstone(Tombstone tombstone);

  GroupContext& context_;
  std::map<Incarnation, Tombstone> tombstones_;
  std::set<Incarnation> restored_logs_;  // Those whose first tombstone this process got from another node.
};

}  // namespace hst::replication
