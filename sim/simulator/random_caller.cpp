#include "sim/simulator/random_caller.h"

#include "sim/simulator/violation.h"

namespace hst::sim {

void RandomCaller::make_calls() {
  ConnectionHandle handle = draw_handle();
  for (std::uint64_t count = random_.draw_log_uniform(1, 15); count > 0; --count) {
    make_call(handle);
    verify_getters(handle);
    for (const HeldView& held : held_views_) {
      SIM_REQUIRE(to_text(held.view) == to_text(held.expected_bytes),
                  "API: a view of {} bytes from peek() changed without a driver call", held.view.size());
    }
    if (random_.draw_bool(0.25)) handle = draw_handle();
  }
}

ConnectionHandle RandomCaller::draw_handle() {
  std::vector<ConnectionHandle>& issued_handles = environment_.issued_handles;
  const EndpointMonitor::HandleStates& states = monitor_.get_states();
  if (states.empty() || random_.draw_bool(0.1)) {
    return issued_handles.empty() ? ConnectionHandle{}
                                  : issued_handles[random_.draw_index(issued_handles.size())];
  }
  const ConnectionHandle handle = std::next(states.begin(), random_.draw_index(states.size()))->first;
  if (std::ranges::count(issued_handles, handle) == 0) issued_handles.push_back(handle);
  return handle;
}

std::size_t RandomCaller::draw_size() { return random_.draw_log_uniform(1, 8191) - 1; }

// It may be this host.
const Host& RandomCaller::draw_server() {
  return *environment_.servers[random_.draw_index(environment_.servers.size())];
}

void RandomCaller::make_call(ConnectionHandle handle) {
  const HandleState* state = monitor_.find_state(handle);
  const bool is_frozen = state && state->phase == HandleState::Phase::kFrozen;
  if (random_.draw_bool(is_frozen ? 0.03 : 0.003)) return make_ending_call(handle);
  const std::size_t index = random_.draw_index(20);
  if (index < 11) return make_stream_call(handle);
  if (index < 16) return make_handoff_call(handle);
  if (index < 19) return make_driver_call();
  make_endpoint_call();
}

void RandomCaller::make_stream_call(ConnectionHandle handle) {
  const ByteView unread = endpoint_.peek(handle);
  const ConnectionInfo info = endpoint_.get_info(handle).value_or(ConnectionInfo{});
  const ByteView view = unread.first(std::min<std::size_t>(unread.size(), 2048));
  held_views_.push_back({view, Bytes(view.begin(), view.end())});
  switch (random_.draw_index(7)) {
    case 0:
    case 1:
      std::ignore = monitor_.write(handle, draw_size());
      break;
    case 2:
      monitor_.consume(handle, unread.size());
      break;
    case 3:
      monitor_.consume(handle,
                       random_.draw_bool(0.1) ? SIZE_MAX : random_.draw_integer(0, unread.size() + 1));
      break;
    case 4:
      monitor_.acknowledge(handle, random_.draw_bool(0.5) ? info.consumed_offset + random_.draw_index(2)
                                                          : StreamOffset{random_.draw_integer(
                                                                0, info.consumed_offset.get_value())});
      break;
    case 5:
      verify_status("request_writable", handle, endpoint_.request_writable(handle));
      break;
    default:
      const bool is_checkpoint = random_.draw_bool(0.3);
      monitor_.record_state(handle, is_checkpoint, random_.draw_index(16));
  }
}

void RandomCaller::make_handoff_call(ConnectionHandle handle) {
  const HandleState* state = monitor_.find_state(handle);
  const std::uint64_t epoch = state ? state->attempt_epoch.get_value() : 2;
  const std::size_t index = random_.draw_index(20);
  if (index < 3) {
    monitor_.start_handoff(handle, draw_server());
  } else if (index < 14) {
    const Epoch freeze_epoch{epoch + random_.draw_choice<std::int64_t>({-2, -1, 0, 0, 1})};
    monitor_.freeze(handle, freeze_epoch, random_.draw_index(64));
  } else if (index < 18) {
    verify_status("accept_handoff", handle, endpoint_.accept_handoff(handle));
  } else if (index < 19) {
    verify_status("refuse_handoff", handle, endpoint_.refuse_handoff(handle, "refused by a random call"));
  } else {
    verify_status("cancel_handoff", handle, endpoint_.cancel_handoff(handle));
  }
}

void RandomCaller::make_ending_call(ConnectionHandle handle) {
  const auto call = random_.draw_choice(
      {&EndpointMonitor::finish, &EndpointMonitor::finish, &EndpointMonitor::close, &EndpointMonitor::abort});
  std::invoke(call, monitor_, handle);
}

void RandomCaller::make_driver_call() {
  SIM_TRACE(environment_.scheduler, process_.get_host().get_name(), "random driver call");
  held_views_.clear();
  // The monitor cannot assign a call to its batch before it has recorded that call.
  const bool are_calls_recorded = std::ranges::all_of(
      monitor_.get_states(), [](const auto& entry) { return entry.second.early_records.empty(); });
  if (are_calls_recorded && random_.draw_bool(0.7)) {
    if (has_new_close()) advance_time(process_.get_local_time());
    process_.transmit_datagram();
    return;
  }
  advance_time(process_.get_local_time() - random_.draw_choice<Duration>({0s, 1s}));
}

// The timeout of a close() starts at the time that the next poll_transmit() has.
bool RandomCaller::has_new_close() const {
  return std::ranges::any_of(monitor_.get_states(), [this](const auto& entry) {
    const HandleState& state = entry.second;
    return state.history &&
           state.history->get_stream(state.side).close_time == environment_.scheduler.get_time();
  });
}

void RandomCaller::advance_time(TimePoint now) {
  held_views_.clear();
  endpoint_.advance_time(now);
  monitor_.record_input();
}

void RandomCaller::make_endpoint_call() {
  const Host& host = process_.get_host();
  endpoint_.set_credentials(host.get_credentials());
  endpoint_.apply_peer_filter();
  SIM_REQUIRE(!endpoint_.is_quiescent() || endpoint_.get_statistics().connection_count == 0,
              "API: {} is quiescent with open connections", host.get_name());
  // A client has no route to the servers' private network.
  if (host.get_credentials()->get_identity().role != PeerRole::kServer) return;
  const HandoffTarget target = draw_server().get_target();
  endpoint_.open_peer_link(target);
  SIM_REQUIRE(endpoint_.get_peer_silence(target) >= Duration::zero(), "API: get_peer_silence() is negative");
}

void RandomCaller::verify_status(std::string_view name, ConnectionHandle handle, Status status) {
  monitor_.check_call(name, handle, 0, status);
}

void RandomCaller::verify_getters(ConnectionHandle handle) {
  SIM_REQUIRE(!endpoint_.is_delivery_stalled() || endpoint_.peek(handle).empty(),
              "API: peek() has bytes although delivery is stalled");
  if (monitor_.find_state(handle)) return;
  SIM_REQUIRE(!endpoint_.get_info(handle) && endpoint_.peek(handle).empty() &&
                  endpoint_.get_send_capacity(handle) == 0 && !endpoint_.is_peer_finished(handle) &&
                  !endpoint_.is_checkpoint_due(handle) &&
                  endpoint_.get_receive_budget_state(handle) == ReceiveBudgetState::kUnaffected,
              "API: a getter has a result for the stale or foreign handle {:x}", handle.get_value());
}

}  // namespace hst::sim
