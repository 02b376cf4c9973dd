#pragma once

#include <algorithm>

#include "hst/session.h"

namespace hst::venue {

// Returns its input. Each piece that it reads counts as one order.
class EchoSession : public Session {
 public:
  std::size_t handle_input(ByteView input) override {
    const ByteView echoed = input.first(std::min(input.size(), get_send_capacity()));
    write(echoed);
    if (echoed.size() < input.size()) {
      pause_input();
      request_writable();
    }
    return echoed.size();
  }
  void handle_writable() override { resume_input(); }
  Bytes save_state() const override { return {}; }
};

}  // namespace hst::venue
