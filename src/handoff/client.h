#pragma once

#include "handoff/state_machine.h"

namespace hst::core {

// The client's side of one attempt.
class ClientHandoff {
 public:
  using enum ClientTable::State;

  ClientHandoff(HandoffHost& host, const PrepareFrame& prepare, TimePoint now);

  void handle_target_frames(TimePoint now, const Packet& packet);
  // Whether READY makes a response to the packet's path challenge unnecessary.
  bool is_answered_by_consent(const Packet& packet) const;
  // The source is alive and still lacks READY, so this side's messages were lost, not queued.
  void handle_repeated_prepare(TimePoint now);
  // From the source or the target.
  void handle_vote(const VoteFrame& frame);
  void handle_connection_end() { apply_trigger(Trigger::kEnd); }

  void write_source_frames(TimePoint now, Writer& frames);
  void write_target_frames(TimePoint now, bool is_source_lost, Writer& frames);
  TimePoint get_deadline() const {
    return std::min(probe_timer_.get_deadline(), ready_timer_.get_deadline());
  }

  Epoch get_epoch() const { return machine_.get_epoch(); }
  ClientTable::State get_state() const { return machine_.get_state(); }
  // Whether a server has announced the outcome, so that the client's own vote has not decided it.
  bool is_outcome_from_server() const { return is_outcome_from_server_; }
  Duration get_target_rtt() const { return consent_.target_rtt; }

 private:
  RepeatSchedule get_probe_schedule() const;
  RepeatSchedule get_ready_schedule() const;
  bool apply_trigger(Trigger trigger);

  HandoffHost& host_;
  StateMachine<ClientTable> machine_;
  TimePoint start_time_;
  Duration consent_timestamp_{};  // Since start_time_.
  RepeatTimer probe_timer_;
  RepeatTimer ready_timer_;
  bool is_source_lost_ = false;
  ReadyFrame consent_;
  bool is_outcome_from_server_ = false;
};

}  // namespace hst::core
