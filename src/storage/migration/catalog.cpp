#include "storage/migration/catalog.h"

#include <algorithm>

#include "storage/migration/compacted_segment.h"

namespace hst::storage::segments {

void Catalog::apply_batch(const SegmentHeader& segment, const Batch& batch) {
  const BatchHeader& header = batch.header;
  if (header.kind == BatchKind::kSegmentEnd || header.kind == BatchKind::kEntries) return;
  if (header.kind == BatchKind::kTable) {
    // The next checkpoint repeats them, unless it is damaged.
    for (const Extent& extent : decode_segment_table(batch).value_or(SegmentTable{}).closed_extents)
      get_log(extent.generation.log).closed_extents.append_extent(extent);
    return;
  }
  if (!has_items(header.kind)) return add_unreplicated_batch(segment, batch);

  // A missing batch may have replaced entries, which a later CommitItem must not declare committed.
  if (next_batch_ != std::pair{segment.incarnation, header.position}) {
    for (auto& [id, generation] : generations_)
      generation.extents.erase_range({generation.commit_index, UINT64_MAX});
  }
  next_batch_ = {segment.incarnation, header.position + 1};
  visit_items(batch, [&](const Item& item, std::uint64_t item_offset) {
    std::visit([&](const auto& details) { apply_item(details, {segment.number, batch.offset, item_offset}); },
               item);
  });
}

void Catalog::remove_missing_segments(std::span<const std::uint64_t> segment_numbers) {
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

void Catalog::remove_expired_range(Incarnation log, IndexRange range) {
  get_log(log).closed_extents.erase_range(range);
}

std::vector<Extent> Catalog::list_expired_extents() const {
  std::vector<Extent> extents;
  for (const auto& [id, log] : logs_) {
    for (const Extent& extent : log.closed_extents.list_extents()) {
      if (extent.range.begin < log.facts.expired_index) extents.push_back(extent);
    }
  }
  return extents;
}

std::vector<CatalogedLog> Catalog::list_logs() const {
  std::vector<CatalogedLog> descriptions;
  for (const Log* log : sort_logs()) descriptions.push_back(describe_log(*log));
  return descriptions;
}

std::optional<Extent> Catalog::find_extent(Incarnation log, std::uint64_t index) const {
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

void Catalog::apply_item(const EntryItem& item, Location location) {
  const Extent extent{item.generation, item.is_copy, {item.index, item.index + 1}, location};
  if (item.is_copy) {
    get_log(item.generation.log).closed_extents.append_extent(extent);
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
  for (Extent extent : generation.extents.list_extents()) {
    if (extent.range.begin >= item.begin_index) break;
    extent.range.end = std::min(extent.range.end, item.begin_index);
    get_log(item.generation.log).closed_extents.insert_extent(extent);
  }
  generation.extents.erase_range({0, item.begin_index});
  generation.begin_index = item.begin_index;
}

void Catalog::apply_item(const StateItem& item, Location) {
  if (Generation* generation = find_generation(item.generation)) {
    generation->state.assign(item.state.begin(), item.state.end());
  } else if (item.generation.number == kEndPositionGeneration && item.state.size() == sizeof(std::uint64_t)) {
    get_log(item.generation.log).end_position = load_value<std::uint64_t>(item.state);
  }
}

void Catalog::apply_item(const ReleaseItem& item, Location) {
  auto node = generations_.extract(item.generation);
  if (!node) return;
  Generation& generation = node.mapped();
  generation.extents.erase_range({generation.commit_index, UINT64_MAX});
  for (const Extent& extent : generation.extents.list_extents()) {
    get_log(item.generation.log).closed_extents.insert_extent(extent);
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

void Catalog::apply_item(const CheckpointItem& item, Location) {
  generations_.clear();
  for (const Extent& extent : item.closed_extents) {
    if (const std::uint64_t number = extent.location.segment_number; number <= expired_segment_number_) {
      // After compaction has removed their release, only this item shows that the entries were committed.
      if (const auto log = logs_.find(extent.generation.log);
          log != logs_.end() && number <= max_expired_number_.value_or(number))
        log->second.facts.expired_index = std::max(log->second.facts.expired_index, extent.range.end);
      continue;
    }
    Log& log = get_log(extent.generation.log);
    log.closed_extents.insert_extent(extent);
  }
}

void Catalog::apply_item(const ExtentItem& item, Location) {
  if (Generation* generation = find_generation(item.extent.generation))
    generation->extents.insert_extent(item.extent);
}

void Catalog::add_unreplicated_batch(const SegmentHeader& segment, const Batch& batch) {
  // A node that starts without replication has left its groups.
  while (!generations_.empty()) apply_item(ReleaseItem{generations_.begin()->first}, {});
  const bool is_start_of_directory = logs_.empty() && batch.offset == segment.get_first_batch_offset();
  Log& log = get_log(segment.incarnation);
  log.facts.is_own = true;
  const bool has_prefix_expired = segment.number - 1 <= max_expired_number_.value_or(UINT64_MAX);
  if (is_start_of_directory && has_prefix_expired) log.facts.expired_index = batch.header.position;
  // The predecessor's end also tells a consumer that it is complete after retention has removed it.
  if (batch.header.kind == BatchKind::kIncarnationStart && is_start_of_directory) {
    const auto [predecessor, end] = load_value<Predecessor>(batch.body);
    if (predecessor != Incarnation{} && (end > 0 || !has_prefix_expired))
      apply_item(LogItem{.log = predecessor, .expired_index = has_prefix_expired ? end : 0, .end_index = end},
                 {});
  }
  log.closed_extents.append_extent({.generation = {segment.incarnation},
                                    .range = {batch.header.position, batch.header.position + 1},
                                    .location = {segment.number, batch.offset}});
}

void Catalog::remove_segments(const std::function<bool(std::uint64_t)>& predicate, bool is_expiry) {
  for (auto& [id, log] : logs_) {
    const std::uint64_t end_index = log.closed_extents.erase_segments(predicate);
    if (is_expiry) log.facts.expired_index = std::max(log.facts.expired_index, end_index);
  }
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

CatalogedLog Catalog::describe_log(const Log& log) const {
  const LogItem& facts = log.facts;
  IndexSet committed = log.closed_extents.get_indexes();
  for (auto [entry, end] = find_generations(facts.log); entry != end; ++entry) {
    const ExtentMap& extents = entry->second.extents;
    extents.get_indexes().visit_intersection({0, entry->second.commit_index},
                                             [&](const auto& range) { committed.insert(range); });
  }
  return {
      facts, std::move(committed),
      log.closed_extents.get_end_index() > 0 && log.closed_extents.get_last_extent().generation.number == 0,
      log.end_position};
}

}  // namespace hst::storage::segments
