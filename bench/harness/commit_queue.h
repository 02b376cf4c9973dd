#pragma once

#include <deque>
#include <optional>

#include "bench/harness/server_link.h"
#include "hst/delivery_log.h"
#include "support/files.h"

namespace hst::bench {

// The connection of the records with which a member stores other servers' batches.
inline constexpr ConnectionId kCopyConnection{UINT64_MAX};

// Returns the payloads of the original records in the `payload` of such a record.
std::vector<ByteView> list_copied_payloads(ByteView payload);

// Holds a peer server's output until the log records before it are committed, which is when a majority of
// the copies has synced them. Like an Endpoint, it submits one batch in each loop iteration and never waits
// for the disk. The members never change, and a failure ends the measurement.
class CommitQueue {
 public:
  CommitQueue(Implementation implementation, EventLoop& loop, const ClusterConfig& cluster,
              const ClusterNode& node);

  bool has_log() const { return log_.has_value(); }
  // Returns the number of the record's batch.
  std::uint64_t append_record(const DeliveryRecord& record);
  // Stores the whole records at the start of `data`, which come from another server's CommitQueue, and
  // acknowledges them on `stream` once they are synced here. Returns their size.
  std::size_t append_copies(Stream* const& stream, ByteView data);
  // The caller appends messages, and then calls queue_output().
  Bytes& get_output() { return open_batch_.output; }
  // `stream` is read when the output is sent, and is null if the connection has closed by then.
  void queue_output(Stream* const& stream);
  // Runs `callback` at once if the batch is committed.
  void run_after_commit(std::uint64_t batch_number, std::function<void()> callback);
  // Submits the open batch, and sends the output of every committed one.
  void commit_output();

 private:
  struct Batch {
    std::uint64_t position = 0;   // The log's committed position that includes it.
    std::uint64_t sent_size = 0;  // The bytes that each member has been sent, up to its end.
    Bytes output;
    std::vector<std::pair<Stream* const*, std::size_t>> output_ends;  // Each stream's end offset in `output`.
    std::vector<std::function<void()>> callbacks;
  };

  struct PendingCopy {
    std::uint64_t position = 0;
    Stream* const* stream = nullptr;
    std::size_t size = 0;
  };

  void send_open_batch();
  void acknowledge_copies(std::uint64_t committed_position);
  bool has_majority(const Batch& batch, std::uint64_t committed_position) const;
  static void release_batch(Batch& batch);

  std::deque<ServerLink> members_;
  Bytes open_copy_;  // The open batch, as the members get it.
  std::uint64_t sent_size_ = 0;
  std::uint64_t last_position_ = 0;  // Of the last batch that had records.
  StreamOffset copy_offset_;
  std::deque<PendingCopy> pending_copies_;
  OwnedDescriptor commit_event_;
  std::optional<DeliveryLog> log_;
  std::deque<Batch> submitted_batches_;  // Their numbers end before `open_batch_number_`.
  Batch open_batch_;
  Batch spare_batch_;  // Empty, and kept for its capacity.
  std::uint64_t open_batch_number_ = 1;
  bool has_unsubmitted_records_ = false;
};

}  // namespace hst::bench
