#include "storage/index_file.h"

#include <algorithm>
#include <utility>

#include "hst/error.h"
#include "storage/format.h"

namespace hst::storage {
namespace {

constexpr const char* kFileName = "index";
constexpr std::size_t kBlockSize = IndexFile::kBlockEntryCount * sizeof(IndexFile::Entry);

}  // namespace

IndexFile::IndexFile(LogFileSystem& file_system)
    : file_system_(file_system), file_(file_system.create_file(kFileName)) {}

void IndexFile::write_block(std::span<const Entry, kBlockEntryCount> entries) {
  const ByteView bytes{view_value(entries.front()).data(), kBlockSize};
  if (free_offsets_.empty()) free_offsets_.push_back(blocks_.size() * kBlockSize);
  Block block{free_offsets_.back(), compute_checksum(bytes), get_end_position()};
  for (const Entry& entry : entries) block.end_position = std::max(block.end_position, entry.position + 1);
  file_->write_at(block.offset, bytes);
  free_offsets_.pop_back();
  blocks_.push_back(block);
}

void IndexFile::remove_prefix(std::uint64_t position) {
  for (; !blocks_.empty() && blocks_.front().end_position <= position; blocks_.pop_front()) {
    free_offsets_.push_back(blocks_.front().offset);
  }
}

std::uint64_t IndexFile::get_size_after(std::size_t block_count) const {
  return (blocks_.size() + std::max(block_count, free_offsets_.size())) * kBlockSize;
}

void IndexFile::request_search(const OwnershipKey& key, std::uint64_t start_position) {
  if (is_searching_for(key)) return;
  next_search_.keys.insert(key);
  next_search_.start_position = std::min(next_search_.start_position, start_position);
  if (search_task_.valid()) return;
  search_ = std::exchange(next_search_, {});
  const auto first_block =
      std::ranges::upper_bound(blocks_, search_.start_position, {}, &Block::end_position);
  search_task_ = file_system_.start_task(
      [this, blocks = std::vector(first_block, blocks_.end())] { search_blocks(blocks); });
}

std::optional<IndexFile::Search> IndexFile::take_finished_search() {
  if (!search_task_.valid() || search_task_.wait_for(Duration::zero()) != std::future_status::ready)
    return std::nullopt;
  search_task_.get();
  return std::exchange(search_, {});
}

bool IndexFile::read_block(const Block& block, MutableByteView buffer) const {
  try {
    return file_->read_at(block.offset, buffer) == kBlockSize && compute_checksum(buffer) == block.checksum;
  } catch (const Error&) {
    return false;
  }
}

// A block that is freed and reused meanwhile counts as lost, which is harmless: its entries have expired.
void IndexFile::search_blocks(const std::vector<Block>& blocks) {
  Bytes buffer(kBlockSize);
  for (const Block& block : blocks) {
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
