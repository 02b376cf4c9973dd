#include "io/send_thread.h"

#include <poll.h>
#include <pthread.h>

#include "base/thread.h"

namespace hst::io {

SendThread::SendThread(bool is_offload_enabled, Duration max_blocked_time)
    : max_blocked_time_(max_blocked_time),
      sender_(is_offload_enabled, /*warning_callback=*/{}),
      thread_(start_library_thread([this] { send_batches(); })) {}

SendThread::~SendThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_all();
  thread_.join();
}

void SendThread::add_datagram(const Transmit& transmit, ByteView payload,
                              const std::optional<IpAddress>& source) {
  Batch& batch = get_batch(submitted_count_);
  batch.transmits.push_back(transmit);
  batch.payloads.insert(batch.payloads.end(), payload.begin(), payload.end());
  if (source) batch.sources.emplace_back(transmit.destination, *source);
}

void SendThread::submit_batch(int descriptor) {
  Batch& batch = get_batch(submitted_count_);
  if (batch.transmits.empty()) return;
  batch.descriptor = descriptor;
  wait_for_queue(kMaxQueuedCount - 1);
  {
    const std::lock_guard lock(mutex_);
    ++submitted_count_;
  }
  condition_.notify_all();
}

void SendThread::wait_for_queue(std::size_t max_count) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return submitted_count_ - sent_count_ <= max_count; });
}

void SendThread::send_batches() {
  pthread_setname_np(pthread_self(), "hst-send");
  for (std::unique_lock lock(mutex_);;) {
    condition_.wait(lock, [&] { return !is_idle() || is_stopped_; });
    if (is_idle()) return;
    lock.unlock();
    Batch& batch = get_batch(sent_count_);
    send_batch(batch);
    batch.transmits.clear();
    batch.sources.clear();
    batch.payloads.clear();
    lock.lock();
    ++sent_count_;
    condition_.notify_all();
  }
}

void SendThread::send_batch(const Batch& batch) {
  SourceAddressTable& sources = sender_.get_source_addresses();
  for (const auto& [destination, source] : batch.sources) sources.set_source(destination, source);
  sender_.send_datagrams(batch.descriptor, {batch.transmits, batch.payloads});
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(max_blocked_time_).count();
  pollfd descriptor{.fd = batch.descriptor, .events = POLLOUT};
  while (sender_.is_blocked() && poll(&descriptor, 1, static_cast<int>(timeout_ms)) > 0)
    sender_.send_backlog(batch.descriptor);
  sender_.drop_backlog();
  for (const auto& [destination, source] : batch.sources) sources.remove_source(destination);
  error_count_ = sender_.get_error_count();
}

}  // namespace hst::io
