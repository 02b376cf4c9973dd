#include "log_repair/chunk_keeper.h"

#include <algorithm>

namespace hst::storage {
namespace {

using namespace std::chrono_literals;

// Retention removes whole spans, so one is at most this fraction of its limits.
constexpr int kRetentionStepCount = 16;
// A week of a gateway's log then has about 400 records.
constexpr std::uint64_t kMaxSpanSize = std::uint64_t{1} << 30;
constexpr Duration kMaxSpanDuration = 1h;
// A member writes the last chunks of a new span itself, unless it lags this much.
constexpr Duration kUnwrittenFetchDelay = 1s;
// Bounds the time of one call at a start.
constexpr std::size_t kMaxExaminedLogCount = 64;
// A report also gives the controller this node's clock.
constexpr Duration kMaxReportInterval = 60s;
constexpr Duration kMaxClockStep = 1s;

void append_ranges(std::vector<LogRange>& ranges, Incarnation log, const IndexSet& indexes) {
  for (const auto& range : indexes) ranges.push_back({log, range.begin, range.end});
}

std::uint64_t count_indexes(const IndexSet& indexes) {
  std::uint64_t count = 0;
  for (const auto& range : indexes) count += range.get_size();
  return count;
}

}  // namespace

ChunkKeeper::ChunkKeeper(ChunkKeeperConfig config, LogFileSystem& file_system, ChunkStore& store,
                         SpanRecordStore& records, ChunkHost& host)
    : config_(std::move(config)), file_system_(file_system), store_(store), records_(records), host_(host) {
  for (const ChunkCatalog* catalog : {&store_.get_catalog(), &store_.get_damaged_catalog()}) {
    for (const Incarnation log : catalog->list_logs()) marked_logs_.insert(log);
  }
  for (const auto& [log, index] : store_.get_floors()) marked_logs_.insert(log);
  store_.set_listener([this](const ChunkEvent& event) { events_.push_back(event); });
}

void ChunkKeeper::set_members(GenerationId generation, std::vector<std::string> member_names) {
  written_logs_[generation.log].member_names[generation.number] = std::move(member_names);
  marked_logs_.insert(generation.log);
}

void ChunkKeeper::handle_message(const std::string& node_name, ByteView message, TimePoint now) {
  const std::optional<TransferMessage> decoded = core::decode_tagged_message<TransferMessage>(message);
  if (!decoded) return;
  std::visit(
      [&](const auto& body) {
        if constexpr (requires { sender_.handle_message(node_name, body); }) {
          sender_.handle_message(node_name, body);
        } else {
          fetcher_.handle_message(node_name, body, now);
        }
      },
      *decoded);
}

void ChunkKeeper::advance_time(TimePoint now, bool is_tick) {
  sender_.send_parts();
  if (records_.has_update()) apply_update(*records_.take_update());
  for (const ChunkEvent& event : std::exchange(events_, {})) {
    marked_logs_.insert(event.chunk.log);
    if (has_view_) examine_log(event.chunk.log, now);
    fetcher_.handle_chunk_event(event, now);
  }
  if (!has_view_) return;
  if (is_tick) mark_written_logs();
  for (std::size_t count = 0; count < kMaxExaminedLogCount && !marked_logs_.empty(); ++count)
    examine_log(*marked_logs_.begin(), now);
  fetcher_.advance_time(now);
  if (marked_logs_.empty() && (is_tick || is_report_due_)) submit_report_if_changed(now);
}

TimePoint ChunkKeeper::get_next_deadline() const {
  const bool has_work = records_.has_update() || !events_.empty() || (has_view_ && !marked_logs_.empty());
  return has_work ? TimePoint::min() : fetcher_.get_next_deadline();
}

void ChunkKeeper::apply_update(const SpanUpdate& update) {
  std::set<Incarnation> logs;
  for (const SpanRecord& span : update.spans) {
    spans_[span.range.log].set_record(span, config_.node_name);
    logs.insert(span.range.log);
  }
  for (const auto& [log, index] : update.floors) {
    spans_[log].raise_floor(index);
    logs.insert(log);
  }
  for (const Incarnation log : logs) {
    if (spans_.at(log).fetched_indexes.empty()) {
      holder_logs_.erase(log);
    } else {
      holder_logs_.insert(log);
    }
    marked_logs_.insert(log);
  }
  has_view_ = is_report_due_ = true;
  is_view_saved_ = update.is_saved;
  last_report_ = {};
  unsaved_logs_.merge(logs);
  if (is_view_saved_) marked_logs_.merge(std::exchange(unsaved_logs_, {}));
}

bool ChunkKeeper::is_span_overdue(SystemTime oldest_time) const {
  // A clock that was set back ends the span too.
  return std::chrono::abs(file_system_.get_time() - oldest_time) >=
         std::min(kMaxSpanDuration, config_.retention_age / kRetentionStepCount);
}

void ChunkKeeper::mark_written_logs() {
  for (const auto& [log, written] : written_logs_) {
    const std::optional<ChunkHost::OpenGeneration> open = host_.find_open_generation(log);
    if (!open || open->begin_index != written.begin_index || get_write_index(log) != written.write_index ||
        log_reports_.contains(log) ||
        (written.oldest_open_time && is_span_overdue(*written.oldest_open_time))) {
      marked_logs_.insert(log);
    }
  }
}

void ChunkKeeper::examine_log(Incarnation log, TimePoint now) {
  marked_logs_.erase(log);
  static const HeldSpans no_spans;
  const HeldSpans& spans = spans_.contains(log) ? spans_.at(log) : no_spans;
  if (!unsaved_logs_.contains(log)) {
    // Without retention, chunks below an unchanged floor are from an archive, and may be the only copies.
    const bool has_retention =
        config_.retention_age != Duration::max() || config_.retention_size != UINT64_MAX;
    if (has_retention || spans.floor > store_.get_floor(log)) store_.set_floor(log, spans.floor);
    remove_released_chunks(log, spans);
  }
  LogReport report{
      .missing_indexes = subtract_indexes(spans.kept_indexes, store_.get_catalog().get_indexes(log)),
      .unrecorded_spans = list_unrecorded_spans(log, spans)};
  if (store_.get_floor(log) > spans.floor) report.unrecorded_floor = store_.get_floor(log);
  report.awaited_indexes = intersect_indexes(report.missing_indexes, spans.fetched_indexes);

  const std::optional<ChunkHost::OpenGeneration> open = host_.find_open_generation(log);
  const std::uint64_t write_index = get_write_index(log);
  report.unwritten_indexes = report.missing_indexes;
  report.unwritten_indexes.erase({0, write_index});
  // A member with a gap has reported entries of the open chunk, and can fetch them only from a file.
  if (log == config_.own_log && !report.unwritten_indexes.empty())
    store_.request_mark(log, report.unwritten_indexes.rbegin()->end);
  IndexSet fetched_indexes = host_.is_disk_failed() ? IndexSet{} : report.awaited_indexes;
  fetched_indexes.erase({0, report.unrecorded_floor});
  if (const auto entry = written_logs_.find(log); entry != written_logs_.end()) {
    WrittenLog& written = entry->second;
    if (now >= written.next_fetch_time && !report.unwritten_indexes.empty()) {
      written.fetch_end_index =
          std::exchange(written.next_fetch_end_index, report.unwritten_indexes.rbegin()->end);
      written.next_fetch_time = now + kUnwrittenFetchDelay;
    }
    fetched_indexes.erase({std::max(write_index, written.fetch_end_index), UINT64_MAX});
    written.write_index = write_index;
    written.begin_index = open ? std::optional{open->begin_index} : std::nullopt;
    if (report.unrecorded_spans.empty() && !has_unwritten_closed_entries(log)) {
      if (!open) {
        written_logs_.erase(entry);
      } else if (written.member_names.size() > kMaxExaminedLogCount) {
        written.member_names.erase(written.member_names.begin());
      }
    }
  }
  ChunkFetcher::Sources sources;
  for (const auto& [name, indexes] : spans.source_indexes)
    sources[name] = intersect_indexes(fetched_indexes, indexes);
  fetcher_.set_sources(log, std::move(sources));

  // The progress of a copy waits for the next tick.
  const auto previous = log_reports_.find(log);
  const bool is_empty =
      report.missing_indexes.empty() && report.unrecorded_spans.empty() && report.unrecorded_floor == 0;
  is_report_due_ |= previous == log_reports_.end()
                        ? !is_empty
                        : is_empty || previous->second.unrecorded_spans != report.unrecorded_spans;
  if (is_empty) {
    log_reports_.erase(log);
  } else {
    log_reports_[log] = std::move(report);
  }
}

// A chunk stays while any of its entries is kept or has no record.
void ChunkKeeper::remove_released_chunks(Incarnation log, const HeldSpans& spans) {
  IndexSet released_indexes = subtract_indexes(spans.recorded_indexes, spans.kept_indexes);
  for (const auto& range : released_indexes) {
    for (const ChunkCatalog* catalog : {&store_.get_catalog(), &store_.get_damaged_catalog()}) {
      for (const ChunkInfo& chunk : catalog->list_chunks(log, {range.begin, range.end})) {
        if (chunk.range.end > spans.floor && range.contains_range({chunk.range.begin, chunk.range.end}))
          store_.remove_chunk(chunk);
      }
    }
  }
  // Another holder's chunks may have other bounds, and then do not replace the damaged file.
  for (const ChunkInfo& chunk : store_.get_damaged_catalog().list_chunks(log)) {
    if (store_.get_catalog().get_indexes(log).contains_range({chunk.range.begin, chunk.range.end}))
      store_.remove_chunk(chunk);
  }
}

// The owner ends the spans of an open generation, so that all members do not each report other bounds. A
// member that lacks some of its entries reports them at once, because it can fetch them only with a record.
std::vector<UnrecordedSpan> ChunkKeeper::list_unrecorded_spans(Incarnation log, const HeldSpans& spans) {
  const std::optional<ChunkHost::OpenGeneration> open = host_.find_open_generation(log);
  const IndexSet intact_indexes = store_.get_catalog().get_indexes(log);
  IndexSet indexes = intact_indexes;
  for (const auto& range : store_.get_damaged_catalog().get_indexes(log)) indexes.insert(range);
  if (open) indexes.insert({open->begin_index, get_write_index(log)});
  indexes = subtract_indexes(std::move(indexes), spans.recorded_indexes);
  indexes.erase({0, store_.get_floor(log)});

  WrittenLog no_log;
  WrittenLog& written = written_logs_.contains(log) ? written_logs_.at(log) : no_log;
  written.open_size = 0;
  written.oldest_open_time.reset();
  std::vector<UnrecordedSpan> result;
  const std::uint64_t max_size = std::min(kMaxSpanSize, config_.retention_size / kRetentionStepCount);
  for (const auto& range : indexes) {
    const std::vector<ChunkInfo> chunks = store_.get_catalog().list_chunks(log, {range.begin, range.end});
    auto chunk = chunks.begin();
    for (std::uint64_t index = range.begin; index < range.end;) {
      if (result.size() == HolderReport::kMaxUnrecordedSpanCount) return result;
      const bool is_open = open && index >= open->begin_index;
      const std::uint64_t end_index = open && !is_open ? std::min(range.end, open->begin_index) : range.end;
      const auto first_chunk = chunk;
      UnrecordedSpan span{{log, index, end_index}};
      for (; chunk != chunks.end() && chunk->range.begin < end_index; ++chunk) {
        if (chunk != first_chunk && chunk->range.begin > index &&
            (span.size >= max_size || chunk->generation != first_chunk->generation)) {
          span.range.end_index = chunk->range.begin;
          break;
        }
        span.size += chunk->file_size;
        span.entry_time = std::max(span.entry_time, chunk->max_time);
      }
      index = span.range.end_index;
      if (is_open && intact_indexes.contains_range({span.range.begin_index, index}) && chunk != first_chunk) {
        const bool is_complete = span.size >= max_size || is_span_overdue(first_chunk->max_time);
        if (log != config_.own_log || !is_complete) {
          written.open_size += span.size;
          if (log == config_.own_log && !written.oldest_open_time)
            written.oldest_open_time = first_chunk->max_time;
          continue;
        }
      }
      auto members = written.member_names.end();
      if (is_open && !written.member_names.empty()) {
        --members;
      } else if (chunk != first_chunk) {
        members = written.member_names.find(first_chunk->generation);
      }
      span.member_names =
          members != written.member_names.end() ? members->second : host_.list_log_members(log);
      if (!span.member_names.empty()) span.owner_name = span.member_names.front();
      if (chunk == first_chunk) span.entry_time = file_system_.get_time();
      result.push_back(std::move(span));
    }
  }
  return result;
}

std::uint64_t ChunkKeeper::get_write_index(Incarnation log) const {
  const std::optional<ChunkHost::OpenGeneration> open = host_.find_open_generation(log);
  return std::min(store_.get_required_index(log), open ? open->applied_end_index : UINT64_MAX);
}

bool ChunkKeeper::has_unwritten_closed_entries(Incarnation log) const {
  const std::optional<ChunkHost::OpenGeneration> open = host_.find_open_generation(log);
  return !host_.is_disk_failed() && store_.get_required_index(log) < (open ? open->begin_index : UINT64_MAX);
}

HolderReport ChunkKeeper::make_report() const {
  HolderReport report{.is_disk_failed = host_.is_disk_failed() || !is_view_saved_,
                      .replica_count = config_.replica_count,
                      .repair_delay = config_.repair_delay,
                      .retention_age = config_.retention_age};
  for (const auto& [log, log_report] : log_reports_) {
    append_ranges(report.missing_ranges, log, log_report.missing_indexes);
    append_ranges(report.unwritten_ranges, log, log_report.unwritten_indexes);
    if (log_report.unrecorded_floor > 0 &&
        report.expired_ranges.size() < HolderReport::kMaxUnrecordedSpanCount)
      report.expired_ranges.push_back({log, 0, log_report.unrecorded_floor});
    for (const UnrecordedSpan& span : log_report.unrecorded_spans) {
      if (report.unrecorded_spans.size() < HolderReport::kMaxUnrecordedSpanCount)
        report.unrecorded_spans.push_back(span);
    }
  }
  if (config_.retention_size == UINT64_MAX) return report;
  std::uint64_t other_size = host_.get_journal_size();
  for (const auto& [log, written] : written_logs_) other_size += written.open_size;
  // A large journal must not expire the whole history. The rounding limits the number of reports.
  const std::uint64_t step = config_.retention_size / (2 * kRetentionStepCount) + 1;
  report.max_held_size =
      (config_.retention_size - std::min(other_size, config_.retention_size / 2)) / step * step;
  return report;
}

void ChunkKeeper::submit_report_if_changed(TimePoint now) {
  is_report_due_ = false;
  HolderReport report = make_report();
  const SystemTime time = file_system_.get_time();
  const Duration elapsed_time = now - last_report_time_;
  report.time = last_report_.time;
  if (report == last_report_ && elapsed_time < kMaxReportInterval &&
      std::chrono::abs(time - last_report_.time - elapsed_time) < kMaxClockStep)
    return;
  report.time = time;
  last_report_time_ = now;
  records_.submit_report(last_report_ = std::move(report));
}

bool ChunkKeeper::are_copies_replaced() const {
  const auto is_examined = [this](const auto& entry) {
    const auto& [log, written] = entry;
    const std::optional<ChunkHost::OpenGeneration> open = host_.find_open_generation(log);
    return open && open->begin_index == written.begin_index && !has_unwritten_closed_entries(log);
  };
  return has_view_ && records_.is_verified() && !records_.has_update() && holder_logs_.empty() &&
         marked_logs_.empty() && events_.empty() && count_unreplaced_entries() == 0 &&
         std::ranges::all_of(written_logs_, is_examined);
}

std::uint64_t ChunkKeeper::count_unreplaced_entries() const {
  std::uint64_t count = 0;
  for (const Incarnation log : holder_logs_) count += count_indexes(spans_.at(log).fetched_indexes);
  for (const auto& [log, report] : log_reports_) {
    for (const UnrecordedSpan& span : report.unrecorded_spans)
      count += span.range.end_index - span.range.begin_index;
  }
  return count;
}

std::set<Incarnation> ChunkKeeper::list_under_replicated_logs() const {
  const SpanStatus& status = records_.get_status();
  std::set<Incarnation> logs{status.under_replicated_logs.begin(), status.under_replicated_logs.end()};
  for (const auto& [log, report] : log_reports_) {
    IndexSet indexes = report.awaited_indexes;
    for (const LogRange& range : status.lost_ranges) {
      if (range.log == log) indexes.erase({range.begin_index, range.end_index});
    }
    if (!indexes.empty() || !report.unrecorded_spans.empty()) logs.insert(log);
  }
  return logs;
}

}  // namespace hst::storage
