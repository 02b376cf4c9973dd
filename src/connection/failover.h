#pragma once

#include "connection/possible_owner.h"
#include "stream/stream.h"

namespace hst {

struct ResumeState {
  Duration failover_timeout;
  Secret secret;
  core::PossibleOwner predecessor;
  core::ResumePoint point;
  Bytes unsaved_bytes;  // From the final offset on.
  bool is_finished = false;
  // Of the attempts since the connection was last active.
  std::size_t failed_attempt_count = 0;
  TimePoint expiry_time;
};

namespace core {

// What a client with a failover_timeout adds to its connection: it asks the log group to fence a silent
// owner, and carries the right to resume from one handle to the next (protocol.md, "Failover").
class Failover {
 public:
  Failover(EndpointContext& context, Duration timeout);
  Failover(EndpointContext& context, Route client_route, const ResumeState& state);

  ClientParameters make_parameters() const;

  // --- While the owner has not shown that its activation is committed ---

  bool is_resuming() const { return attempt_.has_value(); }
  // Both require is_resuming(). Each attempt tries another member, and waits longer for it.
  LogMember select_member() const;
  Duration get_handshake_timeout() const;
  void write_frames(Writer& frames) const;
  // The log of `owner` has the state until then.
  void set_former_owner(const PossibleOwner& owner) { former_owner_ = owner; }
  const std::optional<PossibleOwner>& get_former_owner() const { return former_owner_; }
  void handle_committed_activation() {
    former_owner_.reset();
    attempt_.reset();
  }

  // --- Detection ---

  // `silence_start_time` is kNever while `owner` answers.
  void monitor_owner(const PossibleOwner* owner, TimePoint silence_start_time, Duration rtt);
  TimePoint get_deadline() const { return query_deadline_; }

  // --- After a failure ---

  // Copies what a resume needs of `stream`, which will not change any more.
  void save_stream(const ConnectionEpoch& last_ownership, const Stream& stream);
  // Returns null if the stream was not saved, or the attempts have lasted for final_offset_timeout.
  std::shared_ptr<const ResumeState> make_resume_state(const PossibleOwner& predecessor,
                                                       StreamOffset final_offset);

 private:
  struct Attempt {
    ResumePoint point;
    std::size_t index = 0;
    TimePoint expiry_time;
  };
  struct SavedStream {
    ResumePoint point;  // With the saved offset in place of the final offset.
    Bytes unsaved_bytes;
    bool is_finished = false;
  };

  EndpointContext& context_;
  const Duration timeout_;
  const Secret secret_;
  std::optional<PossibleOwner> former_owner_;
  std::optional<Attempt> attempt_;
  std::optional<SavedStream> saved_stream_;
  TimePoint last_query_time_ = TimePoint::min();
  TimePoint query_deadline_ = kNever;
};

}  // namespace core
}  // namespace hst
