#include "handoff/state_sender.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxControlTransferSize = std::size_t{32} << 10;
constexpr std::size_t kChunkSize = std::size_t{64} << 10;
// Bounds the memory of the bulk lane, and the time for which one transfer delays another or the event loop.
constexpr std::size_t kMaxBulkBacklog = std::size_t{1} << 20;

}  // namespace

void StateSender::copy_ahead() {
  if (!lane_ && stream_.get_buffered_size() > kMaxControlTransferSize) start_copying(Lane::kBulk);
  if (!lane_) return;
  send_chunks();
  if (!awaited_offset_ && from_client_.is_first_copy_sent() && to_client_.is_first_copy_sent()) {
    awaited_offset_ = port_.get_bulk_backlog().end;
  }
}

bool StateSender::send_state(const ReadyFrame& consent, const LogPosition& position,
                             ByteView application_state) {
  const bool is_large = stream_.get_buffered_size() + application_state.size() > kMaxControlTransferSize;
  if (!lane_) start_copying(is_large ? Lane::kBulk : Lane::kControl);
  awaited_offset_.reset();
  if (!send_chunks() || is_lane_full()) return false;

  TransferredState state{.path = stream_.estimate_path(consent.target_rtt),
                         .path_token = consent.path_token,
                         .source_incarnation = position.incarnation,
                         .source_position = position.position,
                         .application_state = application_state};
  stream_.get_receive_buffer().export_state(state);
  stream_.get_send_buffer().export_state(state);
  port_.send_message(*lane_, StateMessage{state});
  has_sent_state_ = true;
  if (lane_ == Lane::kBulk) awaited_offset_ = port_.get_bulk_backlog().end;
  return true;
}

bool StateSender::is_transfer_pending() {
  return lane_ == Lane::kBulk && (!awaited_offset_ || port_.get_bulk_backlog().begin < *awaited_offset_);
}

bool StateSender::poll_progress() {
  const StreamOffset read_offset = port_.get_bulk_backlog().begin;
  return std::exchange(progress_offset_, read_offset) != read_offset;
}

void StateSender::add_segment(const Segment& segment, std::size_t size) {
  const StreamOffset end = segment.offset + size;
  if (lane_) from_client_.ranges.insert({segment.offset, end});
  if (has_sent_state_ && segment.has_fin) port_.send_datagram(ChunkMessage{.offset = end, .has_fin = true});
}

bool StateSender::is_lane_full() {
  return lane_ == Lane::kBulk && port_.get_bulk_backlog().get_size() >= kMaxBulkBacklog;
}

void StateSender::start_copying(Lane lane) {
  lane_ = lane;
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
  const std::size_t max_size = has_sent_state_ ? PeerPort::kMaxDatagramChunkSize : kChunkSize;
  ranges.erase({{}, base_offset});
  while (!ranges.empty()) {
    if (!has_sent_state_ && is_lane_full()) return false;
    const OffsetRange range{ranges.front().begin,
                            std::min(ranges.front().end, ranges.front().begin + max_size)};
    const ChunkMessage chunk{.direction = direction,
                             .base_offset = base_offset,
                             .offset = range.begin,
                             .data = buffer.get_view(range)};
    if (has_sent_state_) {
      port_.send_datagram(chunk);
    } else {
      port_.send_message(*lane_, chunk);
    }
    ranges.erase(range);
  }
  return true;
}

}  // namespace hst::core
