// The state machine of a log: what its committed entries say about each ownership.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <unordered_map>

#include "consensus/commands.h"
#include "ownership/resumable_state.h"
#include "storage/records.h"

namespace hst::replication {

inline OwnershipKey to_key(const storage::Record& record) {
  return std::visit([](const auto& value) { return OwnershipKey{value.connection, value.epoch}; }, record);
}

// The last SessionRecord of an ownership.
struct SessionRow {
  std::string account;  // Empty once the session has ended.
  CloseCause cause{};
  Bytes handoff_target;
  HST_WIRE_FIELDS(account, cause, handoff_target)
};

struct OwnershipRow {
  bool is_activated = false;
  bool is_fenced = false;
  StreamOffset end_offset;
  std::uint64_t end_index = 0;  // Of the last entry that ended, fenced or resumed it. Zero while it is open.
  std::uint64_t end_position = 0;         // Of the entry that ended it.
  std::unique_ptr<ResumableState> state;  // Null if it cannot be resumed.
  std::unique_ptr<Successor> successor;
  std::unique_ptr<SessionRow> session;

  bool has_open_session() const { return session && !session->account.empty(); }
  bool has_ended() const { return end_index != 0; }
};

// Deterministic: the same entries give the same table on every member.
class OwnershipTable {
 public:
  using AccountRows = absl::btree_set<std::pair<std::string, Epoch>>;

  // Empty if `snapshot` is not a result of encode_snapshot().
  static std::optional<OwnershipTable> decode_snapshot(ByteView snapshot);
  // It does not include the seal.
  Bytes encode_snapshot() const;

  // `index` is that of the entry. Records after an invalid one are ignored.
  void apply_records(std::uint64_t index, std::uint64_t position, ByteView records);
  void apply_fence(std::uint64_t index, const FenceCommand& command);
  void apply_resume(std::uint64_t index, const ResumeCommand& command);
  void apply_retire(std::uint64_t index, const RetireCommand& command);
  void apply_seal(std::uint64_t index, const SealCommand& command);
  void apply_expire(const ExpireCommand& command);

  // The position of the last batch.
  std::uint64_t get_position() const { return position_; }
  bool is_sealed() const { return sealed_end_index_.has_value(); }
  bool may_lack_entries() const { return may_lack_entries_; }
  // The index after the SealCommand.
  std::optional<std::uint64_t> get_sealed_end_index() const { return sealed_end_index_; }
  bool has_rows() const { return !rows_.empty(); }
  bool has_fenced_rows() const { return fenced_row_count_ > 0; }
  bool has_open_rows() const { return rows_.size() > ended_row_count_; }
  bool has_ended_rows() const { return ended_row_count_ > 0; }
  const OwnershipRow* find_row(const OwnershipKey& key) const;
  bool is_fenced(const OwnershipKey& key) const;
  // Whether apply_resume() would set the successor.
  bool can_apply_resume(const ResumeCommand& command) const;
  // kPending unless is_fenced(key).
  DeliveryAnswer get_answer(const OwnershipKey& key, DeliveryStore::ObservedPositions positions) const;
  std::vector<OwnershipKey> list_fenced_keys() const;
  // Includes each ownership that has ended or was fenced with an open session since the last call.
  std::vector<OwnershipKey> take_interrupted_sessions() { return std::exchange(interrupted_sessions_, {}); }
  bool has_interrupted_sessions() const { return !interrupted_sessions_.empty(); }

  // The account and the epoch of each account row that has a state. Such a row never expires.
  const AccountRows& get_account_rows() const { return account_rows_; }
  bool has_account_state(Epoch epoch) const;
  // The highest epoch of `account` in get_account_rows(), or zero.
  Epoch find_account_epoch(const std::string& account) const;

 private:
  // The order of iteration reaches snapshots, so the hash has no per-process seed. No client can choose an
  // ID.
  struct KeyHash {
    std::size_t operator()(const OwnershipKey& key) const noexcept {
      return key.connection.get_value() + key.epoch.get_value() * 0x9e3779b97f4a7c15;
    }
  };

  void apply_record(std::uint64_t index, const DeliveryRecord& record);
  void apply_record(std::uint64_t index, const OwnershipRecord& record);
  void apply_end(std::uint64_t index, const OwnershipKey& key, OwnershipRow& row, const EndRecord& record);
  void index_account(const OwnershipKey& key, const OwnershipRow& row);
  void apply_session(const OwnershipKey& key, const SessionRecord& record);
  Bytes encode_sessions() const;
  void decode_sessions(ByteView input);
  void mark_ended(std::uint64_t index, OwnershipRow& row);

  std::unordered_map<OwnershipKey, OwnershipRow, KeyHash> rows_;
  std::vector<OwnershipKey> interrupted_sessions_;  // Not part of the replicated state.
  AccountRows account_rows_;
  std::uint64_t position_ = 0;
  std::uint64_t horizon_ = 0;  // No expired ownership has a record after this position.
  std::optional<std::uint64_t> sealed_end_index_;
  bool may_lack_entries_ = false;
  std::size_t fenced_row_count_ = 0;
  std::size_t ended_row_count_ = 0;
};

}  // namespace hst::replication
