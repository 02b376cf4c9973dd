#include "sim/simulator/application.h"

#include <utility>

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// Seeded runs have fewer sessions in a process, so all are verified at every step. Larger runs rotate.
constexpr std::size_t kMaxFullyVerifiedSessionCount = 32;

}  // namespace

TimePoint Application::draw_time(Duration max_delay) {
  return environment_.scheduler.get_time() + environment_.scheduler.get_random().draw_duration(max_delay);
}

StreamWorker Application::get_worker(const Session& session) const {
  return {process_.endpoint, session.handle, *session.history, session.side};
}

template <typename Action>
void Application::schedule_action(const Session& session, TimePoint time, Action action) {
  process_.schedule_task(time, [this, handle = session.handle, action] {
    if (const auto entry = sessions_.find(handle); entry != sessions_.end()) action(entry->second);
  });
}

void Application::open_connection(ConnectionHistory& history, const HandoffTarget& server) {
  const ConnectionHandle handle = process_.endpoint.connect(server.public_address, server.name);
  const auto [entry, is_new] = sessions_.emplace(
      handle, Session{handle, Side::kClient, EventContract(EventContract::Phase::kConnecting), &history,
                      Phase::kActive});
  SIM_REQUIRE(is_new, "API: connect() returned the handle {}, which is in use", handle.get_value());
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: connect to {}", history.get_index(),
            server.name);
  unidentified_handles_.push_back(handle);
  write_stream(entry->second);
}

void Application::start_handoff(ConnectionHandle handle, HostIndex target_host, const HandoffTarget& target) {
  Session& session = sessions_.at(handle);
  if (session.contract.has_pending_attempt()) return;
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: start_handoff to {}",
            session.history->get_index(), target.name);
  if (process_.endpoint.start_handoff(handle, target) != Status::kOk) return;
  session.attempt_epoch =
      session.history->record_handoff_start(target_host, environment_.scheduler.get_time());
  session.contract.record_handoff_start(session.attempt_epoch);
}

void Application::cancel_handoff(const ConnectionHistory& history) {
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: cancel_handoff", history.get_index());
  for (const auto& [handle, session] : sessions_) {
    if (session.history == &history) process_.endpoint.cancel_handoff(handle);
  }
}

void Application::abort_connection(ConnectionHistory& history) {
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: abort", history.get_index());
  for (const auto& [handle, session] : sessions_) {
    if (session.history == &history && process_.endpoint.abort(handle, kCloseReason) == Status::kOk) {
      history.record_abort(session.side);
    }
  }
}

void Application::end_stream_early(ConnectionHistory& history) {
  for (auto& [handle, session] : sessions_) {
    if (session.history != &history) continue;
    history.clear_end_time(session.side);
    write_stream(session);
  }
}

void Application::handle_event(const Event& event) {
  const EventContract unannounced(EventContract::Phase::kUnannounced);
  Session& session =
      sessions_.try_emplace(event.handle, Session{event.handle, Side::kServer, unannounced}).first->second;
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: {} on handle {:x}",
            session.history ? fmt::to_string(session.history->get_index()) : "?",
            describe_event(event.details), event.handle.get_value());
  session.contract.record_event(event.details);
  dispatch_event(session, event.details);
  if (environment_.observers.on_event && session.history) {
    environment_.observers.on_event(process_.host, *session.history, event.details);
  }
  if (session.contract.has_ended()) sessions_.erase(event.handle);
}

void Application::dispatch_event(Session& session, const Event::Details& details) {
  std::visit(
      Overloaded{[&](const Readable&) { handle_readable(session); },
                 [&](const Writable&) { write_stream(session); }, [&](const Connected&) {},
                 [&](const Accepted&) {
                   const ConnectionInfo info = attach_history(session);
                   session.history->record_accept(process_.host, session.handle, info);
                   write_stream(session);
                 },
                 [&](const HandoffOffered&) {
                   schedule_action(session, draw_time(process_.config.max_offer_delay),
                                   [this](Session& offered) { answer_offer(offered); });
                 },
                 [&](const HandoffActivated& activated) {
                   const ConnectionInfo info = attach_history(session);
                   session.history->record_activation(process_.host, session.handle, info,
                                                      activated.application_state,
                                                      environment_.scheduler.get_time());
                   write_stream(session);
                 },
                 [&](const FreezeRequested&) { handle_freeze_request(session); },
                 [&](const HandoffPreparing&) {},
                 [&](const HandoffFinished& finished) { handle_outcome(session, finished); },
                 [&](const Closed& closed) { handle_closed(session, closed); },
                 [&](const FinalOffsetResolved& resolved) { session.history->record_resolution(resolved); }},
      details);
}

ConnectionInfo Application::attach_history(Session& session) {
  const std::optional<ConnectionInfo> info = process_.endpoint.get_info(session.handle);
  SIM_REQUIRE(info && environment_.histories_by_id.contains(info->id),
              "P3: {} owns a connection that no client has established", process_.name);
  session.history = environment_.histories_by_id.at(info->id);
  session.phase = Phase::kActive;
  return *info;
}

void Application::answer_offer(Session& session) {
  // The offer may have expired meanwhile, so any status is valid.
  if (environment_.scheduler.get_random().draw_bool(process_.config.refusal_probability)) {
    process_.endpoint.refuse_handoff(session.handle, "refused by the model application");
  } else {
    process_.endpoint.accept_handoff(session.handle);
  }
}

void Application::handle_freeze_request(Session& session) {
  session.phase = Phase::kFreezeRequested;
  const SideWorkload& workload = session.history->get_workload(Side::kServer);
  if (workload.flushes_before_freeze) get_worker(session).write_up_to(workload.total_size);
  schedule_action(session, draw_time(process_.config.max_freeze_delay),
                  [this, epoch = session.attempt_epoch](Session& source) {
                    if (source.phase == Phase::kFreezeRequested && source.attempt_epoch == epoch)
                      freeze_session(source);
                  });
}

// Also calls freeze() while consumed bytes are unacknowledged, which must fail.
void Application::freeze_session(Session& session) {
  const std::size_t state_size =
      environment_.scheduler.get_random().draw_integer(0, process_.config.max_state_size);
  const Status status = process_.endpoint.freeze(session.handle, session.attempt_epoch,
                                                 session.history->generate_application_state(state_size));
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: freeze with {} bytes of state: {}",
            session.history->get_index(), state_size, to_string(status));
  session.phase = status == Status::kOk ? Phase::kFrozen : Phase::kAwaitingSync;
  if (status == Status::kOk) session.history->record_freeze(state_size, environment_.scheduler.get_time());
}

void Application::handle_outcome(Session& session, const HandoffFinished& finished) {
  session.history->record_outcome(session.side, finished);
  const bool is_resumed =
      finished.outcome == HandoffOutcome::kAborted || finished.outcome == HandoffOutcome::kRefused;
  if (session.side == Side::kClient || !is_resumed) return;
  session.phase = Phase::kActive;
  write_stream(session);
}

void Application::handle_closed(Session& session, const Closed& closed) {
  SIM_REQUIRE(!session.has_unacknowledged_bytes, "events: Closed arrived before the last acknowledge()");
  SIM_REQUIRE(!process_.endpoint.get_info(session.handle), "events: a handle is valid after Closed");
  const Phase phase = std::exchange(session.phase, Phase::kInactive);
  const TimePoint now = environment_.scheduler.get_time();
  if (phase == Phase::kInactive) return;
  if (phase == Phase::kFrozen) {
    session.history->record_frozen_source_closed(session.attempt_epoch, closed.cause, now);
    return;
  }
  const StreamHistory& stream = session.history->get_stream(session.side);
  session.history->record_closed(session.side, closed);
  SIM_REQUIRE(closed.cause != CloseCause::kClosedLocally || stream.is_aborted ||
                  closed.saved_offset.get_value() == stream.written_offset ||
                  now - stream.close_time >= process_.config.endpoint.liveness_timeout,
              "API: connection {}: close() gave up before the liveness timeout with saved_offset={} of {}",
              session.history->get_index(), closed.saved_offset.get_value(), stream.written_offset);
}

void Application::write_stream(Session& session) {
  if (session.phase == Phase::kInactive || session.phase == Phase::kFrozen) return;
  const TimePoint time = get_worker(session).write_due_bytes(environment_.scheduler.get_time());
  const StreamHistory& stream = session.history->get_stream(session.side);
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: written up to {}{}{}{}",
            session.history->get_index(), stream.written_offset, stream.is_finished ? ", finish" : "",
            stream.close_time != kNever ? ", close" : "", stream.is_aborted ? ", abort" : "");
  if (time >= session.scheduled_write_time) return;
  session.scheduled_write_time = time;
  schedule_action(session, time, [this, time](Session& writer) {
    if (writer.scheduled_write_time != time) return;
    writer.scheduled_write_time = kNever;
    write_stream(writer);
  });
}

void Application::handle_readable(Session& session) {
  schedule_read(session);
  if (!process_.endpoint.is_peer_finished(session.handle)) return;
  session.history->record_finish_received(session.side, process_.endpoint.peek(session.handle).size());
  write_stream(session);
}

void Application::schedule_read(Session& session) {
  if (session.is_read_scheduled || get_worker(session).get_read_size() == 0) return;
  session.is_read_scheduled = true;
  const SideWorkload& workload = session.history->get_workload(session.side);
  schedule_action(session, std::max(workload.read_start_time, draw_time(workload.max_read_delay)),
                  [this](Session& reader) { read_stream(reader); });
}

void Application::read_stream(Session& session) {
  session.is_read_scheduled = false;
  const std::size_t size = get_worker(session).get_read_size();
  if (size == 0 || session.phase == Phase::kFrozen) return;
  const ConnectionInfo info = process_.endpoint.get_info(session.handle).value();
  const StreamOffset end_offset = info.consumed_offset + size;
  SIM_TRACE(environment_.scheduler, process_.name, "connection {}: consume [{}, {})",
            session.history->get_index(), info.consumed_offset.get_value(), end_offset.get_value());
  get_worker(session).consume_bytes(size);
  if (environment_.observers.on_delivery) environment_.observers.on_delivery(*session.history, session.side);

  if (!process_.config.endpoint.defer_acknowledgement) {
    session.history->record_acknowledgement(session.side, end_offset.get_value());
    write_replies(session);
  } else if (!std::exchange(session.has_unacknowledged_bytes, true)) {
    if (unacknowledged_handles_.empty()) {
      process_.schedule_task(draw_time(process_.config.max_sync_delay), [this] { acknowledge_sessions(); });
    }
    unacknowledged_handles_.push_back(session.handle);
  }
  schedule_read(session);
}

void Application::acknowledge_sessions() {
  for (const ConnectionHandle handle : std::exchange(unacknowledged_handles_, {})) {
    Session& session = sessions_.at(handle);
    const std::uint64_t offset = session.history->get_stream(get_peer(session.side)).consumed_offset;
    SIM_TRACE(environment_.scheduler, process_.name, "connection {}: acknowledge {}",
              session.history->get_index(), offset);
    session.has_unacknowledged_bytes = false;
    session.history->record_acknowledgement(session.side, offset);
    const Status status = process_.endpoint.acknowledge(handle, StreamOffset{offset});
    SIM_REQUIRE(status == Status::kOk, "API: connection {}: acknowledge({}) returned {}",
                session.history->get_index(), offset, to_string(status));
    write_replies(session);
    if (session.phase == Phase::kAwaitingSync) freeze_session(session);
  }
}

void Application::write_replies(Session& session) {
  if (session.history->get_workload(session.side).is_replying) write_stream(session);
}

void Application::verify_sessions() {
  const std::size_t count = sessions_.size() <= kMaxFullyVerifiedSessionCount ? sessions_.size() : 1;
  auto entry = sessions_.upper_bound(last_verified_handle_);
  for (std::size_t index = 0; index < count; ++index, ++entry) {
    if (entry == sessions_.end()) entry = sessions_.begin();
    last_verified_handle_ = entry->first;
    verify_session(entry->second);
  }
}

void Application::verify_session(Session& session) {
  Endpoint& endpoint = process_.endpoint;
  SIM_REQUIRE(session.phase == Phase::kActive || endpoint.peek(session.handle).empty(),
              "P3: {} delivers on the handle {:x}, which is offered, stopped, frozen or closed",
              process_.name, session.handle.get_value());
  if (session.phase == Phase::kInactive) return;
  if (session.phase == Phase::kFrozen) {
    const Status status = endpoint.write(session.handle, to_bytes("?")).status;
    SIM_REQUIRE(status == Status::kFrozen, "P3: connection {}: write() after freeze() returned {}",
                session.history->get_index(), to_string(status));
    return;
  }
  const std::optional<ConnectionInfo> info = endpoint.get_info(session.handle);
  SIM_REQUIRE(info, "events: connection {}: the handle is invalid before Closed",
              session.history->get_index());
  SIM_REQUIRE(info->saved_offset >= session.saved_offset,
              "P2: connection {}: saved_offset fell from {} to {}", session.history->get_index(),
              session.saved_offset.get_value(), info->saved_offset.get_value());
  session.saved_offset = info->saved_offset;
  session.history->verify_offsets(session.side, *info);
}

void Application::publish_connection_ids() {
  std::erase_if(unidentified_handles_, [&](ConnectionHandle handle) {
    const std::optional<ConnectionInfo> info = process_.endpoint.get_info(handle);
    if (!info || info->id == ConnectionId{}) return !info;
    const bool is_unique =
        environment_.histories_by_id.emplace(info->id, sessions_.at(handle).history).second;
    SIM_REQUIRE(is_unique, "API: two connections have the ID {:x}", info->id.get_value());
    return true;
  });
}

}  // namespace hst::sim
