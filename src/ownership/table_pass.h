// Encodes a table in small parts while it changes, and decodes those parts (docs/internals/replication.md,
// "Checkpoints").
#pragma once

#include "ownership/ownership_table.h"

namespace hst::replication {

inline constexpr Duration kPartInterval = std::chrono::milliseconds{1};
// For ReplicatedLogConfig::entry_cache_size. The default gives 128 KiB, which take about 0.2 ms.
constexpr std::size_t get_part_size(std::uint64_t cache_size) {
  return std::clamp<std::size_t>(cache_size / 8, 1, std::size_t{128} << 10);
}

// A pass is the table's header, an image of each row, and between the images each entry that the table has
// applied meanwhile. A decoder applies those entries, and replaces a row at its image. What an entry did to a
// row before that image is thus overwritten, which is right because no row's result depends on another row.
class TablePass {
 public:
  // `table` must outlive the pass, and must not be assigned to.
  explicit TablePass(OwnershipTable& table);

  // Call it for each entry that the table applies.
  void append_entry(const storage::EntryView& entry);
  // Whether the entries have outrun take_part() for so long that the pass must be abandoned.
  bool has_overflowed() const;
  // The next bytes: about `base_size`, and three times the entries since the last call, so that images are
  // most of a pass. The view is valid until the next call of any function.
  ByteView take_part(std::size_t base_size);
  // Set by the take_part() that returns the last byte. The pass then yields the table as it is now.
  bool is_finished() const { return is_finished_; }
  // The number of images that have been encoded.
  std::int64_t get_row_count() const { return row_count_; }
  std::uint64_t get_image_size() const { return image_size_; }

 private:
  std::size_t get_pending_size() const { return buffer_.size() - taken_size_; }
  // Returns false if no row is left.
  bool append_next_item();

  const OwnershipTable& table_;
  std::shared_ptr<RowMap::Scan> scan_;
  Bytes buffer_;
  std::size_t taken_size_ = 0;  // The obsolete prefix of `buffer_`.
  // Items that follow `buffer_`: the rest of a large row as it was at its image, and then encoded entries.
  OwnershipKey extended_key_;
  std::deque<ResumableState::Extension> extensions_;
  std::deque<Bytes> waiting_entries_;
  std::size_t new_entry_size_ = 0;
  std::uint64_t image_size_ = 0;
  std::int64_t row_count_ = 0;
  bool is_finished_ = false;
};

class PassDecoder {
 public:
  // Parts can end at any byte. Those after invalid input are ignored.
  void add_part(ByteView part);
  bool is_finished() const { return state_ == State::kFinished; }
  // The result is that of the pass only if is_finished().
  OwnershipTable take_table() { return std::move(table_); }

 private:
  enum class State { kAwaitingBegin, kRunning, kFinished, kInvalid };

  State apply_item(ByteView input);

  State state_ = State::kAwaitingBegin;
  Bytes buffer_;  // The start of an incomplete item.
  OwnershipTable table_;
};

// The whole pass, for a table that does not change.
Bytes encode_pass(OwnershipTable& table);
// Empty unless `parts` are a complete pass.
std::optional<OwnershipTable> decode_pass(std::span<const Bytes> parts);

}  // namespace hst::replication
