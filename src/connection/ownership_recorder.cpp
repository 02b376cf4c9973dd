#include "connection/ownership_recorder.h"

namespace hst::core {
namespace {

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
                                     const HandoffActivated& state)
    : recorder_(recorder),
      stream_(stream),
      ownership_(ownership),
      is_resumable_(activation.resume_secret_hash.has_value()) {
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

void OwnershipRecorder::record_end(CloseCause cause) { append_record(EndRecord{get_retention(cause)}); }

}  // namespace hst::core
