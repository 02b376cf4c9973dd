#include "log_repair/chunk_sender.h"

#include <algorithm>

namespace hst::storage {
namespace {

// The event loop copies a part in about 20 microseconds.
constexpr std::size_t kPartSize = std::size_t{128} << 10;
// For each requester: the reads in progress and the link's backlog. It lasts 2 ms at 1 GB/s.
constexpr std::size_t kMaxReadAheadSize = std::size_t{2} << 20;

}  // namespace

void ChunkSender::handle_message(const std::string& node_name, const ChunkRequest& request) {
  const std::optional<ChunkInfo> chunk = store_.get_catalog().find_chunk(request.log, request.index);
  if (!chunk) {
    IndexSet later_indexes = store_.get_catalog().get_indexes(request.log);
    later_indexes.erase({0, request.index});
    const ChunkRefusal refusal{request.transfer_id,
                               later_indexes.empty() ? UINT64_MAX : later_indexes.front().begin};
    return network_.send_transfer_message(node_name, encode_transfer_message(refusal));
  }
  TransferQueue& transfers = transfers_[node_name];
  // The requester has abandoned the oldest one, and its cancellation was lost.
  if (transfers.size() == kMaxTransferCount) transfers.pop_front();
  transfers.push_back({request.transfer_id, *chunk});
  network_.send_transfer_message(node_name, encode_transfer_message(ChunkOffer{request.transfer_id, *chunk}));
}

void ChunkSender::handle_message(const std::string& node_name, const ChunkCancellation& cancellation) {
  if (const auto entry = transfers_.find(node_name); entry != transfers_.end())
    std::erase_if(entry->second,
                  [&](const Transfer& transfer) { return transfer.id == cancellation.transfer_id; });
}

void ChunkSender::handle_message(const std::string&, const ChunkRejection& rejection) {
  if (store_.get_catalog().contains(rejection.chunk)) store_.verify_chunk(rejection.chunk);
}

void ChunkSender::send_parts() {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    send_read_parts(entry->first, entry->second);
    start_reads(entry->first, entry->second);
    entry = entry->second.empty() ? transfers_.erase(entry) : std::next(entry);
  }
}

void ChunkSender::send_read_parts(const std::string& node_name, TransferQueue& transfers) {
  while (!transfers.empty() && !transfers.front().reads.empty() &&
         is_ready(transfers.front().reads.front())) {
    Transfer& transfer = transfers.front();
    const Bytes data = transfer.reads.front().get();
    transfer.reads.pop_front();
    network_.send_background_message(
        node_name, data.empty()
                       ? encode_transfer_message(ChunkRefusal{transfer.id, transfer.chunk.range.end})
                       : encode_transfer_message(ChunkPart{transfer.id, transfer.send_offset, data}));
    transfer.send_offset += data.size();
    sent_size_ += data.size();
    if (data.empty() || transfer.send_offset >= transfer.chunk.file_size) transfers.pop_front();
  }
}

void ChunkSender::start_reads(const std::string& node_name, TransferQueue& transfers) {
  std::uint64_t size = network_.get_background_backlog_size(node_name);
  for (Transfer& transfer : transfers) {
    size += transfer.read_offset - transfer.send_offset;
    while (size < kMaxReadAheadSize && transfer.read_offset < transfer.chunk.file_size) {
      const std::uint64_t read_size =
          std::min<std::uint64_t>(kPartSize, transfer.chunk.file_size - transfer.read_offset);
      transfer.reads.push_back(store_.start_file_read(transfer.chunk, transfer.read_offset, read_size));
      transfer.read_offset += read_size;
      size += read_size;
    }
  }
}

}  // namespace hst::storage
