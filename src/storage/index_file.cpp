#include "storage/index_file.h"

#include <algorithm>
#include <utility>

#include "hst/error.h"
#include "storage/encoding.h"

namespace hst::storage {
namespace {

constexpr std::size_t kBlockSize = IndexFile::kBlockEntryCount * sizeof(IndexFile::Entry);

}  // namespace

IndexFile::IndexFile(LogFileSystem& file_system)
    : file_system_(file_system),
      file_(file_system.create_file(kFileName)),
      worker_(file_system.create_worker([this] { return run_jobs(); })) {}

void IndexFile::start_write(std::vector<Entry> entries) {
  write_entries_ = std::move(entries);
  write_blocks_.assign(write_entries_.size() / kBlockEntryCount, {});
  for (Block& block : write_blocks_) {
    if (free_offsets_.empty())
      free_offsets_.push_back(std::exchange(allocated_size_, allocated_size_ + kBlockSize));
    block.offset = free_offsets_.back();
    free_offsets_.pop_back();
  }
  write_start_time_ = file_system_.get_time();
  write_state_ = JobState::kRunning;
  worker_->wake();
}

Duration IndexFile::get_write_duration() const {
  return write_state_ == JobState::kRunning ? file_system_.get_time() - write_start_time_ : Duration::zero();
}

std::optional<std::vector<IndexFile::Entry>> IndexFile::take_written_entries() {
  if (write_state_ != JobState::kFinished) return std::nullopt;
  write_state_ = JobState::kIdle;
  for (; write_blocks_.size() * kBlockEntryCount > write_entries_.size(); write_blocks_.pop_back()) {
    free_offsets_.push_back(write_blocks_.back().offset);
  }
  for (Block& block : write_blocks_) {
    block.end_position = std::max(block.end_position, get_end_position());
    blocks_.push_back(block);
  }
  return std::exchange(write_entries_, {});
}

void IndexFile::remove_prefix(std::uint64_t position) {
  for (; !blocks_.empty() && blocks_.front().end_position <= position; blocks_.pop_front()) {
    free_offsets_.push_back(blocks_.front().offset);
  }
}

std::uint64_t IndexFile::get_size_after(std::size_t block_count) const {
  return allocated_size_ + (block_count - std::min(block_count, free_offsets_.size())) * kBlockSize;
}

void IndexFile::request_search(const OwnershipKey& key, std::uint64_t start_position) {
  if (is_searching_for(key)) return;
  next_search_.keys.insert(key);
  next_search_.start_position = std::min(next_search_.start_position, start_position);
  if (search_state_ != JobState::kIdle) return;
  search_ = std::exchange(next_search_, {});
  const auto first_block =
      std::ranges::upper_bound(blocks_, search_.start_position, {}, &Block::end_position);
  search_blocks_.assign(first_block, blocks_.end());
  search_state_ = JobState::kRunning;
  worker_->wake();
}

std::optional<IndexFile::Search> IndexFile::take_finished_search() {
  if (search_state_ != JobState::kFinished) return std::nullopt;
  search_state_ = JobState::kIdle;
  return std::exchange(search_, {});
}

Duration IndexFile::run_jobs() {
  run_write_job();
  if (search_state_ == JobState::kRunning) {
    search_blocks();
    search_state_ = JobState::kFinished;
  }
  return Duration::max();
}

void IndexFile::run_write_job() {
  if (write_state_ != JobState::kRunning) return;
  write_blocks();
  write_state_ = JobState::kFinished;
}

void IndexFile::write_blocks() {
  std::ranges::sort(write_entries_, {},
                    &Entry::position);  // Retention can then free the first blocks earlier.
  std::size_t written_count = 0;
  for (Block& block : write_blocks_) {
    const auto entries = std::span(write_entries_).subspan(written_count, kBlockEntryCount);
    const ByteView bytes{view_value(entries.front()).data(), kBlockSize};
    block.checksum = compute_checksum(bytes);
    block.end_position = std::ranges::max(entries, {}, &Entry::position).position + 1;
    try {
      file_->write_at(block.offset, bytes);
    } catch (const Error&) {
      break;
    }
    written_count += kBlockEntryCount;
  }
  write_entries_.resize(written_count);
}

bool IndexFile::read_block(const Block& block, MutableByteView buffer) const {
  try {
    return file_->read_at(block.offset, buffer) == kBlockSize && compute_checksum(buffer) == block.checksum;
  } catch (const Error&) {
    return false;
  }
}

// A block that is freed and reused meanwhile counts as lost, which is harmless: its entries have expired.
void IndexFile::search_blocks() {
  Bytes buffer(kBlockSize);
  for (const Block& block : search_blocks_) {
    run_write_job();  // Memory grows while a write waits, and a search can take minutes.
    if (!read_block(block, buffer)) {
      search_.damage_end_position = block.end_position;
      continue;
    }
    for (ByteView rest = buffer; !rest.empty(); rest = rest.subspan(sizeof(Entry))) {
      const auto entry = load_value<Entry>(rest);
      if (is_searching_for({entry.connection, entry.epoch})) search_.entries.push_back(entry);
    }
  }
}

}  // namespace hst::storage
