#include "ownership/ownership_table.h"

#include <absl/container/inlined_vector.h>

#include "hst/events.h"
#include "ownership/account_state.h"
#include "wire/message_buffer.h"

namespace hst::replication {
namespace {

struct RowImage {
  OwnershipKey key;
  bool is_activated = false;
  bool is_fenced = false;
  StreamOffset end_offset;
  std::uint64_t end_index = 0;
  std::uint64_t end_position = 0;
  std::optional<ResumableState::Image> state;
  std::optional<Successor> successor;
  HST_WIRE_FIELDS(key, is_activated, is_fenced, end_offset, end_index, end_position, state, successor)
};

// A snapshot is this header, and then RowImages up to its end.
struct SnapshotHeader {
  std::uint64_t position = 0;
  std::uint64_t horizon = 0;
  HST_WIRE_FIELDS(position, horizon)
};

// The sessions are the state of a last, ended row with this key, which an older member accepts and lets
// expire.
constexpr OwnershipKey kSessionsKey{};

}  // namespace

std::optional<OwnershipTable> OwnershipTable::decode_snapshot(ByteView snapshot) {
  core::Reader reader(snapshot);
  SnapshotHeader header;
  reader.read(header);
  OwnershipTable table;
  table.position_ = header.position;
  table.horizon_ = header.horizon;
  ByteView sessions;
  for (RowImage image; !reader.get_remainder().empty();) {
    reader.read(image);
    if (image.key == kSessionsKey && image.state) {
      sessions = image.state->checkpoint;
      continue;
    }
    OwnershipRow row{image.is_activated,
                     image.is_fenced,
                     image.end_offset,
                     image.end_index,
                     image.end_position,
                     image.state ? std::make_unique<ResumableState>(*image.state) : nullptr,
                     image.successor ? std::make_unique<Successor>(*image.successor) : nullptr};
    if (row.is_fenced) ++table.fenced_row_count_;
    if (row.has_ended()) ++table.ended_row_count_;
    table.index_account(image.key, row);
    if (!table.rows_.emplace(image.key, std::move(row)).second) return std::nullopt;
  }
  if (!reader.is_valid()) return std::nullopt;
  table.decode_sessions(sessions);
  return table;
}

Bytes OwnershipTable::encode_snapshot() const {
  Bytes snapshot;
  core::append_values(snapshot, SnapshotHeader{position_, horizon_});
  for (const auto& [key, row] : rows_) {
    RowImage image{key, row.is_activated, row.is_fenced, row.end_offset, row.end_index, row.end_position, {},
                   {}};
    if (row.state) image.state = row.state->to_image();
    if (row.successor) image.successor = *row.successor;
    core::append_values(snapshot, image);
  }
  if (const Bytes sessions = encode_sessions(); !sessions.empty()) {
    core::append_values(snapshot, RowImage{.key = kSessionsKey,
                                           .end_index = 1,
                                           .state = ResumableState::Image{.checkpoint = sessions}});
  }
  return snapshot;
}

Bytes OwnershipTable::encode_sessions() const {
  Bytes output;
  for (const auto& [key, row] : rows_) {
    if (!row.session) continue;
    if (output.empty()) core::append_values(output, position_);
    core::append_values(output, key, *row.session);
  }
  return output;
}

void OwnershipTable::decode_sessions(ByteView input) {
  core::Reader reader(input);
  std::uint64_t position = 0;
  reader.read(position);
  // An older member copies them into later snapshots unchanged.
  while (position == position_ && !reader.get_remainder().empty()) {
    OwnershipKey key;
    auto session = std::make_unique<SessionRow>();
    reader.read(key);
    reader.read(*session);
    const auto row = rows_.find(key);
    if (!reader.is_valid() || row == rows_.end()) continue;
    row->second.session = std::move(session);
    if (row->second.has_ended()) interrupted_sessions_.push_back(key);
  }
}

void OwnershipTable::apply_records(std::uint64_t index, std::uint64_t position, ByteView records) {
  position_ = position;
  // A core has about this many cache misses in progress.
  constexpr std::size_t kGroupSize = 16;
  absl::InlinedVector<storage::Record, kGroupSize> group;
  do {
    group.clear();
    while (group.size() < kGroupSize && !records.empty()) {
      const std::optional<storage::Record> record = storage::decode_record(records);
      if (!record) break;
      group.push_back(*record);
    }
    // These lookups depend on nothing, so their cache misses overlap.
    for (const storage::Record& record : group) {
      const auto row = rows_.find(to_key(record));
      if (row != rows_.end()) __builtin_prefetch(&row->second.state);
    }
    for (const storage::Record& record : group)
      std::visit([&](const auto& alternative) { apply_record(index, alternative); }, record);
  } while (group.size() == kGroupSize);
}

void OwnershipTable::apply_record(std::uint64_t, const DeliveryRecord& record) {
  OwnershipRow& row = rows_[{record.connection, record.epoch}];
  row.is_activated = true;
  row.end_offset = record.end_offset;
  if (row.state) row.state->apply_delivery();
}

void OwnershipTable::apply_record(std::uint64_t index, const OwnershipRecord& record) {
  const OwnershipKey key{record.connection, record.epoch};
  if (key == kSessionsKey) return;
  if (const auto* session = std::get_if<SessionRecord>(&record.details)) return apply_session(key, *session);
  OwnershipRow& row = rows_[key];
  std::visit(Overloaded{
                 [&](const ActivationRecord& activation) {
                   row.is_activated = true;
                   row.end_offset = activation.begin_offset;
                   if (activation.resume_secret_hash) {
                     row.state = std::make_unique<ResumableState>(*activation.resume_secret_hash);
                   }
                 },
                 [&](const OutputRecord& output) {
                   if (row.state) row.state->apply_output(output);
                 },
                 [&](const StateRecord& state) {
                   if (!row.state) return;
                   // An account's first state record is a checkpoint, which names it.
                   const bool is_first = !row.state->is_current();
                   row.state->apply_state(state);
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
  if (record.retention == EndRecord::Retention::kNothing && !may_be_successor && !row.has_ended()) {
    rows_.erase(key);
    return;
  }
  if (record.retention != EndRecord::Retention::kState) row.state.reset();
  if (row.has_open_session()) interrupted_sessions_.push_back(key);
  mark_ended(index, row);
}

// It follows the other records of its batch, so an EndRecord may have removed the row.
void OwnershipTable::apply_session(const OwnershipKey& key, const SessionRecord& record) {
  const auto entry = rows_.find(key);
  if (entry == rows_.end()) return;
  OwnershipRow& row = entry->second;
  if (record.kind == SessionRecord::Kind::kEnd || record.account.empty()) {
    // Only a resume needs to know that the session has ended.
    row.session = row.state ? std::make_unique<SessionRow>() : nullptr;
    return;
  }
  row.session =
      std::make_unique<SessionRow>(SessionRow{std::string(record.account),
                                              record.cause,
                                              {record.handoff_target.begin(), record.handoff_target.end()}});
  if (row.has_ended()) interrupted_sessions_.push_back(key);
}

void OwnershipTable::index_account(const OwnershipKey& key, const OwnershipRow& row) {
  if (key.connection == kAccountConnection && row.state)
    account_rows_.emplace(decode_account_name(*row.state), key.epoch);
}

void OwnershipTable::mark_ended(std::uint64_t index, OwnershipRow& row) {
  if (!row.has_ended()) {
    ++ended_row_count_;
    row.end_position = position_;
  }
  row.end_index = index;
}

void OwnershipTable::apply_fence(std::uint64_t index, const FenceCommand& command) {
  OwnershipRow& row = rows_[command.ownership];
  if (!std::exchange(row.is_fenced, true)) ++fenced_row_count_;
  if (row.has_open_session()) interrupted_sessions_.push_back(command.ownership);
  mark_ended(index, row);
}

void OwnershipTable::apply_resume(std::uint64_t index, const ResumeCommand& command) {
  if (!can_apply_resume(command)) return;
  OwnershipRow& row = rows_.at(command.ownership);
  row.successor = std::make_unique<Successor>(command.successor);
  mark_ended(index, row);
}

// The row stays fenced until it expires, because its owner may still have records of it.
void OwnershipTable::apply_retire(std::uint64_t index, const RetireCommand& command) {
  const OwnershipKey key = make_account_key(command.ownership.epoch);
  if (!has_account_state(key.epoch) || !is_fenced(key)) return;
  OwnershipRow& row = rows_.at(key);
  account_rows_.erase({std::string{decode_account_name(*row.state)}, key.epoch});
  row.state.reset();
  mark_ended(index, row);
}

void OwnershipTable::apply_seal(std::uint64_t index, const SealCommand& command) {
  sealed_end_index_ = index + 1;
  may_lack_entries_ = command.may_lack_entries;
  for (const auto& [key, row] : rows_) {
    if (row.has_open_session()) interrupted_sessions_.push_back(key);
  }
}

void OwnershipTable::apply_expire(const ExpireCommand& command) {
  std::erase_if(rows_, [&](const auto& key_and_row) {
    const OwnershipRow& row = key_and_row.second;
    if (!row.has_ended() || row.end_index >= command.end_index) return false;
    if (key_and_row.first.connection == kAccountConnection && row.state) return false;
    horizon_ = std::max(horizon_, row.end_position);
    --ended_row_count_;
    if (row.is_fenced) --fenced_row_count_;
    return true;
  });
}

const OwnershipRow* OwnershipTable::find_row(const OwnershipKey& key) const {
  const auto row = rows_.find(key);
  return row == rows_.end() ? nullptr : &row->second;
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
    if (may_lack_entries_ || positions.last > position_) return {DeliveryState::kUnknown, {}};
  }
  if (row && row->is_activated) return {DeliveryState::kDelivered, row->end_offset};
  return {positions.first < horizon_ ? DeliveryState::kUnknown : DeliveryState::kNothing, {}};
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
  for (const auto& [key, row] : rows_) {
    if (row.is_fenced) keys.push_back(key);
  }
  return keys;
}

}  // namespace hst::replication
