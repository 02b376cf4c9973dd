#include "storage/log_source.h"

#include "hst/error.h"

namespace hst {
namespace {

// The catalog ends a log without replication at its last readable batch. If `end_position` is zero, one
// missing entry stands for the unknown number of later ones.
void add_lost_suffix(storage::LogDescription& log, std::uint64_t end_position) {
  const bool has_expired = log.expired_index > 0 && log.expired_index >= log.end_index;
  log.end_index = end_position == 0 ? log.end_index + 1 : std::max(log.end_index, end_position);
  if (has_expired) log.expired_index = log.end_index;
}

}  // namespace

LogSource::LogSource(LogFileSystem& file_system, Incarnation incarnation, storage::Catalog& catalog,
                     const storage::Retention& retention, const storage::ProcessHistory& processes,
                     const storage::EntryCache* cache, std::function<void()> read_callback)
    : incarnation_(incarnation),
      file_system_(file_system),
      catalog_(catalog),
      retention_(retention),
      processes_(processes),
      cache_(cache),
      read_callback_(std::move(read_callback)),
      reader_(file_system),
      worker_(file_system.create_worker([this] { return serve_requests(); })) {}

std::vector<storage::LogDescription> LogSource::complete_descriptions(
    std::vector<storage::LogDescription> logs) const {
  storage::discard_early_expiry(logs, retention_.get_expiry_time(), file_system_.get_time());
  for (storage::LogDescription& log : logs) {
    // Its entries name no predecessors, which a consumer must know to order them.
    if (log.has_unreplicated_origin) log.holder_names.clear();
    if (const auto end_position = processes_.find_end_position(log.log); end_position && !log.is_replicated())
      add_lost_suffix(log, *end_position);
    if (!cache_) continue;
    log.member = cache_->get_member_status(log.log);
    log.ranges.push_back(cache_->get_committed_range(log.log));
    log.ranges = storage::list_ranges(storage::make_index_set(log.ranges));
  }
  return logs;
}

std::optional<storage::EntryRead> LogSource::start_read(Incarnation log, std::uint64_t index) {
  const storage::IndexRange cached_range = cache_ ? cache_->get_committed_range(log) : storage::IndexRange{};
  if (cached_range.contains(index)) {
    std::promise<std::vector<storage::Entry>> result;
    result.set_value(copy_cached_entries(log, {index, cached_range.end}));
    return result.get_future();
  }
  const std::optional<storage::Extent> extent = catalog_.find_extent(log, index);
  if (!extent) return std::nullopt;
  return start_read(*extent);
}

storage::EntryRead LogSource::start_read(const storage::Extent& extent) {
  Request request{extent};
  storage::EntryRead read = request.result.get_future();
  requests_.add_value(std::move(request));
  worker_->wake();
  return read;
}

std::vector<storage::Entry> LogSource::copy_cached_entries(Incarnation log, storage::IndexRange range) const {
  std::vector<storage::Entry> entries;
  for (std::size_t size = 0; range.begin < range.end && size < storage::EntryReader::kMaxResultSize;
       ++range.begin) {
    entries.push_back(storage::copy_entry(cache_->get_entry(log, range.begin)));
    size += sizeof(storage::Entry) + entries.back().data.size();
  }
  return entries;
}

Duration LogSource::serve_requests() {
  for (Request& request : requests_.take_values()) {
    std::vector<storage::Entry> entries;
    try {
      entries = reader_.read_entries(request.extent);
      // Once this node no longer claims the damaged range, repair copies it again.
      if (entries.empty()) catalog_.discard_unreadable_extent(request.extent);
    } catch (const Error&) {
      // The failure may be temporary, like a lack of descriptors, so the range stays in the catalog.
    }
    request.result.set_value(std::move(entries));
    read_callback_();
  }
  return Duration::max();
}

}  // namespace hst
