#include "sim/simulator/endpoint_monitor.h"

#include <utility>

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// Seeded runs have fewer handles in a process, so all are verified at every step. Larger runs rotate.
constexpr std::size_t kMaxFullyVerifiedHandleCount = 32;

std::uint64_t compute_state_digest(const HandoffActivated& activated) {
  std::uint64_t digest = extend_state_digest(0, activated.application_state);
  for (const Bytes& change : activated.state_changes) digest = extend_state_digest(digest, change);
  return digest;
}

}  // namespace

EndpointMonitor::EndpointMonitor(Process& process, EndpointConfig config)
    : environment_(process.get_environment()),
      host_(process.get_host()),
      store_(process.get_store_observations()) {
  config.state_validator = [this](ConnectionHandle handle, const HandoffActivated&) {
    return validate_state(handle);
  };
  config.key_log_callback = [this, callback = config.key_log_callback](const KeyLogRecord& record) {
    callback(record);
    const auto entry = environment_.histories_by_id.find(record.connection);
    if (entry != environment_.histories_by_id.end() && entry->second->get_client() == host_.get_index()) {
      entry->second->record_client_epoch(record.epoch);
    }
  };
  endpoint_ = std::make_unique<Endpoint>(std::move(config), process.get_local_time());
}

HandleState* EndpointMonitor::find_state(ConnectionHandle handle) {
  const auto entry = states_.find(handle);
  return entry == states_.end() ? nullptr : &entry->second;
}

void EndpointMonitor::record_input() {
  publish_connection_ids();
  record_commits();
}

void EndpointMonitor::publish_connection_ids() {
  std::erase_if(unidentified_handles_, [&](ConnectionHandle handle) {
    const std::optional<ConnectionInfo> info = endpoint_->get_info(handle);
    if (!info || info->id == ConnectionId{}) return !info;
    const bool is_unique = environment_.histories_by_id.emplace(info->id, states_.at(handle).history).second;
    SIM_REQUIRE(is_unique, "API: two connections have the ID {:x}", info->id.get_value());
    return true;
  });
}

// --- Commits ---

void EndpointMonitor::record_batch_end() {
  if (store_.is_batch_delayed) return record_commits();
  for (const ConnectionHandle handle : batch_handles_) {
    HandleState* state = find_state(handle);
    if (!state || state->is_superseded()) continue;
    state->is_in_open_batch = false;
    pending_commits_.push_back({store_.submitted_position, state->history, state->epoch,
                                state->history->record_batch(state->get_current_digest())});
  }
  batch_handles_.clear();
  record_commits();
}

void EndpointMonitor::record_commits() {
  for (; recorded_fence_count_ < store_.fences.size(); ++recorded_fence_count_) {
    const auto& [ownership, fence] = store_.fences[recorded_fence_count_];
    SIM_TRACE(environment_.scheduler, host_.get_name(), "connection {}: epoch {} is fenced at {}",
              environment_.histories_by_id.at(ownership.connection)->get_index(), ownership.epoch.get_value(),
              fence.end_offset.get_value());
    environment_.histories_by_id.at(ownership.connection)->record_fence(ownership.epoch, fence);
  }
  for (; !pending_commits_.empty() && pending_commits_.front().position <= store_.committed_position;
       pending_commits_.pop_front()) {
    const PendingCommit& commit = pending_commits_.front();
    if (!commit.history->is_superseded(commit.epoch)) commit.history->record_commit(commit.sequence_number);
  }
}

std::optional<Reason> EndpointMonitor::validate_state(ConnectionHandle handle) {
  const HandleState* state = find_state(handle);
  if (!state || state->is_resume) return std::nullopt;
  if (!environment_.scheduler.get_random().draw_bool(host_.get_config().state_refusal_probability))
    return std::nullopt;
  return Reason(ReasonCode::kInvalidState, "refused by the model application");
}

// --- Events ---

void EndpointMonitor::record_event(const Event& event) {
  record_commits();
  const EventContract unannounced(EventContract::Phase::kUnannounced);
  HandleState& state =
      states_.try_emplace(event.handle, HandleState{event.handle, Side::kServer, unannounced}).first->second;
  SIM_TRACE(environment_.scheduler, host_.get_name(), "connection {}: {} on handle {:x}",
            describe_index(state.history ? state.history : state.offered_history),
            describe_event(event.details), event.handle.get_value());
  state.contract.record_event(event.details);
  std::visit(
      Overloaded{[&](const Readable&) { record_readable(state); },
                 [&](const Accepted&) { record_ownership(state, nullptr); },
                 [&](const HandoffOffered& offered) { record_offer(state, offered); },
                 [&](const HandoffActivated& activated) { record_ownership(state, &activated); },
                 [&](const FreezeRequested&) {
                   state.phase = std::max(state.phase, HandleState::Phase::kFreezeRequested);
                 },
                 [&](const HandoffFinished& finished) { record_outcome(state, finished); },
                 [&](const Closed& closed) { record_closed(state, closed); },
                 [&](const FinalOffsetResolved& resolved) { state.history->record_resolution(resolved); },
                 [](const auto&) {}},
      event.details);
  if (environment_.observers.on_event && state.history) {
    environment_.observers.on_event(host_.get_index(), *state.history, event.details);
  }
  if (state.contract.has_ended()) states_.erase(event.handle);
}

void EndpointMonitor::record_readable(const HandleState& state) {
  if (state.is_superseded() || !endpoint_->is_peer_finished(state.handle)) return;
  state.history->record_finish_received(state.side, endpoint_->peek(state.handle).size());
}

void EndpointMonitor::record_offer(HandleState& state, const HandoffOffered& offered) {
  const ConnectionInfo info = endpoint_->get_info(state.handle).value();
  state.epoch = info.epoch;
  state.is_resume = offered.is_resume;
  state.offered_history = environment_.histories_by_id.at(info.id);
}

void EndpointMonitor::record_ownership(HandleState& state, const HandoffActivated* activated) {
  std::optional<ConnectionInfo> info = endpoint_->get_info(state.handle);
  SIM_REQUIRE(info && environment_.histories_by_id.contains(info->id),
              "P3: {} owns a connection that no client has established", host_.get_name());
  ConnectionHistory& history = *environment_.histories_by_id.at(info->id);
  state.history = &history;
  state.phase = HandleState::Phase::kActive;
  state.epoch = state.attempt_epoch = info->epoch;
  state.is_resumable = info->is_resumable;
  state.state_digest = activated ? compute_state_digest(*activated) : 0;
  const Ownership owner{.host = host_.get_index(), .handle = state.handle, .store = host_.get_config().store};
  // A fence that precedes this event has cleared it.
  SIM_REQUIRE(!store_.fences.empty() || info->is_resumable == (history.get_failover_timeout() &&
                                                               owner.store == StoreKind::kReplicated),
              "API: connection {}: is_resumable={} contradicts the client's options or the store",
              history.get_index(), info->is_resumable);
  if (!state.is_superseded()) {
    info->written_offset = StreamOffset{info->written_offset.get_value() - state.early_written_size};
    if (!activated) {
      history.record_accept(owner, *info);
    } else if (state.is_resume) {
      history.record_resume_activation(owner, *info, state.state_digest);
    } else {
      history.record_activation(owner, *info, activated->application_state, get_time());
    }
    if (owner.store == StoreKind::kReplicated) {
      // A poll_transmit() before this event has submitted the activation in a batch of its own.
      history.record_batch(state.state_digest);
      add_to_batch(state);
    }
  }
  for (const auto& record : std::exchange(state.early_records, {})) record();
}

void EndpointMonitor::record_outcome(HandleState& state, const HandoffFinished& finished) {
  if (!state.is_superseded()) state.history->record_outcome(state.side, finished);
  const bool is_retained =
      finished.outcome == HandoffOutcome::kAborted || finished.outcome == HandoffOutcome::kRefused;
  if (state.side == Side::kServer && is_retained) state.phase = HandleState::Phase::kActive;
}

void EndpointMonitor::record_closed(HandleState& state, const Closed& closed) {
  SIM_REQUIRE(!state.unacknowledged_end_offset, "events: Closed arrived before the last acknowledge()");
  SIM_REQUIRE(!endpoint_->get_info(state.handle), "events: a handle is valid after Closed");
  SIM_REQUIRE(state.history || state.early_written_size == 0,
              "P3: an offer that never activated accepted a write()");
  SIM_REQUIRE(closed.saved_offset >= state.saved_offset && closed.sent_offset >= state.sent_offset,
              "events: Closed has saved_offset={} and sent_offset={}, but get_info() had {} and {}",
              closed.saved_offset.get_value(), closed.sent_offset.get_value(), state.saved_offset.get_value(),
              state.sent_offset.get_value());
  const HandleState::Phase phase = std::exchange(state.phase, HandleState::Phase::kInactive);
  if (phase == HandleState::Phase::kInactive || state.is_superseded()) return;
  if (state.is_in_open_batch) state.history->record_batch(state.get_current_digest());
  if (phase == HandleState::Phase::kFrozen) {
    return state.history->record_frozen_source_closed(state.attempt_epoch, closed, get_time());
  }
  const StreamHistory& stream = state.history->get_stream(state.side);
  state.history->record_closed(state.side, closed);
  SIM_REQUIRE(closed.cause != CloseCause::kClosedLocally || stream.is_aborted ||
                  closed.saved_offset.get_value() == stream.written_offset ||
                  get_time() - stream.close_time >= host_.get_config().endpoint.liveness_timeout,
              "API: connection {}: close() gave up before the liveness timeout with saved_offset={} of {}",
              state.history->get_index(), closed.saved_offset.get_value(), stream.written_offset);
}

// --- Handles ---

void EndpointMonitor::verify_handles() {
  record_commits();
  const std::size_t count = states_.size() <= kMaxFullyVerifiedHandleCount ? states_.size() : 1;
  auto entry = states_.upper_bound(last_verified_handle_);
  for (std::size_t index = 0; index < count; ++index, ++entry) {
    if (entry == states_.end()) entry = states_.begin();
    last_verified_handle_ = entry->first;
    verify_handle(entry->second);
  }
}

void EndpointMonitor::verify_handle(HandleState& state) {
  SIM_REQUIRE(state.phase == HandleState::Phase::kActive || endpoint_->peek(state.handle).empty(),
              "P3: {} delivers on the handle {:x}, which is offered, stopped, frozen or closed",
              host_.get_name(), state.handle.get_value());
  if (state.phase == HandleState::Phase::kInactive || state.is_superseded()) return;
  if (state.phase == HandleState::Phase::kFrozen) {
    const Status status = endpoint_->write(state.handle, to_bytes("?")).status;
    SIM_REQUIRE(status == Status::kFrozen, "P3: connection {}: write() after freeze() returned {}",
                state.history->get_index(), to_string(status));
    return;
  }
  const std::optional<ConnectionInfo> info = endpoint_->get_info(state.handle);
  SIM_REQUIRE(info, "events: connection {}: the handle is invalid before Closed", state.history->get_index());
  SIM_REQUIRE(info->saved_offset >= state.saved_offset, "P2: connection {}: saved_offset fell from {} to {}",
              state.history->get_index(), state.saved_offset.get_value(), info->saved_offset.get_value());
  state.saved_offset = info->saved_offset;
  state.sent_offset = info->sent_offset;
  state.history->verify_offsets(state.side, *info);
}

}  // namespace hst::sim
