#pragma once

#include "base/timers.h"
#include "stream/stream.h"

namespace hst::core {

// Repeats a party's vote on one attempt between a client and a server, until the other side has announced
// the outcome too.
class VoteExchange {
 public:
  void announce_vote(Epoch epoch, Vote vote, StreamOffset cutover_offset = {}) {
    frame_ = {epoch, vote, cutover_offset, /*requests_reply=*/true};
    timer_.start();
  }
  // Call it after `frame` has had its effect on the state machine, which may have announced a new vote.
  void handle_frame(const VoteFrame& frame) {
    if (frame.epoch != frame_.epoch) return;
    is_reply_due_ |= frame.requests_reply;
    if (!is_outcome(frame.vote)) return;
    frame_.requests_reply = false;
    timer_.stop();
  }
  // Has no effect before announce_vote().
  void repeat_once() { is_reply_due_ |= frame_.epoch != Epoch{}; }
  // The vote is still attached to packets that are sent for another reason.
  void stop_repeating() { timer_.stop(); }

  Epoch get_epoch() const { return frame_.epoch; }
  bool is_confirmed() const { return !frame_.requests_reply; }
  TimePoint get_deadline() const { return is_reply_due_ ? kImmediately : timer_.get_deadline(); }

  // Every packet carries an unconfirmed vote, so no stream data or CLOSE can arrive ahead of it.
  // `is_outcome_redundant` says that the source tells the other side the outcome too.
  void write_frames(TimePoint now, const Stream& stream, bool is_outcome_redundant, Writer& frames) {
    if (!std::exchange(is_reply_due_, false) && is_confirmed()) return;
    timer_.poll_due(now, is_outcome_redundant && is_outcome(frame_.vote)
                             ? stream.get_minimal_repeat_schedule()
                             : stream.get_repeat_schedule());
    frames.write_tagged(frame_);
  }

 private:
  VoteFrame frame_;
  RepeatTimer timer_;
  bool is_reply_due_ = false;
};

// The votes that the packets of one epoch carry.
struct EpochVotes {
  VoteExchange entry;  // On the attempt that created this epoch.
  VoteExchange exit;   // On the latest attempt to leave it.

  void handle_packet(const Packet& packet) {
    for (const Frame& frame : packet.frames) {
      if (const auto* vote = std::get_if<VoteFrame>(&frame)) {
        entry.handle_frame(*vote);
        exit.handle_frame(*vote);
      }
    }
  }
  TimePoint get_deadline() const { return std::min(entry.get_deadline(), exit.get_deadline()); }
  void write_frames(TimePoint now, const Stream& stream, Writer& frames) {
    entry.write_frames(now, stream, /*is_outcome_redundant=*/true, frames);
    exit.write_frames(now, stream, /*is_outcome_redundant=*/false, frames);
  }
};

}  // namespace hst::core
