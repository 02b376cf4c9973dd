#include "hst/log_origin.h"

#include <ranges>
#include <set>

#include "consensus/encoding.h"
#include "consensus/replica.h"
#include "crypto/key_schedule.h"
#include "log_group/tombstone.h"
#include "storage/journal/recovery.h"
#include "storage/migration/segment_history.h"

namespace hst {
namespace {

std::optional<Secret> decode_log_secret(ByteView state) {
  using replication::ReplicaState, replication::Tombstone;
  const auto decoded = replication::decode_tagged<std::variant<ReplicaState, Tombstone>>(state);
  if (!decoded) return std::nullopt;
  const auto* tombstone = std::get_if<Tombstone>(&*decoded);
  return (tombstone ? tombstone->generation : std::get<ReplicaState>(*decoded).generation).log_secret;
}

// `is_own` tells whether the directory's node has written `log`.
LogOrigin examine_state(Incarnation log, ByteView state, bool is_own, const Secret& status_secret) {
  const std::optional<Secret> log_secret = decode_log_secret(state);
  if (!log_secret) return LogOrigin::kNoLog;
  if (!is_own) return LogOrigin::kCopiesOnly;
  return *log_secret == derive_log_secret(status_secret, log) ? LogOrigin::kOwn : LogOrigin::kForeign;
}

// Each segment starts with a checkpoint of all open generations and tombstones.
LogOrigin determine_segment_origin(LogFileSystem& file_system, std::uint64_t number,
                                   const Secret& status_secret) {
  namespace segments = storage::segments;
  LogOrigin origin = LogOrigin::kNoLog;
  std::set<Incarnation> own_logs;
  const auto examine_item = [&](const segments::Item& item, std::uint64_t) {
    if (const auto* facts = std::get_if<segments::LogItem>(&item); facts && facts->is_own)
      own_logs.insert(facts->log);
    const auto* state = std::get_if<segments::StateItem>(&item);
    if (!state) return;
    const Incarnation log = state->generation.log;
    origin = std::min(origin, examine_state(log, state->state, own_logs.contains(log), status_secret));
  };
  segments::scan_log(file_system, {&number, 1}, [&](const auto&, const segments::Batch& batch) {
    if (segments::has_items(batch.header.kind)) segments::visit_items(batch, examine_item);
    if (batch.header.kind == segments::BatchKind::kIncarnationStart ||
        batch.header.kind == segments::BatchKind::kRecords)
      origin = std::min(origin, LogOrigin::kUnreplicated);
  });
  return origin;
}

}  // namespace

LogOrigin determine_log_origin(LogFileSystem& file_system, const Secret& status_secret) {
  LogOrigin origin = LogOrigin::kNoLog;
  const std::vector<std::uint64_t> numbers =
      storage::segments::list_segments(file_system, /*includes_archive=*/false);
  for (const std::uint64_t number : std::views::reverse(numbers)) {
    origin = std::min(origin, determine_segment_origin(file_system, number, status_secret));
    if (origin <= LogOrigin::kForeign) return origin;
  }
  const storage::RecoveredJournal journal = storage::read_journal(file_system, file_system.is_locked());
  if (!journal.history.get_processes().empty() && journal.node_name.empty())
    origin = std::min(origin, LogOrigin::kUnreplicated);
  for (const storage::RecoveredGeneration& generation : journal.generations) {
    origin = std::min(origin, examine_state(generation.id.log, generation.state,
                                            generation.owner_name == journal.node_name, status_secret));
  }
  return origin;
}

}  // namespace hst
