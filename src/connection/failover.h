#pragma once

#include "connection/input_monitor.h"
#include "connection/possible_owner.h"
#include "connection/suspicion.h"
#include "connection/takeover_ticket.h"
#include "stream/stream.h"

namespace hst {

struct ResumeState {
  Duration failover_timeout;
  Secret secret;
  core::PossibleOwner predecessor;
  core::ResumePoint point;  // Its saved offset is the final offset.
  Bytes unsaved_bytes;      // From the final offset on.
  bool is_finished = false;
  // Of the attempts since the connection was last active.
  std::size_t failed_attempt_count = 0;
  TimePoint expiry_time;
  TimePoint outage_start_time;
  std::vector<SocketAddress> lookup_addresses;
  bool allows_takeover = false;
};

namespace core {

// A live member completes a handshake in this time, also at 30% loss and with a lost owner's other clients.
inline constexpr Duration kFirstResumeHandshakeTimeout = 1s;

// What a client with a failover_timeout adds to its connection: it asks the log group to fence a silent
// owner, and carries the right to resume from one handle to the next (protocol.md, "Failover").
class Failover {
 public:
  Failover(EndpointContext& context, Duration timeout, bool allows_takeover);
  Failover(EndpointContext& context, Route client_route, const ResumeState& state);

  Duration get_timeout() const { return timeout_; }
  bool allows_takeover() const { return allows_takeover_; }
  ClientParameters make_parameters() const;
  // As in Endpoint. `owner` is the current one.
  std::optional<TakeoverTicket> make_takeover_ticket(const PossibleOwner& owner) const;

  // --- While the owner has not shown that its activation is committed ---

  bool is_resuming() const { return attempt_.has_value(); }
  // Both require is_resuming(). Each attempt tries another member, and waits longer for it.
  LogMember select_member() const;
  Duration get_handshake_timeout() const;
  // After a failed attempt, the log may have replaced all members that this client knows. Asks the next of
  // `lookup_addresses` for the present ones, from which the next attempt selects.
  void send_lookup(std::span<const SocketAddress> lookup_addresses);
  // Returns whether `reply` is about the former owner of a resume.
  bool handle_reply(const GroupReplyPacket& reply) { return attempt_ && former_owner_->handle_reply(reply); }
  void write_frames(Writer& frames) const;
  // The member delivers nothing before the activation, and has all of the lost owner's clients to serve. So
  // packets leave in batches, four times in an RTT. A batch ends with the first poll that has no packet.
  void record_poll(bool has_packet, Duration rtt) {
    if (std::exchange(is_batch_open_, has_packet) && !has_packet) batch_time_ = context_.now + rtt / 4;
  }
  TimePoint get_batch_time() const { return batch_time_; }
  // The log of `owner` has the state until then.
  void set_former_owner(const PossibleOwner& owner) { former_owner_ = owner; }
  const std::optional<PossibleOwner>& get_former_owner() const { return former_owner_; }
  void handle_committed_activation() {
    former_owner_.reset();
    attempt_.reset();
  }

  // --- Detection ---

  // `silence_start_time` is kNever while `owner` answers.
  void monitor_owner(const PossibleOwner* owner, TimePoint silence_start_time, const Stream& stream);
  void handle_pending_reply(const GroupReplyPacket& reply);
  const Suspicion& get_suspicion() const { return suspicion_; }
  // Requires a confirmed suspicion. Starts the handshake of a resume at `point`, unless it has recently
  // started one.
  void prepare_resume(const PossibleOwner& owner, const ResumePoint& point);
  void handle_owner_data() { input_monitor_.record_data(context_.now); }
  TimePoint get_ping_time(TimePoint last_ping_time) const;

  // --- After a failure ---

  // Copies what a resume needs of `stream`, which will not change any more.
  void save_stream(const ResumePoint& point, const SendBuffer& output);
  // Returns null if the stream was not saved, or the attempts have lasted for final_offset_timeout.
  std::shared_ptr<const ResumeState> make_resume_state(const PossibleOwner& predecessor,
                                                       StreamOffset final_offset,
                                                       const std::vector<SocketAddress>& lookup_addresses);

 private:
  struct Attempt {
    ResumePoint point;
    std::size_t index = 0;
    TimePoint expiry_time;
    std::size_t lookup_count = 0;
  };
  struct SavedStream {
    ResumePoint point;
    Bytes unsaved_bytes;
    bool is_finished = false;
  };

  EndpointContext& context_;
  const Duration timeout_;
  const Secret secret_;
  const bool allows_takeover_;
  std::optional<PossibleOwner> former_owner_;
  std::optional<Attempt> attempt_;
  std::optional<SavedStream> saved_stream_;
  Suspicion suspicion_;
  TimePoint outage_start_time_ = kNever;
  TimePoint next_early_handshake_time_ = kImmediately;
  InputMonitor input_monitor_;
  TimePoint batch_time_ = kImmediately;
  bool is_batch_open_ = false;
};

}  // namespace core
}  // namespace hst
