#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "io/datagram_sender.h"

namespace hst::io {

// Makes the system calls that send a busy loop's datagrams, in their order. One thread calls it.
class SendThread {
 public:
  // A datagram is dropped if its socket's buffer stays full for `max_blocked_time`.
  SendThread(bool is_offload_enabled, Duration max_blocked_time);
  // Sends the submitted datagrams first.
  ~SendThread();
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;

  // Copies the datagram into the open batch, which holds at most as many as a SendBatch.
  void add_datagram(const Transmit& transmit, ByteView payload, const std::optional<IpAddress>& source);
  // Waits if the thread is kMaxQueuedCount batches behind. `descriptor` must stay open until is_idle().
  void submit_batch(int descriptor);
  bool is_idle() const { return sent_count_ == submitted_count_; }
  void wait_until_idle() { wait_for_queue(0); }
  std::uint64_t get_error_count() const { return error_count_; }

 private:
  // The endpoint does not measure this queue, so it holds only about 1 ms of work.
  static constexpr std::size_t kMaxQueuedCount = 3;

  struct Batch {
    int descriptor = -1;
    std::vector<Transmit> transmits;
    std::vector<std::pair<SocketAddress, IpAddress>> sources;
    Bytes payloads;
  };

  Batch& get_batch(std::uint64_t number) { return batches_[number % batches_.size()]; }
  void wait_for_queue(std::size_t max_count);
  void send_batches();
  void send_batch(const Batch& batch);

  const Duration max_blocked_time_;
  DatagramSender sender_;  // The thread's own.
  // The thread owns those from `sent_count_` to `submitted_count_`, and the next one is open.
  std::array<Batch, kMaxQueuedCount + 1> batches_;
  std::atomic<std::uint64_t> error_count_ = 0;

  std::mutex mutex_;  // For changes of the next three.
  std::uint64_t submitted_count_ = 0;
  std::atomic<std::uint64_t> sent_count_ = 0;
  bool is_stopped_ = false;
  std::condition_variable condition_;  // At most one of the two threads waits.
  std::thread thread_;
};

}  // namespace hst::io
