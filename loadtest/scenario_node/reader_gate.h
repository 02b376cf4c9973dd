#pragma once

#include "hst/runtime.h"
#include "loadtest/scenario_node/timer_set.h"

namespace hst::scenario_node {

// Pauses a node's application while its transport keeps running. A gateway's sessions then read no order, and
// an admission node authenticates no logon.
class ReaderGate final : public Authenticator {
 public:
  explicit ReaderGate(Runtime& runtime) : runtime_(runtime), timers_(runtime.get_loop()) {}

  // `resume_callback` runs at `end_time`, even if a longer pause continues.
  void pause_until(TimePoint end_time, std::function<void()> resume_callback) {
    end_time_ = std::max(end_time_, end_time);
    timers_.add_timer(end_time, std::move(resume_callback));
  }
  bool is_paused() const { return runtime_.get_loop().get_time() < end_time_; }

  void authenticate_logon(const AuthenticationRequest& request, Callback callback) override {
    if (!is_paused())
      return runtime_.get_token_authenticator().authenticate_logon(request, std::move(callback));
    timers_.add_timer(end_time_, [this, request, callback = std::move(callback)] {
      authenticate_logon(request, callback);
    });
  }

 private:
  Runtime& runtime_;
  TimePoint end_time_;
  TimerSet timers_;
};

}  // namespace hst::scenario_node
