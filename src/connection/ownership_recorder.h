#pragma once

#include "connection/recorder.h"
#include "hst/events.h"
#include "stream/stream.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Appends the records that a replicated log has for one ownership beside its deliveries: enough to order it
// after its predecessor and, if the client may resume it, to rebuild its state on another server.
class OwnershipRecorder {
 public:
  // Appends the activation. `stream` must outlive this object.
  OwnershipRecorder(Recorder& recorder, const ConnectionEpoch& ownership, const Stream& stream,
                    const ActivationRecord& activation, const HandoffActivated& state, bool allows_takeover);

  bool is_resumable() const { return is_resumable_; }
  // The next three do nothing unless is_resumable(). `data` has just been written.
  void record_output(ByteView data);
  void record_checkpoint(std::uint32_t version, ByteView state);
  void record_change(std::uint32_t version, ByteView change);
  // Lets the members free a large burst of output that the client has saved, although no write follows it.
  void record_saved_output();
  void record_end(CloseCause cause, ReasonCode reason_code = ReasonCode::kUnspecified);

  // `kind` is kStart or kUpdate. An empty `account` means that the session has ended before this ownership.
  void record_session(SessionRecord::Kind kind, std::string account);
  bool has_open_session() const { return !account_.empty(); }
  // The session has ended before this ownership, but its state still names the account.
  bool has_ended_session() const { return has_ended_session_; }
  // As in Endpoint::record_session_end(). The ownership continues, to deliver its output.
  void record_session_end(CloseCause cause, ReasonCode reason_code);
  // The target can become the owner from now on.
  void record_handoff_target(Epoch epoch, const AcceptMessage& accept);
  // The client has closed during a handoff, which ends the session unless the target is activated.
  void record_client_close();
  void record_handoff_abort();

  void handle_input() { is_state_current_ = false; }
  // Whether a state record follows the last input and output.
  bool is_state_current() const { return is_state_current_; }
  void record_unchanged_state() { record_change(checkpoint_version_, {}); }
  // A change in another version than its checkpoint's could not be applied.
  bool accepts_change(std::uint32_t version) const { return version == checkpoint_version_; }
  bool is_checkpoint_due(std::uint32_t version) const {
    return is_resumable_ && (changes_size_ > checkpoint_size_ || !accepts_change(version));
  }

 private:
  void append_record(const OwnershipRecord::Details& details, std::size_t payload_size = 0) {
    recorder_.append_record({ownership_.connection, ownership_.epoch, details}, payload_size);
  }

  void append_session_record(SessionRecord record);
  ByteView get_takeover_target() const {
    return allows_takeover_ && handoff_target_ ? *handoff_target_ : ByteView{};
  }

  Recorder& recorder_;
  const Stream& stream_;
  const ConnectionEpoch ownership_;
  std::uint32_t recorded_output_size_ = 0;  // What the members hold.
  const bool is_resumable_;
  const bool allows_takeover_;  // The row names the target of a handoff, also without an open session.
  bool is_state_current_ = false;
  bool has_ended_session_ = false;
  bool is_only_sending_ = false;           // After record_session_end().
  bool has_client_closed_ = false;         // During a handoff.
  std::unique_ptr<Bytes> handoff_target_;  // As in SessionRecord. Null outside a handoff.
  std::uint32_t checkpoint_version_ = 0;
  std::size_t checkpoint_size_ = 0;
  std::size_t changes_size_ = 0;
  std::string account_;
};

}  // namespace hst::core
