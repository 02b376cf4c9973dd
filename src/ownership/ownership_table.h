// The state machine of a log: what its committed entries say about each ownership.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "ownership/row_map.h"

namespace hst::replication {

inline OwnershipKey to_key(const storage::Record& record) {
  return std::visit([](const auto& value) { return OwnershipKey{value.connection, value.epoch}; }, record);
}

struct TableSeal {
  std::uint64_t end_index = 0;        // Follows the last SealCommand, which each MOVE repeats.
  std::uint64_t first_end_index = 0;  // Follows the first one.
  bool may_lack_entries = false;
  SystemTime time;  // Of that entry.
  HST_WIRE_FIELDS(end_index, first_end_index, may_lack_entries, time)
};

// All of a table but its rows.
struct TableHeader {
  std::uint64_t index = 0;     // Of the next entry.
  std::uint64_t position = 0;  // Of the last batch.
  std::uint64_t horizon = 0;   // No expired ownership has a record after this position.
  std::optional<TableSeal> seal;
  std::vector<CommitHistory::Run> term_runs;  // Of the last generation, without its number.
  HST_WIRE_FIELDS(index, position, horizon, seal, term_runs)
};

// Deterministic: the same entries give the same table on every member. An entry's effect on a row must depend
// on no other row, nor on the horizon, because a TablePass relies on that.
class OwnershipTable {
 public:
  using AccountRows = absl::btree_set<std::pair<std::string, Epoch>>;

  explicit OwnershipTable(TableHeader header = {}) : header_(std::move(header)) {}

  // Applies the entry at get_index(), and returns its command if it has one. Records after an invalid one are
  // ignored.
  std::optional<Command> apply_entry(const storage::EntryView& entry);

  // For passes. restore_row() requires that `key` has no row.
  std::shared_ptr<RowMap::Scan> begin_scan() { return rows_.begin_scan(); }
  std::optional<OwnershipKey> advance_scan(RowMap::Scan& scan) const { return rows_.advance_scan(scan); }
  void restore_row(const OwnershipKey& key, OwnershipRow row);
  void extend_row(const OwnershipKey& key, StateField field, ByteView data);
  void restore_pending_end(const OwnershipKey& key, PendingEnd end);
  void restore_horizon(std::uint64_t horizon) { header_.horizon = horizon; }
  void erase_row(OwnershipKey key);
  // For an obsolete table: erases as many rows as take a fraction of a millisecond.
  void erase_some_rows();

  const TableHeader& get_header() const { return header_; }
  std::uint64_t get_index() const { return header_.index; }
  std::uint64_t get_position() const { return header_.position; }
  bool is_sealed() const { return header_.seal.has_value(); }
  bool may_lack_entries() const { return header_.seal && header_.seal->may_lack_entries; }
  // The index after the SealCommand.
  std::optional<std::uint64_t> get_sealed_end_index() const {
    return header_.seal ? std::optional(header_.seal->end_index) : std::nullopt;
  }
  bool has_rows() const { return rows_.get_size() > 0; }
  // Of all rows' states.
  std::size_t get_output_size() const { return output_size_; }
  bool has_fenced_rows() const { return fenced_row_count_ > 0; }
  bool has_open_rows() const { return rows_.get_size() > ended_rows_.size(); }
  bool has_ended_rows() const { return !ended_rows_.empty(); }
  // At most `end_index`, and so low that an ExpireCommand with it takes a fraction of a millisecond, unless a
  // single entry has ended more rows.
  std::uint64_t limit_expiry(std::uint64_t end_index) const;
  const OwnershipRow* find_row(const OwnershipKey& key) const { return rows_.find_row(key); }
  bool is_fenced(const OwnershipKey& key) const;
  // Whether `command` would set the successor.
  bool can_apply_resume(const ResumeCommand& command) const;
  // kPending unless is_fenced(key).
  DeliveryAnswer get_answer(const OwnershipKey& key, DeliveryStore::ObservedPositions positions) const;
  std::vector<OwnershipKey> list_fenced_keys() const;
  // Includes each ownership that has ended or was fenced with an open session, or has got a pending end,
  // since the last call, but examines at most `max_count` of them. has_interrupted_sessions() tells whether
  // more are left.
  std::vector<OwnershipKey> take_interrupted_sessions(std::size_t max_count = SIZE_MAX);
  bool has_interrupted_sessions() const { return !interrupted_sessions_.empty() || seal_scan_; }

  // The account and the epoch of each account row that has a state. Such a row never expires.
  const AccountRows& get_account_rows() const { return account_rows_; }
  bool has_account_state(Epoch epoch) const;
  // The highest epoch of `account` in get_account_rows(), or zero.
  Epoch find_account_epoch(const std::string& account) const;

 private:
  void apply_records(std::uint64_t index, ByteView records);
  void apply_record(std::uint64_t index, const DeliveryRecord& record);
  void apply_record(std::uint64_t index, const OwnershipRecord& record);
  void apply_end(std::uint64_t index, const OwnershipKey& key, OwnershipRow& row, const EndRecord& record);
  void apply_session(const OwnershipKey& key, const SessionRecord& record);
  void apply_fence(std::uint64_t index, const FenceCommand& command);
  void apply_resume(std::uint64_t index, const ResumeCommand& command);
  void apply_retire(std::uint64_t index, const RetireCommand& command);
  void apply_expire(const ExpireCommand& command);
  bool can_expire(const OwnershipKey& key) const;
  void index_account(const OwnershipKey& key, const OwnershipRow& row);
  void remove_state(const OwnershipKey& key, OwnershipRow& row);
  void mark_ended(std::uint64_t index, const OwnershipKey& key, OwnershipRow& row);

  TableHeader header_;
  RowMap rows_;
  // The rest follows from those two.
  AccountRows account_rows_;
  absl::btree_set<std::pair<std::uint64_t, OwnershipKey>> ended_rows_;  // With their end_index.
  std::size_t fenced_row_count_ = 0;
  std::size_t output_size_ = 0;
  std::deque<OwnershipKey> interrupted_sessions_;
  std::shared_ptr<RowMap::Scan> seal_scan_;  // The rows whose sessions the seal has interrupted.
};

}  // namespace hst::replication
