#include "hst/log_origin.h"

#include <ranges>
#include <set>

#include "consensus/encoding.h"
#include "consensus/replica.h"
#include "crypto/key_schedule.h"
#include "log_group/tombstone.h"
#include "storage/items.h"
#include "storage/log_scanner.h"

namespace hst {
namespace {

std::optional<Secret> decode_log_secret(ByteView state) {
  using replication::ReplicaState, replication::Tombstone;
  const auto decoded = replication::decode_tagged<std::variant<ReplicaState, Tombstone>>(state);
  if (!decoded) return std::nullopt;
  const auto* tombstone = std::get_if<Tombstone>(&*decoded);
  return (tombstone ? tombstone->generation : std::get<ReplicaState>(*decoded).generation).log_secret;
}

// Each segment starts with a checkpoint of all open generations and tombstones.
LogOrigin determine_segment_origin(LogFileSystem& file_system, std::uint64_t number,
                                   const Secret& status_secret) {
  using enum LogOrigin;
  std::set<LogOrigin> origins;
  std::set<Incarnation> own_logs;
  const auto examine_item = [&](const storage::Item& item, std::uint64_t) {
    if (const auto* facts = std::get_if<storage::LogItem>(&item); facts && facts->is_own)
      own_logs.insert(facts->log);
    const auto* state = std::get_if<storage::StateItem>(&item);
    const std::optional<Secret> log_secret = state ? decode_log_secret(state->state) : std::nullopt;
    if (!log_secret) return;
    const Incarnation log = state->generation.log;
    if (own_logs.contains(log)) {
      origins.insert(*log_secret == derive_log_secret(status_secret, log) ? kOwn : kForeign);
    } else {
      origins.insert(kCopiesOnly);
    }
  };
  storage::visit_first_batch(file_system, number, [&](const auto&, const storage::Batch& batch) {
    if (!storage::has_items(batch.header.kind)) origins.insert(kUnreplicated);
  });
  if (!origins.empty()) return kUnreplicated;
  storage::scan_log(file_system, {&number, 1}, /*is_live=*/false,
                    [&](const auto&, const storage::Batch& batch) {
                      if (storage::has_items(batch.header.kind)) storage::visit_items(batch, examine_item);
                    });
  return origins.empty() ? kNoLog : *origins.begin();
}

}  // namespace

LogOrigin determine_log_origin(LogFileSystem& file_system, const Secret& status_secret) {
  const std::vector<std::uint64_t> numbers = storage::parse_segment_numbers(file_system.list_files());
  LogOrigin origin = LogOrigin::kNoLog;
  for (const std::uint64_t number : std::views::reverse(numbers)) {
    origin = std::min(origin, determine_segment_origin(file_system, number, status_secret));
    if (origin <= LogOrigin::kForeign) break;
  }
  return origin;
}

}  // namespace hst
