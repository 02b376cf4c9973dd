#include "sim/simulator/application.h"

#include <utility>

#include "sim/simulator/random_caller.h"

namespace hst::sim {

TimePoint Application::draw_time(Duration max_delay) {
  return scheduler_.get_time() + scheduler_.get_random().draw_duration(max_delay);
}

void Application::schedule_action(ConnectionHandle handle, TimePoint time, Action action) {
  process_.schedule_task(time, [this, handle, action = std::move(action)] {
    if (const HandleState* state = monitor_.find_state(handle)) action(*state);
  });
}

void Application::open_connection(ConnectionHistory& history, const HandoffTarget& server) {
  write_stream(*monitor_.find_state(monitor_.connect(history, server)));
}

void Application::cancel_handoff(const ConnectionHistory& history) {
  SIM_TRACE(scheduler_, process_.get_host().get_name(), "connection {}: cancel_handoff", history.get_index());
  for (const auto& [handle, state] : monitor_.get_states()) {
    if (state.history == &history) get_endpoint().cancel_handoff(handle);
  }
}

void Application::abort_connection(const ConnectionHistory& history) {
  for (const auto& [handle, state] : monitor_.get_states()) {
    if (state.history == &history) monitor_.abort(handle);
  }
}

void Application::end_stream_early(ConnectionHistory& history) {
  for (const auto& [handle, state] : monitor_.get_states()) {
    if (state.history != &history) continue;
    history.clear_end_time(state.side);
    write_stream(state);
  }
}

void Application::make_random_calls() {
  RandomCaller(process_, monitor_).make_calls();
  for (const auto& [handle, state] : monitor_.get_states()) {
    schedule_acknowledgement(state);
    if (state.history && state.history->get_workload(state.side).is_replying) write_stream(state);
  }
}

void Application::handle_event(const Event& event) {
  const auto* resolved = std::get_if<FinalOffsetResolved>(&event.details);
  if (resolved && resolved->resume_state) {
    schedule_resume(*monitor_.get_states().at(event.handle).history, resolved->resume_state);
  }
  monitor_.record_event(event);
  if (scheduler_.get_random().draw_bool(config_.random_call_probability)) make_random_calls();
  if (const HandleState* state = monitor_.find_state(event.handle)) {
    dispatch_event(*state, event.details);
  } else {
    timers_.erase(event.handle);
  }
}

void Application::dispatch_event(const HandleState& state, const Event::Details& details) {
  std::visit(
      Overloaded{[&](const Readable&) {
                   schedule_read(state);
                   if (get_endpoint().is_peer_finished(state.handle)) write_stream(state);
                 },
                 [&](const Writable&) { write_stream(state); }, [&](const Accepted&) { write_stream(state); },
                 [&](const HandoffOffered&) {
                   schedule_action(state.handle, draw_time(state.is_resume ? 1ms : config_.max_offer_delay),
                                   std::bind_front(&Application::answer_offer, this));
                 },
                 [&](const HandoffActivated&) { write_stream(state); },
                 [&](const FreezeRequested& request) { handle_freeze_request(state, request.epoch); },
                 [&](const HandoffFinished&) {
                   if (state.side == Side::kServer) write_stream(state);
                 },
                 [](const auto&) {}},
      details);
}

void Application::run_due_work() {
  monitor_.verify_handles();
  Random& random = scheduler_.get_random();
  for (const ConnectionHandle handle : monitor_.get_batch_handles()) {
    const HandleState* state = monitor_.find_state(handle);
    if (!state || !state->is_resumable || state->is_state_current) continue;
    const bool is_checkpoint = get_endpoint().is_checkpoint_due(handle);
    monitor_.record_state(handle, is_checkpoint,
                          random.draw_integer(0, is_checkpoint ? config_.max_state_size : 16));
  }
}

void Application::answer_offer(const HandleState& state) {
  // The offer may have expired meanwhile, so any status is valid.
  if (!state.is_resume && scheduler_.get_random().draw_bool(config_.refusal_probability)) {
    get_endpoint().refuse_handoff(state.handle, "refused by the model application");
  } else {
    get_endpoint().accept_handoff(state.handle);
  }
}

// The attempt may have ended by the time of freeze(), and another one may be waiting for it.
void Application::handle_freeze_request(const HandleState& state, Epoch epoch) {
  const SideWorkload& workload = state.history->get_workload(Side::kServer);
  if (workload.flushes_before_freeze && state.is_writable() && !state.is_superseded()) {
    StreamWorker{monitor_, state}.write_up_to(workload.total_size);
  }
  schedule_action(state.handle, draw_time(config_.max_freeze_delay),
                  [this, epoch](const HandleState& source) { freeze_connection(source, epoch); });
}

// Also calls freeze() while consumed bytes are unacknowledged, which must fail.
void Application::freeze_connection(const HandleState& state, Epoch epoch) {
  const std::size_t state_size = scheduler_.get_random().draw_integer(0, config_.max_state_size);
  if (monitor_.freeze(state.handle, epoch, state_size) != Status::kOk && epoch == state.attempt_epoch) {
    timers_[state.handle].failed_freeze_epoch = epoch;
  }
}

void Application::schedule_resume(ConnectionHistory& history,
                                  std::shared_ptr<const ResumeState> resume_state) {
  if (history.is_ended_by(Side::kClient)) return;
  ++pending_resume_count_;
  const Duration retry_delay = history.get_stream(Side::kClient).closed->retry_delay;
  process_.schedule_task(draw_time(config_.max_resume_delay) + retry_delay,
                         [this, &history, resume_state = std::move(resume_state)] {
                           --pending_resume_count_;
                           write_stream(*monitor_.find_state(monitor_.resume(history, *resume_state)));
                         });
}

void Application::write_stream(const HandleState& state) {
  if (!state.is_writable()) return;
  const TimePoint time = StreamWorker{monitor_, state}.write_due_bytes(scheduler_.get_time());
  if (time >= timers_[state.handle].write_time) return;
  timers_[state.handle].write_time = time;
  schedule_action(state.handle, time, [this, time](const HandleState& writer) {
    if (timers_[writer.handle].write_time != time) return;
    timers_[writer.handle].write_time = kNever;
    write_stream(writer);
  });
}

void Application::schedule_read(const HandleState& state) {
  if (timers_[state.handle].is_read_scheduled || StreamWorker{monitor_, state}.get_read_size() == 0) return;
  timers_[state.handle].is_read_scheduled = true;
  const SideWorkload& workload = state.history->get_workload(state.side);
  schedule_action(state.handle, std::max(workload.read_start_time, draw_time(workload.max_read_delay)),
                  std::bind_front(&Application::read_stream, this));
}

// The replies precede the commit and any deferred acknowledgement.
void Application::read_stream(const HandleState& state) {
  timers_[state.handle].is_read_scheduled = false;
  const std::size_t size = StreamWorker{monitor_, state}.get_read_size();
  if (size == 0) return;
  monitor_.consume(state.handle, size);
  if (state.history->get_workload(state.side).is_replying) write_stream(state);
  schedule_acknowledgement(state);
  schedule_read(state);
}

void Application::schedule_acknowledgement(const HandleState& state) {
  if (!state.unacknowledged_end_offset ||
      std::exchange(timers_[state.handle].is_acknowledgement_scheduled, true))
    return;
  schedule_action(state.handle, draw_time(config_.max_acknowledge_delay),
                  std::bind_front(&Application::acknowledge_stream, this));
}

void Application::acknowledge_stream(const HandleState& state) {
  Timers& timers = timers_[state.handle];
  timers.is_acknowledgement_scheduled = false;
  if (state.unacknowledged_end_offset) monitor_.acknowledge(state.handle, *state.unacknowledged_end_offset);
  if (const auto epoch = std::exchange(timers.failed_freeze_epoch, {})) freeze_connection(state, *epoch);
}

}  // namespace hst::sim
