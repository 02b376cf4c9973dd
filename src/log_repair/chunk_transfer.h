// The messages with which one node fetches a chunk from another: docs/internals/spans.md, "Fetching".
#pragma once

#include <variant>

#include "storage/chunks/chunk_info.h"
#include "wire/message_buffer.h"

namespace hst::storage {

// The links to other nodes. A message may be lost, and no call here calls back.
class TransferNetwork {
 public:
  virtual void send_transfer_message(const std::string& node_name, ByteView message) = 0;
  // These keep their order, and yield to orders and commits.
  virtual void send_background_message(const std::string& node_name, ByteView message) = 0;
  virtual std::size_t get_background_backlog_size(const std::string& node_name) const = 0;

 protected:
  ~TransferNetwork() = default;
};

// Asks for a chunk that contains `index`. The answer is a ChunkRefusal, or a ChunkOffer and all ChunkParts.
struct ChunkRequest {
  static constexpr std::uint8_t kType = 9;
  std::uint64_t transfer_id = 0;
  Incarnation log;
  std::uint64_t index = 0;
  HST_WIRE_FIELDS(transfer_id, log, index)
};

struct ChunkOffer {
  static constexpr std::uint8_t kType = 10;
  std::uint64_t transfer_id = 0;
  ChunkInfo chunk;
  HST_WIRE_FIELDS(transfer_id, chunk)
};

// It also ends a transfer whose file has become unreadable.
struct ChunkRefusal {
  static constexpr std::uint8_t kType = 11;
  std::uint64_t transfer_id = 0;
  std::uint64_t next_index = 0;  // The sender has no chunk with an index from the requested one to this one.
  HST_WIRE_FIELDS(transfer_id, next_index)
};

struct ChunkPart {
  static constexpr std::uint8_t kType = 12;
  std::uint64_t transfer_id = 0;
  std::uint64_t offset = 0;
  ByteView data;
  HST_WIRE_FIELDS(transfer_id, offset, data)
};

struct ChunkCancellation {
  static constexpr std::uint8_t kType = 13;
  std::uint64_t transfer_id = 0;
  HST_WIRE_FIELDS(transfer_id)
};

// The file that the receiver has sent fails its checks.
struct ChunkRejection {
  static constexpr std::uint8_t kType = 14;
  ChunkInfo chunk;
  HST_WIRE_FIELDS(chunk)
};

using TransferMessage =
    std::variant<ChunkRequest, ChunkOffer, ChunkRefusal, ChunkPart, ChunkCancellation, ChunkRejection>;

// A fetcher has no more at a time.
inline constexpr std::size_t kMaxTransferCount = 16;

Bytes encode_transfer_message(const core::WireMessage auto& message) {
  Bytes bytes;
  core::append_tagged_message(bytes, message);
  return bytes;
}

}  // namespace hst::storage
