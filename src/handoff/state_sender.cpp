#include "handoff/state_sender.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxControlTransferSize = std::size_t{32} << 10;
constexpr std::size_t kChunkSize = std::size_t{64} << 10;
// Bounds the memory of the bulk link, and the time for which one transfer delays another or the event loop.
constexpr std::size_t kMaxBulkBacklog = std::size_t{1} << 20;
// A link carries one backlog in each RTT, so a longer link gets this one for each whole kBulkBacklogInterval.
constexpr Duration kBulkBacklogInterval = 50ms;
constexpr Duration kMaxBulkBacklogRtt = 400ms;
// The target resends this much at once. If more unsent bytes counted as sent, they would wait for a range
// report.
constexpr std::size_t kMaxSharedOutputSize = 10 * kBaseDatagramSize;

}  // namespace

void StateSender::copy_ahead() {
  if (!link_kind_ && stream_.get_buffered_size() > kMaxControlTransferSize) start_copying(LinkKind::kBulk);
  if (!link_kind_) return;
  send_chunks();
  if (!awaited_offset_ && from_client_.is_first_copy_sent() && to_client_.is_first_copy_sent()) {
    awaited_offset_ = peer_.get_bulk_backlog().end;
  }
}

void StateSender::handle_freeze() {
  const SendBuffer& output = stream_.get_send_buffer();
  is_output_shared_ = !output.is_finished() && output.is_within_window() &&
                      output.get_written_offset() - output.get_sent_offset() <= kMaxSharedOutputSize;
}

bool StateSender::send_state(const ReadyFrame& consent, const LastBatch& batch, ByteView application_state) {
  if (sent_state_ == SentState::kProvisional) {
    if (!batch.is_committed) return false;
    peer_.send_message(*link_kind_, StateCommittedMessage{});
    sent_state_ = SentState::kCommitted;
    return true;
  }
  const bool is_large = stream_.get_buffered_size() + application_state.size() > kMaxControlTransferSize;
  if (!link_kind_) start_copying(is_large ? LinkKind::kBulk : LinkKind::kControl);
  awaited_offset_.reset();
  if (!send_chunks() || is_link_full()) return false;

  TransferredState state{.path = stream_.estimate_path(consent.target_rtt),
                         .path_token = consent.path_token,
                         .source_incarnation = batch.position.incarnation,
                         .source_position = batch.position.position,
                         .application_state = application_state};
  stream_.get_receive_buffer().export_state(state);
  stream_.get_send_buffer().export_state(state);
  if (is_output_shared_) state.sent_offset = state.written_offset;
  peer_.send_message(*link_kind_, StateMessage{state, /*is_provisional=*/!batch.is_committed});
  sent_state_ = batch.is_committed ? SentState::kCommitted : SentState::kProvisional;
  if (link_kind_ == LinkKind::kBulk) awaited_offset_ = peer_.get_bulk_backlog().end;
  return batch.is_committed;
}

bool StateSender::is_transfer_pending() {
  return link_kind_ == LinkKind::kBulk &&
         (!awaited_offset_ || peer_.get_bulk_backlog().begin < *awaited_offset_);
}

bool StateSender::poll_progress() {
  const StreamOffset read_offset = peer_.get_bulk_backlog().begin;
  return std::exchange(progress_offset_, read_offset) != read_offset;
}

void StateSender::add_segment(const Segment& segment, std::size_t size) {
  const StreamOffset end = segment.offset + size;
  if (link_kind_) from_client_.ranges.insert({segment.offset, end});
  if (has_sent_state() && segment.has_fin) peer_.forward_chunk(ChunkMessage{.offset = end, .has_fin = true});
}

bool StateSender::is_link_full() {
  if (link_kind_ != LinkKind::kBulk) return false;
  const Duration rtt = std::clamp(peer_.get_rtt(), kBulkBacklogInterval, kMaxBulkBacklogRtt);
  return peer_.get_bulk_backlog().get_size() / kMaxBulkBacklog >=
         static_cast<std::uint64_t>(rtt / kBulkBacklogInterval);
}

void StateSender::start_copying(LinkKind link_kind) {
  link_kind_ = link_kind;
  const ReceiveBuffer& receive_buffer = stream_.get_receive_buffer();
  from_client_ = {receive_buffer.get_held_ranges(),
                  receive_buffer.get_consumed_offset() + receive_buffer.get_size()};
  to_client_.first_copy_end = stream_.get_send_buffer().get_written_offset();
}

bool StateSender::send_chunks() {
  const ReceiveBuffer& receive_buffer = stream_.get_receive_buffer();
  const OffsetRange unsaved = stream_.get_send_buffer().get_unsaved_range();
  to_client_.ranges.insert({std::exchange(queued_written_offset_, unsaved.end), unsaved.end});
  return send_chunks(Direction::kFromClient, receive_buffer, receive_buffer.get_consumed_offset(),
                     from_client_.ranges) &&
         send_chunks(Direction::kToClient, stream_.get_send_buffer(), unsaved.begin, to_client_.ranges);
}

template <typename Buffer>
bool StateSender::send_chunks(Direction direction, const Buffer& buffer, StreamOffset base_offset,
                              OffsetRangeSet& ranges) {
  const std::size_t max_size = has_sent_state() ? PeerSender::kMaxDatagramChunkSize : kChunkSize;
  ranges.erase({{}, base_offset});
  while (!ranges.empty()) {
    if (!has_sent_state() && is_link_full()) return false;
    const OffsetRange range{ranges.front().begin,
                            std::min(ranges.front().end, ranges.front().begin + max_size)};
    const ChunkMessage chunk{.direction = direction,
                             .base_offset = base_offset,
                             .offset = range.begin,
                             .data = buffer.get_view(range)};
    if (has_sent_state()) {
      peer_.forward_chunk(chunk);
    } else {
      peer_.send_message(*link_kind_, chunk);
    }
    ranges.erase(range);
  }
  return true;
}

}  // namespace hst::core
