#pragma once

#include "server/context.h"

namespace hst::server {

// Opens the peer links to all gateways in advance, so that a handoff needs no handshake.
class LinkOpener {
 public:
  explicit LinkOpener(const Context& context);

 private:
  void open_next_link();

  const Context& context_;
  std::vector<HandoffTarget> unopened_links_;  // The rest of the current pass over the gateways.
  Duration link_interval_{};
  Timer link_timer_;
};

}  // namespace hst::server
