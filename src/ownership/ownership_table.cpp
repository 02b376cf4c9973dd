#include "ownership/ownership_table.h"

#include <absl/container/inlined_vector.h>

#include "hst/events.h"
#include "ownership/account_state.h"

namespace hst::replication {
namespace {

// Erasing a row takes about 0.5 us.
constexpr std::size_t kMaxErasedRowCount = 256;

// Each loop follows one pointer for all rows, so its cache misses overlap.
void prefetch_rows(const RowMap& rows, std::span<const storage::Record> records) {
  absl::InlinedVector<OwnershipKey, 48> keys;
  for (const storage::Record& record : records) {
    if (const OwnershipKey key = to_key(record); keys.empty() || keys.back() != key)
      rows.prefetch_key(keys.emplace_back(key));
  }
  absl::InlinedVector<const OwnershipRow*, 48> found_rows;
  for (const OwnershipKey& key : keys) {
    if (const OwnershipRow* row = rows.find_row(key))
      __builtin_prefetch(&found_rows.emplace_back(row)->state);
  }
  for (const OwnershipRow* row : found_rows) {
    if (row->state) row->state->prefetch_members();
  }
  for (const OwnershipRow* row : found_rows) {
    if (row->state) row->state->prefetch_buffers();
  }
}

}  // namespace

std::optional<Command> OwnershipTable::apply_entry(const storage::EntryView& entry) {
  const std::uint64_t index = header_.index++;
  std::vector<CommitHistory::Run>& runs = header_.term_runs;
  if (entry.kind == kBeginEntryKind) runs.clear();
  if (runs.empty() || runs.back().term != entry.term) runs.push_back({.term = entry.term});
  runs.back().end_index = header_.index;
  if (entry.kind == kRecordsEntryKind) {
    header_.position = entry.position;
    apply_records(index, entry.data);
  }
  std::optional<Command> command =
      entry.kind == kCommandEntryKind ? decode_command(entry.data) : std::nullopt;
  if (!command) return std::nullopt;
  std::visit(Overloaded{
                 [&](const FenceCommand& fence) { apply_fence(index, fence); },
                 [&](const ResumeCommand& resume) { apply_resume(index, resume); },
                 [&](const RetireCommand& retire) { apply_retire(index, retire); },
                 [&](const ExpireCommand& expire) { apply_expire(expire); },
                 [&](const SealCommand& seal) {
                   header_.seal = {header_.index,
                                   header_.seal ? header_.seal->first_end_index : header_.index,
                                   seal.may_lack_entries, entry.time};
                   seal_scan_ = rows_.begin_scan();
                 },
                 [](const auto&) {},
             },
             *command);
  return command;
}

void OwnershipTable::restore_row(const OwnershipKey& key, OwnershipRow row) {
  if (row.is_fenced) ++fenced_row_count_;
  if (row.state) output_size_ += row.state->get_output_size();
  if (row.has_ended()) ended_rows_.emplace(row.end_index, key);
  if (row.has_open_session() && (row.has_ended() || is_sealed())) interrupted_sessions_.push_back(key);
  index_account(key, row);
  rows_.get_or_add_row(key) = std::move(row);
}

void OwnershipTable::extend_row(const OwnershipKey& key, StateField field, ByteView data) {
  const OwnershipRow* row = find_row(key);
  if (!row || !row->state) return;
  row->state->extend_field(field, data);
  if (field == StateField::kOutput) output_size_ += data.size();
}

void OwnershipTable::erase_row(OwnershipKey key) {
  OwnershipRow* row = rows_.find_row(key);
  if (!row) return;
  if (row->is_fenced) --fenced_row_count_;
  if (row->has_ended()) ended_rows_.erase({row->end_index, key});
  remove_state(key, *row);
  rows_.erase_row(key);
}

void OwnershipTable::erase_some_rows() {
  // Freeing this many bytes takes as long as erasing one small row.
  constexpr std::size_t kSizePerRow = 16 << 10;
  for (std::size_t count = 0; count < kMaxErasedRowCount && has_rows(); ++count) {
    const OwnershipRow& row = *find_row(rows_.get_last_key());
    if (row.state) count += row.state->get_size() / kSizePerRow;
    erase_row(rows_.get_last_key());
  }
}

void OwnershipTable::apply_records(std::uint64_t index, ByteView records) {
  // A core has about 16 cache misses in progress, and an order has three records.
  constexpr std::size_t kGroupSize = 48;
  absl::InlinedVector<storage::Record, kGroupSize> group;
  do {
    group.clear();
    while (group.size() < kGroupSize && !records.empty()) {
      const std::optional<storage::Record> record = storage::decode_record(records);
      if (!record) break;
      group.push_back(*record);
    }
    prefetch_rows(rows_, group);
    for (const storage::Record& record : group)
      std::visit([&](const auto& alternative) { apply_record(index, alternative); }, record);
  } while (group.size() == kGroupSize);
}

void OwnershipTable::apply_record(std::uint64_t, const DeliveryRecord& record) {
  if (record.connection == kAccountConnection) return;  // A handled message, which only the feed needs.
  OwnershipRow& row = rows_.get_or_add_row({record.connection, record.epoch});
  row.is_activated = true;
  row.end_offset = record.end_offset;
  if (row.state) row.state->apply_delivery();
}

void OwnershipTable::apply_record(std::uint64_t index, const OwnershipRecord& record) {
  const OwnershipKey key{record.connection, record.epoch};
  if (const auto* session = std::get_if<SessionRecord>(&record.details)) return apply_session(key, *session);
  OwnershipRow& row = rows_.get_or_add_row(key);
  std::visit(Overloaded{
                 [&](const ActivationRecord& activation) {
                   row.is_activated = true;
                   row.end_offset = activation.begin_offset;
                   if (activation.resume_secret_hash) {
                     row.state = std::make_unique<ResumableState>(*activation.resume_secret_hash);
                   }
                 },
                 [&](const OutputRecord& output) {
                   if (!row.state) return;
                   output_size_ -= row.state->get_output_size();
                   row.state->apply_output(output);
                   output_size_ += row.state->get_output_size();
                 },
                 [&](const StateRecord& state) {
                   // The final state of a session that could not be resumed.
                   if (!row.state && state.is_checkpoint && key.connection != kAccountConnection)
                     row.state = std::make_unique<ResumableState>(Secret{});
                   if (!row.state) return;
                   if (key.connection != kAccountConnection) return row.state->apply_state(state);
                   // An account's first state record is a checkpoint, which names it.
                   const bool is_first = !row.state->is_current();
                   apply_account_state(*row.state, state);
                   if (is_first) index_account(key, row);
                 },
                 [&](const EndRecord& end) { apply_end(index, key, row, end); },
                 [](const SessionRecord&) {},
             },
             record.details);
}

void OwnershipTable::apply_end(std::uint64_t index, const OwnershipKey& key, OwnershipRow& row,
                               const EndRecord& record) {
  // A second resume of its predecessor would ask whether a successor was activated, so its row must stay.
  const bool may_be_successor = row.state && key.epoch > Epoch{1};
  if (record.retention == EndRecord::Retention::kNothing && !may_be_successor && !row.has_ended())
    return erase_row(key);
  if (record.retention != EndRecord::Retention::kState && row.state) {
    row.state->forbid_resume();
    if (!row.has_unsettled_session()) remove_state(key, row);
  }
  if (row.has_open_session()) interrupted_sessions_.push_back(key);
  mark_ended(index, key, row);
}

// It follows the other records of its batch, so an EndRecord may have removed the row.
void OwnershipTable::apply_session(const OwnershipKey& key, const SessionRecord& record) {
  if (!find_row(key)) return;
  OwnershipRow& row = *rows_.find_row(key);
  const bool is_end = record.kind == SessionRecord::Kind::kEnd;
  if (is_end && !record.account.empty())
    restore_pending_end(key, {std::string(record.account), record.cause, record.reason_code});
  if (record.kind == SessionRecord::Kind::kConfirmation) {
    row.pending_end.reset();
  } else if (is_end || (record.account.empty() && record.handoff_target.empty())) {
    // Only a resume needs to know that the session has ended.
    row.session = row.has_resumable_state() ? std::make_unique<SessionRow>() : nullptr;
  } else {
    row.session = std::make_unique<SessionRow>(
        SessionRow{std::string(record.account),
                   record.cause,
                   {record.handoff_target.begin(), record.handoff_target.end()}});
    if (row.has_ended() && row.has_open_session()) interrupted_sessions_.push_back(key);
  }
  if (!row.has_unsettled_session() && !row.has_resumable_state()) remove_state(key, row);
}

void OwnershipTable::restore_pending_end(const OwnershipKey& key, PendingEnd end) {
  OwnershipRow* row = rows_.find_row(key);
  if (!row) return;
  row->pending_end = std::make_unique<PendingEnd>(std::move(end));
  interrupted_sessions_.push_back(key);
}

void OwnershipTable::index_account(const OwnershipKey& key, const OwnershipRow& row) {
  if (key.connection == kAccountConnection && row.state)
    account_rows_.emplace(decode_account_name(*row.state), key.epoch);
}

void OwnershipTable::remove_state(const OwnershipKey& key, OwnershipRow& row) {
  if (key.connection == kAccountConnection && row.state)
    account_rows_.erase({std::string{decode_account_name(*row.state)}, key.epoch});
  if (row.state) output_size_ -= row.state->get_output_size();
  row.state.reset();
}

void OwnershipTable::mark_ended(std::uint64_t index, const OwnershipKey& key, OwnershipRow& row) {
  if (row.has_ended()) {
    ended_rows_.erase({row.end_index, key});
  } else {
    row.end_position = header_.position;
  }
  row.end_index = index;
  ended_rows_.emplace(index, key);
}

void OwnershipTable::apply_fence(std::uint64_t index, const FenceCommand& command) {
  OwnershipRow& row = rows_.get_or_add_row(command.ownership);
  if (!std::exchange(row.is_fenced, true)) ++fenced_row_count_;
  if (row.has_open_session()) interrupted_sessions_.push_back(command.ownership);
  mark_ended(index, command.ownership, row);
}

void OwnershipTable::apply_resume(std::uint64_t index, const ResumeCommand& command) {
  if (!can_apply_resume(command)) return;
  OwnershipRow& row = *rows_.find_row(command.ownership);
  row.successor = std::make_unique<Successor>(command.successor);
  mark_ended(index, command.ownership, row);
}

// The row stays fenced until it expires, because its owner may still have records of it.
void OwnershipTable::apply_retire(std::uint64_t index, const RetireCommand& command) {
  const OwnershipKey key = make_account_key(command.ownership.epoch);
  if (!has_account_state(key.epoch) || !is_fenced(key)) return;
  OwnershipRow& row = *rows_.find_row(key);
  remove_state(key, row);
  mark_ended(index, key, row);
}

bool OwnershipTable::can_expire(const OwnershipKey& key) const {
  return key.connection != kAccountConnection || !has_account_state(key.epoch);
}

void OwnershipTable::apply_expire(const ExpireCommand& command) {
  std::vector<OwnershipKey> keys;
  for (const auto& [end_index, key] : ended_rows_) {
    if (end_index >= command.end_index) break;
    if (can_expire(key)) keys.push_back(key);
  }
  for (const OwnershipKey& key : keys) {
    header_.horizon = std::max(header_.horizon, find_row(key)->end_position);
    erase_row(key);
  }
}

std::uint64_t OwnershipTable::limit_expiry(std::uint64_t end_index) const {
  std::size_t count = 0;
  for (const auto& [row_end_index, key] : ended_rows_) {
    if (row_end_index >= end_index) break;
    if (can_expire(key) && ++count == kMaxErasedRowCount) return row_end_index + 1;
  }
  return end_index;
}

std::vector<OwnershipKey> OwnershipTable::take_interrupted_sessions(std::size_t max_count) {
  const std::size_t listed_count = std::min(max_count, interrupted_sessions_.size());
  const auto listed_end = interrupted_sessions_.begin() + static_cast<std::ptrdiff_t>(listed_count);
  std::vector<OwnershipKey> keys(interrupted_sessions_.begin(), listed_end);
  interrupted_sessions_.erase(interrupted_sessions_.begin(), listed_end);
  for (std::size_t count = listed_count; seal_scan_ && count < max_count; ++count) {
    const std::optional<OwnershipKey> key = rows_.advance_scan(*seal_scan_);
    const OwnershipRow* row = key ? find_row(*key) : nullptr;
    if (row && row->has_unsettled_session()) keys.push_back(*key);
    if (!key) seal_scan_.reset();
  }
  return keys;
}

bool OwnershipTable::is_fenced(const OwnershipKey& key) const {
  const OwnershipRow* row = find_row(key);
  return is_sealed() || (row && row->is_fenced);
}

bool OwnershipTable::can_apply_resume(const ResumeCommand& command) const {
  const OwnershipRow* row = find_row(command.ownership);
  return row && is_fenced(command.ownership) && command.successor.epoch > command.replaced_epoch &&
         (row->successor ? row->successor->epoch : Epoch{}) == command.replaced_epoch;
}

DeliveryAnswer OwnershipTable::get_answer(const OwnershipKey& key,
                                          DeliveryStore::ObservedPositions positions) const {
  const OwnershipRow* row = find_row(key);
  if (!row || !row->is_fenced) {
    if (!is_sealed()) return {DeliveryState::kPending, {}};
    // Only a group of one, on an old disk, ends before a position that its owner has reported.
    if (may_lack_entries() || positions.last > get_position()) return {DeliveryState::kUnknown, {}};
  }
  if (row && row->is_activated) return {DeliveryState::kDelivered, row->end_offset};
  return {positions.first < header_.horizon ? DeliveryState::kUnknown : DeliveryState::kNothing, {}};
}

bool OwnershipTable::has_account_state(Epoch epoch) const {
  const OwnershipRow* row = find_row(make_account_key(epoch));
  return row && row->state;
}

Epoch OwnershipTable::find_account_epoch(const std::string& account) const {
  const auto next = account_rows_.upper_bound({account, Epoch{UINT64_MAX}});
  return next != account_rows_.begin() && std::prev(next)->first == account ? std::prev(next)->second
                                                                            : Epoch{};
}

std::vector<OwnershipKey> OwnershipTable::list_fenced_keys() const {
  std::vector<OwnershipKey> keys;
  for (const auto& [end_index, key] : ended_rows_) {
    if (find_row(key)->is_fenced) keys.push_back(key);
  }
  return keys;
}

}  // namespace hst::replication
