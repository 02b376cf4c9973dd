// The controller's records of the logs that list this node (docs/internals/controller.md, "Logs").
#pragma once

#include <map>

#include "consensus/generation.h"
#include "hst/log_record.h"
#include "storage/group_storage.h"

namespace hst::replication {

// In the rank of the request that finishes a log, whose history includes its last generation.
inline constexpr Term kFinalTerm = UINT64_MAX;

std::vector<LogRecordMember> to_record_members(const std::vector<Member>& members);
// A request that names `generation`, with term 0.
LogRecord make_record(const Generation& generation);
// Its begin_index is zero, which is right only for the first generation.
Generation make_generation(const LogRecord& record);
// Whether no node may vote or take entries in that generation any more.
inline bool has_generation_ended(const LogRecord& record, std::uint64_t generation) {
  return record.state == LogState::kFinished || generation < record.rank.generation;
}

class RecordView {
 public:
  RecordView(LogRecordStore& store, storage::GroupStorage& storage) : store_(store), storage_(storage) {}

  // Returns whether `recovered` is a tombstone. It counts as a record until the controller's includes it.
  bool import_tombstone(const storage::RecoveredGeneration& recovered);
  // Returns whether `recovered` is an UnrecordedLog. It is reported with the lowest rank, and does not count
  // as a record meanwhile.
  bool import_unrecorded_log(const storage::RecoveredGeneration& recovered);

  // As in LogRecordStore.
  const LogRecord* find_log(Incarnation log) const;
  std::vector<Incarnation> take_changed_logs();
  bool has_changed_logs() const {
    return !unreported_logs_.empty() || !are_unrecorded_logs_submitted_ || store_.has_changed_logs();
  }
  LogRecordStore& get_store() const { return store_; }
  // The same, or else the controller's answer to a recent lookup.
  const LogRecord* find_known_log(Incarnation log) const;
  // Of that record. It is valid until the next call for `log`.
  const LogGroup* find_group(Incarnation log) const;

 private:
  struct Import {
    LogRecord record;
    storage::GenerationId stored_id;
  };

  void release_if_recorded(Incarnation log);

  LogRecordStore& store_;
  storage::GroupStorage& storage_;
  std::map<Incarnation, Import> imports_;
  std::map<Incarnation, LogRecord> unrecorded_logs_;
  bool are_unrecorded_logs_submitted_ = true;
  std::vector<Incarnation> unreported_logs_;  // The imports before the first take_changed_logs().
  mutable std::map<Incarnation, LogGroup> groups_;
};

}  // namespace hst::replication
