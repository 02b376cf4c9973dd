#include "log_group/record_view.h"

#include "consensus/encoding.h"
#include "log_group/tombstone.h"
#include "storage/unrecorded_log.h"

namespace hst::replication {
namespace {

struct RecordedHistory {
  static constexpr std::uint8_t kType = 1;
  CommitHistory history;
  HST_WIRE_FIELDS(history)
};

}  // namespace

std::vector<LogRecordMember> to_record_members(const std::vector<Member>& members) {
  std::vector<LogRecordMember> result;
  for (const auto& [name, address, original, is_voter] : members)
    result.push_back({name, address, original, is_voter});
  return result;
}

LogRecord make_record(const Generation& generation) {
  return {.log = generation.log,
          .rank = {generation.number},
          .group_version = generation.group_version,
          .members = to_record_members(generation.members),
          .commit_history = encode_tagged(RecordedHistory{generation.history}),
          .log_secret = generation.log_secret};
}

Generation make_generation(const LogRecord& record) {
  Generation generation{.log = record.log,
                        .number = record.rank.generation,
                        .group_version = record.group_version,
                        .log_secret = record.log_secret};
  for (const auto& [name, address, original, is_voter] : record.members)
    generation.members.push_back({name, address, original, is_voter});
  if (const auto recorded = decode_tagged<std::variant<RecordedHistory>>(record.commit_history))
    generation.history = std::get<RecordedHistory>(*recorded).history;
  return generation;
}

bool RecordView::import_tombstone(const storage::RecoveredGeneration& recovered) {
  const auto decoded = decode_tagged<std::variant<Tombstone>>(recovered.state);
  if (!decoded || !std::get<Tombstone>(*decoded).generation.is_valid()) return false;
  const Tombstone& tombstone = std::get<Tombstone>(*decoded);
  const Generation& generation = tombstone.generation;
  LogRecord record = make_record(generation);
  record.listed_names = {storage_.get_node_name()};
  if (tombstone.sealed_end_index) {
    record.state = LogState::kFinished;
    record.end_index = *tombstone.sealed_end_index;
    record.may_lack_entries = generation.history.end_generation <= generation.number;
    record.rank.term = kFinalTerm;
  }
  imports_[generation.log] = {std::move(record), recovered.id};
  unreported_logs_.push_back(generation.log);
  return true;
}

bool RecordView::import_unrecorded_log(const storage::RecoveredGeneration& recovered) {
  const auto decoded = decode_tagged<std::variant<storage::UnrecordedLog>>(recovered.state);
  if (!decoded) return false;
  const auto& facts = std::get<storage::UnrecordedLog>(*decoded);
  const std::string& node_name = storage_.get_node_name();
  const std::string& owner_name = facts.holder_names.empty() ? node_name : facts.holder_names.front();
  // Only a member can tell whether a sealed log is finished.
  const LogState ended_state = facts.is_unreplicated ? LogState::kFinished : LogState::kSealed;
  LogRecord record{.log = recovered.id.log,
                   .members = {{.name = owner_name, .is_voter = false}},
                   .listed_names = {node_name},
                   .state = facts.end_index > 0 ? ended_state : LogState::kOpen,
                   .end_index = facts.end_index,
                   .end_position = facts.end_position,
                   .may_lack_entries = facts.may_lack_entries,
                   .expired_index = facts.expired_index};
  unrecorded_logs_[record.log] = std::move(record);
  are_unrecorded_logs_submitted_ = false;
  return true;
}

void RecordView::release_if_recorded(Incarnation log) {
  const auto entry = unrecorded_logs_.find(log);
  const LogRecord* saved = entry == unrecorded_logs_.end() ? nullptr : store_.find_log(log);
  if (saved == nullptr || LogRecord{*saved}.merge_record(entry->second)) return;
  storage_.release_generation({log, storage::UnrecordedLog::kGeneration});
  unrecorded_logs_.erase(entry);
}

const LogRecord* RecordView::find_log(Incarnation log) const {
  const auto entry = imports_.find(log);
  return entry == imports_.end() ? store_.find_log(log) : &entry->second.record;
}

std::vector<Incarnation> RecordView::take_changed_logs() {
  std::vector<Incarnation> logs = store_.take_changed_logs();
  for (const Incarnation log : std::exchange(unreported_logs_, {})) {
    store_.submit_log(imports_.at(log).record);
    logs.push_back(log);
  }
  if (!std::exchange(are_unrecorded_logs_submitted_, true)) {
    for (const auto& [log, record] : std::map(unrecorded_logs_)) {
      store_.submit_log(record);
      release_if_recorded(log);
    }
  }
  for (const Incarnation log : logs) {
    release_if_recorded(log);
    const auto entry = imports_.find(log);
    const LogRecord* saved = entry == imports_.end() ? nullptr : store_.find_log(log);
    if (saved == nullptr) continue;
    if (LogRecord{*saved}.merge_record(entry->second.record)) {
      entry->second.record.merge_record(*saved);
    } else {
      storage_.release_generation(entry->second.stored_id);
      imports_.erase(entry);
    }
  }
  return logs;
}

const LogRecord* RecordView::find_known_log(Incarnation log) const {
  const LogRecord* record = find_log(log);
  return record != nullptr ? record : store_.find_looked_up_log(log);
}

const LogGroup* RecordView::find_group(Incarnation log) const {
  const LogRecord* record = find_known_log(log);
  if (record == nullptr) return nullptr;
  LogGroup& group = groups_[log];
  if (group.members.empty() || group.version != record->group_version)
    group = make_generation(*record).to_log_group();
  return &group;
}

}  // namespace hst::replication
