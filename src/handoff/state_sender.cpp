#include "handoff/state_sender.h"

namespace hst::core {
namespace {

constexpr std::size_t kMaxControlTransferSize = std::size_t{32} << 10;
constexpr std::size_t kChunkSize = std::size_t{64} << 10;
// Bounds the memory of the bulk lane, and the time for which one transfer delays another or the event loop.
constexpr std::size_t kMaxBulkBacklog = std::size_t{1} << 20;

}  // namespace

void StateSender::copy_ahead() {
  select_lane(stream_.get_buffered_size());
  if (lane_ == Lane::kControl) return;
  send_chunks();
  if (!awaited_offset_ && from_client_.is_empty() && to_client_.is_empty())
    awaited_offset_ = port_.get_bulk_backlog().end;
}

bool StateSender::send_state(const ReadyFrame& consent, ByteView application_state) {
  select_lane(stream_.get_buffered_size() + application_state.size());
  awaited_offset_.reset();
  if (!send_chunks()) return false;

  TransferredState state{.path = stream_.estimate_path(consent.target_rtt),
                         .path_token = consent.path_token,
                         .application_state = application_state};
  stream_.get_receive_buffer().export_state(state);
  stream_.get_send_buffer().export_state(state);
  port_.send_message(lane_, StateMessage{state});
  if (lane_ == Lane::kBulk) awaited_offset_ = port_.get_bulk_backlog().end;
  late_ranges_ = stream_.get_receive_buffer().get_out_of_order_ranges();
  return true;
}

bool StateSender::is_transfer_pending() {
  return lane_ == Lane::kBulk && (!awaited_offset_ || port_.get_bulk_backlog().begin < *awaited_offset_);
}

bool StateSender::poll_progress() {
  const StreamOffset read_offset = port_.get_bulk_backlog().begin;
  return std::exchange(progress_offset_, read_offset) != read_offset;
}

void StateSender::add_late_segment(const Segment& segment, std::size_t size) {
  const StreamOffset end = segment.offset + size;
  late_ranges_.insert({std::max(segment.offset, stream_.get_receive_buffer().get_consumed_offset()), end});
  if (segment.has_fin) port_.send_datagram(ChunkMessage{.offset = end, .has_fin = true});
}

void StateSender::forward_segments() {
  const ReceiveBuffer& buffer = stream_.get_receive_buffer();
  for (OffsetRange range : late_ranges_) {
    for (; !range.is_empty(); range.begin += PeerPort::kMaxDatagramChunkSize) {
      const ByteView data =
          buffer.get_view({range.begin, std::min(range.end, range.begin + PeerPort::kMaxDatagramChunkSize)});
      port_.send_datagram(
          ChunkMessage{.base_offset = buffer.get_consumed_offset(), .offset = range.begin, .data = data});
    }
  }
  late_ranges_.clear();
}

void StateSender::select_lane(std::size_t transfer_size) {
  if (lane_ == Lane::kBulk || transfer_size <= kMaxControlTransferSize) return;
  lane_ = Lane::kBulk;
  from_client_ = stream_.get_receive_buffer().get_unread_range();
  to_client_ = stream_.get_send_buffer().get_unsaved_range();
}

bool StateSender::send_chunks() {
  const ReceiveBuffer& receive_buffer = stream_.get_receive_buffer();
  const SendBuffer& send_buffer = stream_.get_send_buffer();
  return send_chunks(Direction::kFromClient, receive_buffer, receive_buffer.get_unread_range(),
                     from_client_.begin) &&
         send_chunks(Direction::kToClient, send_buffer, send_buffer.get_unsaved_range(), to_client_.begin);
}

template <typename Buffer>
bool StateSender::send_chunks(Direction direction, const Buffer& buffer, OffsetRange range,
                              StreamOffset& cursor) {
  for (cursor = std::max(cursor, range.begin); cursor < range.end;) {
    if (lane_ == Lane::kBulk && port_.get_bulk_backlog().get_size() >= kMaxBulkBacklog) return false;
    const ByteView data = buffer.get_view({cursor, std::min(range.end, cursor + kChunkSize)});
    port_.send_message(
        lane_,
        ChunkMessage{.direction = direction, .base_offset = range.begin, .offset = cursor, .data = data});
    cursor += data.size();
  }
  return true;
}

}  // namespace hst::core
