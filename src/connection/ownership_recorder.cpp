#include "connection/ownership_recorder.h"

#include "wire/message_buffer.h"
#include "wire/successor.h"

namespace hst::core {
namespace {

// Less is not worth a commit of its own.
constexpr std::uint64_t kMinLargeOutputSize = 64 << 10;

EndRecord::Retention get_retention(CloseCause cause) {
  switch (cause) {
    case CloseCause::kHandedOff:
      return EndRecord::Retention::kNothing;
    case CloseCause::kClosedLocally:
    case CloseCause::kClosedByPeer:
      return EndRecord::Retention::kEndOffset;
    default:
      // Also after kCompleted, because the client may lack the last ACK.
      return EndRecord::Retention::kState;
  }
}

}  // namespace

OwnershipRecorder::OwnershipRecorder(Recorder& recorder, const ConnectionEpoch& ownership,
                                     const Stream& stream, const ActivationRecord& activation,
                                     const HandoffActivated& state, bool allows_takeover)
    : recorder_(recorder),
      stream_(stream),
      ownership_(ownership),
      is_resumable_(activation.resume_secret_hash.has_value()),
      allows_takeover_(allows_takeover) {
  append_record(activation);
  const SendBuffer& output = stream.get_send_buffer();
  record_output(output.get_view(output.get_unsaved_range()));
  record_checkpoint(state.state_version, state.application_state);
  for (const Bytes& change : state.state_changes) record_change(state.state_version, change);
}

void OwnershipRecorder::record_output(ByteView data) {
  if (!is_resumable_) return;
  const SendBuffer& output = stream_.get_send_buffer();
  const OffsetRange unsaved = output.get_unsaved_range();
  const StreamOffset offset{unsaved.end.get_value() - data.size()};
  append_record(OutputRecord{unsaved.begin, offset, data, output.is_finished()}, data.size());
  is_state_current_ = false;
  recorded_output_size_ = static_cast<std::uint32_t>(unsaved.get_size());
}

void OwnershipRecorder::record_saved_output() {
  // The members' copies count towards max_buffered_bytes, so they follow a slow reader too.
  if (recorded_output_size_ < kMinLargeOutputSize || !is_state_current_ ||
      stream_.get_send_buffer().get_unsaved_range().get_size() > recorded_output_size_ / 2)
    return;
  record_output({});
  record_unchanged_state();
}

void OwnershipRecorder::record_checkpoint(std::uint32_t version, ByteView state) {
  if (!is_resumable_) return;
  append_record(StateRecord{/*is_checkpoint=*/true, version, state}, state.size());
  checkpoint_version_ = version;
  checkpoint_size_ = state.size();
  changes_size_ = 0;
  is_state_current_ = true;
}

void OwnershipRecorder::record_change(std::uint32_t version, ByteView change) {
  if (!is_resumable_) return;
  append_record(StateRecord{/*is_checkpoint=*/false, version, change}, change.size());
  changes_size_ += change.size();
  is_state_current_ = true;
}

void OwnershipRecorder::record_end(CloseCause cause, ReasonCode reason_code) {
  EndRecord::Retention retention = get_retention(cause);
  // The previous owner's log group may ask whether the session has arrived here.
  if (allows_takeover_ || ((has_open_session() || is_only_sending_) && ownership_.epoch > Epoch{1}))
    retention = std::max(retention, EndRecord::Retention::kEndOffset);
  // The members keep the output until a record tells them that the client has saved it.
  if (cause == CloseCause::kCompleted && is_state_current_) {
    record_output({});
    record_unchanged_state();
  }
  append_record(EndRecord{retention});
  // It starts the resume_timeout of the remaining output.
  if (is_only_sending_ && is_resumable_ && cause == CloseCause::kTimedOut)
    append_session_record({.cause = cause});
  if (!has_open_session()) return;
  if (cause == CloseCause::kHandedOff)
    return append_session_record({.handoff_target = get_takeover_target()});
  // The log group decides the other cases, once it knows that no ownership follows.
  if (cause == CloseCause::kHandedOffUnconfirmed || cause == CloseCause::kOutcomeUnknown) {
    if (!has_client_closed_ || !handoff_target_ || reason_code == ReasonCode::kUnspecified) return;
    // A snapshot has no field for the code, and earlier releases ignore what follows the target.
    append_values(*handoff_target_, reason_code);
    return record_client_close();
  }
  const bool may_be_resumed =
      is_resumable_ && retention == EndRecord::Retention::kState && cause != CloseCause::kCompleted;
  append_session_record({.kind = may_be_resumed ? SessionRecord::Kind::kUpdate : SessionRecord::Kind::kEnd,
                         .account = account_,
                         .cause = cause,
                         .reason_code = reason_code});
}

void OwnershipRecorder::record_session(SessionRecord::Kind kind, std::string account) {
  account_ = std::move(account);
  has_ended_session_ = account_.empty();
  append_session_record({.kind = kind, .account = account_, .cause = CloseCause::kOwnerLost});
}

void OwnershipRecorder::record_session_end(CloseCause cause, ReasonCode reason_code) {
  is_only_sending_ = true;
  if (!has_open_session()) return;
  // It makes the state outdated, because a resume from an earlier one would deliver further input.
  record_output({});
  append_session_record(
      {.kind = SessionRecord::Kind::kEnd, .account = account_, .cause = cause, .reason_code = reason_code});
  account_.clear();
  if (get_takeover_target().empty()) return handoff_target_.reset();
  append_session_record({.handoff_target = *handoff_target_});
}

void OwnershipRecorder::record_handoff_target(Epoch epoch, const AcceptMessage& accept) {
  if (!has_open_session() && !allows_takeover_) return;
  Successor target{epoch,
                   accept.target_ticket.incarnation,
                   accept.target_ticket.store_position,
                   accept.target_group.version,
                   {}};
  for (const LogMember& member : accept.target_group.members) target.member_names.push_back(member.name);
  handoff_target_ = std::make_unique<Bytes>();
  append_values(*handoff_target_, target);
  append_session_record(
      {.account = account_, .cause = CloseCause::kOwnerLost, .handoff_target = *handoff_target_});
}

void OwnershipRecorder::record_client_close() {
  if (!handoff_target_) return;
  has_client_closed_ = true;
  append_session_record(
      {.account = account_, .cause = CloseCause::kClosedByPeer, .handoff_target = *handoff_target_});
}

// The target's log group would forget the attempt after answer_retention.
void OwnershipRecorder::record_handoff_abort() {
  if (std::exchange(handoff_target_, nullptr))
    append_session_record({.account = account_, .cause = CloseCause::kOwnerLost});
}

void OwnershipRecorder::append_session_record(SessionRecord record) {
  record.offset = stream_.get_receive_buffer().get_consumed_offset();
  append_record(record, record.account.size() + record.handoff_target.size());
}

}  // namespace hst::core
