#pragma once

#include <deque>

#include "apps/node/applications.h"
#include "apps/node/budget_watchdog.h"
#include "apps/node/read_limiter.h"
#include "apps/node/recorder.h"
#include "apps/node/role.h"
#include "apps/node/timer.h"

namespace hst::node {

// Runs the application in turns of bounded size, so that a bulk connection does not delay the others.
class Gateway final : public Role {
 public:
  Gateway(const Context& context, Recorder& recorder);

  void start_session(Session& session) override;
  void serve_session(Session& session) override;
  void pause_reading(TimePoint end_time) override { limiter_.pause_until(end_time); }
  void release_buffer() override { output_ = Bytes{}; }

 private:
  void run_turn(Session& session, std::uint64_t max_order_count);
  void handle_exhausted_input(Session& session, std::size_t unread_size);
  void reject_order(Session& session, std::string_view reason);
  void queue_runnable(Session& session);
  void queue_throttled(Session& session);
  void schedule_throttled_turns();
  void run_queued_turns();
  Duration draw_report_interval(const Session& session);
  void schedule_report(Session& session, TimePoint due_time);
  void send_due_reports(Session& session);

  Context context_;
  Recorder& recorder_;
  ReadLimiter limiter_;
  BudgetWatchdog watchdog_{context_};
  std::deque<ConnectionHandle> runnable_;   // Sessions that continue in the next loop iteration.
  std::deque<ConnectionHandle> throttled_;  // Sessions that wait for the limiter.
  Timer queue_timer_;
  Bytes output_;
};

}  // namespace hst::node
