#include "storage/chunks/chunk_store.h"

#include <fmt/core.h>

#include "hst/error.h"

namespace hst::storage {
namespace {

using Action = ChunkFileWorker::Action;

constexpr std::uint64_t kMaxUnwrittenChunkSize = std::uint64_t{1} << 30;

ChunkFiles recover_chunk_files(LogFileSystem& file_system) {
  file_system.remove_file(PartialChunkFile::kFileName);
  ChunkFiles files = parse_chunk_files(file_system.list_files());
  // A killed process may have named a chunk without syncing the directory.
  if (files.intact.get_total_size() > 0) file_system.sync_directory();
  return files;
}

}  // namespace

ChunkLimits select_chunk_limits(const DeliveryLogConfig& config) {
  const ChunkLimits defaults;
  return {std::min({defaults.size, config.segment_size, config.retention_size / 16}),
          std::min(defaults.age, config.retention_age / 4)};
}

ChunkStore::ChunkStore(LogFileSystem& file_system, ChunkLimits limits,
                       std::function<void()> progress_callback)
    : file_system_(file_system),
      limits_(limits),
      progress_callback_(std::move(progress_callback)),
      files_(recover_chunk_files(file_system)),
      file_worker_(file_system, files_, [this](const ChunkEvent& event) { post_event(event); }),
      read_worker_(file_system.create_background_worker([this] { return run_reads(); })) {
  for (const ChunkCatalog* catalog : {&files_.intact, &files_.damaged}) {
    for (const Incarnation log : catalog->list_logs()) mark_changed(log);
  }
}

void ChunkStore::post_event(const ChunkEvent& event) {
  events_.add_value(event);
  progress_callback_();
}

void ChunkStore::poll_results() {
  for (const ChunkEvent& event : events_.take_values()) {
    mark_changed(event.chunk.log);
    if (event.kind == ChunkEvent::Kind::kAdded) handle_added_chunk(event.chunk);
    if (event.kind == ChunkEvent::Kind::kRemoved) {
      // A second write of the chunk may have preceded the removal.
      files_.intact.remove_chunk(event.chunk);
      files_.damaged.remove_chunk(event.chunk);
    }
    if (event.kind == ChunkEvent::Kind::kDamaged && !handle_damaged_chunk(event)) continue;
    if (listener_) listener_(event);
  }
}

void ChunkStore::handle_added_chunk(const ChunkInfo& chunk) {
  files_.intact.add_chunk(chunk);
  files_.damaged.remove_chunk(chunk);
  if (chunk.range.end <= get_floor(chunk.log)) expire_chunks(chunk.log);
  const auto entry = open_logs_.find(chunk.log);
  if (entry == open_logs_.end()) return;
  OpenLog& log = entry->second;
  unwritten_size_ -= chunk.file_size * std::erase_if(log.unwritten_chunks, [&](const auto& writer) {
                       return writer->get_info() == chunk;
                     });
  if (log.unwritten_chunks.empty() && !log.open_chunk) open_logs_.erase(entry);
}

bool ChunkStore::handle_damaged_chunk(const ChunkEvent& event) {
  const ChunkInfo& chunk = event.chunk;
  unreadable_indexes_[chunk.log].insert({event.unreadable_range.begin, event.unreadable_range.end});
  if (!files_.intact.remove_chunk(chunk)) return false;
  files_.damaged.add_chunk(chunk);
  file_worker_.submit_request({Action::kMarkDamaged, chunk});
  return true;
}

void ChunkStore::flush_changes() {
  read_worker_->wait_until_idle();
  // A result can cause another request.
  for (int round = 0; round < 2; ++round) {
    file_worker_.wait_until_idle();
    poll_results();
  }
}

void ChunkStore::append_entry(GenerationId generation, const std::string& owner_name, std::uint64_t index,
                              const EntryView& entry) {
  if (const auto existing = open_logs_.find(generation.log); existing != open_logs_.end()) {
    OpenLog& log = existing->second;
    if (index < log.next_index) return;
    if (log.open_chunk &&
        (index > log.next_index || log.open_chunk->get_info().generation != generation.number))
      submit_open_chunk(log);
    if (log.open_chunk) return append_to_open_chunk(log, entry);
  }
  if (index < get_floor(generation.log) || files_.intact.find_chunk(generation.log, index)) return;
  OpenLog& log = open_logs_[generation.log];
  mark_changed(generation.log);
  log.open_chunk = std::make_shared<ChunkWriter>(generation, owner_name, index);
  append_to_open_chunk(log, entry);
}

void ChunkStore::append_to_open_chunk(OpenLog& log, const EntryView& entry) {
  log.open_chunk->append_entry(entry);
  log.next_index = log.open_chunk->get_info().range.end;
  if (!log.first_record_time && entry.kind == kRecordsEntryKind && !entry.data.empty())
    log.first_record_time = file_system_.get_time();
  if (is_chunk_boundary(entry)) submit_open_chunk(log);
}

void ChunkStore::close_log(Incarnation log) {
  const auto entry = open_logs_.find(log);
  if (entry != open_logs_.end() && entry->second.open_chunk) submit_open_chunk(entry->second);
}

void ChunkStore::submit_open_chunk(OpenLog& log) {
  log.open_chunk->finish_chunk();
  const auto& writer = log.unwritten_chunks.emplace_back(std::move(log.open_chunk));
  log.first_record_time.reset();
  mark_changed(writer->get_info().log);
  if (unwritten_size_ > kMaxUnwrittenChunkSize) {
    failure_ = fmt::format("delivery log: more than {} bytes of chunks are waiting to be written to {}",
                           kMaxUnwrittenChunkSize, file_system_.get_path());
  }
  unwritten_size_ += writer->get_info().file_size;
  file_worker_.submit_request({Action::kWrite, writer->get_info(), writer});
}

std::uint64_t ChunkStore::get_required_index(Incarnation log) const {
  const auto entry = open_logs_.find(log);
  if (entry == open_logs_.end()) return UINT64_MAX;
  const auto& chunks = entry->second.unwritten_chunks;
  return (chunks.empty() ? *entry->second.open_chunk : *chunks.front()).get_info().range.begin;
}

bool ChunkStore::poll_mark(Incarnation id, std::uint64_t next_index) {
  const auto entry = open_logs_.find(id);
  if (entry == open_logs_.end()) return false;
  OpenLog& log = entry->second;
  if (!log.open_chunk || log.next_index < log.mark_end_index) return false;
  const ChunkInfo& chunk = log.open_chunk->get_info();
  // A clock that was set back ends the chunk too.
  const bool has_reached_limit =
      log.first_record_time &&
      (chunk.file_size >= limits_.size ||
       std::chrono::abs(file_system_.get_time() - *log.first_record_time) >= limits_.age);
  if (!has_reached_limit && chunk.range.begin >= log.requested_end_index) return false;
  log.mark_end_index = next_index + 1;
  return true;
}

void ChunkStore::request_mark(Incarnation log, std::uint64_t end_index) {
  if (const auto entry = open_logs_.find(log); entry != open_logs_.end())
    entry->second.requested_end_index = end_index;
}

std::future<Bytes> ChunkStore::start_file_read(const ChunkInfo& chunk, std::uint64_t offset,
                                               std::size_t max_size) {
  const auto result = std::make_shared<std::promise<Bytes>>();
  std::future<Bytes> future = result->get_future();
  submit_read([=, this] {
    Bytes bytes(std::min<std::uint64_t>(max_size, chunk.file_size - std::min(offset, chunk.file_size)));
    bool is_read = false;
    try {
      const std::unique_ptr<LogFile> file = file_system_.open_file(format_chunk_name(chunk));
      is_read = file && file->read_at(offset, bytes) == bytes.size();
    } catch (const Error&) {
      // check_file() tells damage from a temporary failure.
    }
    if (!is_read) check_file(chunk);
    result->set_value(is_read ? std::move(bytes) : Bytes());
  });
  return future;
}

void ChunkStore::install_chunk(const ChunkInfo& chunk, Bytes file) {
  file_worker_.submit_request({Action::kInstall, chunk, nullptr, std::move(file)});
}

void ChunkStore::verify_chunk(const ChunkInfo& chunk) {
  submit_read([this, chunk] { check_file(chunk); });
}

void ChunkStore::check_file(const ChunkInfo& chunk) try {
  const std::optional<ChunkReader> reader = ChunkReader::open_file(file_system_, format_chunk_name(chunk));
  if (!reader || !reader->is_intact()) post_event({ChunkEvent::Kind::kDamaged, chunk});
} catch (const Error&) {
  // The failure may be temporary, like a lack of descriptors.
}

void ChunkStore::remove_chunk(const ChunkInfo& chunk) {
  const bool is_intact = files_.intact.remove_chunk(chunk);
  if (files_.damaged.remove_chunk(chunk) || is_intact) file_worker_.submit_request({Action::kRemove, chunk});
}

void ChunkStore::set_floor(Incarnation log, std::uint64_t index) {
  // A crash may have interrupted an earlier call.
  if (index <= get_floor(log)) return expire_chunks(log);
  files_.floors[log] = index;
  file_worker_.submit_request({Action::kSaveFloor, {.log = log, .range = {0, index}}});
  expire_chunks(log);
}

std::uint64_t ChunkStore::get_floor(Incarnation log) const {
  const auto floor = files_.floors.find(log);
  return floor == files_.floors.end() ? 0 : floor->second;
}

void ChunkStore::expire_chunks(Incarnation log) {
  const std::uint64_t floor = get_floor(log);
  for (ChunkCatalog* catalog : {&files_.intact, &files_.damaged}) {
    for (const ChunkInfo& chunk : catalog->list_chunks(log, {0, floor})) {
      if (chunk.range.end > floor) continue;
      catalog->remove_chunk(chunk);
      expired_time_ = std::max(expired_time_, chunk.max_time);
      file_worker_.submit_request({Action::kExpire, chunk});
    }
  }
}

std::vector<const ChunkWriter*> ChunkStore::list_memory_chunks(Incarnation log) const {
  std::vector<const ChunkWriter*> chunks;
  const auto entry = open_logs_.find(log);
  if (entry == open_logs_.end()) return chunks;
  for (const auto& writer : entry->second.unwritten_chunks) chunks.push_back(writer.get());
  if (entry->second.open_chunk) chunks.push_back(entry->second.open_chunk.get());
  return chunks;
}

IndexSet ChunkStore::get_indexes(Incarnation log) const {
  IndexSet indexes = files_.damaged.get_indexes(log);
  if (const auto unreadable = unreadable_indexes_.find(log); unreadable != unreadable_indexes_.end()) {
    for (const auto& range : unreadable->second) indexes.erase(range);
  }
  for (const auto& range : files_.intact.get_indexes(log)) indexes.insert(range);
  for (const ChunkWriter* chunk : list_memory_chunks(log))
    indexes.insert({chunk->get_info().range.begin, chunk->get_info().range.end});
  return indexes;
}

std::uint64_t ChunkStore::get_first_generation(Incarnation log) const {
  for (const ChunkCatalog* catalog : {&files_.intact, &files_.damaged}) {
    const std::optional<ChunkInfo> chunk = catalog->find_next_chunk({.log = log});
    if (chunk && chunk->log == log) return chunk->generation;
  }
  const std::vector<const ChunkWriter*> chunks = list_memory_chunks(log);
  return chunks.empty() ? 0 : chunks.front()->get_info().generation;
}

void ChunkStore::mark_changed(Incarnation log) {
  const std::uint64_t version = changed_logs_.empty() ? 1 : changed_logs_.rbegin()->first + 1;
  changed_logs_.erase(std::exchange(change_versions_[log], version));
  changed_logs_.emplace(version, log);
}

std::vector<Incarnation> ChunkStore::list_changed_logs(std::uint64_t& version) const {
  std::vector<Incarnation> logs;
  for (auto entry = changed_logs_.upper_bound(version); entry != changed_logs_.end(); ++entry) {
    version = entry->first;
    logs.push_back(entry->second);
  }
  return logs;
}

void ChunkStore::request_entries(Incarnation log, std::uint64_t index,
                                 std::function<void(ChunkEntries)> callback) {
  for (const ChunkWriter* chunk : list_memory_chunks(log)) {
    if (chunk->get_info().range.contains(index)) return callback(chunk->read_entries(index));
  }
  std::optional<ChunkInfo> chunk = files_.intact.find_chunk(log, index);
  if (!chunk) chunk = files_.damaged.find_chunk(log, index);
  submit_read([this, chunk = chunk.value(), index, callback = std::move(callback)] {
    callback(read_file_entries(chunk, index));
  });
}

ChunkEntries ChunkStore::read_file_entries(const ChunkInfo& chunk, std::uint64_t index) {
  ChunkEntries entries{{index, index}};
  try {
    // The other worker may rename the file in between, so the name of an intact chunk comes first.
    std::optional<ChunkReader> reader = ChunkReader::open_file(file_system_, format_chunk_name(chunk));
    if (!reader) reader = ChunkReader::open_file(file_system_, format_damaged_chunk_name(chunk));
    if (reader) entries = reader->read_entries(index);
    if (entries.is_empty()) {
      post_event({ChunkEvent::Kind::kDamaged, chunk,
                  reader ? IndexRange{index, reader->find_block_end(index)} : chunk.range});
    }
  } catch (const Error&) {
    // The failure may be temporary, like a lack of descriptors, so the chunk stays in the catalog.
  }
  return entries;
}

void ChunkStore::submit_read(std::function<void()> read) {
  reads_.add_value(std::move(read));
  read_worker_->wake();
}

Duration ChunkStore::run_reads() {
  for (const std::function<void()>& read : reads_.take_values()) {
    read();
    progress_callback_();
  }
  return Duration::max();
}

}  // namespace hst::storage
