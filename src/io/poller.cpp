#include "io/poller.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>

namespace hst::io {
namespace {

// The kernel's default slack of 50 us would delay pacing and retransmission on sub-millisecond paths.
void minimize_timer_slack() {
  thread_local bool is_minimized = false;
  if (!std::exchange(is_minimized, true)) prctl(PR_SET_TIMERSLACK, 1UL);
}

// It is larger in a child than in its parent. Unlike getpid(), it costs no system call.
unsigned get_fork_depth() {
  static unsigned depth = 0;
  [[maybe_unused]] static const int kRegistration = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  return depth;
}

}  // namespace

Poller::Poller()
    : epoll_(check_result(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")),
      fork_depth_(get_fork_depth()) {}

void Poller::watch_descriptor(int descriptor, Readiness interest, Callback callback, const char* work_class) {
  if (descriptor < 0) throw_system_error(EBADF, fmt::format("watch descriptor {}", descriptor));
  const auto index = static_cast<std::uint32_t>(descriptor);
  if (index >= watches_.size()) watches_.resize(index + 1);
  Watch& watch = watches_[index];
  epoll_event event{.data = {.u64 = std::uint64_t{watch.generation} << 32 | index}};
  if (interest.is_readable) event.events |= EPOLLIN;
  if (interest.is_writable) event.events |= EPOLLOUT;
  if (epoll_ctl(epoll_.get(), watch.callback ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor, &event) != 0) {
    const int error = errno;
    throw_system_error(error, fmt::format("watch descriptor {}", descriptor));
  }
  fork_depth_ = get_fork_depth();
  watch.interest = interest;
  watch.work_class = work_class;
  watch.callback = std::make_shared<Callback>(std::move(callback));
}

void Poller::unwatch_descriptor(int descriptor) {
  const auto index = static_cast<std::size_t>(descriptor);
  if (index >= watches_.size() || !watches_[index].callback) return;
  if (fork_depth_ == get_fork_depth()) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  ++watches_[index].generation;
  watches_[index].callback.reset();
}

int Poller::wait_for_events(epoll_event* events, Duration timeout) const {
  const auto take_events = [&] { return epoll_wait(epoll_.get(), events, kMaxReadyCount, 0); };
  if (busy_poll_duration_ > Duration::zero()) {
    const TimePoint start_time = read_clock();
    Duration elapsed{};
    for (; elapsed < std::min(timeout, busy_poll_duration_); elapsed = read_clock() - start_time) {
      if (const int ready_count = take_events()) return ready_count;
      sched_yield();  // The threads that issue and complete a disk write may share this core.
    }
    timeout -= std::min(elapsed, timeout);
  }
  constexpr std::chrono::seconds kSecond{1};
  const timespec relative_timeout{.tv_sec = timeout / kSecond, .tv_nsec = (timeout % kSecond).count()};
  const int ready_count = epoll_pwait2(epoll_.get(), events, kMaxReadyCount, &relative_timeout, nullptr);
  // An io_uring completion interrupts the wait, and only then makes its ring readable.
  return ready_count < 0 && errno == EINTR ? take_events() : ready_count;
}

void Poller::poll_descriptors(Duration timeout, TimePoint& wakeup_time, IterationProfiler& profiler) {
  minimize_timer_slack();
  fork_depth_ = get_fork_depth();
  epoll_event events[kMaxReadyCount];
  const int ready_count = wait_for_events(events, timeout);
  if (ready_count < 0 && errno != EINTR) throw_system_error(errno, "call epoll_pwait2 (Linux 5.11 or later)");
  wakeup_time = read_clock();
  profiler.start_iteration(wakeup_time);
  has_backlog_ = ready_count == kMaxReadyCount;

  for (int index = 0; index < ready_count; ++index) {
    const epoll_event& event = events[index];
    // The copy keeps the callback alive while it runs.
    const Watch watch = watches_[static_cast<std::uint32_t>(event.data.u64)];
    if (watch.generation != event.data.u64 >> 32) continue;
    const bool has_error = event.events & (EPOLLERR | EPOLLHUP);
    const Readiness readiness{
        .is_readable = has_error || (watch.interest.is_readable && event.events & EPOLLIN),
        .is_writable = watch.interest.is_writable && (has_error || event.events & EPOLLOUT)};
    if (readiness.is_readable || readiness.is_writable) (*watch.callback)(readiness);
    profiler.finish_work(watch.work_class);
  }
}

}  // namespace hst::io
