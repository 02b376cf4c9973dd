#pragma once

#include "server/link_opener.h"

namespace hst::server {

// Opens a gateway's links in the background once its drain would need nearly all of them (protocol.md, "Peer
// links"). The drain then waits for no handshake. Until then the links send nothing.
class StandbyLinks {
 public:
  StandbyLinks(const Context& context, LinkOpener& opener) : context_(context), opener_(opener) {}

  // A session has arrived.
  void handle_arrival();

 private:
  bool has_enough_sessions() const;
  // One step of a pass over the members.
  void open_next_link();

  const Context& context_;
  LinkOpener& opener_;
  std::size_t member_offset_ = 0;                // Of the pass's next member, from this node.
  TimePoint next_pass_time_ = TimePoint::min();  // kNever during a pass.
  Timer timer_{context_.timers, [this] { open_next_link(); }};
};

}  // namespace hst::server
