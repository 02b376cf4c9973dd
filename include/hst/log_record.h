// The controller's record of one log, and a node's access to such records. docs/internals/controller.md has
// the rules.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "hst/address.h"
#include "hst/types.h"

namespace hst {

enum class LogState : std::uint8_t {
  kOpen,
  kSealed,
  kFinished,  // It has no account or unsettled session left, so no node keeps its table or votes in it.
};

struct LogRecordMember {
  std::string name;
  SocketAddress public_address;
  Incarnation original;
  bool is_voter = true;

  bool operator==(const LogRecordMember&) const = default;
};

// Orders the requests for one log. A member that only reports its generation uses term 0.
struct LogRank {
  // A quorum has synced its start, unless it is the first. Zero if the reporting node knows of no such one.
  std::uint64_t generation = 0;
  std::uint64_t term = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const LogRank&) const = default;
};

struct LogRecord {
  Incarnation log;
  // The controller numbers the logs from 1 as it first records them. A rollback of its store can repeat a
  // number, so a merge takes the lower one. Zero in a request.
  std::uint64_t serial = 0;

  // The request with the highest rank decides these. Later generations may have the same members.
  LogRank rank;
  std::uint64_t group_version = 0;
  std::vector<LogRecordMember> members;     // Never empty. The owner's node is the first.
  std::vector<std::string> proposed_names;  // The voters of the next generation. Empty without a proposal.
  Bytes commit_history;                     // Only log groups decode it.
  Secret log_secret{};                      // Zero for a consumer.

  // These only advance, whatever the rank.
  std::uint64_t start_time = 0;  // Of the first entry, in nanoseconds of Unix time. Zero if it is unknown.
  std::vector<std::string> listed_names;  // Every node that was a member or was proposed, in ascending order.
  LogState state = LogState::kOpen;
  std::uint64_t end_index = 0;                // Follows the first seal. Zero while the log is open.
  std::optional<std::uint64_t> end_position;  // Of the seal, if that is known.
  bool may_lack_entries = false;              // A fault beyond P6 may have removed committed entries.
  // A holder of an earlier release has expired the entries before it. Those that others still have stay
  // readable.
  std::uint64_t expired_index = 0;
  bool is_empty = false;  // The sealed table has no row, so the log needs no quorum any more.

  const std::string& get_owner_name() const { return members.front().name; }
  const LogRecordMember* find_member(std::string_view name) const;
  bool has_voter(std::string_view name) const;
  // Whether the log may need that node for a quorum, now or after the proposed change.
  bool needs_node(std::string_view name) const;
  // Adds what `other`, a record or request of the same log, knows. Returns whether that changed anything.
  bool merge_record(const LogRecord& other);
  bool operator==(const LogRecord&) const = default;
};

// The records that list one node. No call blocks, and all work while no controller is active.
class LogRecordStore {
 public:
  // The record on this node's disk, or null. It is valid and constant until the caller returns to its loop.
  virtual const LogRecord* find_log(Incarnation log) const = 0;
  // The logs whose records have changed since the last call. The first call lists all unfinished ones.
  virtual std::vector<Incarnation> take_changed_logs() = 0;
  virtual bool has_changed_logs() const = 0;
  // Sends `request` to each controller that is active, until the record includes it.
  virtual void submit_log(const LogRecord& request) = 0;
  // For a log that does not list this node. Returns a recent answer, or null, and asks the controller again
  // at a limited rate. The result is valid like that of find_log().
  virtual const LogRecord* look_up_log(Incarnation log) = 0;
  // The same without a question.
  virtual const LogRecord* find_looked_up_log(Incarnation log) const = 0;

  // Like look_up_log(), for the nodes that hold entries of `log` from `first_index` on.
  virtual std::vector<std::string> look_up_holders(Incarnation log, std::uint64_t first_index) = 0;

  // Whether this node is subscribed in a term that has proved that no record is lost.
  virtual bool is_verified() const = 0;
  // How many records need this node, by the newest view, even if it is not on the disk.
  virtual std::size_t count_duties() const = 0;
  // Whether that view is complete, and stays so: it has this node's mark of a drain without `--keep-logs`,
  // and has been from a verified term since.
  virtual bool is_drain_mark_verified() const = 0;
  // Changes whenever this node has started with an old disk. Zero before that.
  virtual std::uint64_t get_disk_epoch() const = 0;

 protected:
  ~LogRecordStore() = default;
};

}  // namespace hst
