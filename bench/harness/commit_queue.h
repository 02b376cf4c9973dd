#pragma once

#include <deque>
#include <optional>

#include "bench/transports/transport.h"
#include "hst/delivery_log.h"
#include "support/files.h"

namespace hst::bench {

// Holds a peer server's output until the log records before it are committed. Like an Endpoint, it submits
// one batch in each loop iteration and never waits for the disk.
class CommitQueue {
 public:
  CommitQueue(EventLoop& loop, const ClusterConfig& cluster, const ClusterNode& node);

  bool has_log() const { return log_.has_value(); }
  // Returns the number of the record's batch.
  std::uint64_t append_record(const DeliveryRecord& record);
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
    std::uint64_t position = 0;  // The log's committed position that includes it.
    Bytes output;
    std::vector<std::pair<Stream* const*, std::size_t>> output_ends;  // Each stream's end offset in `output`.
    std::vector<std::function<void()>> callbacks;
  };

  static void release_batch(Batch& batch);

  OwnedDescriptor commit_event_;
  std::optional<DeliveryLog> log_;
  std::deque<Batch> submitted_batches_;  // Their numbers end before `open_batch_number_`.
  Batch open_batch_;
  Batch spare_batch_;  // Empty, and kept for its capacity.
  std::uint64_t open_batch_number_ = 1;
  bool has_unsubmitted_records_ = false;
};

}  // namespace hst::bench
