#include "bench/harness/commit_queue.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

namespace hst::bench {

namespace {

// On the link and on a member's disk, it precedes each record's payload.
struct CopyHeader {
  ConnectionId connection;
  StreamOffset end_offset;
  std::uint64_t payload_size = 0;
};

// Removes the first record from `data`, and returns its payload. Returns nothing if it is incomplete.
std::optional<ByteView> take_copied_payload(ByteView& data) {
  CopyHeader header;
  if (data.size() < sizeof header) return std::nullopt;
  std::memcpy(static_cast<void*>(&header), data.data(), sizeof header);
  if (data.size() - sizeof header < header.payload_size) return std::nullopt;
  return std::exchange(data, data.subspan(sizeof header + header.payload_size))
      .subspan(sizeof header, header.payload_size);
}

}  // namespace

std::vector<ByteView> list_copied_payloads(ByteView payload) {
  std::vector<ByteView> payloads;
  while (const std::optional<ByteView> next = take_copied_payload(payload)) payloads.push_back(*next);
  return payloads;
}

CommitQueue::CommitQueue(Implementation implementation, EventLoop& loop, const ClusterConfig& cluster,
                         const ClusterNode& node)
    : commit_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!cluster.settings.is_log_enabled) return;
  const auto index = std::ranges::find(cluster.nodes, node.name, &ClusterNode::name) - cluster.nodes.begin();
  for (std::size_t distance = 1; distance < count_log_copies(implementation, cluster); ++distance) {
    members_.emplace_back(implementation, TransportConfig{loop, cluster},
                          cluster.nodes[(index + distance) % cluster.nodes.size()].peer_address,
                          PeerMessage{PeerMessage::Type::kReplicate});
  }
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
  if (!members_.empty()) {
    const CopyHeader header{record.connection, record.end_offset, record.payload.size()};
    const auto* header_bytes = reinterpret_cast<const std::uint8_t*>(&header);
    open_copy_.insert(open_copy_.end(), header_bytes, header_bytes + sizeof header);
    open_copy_.insert(open_copy_.end(), record.payload.begin(), record.payload.end());
  }
  return open_batch_number_;
}

std::size_t CommitQueue::append_copies(Stream* const& stream, ByteView data) {
  ByteView remainder = data;
  while (take_copied_payload(remainder)) continue;
  const std::size_t size = data.size() - remainder.size();
  if (size == 0) return 0;
  const StreamOffset begin_offset = std::exchange(copy_offset_, copy_offset_ + size);
  log_->append_record({kCopyConnection, Epoch{1}, begin_offset, copy_offset_, data.first(size)});
  pending_copies_.push_back({log_->submit_batch(), &stream, size});
  return size;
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
    send_open_batch();
    if (std::exchange(has_unsubmitted_records_, false)) last_position_ = log_->submit_batch();
    open_batch_.position = last_position_;
    submitted_batches_.push_back(std::exchange(open_batch_, std::exchange(spare_batch_, {})));
    ++open_batch_number_;
  }
  for (ServerLink& member : members_) member.flush_output();
  const std::uint64_t committed_position = log_->poll_committed_position();
  acknowledge_copies(committed_position);
  while (!submitted_batches_.empty() && has_majority(submitted_batches_.front(), committed_position)) {
    release_batch(submitted_batches_.front());
    spare_batch_ = std::move(submitted_batches_.front());
    submitted_batches_.pop_front();
  }
}

void CommitQueue::send_open_batch() {
  sent_size_ += open_copy_.size();
  open_batch_.sent_size = sent_size_;
  if (open_copy_.empty()) return;
  for (ServerLink& member : members_) member.send_data(open_copy_);
  open_copy_.clear();
}

// Consecutive copies from one server share an acknowledgement.
void CommitQueue::acknowledge_copies(std::uint64_t committed_position) {
  const auto has_committed_copy = [&] {
    return !pending_copies_.empty() && pending_copies_.front().position <= committed_position;
  };
  while (has_committed_copy()) {
    Stream* const* stream = pending_copies_.front().stream;
    std::uint64_t size = 0;
    for (; has_committed_copy() && pending_copies_.front().stream == stream; pending_copies_.pop_front())
      size += pending_copies_.front().size;
    if (*stream != nullptr) ServerLink::send_acknowledgement(**stream, size);
  }
}

bool CommitQueue::has_majority(const Batch& batch, std::uint64_t committed_position) const {
  std::size_t copy_count = batch.position <= committed_position ? 1 : 0;
  for (const ServerLink& member : members_)
    copy_count += member.get_acknowledged_size() >= batch.sent_size ? 1 : 0;
  return 2 * copy_count > members_.size() + 1;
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
