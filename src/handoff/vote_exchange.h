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
    is_relayed_ = false;
    timer_.start();
  }
  // Announces an outcome that a server has decided. That server tells the other too, so the first
  // transmission has no copies.
  void relay_outcome(Epoch epoch, Vote outcome) {
    announce_vote(epoch, outcome);
    is_relayed_ = true;
  }
  // Call it after `frame` has had its effect on the state machine, which may have announced a new vote.
  void handle_frame(const VoteFrame& frame) {
    if (frame.epoch != frame_.epoch) return;
    if (frame.requests_reply) replies_.add_request();
    if (!is_outcome(frame.vote)) return;
    frame_.requests_reply = false;
    timer_.stop();
  }
  // Has no effect before announce_vote().
  void repeat_once() {
    if (frame_.epoch != Epoch{}) replies_.add_request();
  }
  // The vote is still attached to packets that are sent for another reason.
  void stop_repeating() { timer_.stop(); }

  Epoch get_epoch() const { return frame_.epoch; }
  bool is_confirmed() const { return !frame_.requests_reply; }
  TimePoint get_deadline() const { return replies_.is_due() ? kImmediately : timer_.get_deadline(); }

  // Every packet carries an unconfirmed vote, so no stream data or CLOSE can arrive ahead of it.
  void write_frames(TimePoint now, const Stream& stream, Writer& frames) {
    if (!replies_.poll_due() && is_confirmed()) return;
    RepeatSchedule schedule = stream.get_repeat_schedule();
    if (is_relayed_) schedule.first_copy_count = 0;
    timer_.poll_due(now, schedule);
    frames.write_tagged(frame_);
  }

 private:
  VoteFrame frame_;
  [[no_unique_address]] RepeatTimer timer_;  // The next member uses its padding.
  ReplyCounter replies_;
  bool is_relayed_ = false;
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
    entry.write_frames(now, stream, frames);
    exit.write_frames(now, stream, frames);
  }
};

}  // namespace hst::core
