#include "bench/harness/commit_queue.h"

namespace hst::bench {

CommitQueue::CommitQueue(const ClusterConfig& cluster, const ClusterNode& node) {
  if (!cluster.settings.is_log_enabled) return;
  log_.emplace(node.log_directory, DeliveryLogConfig{.segment_size = cluster.settings.log_segment_size});
}

std::uint64_t CommitQueue::append_record(const DeliveryRecord& record) {
  log_->append_record(record);
  return open_batch_.number;
}

void CommitQueue::queue_output(Stream* const& stream) {
  auto& ends = open_batch_.output_ends;
  const std::size_t end = open_batch_.output.size();
  if (end > (ends.empty() ? 0 : ends.back().second)) ends.emplace_back(&stream, end);
}

void CommitQueue::run_after_commit(std::uint64_t batch_number, std::function<void()> callback) {
  if (batch_number < open_batch_.number) return callback();
  open_batch_.callbacks.push_back(std::move(callback));
}

void CommitQueue::commit_output() {
  if (log_) log_->flush_records();
  release_batch(open_batch_);
  ++open_batch_.number;
}

void CommitQueue::release_batch(Batch& batch) {
  for (const std::function<void()>& callback : batch.callbacks) callback();
  std::size_t begin = 0;
  for (const auto& [stream, end] : batch.output_ends) {
    if (*stream != nullptr) (*stream)->send_data(ByteView{batch.output}.subspan(begin, end - begin));
    begin = end;
  }
  batch.callbacks.clear();
  batch.output.clear();
  batch.output_ends.clear();
}

}  // namespace hst::bench
