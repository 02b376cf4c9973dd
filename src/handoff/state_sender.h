#pragma once

#include "handoff/handoff_host.h"
#include "handoff/peer_sender.h"
#include "stream/stream.h"

namespace hst::core {

// Moves a connection's bytes to the target: large buffers while data still flows, the rest with STATE, and
// after that whatever the client still sends to the source.
class StateSender {
 public:
  StateSender(PeerSender& peer, const Stream& stream) : peer_(peer), stream_(stream) {}

  // Before the freeze: keeps the target's copy of large buffers up to date.
  void copy_ahead();
  // At the freeze: decides is_output_shared().
  void handle_freeze();
  // Whether STATE counts all written bytes as sent, so that the frozen source may still send them.
  bool is_output_shared() const { return is_output_shared_; }
  // After the freeze: returns whether STATE has left and is not provisional. If not, call it again when the
  // backlog shrinks or `batch` commits.
  [[nodiscard]] bool send_state(const ReadyFrame& consent, const LastBatch& batch,
                                ByteView application_state);
  // Whether the target has yet to read the first full copy or, after the freeze, STATE on the bulk link.
  bool is_transfer_pending();
  // Whether the target has read anything on the bulk link since the previous call.
  bool poll_progress();

  // Queues a segment that the receive buffer has accepted.
  void add_segment(const Segment& segment, std::size_t size);
  // After STATE: sends the queued segments as datagrams.
  void forward_segments() {
    if (has_sent_state()) send_chunks();
  }

 private:
  // One direction's bytes that the target lacks.
  struct Backlog {
    OffsetRangeSet ranges;
    StreamOffset first_copy_end;

    bool is_first_copy_sent() const { return ranges.empty() || ranges.front().begin >= first_copy_end; }
  };

  enum class SentState : std::uint8_t { kNone, kProvisional, kCommitted };

  bool has_sent_state() const { return sent_state_ != SentState::kNone; }
  bool is_link_full();
  void start_copying(LinkKind link_kind);
  // These return whether all buffered bytes have been sent.
  bool send_chunks();
  template <typename Buffer>
  bool send_chunks(Direction direction, const Buffer& buffer, StreamOffset base_offset,
                   OffsetRangeSet& ranges);

  PeerSender& peer_;
  const Stream& stream_;
  std::optional<LinkKind> link_kind_;  // Empty until copying starts.
  SentState sent_state_ = SentState::kNone;
  bool is_output_shared_ = false;
  Backlog from_client_;
  Backlog to_client_;
  StreamOffset queued_written_offset_;
  // Offsets of the bulk link.
  std::optional<StreamOffset> awaited_offset_;
  StreamOffset progress_offset_;
};

}  // namespace hst::core
