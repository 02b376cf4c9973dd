#pragma once

#include <deque>
#include <map>

#include "sim/simulator/event_contract.h"
#include "sim/simulator/host.h"

namespace hst::sim {

// What the events so far say about one handle.
struct HandleState {
  enum class Phase : std::uint8_t { kInactive, kActive, kFreezeRequested, kFrozen };

  bool is_writable() const { return phase == Phase::kActive || phase == Phase::kFreezeRequested; }
  bool is_superseded() const { return side == Side::kServer && history && history->is_superseded(epoch); }

  std::optional<std::uint64_t> get_current_digest() const {
    return is_state_current ? std::optional(state_digest) : std::nullopt;
  }

  ConnectionHandle handle;
  Side side;
  EventContract contract;
  ConnectionHistory* history = nullptr;  // Null until an offer activates.
  Phase phase = Phase::kInactive;
  const ConnectionHistory* offered_history = nullptr;
  bool is_resume = false;
  Epoch epoch;
  Epoch attempt_epoch;  // Of the latest attempt, or equal to `epoch`.
  StreamOffset saved_offset;
  StreamOffset sent_offset;
  std::optional<StreamOffset> unacknowledged_end_offset;

  bool is_in_open_batch = false;
  bool is_resumable = false;
  bool is_state_current = true;
  std::uint64_t state_digest = 0;

  // Calls can succeed between an activation and the poll of its event. They are recorded after that event.
  std::vector<std::function<void()>> early_records;
  std::size_t early_written_size = 0;
};

// An Endpoint whose calls and events are compared with its headers and reported to the connection histories.
// Each call is forwarded unchanged, whatever the handle and its state. A wrong result throws Violation.
class EndpointMonitor {
 public:
  using HandleStates = std::map<ConnectionHandle, HandleState>;

  EndpointMonitor(Process& process, EndpointConfig config);

  // For the driver, and for calls that no history records.
  Endpoint& get_endpoint() const { return *endpoint_; }
  // For measuring its memory. The simulation cannot continue.
  void destroy_endpoint() { endpoint_.reset(); }
  const HandleStates& get_states() const { return states_; }
  HandleState* find_state(ConnectionHandle handle);
  // The handles with a call since the last poll_transmit() that a store must record or wait for.
  const std::vector<ConnectionHandle>& get_batch_handles() const { return batch_handles_; }

  // --- Calls ---
  ConnectionHandle connect(ConnectionHistory& history, const HandoffTarget& server);
  ConnectionHandle resume(ConnectionHistory& history, const ResumeState& resume_state);
  // Writes the next `size` bytes of the stream. A superseded owner writes other bytes.
  WriteResult write(ConnectionHandle handle, std::size_t size);
  Status consume(ConnectionHandle handle, std::size_t size);
  Status acknowledge(ConnectionHandle handle, StreamOffset offset);
  Status finish(ConnectionHandle handle);
  Status close(ConnectionHandle handle);
  Status abort(ConnectionHandle handle);
  // Calls record_checkpoint() or record_change() with about `size` random bytes.
  Status record_state(ConnectionHandle handle, bool is_checkpoint, std::size_t size);
  Status start_handoff(ConnectionHandle handle, const Host& target);
  Status freeze(ConnectionHandle handle, Epoch epoch, std::size_t state_size);
  // Traces a call, checks that `status` fits the handle, and passes its state to `record` if it succeeded.
  Status check_call(std::string_view name, ConnectionHandle handle, std::uint64_t argument, Status status,
                    const std::function<void(HandleState&)>& record = {});

  // --- Observations ---
  // Must follow advance_time() and handle_datagram().
  void record_input();
  void record_event(const Event& event);
  // Must follow each poll_transmit().
  void record_batch_end();
  // Compares the Endpoint's view of the handles with their histories. Requires that no event is waiting.
  void verify_handles();

 private:
  struct PendingCommit {
    std::uint64_t position;
    ConnectionHistory* history;
    Epoch epoch;
    std::uint64_t sequence_number;
  };

  TimePoint get_time() const { return environment_.scheduler.get_time(); }
  ConnectionHandle add_client_handle(ConnectionHandle handle, ConnectionHistory& history);
  Bytes generate_next_bytes(ConnectionHandle handle, std::size_t size);
  void add_to_batch(HandleState& state);
  void record_stream_change(HandleState& state);
  void record_state_digest(HandleState& state, std::uint64_t digest);
  void verify_delivery_record(const ConnectionInfo& info, std::size_t size, ByteView payload) const;

  // Tells the servers which history belongs to each newly established connection.
  void publish_connection_ids();
  void record_commits();
  std::optional<Reason> validate_state(ConnectionHandle handle);
  void record_readable(const HandleState& state);
  void record_offer(HandleState& state, const HandoffOffered& offered);
  // `activated` is null for Accepted.
  void record_ownership(HandleState& state, const HandoffActivated* activated);
  void record_outcome(HandleState& state, const HandoffFinished& finished);
  void record_closed(HandleState& state, const Closed& closed);
  void verify_handle(HandleState& state);

  Environment& environment_;
  Host& host_;
  const StoreObservations& store_;
  std::unique_ptr<Endpoint> endpoint_;
  HandleStates states_;
  std::vector<ConnectionHandle> unidentified_handles_;  // Client handles whose ID is not known yet.
  std::vector<ConnectionHandle> batch_handles_;
  std::deque<PendingCommit> pending_commits_;
  std::size_t recorded_fence_count_ = 0;
  ConnectionHandle last_verified_handle_;
};

}  // namespace hst::sim
