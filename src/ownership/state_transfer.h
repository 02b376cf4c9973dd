// Sends a table to a member that needs entries which the sender no longer has (docs/internals/replication.md,
// "State transfer").
#pragma once

#include <list>
#include <map>

#include "consensus/consensus.h"
#include "ownership/table_pass.h"

namespace hst::replication {

// The transfers of one log. They outlast its terms and generations.
class StateSender {
 public:
  // `cache_size` is ReplicatedLogConfig::entry_cache_size.
  StateSender(ConsensusContext& context, std::uint64_t cache_size)
      : context_(context), cache_size_(cache_size) {}

  // Call it for each entry that the table applies.
  void handle_entry(const storage::EntryView& entry);
  void handle_reconnection(const Peer& peer);
  // Call it before the table is replaced.
  void abandon_transfers() { transfers_.clear(); }
  // Starts the transfers that `consensus` has requested, and sends the parts that are due.
  void run_update(OwnershipTable& table, Consensus& consensus);
  // Whether the background rate, and not `peer`, limits a transfer to it.
  bool is_yielding(const Peer& peer) const;
  // Whether a receiver has got only a part of the open generation since the last call.
  bool take_skip() { return std::exchange(has_skipped_, false); }

 private:
  struct Transfer {
    Transfer(std::uint64_t transfer_id, Peer& receiver, OwnershipTable& table)
        : id(transfer_id), peer(receiver), pass(table) {}

    std::uint64_t id;
    Peer& peer;
    TablePass pass;
    std::uint64_t part_count = 0;
    TimePoint next_part_time = TimePoint::min();
    std::deque<std::pair<SendPosition, std::size_t>> unconfirmed_parts;  // Each one's end and size.
    std::size_t unconfirmed_size = 0;
    bool is_yielding = false;
  };

  // Otherwise orders or failovers wait for a transfer, which therefore is no background traffic.
  bool can_commit_without_transfers(Consensus& consensus) const;
  // Returns whether the transfer continues.
  bool advance_transfer(Transfer& transfer, Consensus& consensus);

  ConsensusContext& context_;
  const std::uint64_t cache_size_;
  std::list<Transfer> transfers_;
  bool has_skipped_ = false;
};

// Frees obsolete tables in small steps.
class TableDisposer {
 public:
  explicit TableDisposer(Schedule& schedule) : schedule_(schedule) {}

  void add_table(OwnershipTable table);
  void run_update();

 private:
  Schedule& schedule_;
  std::deque<OwnershipTable> tables_;
  TimePoint next_step_time_ = TimePoint::min();
};

// The incoming transfers of all logs. They are only in memory, and affect no copy until they are complete.
class StateReceiver {
 public:
  StateReceiver(Schedule& schedule, TableDisposer& disposer) : schedule_(schedule), disposer_(disposer) {}

  void handle_part(const Peer& sender, const StatePart& part);
  // Ends the transfer that `append` completes. Empty unless it has all parts, and `append` continues them.
  std::optional<OwnershipTable> take_table(const Peer& sender, const Append& append);
  void handle_reconnection(const Peer& peer);
  // Drops the transfers that their senders have abandoned.
  void run_tick();

 private:
  struct Transfer {
    std::uint64_t id = 0;
    PassDecoder decoder;
    std::uint64_t part_count = 0;
    TimePoint part_time;
  };
  using Key = std::pair<std::string, Incarnation>;  // The sender's name and the log.

  void drop_transfers(const std::function<bool(const Key&, const Transfer&)>& is_dropped);

  Schedule& schedule_;
  TableDisposer& disposer_;
  std::map<Key, Transfer> transfers_;
};

}  // namespace hst::replication
