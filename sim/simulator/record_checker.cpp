#include "sim/simulator/record_checker.h"

#include "controller/log_records.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

std::optional<LogRecord> find_record(const controller::View& view, Incarnation log) {
  const std::string_view value = view.get_value(controller::make_log_key(log));
  return value.empty() ? std::nullopt : std::optional{controller::decode_log(value)};
}

bool has_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

}  // namespace

void RecordChecker::observe_saved_records(const std::string& name, const controller::RecordMap& changes) {
  for (const auto& [key, change] : changes) {
    if (!key.starts_with(controller::kLogPrefix)) continue;
    const LogRecord record = controller::decode_log(change.value);
    if (record.state == LogState::kFinished) {
      unfinished_logs_.erase(record.log);
      continue;
    }
    LogHistory& history = logs_[record.log];
    GenerationHistory& generation = history.generations[record.rank.generation];
    SIM_REQUIRE(record.rank.generation <= 1 || generation.is_established,
                "L2: log {:x}: the record has generation {}, which no quorum has synced",
                record.log.get_value(), record.rank.generation);
    if (!record.proposed_names.empty()) generation.proposal_holders[record.proposed_names].insert(name);
    if (record.rank <= generation.proposal_rank) continue;
    generation.proposal_rank = record.rank;
    generation.proposed_names = record.proposed_names;
  }
}

void RecordChecker::check_copies(const std::string& name, const controller::View& view,
                                 const std::vector<LogCopy>& previous_copies,
                                 const std::vector<LogCopy>& copies) {
  for (const LogCopy& copy : copies) {
    LogHistory& history = logs_[copy.log];
    if (copy.generation > history.last_generation) check_new_generation(copy, history);
    const auto previous = std::ranges::find(previous_copies, copy.log, &LogCopy::log);
    if (previous != previous_copies.end() && *previous == copy) continue;
    const std::optional<LogRecord> record = find_record(view, copy.log);
    if (copy.is_established && !std::exchange(history.generations[copy.generation].is_established, true) &&
        (!record || record->state != LogState::kFinished)) {
      unfinished_logs_.insert(copy.log);
    }
    if (previous != previous_copies.end()) continue;
    SIM_REQUIRE(record && record->state != LogState::kFinished && copy.generation >= record->rank.generation,
                "L6: log {:x}: {} has taken generation {}, but its record is absent, finished or later",
                copy.log.get_value(), name, copy.generation);
  }
  for (const LogCopy& copy : previous_copies) {
    if (std::ranges::count(copies, copy.log, &LogCopy::log) > 0) continue;
    const std::optional<LogRecord> record = find_record(view, copy.log);
    SIM_REQUIRE(record && (record->state == LogState::kFinished ||
                           (record->rank.generation >= copy.generation && !record->find_member(name))),
                "L7: log {:x}: {} has released generation {}, which its record does not allow",
                copy.log.get_value(), name, copy.generation);
  }
}

void RecordChecker::check_new_generation(const LogCopy& copy, LogHistory& history) {
  const std::uint64_t previous_number = std::exchange(history.last_generation, copy.generation);
  history.generations[copy.generation].voter_names = copy.voter_names;
  if (previous_number == 0 || previous_number + 1 != copy.generation) return;
  GenerationHistory& previous = history.generations[previous_number];
  if (previous.voter_names == copy.voter_names) return;
  const std::set<std::string>& holders = previous.proposal_holders[copy.voter_names];
  std::size_t holder_count = 0;
  for (const std::string& name : copy.voter_names) {
    holder_count += holders.count(name);
    SIM_REQUIRE(holders.contains(name) || has_name(previous.voter_names, name),
                "L4: log {:x}: {} votes in generation {}, but has not saved the proposal",
                copy.log.get_value(), name, copy.generation);
  }
  SIM_REQUIRE(2 * holder_count > copy.voter_names.size(),
              "L4: log {:x}: only {} voters of generation {} have saved the proposal", copy.log.get_value(),
              holder_count, copy.generation);
  SIM_REQUIRE(previous.proposed_names == copy.voter_names,
              "L2: log {:x}: generation {} has begun after the withdrawal of its proposal",
              copy.log.get_value(), copy.generation);
}

void RecordChecker::check_verified_store(const controller::View& store) const {
  for (const Incarnation log : unfinished_logs_) {
    const std::optional<LogRecord> record = find_record(store, log);
    SIM_REQUIRE(record, "L10: log {:x} has committed, but a verified term has no record of it",
                log.get_value());
    const LogHistory& history = logs_.at(log);
    for (const std::string& name : history.generations.at(history.last_generation).voter_names) {
      SIM_REQUIRE(record->state == LogState::kFinished || record->has_voter(name) ||
                      has_name(record->proposed_names, name),
                  "L10: log {:x}: {} votes in generation {}, but the record of a verified term omits it",
                  log.get_value(), name, history.last_generation);
    }
  }
}

}  // namespace hst::sim
