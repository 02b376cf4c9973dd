// The layout of a journal file: docs/internals/journal.md, "Format".
#pragma once

#include <optional>
#include <string>

#include "storage/encoding.h"

namespace hst::storage::journal {

inline constexpr std::uint64_t kVersion = 4;

// The first and the last sector of a file each hold a copy. They never change.
struct FileHeader {
  std::uint64_t checksum = 0;  // Of the rest of the sector.
  std::array<char, 8> magic = {'H', 'S', 'T', '-', 'J', 'R', 'N', 'L'};
  std::uint64_t version = kVersion;
  std::uint64_t number = 0;
  std::uint64_t size = 0;
  Incarnation incarnation;  // Of the only process that writes the file.
  // Random. It seeds the checksums, so that no payload and no other file's sector can imitate a sector.
  std::uint64_t salt = 0;
  FileIdentity identity;
  // Every batch starts on a multiple of it, and the header copies have their own blocks.
  std::uint64_t block_size = kSectorSize;

  std::uint64_t get_begin_offset() const { return block_size; }
  std::uint64_t get_end_offset() const { return size - block_size; }
};

// The payloads of a batch's sectors hold this, the items, and then zeros up to the end of a block.
struct BatchPrefix {
  std::uint64_t items_size = 0;
  // The number of earlier batches of the process. One that only ends a use does not count, so the position of
  // a submission is known before its commit decides whether to rotate.
  std::uint64_t position = 0;
  SystemTime time;
};

std::string format_file_name(std::uint64_t number);
// In ascending order. Other names are ignored.
std::vector<std::uint64_t> parse_file_numbers(const std::vector<std::string>& names);

// The sectors that a new file has at `offset`: header copies, and sectors of use 0.
void encode_new_file(const FileHeader& header, std::uint64_t offset, MutableByteView sectors);
// Empty if neither copy is valid. Throws if the version is unsupported.
std::optional<FileHeader> read_file_header(const LogFile& file, std::uint64_t number);

// The space that a batch takes in a file.
std::uint64_t compute_batch_size(std::uint64_t items_size, std::uint64_t block_size);
// Replaces `output` with the blocks to write at `offset`. It sets prefix.items_size.
void encode_batch(const FileHeader& header, std::uint64_t use, std::uint64_t offset, BatchPrefix prefix,
                  ByteView items, Bytes& output);

// The content of one file, in memory.
class FileImage {
 public:
  enum class BatchState : std::uint8_t {
    kWhole,
    kUnfinished,  // A sector is from an earlier use, so the batch was never synced, or never started.
    kCorrupt,
  };
  struct Batch {
    BatchState state = BatchState::kCorrupt;
    std::optional<BatchPrefix> prefix;  // Set if its first sector is valid.
    Bytes items;                        // If kWhole.
    std::uint64_t end_offset = 0;       // If kWhole.
  };

  FileImage(const LogFile& file, const FileHeader& header);

  // Of all valid sectors.
  std::uint64_t find_highest_use() const;
  Batch read_batch(std::uint64_t use, std::uint64_t offset) const;
  // The first offset from `offset` on at which a batch of `use` starts.
  std::optional<std::uint64_t> find_batch_offset(std::uint64_t use, std::uint64_t offset) const;

 private:
  // Empty unless the sector is valid.
  std::optional<std::uint64_t> read_tag(std::uint64_t offset) const;
  std::uint64_t read_unverified_tag(std::uint64_t offset) const;

  FileHeader header_;
  Bytes bytes_;  // Whole sectors before the end offset. A truncated file has fewer.
};

}  // namespace hst::storage::journal
