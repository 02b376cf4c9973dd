#pragma once

#include <deque>
#include <map>

#include "log_repair/chunk_transfer.h"
#include "storage/chunks/chunk_store.h"

namespace hst::storage {

// Sends chunk files to the nodes that ask for them. It reads ahead only as far as their links take the parts.
class ChunkSender {
 public:
  ChunkSender(ChunkStore& store, TransferNetwork& network) : store_(store), network_(network) {}

  void handle_message(const std::string& node_name, const ChunkRequest& request);
  void handle_message(const std::string& node_name, const ChunkCancellation& cancellation);
  void handle_message(const std::string& node_name, const ChunkRejection& rejection);
  // Call it after a read has finished or a backlog has shrunk. It is cheap without transfers.
  void send_parts();
  std::uint64_t get_sent_size() const { return sent_size_; }

 private:
  struct Transfer {
    std::uint64_t id = 0;
    ChunkInfo chunk;
    std::uint64_t read_offset = 0;
    std::uint64_t send_offset = 0;
    std::deque<std::future<Bytes>> reads;
  };
  using TransferQueue = std::deque<Transfer>;

  void send_read_parts(const std::string& node_name, TransferQueue& transfers);
  void start_reads(const std::string& node_name, TransferQueue& transfers);

  ChunkStore& store_;
  TransferNetwork& network_;
  std::map<std::string, TransferQueue> transfers_;  // By requester.
  std::uint64_t sent_size_ = 0;
};

}  // namespace hst::storage
