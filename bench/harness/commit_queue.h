#pragma once

#include <deque>
#include <optional>

#include "bench/transports/transport.h"
#include "hst/delivery_log.h"

namespace hst::bench {

// Holds a peer server's output until the log records before it are committed.
class CommitQueue {
 public:
  CommitQueue(const ClusterConfig& cluster, const ClusterNode& node);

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
    std::uint64_t number = 1;
    Bytes output;
    std::vector<std::pair<Stream* const*, std::size_t>> output_ends;  // Each stream's end offset in `output`.
    std::vector<std::function<void()>> callbacks;
  };

  static void release_batch(Batch& batch);

  std::optional<DeliveryLog> log_;
  Batch open_batch_;
};

}  // namespace hst::bench
