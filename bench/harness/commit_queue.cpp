#include "bench/harness/commit_queue.h"

#include <sys/eventfd.h>

#include <utility>

namespace hst::bench {

CommitQueue::CommitQueue(EventLoop& loop, const ClusterConfig& cluster, const ClusterNode& node)
    : commit_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!cluster.settings.is_log_enabled) return;
  log_.emplace(node.log_directory, DeliveryLogConfig{.segment_size = cluster.settings.log_segment_size});
  const int descriptor = commit_event_.get();
  log_->set_commit_callback([descriptor] { eventfd_write(descriptor, 1); });
  loop.watch_descriptor(descriptor, {.is_readable = true}, [descriptor](Readiness) {
    eventfd_t commit_count = 0;
    eventfd_read(descriptor, &commit_count);
  });
}

std::uint64_t CommitQueue::append_record(const DeliveryRecord& record) {
  log_->append_record(record);
  has_unsubmitted_records_ = true;
  return open_batch_number_;
}

void CommitQueue::queue_output(Stream* const& stream) {
  auto& ends = open_batch_.output_ends;
  const std::size_t end = open_batch_.output.size();
  if (end > (ends.empty() ? 0 : ends.back().second)) ends.emplace_back(&stream, end);
}

void CommitQueue::run_after_commit(std::uint64_t batch_number, std::function<void()> callback) {
  const std::uint64_t age = open_batch_number_ - batch_number;
  if (age > submitted_batches_.size()) return callback();
  Batch& batch = age == 0 ? open_batch_ : submitted_batches_[submitted_batches_.size() - age];
  batch.callbacks.push_back(std::move(callback));
}

void CommitQueue::commit_output() {
  if (!log_) return release_batch(open_batch_);
  if (has_unsubmitted_records_ || !open_batch_.output.empty()) {
    open_batch_.position = std::exchange(has_unsubmitted_records_, false) ? log_->submit_batch() : 0;
    submitted_batches_.push_back(std::exchange(open_batch_, std::exchange(spare_batch_, {})));
    ++open_batch_number_;
  }
  const std::uint64_t committed_position = log_->poll_committed_position();
  while (!submitted_batches_.empty() && submitted_batches_.front().position <= committed_position) {
    release_batch(submitted_batches_.front());
    spare_batch_ = std::move(submitted_batches_.front());
    submitted_batches_.pop_front();
  }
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
