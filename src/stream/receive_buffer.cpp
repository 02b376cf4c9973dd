#include "stream/receive_buffer.h"

namespace hst::core {
namespace {

// Bounds the cost of an insertion.
constexpr std::size_t kMaxOutOfOrderRanges = 8192;
// The sender resends whatever a report omits.
constexpr std::size_t kMaxReportedRanges = 36;

}  // namespace

bool ReceiveBuffer::insert(StreamOffset offset, ByteView data, bool has_fin) {
  const StreamOffset end = offset + data.size();
  if (end > advertised_limit_) return false;
  if (end > get_consumed_offset() + buffer_.get_allowed_size())
    buffer_.request_exemption(end - get_consumed_offset());
  return store(offset, data, has_fin);
}

bool ReceiveBuffer::store(StreamOffset offset, ByteView data, bool has_fin) {
  const StreamOffset end = offset + data.size();
  const bool contradicts_fin = end > fin_offset_ || (has_fin && fin_offset_ != kNoFin && end != fin_offset_);
  if (contradicts_fin || (has_fin && end < buffer_.get_end())) return false;
  if (end > contiguous_offset_ && !data.empty()) {
    const bool is_in_order = offset <= contiguous_offset_;
    if (end - get_consumed_offset() > buffer_.get_allowed_size()) return false;
    if (!is_in_order && out_of_order_.size() >= kMaxOutOfOrderRanges) return false;
    const StreamOffset begin = std::max(offset, contiguous_offset_);
    buffer_.write(begin, data.last(end - begin));
    if (is_in_order) {
      advance_contiguous_offset(end);
    } else {
      out_of_order_.insert({begin, end});
    }
  }
  if (has_fin) fin_offset_ = end;
  if (decoder_) decoder_->add_bytes(offset, data);
  return true;
}

void ReceiveBuffer::keep_history() {
  if (decoder_) return;
  decoder_ = std::make_unique<FecDecoder>(get_consumed_offset());
  for (const OffsetRange& range : get_held_ranges()) decoder_->add_bytes(range.begin, get_view(range));
}

OffsetRangeSet ReceiveBuffer::apply_fec_symbols(PacketNumber packet_number, OffsetRange window,
                                                ByteView symbols) {
  keep_history();
  decoder_->add_symbols(packet_number, window, symbols);
  OffsetRangeSet inserted;
  for (const OffsetRange& range : decoder_->decode()) {
    if (insert(range.begin, decoder_->get_view(range), /*has_fin=*/false)) inserted.insert(range);
  }
  return inserted;
}

void ReceiveBuffer::advance_contiguous_offset(StreamOffset offset) {
  contiguous_offset_ = std::max(contiguous_offset_, offset);
  for (const OffsetRange& range : out_of_order_) {
    if (range.begin > contiguous_offset_) break;
    contiguous_offset_ = std::max(contiguous_offset_, range.end);
  }
  out_of_order_.erase({{}, contiguous_offset_});
}

OffsetRangeSet ReceiveBuffer::get_held_ranges() const {
  OffsetRangeSet ranges = out_of_order_;
  ranges.insert(get_unread_range());
  return ranges;
}

WindowFrame ReceiveBuffer::advertise_window() {
  advertised_limit_ = std::max(advertised_limit_, get_consumed_offset() + capacity_);
  return {advertised_limit_};
}

RangeReportFrame ReceiveBuffer::make_range_report() const {
  RangeReportFrame report{.contiguous_offset = contiguous_offset_};
  StreamOffset previous_end = contiguous_offset_;
  for (const OffsetRange& range : out_of_order_) {
    if (report.steps.size() == kMaxReportedRanges) break;
    report.steps.push_back({static_cast<std::uint32_t>(range.begin - previous_end),
                            static_cast<std::uint32_t>(range.get_size())});
    previous_end = range.end;
  }
  return report;
}

void ReceiveBuffer::export_state(TransferredState& state) const {
  state.delivered_offset = get_consumed_offset();
  state.received_offset = contiguous_offset_;
  state.receive_limit = advertised_limit_;
  state.has_received_fin = is_finished();
}

bool ReceiveBuffer::import_chunk(const ChunkMessage& chunk) {
  buffer_.release(chunk.base_offset);
  acknowledge(chunk.base_offset);
  advance_contiguous_offset(chunk.base_offset);
  return store(chunk.offset, chunk.data, chunk.has_fin);
}

bool ReceiveBuffer::import_state(const TransferredState& state) {
  advertised_limit_ = state.receive_limit;
  return import_chunk({.base_offset = state.delivered_offset,
                       .offset = state.received_offset,
                       .has_fin = state.has_received_fin}) &&
         get_consumed_offset() == state.delivered_offset && contiguous_offset_ >= state.received_offset;
}

void ReceiveBuffer::discard() {
  buffer_.release(buffer_.get_end());
  out_of_order_.clear();
  discard_history();
}

}  // namespace hst::core
