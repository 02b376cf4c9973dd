#pragma once

#include "handoff/handoff_host.h"

namespace hst::core {

// Moves a connection's bytes to the target: large buffers while data still flows, the rest with STATE, and
// after that whatever the client still sends to the source.
class StateSender {
 public:
  StateSender(PeerPort& port, const Stream& stream) : port_(port), stream_(stream) {}

  // Before the freeze: keeps the target's copy of large buffers up to date.
  void copy_ahead();
  // After the freeze: returns whether STATE has left. If not, call it again when the backlog shrinks.
  [[nodiscard]] bool send_state(const ReadyFrame& consent, ByteView application_state);
  // Whether the target has yet to read the first full copy or, after the freeze, STATE on the bulk lane.
  bool is_transfer_pending();
  // Whether the target has read anything on the bulk lane since the previous call.
  bool poll_progress();

  // After STATE: notes a segment that the receive buffer holds, for forward_segments.
  void add_late_segment(const Segment& segment, std::size_t size);
  void forward_segments();

 private:
  void select_lane(std::size_t transfer_size);
  // Returns whether all buffered bytes have been sent.
  bool send_chunks();
  template <typename Buffer>
  bool send_chunks(Direction direction, const Buffer& buffer, OffsetRange range, StreamOffset& cursor);

  PeerPort& port_;
  const Stream& stream_;
  Lane lane_ = Lane::kControl;
  // For each direction, the next offset to copy and the end of the first full copy.
  OffsetRange from_client_;
  OffsetRange to_client_;
  // Offsets of the bulk lane.
  std::optional<StreamOffset> awaited_offset_;
  StreamOffset progress_offset_;
  OffsetRangeSet late_ranges_;
};

}  // namespace hst::core
