// The calls of EndpointMonitor.
#include <utility>

#include "sim/simulator/endpoint_monitor.h"
#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr std::size_t kMaxLogPayloadSize = 200;

// Returns whether the handle is frozen.
bool record_call_if_frozen(const HandleState& state) {
  if (state.phase != HandleState::Phase::kFrozen) return false;
  state.history->record_frozen_call();
  return true;
}

}  // namespace

Status EndpointMonitor::check_call(std::string_view name, ConnectionHandle handle, std::uint64_t argument,
                                   Status status, const std::function<void(HandleState&)>& record) {
  HandleState* state = find_state(handle);
  SIM_TRACE(environment_.scheduler, host_.get_name(), "connection {}: {}({}) on handle {:x}: {}",
            describe_index(state ? state->history : nullptr), name, argument, handle.get_value(),
            to_string(status));
  SIM_REQUIRE(state || status == Status::kClosed,
              "API: {}() returned {} for the stale or foreign handle {:x}", name, to_string(status),
              handle.get_value());
  // A frozen source passes these calls on until its application has seen the outcome.
  const bool is_passed_on = status == Status::kFrozen &&
                            (name == "finish" || name == "close" || name == "abort") &&
                            state->contract.has_pending_attempt();
  if ((status != Status::kOk && !is_passed_on) || !record) return status;
  if (state->history) {
    record(*state);
  } else {
    state->early_records.emplace_back([state, record] { record(*state); });
  }
  return status;
}

void EndpointMonitor::add_to_batch(HandleState& state) {
  if (host_.get_storage() && !std::exchange(state.is_in_open_batch, true))
    batch_handles_.push_back(state.handle);
}

void EndpointMonitor::record_stream_change(HandleState& state) {
  state.is_state_current = false;
  add_to_batch(state);
}

void EndpointMonitor::record_state_digest(HandleState& state, std::uint64_t digest) {
  state.state_digest = digest;
  state.is_state_current = true;
  add_to_batch(state);
}

ConnectionHandle EndpointMonitor::connect(ConnectionHistory& history, const HandoffTarget& server) {
  SIM_TRACE(environment_.scheduler, host_.get_name(), "connection {}: connect to {}", history.get_index(),
            server.name);
  const ConnectOptions options{.failover_timeout = history.get_failover_timeout()};
  unidentified_handles_.push_back(endpoint_->connect(server.public_address, server.name, options));
  return add_client_handle(unidentified_handles_.back(), history);
}

ConnectionHandle EndpointMonitor::resume(ConnectionHistory& history, const ResumeState& resume_state) {
  SIM_TRACE(environment_.scheduler, host_.get_name(), "connection {}: resume", history.get_index());
  history.record_resume_start();
  return add_client_handle(endpoint_->resume(resume_state), history);
}

ConnectionHandle EndpointMonitor::add_client_handle(ConnectionHandle handle, ConnectionHistory& history) {
  const HandleState state{handle, Side::kClient, EventContract(EventContract::Phase::kConnecting), &history,
                          HandleState::Phase::kActive};
  SIM_REQUIRE(states_.emplace(handle, state).second, "API: the new handle {:x} is in use",
              handle.get_value());
  return handle;
}

Bytes EndpointMonitor::generate_next_bytes(ConnectionHandle handle, std::size_t size) {
  const HandleState* state = find_state(handle);
  const std::optional<ConnectionInfo> info = endpoint_->get_info(handle);
  if (!state || !info) return Bytes(size);
  const ConnectionHistory& history =
      state->history ? *state->history : *environment_.histories_by_id.at(info->id);
  Bytes bytes = history.generate_stream_bytes(state->side, info->written_offset.get_value(), size);
  if (state->side == Side::kServer && history.is_superseded(info->epoch)) {
    for (std::uint8_t& byte : bytes) ++byte;
  }
  return bytes;
}

WriteResult EndpointMonitor::write(ConnectionHandle handle, std::size_t size) {
  const std::size_t capacity = endpoint_->get_send_capacity(handle);
  const WriteResult result = endpoint_->write(handle, generate_next_bytes(handle, size));
  SIM_REQUIRE(result.size == std::min(size, capacity) && (result.status == Status::kOk || capacity == 0),
              "API: write() of {} bytes with capacity={} returned {} and size={}", size, capacity,
              to_string(result.status), result.size);
  check_call("write", handle, result.size, result.status, [this, result](HandleState& state) {
    if (result.size == 0 || state.is_superseded()) return;
    state.history->record_write(state.side, result.size);
    record_stream_change(state);
  });
  if (HandleState* state = find_state(handle); state && !state->history)
    state->early_written_size += result.size;
  return result;
}

Status EndpointMonitor::consume(ConnectionHandle handle, std::size_t size) {
  const ByteView unread = endpoint_->peek(handle);
  const ByteView payload = unread.first(std::min({size, unread.size(), kMaxLogPayloadSize}));
  const std::optional<ConnectionInfo> info = endpoint_->get_info(handle);
  const Status status = endpoint_->consume(handle, size, payload);
  SIM_REQUIRE(size == 0 || (status == Status::kOk) == (size <= unread.size()),
              "API: consume() of {} bytes with {} unread returned {}", size, unread.size(),
              to_string(status));
  check_call("consume", handle, size, status);
  if (status != Status::kOk || size == 0) return status;

  HandleState& state = states_.at(handle);
  SIM_REQUIRE(state.phase == HandleState::Phase::kActive, "P3: {} consumed on the inactive handle {:x}",
              host_.get_name(), handle.get_value());
  const StreamOffset end_offset = info->consumed_offset + size;
  const bool is_deferred = host_.get_config().endpoint.defer_acknowledgement;
  if (is_deferred) state.unacknowledged_end_offset = end_offset;
  if (state.is_superseded()) return status;
  state.history->record_delivery(state.side, *info, unread.first(size));
  if (!is_deferred) state.history->record_acknowledgement(state.side, end_offset.get_value());
  if (host_.get_storage()) verify_delivery_record(*info, size, payload);
  record_stream_change(state);
  if (environment_.observers.on_delivery) environment_.observers.on_delivery(*state.history, state.side);
  return status;
}

void EndpointMonitor::verify_delivery_record(const ConnectionInfo& info, std::size_t size,
                                             ByteView payload) const {
  const DeliveryRecord& record = store_.last_record;
  SIM_REQUIRE(record.connection == info.id && record.epoch == info.epoch &&
                  record.begin_offset == info.consumed_offset &&
                  record.end_offset == info.consumed_offset + size &&
                  to_text(store_.last_payload) == to_text(payload),
              "durability: consume() of {} bytes at offset {} appended no matching record on {}", size,
              info.consumed_offset.get_value(), host_.get_name());
}

Status EndpointMonitor::acknowledge(ConnectionHandle handle, StreamOffset offset) {
  const std::optional<ConnectionInfo> info = endpoint_->get_info(handle);
  const Status status = endpoint_->acknowledge(handle, offset);
  SIM_REQUIRE(!info || (status == Status::kOk) == (offset <= info->consumed_offset),
              "API: acknowledge({}) with consumed_offset={} returned {}", offset.get_value(),
              info->consumed_offset.get_value(), to_string(status));
  check_call("acknowledge", handle, offset.get_value(), status);
  if (status != Status::kOk || !states_.at(handle).unacknowledged_end_offset) return status;
  HandleState& state = states_.at(handle);
  if (offset == state.unacknowledged_end_offset) state.unacknowledged_end_offset.reset();
  if (!state.is_superseded()) state.history->record_acknowledgement(state.side, offset.get_value());
  return status;
}

Status EndpointMonitor::finish(ConnectionHandle handle) {
  const bool was_writable = endpoint_->write(handle, {}).status == Status::kOk;
  return check_call("finish", handle, 0, endpoint_->finish(handle), [this, was_writable](HandleState& state) {
    if (state.is_superseded() || state.history->get_stream(state.side).is_finished) return;
    if (record_call_if_frozen(state)) return state.history->record_finish_request();
    state.history->record_finish(state.side);
    // Otherwise the finish() of a frozen source has ended the stream before.
    if (was_writable || !state.history->get_stream(state.side).is_finish_requested)
      record_stream_change(state);
  });
}

Status EndpointMonitor::close(ConnectionHandle handle) {
  return check_call("close", handle, 0, endpoint_->close(handle, make_close_reason()),
                    [this](HandleState& state) {
                      if (state.is_superseded()) return;
                      record_call_if_frozen(state);
                      state.history->record_close(state.side, get_time());
                    });
}

Status EndpointMonitor::abort(ConnectionHandle handle) {
  return check_call("abort", handle, 0, endpoint_->abort(handle, make_close_reason()),
                    [](HandleState& state) {
                      if (state.is_superseded()) return;
                      record_call_if_frozen(state);
                      state.history->record_abort(state.side);
                    });
}

Status EndpointMonitor::record_state(ConnectionHandle handle, bool is_checkpoint, std::size_t size) {
  // A resumed session does not reveal FIN, so its state must tell the snapshots before and after FIN apart.
  const HandleState* known_state = find_state(handle);
  if (known_state && known_state->history && known_state->history->get_stream(Side::kServer).is_finished) {
    size = std::max<std::size_t>(size, 1);
  }
  const Bytes record = generate_payload(environment_.scheduler.get_random().draw_bits(), 0, size);
  const Status status =
      is_checkpoint ? endpoint_->record_checkpoint(handle, record) : endpoint_->record_change(handle, record);
  return check_call(is_checkpoint ? "record_checkpoint" : "record_change", handle, size, status,
                    [this, is_checkpoint, record](HandleState& state) {
                      if (!state.is_resumable) return;
                      record_state_digest(
                          state, extend_state_digest(is_checkpoint ? 0 : state.state_digest, record));
                    });
}

Status EndpointMonitor::start_handoff(ConnectionHandle handle, const Host& target) {
  const Status status = endpoint_->start_handoff(handle, target.get_target());
  return check_call("start_handoff", handle, target.get_index(), status, [this, &target](HandleState& state) {
    state.attempt_epoch = Epoch{state.attempt_epoch.get_value() + 1};
    state.contract.record_handoff_start(state.attempt_epoch);
    if (state.is_superseded()) return;
    if (!target.get_storage()) state.history->record_server_without_log();
    state.history->record_handoff_start({.epoch = state.attempt_epoch,
                                         .source = host_.get_index(),
                                         .target = target.get_index(),
                                         .start_time = get_time()});
  });
}

Status EndpointMonitor::freeze(ConnectionHandle handle, Epoch epoch, std::size_t state_size) {
  const HandleState* known_state = find_state(handle);
  const Bytes application_state = known_state && known_state->history
                                      ? known_state->history->generate_application_state(epoch, state_size)
                                      : Bytes{};
  const Status status = endpoint_->freeze(handle, epoch, application_state);
  return check_call("freeze", handle, epoch.get_value(), status,
                    [this, epoch, application_state](HandleState& state) {
                      record_state_digest(state, extend_state_digest(0, application_state));
                      state.phase = HandleState::Phase::kFrozen;
                      if (!state.is_superseded())
                        state.history->record_freeze(epoch, application_state.size(), get_time());
                    });
}

}  // namespace hst::sim
