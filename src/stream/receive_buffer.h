#pragma once

#include "loss_recovery/fec_decoder.h"
#include "stream/offset_buffer.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Reassembles the incoming direction and controls its window.
// Invariant: acknowledged <= consumed <= contiguous offset.
class ReceiveBuffer {
 public:
  // Unlike a send buffer, it stays full only while the application lags, so its peak memory matters most.
  ReceiveBuffer(std::size_t capacity, BufferBudget& budget)
      : buffer_(budget, OffsetBuffer::Headroom::kQuarter), capacity_(capacity) {}

  // Returns whether the bytes are held now or were consumed before. If not, their packet must not be SACKed.
  [[nodiscard]] bool insert(StreamOffset offset, ByteView data, bool has_fin);
  // FEC symbols need a history of the received bytes.
  void keep_history();
  void discard_history() { decoder_.reset(); }
  // Returns the ranges that it has recovered and inserted.
  OffsetRangeSet apply_fec_symbols(PacketNumber packet_number, OffsetRange window, ByteView symbols);
  ByteView peek() const { return buffer_.get_view(get_unread_range()); }
  void consume(std::size_t size) { buffer_.release(get_consumed_offset() + size); }
  void acknowledge(StreamOffset offset) { acknowledged_offset_ = std::max(acknowledged_offset_, offset); }

  StreamOffset get_acknowledged_offset() const { return acknowledged_offset_; }
  StreamOffset get_consumed_offset() const { return buffer_.get_begin(); }
  StreamOffset get_contiguous_offset() const { return contiguous_offset_; }
  OffsetRange get_unread_range() const { return {get_consumed_offset(), contiguous_offset_}; }
  // Both include the bytes that arrived out of order.
  OffsetRangeSet get_held_ranges() const;
  std::size_t get_size() const { return buffer_.get_size(); }
  ByteView get_view(OffsetRange range) const { return buffer_.get_view(range); }
  // Call it before the first window is advertised.
  void limit_capacity(std::size_t capacity) { capacity_ = std::min(capacity_, capacity); }
  void add_quota(BufferQuota& quota) { buffer_.add_quota(quota); }
  bool is_exempt() const { return buffer_.is_exempt(); }
  bool is_blocked() const { return buffer_.is_blocked(); }
  bool is_exempt_from_added_quota() const { return buffer_.is_exempt_from_added_quota(); }
  bool is_blocked_by_added_quota() const { return buffer_.is_blocked_by_added_quota(); }
  bool has_fin_at(StreamOffset offset) const { return fin_offset_ == offset; }
  bool is_finished() const { return has_fin_at(contiguous_offset_); }
  bool is_fully_acknowledged() const { return acknowledged_offset_ == get_consumed_offset(); }
  bool is_complete() const { return has_fin_at(acknowledged_offset_); }
  // Advances whenever the application has something new to read, FIN included.
  StreamOffset get_readable_end() const { return contiguous_offset_ + (is_finished() ? 1 : 0); }
  // The value of ACK. FIN is saved together with the last byte.
  StreamOffset get_saved_offset() const { return acknowledged_offset_ + (is_complete() ? 1 : 0); }

  bool needs_window_update() const {
    return get_consumed_offset() + (capacity_ - capacity_ / 4) > advertised_limit_;
  }
  WindowFrame advertise_window();
  RangeReportFrame make_range_report() const;

  void export_state(TransferredState& state) const;
  // Stores bytes that the source received within its own window. Returns false at the memory limit.
  [[nodiscard]] bool import_chunk(const ChunkMessage& chunk);
  // Returns false if the imported chunks do not match `state`.
  [[nodiscard]] bool import_state(const TransferredState& state);
  // Frees the memory of a closed connection. Only the acknowledged and contiguous offsets stay meaningful.
  void discard();

 private:
  static constexpr StreamOffset kNoFin{UINT64_MAX};

  bool store(StreamOffset offset, ByteView data, bool has_fin);
  void advance_contiguous_offset(StreamOffset offset);

  OffsetBuffer buffer_;
  std::size_t capacity_;
  StreamOffset acknowledged_offset_;
  StreamOffset contiguous_offset_;
  StreamOffset advertised_limit_;
  StreamOffset fin_offset_ = kNoFin;
  OffsetRangeSet out_of_order_;
  std::unique_ptr<FecDecoder> decoder_;
};

}  // namespace hst::core
