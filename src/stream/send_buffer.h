#pragma once

#include "loss_recovery/sent_ranges.h"
#include "stream/offset_buffer.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Keeps the outgoing direction's unsaved bytes, and knows which of them need a transmission.
// FIN occupies the offset after the last byte. Invariant: saved <= sent offset <= get_end_offset().
class SendBuffer {
 public:
  SendBuffer(std::size_t capacity, BufferBudget& budget)
      : buffer_(budget, OffsetBuffer::Headroom::kFull, OffsetBuffer::Direction::kSend), capacity_(capacity) {}

  std::size_t get_free_size() const {
    const std::size_t limit = std::min<std::size_t>(capacity_, buffer_.get_allowed_size());
    return limit - std::min(limit, buffer_.get_size());
  }
  void add_quota(BufferQuota& quota) { buffer_.add_quota(quota); }
  // Null if only the buffer's own capacity limits it.
  const BufferQuota* find_limiting_quota() const {
    return buffer_.get_allowed_size() < capacity_ ? &buffer_.get_tightest_quota() : nullptr;
  }
  // Call it while the peer consumes nothing. If it holds all that a quota allows, it may be waiting for the
  // rest of a message. Returns whether the buffer has gained free space.
  bool request_exemption();
  void write(ByteView data) { buffer_.write(get_written_offset(), data); }
  void finish() { is_finished_ = true; }
  // The offsets from `offset` on must not be sent yet. At first there is no such limit.
  void set_release_limit(StreamOffset offset) { release_limit_ = offset; }

  StreamOffset get_saved_offset() const { return saved_offset_; }
  StreamOffset get_sent_offset() const { return sent_offset_; }
  StreamOffset get_written_offset() const { return buffer_.get_end(); }
  StreamOffset get_end_offset() const { return get_written_offset() + (is_finished_ ? 1 : 0); }
  // Converts an offset that may count FIN to a byte count.
  StreamOffset exclude_fin(StreamOffset offset) const { return std::min(offset, get_written_offset()); }
  OffsetRange get_unsaved_range() const { return {buffer_.get_begin(), buffer_.get_end()}; }
  ByteView get_view(OffsetRange range) const {
    return buffer_.get_view({range.begin, exclude_fin(range.end)});
  }
  void prefetch_storage() const { buffer_.prefetch_storage(); }
  bool is_finished() const { return is_finished_; }
  bool is_saved() const { return saved_offset_ == get_end_offset(); }
  // Whether the peer has yet to save an offset that this side may send.
  bool is_awaiting_peer() const { return saved_offset_ < std::min(get_end_offset(), release_limit_); }
  bool is_within_window() const { return get_written_offset() <= peer_limit_; }
  bool is_complete() const { return is_finished_ && is_saved(); }

  // The offsets that were never sent and that the release limit and the peer's window admit.
  OffsetRange get_unsent_range() const {
    const StreamOffset window_end = is_within_window() ? get_end_offset() : peer_limit_;
    return {sent_offset_, std::min(window_end, release_limit_)};
  }
  // The offsets that were sent and are not known to have arrived.
  const OffsetRangeSet& get_unreceived_ranges() const { return ranges_.unreceived; }
  bool is_first_byte_received() const {
    return sent_offset_ > StreamOffset{} && !ranges_.unreceived.contains(StreamOffset{});
  }
  // The unreceived offsets that await retransmission.
  const OffsetRangeSet& get_lost_ranges() const { return ranges_.lost; }
  SentRanges& get_sent_ranges() { return ranges_; }

  void mark_sent(OffsetRange range);
  void mark_received(OffsetRange range) { ranges_.mark_received(range); }
  void mark_lost(OffsetRange range) { ranges_.mark_lost(range); }
  // Makes every unsaved offset that was sent unreceived again: what one owner received, the next may lack.
  void forget_receipts();
  // These return whether the value advanced. An ACK beyond the sent offset is ignored.
  bool mark_saved(StreamOffset offset);
  bool raise_limit(StreamOffset limit);

  void export_state(TransferredState& state) const;
  // These return false at the memory limit, or if the argument does not continue the imported chunks.
  [[nodiscard]] bool import_chunk(const ChunkMessage& chunk);
  [[nodiscard]] bool import_state(const TransferredState& state);
  // Frees the memory of a closed connection. The offsets stay meaningful.
  void discard();

 private:
  OffsetBuffer buffer_;
  std::uint32_t capacity_;
  bool is_finished_ = false;
  StreamOffset saved_offset_;
  StreamOffset sent_offset_;
  StreamOffset peer_limit_;
  StreamOffset release_limit_{UINT64_MAX};
  SentRanges ranges_;
};

}  // namespace hst::core
