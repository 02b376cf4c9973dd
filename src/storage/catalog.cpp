#include "storage/catalog.h"

#include <algorithm>

#include "storage/compacted_segment.h"

namespace hst::storage {
namespace {

// A log without entries is remembered so that the feed can tell expired records from lost ones. Each
// checkpoint repeats it, in about 60 bytes.
constexpr std::size_t kMaxEmptyLogCount = 256;

}  // namespace

void Catalog::apply_batch(const SegmentHeader& segment, const Batch& batch) {
  snapshot_space_.add_batch(segment, batch);
  const BatchHeader& header = batch.header;
  if (header.kind == BatchKind::kSegmentEnd || header.kind == BatchKind::kEntries) return;
  const std::lock_guard lock(mutex_);
  if (header.kind == BatchKind::kTable) {
    // The next checkpoint repeats them, unless it is damaged.
    for (const Extent& extent : decode_segment_table(batch).value_or(SegmentTable{}).closed_extents)
      get_log(extent.generation.log).closed_extents.append_extent(extent);
    return;
  }
  if (is_incarnation_start(header.kind) && load_value<Predecessor>(batch.body).end_position == 0)
    history_start_time_ = header.time;
  if (!has_items(header.kind)) return add_unreplicated_batches(segment, batch, header.position + 1);

  // A missing batch may have replaced entries, which a later CommitItem must not declare committed.
  if (next_batch_ != std::pair{segment.incarnation, header.position}) {
    for (auto& [id, generation] : generations_)
      generation.extents.erase_range({generation.commit_index, UINT64_MAX});
  }
  // A checkpoint repeats the seals of unread or compacted batches. The feed needs a lower bound of their
  // time.
  const bool follows_gap = next_batch_.first == segment.incarnation && next_batch_.second != header.position;
  const SystemTime seal_time = follows_gap ? last_batch_time_ : header.time;
  last_batch_time_ = header.time;
  next_batch_ = {segment.incarnation, header.position + 1};
  visit_items(batch, [&](const Item& item, std::uint64_t item_offset) {
    std::visit([&](const auto& details) { apply_item(details, {segment.number, batch.offset, item_offset}); },
               item);
    if (const auto* facts = std::get_if<LogItem>(&item); facts && facts->end_index > 0) {
      if (Log& log = get_log(facts->log); log.end_time == SystemTime{}) log.end_time = seal_time;
    }
  });
}

void Catalog::add_unread_batches(const SegmentHeader& segment, const Batch& first_batch,
                                 std::uint64_t end_position) {
  const std::lock_guard lock(mutex_);
  add_unreplicated_batches(segment, first_batch, end_position);
}

void Catalog::add_log_facts(const LogItem& item) {
  const std::lock_guard lock(mutex_);
  apply_item(item, {});
}

void Catalog::remove_missing_segments(std::span<const std::uint64_t> segment_numbers) {
  const std::lock_guard lock(mutex_);
  if (segment_numbers.empty()) return;
  const auto is_missing = [&](std::uint64_t number) {
    return !std::ranges::binary_search(segment_numbers, number);
  };
  const std::uint64_t max_number = max_expired_number_.value_or(segment_numbers.front() - 1);
  remove_segments([&](std::uint64_t number) { return number <= max_number && is_missing(number); },
                  /*is_expiry=*/true);
  remove_segments(is_missing, /*is_expiry=*/false);
  expired_segment_number_ = segment_numbers.front() - 1;
}

void Catalog::end_unreplicated_logs() {
  const std::lock_guard lock(mutex_);
  for (auto& [id, log] : logs_) {
    if (log.facts.holder_names.empty())
      log.facts.end_index = std::max(log.facts.end_index, log.closed_extents.get_end_index());
  }
}

void Catalog::encode_checkpoint(BatchBuffer& batch) const {
  const std::lock_guard lock(mutex_);
  for (const Log* log : sort_logs()) {
    if (log->facts.holder_names.empty()) continue;
    batch.append_item(log->facts);
    if (log->end_position)
      batch.append_item(StateItem{{log->facts.log, kEndPositionGeneration}, view_value(*log->end_position)});
  }
  CheckpointItem checkpoint;
  for (const auto& [log, extents] : recently_closed_extents_) {
    std::ranges::copy(extents.list_extents(), std::back_inserter(checkpoint.closed_extents));
  }
  // Retention can remove several segments before the next checkpoint records their expiry.
  for (const auto& [id, log] : logs_) {
    if (log.closed_extents.get_end_index() > 0)
      checkpoint.closed_extents.push_back(log.closed_extents.get_last_extent());
  }
  batch.append_item(checkpoint);
  const Bytes peer_history = peer_history_.encode_state();
  batch.append_item(StateItem{PeerHistory::kGeneration, peer_history});
  for (const auto& [id, generation] : generations_) {
    batch.append_item(OpenItem{id, generation.begin_index});
    batch.append_item(StateItem{id, generation.state});
    for (const Extent& extent : generation.extents.list_extents()) batch.append_item(ExtentItem{extent});
    batch.append_item(CommitItem{id, generation.commit_index});
  }
}

void Catalog::truncate_generation(GenerationId id, std::uint64_t end_index) {
  const std::lock_guard lock(mutex_);
  Generation& generation = generations_.at(id);
  for (const Extent& extent : generation.extents.list_extents()) {
    if (extent.range.end > end_index) damaged_segment_numbers_.insert(extent.location.segment_number);
  }
  generation.extents.erase_range({end_index, UINT64_MAX});
  generation.commit_index = std::min(generation.commit_index, end_index);
}

void Catalog::discard_unreadable_extent(const Extent& extent) {
  const std::lock_guard lock(mutex_);
  const auto log = logs_.find(extent.generation.log);
  const auto current =
      log == logs_.end() ? std::nullopt : log->second.closed_extents.find_extent(extent.range.begin);
  if (!current || current->location.segment_number != extent.location.segment_number) return;
  const IndexRange range{extent.range.begin, std::min(extent.range.end, current->range.end)};
  damaged_segment_numbers_.insert(extent.location.segment_number);
  log->second.closed_extents.erase_range(range);
  recently_closed_extents_[log->first].erase_range(range);
  ++discard_count_;
}

std::vector<GenerationId> Catalog::discard_segments(const std::set<std::uint64_t>& numbers) {
  const std::lock_guard lock(mutex_);
  const auto is_discarded = [&](std::uint64_t number) { return numbers.contains(number); };
  for (auto& [id, log] : logs_) {
    if (log.closed_extents.erase_segments(is_discarded) > 0) ++discard_count_;
  }
  for (auto& [id, extents] : recently_closed_extents_) extents.erase_segments(is_discarded);
  std::vector<GenerationId> affected_generations;
  for (const auto& [id, generation] : generations_) {
    if (std::ranges::any_of(generation.extents.list_extents(), [&](const Extent& extent) {
          return is_discarded(extent.location.segment_number);
        }))
      affected_generations.push_back(id);
  }
  return affected_generations;
}

Catalog::Expiry Catalog::expire_segment(std::uint64_t number, bool requires_consent) {
  const std::lock_guard lock(mutex_);
  Expiry expiry;
  if (!generations_.empty() && number >= checkpoint_segment_number_) return expiry;
  for (const auto& [id, generation] : generations_) {
    const std::optional<Extent> oldest = generation.extents.find_extent(generation.begin_index);
    if (oldest && oldest->location.segment_number <= number) expiry.blocking_generations.push_back(id);
  }
  const auto get_consent_limit = [](const Log& log) {
    return std::max(log.consent_index, log.facts.expired_index);
  };
  expiry.is_expired = expiry.blocking_generations.empty() &&
                      (!requires_consent || is_segment_below(number, get_consent_limit));
  if (!expiry.is_expired) return expiry;
  expired_segment_number_ = number;
  partly_expired_segment_numbers_.erase(number);
  remove_segments([&](std::uint64_t other) { return other <= number; }, /*is_expiry=*/true);
  return expiry;
}

bool Catalog::expire_unneeded_segment(std::uint64_t number) {
  if (!list_segment_extents(number).open.empty()) return false;
  const std::lock_guard lock(mutex_);
  if (!generations_.empty() && number >= checkpoint_segment_number_) return false;
  const auto is_expired = [&](std::uint64_t other) { return other == number; };
  for (auto& [id, extents] : recently_closed_extents_) extents.erase_segments(is_expired);
  remove_segments(is_expired, /*is_expiry=*/true);
  return true;
}

void Catalog::set_consent_index(Incarnation log, std::uint64_t index) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = logs_.find(log); entry != logs_.end()) entry->second.consent_index = index;
}

void Catalog::confirm_age(Incarnation log, std::uint64_t index) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = logs_.find(log); entry != logs_.end())
    entry->second.confirmed_index = std::max(entry->second.confirmed_index, index);
}

bool Catalog::is_age_confirmed(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  return is_segment_below(number, &Log::confirmed_index);
}

bool Catalog::is_segment_below(std::uint64_t number,
                               const std::function<std::uint64_t(const Log&)>& get_limit) const {
  return std::ranges::all_of(logs_, [&](const auto& entry) {
    const Log& log = entry.second;
    std::vector<Extent> extents;
    log.closed_extents.copy_extents(number, number, extents);
    return extents.empty() || extents.back().range.end <= get_limit(log);
  });
}

std::uint64_t Catalog::find_first_index_after(Incarnation log, std::uint64_t number,
                                              bool includes_copies) const {
  const std::lock_guard lock(mutex_);
  const auto state = logs_.find(log);
  if (state == logs_.end() || number == UINT64_MAX) return UINT64_MAX;
  std::uint64_t index = state->second.closed_extents.find_first_index(number + 1, includes_copies);
  for (auto [entry, end] = find_generations(log); entry != end; ++entry)
    index = std::min(index, entry->second.extents.find_first_index(number + 1, includes_copies));
  return index;
}

LogItem Catalog::expire_prefix(const ExtentRun& run) {
  const Incarnation log = run.back().generation.log;
  const std::uint64_t end_index = run.back().range.end;
  const std::lock_guard lock(mutex_);
  partly_expired_segment_numbers_.insert(run.back().location.segment_number);
  Log& state = get_log(log);
  state.facts.expired_index = std::max(state.facts.expired_index, end_index);
  state.removed_index = end_index;
  state.closed_extents.erase_range({0, end_index});
  recently_closed_extents_[log].erase_range({0, end_index});
  return state.facts;
}

void Catalog::remove_expired_range(Incarnation log, IndexRange range) {
  const std::lock_guard lock(mutex_);
  get_log(log).closed_extents.erase_range(range);
}

std::vector<Extent> Catalog::list_expired_extents() const {
  const std::lock_guard lock(mutex_);
  std::vector<Extent> extents;
  for (const auto& [id, log] : logs_) {
    for (const Extent& extent : log.closed_extents.list_extents()) {
      if (extent.range.begin < log.facts.expired_index) extents.push_back(extent);
    }
  }
  return extents;
}

std::vector<ExtentRun> Catalog::list_first_runs(std::uint64_t min_segment_number) const {
  const std::lock_guard lock(mutex_);
  std::vector<ExtentRun> runs;
  for (const auto& [id, log] : logs_) {
    if (ExtentRun run = log.closed_extents.find_first_run(min_segment_number); !run.empty())
      runs.push_back(std::move(run));
  }
  return runs;
}

std::vector<Extent> Catalog::list_last_entries(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  std::vector<Extent> entries;
  const auto add_last_entry = [&](const ExtentMap& map) {
    std::vector<Extent> extents = map.list_extents();
    std::erase_if(extents, [&](const Extent& extent) { return extent.location.segment_number != number; });
    if (extents.empty()) return;
    entries.emplace_back(extents.back()).range.begin = extents.back().range.end - 1;
  };
  for (const auto& [id, log] : logs_) add_last_entry(log.closed_extents);
  for (const auto& [id, generation] : generations_) {
    if (!id.is_pass()) add_last_entry(generation.extents);
  }
  return entries;
}

SystemTime Catalog::get_history_start_time() const {
  const std::lock_guard lock(mutex_);
  return history_start_time_;
}

PeerHistory Catalog::get_peer_history() const {
  const std::lock_guard lock(mutex_);
  return peer_history_;
}

void Catalog::reset_peer_history() {
  const std::lock_guard lock(mutex_);
  peer_history_ = {.is_new_disk = true};
}

bool Catalog::has_log(Incarnation log) const {
  const std::lock_guard lock(mutex_);
  return logs_.contains(log);
}

std::vector<LogDescription> Catalog::list_logs() const {
  const std::lock_guard lock(mutex_);
  std::vector<LogDescription> descriptions;
  for (const Log* log : sort_logs()) descriptions.push_back(describe_log(*log));
  return descriptions;
}

std::vector<LogDescription> Catalog::list_open_logs(std::set<Incarnation> other_logs) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, generation] : generations_) {
    if (generation.extents.get_end_index() > 0 && !id.is_pass()) other_logs.insert(id.log);
  }
  std::map<std::uint64_t, const Log*> sorted_logs;
  for (const Incarnation id : other_logs) {
    if (const auto entry = logs_.find(id); entry != logs_.end())
      sorted_logs[entry->second.sequence_number] = &entry->second;
  }
  std::vector<LogDescription> descriptions;
  for (const auto& [number, log] : sorted_logs) descriptions.push_back(describe_log(*log));
  return descriptions;
}

std::optional<Extent> Catalog::find_extent(Incarnation log, std::uint64_t index) const {
  const std::lock_guard lock(mutex_);
  for (auto [entry, end] = find_generations(log); entry != end; ++entry) {
    const Generation& generation = entry->second;
    if (index >= generation.commit_index) continue;
    if (std::optional<Extent> extent = generation.extents.find_extent(index)) {
      extent->range.end = std::min(extent->range.end, generation.commit_index);
      return extent;
    }
  }
  const auto entry = logs_.find(log);
  return entry == logs_.end() ? std::nullopt : entry->second.closed_extents.find_extent(index);
}

Catalog::SegmentExtents Catalog::list_segment_extents(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  SegmentExtents extents{.has_discarded_entries = damaged_segment_numbers_.contains(number),
                         .has_expired_entries = partly_expired_segment_numbers_.contains(number)};
  for (const auto& [id, log] : logs_) log.closed_extents.copy_extents(number, number, extents.closed);
  for (const auto& [id, generation] : generations_)
    generation.extents.copy_extents(number, number, extents.open);
  return extents;
}

bool Catalog::is_open(GenerationId id) const {
  const std::lock_guard lock(mutex_);
  return generations_.contains(id);
}

Catalog::Snapshot Catalog::take_snapshot(std::uint64_t last_segment_number) const {
  const std::lock_guard lock(mutex_);
  Snapshot snapshot{.history_start_time = history_start_time_};
  for (const Log* log : sort_logs()) {
    snapshot.logs.push_back({log->facts, log->end_time});
    log->closed_extents.copy_extents(0, last_segment_number, snapshot.logs.back().closed_extents);
  }
  return snapshot;
}

void Catalog::apply_snapshot(const Snapshot& snapshot) {
  const std::lock_guard lock(mutex_);
  history_start_time_ = snapshot.history_start_time;
  for (const auto& [facts, end_time, closed_extents] : snapshot.logs) {
    apply_item(facts, {});
    Log& log = get_log(facts.log);
    log.end_time = end_time;
    for (const Extent& extent : closed_extents) log.closed_extents.insert_extent(extent);
  }
}

std::map<GenerationId, Catalog::Generation> Catalog::get_open_generations() const {
  const std::lock_guard lock(mutex_);
  return generations_;
}

void Catalog::apply_item(const EntryItem& item, Location location) {
  snapshot_space_.add_entry(item);
  const Extent extent{item.generation, item.is_copy, {item.index, item.index + 1}, location};
  if (item.is_copy) {
    ++closing_count_;
    get_log(item.generation.log).closed_extents.append_extent(extent);
    recently_closed_extents_[item.generation.log].append_extent(extent);
  } else if (Generation* generation = find_generation(item.generation)) {
    if (item.index < generation->extents.get_end_index())
      generation->extents.erase_range({item.index, UINT64_MAX});
    generation->extents.append_extent(extent);
  }
}

void Catalog::apply_item(const CommitItem& item, Location) {
  if (Generation* generation = find_generation(item.generation)) {
    generation->commit_index =
        std::max(generation->commit_index, std::min(item.end_index, generation->extents.get_end_index()));
  }
}

void Catalog::apply_item(const OpenItem& item, Location) {
  get_log(item.generation.log);
  Generation& generation =
      generations_.try_emplace(item.generation, Generation{item.begin_index, item.begin_index}).first->second;
  if (item.begin_index <= generation.begin_index || item.begin_index > generation.commit_index) return;
  ++closing_count_;
  for (Extent extent : generation.extents.list_extents()) {
    if (extent.range.begin >= item.begin_index) break;
    extent.range.end = std::min(extent.range.end, item.begin_index);
    get_log(item.generation.log).closed_extents.insert_extent(extent);
    recently_closed_extents_[item.generation.log].insert_extent(extent);
  }
  generation.extents.erase_range({0, item.begin_index});
  generation.begin_index = item.begin_index;
}

void Catalog::apply_item(const StateItem& item, Location) {
  if (Generation* generation = find_generation(item.generation)) {
    generation->state.assign(item.state.begin(), item.state.end());
  } else if (item.generation == PeerHistory::kGeneration) {
    ByteView state = item.state;
    const auto history = core::decode_tagged_message<std::variant<PeerHistory>>(state);
    peer_history_ = history ? std::get<PeerHistory>(*history) : PeerHistory{};
  } else if (item.generation.number == kEndPositionGeneration && item.state.size() == sizeof(std::uint64_t)) {
    get_log(item.generation.log).end_position = load_value<std::uint64_t>(item.state);
  }
}

void Catalog::apply_item(const ReleaseItem& item, Location) {
  auto node = generations_.extract(item.generation);
  if (!node) return;
  ++closing_count_;
  Generation& generation = node.mapped();
  generation.extents.erase_range({generation.commit_index, UINT64_MAX});
  for (const Extent& extent : generation.extents.list_extents()) {
    get_log(item.generation.log).closed_extents.insert_extent(extent);
    recently_closed_extents_[item.generation.log].insert_extent(extent);
  }
}

void Catalog::apply_item(const LogItem& item, Location) {
  LogItem& facts = get_log(item.log).facts;
  facts.is_own = facts.is_own || item.is_own;
  facts.expired_index = std::max(facts.expired_index, item.expired_index);
  facts.end_index = std::max(facts.end_index, item.end_index);
  for (const std::string& name : item.holder_names) {
    if (std::ranges::count(facts.holder_names, name) == 0) facts.holder_names.push_back(name);
  }
}

void Catalog::apply_item(const CheckpointItem& item, Location location) {
  checkpoint_segment_number_ = location.segment_number;
  generations_.clear();
  peer_history_ = {};
  recently_closed_extents_.clear();
  for (Extent extent : item.closed_extents) {
    if (const std::uint64_t number = extent.location.segment_number; number <= expired_segment_number_) {
      // After compaction has removed their release, only this item shows that the entries were committed.
      if (const auto log = logs_.find(extent.generation.log);
          log != logs_.end() && number <= max_expired_number_.value_or(number))
        log->second.facts.expired_index = std::max(log->second.facts.expired_index, extent.range.end);
      continue;
    }
    Log& log = get_log(extent.generation.log);
    extent.range.begin = std::max(extent.range.begin, log.removed_index);
    log.closed_extents.insert_extent(extent);
  }
}

void Catalog::apply_item(const ExtentItem& item, Location) {
  if (Generation* generation = find_generation(item.extent.generation))
    generation->extents.insert_extent(item.extent);
}

void Catalog::add_unreplicated_batches(const SegmentHeader& segment, const Batch& first_batch,
                                       std::uint64_t end_position) {
  // A node that starts without replication has left its groups.
  while (!generations_.empty()) apply_item(ReleaseItem{generations_.begin()->first}, {});
  const bool is_start_of_directory = logs_.empty() && first_batch.offset == segment.get_first_batch_offset();
  Log& log = get_log(segment.incarnation);
  log.facts.is_own = true;
  const bool has_prefix_expired = segment.number - 1 <= max_expired_number_.value_or(UINT64_MAX);
  if (is_start_of_directory && has_prefix_expired) log.facts.expired_index = first_batch.header.position;
  // The predecessor's end also tells a consumer that it is complete after retention has removed it.
  if (first_batch.header.kind == BatchKind::kIncarnationStart && is_start_of_directory) {
    const auto [predecessor, end] = load_value<Predecessor>(first_batch.body);
    if (predecessor != Incarnation{} && (end > 0 || !has_prefix_expired))
      apply_item(LogItem{.log = predecessor, .expired_index = has_prefix_expired ? end : 0, .end_index = end},
                 {});
  }
  log.closed_extents.append_extent({.generation = {segment.incarnation},
                                    .range = {first_batch.header.position, end_position},
                                    .location = {segment.number, first_batch.offset}});
}

void Catalog::remove_segments(const std::function<bool(std::uint64_t)>& predicate, bool is_expiry) {
  for (auto& [id, log] : logs_) {
    const std::uint64_t end_index = log.closed_extents.erase_segments(predicate);
    if (is_expiry) log.facts.expired_index = std::max(log.facts.expired_index, end_index);
  }
  forget_empty_logs();
}

void Catalog::forget_empty_logs() {
  std::vector<const Log*> empty_logs = sort_logs();
  std::erase_if(empty_logs, [&](const Log* log) {
    const auto [begin, end] = find_generations(log->facts.log);
    return begin != end || !log->closed_extents.get_indexes().empty();
  });
  empty_logs.resize(empty_logs.size() - std::min(empty_logs.size(), kMaxEmptyLogCount));
  for (const Log* log : empty_logs) logs_.erase(Incarnation{log->facts.log});
}

Catalog::Log& Catalog::get_log(Incarnation log) {
  const auto [entry, is_new] = logs_.try_emplace(log);
  if (is_new) {
    entry->second.facts.log = log;
    entry->second.sequence_number = log_count_++;
  }
  return entry->second;
}

std::vector<const Catalog::Log*> Catalog::sort_logs() const {
  std::vector<const Log*> logs;
  for (const auto& [id, log] : logs_) logs.push_back(&log);
  std::ranges::sort(logs, {}, &Log::sequence_number);
  return logs;
}

Catalog::Generation* Catalog::find_generation(GenerationId id) {
  const auto entry = generations_.find(id);
  return entry == generations_.end() ? nullptr : &entry->second;
}

std::pair<Catalog::GenerationIterator, Catalog::GenerationIterator> Catalog::find_generations(
    Incarnation log) const {
  return {generations_.lower_bound({log, 0}),
          generations_.lower_bound({log, GenerationId::kFirstPassNumber})};
}

LogDescription Catalog::describe_log(const Log& log) const {
  const LogItem& facts = log.facts;
  IndexSet committed = log.closed_extents.get_indexes();
  std::uint64_t appended_index = 0;
  for (auto [entry, end] = find_generations(facts.log); entry != end; ++entry) {
    const ExtentMap& extents = entry->second.extents;
    extents.get_indexes().visit_intersection({0, entry->second.commit_index},
                                             [&](const auto& range) { committed.insert(range); });
    appended_index = std::max(appended_index, extents.get_end_index());
  }
  return {.log = facts.log,
          .holder_names = facts.holder_names,
          .ranges = list_ranges(committed),
          .closed_ranges = list_ranges(facts.end_index > 0 ? committed : log.closed_extents.get_indexes()),
          .appended_index = appended_index,
          .expired_index = facts.expired_index,
          .end_index = facts.end_index,
          .is_own = facts.is_own,
          .end_time = log.end_time,
          .has_unreplicated_origin = log.closed_extents.get_end_index() > 0 &&
                                     log.closed_extents.get_last_extent().generation.number == 0,
          .end_position = log.end_position};
}

}  // namespace hst::storage
