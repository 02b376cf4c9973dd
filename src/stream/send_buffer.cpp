#include "stream/send_buffer.h"

namespace hst::core {

bool SendBuffer::request_exemption() {
  if (get_free_size() > 0 || buffer_.get_size() >= capacity_ || sent_offset_ < get_written_offset() ||
      !ranges_.unreceived.empty())
    return false;
  if (get_written_offset() >= peer_limit_) return false;  // The peer has no room for more.
  buffer_.request_exemption(buffer_.get_size() + 1);
  return get_free_size() > 0;
}

void SendBuffer::mark_sent(OffsetRange range) {
  ranges_.lost.erase(range);
  ranges_.unreceived.insert({sent_offset_, range.end});
  sent_offset_ = std::max(sent_offset_, range.end);
}

void SendBuffer::forget_receipts() { ranges_.unreceived.insert({saved_offset_, sent_offset_}); }

bool SendBuffer::mark_saved(StreamOffset offset) {
  if (offset <= saved_offset_ || offset > sent_offset_) return false;
  mark_received({saved_offset_, offset});
  saved_offset_ = offset;
  buffer_.release(exclude_fin(offset));
  return true;
}

bool SendBuffer::raise_limit(StreamOffset limit) {
  if (limit <= peer_limit_) return false;
  peer_limit_ = limit;
  return true;
}

void SendBuffer::export_state(TransferredState& state) const {
  state.saved_offset = saved_offset_;
  state.sent_offset = sent_offset_;
  state.written_offset = get_written_offset();
  state.send_limit = peer_limit_;
  state.has_written_fin = is_finished_;
}

bool SendBuffer::import_chunk(const ChunkMessage& chunk) {
  buffer_.release(chunk.base_offset);
  if (chunk.offset != get_written_offset()) return false;
  if (buffer_.get_size() + chunk.data.size() > buffer_.get_allowed_size()) return false;
  write(chunk.data);
  return true;
}

bool SendBuffer::import_state(const TransferredState& state) {
  const StreamOffset begin = std::min(state.saved_offset, state.written_offset);
  if (!import_chunk({.base_offset = begin, .offset = state.written_offset})) return false;
  is_finished_ = state.has_written_fin;
  if (buffer_.get_begin() != begin || state.saved_offset > state.sent_offset ||
      state.sent_offset > get_end_offset())
    return false;
  saved_offset_ = state.saved_offset;
  sent_offset_ = state.sent_offset;
  peer_limit_ = state.send_limit;
  forget_receipts();
  return exclude_fin(sent_offset_) <= peer_limit_;
}

void SendBuffer::discard() {
  buffer_.release(get_written_offset());
  ranges_.mark_received({{}, sent_offset_});
}

}  // namespace hst::core
