#include "hst/event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "io/loop_implementation.h"

namespace hst {
namespace {

// An epoll timeout does not advance while the machine is suspended. This limits how late the deadlines that
// expired during a suspension are applied.
constexpr Duration kMaxWait = std::chrono::seconds{1};

}  // namespace

TimePoint read_clock() {
  timespec time;
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}};
}

EventLoop::Implementation::Implementation()
    : interrupt_event_(io::check_result(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd")) {
  poller.watch_descriptor(
      interrupt_event_.get(), {.is_readable = true},
      [this](Readiness) {
        eventfd_t interrupt_count = 0;
        eventfd_read(interrupt_event_.get(), &interrupt_count);
        schedule_posted_callbacks();
      },
      "schedule_posted_callbacks");
}

void EventLoop::Implementation::run_iteration(TimePoint deadline) {
  iterating_thread_ = std::this_thread::get_id();
  const absl::Cleanup end_iteration = [this] { iterating_thread_ = std::thread::id{}; };
  const TimePoint now = read_clock();
  const TimePoint wait_end = std::min(deadline, get_next_deadline());
  poller.poll_descriptors(std::clamp(wait_end, now, now + kMaxWait) - now, wakeup_time, profiler);
  if (has_unsignaled_post_) schedule_posted_callbacks();
  // A long iteration makes more timers due in the next, so they must not outnumber the descriptors.
  timers.run_due_timers(wakeup_time, poller.has_backlog() ? io::Poller::kMaxReadyCount : SIZE_MAX, profiler);
  tasks.dispatch_events();
  profiler.finish_work("event_handlers");
  if (batch_callback) batch_callback();
  for (const std::function<void()>& callback : added_batch_callbacks) callback();
  profiler.finish_work("batch_callbacks");
  tasks.send_datagrams();
  profiler.finish_work("send_datagrams");
  after_send_callbacks.run_due_timers(wakeup_time, SIZE_MAX, profiler);
  profiler.finish_iteration();
}

void EventLoop::Implementation::post_callback(std::function<void()> callback, const char* work_class) {
  const std::lock_guard lock(mutex_);
  posted_callbacks_.emplace_back(std::move(callback), work_class);
  if (iterating_thread_ == std::this_thread::get_id()) {
    has_unsignaled_post_ = true;
  } else if (posted_callbacks_.size() == 1) {
    eventfd_write(interrupt_event_.get(), 1);
  }
}

void EventLoop::Implementation::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  eventfd_write(interrupt_event_.get(), 1);
}

bool EventLoop::Implementation::take_stop_request() {
  const std::lock_guard lock(mutex_);
  return std::exchange(is_stop_requested_, false);
}

void EventLoop::Implementation::schedule_posted_callbacks() {
  has_unsignaled_post_ = false;
  const std::lock_guard lock(mutex_);
  // As due timers they run in order in this iteration, and an exception from one does not discard the others.
  for (auto& [callback, work_class] : posted_callbacks_)
    timers.add_timer(wakeup_time, std::move(callback), work_class);
  posted_callbacks_.clear();
}

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() {
  while (!implementation_->take_stop_request()) run_once(kNever);
}

void EventLoop::run_once(TimePoint deadline) { implementation_->run_iteration(deadline); }

void EventLoop::stop() { implementation_->request_stop(); }

void EventLoop::post(std::function<void()> callback, const char* work_class) {
  implementation_->post_callback(std::move(callback), work_class);
}

void EventLoop::post_after_sending(std::function<void()> callback, const char* work_class) {
  implementation_->after_send_callbacks.add_timer(get_time(), std::move(callback), work_class);
}

void EventLoop::set_busy_poll_duration(Duration duration) {
  implementation_->poller.set_busy_poll_duration(duration);
}

int EventLoop::get_descriptor() const { return implementation_->poller.get_descriptor(); }

TimePoint EventLoop::get_next_deadline() const { return implementation_->get_next_deadline(); }

TimePoint EventLoop::get_time() const { return implementation_->wakeup_time; }

TimerId EventLoop::add_timer(TimePoint deadline, std::function<void()> callback, const char* work_class) {
  return implementation_->timers.add_timer(deadline, std::move(callback), work_class);
}

void EventLoop::cancel_timer(TimerId timer) { implementation_->timers.remove_timer(timer); }

void EventLoop::watch_descriptor(int descriptor, Readiness interest, std::function<void(Readiness)> callback,
                                 const char* work_class) {
  implementation_->poller.watch_descriptor(descriptor, interest, std::move(callback), work_class);
}

void EventLoop::unwatch_descriptor(int descriptor) { implementation_->poller.unwatch_descriptor(descriptor); }

void EventLoop::add_batch_callback(std::function<void()> callback) {
  implementation_->added_batch_callbacks.push_back(std::move(callback));
}

void EventLoop::set_iteration_callback(std::function<void(const IterationProfile&)> callback) {
  implementation_->profiler.set_callback(std::move(callback));
}

void EventLoop::set_batch_callback(std::function<void()> callback) {
  implementation_->batch_callback = std::move(callback);
}

}  // namespace hst
