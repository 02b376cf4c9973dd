// The part of EventLoop that UdpDriver uses.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "hst/event_loop.h"
#include "io/datagram_batch.h"
#include "io/poller.h"
#include "io/task_list.h"
#include "io/timer_queue.h"

namespace hst {

class EventLoop::Implementation {
 public:
  Implementation();

  void run_iteration(TimePoint deadline);
  TimePoint get_next_deadline() const {
    const bool is_idle =
        tasks.is_empty() && after_send_callbacks.get_next_deadline() == kNever && !has_unsignaled_post_;
    return is_idle ? timers.get_next_deadline() : wakeup_time;
  }
  // These three are thread-safe.
  void post_callback(std::function<void()> callback, const char* work_class);
  void request_stop();
  bool take_stop_request();

  io::IterationProfiler profiler;
  io::Poller poller;
  io::TimerQueue timers;
  io::TimerQueue after_send_callbacks;  // All are due.
  io::TaskList tasks;
  io::ReceiveBatch receive_batch;
  io::SendBatch send_batch;
  std::function<void()> batch_callback;
  std::list<std::function<void()>> added_batch_callbacks;
  TimePoint wakeup_time = read_clock();

 private:
  void schedule_posted_callbacks();

  io::Descriptor interrupt_event_;
  // A callback that posts another one need not signal interrupt_event_.
  std::atomic<std::thread::id> iterating_thread_;
  bool has_unsignaled_post_ = false;
  // Also held while signalling interrupt_event_, so that the loop can be destroyed as soon as run() returns.
  std::mutex mutex_;
  bool is_stop_requested_ = false;
  std::vector<std::pair<std::function<void()>, const char*>> posted_callbacks_;
};

}  // namespace hst
